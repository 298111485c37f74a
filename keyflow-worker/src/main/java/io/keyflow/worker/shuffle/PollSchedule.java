package io.keyflow.worker.shuffle;

import io.keyflow.api.connector.SourceReader;

/**
 * The times in the {@link Rounds} at which a source should deliver, and at which its task polls it.
 * Deliveries are requested so far ahead that about one in a hundred misses its poll. That covers
 * the round trip and the queue at a broker whose readers all have the same rounds.
 *
 * <p>Thread ownership: the source task's thread.
 */
public final class PollSchedule {
  /** The share of a round until the poll, and between further polls for a late delivery. */
  private static final double POLL_PHASE = 0.13;

  private static final double INITIAL_LEAD = 0.15;
  private static final double MAX_LEAD = 0.5;
  private static final double LEAD_INCREASE = 0.03;
  private static final double LEAD_DECREASE = LEAD_INCREASE / 100;

  private final Rounds rounds;

  /** The share of a round by which a delivery is requested before the round's start. */
  private double lead = INITIAL_LEAD;

  private long lastDeliveryNanos;

  public PollSchedule(Rounds rounds) {
    this.rounds = rounds;
  }

  public void alignDeliveries(SourceReader reader, long nowNanos) {
    reader.alignDeliveries(getNanosUntilDelivery(nowNanos), rounds.getPeriodNanos());
  }

  long getNanosUntilDelivery(long nowNanos) {
    return rounds.getNanosUntil(-lead, nowNanos);
  }

  /** Records a poll of a source that delivers on schedule, and returns the time until the next. */
  public long recordPoll(long nowNanos, boolean hasRecords) {
    long periodNanos = rounds.getPeriodNanos();
    long untilStartNanos = rounds.getNanosUntilStart(nowNanos);
    long sinceStartNanos = periodNanos - untilStartNanos;
    var pollNanos = (long) (POLL_PHASE * (double) periodNanos);
    if (hasRecords) {
      lastDeliveryNanos = nowNanos;
      lead = Math.max(0, lead - LEAD_DECREASE);
    }
    if (nowNanos - lastDeliveryNanos <= sinceStartNanos + (long) (lead * (double) periodNanos)) {
      return untilStartNanos + pollNanos;
    }
    if (sinceStartNanos / pollNanos == 1) {
      lead = Math.min(MAX_LEAD, lead + LEAD_INCREASE);
    }
    return pollNanos - sinceStartNanos % pollNanos;
  }
}
