package io.keyflow.client.transport;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;

/** Encodes a command as a RESP array of bulk strings. */
final class CommandEncoder {
  private static final short CRLF = ('\r' << 8) | '\n';

  private CommandEncoder() {}

  static void writeCommand(ByteBuf output, byte[]... arguments) {
    writeDecimal(output.writeByte('*'), arguments.length);
    output.writeShort(CRLF);
    for (byte[] argument : arguments) {
      writeDecimal(output.writeByte('$'), argument.length);
      output.writeShort(CRLF).writeBytes(argument).writeShort(CRLF);
    }
  }

  /** Returns {@code value} as a binary argument of 8 bytes, in big-endian order. */
  static byte[] encodeLong(long value) {
    return ByteBuffer.allocate(Long.BYTES).putLong(value).array();
  }

  private static void writeDecimal(ByteBuf output, int value) {
    if (value >= 10) {
      writeDecimal(output, value / 10);
    }
    output.writeByte('0' + value % 10);
  }
}
