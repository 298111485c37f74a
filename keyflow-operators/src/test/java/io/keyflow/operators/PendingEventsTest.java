package io.keyflow.operators;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.AsyncOptions;
import io.keyflow.api.graph.AsyncMapping;
import io.keyflow.operators.held.HeldEventDescription;
import io.keyflow.operators.held.HeldEvents;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What the task of a {@code mapAsync} stage reads of its operator. */
class PendingEventsTest {
  private final List<CompletableFuture<String>> replies = new ArrayList<>();
  private final TestOperator test =
      new TestOperator(
          new AsyncMapping<String, String>(
              _ -> {
                replies.add(new CompletableFuture<>());
                return replies.getLast();
              },
              AsyncOptions.DEFAULT.withRetries(1, Duration.ofSeconds(1))),
          _ -> {});
  private final HeldEvents held = test.operator.getHeldEvents();

  @AfterEach
  void closeOperator() {
    test.close();
  }

  @Test
  void countsTheHeapOfPendingKeysTowardsTheLimitButNoKeyAsHeld() {
    sendEvents("a", "first", "second");
    sendEvents("b", "third");

    assertThat(held.getCountedBytes()).isEqualTo(held.getSizeBytes() + 2 * 1024);
    assertThat(held.getSummary().keyCount()).isZero();
    completeCalls(0, 1, 2);
    assertThat(held.getCountedBytes()).isZero();
  }

  @Test
  void namesTheOldestKeyOrTheLatestFailureAfterFiveSeconds() {
    sendEvents("a", "first");
    test.operator.advanceJobTime(4999);
    sendEvents("b", "second");
    assertThat(held.getSummary().callDelay()).isEmpty();

    test.operator.advanceJobTime(5000);
    assertThat(held.getSummary().callDelay()).contains("stage 'stage'", "the key 'a'");
    failCall(1);
    assertThat(held.getSummary().callDelay()).endsWith("java.io.IOException: refused");
  }

  @Test
  void reportsNoDelayThatALaterStageCauses() {
    sendEvents("a", "first");
    test.operator.advanceJobTime(5000);

    held.getAsyncCalls().setPaused(true);
    assertThat(held.getSummary().callDelay()).isEmpty();
    held.getAsyncCalls().setPaused(false);
    test.outputCapacity = 0;
    assertThat(held.getSummary().callDelay()).isEmpty();
  }

  /** Q3. */
  @Test
  void lowersTheInputTimesOfPendingEventsWhenASourceFindsABacklog() {
    held.getAsyncCalls().setInputDueMillis(0);
    held.setReadUpTo(20_000, Duration.ofSeconds(20).toNanos());
    sendEvents("a", "first", "second");
    held.setReadUpTo(1000, Duration.ofSeconds(1).toNanos());
    held.setReadUpTo(30_000, Duration.ofSeconds(30).toNanos());
    sendEvents("a", "third");

    completeCalls(0);
    assertThat(held.getReadUpToLimitMillis()).isEqualTo(1000);
    completeCalls(1);
    assertThat(held.getReadUpToLimitMillis()).isEqualTo(30_000);
  }

  /** Q3. The second event is the oldest, and the third has a wrong clock. */
  @Test
  void followsTheTimestampsOfABacklogThatPrecedesTheFirstConfirmedTime() {
    held.setReadUpTo(20_000, Duration.ofSeconds(20).toNanos());
    test.sendEvents("a", 5000, "first");
    test.sendEvents("a", 1000, "second");
    test.sendEvents("b", 90_000, "third");
    held.getAsyncCalls().setInputDueMillis(21_000);
    held.setReadUpTo(21_000, Duration.ofSeconds(21).toNanos());
    sendEvents("b", "fourth");

    completeCalls(0);
    assertThat(held.getReadUpToLimitMillis()).isEqualTo(1000);
    completeCalls(2);
    assertThat(held.getReadUpToLimitMillis()).isEqualTo(1000);
    completeCalls(1);
    assertThat(held.getReadUpToLimitMillis()).isEqualTo(21_000);
  }

  @Test
  void startsNoCallWhilePausedAndEmitsNoResultWhileTheOutputIsFull() {
    sendEvents("a", "first");
    held.getAsyncCalls().setPaused(true);
    sendEvents("a", "second");
    test.outputCapacity = 0;
    completeCalls(0);
    assertThat(test.outputs).isEmpty();

    test.outputCapacity = 2;
    test.applyDueItems();
    assertThat(test.outputs).hasSize(1);
    assertThat(replies).hasSize(1);

    held.getAsyncCalls().setPaused(false);
    test.applyDueItems();
    assertThat(replies).hasSize(2);
  }

  @Test
  void countsEventsThatAwaitTheirCallsAsUnresolvedAfterASetAside() {
    sendEvents("a", "first", "second");
    failCall(0);
    held.advanceTime(Duration.ofSeconds(1).toNanos());
    test.applyDueItems();
    failCall(2);
    assertThat(test.listFailedItems()).map(HeldEventDescription::heldCount).containsExactly(2L);

    test.rejectFailedItems(true);
    assertThat(held.countUnresolvedItems()).isPositive();
    completeCalls(3);
    assertThat(held.countUnresolvedItems()).isZero();
  }

  private void sendEvents(String key, String... events) {
    test.sendEvents(key, 0, events);
    test.applyDueItems();
  }

  private void failCall(int index) {
    replies.get(index).completeExceptionally(new IOException("refused"));
    test.applyDueItems();
  }

  private void completeCalls(int... indexes) {
    for (int index : indexes) {
      replies.get(index).complete("result");
    }
    test.applyDueItems();
  }
}
