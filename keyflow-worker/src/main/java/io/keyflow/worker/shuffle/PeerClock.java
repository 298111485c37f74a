package io.keyflow.worker.shuffle;

import io.keyflow.worker.lease.ClockStops;

/**
 * Converts local times to the monotonic clock of one peer. Each frame gives a lower bound on the
 * offset between the clocks, and the peer's own bound gives an upper one. An offset above that
 * shows that the local clock was stopped, so that earlier times are older than they appear (Q3).
 *
 * <p>Thread ownership: the exchange thread.
 */
final class PeerClock {
  private static final long UNKNOWN = Long.MAX_VALUE;

  private final ClockStops stops = new ClockStops();
  private long offsetNanos = UNKNOWN;
  private long maxOffsetNanos = UNKNOWN;
  private long readingNanos;

  /** {@code peerMinOffsetNanos} is the peer's result of {@link #computeMinOffsetNanos}. */
  void addReading(long peerNanos, long peerMinOffsetNanos, long nowNanos) {
    offsetNanos = peerNanos - nowNanos;
    if (maxOffsetNanos != UNKNOWN) {
      maxOffsetNanos += computeMaxDriftNanos(nowNanos);
      if (offsetNanos - maxOffsetNanos > ClockStops.MIN_STOP_NANOS) {
        stops.addStop("peer", nowNanos, offsetNanos - maxOffsetNanos);
        maxOffsetNanos = offsetNanos;
      }
    }
    if (peerMinOffsetNanos != UNKNOWN) {
      maxOffsetNanos = Math.min(maxOffsetNanos, Math.max(offsetNanos, -peerMinOffsetNanos));
    }
    readingNanos = nowNanos;
  }

  /**
   * Returns a lower bound on the peer's clock minus the local one, unless the former has stopped.
   */
  long computeMinOffsetNanos(long nowNanos) {
    return offsetNanos == UNKNOWN ? UNKNOWN : offsetNanos - computeMaxDriftNanos(nowNanos);
  }

  /**
   * Requires a reading. The offset is too low by the transit time of the latest frame, so a
   * converted time never moves into the future.
   */
  Progress convertProgress(Progress progress) {
    long timeNanos = progress.readUpToNanos();
    long stoppedNanos = timeNanos == Progress.UNKNOWN_TIME ? 0 : stops.sumStopsSince(timeNanos);
    return new Progress(
            progress.eventTime(),
            progress.isCaughtUp(),
            progress.isReplayed(),
            timeNanos - stoppedNanos,
            progress.dueMillis(),
            progress.unfilledIndexes(),
            progress.offsets(),
            progress.awaitsCalls())
        .shiftClock(offsetNanos);
  }

  private long computeMaxDriftNanos(long nowNanos) {
    return (nowNanos - readingNanos) / ClockStops.DRIFT_DIVISOR;
  }
}
