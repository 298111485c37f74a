package io.keyflow.worker.task.keyed;

import io.keyflow.operators.held.HeldEvents;
import io.keyflow.runtime.Clock;
import io.keyflow.runtime.Tasklet;
import io.keyflow.worker.shuffle.Progress;

/**
 * Gives a keyed task's held events their share of each step.
 *
 * <p>Thread ownership: the keyed task's thread.
 */
final class HeldEventDriver {
  private static final long STEP_NANOS = 5_000_000;
  private static final int MAX_ITEMS_PER_STEP = 4096;

  /** Automatic retries that fail take at most a tenth of the task's time. */
  private static final int IDLE_TIME_PER_FAILED_TIME = 9;

  /**
   * After this many failed retries in a row, a dependency is down, and more retries tell nothing
   * new.
   */
  private static final int OUTAGE_FAILURE_COUNT = 1000;

  /**
   * A failed retry also costs a header in the next snapshot and backup, which is not measured here.
   */
  private static final int IDLE_TIME_PER_FAILED_TIME_IN_OUTAGE = 99;

  private static final long MAX_OUTAGE_IDLE_NANOS = 500_000_000;

  private final HeldEvents heldEvents;
  private final Clock clock;
  private final long initialReadUpToMillis;
  private boolean hasAbandonedThreads;
  private long consecutiveFailureCount;
  private long lastLimitMillis = Long.MAX_VALUE;
  private long limitNanos;
  private long latestReadUpToNanos = Long.MAX_VALUE;

  /**
   * {@code initialReadUpToMillis} applies until the input's time is known. It is 0 if it is unknown
   * too.
   */
  HeldEventDriver(HeldEvents heldEvents, Clock clock, long initialReadUpToMillis) {
    this.heldEvents = heldEvents;
    this.clock = clock;
    this.initialReadUpToMillis = initialReadUpToMillis;
    heldEvents.setReadUpTo(
        initialReadUpToMillis, clock.convertToElapsedNanos(initialReadUpToMillis));
  }

  /**
   * Sets the {@link Progress#readUpToNanos} of the task's input. An earlier bound stays valid while
   * that is unknown.
   *
   * @param mayOnlyDecrease whether the time is an unconfirmed estimate, which a wrong timestamp can
   *     raise, and which pending events would keep after the confirmation
   */
  void setReadUpToNanos(long readUpToNanos, boolean mayOnlyDecrease) {
    if (readUpToNanos != Progress.UNKNOWN_TIME
        && !(mayOnlyDecrease && readUpToNanos > latestReadUpToNanos)) {
      latestReadUpToNanos = readUpToNanos;
      heldEvents.setReadUpTo(clock.convertToClusterMillis(readUpToNanos), readUpToNanos);
    }
  }

  /** Returns the time for the next stage, which lacks the output of held events (Q3). */
  long limitReadUpToNanos(long readUpToNanos) {
    long limitMillis = heldEvents.getReadUpToLimitMillis();
    if (limitMillis == Long.MAX_VALUE) {
      lastLimitMillis = limitMillis;
      return readUpToNanos;
    }
    if (limitMillis != lastLimitMillis) {
      // Converted once, so that a later change of the wall clock has no effect.
      lastLimitMillis = limitMillis;
      limitNanos = clock.convertToElapsedNanos(limitMillis);
    }
    long minNanos = Math.min(limitNanos, heldEvents.getLocalReadUpToLimitNanos());
    // An unknown time stands for that of the restored checkpoint, which follows its held events.
    return readUpToNanos == Progress.UNKNOWN_TIME && limitMillis != initialReadUpToMillis
        ? minNanos
        : Math.min(readUpToNanos, minNanos);
  }

  /** Returns the time of the restored state, or {@link Progress#UNKNOWN_TIME}. */
  long getInitialReadUpToNanos() {
    return initialReadUpToMillis == 0
        ? Progress.UNKNOWN_TIME
        : clock.convertToElapsedNanos(initialReadUpToMillis);
  }

  /** Applies or retries what is due, for one step or until the output is full. */
  void applyDueItems(int abandonedThreadCount) {
    if (hasAbandonedThreads && abandonedThreadCount == 0) {
      heldEvents.scheduleAbandonedItems();
    }
    hasAbandonedThreads = abandonedThreadCount > 0;
    long nowNanos = clock.getElapsedNanos();
    long endNanos = nowNanos + STEP_NANOS;
    long failedNanos = 0;
    for (int count = 0; count < MAX_ITEMS_PER_STEP && nowNanos < endNanos; count++) {
      heldEvents.advanceTime(nowNanos);
      HeldEvents.Outcome outcome = heldEvents.applyNextItem();
      if (outcome == HeldEvents.Outcome.IDLE) {
        break;
      }
      long startNanos = nowNanos;
      nowNanos = clock.getElapsedNanos();
      failedNanos += outcome == HeldEvents.Outcome.FAILURE ? nowNanos - startNanos : 0;
      consecutiveFailureCount =
          outcome == HeldEvents.Outcome.FAILURE ? consecutiveFailureCount + 1 : 0;
    }
    long outageIdleNanos =
        consecutiveFailureCount < OUTAGE_FAILURE_COUNT
            ? 0
            : Math.min(MAX_OUTAGE_IDLE_NANOS, IDLE_TIME_PER_FAILED_TIME_IN_OUTAGE * failedNanos);
    heldEvents.deferRetries(
        nowNanos + Math.max(outageIdleNanos, IDLE_TIME_PER_FAILED_TIME * failedNanos));
  }

  /** Returns the longest wait before the next {@link #applyDueItems}. */
  long computeWaitNanos() {
    long dueNanos = heldEvents.getNextDueNanos();
    return dueNanos == Long.MAX_VALUE
        ? Tasklet.WAIT_FOR_WAKE_UP
        : Math.max(Tasklet.RUN_AGAIN, dueNanos - clock.getElapsedNanos());
  }
}
