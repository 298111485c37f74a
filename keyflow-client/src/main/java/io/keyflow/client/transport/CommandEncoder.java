package io.keyflow.client.transport;

import io.netty.buffer.ByteBuf;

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

  private static void writeDecimal(ByteBuf output, int value) {
    if (value >= 10) {
      writeDecimal(output, value / 10);
    }
    output.writeByte('0' + value % 10);
  }
}
