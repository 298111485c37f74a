package io.keyflow.worker.task.keyed;

import io.keyflow.operators.KeyedOperator;
import io.keyflow.operators.ReplayClock;
import io.keyflow.operators.ReplayTimeline;
import io.keyflow.protocol.manifest.RegainTimes;

/**
 * Decides when a task has fired every timer that a lost checkpoint may have fired (R2).
 *
 * <p>The {@link ReplayClock} can give a call a later processing time than it first had. The task
 * waits for the timers that this postpones, for at most the lost duration after the catch-up
 * marker.
 *
 * <p>Thread ownership: the keyed task's thread.
 */
final class RegainTracker {
  private final KeyedOperator operator;
  private final ReplayClock replayClock;
  private final RegainTimes times;
  private final long lostTimeMillis;
  private long markerMillis = Long.MAX_VALUE;
  private long limitMillis;

  RegainTracker(KeyedOperator operator, KeyedTaskPlan plan) {
    this.operator = operator;
    times = plan.clocks().getRegainTimes();
    ReplayTimeline timeline = ReplayTimelines.createTimeline(plan);
    lostTimeMillis = Math.max(times.getProcessingTimeMillis(), timeline.getEndMillis());
    replayClock =
        new ReplayClock(
            timeline,
            times.getLostDurationMillis(),
            times.getAwaitedTimerMillis(),
            times.getHasKeyTimes());
    replayClock.setMaxLostTimerDelayMillis(ReplayTimelines.findMaxTimerDelayMillis(plan));
    replayClock.setOrderingEnabled(plan.maxOrderedKeyCount() > 0 && !times.getHasKeyTimes());
  }

  ReplayClock getReplayClock() {
    return replayClock;
  }

  /** Must precede the calls of the job's code at {@code wallMillis}. */
  void advanceTime(long wallMillis, boolean isInputCaughtUp, boolean hasFreeMemory) {
    if (isInputCaughtUp) {
      markerMillis = Math.min(markerMillis, wallMillis);
    }
    limitMillis = Math.min(markerMillis, wallMillis) + times.getLostDurationMillis();
    replayClock.advanceTime(wallMillis, isInputCaughtUp, hasFreeMemory);
  }

  /** Returns whether an event-time timer up to the lost watermark has not fired. */
  boolean awaitsEventTimer() {
    long timerMillis = operator.getNextEventTimerMillis();
    return timerMillis != Long.MAX_VALUE && timerMillis <= times.getEventTimeMillis();
  }

  boolean haveTimersFired(long wallMillis) {
    return !operator.getHeldEvents().hasDeferredKeys()
        && !awaitsEventTimer()
        && operator.getNextProcessingTimerMillis()
            > Math.max(Math.min(lostTimeMillis, wallMillis), getAwaitedTimerMillis());
  }

  long getAwaitedTimerMillis() {
    return Math.min(replayClock.getAwaitedTimerMillis(), limitMillis);
  }

  /** Returns the times from which a recovery from the present state continues the wait. */
  RegainTimes createRemainingTimes() {
    return times.toBuilder()
        .setAwaitedTimerMillis(getAwaitedTimerMillis())
        .setHasKeyTimes(replayClock.hasKeyTimes())
        .build();
  }
}
