package io.keyflow.cli.admin;

import io.keyflow.cli.TerminalText;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** {@code keyflow history}. */
@Command(
    name = "history",
    description = "Shows the lag, the rates, the bottleneck and the incidents of the last hours.")
public final class HistoryCommand extends ReportCommand {
  private static final int MAX_ROW_COUNT = 30;

  @Option(
      names = "--since",
      defaultValue = "1h",
      paramLabel = "DURATION",
      description = "How long ago the range starts. Default: ${DEFAULT-VALUE}.")
  private Duration since = Duration.ZERO;

  @Option(
      names = "--until",
      paramLabel = "DURATION",
      description = "How long ago the range ends. Default: now.")
  private @Nullable Duration until;

  @Override
  JsonNode fetchReport(AdminClient client) {
    // The history has the leader's time, from which this machine's can differ.
    long nowMillis = client.getJson("/v1/history?until_ms=0").path("now_ms").asLong();
    return client.getJson(
        "/v1/history?since_ms="
            + (nowMillis - since.toMillis())
            + (until == null ? "" : "&until_ms=" + (nowMillis - until.toMillis())));
  }

  @Override
  String formatReport(JsonNode report) {
    return formatHistory(report);
  }

  /** Each row shows the sample with the greatest lag of its period. */
  static String formatHistory(JsonNode history) {
    List<JsonNode> samples = history.path("samples").valueStream().toList();
    var text =
        new StringBuilder(
            samples.isEmpty() ? "No samples in this range.\n" : formatSamples(samples));
    text.append('\n');
    history
        .path("incidents")
        .forEach(incident -> text.append(DiagnosisText.describeIncident(incident)));
    return text.append(history.path("incidents").isEmpty() ? "No incidents in this range.\n" : "")
        .toString();
  }

  private static String formatSamples(List<JsonNode> samples) {
    long periodMillis =
        samples.stream().mapToLong(sample -> getEndMillis(sample) - getStartMillis(sample)).sum()
            / MAX_ROW_COUNT;
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        List.of("TIME", "LAG_MS", "INPUT/S", "QUERIES/S", "WORKERS", "BOTTLENECK", "BUSIEST_KEY"));
    int startIndex = 0;
    for (int index = 0; index < samples.size(); index++) {
      long endMillis = getEndMillis(samples.get(index));
      boolean isLast = index == samples.size() - 1;
      long gapMillis = isLast ? 0 : getStartMillis(samples.get(index + 1)) - endMillis;
      if (isLast
          || gapMillis > 0
          || endMillis - getStartMillis(samples.get(startIndex)) >= periodMillis) {
        rows.add(
            createRow(
                Collections.max(
                    samples.subList(startIndex, index + 1),
                    Comparator.comparingLong(sample -> sample.path("lag_ms").asLong(0)))));
        startIndex = index + 1;
      }
      if (gapMillis > 0) {
        String gap = "no data for %d s".formatted(Math.ceilDiv(gapMillis, 1000));
        rows.add(List.of(DiagnosisText.formatTime(endMillis), "-", "-", "-", "-", gap, ""));
      }
    }
    return TerminalText.formatTable(rows);
  }

  private static List<String> createRow(JsonNode sample) {
    return List.of(
        DiagnosisText.formatTime(getStartMillis(sample)),
        DiagnosisText.formatCount(sample.path("lag_ms")),
        DiagnosisText.formatCount(sample.path("records_per_second")),
        DiagnosisText.formatCount(sample.path("queries_per_second")),
        DiagnosisText.formatCount(sample.path("worker_count")),
        sample.hasNonNull("bottleneck") ? sample.path("bottleneck").asString() : "-",
        sample.path("hot_keys").isEmpty()
            ? ""
            : DiagnosisText.describeHotKey(sample.path("hot_keys").path(0)));
  }

  private static long getStartMillis(JsonNode sample) {
    return sample.path("start_time_ms").asLong();
  }

  private static long getEndMillis(JsonNode sample) {
    return sample.path("end_time_ms").asLong();
  }
}
