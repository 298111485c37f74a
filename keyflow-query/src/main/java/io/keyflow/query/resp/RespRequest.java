package io.keyflow.query.resp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.routing.KeyGroups;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.Locale;
import java.util.Objects;

/**
 * Reusable parser and view of one request: an array of bulk strings, or an inline command. Argument
 * 0 is the command name. The view is valid until the parsed buffer changes.
 *
 * <p>An incomplete request is parsed again from its start. The limits bound that work, because bulk
 * strings are skipped by their length.
 *
 * <p>An {@code SSUBSCRIBE} beyond the limits is parsed in parts, because Lettuce restores all
 * channels of a connection with one command. See {@link #requeueRemainingKeys}.
 */
final class RespRequest {
  static final int MAX_ARGUMENT_COUNT = 4_096;
  static final int MAX_REQUEST_BYTES = 128 * 1024;
  static final int MAX_INLINE_BYTES = 4 * 1024;
  private static final int MAX_LENGTH_DIGITS = 9;
  private static final int INCOMPLETE = -1;
  private static final int INITIAL_ARGUMENT_CAPACITY = 32;

  private int[] offsets = new int[INITIAL_ARGUMENT_CAPACITY];
  private int[] lengths = new int[INITIAL_ARGUMENT_CAPACITY];
  private ByteBuf buffer = Unpooled.EMPTY_BUFFER;
  private int argumentCount;
  private int remainingKeyCount;
  private int position;
  private int startPosition;

  /** Consumes one request from {@code input}, or returns false and consumes nothing. */
  boolean parse(ByteBuf input) throws RespProtocolException {
    if (!input.isReadable()) {
      return false;
    }
    buffer = input;
    startPosition = input.readerIndex();
    position = startPosition;
    argumentCount = 0;
    remainingKeyCount = 0;
    boolean complete = input.getByte(position) == '*' ? parseArray() : parseInline();
    if (complete) {
      input.readerIndex(position);
    }
    return complete;
  }

  boolean hasRemainingKeys() {
    return remainingKeyCount > 0;
  }

  /**
   * Makes the remaining keys the next request, by writing a header over the end of this part.
   * Invalidates the view.
   */
  void requeueRemainingKeys() {
    String header = "*" + (remainingKeyCount + 1) + "\r\n$10\r\nSSUBSCRIBE\r\n";
    buffer.readerIndex(position - header.length());
    buffer.setBytes(buffer.readerIndex(), header.getBytes(UTF_8));
  }

  /** Invalidates the view, and frees the memory of a long request. */
  void releaseArguments() {
    if (offsets.length > INITIAL_ARGUMENT_CAPACITY) {
      offsets = new int[INITIAL_ARGUMENT_CAPACITY];
      lengths = new int[INITIAL_ARGUMENT_CAPACITY];
    }
  }

  int getRetainedBytes() {
    return 2 * Integer.BYTES * offsets.length;
  }

  int getArgumentCount() {
    return argumentCount;
  }

  int getSizeBytes() {
    return position - startPosition;
  }

  ByteBuf getBuffer() {
    return buffer;
  }

  int getOffset(int argumentIndex) {
    return offsets[Objects.checkIndex(argumentIndex, argumentCount)];
  }

  int getLength(int argumentIndex) {
    return lengths[Objects.checkIndex(argumentIndex, argumentCount)];
  }

  /** Returns whether the argument exists and has the size of a binary 64-bit integer. */
  boolean hasBinaryLong(int argumentIndex) {
    return argumentIndex < argumentCount && getLength(argumentIndex) == Long.BYTES;
  }

  long getBinaryLong(int argumentIndex) {
    return buffer.getLong(getOffset(argumentIndex));
  }

  String getText(int argumentIndex) {
    return buffer.toString(getOffset(argumentIndex), getLength(argumentIndex), UTF_8);
  }

  int getKeyGroup(int argumentIndex) {
    return KeyGroups.getKeyGroup(
        ByteBufUtil.getBytes(buffer, getOffset(argumentIndex), getLength(argumentIndex)));
  }

  /** Returns an argument in upper case. */
  String getKeyword(int argumentIndex) {
    return getText(argumentIndex).toUpperCase(Locale.ROOT);
  }

  private boolean parseArray() throws RespProtocolException {
    int expectedCount = parseLength('*');
    if (expectedCount == INCOMPLETE) {
      return false;
    }
    while (argumentCount < expectedCount) {
      if (argumentCount == 1 && expectedCount > MAX_ARGUMENT_COUNT && !isShardSubscribe()) {
        checkArgumentCount(expectedCount);
      }
      int argumentPosition = position;
      int length = parseLength('$');
      if (length == INCOMPLETE) {
        return false;
      }
      if (position - buffer.readerIndex() + length > MAX_REQUEST_BYTES
          || argumentCount == MAX_ARGUMENT_COUNT) {
        if (argumentCount > 1 && isShardSubscribe()) {
          position = argumentPosition;
          remainingKeyCount = expectedCount - argumentCount;
          return true;
        }
        throw new RespProtocolException(
            "the request exceeds the limit of " + MAX_REQUEST_BYTES + " bytes");
      }
      addArgument(position, length);
      position += length;
      if (!parseLineEnd()) {
        return false;
      }
    }
    return true;
  }

  private boolean isShardSubscribe() {
    return Command.find(this) == Command.SSUBSCRIBE;
  }

  private int parseLength(char type) throws RespProtocolException {
    if (position == buffer.writerIndex()) {
      return INCOMPLETE;
    }
    if (buffer.getByte(position++) != type) {
      throw new RespProtocolException("expected '" + type + "'");
    }
    int length = 0;
    for (int digitCount = 0; position < buffer.writerIndex(); digitCount++, position++) {
      byte digit = buffer.getByte(position);
      if (digit == '\r' && digitCount > 0) {
        return parseLineEnd() ? length : INCOMPLETE;
      }
      if (digit < '0' || digit > '9' || digitCount == MAX_LENGTH_DIGITS) {
        throw new RespProtocolException(
            "expected 1 to %d digits after '%c'".formatted(MAX_LENGTH_DIGITS, type));
      }
      length = length * 10 + (digit - '0');
    }
    return INCOMPLETE;
  }

  private boolean parseLineEnd() throws RespProtocolException {
    if (position + 2 > buffer.writerIndex()) {
      return false;
    }
    if (buffer.getShort(position) != RespWriter.CRLF) {
      throw new RespProtocolException("expected CRLF");
    }
    position += 2;
    return true;
  }

  private boolean parseInline() throws RespProtocolException {
    int searchLength = Math.min(buffer.readableBytes(), MAX_INLINE_BYTES);
    int lineEnd = buffer.indexOf(position, position + searchLength, (byte) '\n');
    if (lineEnd < 0) {
      if (searchLength == MAX_INLINE_BYTES) {
        throw new RespProtocolException(
            "the inline command exceeds the limit of " + MAX_INLINE_BYTES + " bytes");
      }
      return false;
    }
    for (int wordStart = position; position <= lineEnd; position++) {
      byte value = buffer.getByte(position);
      if (value == '"' || value == '\'') {
        throw new RespProtocolException(
            "inline commands do not support quotes; send an array of bulk strings");
      }
      if (value == ' ' || value == '\t' || value == '\r' || value == '\n') {
        if (position > wordStart) {
          checkArgumentCount(argumentCount + 1);
          addArgument(wordStart, position - wordStart);
        }
        wordStart = position + 1;
      }
    }
    return true;
  }

  private void addArgument(int offset, int length) {
    if (argumentCount == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * argumentCount);
      lengths = Arrays.copyOf(lengths, 2 * argumentCount);
    }
    offsets[argumentCount] = offset;
    lengths[argumentCount++] = length;
  }

  private static void checkArgumentCount(int count) throws RespProtocolException {
    if (count > MAX_ARGUMENT_COUNT) {
      throw new RespProtocolException(
          "the request exceeds the limit of " + MAX_ARGUMENT_COUNT + " arguments");
    }
  }
}
