package io.keyflow.cli.rejected;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.cli.TerminalText;
import io.keyflow.cli.admin.AdminClient;
import io.keyflow.cli.admin.ClusterOptions;
import io.keyflow.runtime.SafeText;
import io.keyflow.runtime.config.ConfigException;
import io.keyflow.server.Json;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.SerializationFeature;

/** {@code keyflow rejected list}. */
@Command(
    name = "list",
    description = "Lists held events and refused output, then the stored records, oldest first.")
final class ListCommand implements Runnable {
  private static final int PAGE_SIZE = 10_000;
  private static final int MAX_CAUSE_LENGTH = 100;
  private static final int MAX_VALUE_LENGTH = 60;
  private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(60);

  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();
  @Mixin private SelectionOptions selection = new SelectionOptions();

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Prints at most N records. Default: 100.")
  private long limit = 100;

  @Option(names = "--all", description = "Prints every selected record.")
  private boolean all;

  @Option(
      names = "--cursor",
      paramLabel = "CURSOR",
      description = "Continues a listing that reached its limit.")
  private Optional<String> startCursor = Optional.empty();

  @Option(
      names = "--json",
      description = "Prints one JSON object, with the stored records in full.")
  private boolean json;

  private long printedCount;

  @Override
  public void run() {
    if (limit < 1) {
      throw new ConfigException("--limit is %d, expected at least 1".formatted(limit));
    }
    try (var client = new AdminClient(clusterOptions.resolveAccess())) {
      client.waitForLeader();
      if (!json && !client.getStatus().path("state").asString().equals("RUNNING")) {
        System.err.println("The job is not running, so held events may be missing from this list.");
      }
      Optional<String> cursor = startCursor;
      do {
        JsonNode page = client.getJson(createPath(cursor), PAGE_TIMEOUT);
        printRecords(page.path("records"));
        cursor =
            page.path("next_cursor").stringValueOpt().filter(_ -> page.hasNonNull("next_cursor"));
      } while (cursor.isPresent() && (all || printedCount < limit));
      printEnd(cursor);
    }
  }

  private String createPath(Optional<String> cursor) {
    Map<String, String> query = selection.getConditions();
    if (!selection.getIds().isEmpty()) {
      query.put("ids", String.join(",", selection.getIds()));
    }
    cursor.ifPresent(text -> query.put("cursor", text));
    query.put("limit", Long.toString(all ? PAGE_SIZE : Math.min(PAGE_SIZE, limit - printedCount)));
    query.put("full", Boolean.toString(json));
    return query.entrySet().stream()
        .map(
            entry ->
                entry.getKey()
                    + "="
                    + URLEncoder.encode(entry.getValue(), UTF_8).replace("+", "%20"))
        .collect(Collectors.joining("&", "/v1/rejected/records?", ""));
  }

  private void printRecords(JsonNode records) {
    if (json) {
      var text = new StringBuilder();
      for (JsonNode record : records) {
        // JSON permits DEL and the C1 controls in strings, which a terminal would interpret.
        text.append(printedCount++ == 0 ? "{\"records\":[\n" : ",\n")
            .append(
                SafeText.escapeControls(
                    Json.MAPPER
                        .writer()
                        .without(SerializationFeature.INDENT_OUTPUT)
                        .writeValueAsString(record)));
      }
      System.out.writeBytes(text.toString().getBytes(UTF_8));
    } else if (!records.isEmpty()) {
      List<List<String>> rows = new ArrayList<>();
      rows.add(List.of("ID", "KIND", "ORIGIN", "KEY", "CAUSE", "VALUE"));
      records.forEach(record -> rows.add(formatRow(record)));
      printedCount += records.size();
      System.out.print(TerminalText.formatTable(rows));
    }
  }

  private void printEnd(Optional<String> cursor) {
    if (json) {
      System.out.println(
          (printedCount == 0 ? "{\"records\":[" : "\n")
              + "],\"next_cursor\":"
              + Json.MAPPER.writeValueAsString(cursor.orElse(null))
              + "}");
    } else if (cursor.isPresent()) {
      System.err.println("More records may follow. Add --all, or --cursor '" + cursor.get() + "'.");
    } else if (printedCount == 0) {
      System.err.println("No records.");
    }
  }

  private static List<String> formatRow(JsonNode record) {
    List<String> origin = new ArrayList<>();
    if (record.has("source")) {
      origin.add(
          record.path("source").asString()
              + "/"
              + record.path("partition").asString("")
              + "@"
              + record.path("offset").asString(""));
    }
    Stream.of("stage", "sink")
        .filter(record::hasNonNull)
        .forEach(name -> origin.add(name + " " + record.path(name).asString()));
    return List.of(
        record.path("id").asString(),
        record.path("kind").asString(),
        String.join(", ", origin),
        formatContent(record, "key"),
        shortenText(record.path("cause").asString(""), MAX_CAUSE_LENGTH),
        formatContent(record, "value"));
  }

  private static String formatContent(JsonNode record, String name) {
    if (record.has(name + "_base64")) {
      return shortenText("base64:" + record.path(name + "_base64").asString(), MAX_VALUE_LENGTH);
    }
    String text = record.path(name).asString("");
    return !record.hasNonNull(name)
        ? "-"
        : text.isEmpty() ? "\"\"" : shortenText(text, MAX_VALUE_LENGTH);
  }

  private static String shortenText(String text, int maxLength) {
    return text.codePointCount(0, text.length()) <= maxLength
        ? text
        : text.substring(0, text.offsetByCodePoints(0, maxLength)) + "...";
  }
}
