package io.keyflow.api.codec;

import static io.keyflow.api.codec.ByteScanner.getWord;
import static io.keyflow.api.codec.DecimalDigits.countLeadingDigits;
import static io.keyflow.api.codec.DecimalDigits.getPowerOfTen;
import static io.keyflow.api.codec.DecimalDigits.parseWord;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Objects;
import java.util.function.Consumer;

/**
 * A reusable, strict (RFC 8259) cursor over a UTF-8 JSON document, driven by a codec that knows the
 * expected type. Plain tokens are read in place, because creating a library parser for each record
 * costs more than decoding it; see {@code journal/codecs.md}. Every method throws {@link
 * DecodeException} on unexpected input.
 *
 * <p>Thread ownership: confined to one thread.
 *
 * <p>Invariant: the array holds a copy of the document and then {@code PADDING_BYTES} zeros. No
 * token contains a zero, so scans need not compare their offset with the limit.
 */
public final class JsonReader {
  private static final JsonLiteral BYTE_ORDER_MARK = JsonLiteral.of("\uFEFF");
  private static final JsonLiteral END_OF_NAME = JsonLiteral.of("\":");
  private static final int PADDING_BYTES = 2 * Long.BYTES;
  private static final byte[] NO_BYTES = {};
  private static final int MAX_UNUSED_BYTES = 64 * 1024;
  private static final int MAX_NUMBER_LENGTH = 1000;

  /** Only free-form values and recursive custom codecs reach it. It is Jackson's limit too. */
  static final int MAX_NESTING_DEPTH = 500;

  private static final int MAX_DIGITS_WITHOUT_OVERFLOW = 18;
  private static final int MAX_EXCERPT_BYTES = 24;

  private byte[] array = new byte[PADDING_BYTES];
  private byte[] unescaped = NO_BYTES;
  private int position;
  private int limit;
  private int nestingDepth;
  private boolean isAtContainerStart;
  private int skippedValueCount;

  /** The position after the latest value for which a {@link JsonFallback} stood in. */
  private int fallbackEndOffset;

  /** Reads a whole document that holds one value. A leading byte order mark is ignored. */
  public <T> T readDocument(Codec<T> codec, byte[] source, int offset, int length) {
    copyDocument(source, offset, length);
    tryReadLiteral(BYTE_ORDER_MARK);
    T value = codec.readJson(this);
    if (position < limit) {
      expectEndOfInput();
    }
    return value;
  }

  /** Like the other form, for a {@code parser} that reads the value by itself. */
  public void readDocument(byte[] source, Consumer<JsonReader> parser) {
    copyDocument(source, 0, source.length);
    tryReadLiteral(BYTE_ORDER_MARK);
    parser.accept(this);
    expectEndOfInput();
  }

  private void copyDocument(byte[] source, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, source.length);
    int capacity = Math.addExact(length, PADDING_BYTES);
    if (capacity > array.length || array.length - capacity > MAX_UNUSED_BYTES) {
      array = new byte[capacity];
      unescaped = NO_BYTES;
    }
    System.arraycopy(source, offset, array, 0, length);
    ByteWriter.INT64.set(array, length, 0L);
    ByteWriter.INT64.set(array, length + Long.BYTES, 0L);
    position = 0;
    limit = length;
    nestingDepth = 0;
    fallbackEndOffset = 0;
  }

  private void expectEndOfInput() {
    skipWhitespace();
    if (position < limit) {
      throw createSyntaxError("the end of the record");
    }
  }

  public void beginObject() {
    expectToken('{', "an object");
    enterContainer();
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

  /** Reads a member's name and the following colon, and returns its index in {@code names}. */
  int readNameIndex(NameTable names) {
    if (peekToken() == '"') {
      int startOffset = position;
      int quoteOffset = ByteScanner.findEndOfPlainText(array, startOffset + 1);
      if (END_OF_NAME.isAt(array, quoteOffset)) {
        position = quoteOffset + END_OF_NAME.length();
        return names.findIndex(array, startOffset, position);
      }
    }
    return names.findIndex(readName());
  }

  /**
   * Reads {@code opening}, a brace and the first name, and returns true if it comes next. Otherwise
   * acts like {@link #beginObject} and returns false.
   */
  boolean beginObjectWith(JsonLiteral opening) {
    if (tryReadLiteral(opening)) {
      enterContainer();
      isAtContainerStart = false;
      return true;
    }
    beginObject();
    return false;
  }

  /** Reads a comma and a name only if one of these two spellings comes next. */
  boolean tryReadNextName(JsonLiteral compact, JsonLiteral spaced) {
    return tryReadLiteral(compact) || (array[position + 1] == ' ' && tryReadLiteral(spaced));
  }

  public void beginArray() {
    expectToken('[', "an array");
    enterContainer();
    isAtContainerStart = true;
  }

  /** Moves to the next element and returns true, or past the end of the array and returns false. */
  public boolean advanceToElement() {
    return advanceInContainer(']', "',' or ']'");
  }

  /** Returns whether the next value is a string, without reading it. */
  public boolean isAtString() {
    return peekToken() == '"';
  }

  /** Reads the next value only if it is null. */
  public boolean tryReadNull() {
    return peekToken() == 'n' && tryReadLiteral(JsonLiteral.NULL);
  }

  public boolean readBoolean() {
    boolean value = peekToken() == 't';
    if (!tryReadLiteral(value ? JsonLiteral.TRUE : JsonLiteral.FALSE)) {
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
    int signLength = peekToken() == '-' ? 1 : 0;
    int startOffset = position + signLength;
    long word = getWord(array, startOffset);
    int digitCount = countLeadingDigits(word);
    if (!isIntegerPart(word, digitCount)) {
      return readGeneralLong();
    }
    long magnitude = parseWord(word, digitCount);
    int endOffset = startOffset + digitCount;
    if (isDigit(array[endOffset])) {
      word = getWord(array, endOffset);
      digitCount = countLeadingDigits(word);
      magnitude = magnitude * getPowerOfTen(digitCount) + parseWord(word, digitCount);
      endOffset += digitCount;
    }
    if (!isEndOfNumber(array[endOffset])) {
      return readGeneralLong();
    }
    position = endOffset;
    return signLength == 0 ? magnitude : -magnitude;
  }

  private long readGeneralLong() {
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

  /** Reads a number and rounds it. Overflow, underflow and an inexact integer are errors. */
  public double readDouble() {
    return readNumber().toDoubleChecked();
  }

  public JsonNumber readNumber() {
    int signLength = peekToken() == '-' ? 1 : 0;
    int startOffset = position + signLength;
    long word = getWord(array, startOffset);
    int pointIndex = countLeadingDigits(word);
    if (pointIndex < Long.BYTES
        && isIntegerPart(word, pointIndex)
        && array[startOffset + pointIndex] == '.') {
      // Without its point, a decimal of up to eight digits is one word.
      long fractionMask = -1L << (Byte.SIZE * pointIndex);
      word = (word & ~fractionMask) | (getWord(array, startOffset + 1) & fractionMask);
      int digitCount = countLeadingDigits(word);
      int endOffset = startOffset + digitCount + 1;
      long magnitude = parseWord(word, digitCount);
      if (digitCount > pointIndex && magnitude != 0 && isEndOfNumber(array[endOffset])) {
        position = endOffset;
        return new JsonNumber(signLength == 0 ? magnitude : -magnitude, digitCount - pointIndex);
      }
    }
    return readGeneralNumber();
  }

  private JsonNumber readGeneralNumber() {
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
    int endOffset = ByteScanner.findEndOfPlainText(array, startOffset);
    if (array[endOffset] != '"') {
      return readEscapedString(startOffset);
    }
    position = endOffset + 1;
    return AsciiStrings.createString(array, startOffset, endOffset - startOffset);
  }

  <T> T readQuotedNumber(Codec<T> numberCodec) {
    expectToken('"', "a string");
    if (peekByte() <= ' ') {
      throw createSyntaxError("a number");
    }
    T value = numberCodec.readJson(this);
    if (peekByte() != '"') {
      throw createSyntaxError("a closing quote");
    }
    position++;
    return value;
  }

  /** Returns a string field of the next object, without consuming anything. */
  String peekStringField(String name) {
    int startOffset = position;
    beginObject();
    while (advanceToMember()) {
      if (readName().equals(name)) {
        String value = readString();
        position = startOffset;
        nestingDepth--;
        return value;
      }
      skipValue();
    }
    throw new DecodeException("Required field '" + name + "' is missing");
  }

  int getPosition() {
    return position;
  }

  /** Moves back to {@code startOffset}, the start of the value that was just read. */
  void rewindTo(int startOffset) {
    position = startOffset;
  }

  int getSkippedValueCount() {
    return skippedValueCount;
  }

  /** Records that the value that was just read had an unknown name. */
  void markFallback() {
    fallbackEndOffset = position;
  }

  boolean hasFallbackAfter(int offset) {
    return fallbackEndOffset > offset;
  }

  /** Validates and discards the next value. */
  public void skipValue() {
    skippedValueCount++;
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

  /** Reads ASCII text with two-character escapes a word at a time, and passes on other text. */
  private String readEscapedString(int startOffset) {
    byte[] source = array;
    if (unescaped.length < source.length) {
      unescaped = new byte[source.length];
    }
    byte[] target = unescaped;
    int length = 0;
    for (int offset = startOffset; ; ) {
      long word = getWord(source, offset);
      ByteWriter.INT64.set(target, length, word);
      long matches = ByteScanner.matchSpecialBytes(word);
      if (matches == 0) {
        offset += Long.BYTES;
        length += Long.BYTES;
        continue;
      }
      int plainByteCount = ByteScanner.findNonZeroByte(matches);
      offset += plainByteCount;
      length += plainByteCount;
      if (source[offset] == '"') {
        position = offset + 1;
        return AsciiStrings.createString(target, 0, length);
      }
      int character =
          source[offset] == '\\' ? JsonSyntax.decodeShortEscape(source[offset + 1]) : -1;
      if (character < 0) {
        return readGeneralString(startOffset);
      }
      target[length++] = (byte) character;
      offset += 2;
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
    String text = JsonSyntax.decodeUtf8(array, startOffset, length);
    return hasEscape ? JsonSyntax.unescapeString(text) : text;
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
    while (isDigit(bytes[offset])) {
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

  /** Returns whether {@code word} starts with digits that have no leading zero. */
  private static boolean isIntegerPart(long word, int digitCount) {
    return (byte) word == '0' ? digitCount == 1 : digitCount > 0;
  }

  private static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }

  private static boolean isEndOfNumber(int character) {
    return character <= ',' || character == '}' || character == ']';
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
    return new JsonNumber(AsciiStrings.createString(array, startOffset, length));
  }

  private void enterContainer() {
    if (++nestingDepth > MAX_NESTING_DEPTH) {
      throw createSyntaxError("a nesting depth of at most " + MAX_NESTING_DEPTH);
    }
  }

  private boolean advanceInContainer(char closingBracket, String expectation) {
    boolean requiresComma = !isAtContainerStart;
    isAtContainerStart = false;
    if (peekToken() == closingBracket) {
      position++;
      nestingDepth--;
      return false;
    }
    if (requiresComma) {
      expectToken(',', expectation);
    }
    return true;
  }

  void expectToken(char token, String expectation) {
    if (peekToken() != token) {
      throw createSyntaxError(expectation);
    }
    position++;
  }

  boolean tryReadLiteral(JsonLiteral expected) {
    if (!expected.isAt(array, position)) {
      return false;
    }
    position += expected.length();
    return true;
  }

  /** Skips whitespace and returns the next byte without consuming it. */
  int peekToken() {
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
    return array[position] & 0xFF;
  }

  private DecodeException createSyntaxError(String expectation) {
    String excerpt =
        new String(array, position, Math.min(limit - position, MAX_EXCERPT_BYTES), UTF_8);
    return new DecodeException(
        "Expected %s at byte %d, found %s"
            .formatted(
                expectation,
                position,
                excerpt.isEmpty() ? "the end of the record" : DecodeException.quoteText(excerpt)));
  }
}
