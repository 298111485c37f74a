package io.keyflow.cli;

import java.util.List;
import java.util.regex.Pattern;

/** Formats text, which may come from users' data, for a terminal. */
public final class TerminalText {
  private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}&&[^\\n]]");

  private TerminalText() {}

  /** Replaces control characters other than the line feed by their Unicode escapes. */
  public static String escapeControls(String text) {
    return CONTROL_CHARACTER
        .matcher(text)
        .replaceAll(match -> "\\\\u%04x".formatted((int) text.charAt(match.start())));
  }

  /** Aligns {@code rows}, which have equal lengths, in columns. */
  public static String formatTable(List<List<String>> rows) {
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
      table.append(escapeControls(line.toString().replace('\n', ' ').stripTrailing())).append('\n');
    }
    return table.toString();
  }
}
