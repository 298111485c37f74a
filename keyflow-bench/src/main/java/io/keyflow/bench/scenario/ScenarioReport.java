package io.keyflow.bench.scenario;

import static java.util.stream.Collectors.joining;

import io.keyflow.bench.Json;
import io.keyflow.bench.cluster.ResourceUsage;
import io.keyflow.bench.report.BenchReport;
import io.keyflow.bench.report.ClusterRecord;
import io.keyflow.bench.report.Interval;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The figures of one scenario, as JSON and as a table row. docs/benchmarking.md defines them. */
public final class ScenarioReport {
  private record Column(String title, String field, double divisor, int decimalCount) {
    String formatValue(JsonNode json) {
      String text =
          json.hasNonNull(field)
              ? String.format(
                  Locale.ROOT, "%." + decimalCount + "f", json.path(field).asDouble() / divisor)
              : "-";
      return " ".repeat(Math.max(0, title.length() - text.length())) + text;
    }
  }

  private static final String ROW_FORMAT = "%-15s %s";
  private static final List<Column> COLUMNS =
      List.of(
          new Column("Mevents/s", "events_per_second", 1e6, 2),
          new Column("k/CPU-s", "events_per_cpu_second", 1e3, 0),
          new Column("p99_ms", "query_p99_ms", 1, 1),
          new Column("p99.9_ms", "query_p999_ms", 1, 1),
          new Column("fresh_p99_ms", "freshness_p99_ms", 1, 0),
          new Column("ckpt_MB", "checkpoint_bytes", 1e6, 1),
          new Column("ckpt_ms", "checkpoint_p99_ms", 1, 0),
          new Column("state_MB", "state_bytes", 1e6, 0),
          new Column("resident_MB", "worker_resident_bytes", 1e6, 0));
  private static final Pattern STEADY_FIELDS =
      Pattern.compile("(query|freshness|checkpoint|unanswered|aborted|violation|valid|invalid).*");

  private final Scenario scenario;
  private final ObjectNode json = Json.MAPPER.createObjectNode();

  ScenarioReport(Scenario scenario, long seed) {
    this.scenario = scenario;
    json.put("scenario", scenario.toString()).put("seed", seed);
  }

  public static String formatHeader() {
    return ROW_FORMAT.formatted(
        "scenario", COLUMNS.stream().map(Column::title).collect(joining(" ")));
  }

  public String formatRow() {
    var row = new StringJoiner(" ");
    COLUMNS.forEach(column -> row.add(column.formatValue(json)));
    if (scenario == Scenario.CHURN) {
      row.add(
          "(before %s, shrunk %s)".formatted(formatMemory("initial_"), formatMemory("shrunk_")));
    }
    row.add(
        isValid() ? "valid" : "INVALID " + json.path("invalid_reasons") + json.path("violations"));
    return ROW_FORMAT.formatted(scenario, row);
  }

  public JsonNode getJson() {
    return json;
  }

  public boolean isValid() {
    return json.path("valid").asBoolean();
  }

  void addDrain(int eventCount, ResourceUsage start, ResourceUsage end, ClusterRecord cluster) {
    var drain = new Interval(start.timeMillis(), end.timeMillis());
    json.put(
        "drain_checkpoint_count",
        cluster.checkpoints().stream()
            .filter(checkpoint -> drain.containsTime(checkpoint.triggerTimeMs()))
            .count());
    json.put(
            "events_per_second",
            eventCount * 1000L / Math.max(1, end.timeMillis() - start.timeMillis()))
        .put(
            "events_per_cpu_second",
            eventCount * 1000L / Math.max(1, end.cpuMillis() - start.cpuMillis()));
  }

  void addMemory(String prefix, long stateBytes, long residentBytes) {
    json.put(prefix + "state_bytes", stateBytes)
        .put(prefix + "worker_resident_bytes", residentBytes);
  }

  /** Copies the fields of a {@link BenchReport} that do not depend on the parcel job. */
  void addSteadyState(JsonNode benchReport, int verifiedKeyCount) {
    benchReport.forEachEntry(
        (name, value) -> {
          if (STEADY_FIELDS.matcher(name).matches()) {
            json.set(name, value);
          }
        });
    json.put("verified_key_count", verifiedKeyCount);
  }

  private String formatMemory(String prefix) {
    return json.path(prefix + "state_bytes").asLong() / 1_000_000
        + "/"
        + json.path(prefix + "worker_resident_bytes").asLong() / 1_000_000;
  }
}
