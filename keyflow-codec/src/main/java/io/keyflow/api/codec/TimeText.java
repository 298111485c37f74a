package io.keyflow.api.codec;

import static java.util.Objects.requireNonNullElse;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads the usual variants of an ISO 8601 time: a space instead of the {@code T}, a decimal comma,
 * no seconds, and an offset such as {@code +08} or {@code +0800}.
 */
final class TimeText {
  private static final Pattern TIME =
      Pattern.compile(
          "(?:(?<date>[+-]?\\d+-\\d\\d-\\d\\d)[Tt ])?(?<minute>\\d\\d:\\d\\d)(?<second>:\\d\\d(?:[.,]\\d+)?)?"
              + "(?: ?(?:(?<utc>[Zz])|(?<offsetHour>[+-]\\d\\d)(?::?(?<offsetMinute>\\d\\d))?))?(?<zone>\\[.+])?");

  private TimeText() {}

  /** Returns the form that {@code java.time} parses, or {@code text} if it is no such variant. */
  static String normalizeTime(String text) {
    Matcher parts = TIME.matcher(text);
    if (!parts.matches()) {
      return text;
    }
    String date = parts.group("date");
    String offsetHour = parts.group("offsetHour");
    return (date == null ? "" : date + "T")
        + parts.group("minute")
        + requireNonNullElse(parts.group("second"), ":00").replace(',', '.')
        + (offsetHour == null
            ? requireNonNullElse(parts.group("utc"), "")
            : offsetHour + ":" + requireNonNullElse(parts.group("offsetMinute"), "00"))
        + requireNonNullElse(parts.group("zone"), "");
  }
}
