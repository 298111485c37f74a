package io.keyflow.api.codec;

import java.util.HexFormat;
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

  private final ByteWriter output;

  public JsonWriter(ByteWriter output) {
    this.output = output;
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

  /** Like {@link #writeName}, for a name that is already quoted and followed by a colon. */
  void writeEncodedName(byte[] encodedName) {
    writeCommaUnlessAfter('{');
    output.writeBytes(encodedName);
  }

  public void endObject() {
    output.writeByte('}');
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
    output.writeUtf8("null");
  }

  public void writeBoolean(boolean value) {
    output.writeUtf8(Boolean.toString(value));
  }

  public void writeInt(int value) {
    writeLong(value);
  }

  public void writeLong(long value) {
    byte[] target = output.ensureWritable(MAX_LONG_LENGTH);
    output.setPosition(NumberOutput.outputLong(value, target, output.getPosition()));
  }

  /**
   * Writes the shortest decimal that identifies {@code value}. NaN and infinities become strings.
   */
  public void writeDouble(double value) {
    if (Double.isFinite(value)) {
      output.writeUtf8(Double.toString(value));
    } else {
      writeString(Double.toString(value));
    }
  }

  /** Writes a quoted string. Control characters and unpaired surrogates are escaped. */
  public void writeString(String value) {
    int length = value.length();
    byte[] target = output.ensureWritable(length + 2);
    int offset = output.getPosition();
    target[offset++] = '"';
    int index = 0;
    for (; index < length; index++) {
      char character = value.charAt(index);
      if (character >= 0x80 || requiresEscape(character)) {
        break;
      }
      target[offset + index] = (byte) character;
    }
    output.setPosition(offset + index);
    if (index < length) {
      writeEscapedSuffix(value, index);
    }
    output.writeByte('"');
  }

  private void writeEscapedSuffix(String value, int startIndex) {
    int unwrittenIndex = startIndex;
    for (int index = startIndex; index < value.length(); ) {
      int codePoint = value.codePointAt(index);
      if (requiresEscape(codePoint) || ByteWriter.isSurrogate(codePoint)) {
        output.writeUtf8(value.substring(unwrittenIndex, index));
        output.writeUtf8(getEscapeSequence((char) codePoint));
        unwrittenIndex = index + 1;
      }
      index += Character.charCount(codePoint);
    }
    output.writeUtf8(value.substring(unwrittenIndex));
  }

  private static boolean requiresEscape(int codePoint) {
    return codePoint < ' ' || codePoint == '"' || codePoint == '\\';
  }

  private static String getEscapeSequence(char character) {
    return switch (character) {
      case '"' -> "\\\"";
      case '\\' -> "\\\\";
      case '\n' -> "\\n";
      case '\r' -> "\\r";
      case '\t' -> "\\t";
      default -> "\\u" + HexFormat.of().toHexDigits(character);
    };
  }

  private void writeCommaUnlessAfter(char openingBracket) {
    if (output.getArray()[output.getPosition() - 1] != openingBracket) {
      output.writeByte(',');
    }
  }
}
