package io.keyflow.worker.task.source;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.worker.shuffle.Progress;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/**
 * Selects the splits of one source task for which processing-time timers wait in an epoch (T1). A
 * split is stalled, and not awaited, while its source has delivered nothing for the maximum delay,
 * which by default has no limit.
 *
 * <p>A reader may deliver one split's whole backlog before another's first record. So no split
 * stalls while the task reads a backlog of any split, or waits for the job.
 *
 * <p>Thread ownership: the source task's thread. All times are on the monotonic clock.
 */
final class SplitStalls {
  /**
   * Shorter waits for later tasks count, or a busy job would keep timers waiting for a dead split.
   */
  private static final long MIN_EXCLUDED_WAIT_NANOS = 1_000_000_000;

  /**
   * A longer time between two steps is mostly a pause of the process, in which no split could
   * advance.
   */
  private static final long MAX_COUNTED_GAP_NANOS = 5_000_000_000L;

  /** A split that is read with a greater lag has a backlog. */
  private static final long MAX_LIVE_LAG_NANOS = 1_000_000_000;

  /** A busy reader that knows neither its lag nor its ends never confirms a time. */
  private static final long MAX_DELAY_WITHOUT_ENDS_NANOS = 30_000_000_000L;

  private static final long MIN_STORED_STALL_NANOS = 1_000_000_000;
  private static final long NO_WAIT = Long.MAX_VALUE;

  private final long maxDelayNanos;
  private final long[] offsets;
  private final long[] readUpToNanos;
  private final long[] advanceNanos;

  /** The stalls that a handoff has passed on, until each split advances. */
  private final long[] inheritedNanos;

  private long backlogEndNanos;
  private long backlogAdvanceNanos;
  private long lastBacklogReadNanos;
  private long lastCallNanos;
  private boolean hasSeenRecords;
  private boolean hasSeenEnd;

  /** The time from which the present wait for later tasks is excluded. */
  private long exclusionStartNanos = NO_WAIT;

  /**
   * After a recovery, every split is awaited again, because input may have arrived during the
   * outage.
   */
  SplitStalls(List<SplitPosition> positions, boolean isRecovery, Duration maxDelay, long nowNanos) {
    int splitCount = positions.size();
    maxDelayNanos = NANOSECONDS.convert(maxDelay);
    offsets = positions.stream().mapToLong(SplitPosition::getNextOffset).toArray();
    inheritedNanos =
        positions.stream()
            .mapToLong(
                position -> isRecovery ? 0 : MILLISECONDS.toNanos(position.getStalledMillis()))
            .toArray();
    readUpToNanos = new long[splitCount];
    advanceNanos = new long[splitCount];
    Arrays.fill(readUpToNanos, Progress.UNKNOWN_TIME);
    Arrays.fill(advanceNanos, nowNanos);
    backlogEndNanos = nowNanos;
    backlogAdvanceNanos = nowNanos;
    lastBacklogReadNanos = nowNanos;
    lastCallNanos = nowNanos;
  }

  /**
   * Records the state of one split.
   *
   * @param timeNanos the time up to which it has been read, or {@link Progress#UNKNOWN_TIME} until
   *     it has reached an end that was observed in this epoch
   * @param hasKnownEnd false if the split's backlog may be endless, so that its records count for
   *     nothing
   */
  void addSample(int index, long offset, long timeNanos, boolean hasKnownEnd, long nowNanos) {
    excludeWaits(nowNanos);
    hasSeenRecords |= offset > offsets[index];
    hasSeenEnd |= hasKnownEnd;
    boolean hasReadRecords = hasKnownEnd && offset != offsets[index];
    if (hasReadRecords || timeNanos > readUpToNanos[index]) {
      advanceNanos[index] = nowNanos;
      inheritedNanos[index] = 0;
    }
    if (hasReadRecords && readUpToNanos[index] < backlogEndNanos) {
      backlogAdvanceNanos = nowNanos;
    } else if (hasReadRecords && timeNanos < nowNanos - MAX_LIVE_LAG_NANOS) {
      excludeDuration(Math.min(nowNanos - lastBacklogReadNanos, MAX_COUNTED_GAP_NANOS), nowNanos);
      lastBacklogReadNanos = nowNanos;
    }
    offsets[index] = offset;
    readUpToNanos[index] = timeNanos;
  }

  void beginStep(long nowNanos) {
    excludeWaits(nowNanos);
  }

  void endStep(boolean isBackpressured, long nowNanos) {
    excludeWaits(nowNanos);
    exclusionStartNanos =
        isBackpressured
            ? Math.min(exclusionStartNanos, nowNanos + MIN_EXCLUDED_WAIT_NANOS)
            : NO_WAIT;
  }

  /** Returns the least time of the splits that are not stalled, or {@link Progress#NO_INPUT}. */
  long computeReadUpToNanos(long nowNanos) {
    long delayNanos =
        hasSeenRecords && !hasSeenEnd
            ? Math.min(maxDelayNanos, MAX_DELAY_WITHOUT_ENDS_NANOS)
            : maxDelayNanos;
    long minNanos = Progress.NO_INPUT;
    for (int index = 0; index < offsets.length; index++) {
      if (computeStallNanos(index, nowNanos) < delayNanos) {
        minNanos = Math.min(minNanos, readUpToNanos[index]);
      }
    }
    return minNanos;
  }

  /**
   * Returns the {@code stalled_millis} of a split's position. It omits the ordinary pauses between
   * samples.
   */
  long computeStalledMillis(int index, long nowNanos) {
    long stallNanos = computeStallNanos(index, nowNanos);
    return stallNanos < MIN_STORED_STALL_NANOS ? 0 : NANOSECONDS.toMillis(stallNanos);
  }

  /** Excludes the time in which the task was paused, or has waited for later tasks or the store. */
  private void excludeWaits(long nowNanos) {
    long durationNanos =
        nowNanos - Math.min(exclusionStartNanos, lastCallNanos + MAX_COUNTED_GAP_NANOS);
    lastCallNanos = nowNanos;
    if (durationNanos > 0) {
      backlogEndNanos = nowNanos;
      excludeDuration(durationNanos, nowNanos);
      exclusionStartNanos = exclusionStartNanos == NO_WAIT ? NO_WAIT : nowNanos;
    }
  }

  private void excludeDuration(long durationNanos, long nowNanos) {
    backlogAdvanceNanos = Math.min(nowNanos, backlogAdvanceNanos + durationNanos);
    if (durationNanos > 0) {
      Arrays.setAll(advanceNanos, index -> Math.min(nowNanos, advanceNanos[index] + durationNanos));
    }
  }

  private long computeStallNanos(int index, long nowNanos) {
    excludeWaits(nowNanos);
    return inheritedNanos[index] + nowNanos - Math.max(backlogAdvanceNanos, advanceNanos[index]);
  }
}
