package io.keyflow.query.execution;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import java.util.HexFormat;

/**
 * Parses {@code view@cursor}, which selects a later page of a paged view. As a part of the view's
 * name, a cursor needs no command that a stock client lacks.
 */
public final class PageCursors {
  private static final int DIGIT_COUNT = 16;

  private PageCursors() {}

  /** Returns the cursor after the name at {@code offset}, or 0 if there is none. */
  public static long parseCursor(ByteBuf buffer, int offset, int length) {
    return getNameLength(buffer, offset, length) == length
        ? 0
        : HexFormat.fromHexDigitsToLong(
            buffer.getCharSequence(offset + length - DIGIT_COUNT, DIGIT_COUNT, US_ASCII));
  }

  /** Returns {@code length} without a well-formed cursor and its separator. */
  static int getNameLength(ByteBuf buffer, int offset, int length) {
    int nameLength = length - DIGIT_COUNT - 1;
    boolean hasCursor =
        nameLength >= 0
            && buffer.getByte(offset + nameLength) == '@'
            && buffer.forEachByte(offset + nameLength + 1, DIGIT_COUNT, HexFormat::isHexDigit) < 0;
    return hasCursor ? nameLength : length;
  }
}
