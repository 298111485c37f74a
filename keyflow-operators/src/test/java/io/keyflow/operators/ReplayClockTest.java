package io.keyflow.operators;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.state.store.GroupedKey;
import io.keyflow.testsupport.ExpectedFailure;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Barrier n was at second n, and the replay starts at {@link #WALL_MILLIS}. */
class ReplayClockTest {
  private static final GroupedKey KEY = new GroupedKey(0, "key");
  private static final long WALL_MILLIS = 20_000;

  @Test
  void givesNoCallAnEarlierTimeThanOneThatOnlyChangedState() {
    ReplayClock clock = createClock(false);
    clock.createEventCall(KEY, new BarrierRange(7, 8)).recordCommit(false);

    ReplayedCall call = clock.createEventCall(KEY, new BarrierRange(0, 1));

    assertThat(call.readProcessingMillis()).isEqualTo(8000);
    assertThat(clock.getOutputRange(call).endIndex()).isEqualTo(8);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsASlowCatchUpOnlyIfTheTimersHadRunLate(boolean wereTimersLate) {
    ReplayClock clock = createClock(wereTimersLate);
    long processingMillis = 0;
    for (int step = 1; step <= 20; step++) {
      clock.advanceTime(WALL_MILLIS + 100L * step, true, true);
      ReplayedCall call =
          clock.createTimerCall(KEY, new HeldItem.Timer(TimeDomain.PROCESSING_TIME, step));
      processingMillis = call.readProcessingMillis();
      call.recordCommit(false);
    }

    assertThat(processingMillis).isEqualTo(wereTimersLate ? WALL_MILLIS + 2000 : 20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void givesADeferredKeyItsRecordedTimeOnlyWithAllInput(boolean isInputComplete) {
    try (var test =
        new TestOperator(
            (_, context) -> {
              context.registerTimer(TimeDomain.PROCESSING_TIME, context.getProcessingTime() + 2000);
              context.emit("" + context.getProcessingTime());
            },
            _ -> {})) {
      ReplayClock clock = createClock(false);
      test.operator.setReplayClock(clock);
      test.sendEvents("key", 0, "event");
      assertThat(test.outputs).isEmpty();

      clock.advanceTime(WALL_MILLIS, isInputComplete, true);
      test.operator.getHeldEvents().releaseDeferredKeys(true);
      test.applyDueItems();

      assertThat(test.outputs).containsExactly((isInputComplete ? 1000 : WALL_MILLIS) + "@0");
    }
  }

  /** Counts the steps that precede the first answer. Each costs as much as a held event. */
  @Test
  @ExpectedFailure(bug = "fallback-slow-deferral", message = "steps after the last input")
  void leavesLittleWorkForTheEndOfTheInput() {
    try (var test = new TestOperator((_, _) -> {}, _ -> {})) {
      ReplayClock clock = createClock(false);
      clock.setOrderingEnabled(true);
      test.operator.setReplayClock(clock);
      for (int index = 0; index < 10_000; index++) {
        test.sendEvents("key-" + index, 0, "event");
      }
      clock.advanceTime(WALL_MILLIS, true, true);
      HeldEvents heldEvents = test.operator.getHeldEvents();
      heldEvents.releaseDeferredKeys(false);

      int stepCount = 0;
      while (heldEvents.applyNextItem() != HeldEvents.Outcome.IDLE) {
        stepCount++;
      }

      assertThat(stepCount).as("steps after the last input").isLessThan(10_000);
    }
  }

  @Test
  void releasesADeferredKeyAlthoughItsPeriodicTimerIsDue() {
    try (var test = new TestOperator(new PeriodicFunction(), _ -> {})) {
      ReplayClock clock = createClock(false);
      test.operator.setReplayClock(clock);
      test.operator.advanceProcessingTime(WALL_MILLIS);
      test.sendEvents("key", 0, "event");
      clock.advanceTime(WALL_MILLIS, true, true);
      HeldEvents heldEvents = test.operator.getHeldEvents();
      heldEvents.releaseDeferredKeys(false);

      for (int step = 0; step < 3; step++) {
        var _ = heldEvents.applyNextItem();
        var _ = test.operator.fireTimers(1);
      }

      assertThat(heldEvents.hasDeferredKeys()).isFalse();
    }
  }

  private record PeriodicFunction() implements KeyedFunction<String, String> {
    @Override
    public void processEvent(String event, KeyedContext<String> context) {
      onTimer(TimeDomain.PROCESSING_TIME, 0, context);
    }

    @Override
    public void onTimer(TimeDomain domain, long timestamp, KeyedContext<String> context) {
      context.registerTimer(domain, context.getProcessingTime() + 100);
    }
  }

  static ReplayClock createClock(boolean wereTimersLate) {
    var timeline =
        new ReplayTimeline(
            LongStream.rangeClosed(0, 10)
                .mapToObj(
                    id ->
                        new ReplayTimeline.Barrier(
                            id,
                            1000 * id,
                            1000 * id,
                            1000 * id,
                            0,
                            0,
                            0,
                            wereTimersLate,
                            wereTimersLate ? 1000 * id : 0,
                            Long.MAX_VALUE,
                            Long.MIN_VALUE))
                .toList(),
            Map.of(3, new TreeMap<>(Map.of(0L, new BarrierRange(0, 1)))));
    var clock = new ReplayClock(timeline, 11_000, 0, false);
    clock.advanceTime(WALL_MILLIS, false, true);
    return clock;
  }
}
