package io.keyflow.cli.data;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.LineBasedFrameDecoder;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.util.ByteProcessor;
import java.io.IOException;
import java.io.InputStream;

/**
 * Splits JSON Lines in bounded memory. Drops line terminators, byte order marks and blank lines.
 */
final class LineSplitter extends SimpleChannelInboundHandler<ByteBuf> {
  private static final int BYTE_ORDER_MARK = 0xEFBBBF;
  private static final int BYTE_ORDER_MARK_LENGTH = 3;

  /** Receives lines, numbered from 1. */
  interface Listener {
    void onLine(long lineNumber, byte[] line);

    void onOversizedLine(long lineNumber);
  }

  private final Listener listener;
  private final InputStream input;
  private final EmbeddedChannel channel;
  private final byte[] chunk = new byte[1 << 16];
  private long lineNumber;

  LineSplitter(InputStream input, int maxLineSizeBytes, Listener listener) {
    this.input = input;
    this.listener = listener;
    channel = new EmbeddedChannel(new LineBasedFrameDecoder(maxLineSizeBytes), this);
  }

  static void splitLines(InputStream input, int maxLineSizeBytes, Listener listener)
      throws IOException {
    var splitter = new LineSplitter(input, maxLineSizeBytes, listener);
    boolean hasMoreInput = true;
    while (hasMoreInput) {
      hasMoreInput = splitter.splitNextChunk();
    }
  }

  /** Passes on the lines that one read completes. Returns false once the input has ended. */
  boolean splitNextChunk() throws IOException {
    int length = channel.isOpen() ? input.read(chunk) : -1;
    if (length >= 0) {
      channel.writeInbound(Unpooled.copiedBuffer(chunk, 0, length));
    } else if (channel.isOpen()) {
      channel.writeInbound(Unpooled.wrappedBuffer(new byte[] {'\n'}));
      channel.finishAndReleaseAll();
    }
    return length >= 0;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf line) {
    lineNumber++;
    if (line.isReadable(BYTE_ORDER_MARK_LENGTH)
        && line.getUnsignedMedium(line.readerIndex()) == BYTE_ORDER_MARK) {
      line.skipBytes(BYTE_ORDER_MARK_LENGTH);
    }
    if (line.forEachByte(ByteProcessor.FIND_NON_LINEAR_WHITESPACE) >= 0) {
      listener.onLine(lineNumber, ByteBufUtil.getBytes(line));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof TooLongFrameException) {
      listener.onOversizedLine(++lineNumber);
    } else {
      context.fireExceptionCaught(cause);
    }
  }
}
