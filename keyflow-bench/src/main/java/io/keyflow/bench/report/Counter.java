package io.keyflow.bench.report;

/** What a {@link Timeline} counts in each 100 ms, by scheduled send time. */
public enum Counter {
  SCANS,
  /** Scans that the generator sent more than 100 ms after their scheduled time. */
  LATE_SCANS,
  QUERIES,
  /** Queries that the generator sent more than 100 ms after their scheduled time. */
  LATE_QUERIES,
  /** Queries answered correctly within 100 ms, with every scan that was at least 1 s old. */
  GOOD_QUERIES,
  /** The part of {@link #QUERIES} for delivered parcels. */
  COLD_QUERIES,
  /** The part of {@link #GOOD_QUERIES} for delivered parcels. */
  GOOD_COLD_QUERIES,
  /** Queries that failed or timed out. */
  UNANSWERED_QUERIES,
  /** Queries whose answer lacked a scan that was at least 1 s old. */
  STALE_QUERIES,
  /** Values that direct readers received. */
  DIRECT_ANSWERS,
  /** TRYAGAIN and CLUSTERDOWN errors that direct readers received from workers. */
  DIRECT_REFUSALS,
  /** Location table requests that clients sent to coordinators. */
  COORDINATOR_LOOKUPS,
  /** The longest time until a query was answered or failed. Merged by maximum, not by sum. */
  MAX_LATENCY_MILLIS,
  /** The longest time until Kafka acknowledged a sampled scan. Merged by maximum. */
  MAX_ACKNOWLEDGEMENT_MILLIS;

  /** The delay beyond which a scan or query counts as late. */
  public static final long MAX_SEND_DELAY_MILLIS = 100;

  long mergeValues(long first, long second) {
    return this == MAX_LATENCY_MILLIS || this == MAX_ACKNOWLEDGEMENT_MILLIS
        ? Math.max(first, second)
        : first + second;
  }
}
