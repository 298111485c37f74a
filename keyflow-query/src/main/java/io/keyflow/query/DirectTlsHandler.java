package io.keyflow.query;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.ssl.ReferenceCountedOpenSslContext;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import javax.net.ssl.SSLException;

/**
 * Passes application data straight to BoringSSL, because Netty's {@code SSLEngine} layers cost more
 * than the cipher for a single query. The handshake and the closure remain Netty's.
 *
 * <p>Thread ownership: the channel's event loop.
 */
final class DirectTlsHandler extends SslHandler {
  private final NativeTlsRecords records;
  private boolean isReadingDirectly;
  private boolean hasFailed;
  private boolean isClosing;

  /** While the superclass holds writes, later ones must queue behind them. */
  private int queuedWriteCount;

  private DirectTlsHandler(ReferenceCountedOpenSslEngine engine) {
    super(engine);
    records = new NativeTlsRecords(engine);
  }

  /** Returns Netty's own handler if {@code context} uses the JDK's TLS. */
  static SslHandler create(SslContext context, ByteBufAllocator allocator) {
    return context instanceof ReferenceCountedOpenSslContext
        ? new DirectTlsHandler((ReferenceCountedOpenSslEngine) context.newEngine(allocator))
        : context.newHandler(allocator);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    if (!isReadingDirectly) {
      if (!handshakeFuture().isSuccess() || actualReadableBytes() > 0) {
        super.channelRead(context, message);
        return;
      }
      isReadingDirectly = true;
    }
    if (hasFailed || !records.isInputOpen()) {
      ((ByteBuf) message).release();
      return;
    }
    ByteBuf plaintext;
    try {
      plaintext = records.decryptAndRelease((ByteBuf) message, context.alloc());
    } catch (SSLException e) {
      failConnection(context, e);
      return;
    }
    if (plaintext.isReadable()) {
      context.fireChannelRead(plaintext);
    } else {
      plaintext.release();
    }
    if (records.hasReceivedCloseNotify()) {
      context.fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    if (isReadingDirectly) {
      // The superclass has seen no plaintext, so it would read on although reads are paused.
      context.fireChannelReadComplete();
    } else {
      super.channelReadComplete(context);
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise)
      throws Exception {
    if (canWriteDirectly() && records.isOutputOpen() && message instanceof ByteBuf plaintext) {
      try {
        var _ = context.write(records.encryptAndRelease(plaintext, context.alloc()), promise);
      } catch (SSLException e) {
        promise.tryFailure(e);
        failConnection(context, e);
      }
    } else {
      queuedWriteCount++;
      super.write(context, message, promise.unvoid().addListener(_ -> queuedWriteCount--));
    }
  }

  @Override
  public void flush(ChannelHandlerContext context) throws Exception {
    if (canWriteDirectly()) {
      context.flush();
    } else {
      super.flush(context);
    }
  }

  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) throws Exception {
    // The superclass sends its close_notify in a flush.
    isClosing = true;
    super.close(context, promise);
  }

  private boolean canWriteDirectly() {
    return isReadingDirectly && queuedWriteCount == 0 && !isClosing;
  }

  private void failConnection(ChannelHandlerContext context, SSLException cause) {
    hasFailed = true;
    context.fireExceptionCaught(cause);
    var _ = context.close();
  }
}
