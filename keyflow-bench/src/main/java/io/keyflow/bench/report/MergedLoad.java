package io.keyflow.bench.report;

import io.keyflow.bench.check.AttemptSpans;
import io.keyflow.bench.check.Violations;
import io.keyflow.bench.workload.Shard;
import io.keyflow.bench.workload.Workload;
import io.keyflow.cli.CommandException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The sum of the records of all load processes of a run.
 *
 * @param measured the time during which every process was measuring
 */
public record MergedLoad(
    Workload workload,
    Interval measured,
    Timeline timeline,
    LoadRecord.Totals totals,
    List<AttemptSpans.Span> attemptSpans) {
  /** Adds the records' violations to {@code violations}, and checks P4 across the processes. */
  public static MergedLoad mergeRecords(
      List<LoadRecord> records, Duration clockTolerance, Violations violations) {
    checkComplete(records);
    var timeline = new Timeline();
    var spans = new AttemptSpans();
    for (LoadRecord record : records) {
      record.seconds().forEach(timeline::addSecond);
      record.attemptSpans().forEach(spans::addSpan);
      violations.addSummary(record.violations());
    }
    if (records.size() > 1) {
      spans.checkOrder(clockTolerance, violations);
    }
    return new MergedLoad(
        records.getFirst().workload(),
        records.stream().map(LoadRecord::measured).reduce(Interval::intersectWith).orElseThrow(),
        timeline,
        records.stream().map(LoadRecord::totals).reduce(LoadRecord.Totals::addTotals).orElseThrow(),
        spans.getSpans());
  }

  private static void checkComplete(List<LoadRecord> records) {
    List<Workload> workloads = records.stream().map(LoadRecord::workload).distinct().toList();
    if (workloads.size() != 1) {
      throw new CommandException("The records must have one workload, but have " + workloads);
    }
    int count = records.getFirst().shard().count();
    List<Shard> shards =
        records.stream()
            .map(LoadRecord::shard)
            .sorted(Comparator.comparingInt(Shard::index))
            .toList();
    if (!shards.equals(
        IntStream.range(0, count).mapToObj(index -> new Shard(index, count)).toList())) {
      throw new CommandException(
          "Expected one record from each of %d load processes, but found those of %s."
              .formatted(count, shards));
    }
  }
}
