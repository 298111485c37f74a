package io.keyflow.client.router;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.Set;

/** A worker's JSON answer, parsed up to its value. Workers write the fields in a fixed order. */
public final class Envelope {
  private static final byte[] KEY_FIELD = "{\"key\":\"".getBytes(US_ASCII);
  private static final byte[] ATTEMPT_FIELD = "\",\"attempt\":".getBytes(US_ASCII);
  private static final byte[] VERSION_FIELD = ",\"version\":".getBytes(US_ASCII);
  private static final byte[] LAG_FIELD = ",\"lag_ms\":".getBytes(US_ASCII);
  private static final byte[] VALUE_FIELD = ",\"value\":".getBytes(US_ASCII);

  private final byte[] bytes;
  private final Set<String> jobRecords;
  private final long attempt;
  private final long version;
  private final long lagMillis;
  private final int valueOffset;

  private Envelope(byte[] bytes, Set<String> jobRecords) {
    this.jobRecords = jobRecords;
    var parser = new Parser(bytes);
    parser.skipKey();
    this.bytes = bytes;
    this.attempt = parser.readNumberField(ATTEMPT_FIELD);
    this.version = parser.readNumberField(VERSION_FIELD);
    this.lagMillis = parser.readNumberField(LAG_FIELD);
    this.valueOffset = parser.findValue();
  }

  /**
   * Parses {@code bytes} without copying them.
   *
   * @throws IllegalArgumentException if they are not an envelope
   */
  public static Envelope parse(byte[] bytes) {
    return parse(bytes, Set.of());
  }

  /** Like {@link #parse(byte[])}, with the worker's reply to {@code KF.RECORDS}. */
  public static Envelope parse(byte[] bytes, Set<String> jobRecords) {
    return new Envelope(bytes, jobRecords);
  }

  /** Returns the signatures of the job's records that have a Jackson creator. */
  public Set<String> getJobRecords() {
    return jobRecords;
  }

  public byte[] getBytes() {
    return bytes;
  }

  public long getAttempt() {
    return attempt;
  }

  public long getVersion() {
    return version;
  }

  public long getLagMillis() {
    return lagMillis;
  }

  public int getValueOffset() {
    return valueOffset;
  }

  public int getValueLength() {
    return bytes.length - valueOffset - 1;
  }

  /** Returns false for {@code null}, the only JSON value that starts with that letter. */
  public boolean hasValue() {
    return bytes[valueOffset] != 'n';
  }

  private static final class Parser {
    private final byte[] bytes;
    private int position;

    Parser(byte[] bytes) {
      this.bytes = bytes;
    }

    void skipKey() {
      skipLiteral(KEY_FIELD);
      while (position < bytes.length && bytes[position] != '"') {
        position += bytes[position] == '\\' ? 2 : 1;
      }
    }

    long readNumberField(byte[] field) {
      skipLiteral(field);
      boolean negative = bytes[position] == '-';
      if (negative) {
        position++;
      }
      int start = position;
      long value = 0;
      while (position < bytes.length && bytes[position] >= '0' && bytes[position] <= '9') {
        value = value * 10 + (bytes[position++] - '0');
      }
      checkSyntax(position > start);
      return negative ? -value : value;
    }

    int findValue() {
      skipLiteral(VALUE_FIELD);
      checkSyntax(position < bytes.length - 1 && bytes[bytes.length - 1] == '}');
      return position;
    }

    /** Skips {@code literal}, which at least one more byte must follow. */
    private void skipLiteral(byte[] literal) {
      int end = position + literal.length;
      checkSyntax(
          end < bytes.length && Arrays.equals(bytes, position, end, literal, 0, literal.length));
      position = end;
    }

    private void checkSyntax(boolean valid) {
      if (!valid) {
        throw new IllegalArgumentException(
            "Malformed envelope at byte %d of %d".formatted(position, bytes.length));
      }
    }
  }
}
