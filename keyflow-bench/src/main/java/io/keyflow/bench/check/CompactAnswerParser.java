package io.keyflow.bench.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.bench.workload.Scan;
import org.jspecify.annotations.Nullable;

/**
 * Parses the most common form of a {@link LocationAnswer}: the usual member order, no whitespace,
 * the commonest escapes and short plain numbers. It accepts only JSON from which Jackson reads the
 * same answer. Jackson alone took a fifth of the client threads' time, which delayed other answers.
 */
final class CompactAnswerParser {
  private static final char REPLACEMENT_CHARACTER = 0xFFFD;
  private static final int MAX_LONG_DIGITS = 18;

  /**
   * So many digits, and their power of ten, are exact doubles, so one division rounds correctly.
   */
  private static final int MAX_DOUBLE_DIGITS = 15;

  private final byte[] json;
  private int position;
  private boolean hasFailed;

  private CompactAnswerParser(byte[] json) {
    this.json = json;
  }

  /** Returns null if {@code json} has any other form. */
  static @Nullable LocationAnswer tryParse(byte[] json) {
    var parser = new CompactAnswerParser(json);
    LocationAnswer answer = parser.readAnswer();
    return parser.hasFailed || parser.position < json.length ? null : answer;
  }

  private LocationAnswer readAnswer() {
    String key = readString("{\"key\":\"");
    long attempt = readLong(",\"attempt\":");
    long version = readLong(",\"version\":");
    readLong(",\"lag_ms\":");
    long scanCount = readLong(",\"value\":{\"scan_count\":");
    long scanChecksum = readLong(",\"scan_checksum\":");
    var latest =
        new Scan(
            readString(",\"latest\":{\"parcel_id\":\""),
            readLong(",\"scan_id\":"),
            readLong(",\"event_time\":"),
            readString(",\"facility\":\""),
            readString(",\"status\":\""),
            readDouble(",\"lat\":"),
            readDouble(",\"lon\":"),
            peekByte() == ',' ? readString(",\"note\":\"") : null);
    skipText("}}}");
    hasFailed |= scanCount > Integer.MAX_VALUE;
    return new LocationAnswer(
        key, attempt, version, new LocationAnswer.Location((int) scanCount, scanChecksum, latest));
  }

  private String readString(String prefix) {
    skipText(prefix);
    int start = position;
    boolean hasEscape = false;
    while (peekByte() >= ' ' && peekByte() != '"') {
      if (json[position++] == '\\') {
        hasEscape = true;
        hasFailed |= !(trySkipByte('"') || trySkipByte('\\') || trySkipByte('n'));
      }
    }
    var text = new String(json, start, position - start, UTF_8);
    hasFailed |= text.indexOf(REPLACEMENT_CHARACTER) >= 0;
    skipText("\"");
    return hasEscape && !hasFailed ? text.translateEscapes() : text;
  }

  private long readLong(String prefix) {
    skipText(prefix);
    return trySkipByte('0') ? 0 : appendDigits(0);
  }

  private double readDouble(String prefix) {
    skipText(prefix);
    boolean isNegative = trySkipByte('-');
    int start = position;
    long digits = readLong("");
    double divisor = 1;
    if (trySkipByte('.')) {
      int fractionStart = position;
      digits = appendDigits(digits);
      for (int index = fractionStart; index < position; index++) {
        divisor *= 10;
      }
    }
    hasFailed |= position - start > MAX_DOUBLE_DIGITS || (isNegative && digits == 0);
    return (isNegative ? -digits : digits) / divisor;
  }

  private long appendDigits(long leadingDigits) {
    long value = leadingDigits;
    int start = position;
    while (peekByte() >= '0' && peekByte() <= '9') {
      value = value * 10 + (json[position++] - '0');
    }
    hasFailed |= position == start || position - start > MAX_LONG_DIGITS;
    return value;
  }

  private void skipText(String expected) {
    for (int index = 0; index < expected.length() && !hasFailed; index++) {
      hasFailed = !trySkipByte(expected.charAt(index));
    }
  }

  private boolean trySkipByte(char expected) {
    boolean matches = peekByte() == expected;
    if (matches) {
      position++;
    }
    return matches;
  }

  /** Returns -1 at the end. */
  private int peekByte() {
    return position < json.length ? Byte.toUnsignedInt(json[position]) : -1;
  }
}
