package io.keyflow.cli.admin;

import io.keyflow.cli.TerminalText;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** A command that prints one document of the admin API, as text or as JSON. */
abstract class ReportCommand implements Runnable {
  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

  @Option(names = "--json", description = "Prints the admin API's JSON.")
  private boolean json;

  abstract JsonNode fetchReport(AdminClient client);

  abstract String formatReport(JsonNode report);

  @Override
  public final void run() {
    try (var client = new AdminClient(clusterOptions.resolveAccess())) {
      client.waitForLeader();
      JsonNode report = fetchReport(client);
      System.out.print(json ? TerminalText.formatJson(report) + "\n" : formatReport(report));
    }
  }

  /** Formats one row per element of {@code objects} and one column per field. */
  static String formatFields(Iterable<JsonNode> objects, List<String> fieldNames) {
    var rows = new ArrayList<List<String>>();
    rows.add(fieldNames.stream().map(name -> name.toUpperCase(Locale.ROOT)).toList());
    for (JsonNode object : objects) {
      rows.add(
          fieldNames.stream()
              .map(object::path)
              .map(
                  value ->
                      value.isFloatingPointNumber()
                          ? Long.toString(Math.round(value.doubleValue()))
                          : value.asString(""))
              .toList());
    }
    return TerminalText.formatTable(rows);
  }
}
