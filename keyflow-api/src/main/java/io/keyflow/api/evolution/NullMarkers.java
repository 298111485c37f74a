package io.keyflow.api.evolution;

import io.keyflow.api.codec.Schema;
import java.util.regex.Pattern;

/**
 * JSON has one null, and directly nested optional types have one empty value for each level. In an
 * export, null is that of the outermost level, and the string {@code $null:N} is the one inside N
 * present levels. At such a position, a string value of that form gets a further {@code $}.
 */
final class NullMarkers {
  private static final String PREFIX = "$null:";
  private static final Pattern RESERVED_TEXT = Pattern.compile("\\$+null:[1-9][0-9]?");

  private NullMarkers() {}

  /** Returns the number of optional levels with which {@code schema} starts. */
  static int countLevels(Schema schema) {
    return schema.kind() == Schema.Kind.OPTIONAL
        ? 1 + countLevels(schema.children().getFirst())
        : 0;
  }

  static Schema removeLevels(Schema schema) {
    return schema.kind() == Schema.Kind.OPTIONAL
        ? removeLevels(schema.children().getFirst())
        : schema;
  }

  static String formatMarker(int presentLevelCount) {
    return PREFIX + presentLevelCount;
  }

  /** Returns the number of present levels, or 0 if {@code text} is no marker. */
  static int parseMarker(String text) {
    return text.startsWith(PREFIX) && isReserved(text)
        ? Integer.parseInt(text.substring(PREFIX.length()))
        : 0;
  }

  static String escapeText(String text) {
    return isReserved(text) ? "$" + text : text;
  }

  static String unescapeText(String text) {
    return isReserved(text) ? text.substring(1) : text;
  }

  private static boolean isReserved(String text) {
    return RESERVED_TEXT.matcher(text).matches();
  }
}
