package io.keyflow.cli.admin;

import io.keyflow.runtime.SafeText;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import tools.jackson.databind.JsonNode;

/** {@code keyflow status}. */
@Command(
    name = "status",
    description =
        "Shows the job, its workers, its bottleneck, the last recovery and what the cluster waits for.")
public final class StatusCommand extends ReportCommand {
  @Override
  JsonNode fetchReport(AdminClient client) {
    return client.getStatus();
  }

  @Override
  String formatReport(JsonNode report) {
    return formatStatus(report);
  }

  public static String formatStatus(JsonNode status) {
    var text =
        new StringBuilder(
            formatFields(
                List.of(status),
                List.of(
                    "state",
                    "health",
                    "leader",
                    "attempt",
                    "completed_checkpoint_id",
                    "lag_ms",
                    "source_lag_records",
                    "rejected_record_count")));
    text.append(describeJob(status));
    if (status.path("finished").asBoolean(false)) {
      text.append("\nThe job has finished: its bounded input is applied, saved and published.\n");
    }
    text.append('\n')
        .append(
            formatFields(
                status.path("workers"),
                List.of(
                    "name",
                    "address",
                    "state",
                    "key_group_count",
                    "split_count",
                    "key_count",
                    "load",
                    "records_per_second",
                    "queries_per_second",
                    "machine",
                    "zone")));
    text.append('\n')
        .append(
            formatFields(
                status.path("coordinators"),
                List.of("name", "node_name", "address", "zone", "state")));
    if (!status.path("zones").isEmpty()) {
      text.append('\n')
          .append(
              formatFields(
                  status.path("zones"),
                  List.of("name", "worker_count", "key_group_count", "coordinator_count")));
    }
    if (status.path("replicated_checkpoint_id").asLong(0) > 0) {
      text.append(
          "\nReplicated checkpoint %d is %d ms old. %d key groups have no backup.\n"
              .formatted(
                  status.path("replicated_checkpoint_id").asLong(),
                  status.path("replicated_checkpoint_age_ms").asLong(),
                  status.path("unprotected_key_group_count").asLong()));
      long underprotectedCount = status.path("underprotected_key_group_count").asLong(0);
      if (underprotectedCount > status.path("unprotected_key_group_count").asLong()) {
        text.append(
            "%d key groups have fewer backups than checkpoint.backup-count.\n"
                .formatted(underprotectedCount));
      }
    }
    text.append(describeMissingSegments(status));
    text.append(DiagnosisText.describeStatus(status));
    JsonNode balance = status.path("balance");
    if (balance.path("load_ratio").asDouble(0) > 0 || balance.path("size_ratio").asDouble(0) > 0) {
      text.append(
          "\nBalance: %s. Greatest over mean: load %s, state size %s.\n"
              .formatted(
                  balance.path("state").asString(),
                  formatRatio(balance.path("load_ratio")),
                  formatRatio(balance.path("size_ratio"))));
    }
    if (status.path("source_lag_outdated").asBoolean()) {
      text.append(
          "\nThe count of unread records is outdated: a worker or a source has not reported.\n");
    }
    JsonNode recoveries = status.path("recoveries");
    if (status.path("attempt").asLong() > 1 && !recoveries.isEmpty()) {
      text.append('\n')
          .append(
              formatFields(
                  List.of(recoveries.path(recoveries.size() - 1)),
                  List.of(
                      "attempt",
                      "restored_checkpoint_kind",
                      "detection_ms",
                      "commit_ms",
                      "rollback_ms",
                      "restore_ms",
                      "replay_ms",
                      "serving_ms",
                      "cause")));
    }
    for (JsonNode reason : status.path("wait_reasons")) {
      text.append(
          "\n%s: %s\n"
              .formatted(
                  reason.path("code").asString(),
                  SafeText.escapeLine(reason.path("message").asString())));
    }
    for (JsonNode gap : status.path("redundancy_gaps")) {
      text.append("\nReduced redundancy: %s\n".formatted(SafeText.escapeLine(gap.asString())));
    }
    return text.toString();
  }

  private static String describeMissingSegments(JsonNode status) {
    var text = new StringBuilder();
    for (JsonNode worker : status.path("workers")) {
      long missingMebibytes = worker.path("missing_segment_bytes").asLong(0) >> 20;
      long seconds = worker.path("segment_download_seconds").asLong(0);
      if (missingMebibytes > 0) {
        text.append(
            "The disk of %s lacks %d MiB of cold keys, which only the store has. %s\n"
                .formatted(
                    worker.path("name").asString(),
                    missingMebibytes,
                    seconds < 0
                        ? "The download makes no progress."
                        : "The download takes about %d s.".formatted(seconds)));
      }
    }
    return text.isEmpty() ? "" : "\n" + text;
  }

  private static String describeJob(JsonNode status) {
    var text = new StringBuilder();
    JsonNode code = status.path("job_code");
    if (code.hasNonNull("deployment_id")) {
      text.append(
          "\nJob %s, deployed at %s from the jar with SHA-256 %s. The nodes' job.jar is not used.\n"
              .formatted(
                  SafeText.escapeLine(code.path("class_name").asString()),
                  Instant.ofEpochSecond(code.path("deploy_time_ms").asLong() / 1000),
                  code.path("jar_sha256").asString()));
    }
    if (status.hasNonNull("deployment")) {
      JsonNode deployment = status.path("deployment");
      text.append(
          "\nDeployment %s is %s. %s\n"
              .formatted(
                  deployment.path("id").asString(),
                  deployment.path("phase").asString(),
                  SafeText.escapeLine(deployment.path("message").asString())));
    }
    return text.toString();
  }

  private static String formatRatio(JsonNode ratio) {
    return ratio.asDouble(0) > 0 ? String.format(Locale.ROOT, "%.2f", ratio.asDouble(0)) : "-";
  }
}
