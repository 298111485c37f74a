package io.keyflow.api.codec;

import static io.keyflow.api.codec.DecimalDigits.WORD_RADIX;
import static io.keyflow.api.codec.DecimalDigits.formatWord;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.Objects;
import tools.jackson.core.io.NumberOutput;

/**
 * Appends compact UTF-8 JSON to a {@link ByteWriter}. It has no state of its own: a comma is
 * written by {@link #writeName} and {@link #beginElement} unless the container has just begun, so
 * callers may interleave their own bytes and reset the output at any time.
 *
 * <p>Thread ownership: that of the output.
 */
public final class JsonWriter {
  private static final int MAX_LONG_LENGTH = 20;

  // Double.toString uses no exponent in this range.
  private static final double MIN_PLAIN_DOUBLE = 1e-3;
  private static final double PLAIN_DOUBLE_LIMIT = 1e7;

  /** With 7 integer digits this gives at most 15 digits, and those identify only one double. */
  private static final int SHORT_DOUBLE_SCALE = 8;

  private final ByteWriter output;
  private final boolean isForView;

  public JsonWriter(ByteWriter output) {
    this(output, /* isForView= */ false);
  }

  private JsonWriter(ByteWriter output, boolean isForView) {
    this.output = output;
    this.isForView = isForView;
  }

  /**
   * Returns a writer of a view's value. An empty component that a Jackson creator or any-setter of
   * its record hides is written as null, so that the client does not apply the creator's default.
   */
  public static JsonWriter createForView(ByteWriter output) {
    return new JsonWriter(output, /* isForView= */ true);
  }

  boolean isForView() {
    return isForView;
  }

  static String quoteString(String text) {
    var output = new ByteWriter();
    new JsonWriter(output).writeString(text);
    return new String(output.toByteArray(), UTF_8);
  }

  public ByteWriter getOutput() {
    return output;
  }

  public void beginObject() {
    output.writeByte('{');
  }

  /** Begins a member of the current object. Its value must follow. */
  public void writeName(String name) {
    writeCommaUnlessAfter('{');
    writeString(name);
    output.writeByte(':');
  }

  /** Like {@link #writeName(String)}, for a map key whose JSON form is a string or a number. */
  public <K> void writeName(Codec<K> keyCodec, K key) {
    writeCommaUnlessAfter('{');
    int offset = output.getPosition();
    keyCodec.writeJson(key, this);
    if (output.getArray()[offset] != '"') {
      output.setPosition(offset);
      writeString(String.valueOf(key));
    }
    output.writeByte(':');
  }

  /** Like {@link #writeName}, for a name that is already quoted and followed by a colon. */
  void writeEncodedName(JsonLiteral name) {
    writeCommaUnlessAfter('{');
    name.writeTo(output);
  }

  void writeLiteral(JsonLiteral literal) {
    literal.writeTo(output);
  }

  public void endObject() {
    output.writeByte('}');
  }

  /** Writes the object of {@code objectWriter}, with one more string field before its own. */
  public void writeObjectWithField(String name, String value, Runnable objectWriter) {
    beginObject();
    writeName(name);
    writeString(value);
    int braceOffset = output.getPosition();
    objectWriter.run();
    if (output.getPosition() == braceOffset + "{}".length()) {
      output.setPosition(braceOffset);
      endObject();
    } else {
      output.getArray()[braceOffset] = ',';
    }
  }

  public void beginArray() {
    output.writeByte('[');
  }

  /** Begins an element of the current array. Its value must follow. */
  public void beginElement() {
    writeCommaUnlessAfter('[');
  }

  public void endArray() {
    output.writeByte(']');
  }

  public void writeNull() {
    JsonLiteral.NULL.writeTo(output);
  }

  public void writeBoolean(boolean value) {
    (value ? JsonLiteral.TRUE : JsonLiteral.FALSE).writeTo(output);
  }

  public void writeInt(int value) {
    writeLong(value);
  }

  public void writeLong(long value) {
    if (value < 0 || value >= WORD_RADIX * WORD_RADIX) {
      byte[] target = output.ensureWritable(MAX_LONG_LENGTH);
      output.setPosition(NumberOutput.outputLong(value, target, output.getPosition()));
    } else if (value < WORD_RADIX) {
      long digits = formatWord(value);
      int zeroCount = Math.min(DecimalDigits.countLeadingZeros(digits), Long.BYTES - 1);
      output.writeWord(digits >>> (Byte.SIZE * zeroCount), Long.BYTES - zeroCount);
    } else {
      long highPart = value / WORD_RADIX;
      long digits = formatWord(highPart);
      int zeroCount = DecimalDigits.countLeadingZeros(digits);
      output.writeWords(
          digits >>> (Byte.SIZE * zeroCount),
          Long.BYTES - zeroCount,
          formatWord(value - highPart * WORD_RADIX),
          Long.BYTES);
    }
  }

  /** Writes {@code unscaledValue} with a point before its last {@code scale} digits. */
  void writeDecimal(long unscaledValue, int scale) {
    output.ensureWritable(1)[output.getPosition()] = '-';
    output.advancePosition((int) (unscaledValue >>> 63));
    long magnitude = Math.abs(unscaledValue);
    if (magnitude >= WORD_RADIX || scale == 0 || scale >= Long.BYTES) {
      writeGeneralDecimal(magnitude, DecimalDigits.getPowerOfTen(scale));
      return;
    }
    long digits = formatWord(magnitude);
    int pointIndex = Long.BYTES - scale;
    int zeroCount = Math.min(DecimalDigits.countLeadingZeros(digits), pointIndex - 1);
    output.writeWords(
        digits >>> (Byte.SIZE * zeroCount),
        pointIndex - zeroCount,
        '.' | ((digits >>> (Byte.SIZE * pointIndex)) << Byte.SIZE),
        1 + scale);
  }

  private void writeGeneralDecimal(long magnitude, long divisor) {
    writeLong(magnitude / divisor);
    if (divisor > 1) {
      // Adding the divisor pads the fraction with zeros behind a 1, which becomes the point.
      int pointOffset = output.getPosition();
      writeLong(divisor + magnitude % divisor);
      output.getArray()[pointOffset] = '.';
    }
  }

  /**
   * Writes the shortest decimal that identifies {@code value}. NaN and infinities become strings.
   */
  public void writeDouble(double value) {
    if (!Double.isFinite(value)) {
      writeString(Double.toString(value));
    } else if (Math.abs(value) < Double.MIN_NORMAL) {
      // Jackson writes 5.0E-324 for the JDK's 4.9E-324.
      output.writeUtf8(Double.toString(value));
    } else if (!tryWriteShortDouble(value)) {
      byte[] target = output.ensureWritable(NumberOutput.MAX_DOUBLE_BYTES);
      output.setPosition(NumberOutput.outputDouble(value, target, output.getPosition()));
    }
  }

  /** Writes a value that has few fractional digits, such as a price or a coordinate. */
  private boolean tryWriteShortDouble(double value) {
    double magnitude = Math.abs(value);
    long unscaledValue = (long) (magnitude * WORD_RADIX + 0.5);
    if (magnitude < MIN_PLAIN_DOUBLE
        || magnitude >= PLAIN_DOUBLE_LIMIT
        || unscaledValue / (double) WORD_RADIX != magnitude) {
      return false;
    }
    output.ensureWritable(1)[output.getPosition()] = '-';
    output.advancePosition(value < 0 ? 1 : 0);
    writeLong(unscaledValue / WORD_RADIX);
    long fraction = formatWord(unscaledValue % WORD_RADIX);
    int trailingZeroCount = DecimalDigits.countLeadingZeros(Long.reverseBytes(fraction));
    output.writeWords('.', 1, fraction, Math.max(1, SHORT_DOUBLE_SCALE - trailingZeroCount));
    return true;
  }

  /** Writes a quoted string. Control characters and unpaired surrogates are escaped. */
  public void writeString(String value) {
    int length = value.length();
    byte[] target = output.ensureWritable(1 + length + Long.BYTES);
    int offset = output.getPosition();
    if (AsciiStrings.tryCopy(value, target, offset + 1, true)) {
      target[offset] = '"';
      target[offset + 1 + length] = '"';
      output.advancePosition(length + 2);
    } else {
      writeEscapedString(value);
    }
  }

  /**
   * Like {@link #writeString(String)}, for text in UTF-8.
   *
   * @throws DecodeException if the bytes are not valid UTF-8
   */
  public void writeUtf8String(byte[] utf8, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, utf8.length);
    byte[] target = output.ensureWritable(2 + length + Long.BYTES);
    int textOffset = output.getPosition() + 1;
    for (int index = 0; index < length; index += Long.BYTES) {
      long word = ByteScanner.getPaddedWord(utf8, offset + index);
      int plainByteCount = ByteScanner.findNonZeroByte(ByteScanner.matchSpecialBytes(word));
      if (plainByteCount < Math.min(Long.BYTES, length - index)) {
        writeEscapedString(JsonSyntax.decodeUtf8(utf8, offset, length));
        return;
      }
      ByteWriter.INT64.set(target, textOffset + index, word);
    }
    target[textOffset - 1] = '"';
    target[textOffset + length] = '"';
    output.advancePosition(length + 2);
  }

  /** Copies the plain parts of ASCII text a word at a time. */
  private void writeEscapedString(String value) {
    byte[] source = AsciiStrings.getLatin1Bytes(value);
    int index = 0;
    output.writeByte('"');
    while (source.length == value.length() && index < source.length) {
      long word = ByteScanner.getPaddedWord(source, index);
      // The padding counts as special, so this count never exceeds the remaining text.
      int plainByteCount = ByteScanner.findNonZeroByte(ByteScanner.matchSpecialBytes(word));
      if (plainByteCount == Long.BYTES) {
        output.writeWord(word, Long.BYTES);
        index += Long.BYTES;
        continue;
      }
      output.writeWord(word, plainByteCount);
      index += plainByteCount;
      if (index == source.length || source[index] < 0) {
        break;
      }
      writeEscapeSequence((char) source[index++]);
    }
    writeEndOfString(value, index);
  }

  private void writeEndOfString(String value, int startIndex) {
    for (int index = startIndex; index < value.length(); ) {
      int codePoint = value.codePointAt(index);
      if (requiresEscape(codePoint) || ByteWriter.isSurrogate(codePoint)) {
        writeEscapeSequence((char) codePoint);
      } else {
        writeCodePoint(codePoint);
      }
      index += Character.charCount(codePoint);
    }
    output.writeByte('"');
  }

  private void writeCodePoint(int codePoint) {
    if (codePoint < 0x80) {
      output.writeByte(codePoint);
      return;
    }
    int continuationCount = codePoint < 0x800 ? 1 : codePoint < 0x10000 ? 2 : 3;
    output.writeByte((0xFF80 >> continuationCount) | (codePoint >> (6 * continuationCount)));
    for (int shift = 6 * (continuationCount - 1); shift >= 0; shift -= 6) {
      output.writeByte(0x80 | ((codePoint >> shift) & 0x3F));
    }
  }

  private static boolean requiresEscape(int codePoint) {
    return codePoint < ' ' || codePoint == '"' || codePoint == '\\';
  }

  private void writeEscapeSequence(char character) {
    output.writeByte('\\');
    switch (character) {
      case '"', '\\' -> output.writeByte(character);
      case '\n' -> output.writeByte('n');
      case '\r' -> output.writeByte('r');
      case '\t' -> output.writeByte('t');
      default -> output.writeUtf8("u" + HexFormat.of().toHexDigits(character));
    }
  }

  private void writeCommaUnlessAfter(char openingBracket) {
    if (output.getArray()[output.getPosition() - 1] != openingBracket) {
      output.writeByte(',');
    }
  }
}
