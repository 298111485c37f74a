package io.keyflow.query.resp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.query.execution.AnswerEncoder;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.NumberOutput;

/**
 * Encodes replies in RESP2 or RESP3. Holds a buffer only between a write and {@link #takeBuffer}.
 */
final class RespWriter {
  static final short CRLF = ('\r' << 8) | '\n';
  private static final int INITIAL_BUFFER_BYTES = 8 * 1024;
  private static final int MAX_HEADER_BYTES = ("$" + Long.MIN_VALUE + "\r\n").length();
  private static final int MAX_LINE_CHARS = 1024;

  private final ByteBufAllocator allocator;
  private final byte[] header = new byte[MAX_HEADER_BYTES];
  private @Nullable ByteBuf buffer;
  private boolean resp3;

  RespWriter(ByteBufAllocator allocator) {
    this.allocator = allocator;
  }

  /** Returns the bytes that {@code content} writes, for {@link #writeEncoded}. */
  static byte[] encode(boolean resp3, Consumer<RespWriter> content) {
    var writer = new RespWriter(ByteBufAllocator.DEFAULT);
    writer.setResp3(resp3);
    try {
      content.accept(writer);
      return ByteBufUtil.getBytes(writer.getBuffer());
    } finally {
      writer.takeBuffer().release();
    }
  }

  boolean isResp3() {
    return resp3;
  }

  void setResp3(boolean resp3) {
    this.resp3 = resp3;
  }

  int getBufferedBytes() {
    return buffer == null ? 0 : buffer.readableBytes();
  }

  /** Transfers the encoded replies to the caller. */
  ByteBuf takeBuffer() {
    ByteBuf replies = getBuffer();
    buffer = null;
    return replies;
  }

  void writeEncoded(byte[] reply) {
    getBuffer().writeBytes(reply);
  }

  /** Moves the replies of {@code other} to this writer. */
  void transferFrom(RespWriter other) {
    ByteBuf replies = other.takeBuffer();
    try {
      getBuffer().writeBytes(replies);
    } finally {
      replies.release();
    }
  }

  void writeError(String code, String message) {
    writeLine('-', String.join(" ", code, message));
  }

  RespWriter writeSimpleString(String text) {
    return writeLine('+', text);
  }

  RespWriter writeNull() {
    return resp3 ? writeLine('_', "") : writeHeader('$', -1);
  }

  RespWriter writeInteger(long value) {
    return writeHeader(':', value);
  }

  RespWriter writeBulkString(String text) {
    return writeBulkBytes(text.getBytes(UTF_8));
  }

  RespWriter writeBulkBytes(byte[] bytes) {
    writeHeader('$', bytes.length).getBuffer().writeBytes(bytes).writeShort(CRLF);
    return this;
  }

  void writeArgument(RespRequest request, int argumentIndex) {
    int length = request.getLength(argumentIndex);
    writeHeader('$', length)
        .getBuffer()
        .writeBytes(request.getBuffer(), request.getOffset(argumentIndex), length)
        .writeShort(CRLF);
  }

  /** Starts a bulk string, whose {@code length} bytes must follow in chunks. */
  void startBulkString(int length) {
    writeHeader('$', length);
  }

  /** Writes a part of a bulk string, and ends it after the last part. */
  void writeBulkChunk(byte[] content, int offset, int length, boolean isLast) {
    getBuffer().ensureWritable(length + Short.BYTES).writeBytes(content, offset, length);
    if (isLast) {
      getBuffer().writeShort(CRLF);
    }
  }

  void writeEnvelope(AnswerEncoder envelope) {
    ByteBuf output = writeHeader('$', envelope.getLength()).getBuffer();
    envelope.writeTo(output);
    output.writeShort(CRLF);
  }

  RespWriter startArray(int elementCount) {
    return writeHeader('*', elementCount);
  }

  /** Starts a map, which RESP2 represents as an array of alternating keys and values. */
  RespWriter startMap(int entryCount) {
    return resp3 ? writeHeader('%', entryCount) : startArray(2 * entryCount);
  }

  /** Starts a message that is no reply. RESP2 represents it as an array. */
  RespWriter startPush(int elementCount) {
    return writeHeader(resp3 ? '>' : '*', elementCount);
  }

  /** Writes one line. Control characters are replaced, so that no text can forge a reply. */
  private RespWriter writeLine(char type, String text) {
    byte[] bytes = text.substring(0, Math.min(text.length(), MAX_LINE_CHARS)).getBytes(UTF_8);
    for (int index = 0; index < bytes.length; index++) {
      if (bytes[index] >= 0 && bytes[index] < ' ') {
        bytes[index] = ' ';
      }
    }
    getBuffer().writeByte(type).writeBytes(bytes).writeShort(CRLF);
    return this;
  }

  private RespWriter writeHeader(char type, long value) {
    header[0] = (byte) type;
    int length = NumberOutput.outputLong(value, header, 1);
    header[length++] = '\r';
    header[length++] = '\n';
    getBuffer().writeBytes(header, 0, length);
    return this;
  }

  private ByteBuf getBuffer() {
    if (buffer == null) {
      buffer = allocator.ioBuffer(INITIAL_BUFFER_BYTES);
    }
    return buffer;
  }
}
