package io.keyflow.api.codec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.TemporalAccessor;
import java.util.Arrays;

/**
 * Gives the results of {@link Instant#parse} and {@link Instant#toString}, without the cost of a
 * {@code DateTimeFormatter} for the usual form, {@code 2027-01-08T05:30:00.250Z}. Unlike the JDK,
 * it rejects a leap second.
 */
final class InstantText {
  /** A zero stands for any digit. */
  private static final String PATTERN = "0000-00-00T00:00:00.000000000";

  private static final byte[] PATTERN_BYTES = PATTERN.getBytes(ISO_8859_1);
  private static final int SECONDS_PER_DAY = 86_400;
  private static final int POINT_INDEX = PATTERN.indexOf('.');
  private static final long YEAR_10000_EPOCH_SECOND = 253_402_300_800L;

  private InstantText() {}

  static Instant parseInstant(String text) {
    int zoneIndex = text.length() - 1;
    if (!matchesPattern(text, zoneIndex)) {
      return parseGeneralInstant(text);
    }
    long nanos =
        parseDigits(text, POINT_INDEX + 1, zoneIndex)
            * DecimalDigits.getPowerOfTen(PATTERN.length() - zoneIndex);
    try {
      return LocalDateTime.of(
              parseDigits(text, 0, 4),
              parseDigits(text, 5, 7),
              parseDigits(text, 8, 10),
              parseDigits(text, 11, 13),
              parseDigits(text, 14, 16),
              parseDigits(text, 17, 19),
              (int) nanos)
          .toInstant(ZoneOffset.UTC);
    } catch (DateTimeException ignored) {
      // A leap second, 24:00:00, or an error.
      return parseGeneralInstant(text);
    }
  }

  private static Instant parseGeneralInstant(String text) {
    TemporalAccessor fields = DateTimeFormatter.ISO_INSTANT.parse(TimeText.normalizeTime(text));
    if (fields.query(DateTimeFormatter.parsedLeapSecond())) {
      throw new DateTimeException("An Instant cannot represent a leap second");
    }
    return Instant.from(fields);
  }

  static String formatInstant(Instant instant) {
    long seconds = instant.getEpochSecond();
    if (seconds < 0 || seconds >= YEAR_10000_EPOCH_SECOND) {
      return instant.toString();
    }
    LocalDate date = LocalDate.ofEpochDay(seconds / SECONDS_PER_DAY);
    int secondOfDay = (int) (seconds % SECONDS_PER_DAY);
    int nanos = instant.getNano();
    byte[] text = Arrays.copyOf(PATTERN_BYTES, PATTERN_BYTES.length + 1);
    writeDigits(date.getYear(), text, 4);
    writeDigits(date.getMonthValue(), text, 7);
    writeDigits(date.getDayOfMonth(), text, 10);
    writeDigits(secondOfDay / 3_600, text, 13);
    writeDigits(secondOfDay / 60 % 60, text, 16);
    writeDigits(secondOfDay % 60, text, 19);
    int zoneIndex = POINT_INDEX;
    if (nanos > 0) {
      // The fraction has 3, 6 or 9 digits.
      zoneIndex = PATTERN.length();
      for (; nanos % 1_000 == 0; nanos /= 1_000) {
        zoneIndex -= 3;
      }
      writeDigits(nanos, text, zoneIndex);
    }
    text[zoneIndex] = 'Z';
    return new String(text, 0, zoneIndex + 1, ISO_8859_1);
  }

  /** Replaces the zeros that precede {@code endIndex}. */
  private static void writeDigits(int value, byte[] text, int endIndex) {
    for (int remaining = value, index = endIndex; remaining > 0; remaining /= 10) {
      text[--index] = (byte) ('0' + remaining % 10);
    }
  }

  private static boolean matchesPattern(String text, int zoneIndex) {
    if (zoneIndex < POINT_INDEX || zoneIndex > PATTERN.length() || text.charAt(zoneIndex) != 'Z') {
      return false;
    }
    for (int index = 0; index < zoneIndex; index++) {
      char actual = text.charAt(index);
      if ((actual >= '0' && actual <= '9' ? '0' : actual) != PATTERN.charAt(index)) {
        return false;
      }
    }
    return true;
  }

  private static int parseDigits(String text, int startIndex, int endIndex) {
    int value = 0;
    for (int index = startIndex; index < endIndex; index++) {
      value = value * 10 + (text.charAt(index) - '0');
    }
    return value;
  }
}
