package io.keyflow.operators;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.FailurePolicy;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.state.ListStateDescriptor;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.operators.call.CallTimeoutException;
import io.keyflow.operators.held.HeldEventDescription;
import io.keyflow.operators.held.HeldEvents;
import io.keyflow.operators.view.KeyHeldException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeldKeysTest {
  private static final ListStateDescriptor<String> EVENTS =
      new ListStateDescriptor<>("events", Codecs.STRING, 100);

  private final List<Long> failureMillis = new ArrayList<>();
  private boolean isFixed;
  private long nowMillis;

  /** Stores each event. Those that start with "bad" fail, and so do timers, until the fix. */
  private final class FaultyFunction implements KeyedFunction<String, String> {
    @Override
    public void processEvent(String event, KeyedContext<String> context) {
      context.get(EVENTS).add(event);
      if (event.equals("timer")) {
        context.registerTimer(TimeDomain.EVENT_TIME, context.getTimestamp());
      } else if (event.equals("hangs") && !isFixed) {
        throw new CallTimeoutException(Duration.ofSeconds(1), new StackTraceElement[0], true);
      } else if (event.startsWith("bad")) {
        failUnlessFixed();
      }
    }

    @Override
    public void onTimer(TimeDomain domain, long timestamp, KeyedContext<String> context) {
      context.get(EVENTS).add("fired");
      failUnlessFixed();
    }

    private void failUnlessFixed() {
      if (!isFixed) {
        failureMillis.add(nowMillis);
        throw new UncheckedIOException("lookup failed", new IOException("unreachable"));
      }
    }
  }

  @Test
  void retriesWithBackoffAndAppliesEachEventOnceAfterTheFix() {
    try (TestOperator test = createOperator(FailurePolicy.HOLD)) {
      test.sendEvents("key", 0, "first", "bad", "last");
      test.sendEvents("other", 0, "unaffected");

      advanceTime(test, 200_000);

      assertThat(failureMillis)
          .containsExactly(
              0L, 250L, 750L, 1750L, 3750L, 7750L, 15_750L, 31_750L, 63_750L, 123_750L, 183_750L);
      assertThat(test.readView("other")).isEqualTo("[\"unaffected\"]");
      assertThatThrownBy(() -> test.readView("key"))
          .isInstanceOf(KeyHeldException.class)
          .hasMessageContainingAll("lookup failed", "caused by java.io.IOException: unreachable");
      assertThat(test.listFailedItems())
          .singleElement()
          .extracting(
              HeldEventDescription::key,
              HeldEventDescription::valueJson,
              HeldEventDescription::failureCount,
              HeldEventDescription::heldCount)
          .containsExactly("key", "\"bad\"", 11, 2L);

      isFixed = true;
      advanceTime(test, 60_000);

      assertThat(test.readView("key")).isEqualTo("[\"first\",\"bad\",\"last\"]");
      assertThat(test.operator.getHeldEvents().getSizeBytes()).isZero();
    }
  }

  @Test
  void repeatedRejectionDoesNotReachTheNextFailedEvent() {
    try (TestOperator test = createOperator(FailurePolicy.HOLD)) {
      test.sendEvents("key", 0, "bad-1", "good-1", "bad-2", "bad-3", "good-2");
      String firstId = test.listFailedItems().getFirst().id();

      test.rejectFailedItems(false);

      assertThat(test.operator.getHeldEvents().rejectItem(firstId, false)).isFalse();
      assertThat(test.outputs).singleElement().asString().startsWith("rejected key \"bad-1\"");

      test.rejectFailedItems(true);

      assertThat(test.outputs).hasSize(3);
      assertThat(test.readView("key")).isEqualTo("[\"good-1\",\"good-2\"]");
      test.sendEvents("key", 0, "bad-4");
      assertThat(test.listFailedItems()).hasSize(1);
    }
  }

  @Test
  void countsTheItemsBehindARejectedEventUntilTheyAreResolved() {
    try (TestOperator test = createOperator(FailurePolicy.HOLD)) {
      HeldEvents held = test.operator.getHeldEvents();
      test.sendEvents("key", 0, "bad-1", "good", "bad-2", "bad-3");
      held.rejectItem(test.listFailedItems().getFirst().id(), true);
      test.sendEvents("key", 0, "bad-4");

      while (test.outputs.size() < 3) {
        assertThat(held.countUnresolvedItems()).isPositive();
        assertThat(held.applyNextItem()).isEqualTo(HeldEvents.Outcome.PROGRESS);
      }
      test.applyDueItems();

      assertThat(held.countUnresolvedItems()).isZero();
      assertThat(test.listFailedItems()).hasSize(1);
    }
  }

  @Test
  void newOwnerRetriesAnAbandonedCallOnlyOnceItHasReturnedOnTheOldOwner() {
    try (TestOperator oldOwner = createOperator(FailurePolicy.HOLD);
        TestOperator newOwner = createOperator(FailurePolicy.HOLD)) {
      oldOwner.sendEvents("key", 0, "hangs");
      newOwner.sendEvents("key", 0, "hangs");
      isFixed = true;
      oldOwner.operator.dropKeyGroup(0);
      advanceTime(newOwner, 100_000);
      assertThat(oldOwner.listFailedItems()).isEmpty();
      assertThat(oldOwner.operator.getHeldEvents().getSummary().returnedItemIds()).isEmpty();
      assertThat(newOwner.listFailedItems()).hasSize(1);

      oldOwner.operator.getHeldEvents().scheduleAbandonedItems();
      oldOwner
          .operator
          .getHeldEvents()
          .getSummary()
          .returnedItemIds()
          .forEach(newOwner.operator.getHeldEvents()::scheduleAbandonedItem);
      advanceTime(newOwner, 61_000);

      assertThat(newOwner.readView("key")).isEqualTo("[\"hangs\"]");
    }
  }

  /** Q3. The wall clock is ahead when the first key fails. */
  @Test
  void remembersTheMonotonicInputTimeOfEachKeyUntilItIsReleased() {
    try (TestOperator test = createOperator(FailurePolicy.HOLD)) {
      HeldEvents held = test.operator.getHeldEvents();
      held.setReadUpTo(9_000_000, 1);
      test.sendEvents("first", 0, "bad");
      String firstId = test.listFailedItems().getFirst().id();
      held.setReadUpTo(2000, 2);
      test.sendEvents("second", 0, "bad");
      held.retryExceptions();
      assertThat(held.getLocalReadUpToLimitNanos()).isEqualTo(1);

      held.rejectItem(firstId, false);
      advanceTime(test, 1000);
      assertThat(held.getLocalReadUpToLimitNanos()).isEqualTo(2);

      test.rejectFailedItems(false);
      assertThat(held.getLocalReadUpToLimitNanos()).isEqualTo(Long.MAX_VALUE);
    }
  }

  @Test
  void policyRejectsAtOnce() {
    try (TestOperator test = createOperator(FailurePolicy.REJECT)) {
      test.sendEvents("key", 5, "bad", "timer");
      test.operator.advanceWatermark(5);
      test.operator.fireTimers();

      assertThat(test.readView("key")).isEqualTo("[\"timer\"]");
      assertThat(test.outputs)
          .map(output -> output.split(":", -1)[0])
          .containsExactly("rejected key \"bad\"", "rejected key EVENT_TIME 5");
      assertThat(test.operator.getStatistics().timerCount()).isZero();
    }
  }

  @Test
  void policyRejectsAfterItsRetries() {
    try (TestOperator test = createOperator(FailurePolicy.rejectAfterRetries(2))) {
      test.sendEvents("key", 0, "bad", "good");

      advanceTime(test, 10_000);

      assertThat(failureMillis).hasSize(3);
      assertThat(test.outputs).hasSize(1);
      assertThat(test.readView("key")).isEqualTo("[\"good\"]");
    }
  }

  @Test
  void failedTimerHoldsBackTheWatermarkUntilItHasFired() {
    try (TestOperator test = createOperator(FailurePolicy.HOLD)) {
      test.sendEvents("key", 50, "timer");
      test.operator.advanceWatermark(70);
      assertThat(test.operator.fireTimers()).isTrue();
      test.sendEvents("key", 80, "later");
      assertThat(test.operator.getHeldEvents().getWatermarkLimit()).isEqualTo(49);

      isFixed = true;
      test.retryFailedItems();

      assertThat(test.readView("key")).isEqualTo("[\"timer\",\"fired\",\"later\"]");
      assertThat(test.operator.getHeldEvents().getWatermarkLimit()).isEqualTo(Long.MAX_VALUE);
    }
  }

  @Test
  void timeToLiveRunsOnTheArrivalOfEachHeldEvent() {
    try (TestOperator test = createOperator(FailurePolicy.HOLD)) {
      for (String key : List.of("continuous", "interrupted", "ended")) {
        test.sendEvents(key, 0, "first", "bad");
      }
      for (long time = 900; time <= 2700; time += 900) {
        test.operator.advanceSourceTime(time);
        test.operator.runMaintenance();
        test.sendEvents("continuous", time, "at " + time);
      }
      test.sendEvents("interrupted", 2700, "after expiry");

      isFixed = true;
      test.retryFailedItems();

      assertThat(test.readView("continuous"))
          .isEqualTo("[\"first\",\"bad\",\"at 900\",\"at 1800\",\"at 2700\"]");
      assertThat(test.readView("interrupted")).isEqualTo("[\"after expiry\"]");
      assertThat(test.readView("ended")).isEqualTo("ABSENT");
      test.operator.advanceSourceTime(2800);
      test.operator.runMaintenance();
      assertThat(test.operator.getStatistics().keyCount()).isEqualTo(2);
    }
  }

  private void advanceTime(TestOperator test, long millis) {
    for (long endMillis = nowMillis + millis; nowMillis < endMillis; ) {
      nowMillis += 50;
      test.operator.getHeldEvents().advanceTime(nowMillis * 1_000_000);
      test.applyDueItems();
    }
  }

  private TestOperator createOperator(FailurePolicy policy) {
    return new TestOperator(
        new FaultyFunction(),
        stage ->
            stage
                .withState(EVENTS)
                .withFailurePolicy(policy)
                .withTimeToLive(Duration.ofSeconds(1))
                .withView("events", Codecs.listOf(Codecs.STRING), key -> key.get(EVENTS).toList()));
  }
}
