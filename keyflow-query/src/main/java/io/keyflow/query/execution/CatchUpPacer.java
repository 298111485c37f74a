package io.keyflow.query.execution;

import java.time.Duration;

/**
 * Decides when an event loop pauses between iterations to leave CPU time to a job that is behind
 * its input. Queries that arrive during a pause share one wake-up, and one packet per connection.
 *
 * <p>A pause must not throttle clients that wait for each answer. Every cycle therefore begins by
 * measuring the rate of stale answers without pauses. Pauses follow only if that rate is high, and
 * only while it holds.
 *
 * <p>Thread ownership: confined to the event loop.
 */
final class CatchUpPacer {
  /** An answer with at least this {@code lag_ms} is stale. */
  static final long MIN_STALE_LAG_MILLIS = 1_000;

  private enum Phase {
    MEASURING,
    PAUSING,
    SUSPENDED
  }

  private static final long MEASUREMENT_NANOS = 100_000_000;
  private static final long CYCLE_NANOS = 2_000_000_000;
  private static final int MIN_ANSWERS_PER_INTERVAL = 4;
  private static final double MIN_RATE_FRACTION = 0.7;

  private final long intervalNanos;
  private Phase phase = Phase.MEASURING;
  private long phaseStartNanos;
  private long phaseAnswerCount;
  private double unpacedAnswersPerNano;

  CatchUpPacer(Duration interval, long nowNanos) {
    intervalNanos = interval.toNanos();
    phaseStartNanos = nowNanos;
  }

  /** Records an iteration, and returns the length of the pause that follows it, or 0. */
  long recordIteration(int staleAnswerCount, long startNanos, long endNanos) {
    if (staleAnswerCount == 0) {
      return 0;
    }
    phaseAnswerCount += staleAnswerCount;
    long elapsedNanos = endNanos - phaseStartNanos;
    if (elapsedNanos >= MEASUREMENT_NANOS) {
      updatePhase((double) phaseAnswerCount / elapsedNanos, endNanos);
    }
    return phase == Phase.PAUSING ? Math.max(0, intervalNanos - (endNanos - startNanos)) : 0;
  }

  private void updatePhase(double answersPerNano, long nowNanos) {
    if (nowNanos - phaseStartNanos >= CYCLE_NANOS) {
      beginPhase(Phase.MEASURING, nowNanos);
    } else if (phase == Phase.MEASURING) {
      unpacedAnswersPerNano = answersPerNano;
      boolean isRateHigh = answersPerNano * intervalNanos >= MIN_ANSWERS_PER_INTERVAL;
      beginPhase(isRateHigh ? Phase.PAUSING : Phase.MEASURING, nowNanos);
    } else if (phase == Phase.PAUSING
        && answersPerNano < MIN_RATE_FRACTION * unpacedAnswersPerNano) {
      beginPhase(Phase.SUSPENDED, nowNanos);
    }
  }

  private void beginPhase(Phase nextPhase, long nowNanos) {
    phase = nextPhase;
    phaseStartNanos = nowNanos;
    phaseAnswerCount = 0;
  }
}
