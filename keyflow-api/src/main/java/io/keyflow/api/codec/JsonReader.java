package io.keyflow.api.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Objects;

/**
 * A reusable, strict (RFC 8259) cursor over a UTF-8 JSON document, driven by a codec that knows the
 * expected type. Plain tokens are read in place, because creating a library parser for each record
 * costs more than decoding it; see {@code journal/codecs.md}. Every method throws {@link
 * DecodeException} on unexpected input.
 *
 * <p>Thread ownership: confined to one thread.
 */
public final class JsonReader {
  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);
  private static final byte[] NULL = "null".getBytes(UTF_8);
  private static final byte[] TRUE = "true".getBytes(UTF_8);
  private static final byte[] FALSE = "false".getBytes(UTF_8);
  private static final int END_OF_INPUT = -1;
  private static final int MAX_NUMBER_LENGTH = 1000;
  private static final int MAX_DIGITS_WITHOUT_OVERFLOW = 18;
  private static final int MAX_EXCERPT_BYTES = 24;

  private byte[] array = new byte[0];
  private int documentOffset;
  private int position;
  private int limit;
  private boolean isAtContainerStart;

  /** Reads a whole document that holds one value. A leading byte order mark is ignored. */
  public <T> T readDocument(Codec<T> codec, byte[] array, int offset, int length) {
    this.documentOffset = Objects.checkFromIndexSize(offset, length, array.length);
    this.array = array;
    this.position = offset;
    this.limit = offset + length;
    tryReadBytes(BYTE_ORDER_MARK);
    T value = codec.readJson(this);
    if (peekToken() != END_OF_INPUT) {
      throw createSyntaxError("the end of the record");
    }
    return value;
  }

  public void beginObject() {
    expectToken('{', "an object");
    isAtContainerStart = true;
  }

  /**
   * Moves to the name of the next member and returns true, or past the end of the object and
   * returns false.
   */
  public boolean advanceToMember() {
    return advanceInContainer('}', "',' or '}'");
  }

  /** Reads a member's name and the following colon. */
  public String readName() {
    String name = readString();
    expectToken(':', "':'");
    return name;
  }

  /** Reads the next name only if its bytes, with quotes and colon, equal {@code encodedName}. */
  boolean tryReadEncodedName(byte[] encodedName) {
    return peekToken() == '"' && tryReadBytes(encodedName);
  }

  public void beginArray() {
    expectToken('[', "an array");
    isAtContainerStart = true;
  }

  /** Moves to the next element and returns true, or past the end of the array and returns false. */
  public boolean advanceToElement() {
    return advanceInContainer(']', "',' or ']'");
  }

  /** Reads the next value only if it is null. */
  public boolean tryReadNull() {
    return peekToken() == 'n' && tryReadBytes(NULL);
  }

  public boolean readBoolean() {
    boolean value = peekToken() == 't';
    if (!tryReadBytes(value ? TRUE : FALSE)) {
      throw createSyntaxError("true or false");
    }
    return value;
  }

  public int readInt() {
    long value = readLong();
    if (value != (int) value) {
      throw new DecodeException("Expected a 32-bit integer, found " + value);
    }
    return (int) value;
  }

  /**
   * Reads a number whose value is exactly a 64-bit integer, such as {@code 1200} or {@code 1.2e3}.
   */
  public long readLong() {
    boolean isNegative = peekToken() == '-';
    int startOffset = position;
    long magnitude = readIntegerPart(isNegative);
    int nextByte = peekByte();
    if (position - startOffset <= MAX_DIGITS_WITHOUT_OVERFLOW
        && nextByte != '.'
        && !isExponentMarker(nextByte)) {
      return isNegative ? -magnitude : magnitude;
    }
    position = startOffset;
    JsonNumber number = readNumber();
    try {
      return number.toBigDecimal().longValueExact();
    } catch (ArithmeticException | NumberFormatException e) {
      throw new DecodeException("Expected a 64-bit integer, found " + number, e);
    }
  }

  public double readDouble() {
    JsonNumber number = readNumber();
    double value = number.toDouble();
    if (Double.isInfinite(value)) {
      throw new DecodeException("Expected a number in the range of a double, found " + number);
    }
    return value;
  }

  public JsonNumber readNumber() {
    boolean isNegative = peekToken() == '-';
    int startOffset = position;
    long magnitude = readIntegerPart(isNegative);
    int integerDigitCount = position - startOffset - (isNegative ? 1 : 0);
    int scale = 0;
    if (peekByte() == '.') {
      int fractionOffset = ++position;
      magnitude = readDigits(magnitude);
      scale = position - fractionOffset;
    }
    if (trySkipExponent()
        || integerDigitCount + scale > JsonNumber.MAX_COMPACT_DIGITS
        || (isNegative && magnitude == 0)) {
      return createTextNumber(startOffset);
    }
    return new JsonNumber(isNegative ? -magnitude : magnitude, scale);
  }

  public String readString() {
    expectToken('"', "a string");
    int startOffset = position;
    int endOffset = ByteScanner.findEndOfPlainText(array, startOffset, limit);
    if (endOffset == limit || array[endOffset] != '"') {
      return readGeneralString(startOffset);
    }
    position = endOffset + 1;
    return ByteScanner.createAsciiString(array, startOffset, endOffset - startOffset);
  }

  /** Validates and discards the next value. */
  public void skipValue() {
    switch (peekToken()) {
      case '{', '[' -> position += JsonSyntax.measureContainer(array, position, limit - position);
      case '"' -> readString();
      case 't', 'f' -> readBoolean();
      default -> {
        if (!tryReadNull()) {
          readNumber();
        }
      }
    }
  }

  private String readGeneralString(int startOffset) {
    boolean hasEscape = false;
    for (int nextByte = peekByte(); nextByte != '"'; nextByte = peekByte()) {
      if (nextByte < ' ') {
        throw createSyntaxError("a closing quote or a character other than a control character");
      }
      hasEscape |= nextByte == '\\';
      position = Math.min(limit, position + (nextByte == '\\' ? 2 : 1));
    }
    int length = position++ - startOffset;
    return hasEscape
        ? JsonSyntax.unescapeString(JsonSyntax.decodeUtf8(array, startOffset - 1, length + 2))
        : JsonSyntax.decodeUtf8(array, startOffset, length);
  }

  private long readIntegerPart(boolean isNegative) {
    if (isNegative) {
      position++;
    }
    if (peekByte() == '0') {
      position++;
      return 0;
    }
    return readDigits(0);
  }

  /** Appends one or more digits to {@code prefix}. Callers detect overflow from the digit count. */
  private long readDigits(long prefix) {
    byte[] bytes = array;
    long value = prefix;
    int offset = position;
    while (offset < limit && bytes[offset] >= '0' && bytes[offset] <= '9') {
      value = value * 10 + (bytes[offset++] - '0');
    }
    if (offset == position) {
      throw createSyntaxError("a number");
    }
    position = offset;
    return value;
  }

  private boolean trySkipExponent() {
    if (!isExponentMarker(peekByte())) {
      return false;
    }
    position++;
    if (peekByte() == '+' || peekByte() == '-') {
      position++;
    }
    readDigits(0);
    return true;
  }

  private static boolean isExponentMarker(int character) {
    return character == 'e' || character == 'E';
  }

  private JsonNumber createTextNumber(int startOffset) {
    int length = position - startOffset;
    if (length > MAX_NUMBER_LENGTH) {
      throw new DecodeException(
          "The number has %d characters, the limit is %d".formatted(length, MAX_NUMBER_LENGTH));
    }
    return new JsonNumber(ByteScanner.createAsciiString(array, startOffset, length));
  }

  private boolean advanceInContainer(char closingBracket, String expectation) {
    boolean requiresComma = !isAtContainerStart;
    isAtContainerStart = false;
    if (peekToken() == closingBracket) {
      position++;
      return false;
    }
    if (requiresComma) {
      expectToken(',', expectation);
    }
    return true;
  }

  private void expectToken(char token, String expectation) {
    if (peekToken() != token) {
      throw createSyntaxError(expectation);
    }
    position++;
  }

  private boolean tryReadBytes(byte[] expected) {
    if (expected.length > limit - position || !ByteScanner.startsWith(array, position, expected)) {
      return false;
    }
    position += expected.length;
    return true;
  }

  /** Skips whitespace and returns the next byte without consuming it. */
  private int peekToken() {
    int nextByte = peekByte();
    return nextByte > ' ' ? nextByte : skipWhitespace();
  }

  private int skipWhitespace() {
    int nextByte = peekByte();
    while (nextByte == ' ' || nextByte == '\n' || nextByte == '\r' || nextByte == '\t') {
      position++;
      nextByte = peekByte();
    }
    return nextByte;
  }

  private int peekByte() {
    return position < limit ? array[position] & 0xFF : END_OF_INPUT;
  }

  private DecodeException createSyntaxError(String expectation) {
    String excerpt =
        new String(array, position, Math.min(limit - position, MAX_EXCERPT_BYTES), UTF_8);
    return new DecodeException(
        "Expected %s at byte %d, found %s"
            .formatted(
                expectation,
                position - documentOffset,
                excerpt.isEmpty() ? "the end of the record" : DecodeException.quoteText(excerpt)));
  }
}
