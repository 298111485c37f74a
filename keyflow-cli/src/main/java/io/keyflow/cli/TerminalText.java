package io.keyflow.cli;

import io.keyflow.runtime.SafeText;
import io.keyflow.server.Json;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Formats text, which may come from users' data, for a terminal. */
public final class TerminalText {
  private TerminalText() {}

  /** Returns indented JSON. It escapes the control characters that JSON permits in strings too. */
  public static String formatJson(JsonNode document) {
    return SafeText.escapeControls(Json.MAPPER.writeValueAsString(document));
  }

  /** Aligns {@code rawRows}, which have equal lengths, in columns. */
  public static String formatTable(List<List<String>> rawRows) {
    List<List<String>> rows =
        rawRows.stream().map(row -> row.stream().map(SafeText::escapeLine).toList()).toList();
    int[] widths = new int[rows.getFirst().size()];
    for (List<String> row : rows) {
      for (int column = 0; column < widths.length; column++) {
        widths[column] = Math.max(widths[column], row.get(column).length());
      }
    }
    var table = new StringBuilder();
    for (List<String> row : rows) {
      var line = new StringBuilder();
      for (int column = 0; column < widths.length; column++) {
        line.append(row.get(column)).repeat(' ', widths[column] - row.get(column).length() + 2);
      }
      table.append(line.toString().stripTrailing()).append('\n');
    }
    return table.toString();
  }
}
