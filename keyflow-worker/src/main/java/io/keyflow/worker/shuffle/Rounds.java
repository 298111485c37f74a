package io.keyflow.worker.shuffle;

/**
 * The schedule of the gateway exchange. Sources deliver at the start of a round, and each hop
 * follows at its {@link LinkKind#getPhase phase}. So a record waits once, in the source, and every
 * step runs once per round. See journal/exchange-rounds.md. Thread-safe.
 */
public final class Rounds {
  /** A round lasts at least for the time that this many messages of the budget are worth. */
  private static final int MIN_MESSAGES_PER_ROUND = 16;

  /** A gateway sends for several workers, up to this multiple of its budget to other machines. */
  private static final double GATEWAY_BUDGET_FACTOR = 1.5;

  private final RoundClock clock;
  private final long periodNanos;

  Rounds(RoundClock clock, long nanosPerMessage, int machineCount) {
    this.clock = clock;
    double messageCount =
        Math.max(MIN_MESSAGES_PER_ROUND, (machineCount - 1) / GATEWAY_BUDGET_FACTOR);
    periodNanos = (long) (messageCount * (double) Math.max(1, nanosPerMessage));
  }

  public long getPeriodNanos() {
    return periodNanos;
  }

  /** Returns the time from {@code nowNanos} to the start of the next round. */
  long getNanosUntilStart(long nowNanos) {
    return getNanosUntil(0, nowNanos);
  }

  /** Returns the positive time until the share {@code phase} of a round has next elapsed. */
  long getNanosUntil(double phase, long nowNanos) {
    long phaseNanos = (long) (phase * (double) periodNanos);
    return periodNanos - Math.floorMod(nowNanos + clock.getOffsetNanos() - phaseNanos, periodNanos);
  }
}
