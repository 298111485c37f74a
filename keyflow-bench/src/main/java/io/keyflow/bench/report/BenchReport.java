package io.keyflow.bench.report;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.keyflow.bench.Json;
import io.keyflow.bench.check.Event;
import io.keyflow.bench.check.Violations;
import io.keyflow.bench.report.Timeline.Distribution;
import io.keyflow.coordinator.status.CheckpointStatus;
import io.keyflow.coordinator.status.RecoveryTimeline;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Computes the JSON result of a benchmark. docs/formats/benchmark-result.md defines each field. */
public final class BenchReport {
  private static final double MAX_LATE_SHARE = 0.01;

  /** An attempt's origin is a heartbeat, which can precede the fault by this long. */
  private static final long MAX_ORIGIN_LEAD_MILLIS = 1000;

  /** Events this soon after the end of a recovery still count as its phases. */
  private static final long PHASE_MARGIN_MILLIS = 200;

  private final ObjectNode json = Json.MAPPER.createObjectNode();
  private final List<String> invalidReasons = new ArrayList<>();
  private final MergedLoad load;
  private final Timeline timeline;
  private final ClusterRecord cluster;
  private final RecoveryAnalysis analysis;
  private final EventAnalysis eventAnalysis;

  private BenchReport(MergedLoad load, ClusterRecord cluster, List<Event> events) {
    eventAnalysis = new EventAnalysis(events);
    this.load = load;
    this.timeline = load.timeline();
    this.cluster = cluster;
    int workerCount =
        cluster.samples().stream().mapToInt(ClusterRecord.Sample::workerCount).max().orElse(1);
    analysis = new RecoveryAnalysis(timeline, workerCount);
    json.put("seed", load.workload().seed()).put("worker_count", workerCount);
    json.set("workload", Json.MAPPER.valueToTree(load.workload()));
  }

  /** Steady-state figures cover the measured time before the first of {@code faults}. */
  public static ObjectNode createReport(
      MergedLoad load,
      ClusterRecord cluster,
      List<Event> events,
      List<FaultRecord> faults,
      Violations.Summary violations) {
    var report = new BenchReport(load, cluster, events);
    Interval steady =
        faults.isEmpty()
            ? load.measured()
            : new Interval(
                load.measured().startMillis(),
                faults.getFirst().interval().startMillis() - Timeline.SLOT_MILLIS);
    report.addSteadyState(steady.alignToSeconds());
    report.addCheckpoints(steady);
    report.addFaults(faults);
    if (!events.isEmpty()) {
      report.addNeedlessRollbacks(faults);
    }
    report.addValidity(violations);
    return report.json;
  }

  private void addSteadyState(Interval steady) {
    double seconds = Math.max(1, steady.toSeconds());
    json.put("steady_start_ms", steady.startMillis()).put("steady_seconds", steady.toSeconds());
    json.put("scans_per_second", Math.round(timeline.getValue(Counter.SCANS, steady) / seconds));
    json.putNull("scans_per_cpu_second");
    json.put(
        "queries_per_second", Math.round(timeline.getValue(Counter.QUERIES, steady) / seconds));
    addLatencies(json, steady);
    addPercentiles(json, "push", Distribution.PUSH_DELAY, steady);
    addPercentiles(json, "freshness", Distribution.FRESHNESS, steady);
    addPercentiles(json, "output", Distribution.OUTPUT_DELAY, steady);
    json.put("not_good_second_count", analysis.countNotGoodSeconds(steady));
    json.put("state_bytes", getMaxSample(steady, ClusterRecord.Sample::stateBytes));
    json.put("key_count", getMaxSample(steady, ClusterRecord.Sample::keyCount));
    json.put("cold_key_count", getMaxSample(steady, ClusterRecord.Sample::coldKeyCount));
    json.put("cold_bytes", getMaxSample(steady, ClusterRecord.Sample::coldBytes));
    addCounts(json, steady);
    checkSchedule("in the steady state", steady);
  }

  private void addLatencies(ObjectNode target, Interval interval) {
    addPercentiles(target, "query", Distribution.QUERY_LATENCY, interval);
    if (load.workload().archive() != null) {
      addPercentiles(target, "cold_query", Distribution.COLD_QUERY_LATENCY, interval);
      addPercentiles(target, "history", Distribution.HISTORY_LATENCY, interval);
      addPercentiles(target, "cold_history", Distribution.COLD_HISTORY_LATENCY, interval);
    }
  }

  private void addPercentiles(
      ObjectNode target, String prefix, Distribution distribution, Interval interval) {
    Histogram micros = timeline.getHistogram(distribution, interval);
    addPercentile(target, prefix + "_p50_ms", micros, 50);
    addPercentile(target, prefix + "_p99_ms", micros, 99);
    addPercentile(target, prefix + "_p999_ms", micros, 99.9);
    addPercentile(target, prefix + "_max_ms", micros, 100);
  }

  private static void addPercentile(
      ObjectNode target, String name, Histogram micros, double percentile) {
    target.put(
        name,
        micros.getTotalCount() == 0
            ? null
            : (Double) (micros.getValueAtPercentile(percentile) / 1e3));
  }

  private void addCheckpoints(Interval steady) {
    List<CheckpointStatus> completed =
        selectCheckpoints(CheckpointStatus.Outcome.COMPLETED, steady);
    json.put("checkpoint_count", completed.size());
    json.putNull("checkpoint_bytes");
    if (!completed.isEmpty()) {
      long[] durations =
          completed.stream().mapToLong(CheckpointStatus::durationMs).sorted().toArray();
      json.put(
          "checkpoint_bytes",
          completed.stream().mapToLong(CheckpointStatus::sizeBytes).sum() / completed.size());
      json.put("checkpoint_p50_ms", getMedian(durations));
      json.put("checkpoint_p99_ms", durations[Math.ceilDiv(durations.length * 99, 100) - 1]);
    }
    long[] completionTimes =
        selectCheckpoints(CheckpointStatus.Outcome.COMPLETED, load.measured()).stream()
            .mapToLong(checkpoint -> checkpoint.triggerTimeMs() + checkpoint.durationMs())
            .toArray();
    IntStream.range(1, completionTimes.length)
        .mapToLong(index -> completionTimes[index] - completionTimes[index - 1])
        .max()
        .ifPresent(gap -> json.put("max_checkpoint_gap_seconds", gap / 1e3));
  }

  private void addFaults(List<FaultRecord> faults) {
    List<ObjectNode> entries = faults.stream().map(this::describeFault).toList();
    json.setAll(summarizeFaults(entries));
    json.put("total_not_good_query_count", analysis.countNotGoodQueries(load.measured()));
    ObjectNode series = json.putObject("series");
    entries.stream()
        .collect(groupingBy(entry -> entry.path("kind").asString(), LinkedHashMap::new, toList()))
        .forEach((kind, entriesOfKind) -> series.set(kind, summarizeFaults(entriesOfKind)));
    json.putArray("faults").addAll(entries);
  }

  /** The times are null if there was no fault, or one without a recovery. */
  private static ObjectNode summarizeFaults(List<ObjectNode> entries) {
    ObjectNode summary = Json.MAPPER.createObjectNode().put("fault_count", entries.size());
    summary.putNull("recovery_seconds").putNull("max_recovery_seconds").putNull("serving_seconds");
    if (entries.isEmpty()) {
      return summary;
    }
    if (entries.stream().allMatch(entry -> entry.hasNonNull("recovery_seconds"))) {
      long[] millis = sortMillis(entries, "recovery_seconds");
      summary.put("recovery_seconds", getMedian(millis) / 1e3);
      summary.put("max_recovery_seconds", millis[millis.length - 1] / 1e3);
    }
    if (entries.stream().allMatch(entry -> entry.hasNonNull("serving_seconds"))) {
      summary.put("serving_seconds", getMedian(sortMillis(entries, "serving_seconds")) / 1e3);
    }
    summary.set("first_recovery_seconds", entries.getFirst().path("recovery_seconds"));
    long[] counts =
        entries.stream()
            .mapToLong(entry -> entry.path("not_good_query_count").asLong())
            .sorted()
            .toArray();
    return summary
        .put("fault_not_good_query_count", getMedian(counts))
        .put("max_fault_not_good_query_count", counts[counts.length - 1]);
  }

  private static long[] sortMillis(List<ObjectNode> entries, String secondsField) {
    return entries.stream()
        .mapToLong(entry -> Math.round(1e3 * entry.path(secondsField).asDouble()))
        .sorted()
        .toArray();
  }

  private void addNeedlessRollbacks(List<FaultRecord> faults) {
    List<EventAnalysis.Rollback> rollbacks = eventAnalysis.listNeedlessRollbacks(faults);
    json.put("needless_rollback_count", rollbacks.size());
    json.set("needless_rollbacks", Json.MAPPER.valueToTree(rollbacks));
  }

  private ObjectNode describeFault(FaultRecord fault) {
    ObjectNode entry = Json.MAPPER.createObjectNode();
    Interval interval = fault.interval();
    entry
        .put("kind", fault.kind())
        .put("time_ms", interval.startMillis())
        .put("duration_seconds", interval.toSeconds())
        .putNull("recovery_seconds");
    entry.set("nodes", Json.MAPPER.valueToTree(fault.nodes()));
    OptionalLong recoveryMillis = analysis.findRecoveryMillis(interval);
    recoveryMillis.ifPresentOrElse(
        millis -> entry.put("recovery_seconds", millis / 1e3),
        () ->
            invalidReasons.add(
                "No 10 consecutive good seconds within %.0f s of %s"
                    .formatted(interval.toSeconds(), fault.kind())));
    List<RecoveryTimeline> attempts = selectAttempts(interval);
    entry.putNull("serving_seconds");
    // Queries that are late after every worker serves have another cause, such as a slow machine.
    LongStream.concat(recoveryMillis.stream(), findAllServingMillis(attempts, interval).stream())
        .min()
        .ifPresent(
            millis ->
                entry.put(
                    "serving_seconds",
                    analysis.findServingMillis(interval.startMillis(), millis) / 1e3));
    entry.put("refusal_ms", analysis.getRefusalMillis(interval));
    entry.put("protected_seconds", findProtectedSeconds(interval));
    entry.put("restored_disk_bytes", eventAnalysis.sumReadBytes(interval, Event::diskBytes));
    entry.put("restored_store_bytes", eventAnalysis.sumReadBytes(interval, Event::storeBytes));
    addCounts(entry, interval);
    // The queries that waited for the recovery would hide what the new owners' reads cost.
    addLatencies(
        entry,
        new Interval(interval.startMillis() + recoveryMillis.orElse(0), interval.endMillis()));
    addCheckpointPosition(entry, interval.startMillis());
    long recoveryEndMillis =
        recoveryMillis.isPresent()
            ? interval.startMillis() + recoveryMillis.getAsLong() + PHASE_MARGIN_MILLIS
            : interval.endMillis();
    entry.set(
        "phases",
        Json.MAPPER.valueToTree(
            eventAnalysis.listPhases(new Interval(interval.startMillis(), recoveryEndMillis))));
    entry.set("timelines", Json.MAPPER.valueToTree(attempts));
    checkSchedule("after " + fault.kind(), interval);
    return entry;
  }

  /** Returns the time until the status shows protection for good, or null if it does not. */
  private @Nullable Double findProtectedSeconds(Interval fault) {
    return cluster.samples().reversed().stream()
        .filter(sample -> fault.containsTime(sample.timeMillis()))
        .takeWhile(ClusterRecord.Sample::isProtected)
        .reduce((_, earlier) -> earlier)
        .map(sample -> (sample.timeMillis() - fault.startMillis()) / 1e3)
        .orElse(null);
  }

  private List<RecoveryTimeline> selectAttempts(Interval fault) {
    var origins =
        new Interval(
            fault.startMillis() - MAX_ORIGIN_LEAD_MILLIS,
            fault.endMillis() - MAX_ORIGIN_LEAD_MILLIS);
    return cluster.recoveries().stream()
        .filter(recovery -> origins.containsTime(recovery.originTimeMs()))
        .toList();
  }

  /** Returns the time from the fault until the leader saw all workers serve in the last attempt. */
  private static OptionalLong findAllServingMillis(
      List<RecoveryTimeline> attempts, Interval fault) {
    Long servingMillis = attempts.isEmpty() ? null : attempts.getLast().servingMs();
    return servingMillis == null
        ? OptionalLong.empty()
        : OptionalLong.of(attempts.getLast().originTimeMs() + servingMillis - fault.startMillis());
  }

  /** Adds the time since the start of the latest durable checkpoint, and of one in progress. */
  private void addCheckpointPosition(ObjectNode entry, long faultMillis) {
    for (CheckpointStatus checkpoint : cluster.checkpoints()) {
      long ageMillis = faultMillis - checkpoint.triggerTimeMs();
      if (ageMillis >= 0 && ageMillis < checkpoint.durationMs()) {
        entry.put("pending_checkpoint_age_ms", ageMillis);
      } else if (ageMillis >= 0 && checkpoint.status() == CheckpointStatus.Outcome.COMPLETED) {
        entry.put("checkpoint_age_ms", ageMillis);
      }
    }
  }

  private void addCounts(ObjectNode target, Interval interval) {
    long queryCount = timeline.getValue(Counter.QUERIES, interval);
    target.put("query_count", queryCount);
    long notGoodCount = analysis.countNotGoodQueries(interval);
    target.put("not_good_query_count", notGoodCount);
    target.put(
        "good_query_share",
        queryCount == 0 ? null : (Double) (1 - (double) notGoodCount / queryCount));
    ArrayNode runs = target.putArray("not_good_intervals");
    for (Interval run : analysis.listNotGoodIntervals(interval)) {
      runs.addObject()
          .put("time_ms", run.startMillis())
          .put("duration_ms", run.endMillis() - run.startMillis())
          .put("not_good_query_count", analysis.countNotGoodQueries(run))
          .put("stale_query_count", timeline.getValue(Counter.STALE_QUERIES, run))
          .put("late_query_count", timeline.getValue(Counter.LATE_QUERIES, run))
          .put("query_max_ms", timeline.getValue(Counter.MAX_LATENCY_MILLIS, run));
    }
    if (load.workload().archive() != null) {
      long coldCount = timeline.getValue(Counter.COLD_QUERIES, interval);
      target.put("cold_query_count", coldCount);
      target.put(
          "not_good_cold_query_count",
          coldCount - timeline.getValue(Counter.GOOD_COLD_QUERIES, interval));
    }
    target.put("unanswered_query_count", timeline.getValue(Counter.UNANSWERED_QUERIES, interval));
    target.put("stale_query_count", timeline.getValue(Counter.STALE_QUERIES, interval));
    target.put(
        "max_acknowledgement_ms", timeline.getValue(Counter.MAX_ACKNOWLEDGEMENT_MILLIS, interval));
    target.put("direct_answer_count", timeline.getValue(Counter.DIRECT_ANSWERS, interval));
    target.put("direct_refusal_count", timeline.getValue(Counter.DIRECT_REFUSALS, interval));
    target.put(
        "coordinator_lookup_count", timeline.getValue(Counter.COORDINATOR_LOOKUPS, interval));
    target.put(
        "new_attempt_count",
        load.attemptSpans().stream()
            .skip(1)
            .filter(span -> interval.containsTime(span.firstReceivedMillis()))
            .count());
    target.put(
        "aborted_checkpoint_count",
        selectCheckpoints(CheckpointStatus.Outcome.ABORTED, interval).size());
    target.put(
        "max_buffered_bytes", getMaxSample(interval, ClusterRecord.Sample::maxBufferedBytes));
  }

  private void checkSchedule(String period, Interval interval) {
    checkLateShare(
        "scans " + period,
        timeline.getValue(Counter.LATE_SCANS, interval),
        timeline.getValue(Counter.SCANS, interval));
    checkLateShare(
        "queries " + period,
        timeline.getValue(Counter.LATE_QUERIES, interval),
        timeline.getValue(Counter.QUERIES, interval));
  }

  private void checkLateShare(String subject, long lateCount, long totalCount) {
    if (lateCount > MAX_LATE_SHARE * totalCount) {
      invalidReasons.add(
          "The generator sent %d of %d %s more than %d ms late"
              .formatted(lateCount, totalCount, subject, Counter.MAX_SEND_DELAY_MILLIS));
    }
  }

  private void addValidity(Violations.Summary violations) {
    json.setAll(Json.MAPPER.<ObjectNode>valueToTree(load.totals()));
    json.put("violation_count", violations.countAll());
    json.set("violations", Json.MAPPER.valueToTree(violations.examples()));
    if (violations.countAll() > 0) {
      invalidReasons.add("Promises were violated: " + violations.counts());
    }
    json.put("valid", invalidReasons.isEmpty());
    json.set("invalid_reasons", Json.MAPPER.valueToTree(invalidReasons));
  }

  private List<CheckpointStatus> selectCheckpoints(
      CheckpointStatus.Outcome outcome, Interval interval) {
    return cluster.checkpoints().stream()
        .filter(
            checkpoint ->
                checkpoint.status() == outcome && interval.containsTime(checkpoint.triggerTimeMs()))
        .toList();
  }

  private long getMaxSample(Interval interval, ToLongFunction<ClusterRecord.Sample> field) {
    return cluster.samples().stream()
        .filter(sample -> interval.containsTime(sample.timeMillis()))
        .mapToLong(field)
        .max()
        .orElse(0);
  }

  private static long getMedian(long[] sortedValues) {
    return (sortedValues[(sortedValues.length - 1) / 2] + sortedValues[sortedValues.length / 2])
        / 2;
  }
}
