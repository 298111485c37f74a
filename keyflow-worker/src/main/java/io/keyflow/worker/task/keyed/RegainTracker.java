package io.keyflow.worker.task.keyed;

import io.keyflow.operators.KeyedOperator;
import io.keyflow.operators.RegisteredTimerTracker;
import io.keyflow.protocol.manifest.RegainTimes;

/**
 * Decides when a task has fired every timer that a lost checkpoint may have fired (R2).
 *
 * <p>A replayed call sees the present processing time, so a timer that it computes from that time
 * is later than the first time. The original time is unknown, and no timer may fire early. So the
 * task waits for the timers that the replay registers, and those that they register, for at most
 * the lost duration after the catch-up marker.
 *
 * <p>Thread ownership: the keyed task's thread.
 */
final class RegainTracker {
  private final KeyedOperator operator;
  private final RegisteredTimerTracker timerTracker;
  private final RegainTimes times;
  private long markerMillis = Long.MAX_VALUE;

  RegainTracker(KeyedOperator operator, RegainTimes times) {
    this.operator = operator;
    this.times = times;
    timerTracker = operator.getTimerTracker();
    timerTracker.setLostTimeMillis(times.getProcessingTimeMillis());
    timerTracker.setMaxTimestamp(times.getAwaitedTimerMillis());
  }

  /** Must precede the calls of the job's code that see {@code wallMillis}. */
  void advanceTime(long wallMillis, boolean isInputCaughtUp) {
    if (isInputCaughtUp) {
      markerMillis = Math.min(markerMillis, wallMillis);
    }
    timerTracker.setLimit(
        Math.min(markerMillis, wallMillis) + times.getLostDurationMillis(), !isInputCaughtUp);
  }

  /** A held event of an earlier stage can keep {@code watermarkMillis} below the lost one. */
  boolean haveTimersFired(long watermarkMillis, long wallMillis) {
    long eventTimerMillis = operator.getNextEventTimerMillis();
    return (eventTimerMillis == Long.MAX_VALUE
            || eventTimerMillis > Math.min(times.getEventTimeMillis(), watermarkMillis))
        && operator.getNextProcessingTimerMillis()
            > Math.max(
                Math.min(times.getProcessingTimeMillis(), wallMillis), getAwaitedTimerMillis());
  }

  long getAwaitedTimerMillis() {
    return timerTracker.getMaxTimestamp();
  }

  /** Returns the times from which a recovery from the present state continues the wait. */
  RegainTimes createRemainingTimes() {
    return times.toBuilder().setAwaitedTimerMillis(getAwaitedTimerMillis()).build();
  }
}
