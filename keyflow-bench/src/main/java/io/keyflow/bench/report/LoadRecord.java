package io.keyflow.bench.report;

import io.keyflow.bench.check.AttemptSpans;
import io.keyflow.bench.check.Violations;
import io.keyflow.bench.workload.Shard;
import io.keyflow.bench.workload.Workload;
import java.util.List;

/**
 * Everything that one load process measured and checked, in under 1 MB of JSON per 10 minutes.
 *
 * @param measured the time at full load, without the warm-up
 */
public record LoadRecord(
    Workload workload,
    Shard shard,
    Interval measured,
    Totals totals,
    Violations.Summary violations,
    List<AttemptSpans.Span> attemptSpans,
    List<Timeline.EncodedSecond> seconds) {
  /** Counts over the whole run. */
  public record Totals(
      long verifiedParcelCount,
      long verifiedHistoryCount,
      long verifiedExpiryCount,
      long rolledBackReadCount) {
    Totals addTotals(Totals other) {
      return new Totals(
          verifiedParcelCount + other.verifiedParcelCount,
          verifiedHistoryCount + other.verifiedHistoryCount,
          verifiedExpiryCount + other.verifiedExpiryCount,
          rolledBackReadCount + other.rolledBackReadCount);
    }
  }
}
