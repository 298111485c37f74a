package io.keyflow.query.resp;

import io.keyflow.query.limits.ConnectionFailures;
import io.keyflow.routing.NodeStatus;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * Splits a connection's input into requests and sends their replies in batches.
 *
 * <p>While the client does not read its replies, no request is parsed and the socket is not read. A
 * pipeline of any length therefore takes bounded memory and delays others by one batch at a time.
 *
 * <p>Thread ownership: confined to the channel's event loop.
 */
final class RespConnection extends ChannelInboundHandlerAdapter implements StatusWatchers.Watcher {
  private static final int FLUSH_THRESHOLD_BYTES = 48 * 1024;

  private final Channel channel;
  private final RespWriter writer;
  private final BiConsumer<RespConnection, RespRequest> dispatcher;
  private final RespRequest request = new RespRequest();
  private ByteBuf input = Unpooled.EMPTY_BUFFER;
  private boolean processing;
  private boolean nextBatchScheduled;
  private boolean inputShutDown;
  private boolean closing;

  RespConnection(
      Channel channel, RespWriter writer, BiConsumer<RespConnection, RespRequest> dispatcher) {
    this.channel = channel;
    this.writer = writer;
    this.dispatcher = dispatcher;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    input =
        ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(context.alloc(), input, (ByteBuf) message);
    processRequests();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    processRequests();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      inputShutDown = true;
      processRequests();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closing = true;
    ConnectionFailures.closeAfterFailure(context, cause);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    closing = true;
    releaseInput();
    writer.takeBuffer().release();
  }

  @Override
  public void onStatusChanged(NodeStatus status) {
    if (writer.isResp3() && !closing) {
      writer.startPush(2).writeBulkString("kf.status").writeSimpleString(status.toString());
      flushReplies();
    }
  }

  /** Ignores further requests, and closes the connection when the replies so far are sent. */
  void closeAfterReplies() {
    closing = true;
    var _ = channel.writeAndFlush(writer.takeBuffer()).addListener(ChannelFutureListener.CLOSE);
  }

  private void processRequests() {
    // A flush can change writability, which calls this method again.
    if (processing || nextBatchScheduled) {
      return;
    }
    processing = true;
    try {
      if (!closing && channel.isWritable()) {
        processBatch();
      }
    } catch (RespProtocolException e) {
      writer.writeError("ERR", "Protocol error: " + e.getMessage());
      closeAfterReplies();
    } catch (RuntimeException e) {
      channel.pipeline().fireExceptionCaught(e);
    } finally {
      processing = false;
    }
    if (closing || !input.isReadable()) {
      releaseInput();
    } else {
      input.discardSomeReadBytes();
    }
    if (!inputShutDown) {
      channel.config().setAutoRead(channel.isWritable() && !nextBatchScheduled);
    }
  }

  private void processBatch() throws RespProtocolException {
    boolean hasMoreInput = dispatchBatch();
    flushReplies();
    if (hasMoreInput) {
      // Unlike execute, schedule lets the loop serve other connections' I/O first.
      nextBatchScheduled = true;
      var _ = channel.eventLoop().schedule(this::resumeProcessing, 0, TimeUnit.NANOSECONDS);
    } else if (inputShutDown && !closing) {
      closeAfterReplies();
    }
  }

  private void resumeProcessing() {
    nextBatchScheduled = false;
    processRequests();
  }

  /** Dispatches requests until a flush is due. Returns false if no complete request remains. */
  private boolean dispatchBatch() throws RespProtocolException {
    while (writer.getBufferedBytes() < FLUSH_THRESHOLD_BYTES) {
      if (closing || !request.parse(input)) {
        return false;
      }
      if (request.getArgumentCount() > 0) {
        dispatcher.accept(this, request);
      }
    }
    return true;
  }

  private void flushReplies() {
    if (writer.getBufferedBytes() > 0) {
      var _ = channel.writeAndFlush(writer.takeBuffer(), channel.voidPromise());
    }
  }

  private void releaseInput() {
    input.release();
    input = Unpooled.EMPTY_BUFFER;
  }
}
