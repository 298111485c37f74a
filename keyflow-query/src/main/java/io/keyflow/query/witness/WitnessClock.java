package io.keyflow.query.witness;

import io.keyflow.query.backend.LeaseTerm;

/**
 * Decides from the readings of one witness's clock whether a lease was unexpired at the latest of
 * them. models/lease-witness.pml checks the rule.
 *
 * <p>The <em>base</em> is a reading that arrived before the lease was requested. Its arrival time,
 * plus the witness's time since then, bounds what the local clock would show had it never stopped.
 *
 * <p>Thread ownership: one event loop.
 */
final class WitnessClock {
  /** The witness's clock may be slower than the local one by one part in this many. */
  private static final int DRIFT_DIVISOR = 100;

  /** A reading that seems to be older proves nothing: the witness's clock may have stopped too. */
  private static final long MAX_READING_AGE_NANOS = 100_000_000;

  /** A longer stop of the local clock waits for the next grant, which adds it to the lag (Q3). */
  private static final long MAX_UNMEASURED_STOP_NANOS = 350_000_000;

  private static final long NOT_RECEIVED = Long.MAX_VALUE;

  private long baseReadingNanos;
  private long baseArrivalNanos = NOT_RECEIVED;

  // Becomes the base once a later heartbeat is granted. Until then, no newer reading replaces it.
  private long nextReadingNanos;
  private long nextArrivalNanos = NOT_RECEIVED;

  /**
   * Records a reading, and returns whether {@code term} was unexpired when the witness took it.
   *
   * @param nowNanos the local clock, read after the reading arrived
   */
  boolean applyReading(long readingNanos, long nowNanos, LeaseTerm term) {
    if (nextArrivalNanos < term.requestNanos() || nextArrivalNanos == NOT_RECEIVED) {
      baseReadingNanos = nextReadingNanos;
      baseArrivalNanos = nextArrivalNanos;
      nextReadingNanos = readingNanos;
      nextArrivalNanos = nowNanos;
    }
    long elapsedNanos = readingNanos - baseReadingNanos;
    if (baseArrivalNanos >= term.requestNanos()
        || elapsedNanos < 0
        || elapsedNanos >= term.deadlineNanos() - baseArrivalNanos) {
      return false;
    }
    long localReadingNanos = baseArrivalNanos + elapsedNanos;
    return localReadingNanos + Math.ceilDiv(elapsedNanos, DRIFT_DIVISOR) < term.deadlineNanos()
        && nowNanos - localReadingNanos <= MAX_READING_AGE_NANOS
        && localReadingNanos - nowNanos <= MAX_UNMEASURED_STOP_NANOS;
  }
}
