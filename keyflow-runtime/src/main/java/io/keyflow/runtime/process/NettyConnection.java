package io.keyflow.runtime.process;

import io.keyflow.runtime.transport.Connection;
import io.keyflow.runtime.transport.ConnectionHandler;
import io.keyflow.runtime.transport.CoordinatorConnectionHandler;
import io.keyflow.runtime.transport.ForeignPeerException;
import io.keyflow.runtime.transport.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.LengthFieldPrepender;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Length-prefixed frames on one channel.
 *
 * <p>Thread ownership: any thread appends to {@code sendQueue}; the other state belongs to the
 * event loop. Frames that accumulate before the event loop runs share one system call.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class NettyConnection extends SimpleChannelInboundHandler<ByteBuf> implements Connection {
  private final EventLoop eventLoop;
  private final Queue<ByteBuf> sendQueue = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean flushScheduled = new AtomicBoolean();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final ConnectionHandler handler;
  private volatile boolean closeRequested;
  private @Nullable Channel activeChannel;
  private boolean closed;

  NettyConnection(EventLoop eventLoop, Function<Connection, ConnectionHandler> handlerFactory) {
    this.eventLoop = eventLoop;
    this.handler = handlerFactory.apply(this);
  }

  void attachChannel(Channel channel, Supplier<String> clusterId, Runnable prefaceListener) {
    channel
        .pipeline()
        .addLast(
            new LengthFieldBasedFrameDecoder(
                Transport.MAX_FRAME_SIZE_BYTES + Integer.BYTES, 0, Integer.BYTES, 0, Integer.BYTES),
            new LengthFieldPrepender(Integer.BYTES),
            new PeerVerifier(
                clusterId, handler instanceof CoordinatorConnectionHandler, prefaceListener),
            this);
  }

  @Override
  public void send(ByteBuf frame) {
    queuedBytes.addAndGet(frame.readableBytes());
    sendQueue.add(frame);
    if (!flushScheduled.getAndSet(true)) {
      eventLoop.execute(this::flushSendQueue);
    }
  }

  @Override
  public void flush() {
    if (eventLoop.inEventLoop()) {
      flushSendQueue();
    }
  }

  private void flushSendQueue() {
    flushScheduled.set(false);
    if (closed) {
      for (ByteBuf frame = sendQueue.poll(); frame != null; frame = sendQueue.poll()) {
        queuedBytes.addAndGet(-frame.readableBytes());
        frame.release();
      }
    } else if (activeChannel != null) {
      for (ByteBuf frame = sendQueue.poll(); frame != null; frame = sendQueue.poll()) {
        writeFrame(activeChannel, frame);
      }
      activeChannel.flush();
    }
  }

  private void writeFrame(Channel channel, ByteBuf frame) {
    int sizeBytes = frame.readableBytes();
    channel
        .write(frame)
        .addListener(
            result -> {
              queuedBytes.addAndGet(-sizeBytes);
              if (!result.isSuccess()) {
                // Close at once: the peer must not receive a frame that follows a lost one.
                closeWithCause(result.cause().toString());
                channel.close();
              }
            });
  }

  @Override
  public long getQueuedBytes() {
    return queuedBytes.get();
  }

  @Override
  public Optional<InetSocketAddress> findRemoteAddress() {
    return Optional.ofNullable(activeChannel)
        .map(channel -> (InetSocketAddress) channel.remoteAddress());
  }

  @Override
  public void close() {
    closeWithCause("closed locally");
  }

  void closeWithCause(String cause) {
    closeRequested = true;
    eventLoop.execute(
        FatalErrors.guardTask(
            () -> {
              if (closed) {
                return;
              }
              closed = true;
              flushSendQueue();
              if (activeChannel != null) {
                activeChannel.close();
              }
              handler.onClosed(cause);
            }));
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (closed) {
      context.close();
    } else {
      activeChannel = context.channel();
      flushSendQueue();
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    if (closeRequested) {
      return;
    }
    try {
      handler.onFrame(frame);
    } catch (IOException e) {
      closeWithCause("malformed frame: " + e.getMessage());
    } catch (RuntimeException | Error e) {
      FatalErrors.haltProcess(e);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    closeWithCause("closed by the peer");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!closeRequested
        && cause instanceof ForeignPeerException mismatch
        && handler instanceof CoordinatorConnectionHandler coordinator) {
      coordinator.onForeignPeer(mismatch);
    }
    closeWithCause(cause.toString());
  }
}
