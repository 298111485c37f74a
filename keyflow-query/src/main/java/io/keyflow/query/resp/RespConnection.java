package io.keyflow.query.resp;

import io.keyflow.query.execution.ConnectionScheduler;
import io.keyflow.query.execution.DeferredResult;
import io.keyflow.query.execution.Query;
import io.keyflow.query.execution.QueryBatch;
import io.keyflow.query.execution.QueryExecutor;
import io.keyflow.query.execution.ScheduledConnection;
import io.keyflow.query.limits.BufferBudget;
import io.keyflow.routing.NodeStatus;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Splits a connection's input into requests, and sends the replies of each turn together.
 *
 * <p>Consecutive reads are parsed ahead, but a request leaves the input only when it is answered. A
 * turn can therefore end after any reply, and the next one parses the rest again.
 *
 * <p>Thread ownership: confined to the channel's event loop.
 */
final class RespConnection extends ScheduledConnection
    implements StatusWatchers.Watcher, BufferBudget.RequestHolder {
  private static final int MAX_TURN_QUERY_COUNT = 128;
  private static final int MAX_TURN_REPLY_BYTES = 48 * 1024;
  private static final long MAX_TURN_NANOS = 1_000_000;
  private static final int MIN_BACKLOG_BYTES = 1024;
  private static final int CHECKS_PER_TIMEOUT = 2;

  private final RespWriter writer;

  private final BiPredicate<RespRequest, QueryBatch> queryCollector;
  private final BiConsumer<RespConnection, RespRequest> dispatcher;
  private final RespRequest request = new RespRequest();
  private ByteBuf input = Unpooled.EMPTY_BUFFER;

  // The range of the batch that this connection has collected and not yet answered.
  private int nextQueryIndex;
  private int endQueryIndex;

  /** A push that must wait for the end of the reply that is being sent. */
  private @Nullable NodeStatus delayedStatus;

  private long checkedActivityNanos;
  private int stalledCheckCount;

  /**
   * Creates the handler of {@code channel}.
   *
   * @param queryCollector adds a read to the batch, or returns false for another command
   * @param dispatcher executes those other commands
   */
  RespConnection(
      Channel channel,
      RespWriter writer,
      ConnectionScheduler scheduler,
      BiPredicate<RespRequest, QueryBatch> queryCollector,
      BiConsumer<RespConnection, RespRequest> dispatcher) {
    super(channel, scheduler);
    this.writer = writer;

    this.queryCollector = queryCollector;
    this.dispatcher = dispatcher;
  }

  /**
   * Closes the connection when an incomplete request, or an unread reply of the pool, makes no
   * progress for {@code timeout}. It counts checks, so that a pause of the process closes nothing.
   */
  void startProgressChecks(Duration timeout) {
    long intervalNanos = Math.ceilDiv(timeout.toNanos(), CHECKS_PER_TIMEOUT);
    var timer =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(
                this::checkProgress, intervalNanos, intervalNanos, TimeUnit.NANOSECONDS);
    var _ = channel.closeFuture().addListener(_ -> timer.cancel(false));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    int addedBytes = ((ByteBuf) message).readableBytes();
    input =
        ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(context.alloc(), input, (ByteBuf) message);
    if (isClosing()) {
      releaseInput();
    } else {
      onInput(addedBytes);
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    releaseInput();
    writer.takeBuffer().release();
  }

  @Override
  public long getRetainedBytes() {
    return input.capacity();
  }

  @Override
  public void onStatusChanged(NodeStatus status) {
    if (isSendingEnvelope()) {
      delayedStatus = status;
    } else if (writer.isResp3() && !isClosing()) {
      writeStatusPush(status);
      flushReplies();
    }
  }

  @Override
  protected void collectQueries(QueryBatch batch) {
    int startPosition = input.readerIndex();
    nextQueryIndex = batch.getSize();
    endQueryIndex = nextQueryIndex;
    try {
      while (endQueryIndex - nextQueryIndex < MAX_TURN_QUERY_COUNT
          && request.parse(input)
          && collectQuery(batch)) {
        endQueryIndex++;
      }
    } catch (RespProtocolException _) {
      // answerRequests reports it after the replies to the preceding requests.
    }
    input.readerIndex(startPosition);
  }

  @Override
  protected boolean answerRequests(QueryBatch batch, long waitStartNanos) {
    long startNanos = getExecutor().getClockNanos();
    boolean hasRequest = true;
    try {
      while (hasRequest && canAnswer() && !isTurnOver(startNanos)) {
        if (nextQueryIndex < endQueryIndex) {
          answerNextQuery(batch, waitStartNanos);
        } else {
          hasRequest = dispatchNextRequest(batch);
        }
      }
    } catch (RespProtocolException e) {
      writer.writeError("ERR", "Protocol error: " + e.getMessage());
      closeAfterReplies();
    }
    if (isClosing() || !input.isReadable()) {
      releaseInput();
      return false;
    }
    input.discardSomeReadBytes();
    return hasRequest;
  }

  @Override
  protected void startDeferredReply(Query query, DeferredResult result) {
    input.skipBytes(query.getRequestBytes());
    if (result.isAnswer()) {
      writer.startBulkString(result.getEnvelope().length);
    } else {
      ReadReplies.writeNonAnswer(query, result, getExecutor().getNodeStatus(), writer);
    }
  }

  @Override
  protected void writeEnvelopeChunk(byte[] envelope, int offset, int length) {
    writer.writeBulkChunk(envelope, offset, length);
    if (delayedStatus != null && offset + length == envelope.length) {
      writeStatusPush(delayedStatus);
      delayedStatus = null;
    }
  }

  @Override
  protected void flushReplies() {
    if (writer.getBufferedBytes() > 0) {
      var _ = channel.writeAndFlush(writer.takeBuffer(), channel.voidPromise());
    }
  }

  @Override
  protected int getInputSize() {
    return input.readableBytes();
  }

  @Override
  protected boolean hasBacklog() {
    return input.readableBytes() >= MIN_BACKLOG_BYTES;
  }

  private boolean collectQuery(QueryBatch batch) {
    return request.getArgumentCount() > 0 && queryCollector.test(request, batch);
  }

  /** Executes a command or collects one more read. Returns false if the request is incomplete. */
  private boolean dispatchNextRequest(QueryBatch batch) throws RespProtocolException {
    int startPosition = input.readerIndex();
    if (!request.parse(input)) {
      return false;
    }
    if (collectQuery(batch)) {
      input.readerIndex(startPosition);
      endQueryIndex = batch.getSize();
      nextQueryIndex = endQueryIndex - 1;
    } else if (request.getArgumentCount() > 0) {
      recordRequest();
      dispatcher.accept(this, request);
    }
    return true;
  }

  private void answerNextQuery(QueryBatch batch, long waitStartNanos) {
    Query query = batch.getQuery(nextQueryIndex);
    if (!tryExecuteQuery(query, waitStartNanos)) {
      return;
    }
    QueryExecutor executor = getExecutor();
    if (executor.isAnswer()) {
      writer.writeEnvelope(executor.getEnvelope());
    } else {
      ReadReplies.writeNonAnswer(query, executor, executor.getNodeStatus(), writer);
    }
    input.skipBytes(query.getRequestBytes());
    nextQueryIndex++;
  }

  private boolean isTurnOver(long startNanos) {
    return writer.getBufferedBytes() >= MAX_TURN_REPLY_BYTES
        || getExecutor().getClockNanos() - startNanos >= MAX_TURN_NANOS;
  }

  private void writeStatusPush(NodeStatus status) {
    writer.startPush(2).writeBulkString("kf.status").writeSimpleString(status.toString());
  }

  private void checkProgress() {
    boolean awaitsClient = hasUnreleasedReply() || (input.isReadable() && canAnswer());
    if (!awaitsClient || getActivityNanos() != checkedActivityNanos) {
      stalledCheckCount = 0;
    }
    checkedActivityNanos = getActivityNanos();
    if (awaitsClient && stalledCheckCount++ == CHECKS_PER_TIMEOUT) {
      var _ = channel.close();
    }
  }

  private void releaseInput() {
    input.release();
    input = Unpooled.EMPTY_BUFFER;
  }
}
