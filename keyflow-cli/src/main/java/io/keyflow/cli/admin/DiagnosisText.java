package io.keyflow.cli.admin;

import static java.util.stream.Collectors.joining;

import io.keyflow.cli.TerminalText;
import io.keyflow.runtime.SafeText;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Formats the operators, hot keys and incidents of a status or a history. */
final class DiagnosisText {
  private static final int MAX_HOT_KEY_COUNT = 3;

  private DiagnosisText() {}

  static String describeStatus(JsonNode status) {
    var text = new StringBuilder();
    if (!status.path("operators").isEmpty()) {
      text.append('\n').append(formatOperators(status.path("operators")));
    }
    if (status.hasNonNull("bottleneck")) {
      text.append("\n%s\n".formatted(escapeField(status.path("bottleneck"), "message")));
    }
    if (!status.path("hot_keys").isEmpty()) {
      text.append(
          status
              .path("hot_keys")
              .valueStream()
              .limit(MAX_HOT_KEY_COUNT)
              .map(DiagnosisText::describeHotKey)
              .collect(joining(", ", "\nBusiest keys: ", "\n")));
    }
    List<String> waitCodes = status.path("wait_reasons").findValuesAsString("code");
    for (JsonNode incident : status.path("incidents")) {
      if (!waitCodes.contains(incident.path("kind").asString())) {
        text.append('\n').append(describeIncident(incident));
      }
    }
    return text.toString();
  }

  static String describeIncident(JsonNode incident) {
    long startMillis = incident.path("start_time_ms").asLong();
    return "%s %s (%s): %s\n"
        .formatted(
            formatTime(startMillis),
            escapeField(incident, "kind"),
            incident.hasNonNull("end_time_ms")
                ? formatDuration(incident.path("end_time_ms").asLong() - startMillis)
                : "open",
            escapeField(incident, "cause"));
  }

  static String describeHotKey(JsonNode hotKey) {
    return "'%s'%s in %s (%s/s)"
        .formatted(
            escapeField(hotKey, "key"),
            hotKey.path("truncated").asBoolean() ? " (truncated)" : "",
            escapeField(hotKey, "stage"),
            formatCount(hotKey.path("records_per_second")));
  }

  static String formatTime(long epochMillis) {
    return Instant.ofEpochMilli(epochMillis).truncatedTo(ChronoUnit.SECONDS).toString();
  }

  /** Returns a dash for an unknown value. */
  static String formatCount(JsonNode value) {
    return value.isNumber() ? Long.toString(Math.round(value.doubleValue())) : "-";
  }

  static String formatPercent(JsonNode ratio) {
    return ratio.isNumber() ? Math.round(100 * ratio.doubleValue()) + "%" : "-";
  }

  private static String formatOperators(JsonNode operators) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        List.of("OPERATOR", "IN/S", "OUT/S", "BUSY", "MAX_BUSY", "ON", "BACKPRESSURE", "INPUTS"));
    for (JsonNode operator : operators) {
      JsonNode load = operator.path("load");
      rows.add(
          List.of(
              operator.path("id").asString(),
              formatCount(load.path("records_in_per_second")),
              formatCount(load.path("records_out_per_second")),
              formatPercent(load.path("busy_ratio")),
              formatPercent(load.path("max_busy_ratio")),
              load.hasNonNull("busiest_worker") ? load.path("busiest_worker").asString() : "-",
              formatPercent(load.path("backpressure_ratio")),
              operator
                  .path("inputs")
                  .valueStream()
                  .map(JsonNode::asString)
                  .collect(joining(", "))));
    }
    return TerminalText.formatTable(rows);
  }

  private static String formatDuration(long millis) {
    return millis < 10_000 ? millis + " ms" : millis / 1000 + " s";
  }

  private static String escapeField(JsonNode object, String field) {
    return SafeText.escapeLine(object.path(field).asString());
  }
}
