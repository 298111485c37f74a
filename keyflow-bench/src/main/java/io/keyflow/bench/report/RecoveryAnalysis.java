package io.keyflow.bench.report;

import static io.keyflow.bench.report.Timeline.SLOT_MILLIS;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/** Computes recovery time and refusal time, as docs/benchmarking.md defines them. */
public final class RecoveryAnalysis {
  /** A good query is answered within this time of its scheduled send time. */
  public static final long MAX_GOOD_LATENCY_MILLIS = 100;

  /** A good query reflects every scan that was produced at least this long before it. */
  public static final long MAX_GOOD_STALENESS_MILLIS = 1000;

  /** A recovery ends with this many consecutive good seconds. */
  public static final int STABLE_SECOND_COUNT = 10;

  private final Timeline timeline;
  private final double maxNotGoodShare;

  public RecoveryAnalysis(Timeline timeline, int workerCount) {
    this.timeline = timeline;
    maxNotGoodShare = Math.min(0.001, 0.2 / workerCount);
  }

  /**
   * Returns the time from the start of {@code afterFault} to the first 10 consecutive good seconds,
   * or nothing if no such seconds end within the interval.
   */
  public OptionalLong findRecoveryMillis(Interval afterFault) {
    long faultMillis = afterFault.startMillis();
    for (long start = faultMillis - faultMillis % SLOT_MILLIS;
        start + STABLE_SECOND_COUNT * 1000 <= afterFault.endMillis();
        start += SLOT_MILLIS) {
      if (countNotGoodSeconds(new Interval(start, start + STABLE_SECOND_COUNT * 1000)) == 0) {
        return OptionalLong.of(Math.max(0, start - faultMillis));
      }
    }
    return OptionalLong.empty();
  }

  /**
   * Returns the time from a fault to the end of the last query that was sent within {@code
   * recoveryMillis} of it and waited longer than a good one. Every key is answered again by then,
   * though perhaps with stale state.
   */
  public long findServingMillis(long faultMillis, long recoveryMillis) {
    long endMillis = faultMillis;
    for (long start = faultMillis - faultMillis % SLOT_MILLIS;
        start < faultMillis + recoveryMillis;
        start += SLOT_MILLIS) {
      long latencyMillis =
          timeline.getValue(Counter.MAX_LATENCY_MILLIS, new Interval(start, start + SLOT_MILLIS));
      if (latencyMillis > MAX_GOOD_LATENCY_MILLIS) {
        // A slot's first query for an unavailable key waits longest.
        endMillis = Math.max(endMillis, Math.max(start, faultMillis) + latencyMillis);
      }
    }
    return endMillis - faultMillis;
  }

  /** Counts the seconds with too many queries that are not good, or with no query at all. */
  public int countNotGoodSeconds(Interval interval) {
    int secondCount = 0;
    for (long start = interval.startMillis(); start + 1000 <= interval.endMillis(); start += 1000) {
      var second = new Interval(start, start + 1000);
      long queryCount = timeline.getValue(Counter.QUERIES, second);
      if (queryCount == 0 || countNotGoodQueries(second) > maxNotGoodShare * queryCount) {
        secondCount++;
      }
    }
    return secondCount;
  }

  public long countNotGoodQueries(Interval interval) {
    return timeline.getValue(Counter.QUERIES, interval)
        - timeline.getValue(Counter.GOOD_QUERIES, interval);
  }

  /** Returns the maximal runs of slots in each of which a query was not good. */
  public List<Interval> listNotGoodIntervals(Interval interval) {
    List<Interval> runs = new ArrayList<>();
    for (long start = interval.startMillis() / SLOT_MILLIS * SLOT_MILLIS;
        start + SLOT_MILLIS <= interval.endMillis();
        start += SLOT_MILLIS) {
      if (countNotGoodQueries(new Interval(start, start + SLOT_MILLIS)) > 0) {
        boolean continuesRun = !runs.isEmpty() && runs.getLast().endMillis() == start;
        long runStart = continuesRun ? runs.removeLast().startMillis() : start;
        runs.add(new Interval(runStart, start + SLOT_MILLIS));
      }
    }
    return runs;
  }

  /**
   * Returns the longest time for which a key could not be read: the longest wait of one query,
   * extended over consecutive slots whose queries timed out.
   */
  public long getRefusalMillis(Interval interval) {
    long maxMillis = 0;
    long unansweredMillis = 0;
    for (long start = interval.startMillis(); start < interval.endMillis(); start += SLOT_MILLIS) {
      var slot = new Interval(start, start + SLOT_MILLIS);
      maxMillis =
          Math.max(
              maxMillis, unansweredMillis + timeline.getValue(Counter.MAX_LATENCY_MILLIS, slot));
      unansweredMillis =
          timeline.getValue(Counter.UNANSWERED_QUERIES, slot) > 0
              ? unansweredMillis + SLOT_MILLIS
              : 0;
    }
    return maxMillis;
  }
}
