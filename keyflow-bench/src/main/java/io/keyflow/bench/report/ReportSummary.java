package io.keyflow.bench.report;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Formats the main fields of a {@link BenchReport} as a few lines, under their JSON names. */
public final class ReportSummary {
  private ReportSummary() {}

  public static String formatReport(JsonNode report) {
    List<String> lines = new ArrayList<>();
    lines.add(
        formatFields(
            report,
            "profile",
            "seed",
            "worker_count",
            "worker_core_count",
            "noisy_worker_count",
            "steady_seconds",
            "preload_scans_per_second"));
    lines.add(
        formatFields(
            report,
            "scans_per_second",
            "scans_per_cpu_second",
            "worker_cpu_cores",
            "worker_resident_bytes",
            "state_bytes",
            "cold_key_count",
            "cold_bytes",
            "worker_disk_bytes",
            "store_bytes",
            "kafka_cpu_cores",
            "generator_cpu_cores"));
    lines.add(
        formatFields(
            report,
            "queries_per_second",
            "query_p50_ms",
            "query_p99_ms",
            "query_p999_ms",
            "query_max_ms",
            "freshness_p50_ms",
            "freshness_p99_ms",
            "push_p50_ms",
            "push_p99_ms",
            "output_p99_ms"));
    if (report.has("cold_query_count")) {
      lines.add(formatColdQueries(report));
    }
    lines.add(
        formatFields(
            report,
            "checkpoint_count",
            "checkpoint_bytes",
            "checkpoint_p99_ms",
            "max_checkpoint_gap_seconds",
            "good_query_share",
            "not_good_query_count",
            "new_attempt_count"));
    for (JsonNode fault : report.path("faults")) {
      lines.add(
          fault.path("kind").asString()
              + ": "
              + formatFields(
                  fault,
                  "recovery_seconds",
                  "serving_seconds",
                  "protected_seconds",
                  "duration_seconds",
                  "refusal_ms",
                  "good_query_share",
                  "not_good_query_count",
                  "stale_query_count",
                  "new_attempt_count",
                  "coordinator_lookup_count",
                  "max_buffered_bytes",
                  "checkpoint_age_ms",
                  "pending_checkpoint_age_ms",
                  "max_acknowledgement_ms"));
      if (fault.has("cold_query_count")) {
        lines.add("  " + formatColdQueries(fault));
      }
      if (!fault.path("phases").isEmpty()) {
        lines.add("  ms after the fault: " + formatPhases(fault.path("phases")));
      }
      for (JsonNode timeline : fault.path("timelines")) {
        lines.add(
            "  "
                + formatFields(
                    timeline,
                    "attempt",
                    "detection_ms",
                    "commit_ms",
                    "rollback_ms",
                    "restore_ms",
                    "seek_ms",
                    "replay_ms",
                    "activation_ms",
                    "serving_ms"));
      }
    }
    report
        .path("series")
        .properties()
        .forEach(
            series ->
                lines.add(
                    series.getKey()
                        + " series: "
                        + formatFields(
                            series.getValue(),
                            "fault_count",
                            "recovery_seconds",
                            "max_recovery_seconds",
                            "first_recovery_seconds",
                            "serving_seconds",
                            "fault_not_good_query_count",
                            "max_fault_not_good_query_count")));
    report
        .path("needless_rollbacks")
        .forEach(
            rollback ->
                lines.add(
                    "Needless rollback: " + formatFields(rollback, "time_ms", "attempt", "cause")));
    report.path("violations").forEach(violation -> lines.add("VIOLATION " + violation.asString()));
    report.path("invalid_reasons").forEach(reason -> lines.add("INVALID: " + reason.asString()));
    lines.add(
        formatFields(
            report,
            "recovery_seconds",
            "max_recovery_seconds",
            "total_not_good_query_count",
            "needless_rollback_count",
            "verified_parcel_count",
            "violation_count",
            "valid"));
    return String.join("\n", lines);
  }

  private static String formatColdQueries(JsonNode period) {
    return formatFields(
        period,
        "query_p99_ms",
        "cold_query_p50_ms",
        "cold_query_p99_ms",
        "history_p99_ms",
        "cold_history_p99_ms",
        "not_good_cold_query_count");
  }

  /** Omits the events of checkpoints, which are frequent and no step of a recovery. */
  private static String formatPhases(JsonNode phases) {
    return phases
        .propertyStream()
        .filter(phase -> !phase.getKey().contains("checkpoint"))
        .map(
            phase ->
                phase.getKey()
                    + "="
                    + Stream.of("first_ms", "last_ms")
                        .map(name -> phase.getValue().path(name).asString())
                        .distinct()
                        .collect(joining("..")))
        .collect(joining(" "));
  }

  private static String formatFields(JsonNode node, String... names) {
    return Stream.of(names)
        .filter(node::hasNonNull)
        .map(name -> name + "=" + node.path(name).asString())
        .collect(joining(" "));
  }
}
