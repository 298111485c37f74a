package io.keyflow.query.resp;

import io.keyflow.query.execution.ConnectionScheduler;
import io.keyflow.query.execution.DeferredResult;
import io.keyflow.query.execution.Outcome;
import io.keyflow.query.execution.Query;
import io.keyflow.query.execution.QueryBatch;
import io.keyflow.query.execution.QueryExecutor;
import io.keyflow.query.execution.QueryResult;
import io.keyflow.query.execution.ReadPool;
import io.keyflow.query.execution.ScheduledConnection;
import io.keyflow.query.limits.BufferBudget;
import io.keyflow.query.subscription.SubscriptionRegistry;
import io.keyflow.routing.NodeStatus;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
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
  private static final int MIN_BACKLOG_BYTES = 1024;

  /** The reads in this much input begin their waits while the first one waits. */
  private static final int MIN_WAITING_BACKLOG_BYTES = 256 << 10;

  private static final int PREFETCH_KEY_COUNT = 32;
  private static final int CHECKS_PER_TIMEOUT = 2;
  private static final int REPLY_SLICE_BYTES = 64 << 10;

  private final RespWriter writer;
  private final ReadPool pool;
  private final SubscriptionRegistry subscriptionRegistry;
  private final BiPredicate<RespRequest, QueryBatch> queryCollector;
  private final BiConsumer<RespConnection, RespRequest> dispatcher;
  private final RespRequest request = new RespRequest();
  private ByteBuf input = Unpooled.EMPTY_BUFFER;

  // The range of the batch that this connection has collected and not yet answered.
  private int nextQueryIndex;
  private int endQueryIndex;

  /** The pushes that must wait for the end of the envelope that is being sent. */
  private final RespWriter delayedPushes;

  private byte @Nullable [] pushBeforeRead;
  private boolean isFlushScheduled;
  private boolean acceptsUnorderedReplies;
  private @Nullable SubscriptionCommands subscriptions;
  private @Nullable MultiKeyRead multiKeyRead;
  private long checkedActivityNanos;
  private int stalledCheckCount;
  private long reservedReplyBytes;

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
      SubscriptionRegistry subscriptionRegistry,
      BiPredicate<RespRequest, QueryBatch> queryCollector,
      BiConsumer<RespConnection, RespRequest> dispatcher) {
    super(channel, scheduler);
    this.writer = writer;
    pool = scheduler.getPool();
    delayedPushes = new RespWriter(channel.alloc());
    this.queryCollector = queryCollector;
    this.dispatcher = dispatcher;
    this.subscriptionRegistry = subscriptionRegistry;
  }

  SubscriptionCommands getSubscriptions() {
    if (subscriptions == null) {
      subscriptions = new SubscriptionCommands(channel, this, writer, subscriptionRegistry);
    }
    return subscriptions;
  }

  /** Returns whether the client expects each reply in the form of a push. */
  boolean isInResp2SubscriberMode() {
    return !writer.isResp3() && subscriptions != null && subscriptions.hasSubscriptions();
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
    delayedPushes.takeBuffer().release();
    if (multiKeyRead != null) {
      multiKeyRead.release();
    }
  }

  @Override
  public long getRetainedBytes() {
    return input.capacity()
        + request.getRetainedBytes()
        + delayedPushes.getBufferedBytes()
        + (multiKeyRead == null ? 0 : multiKeyRead.getRetainedBytes());
  }

  @Override
  public long getReservedReplyBytes() {
    return reservedReplyBytes;
  }

  @Override
  public void onStatusChanged(NodeStatus status) {
    if (writer.isResp3()) {
      sendPush(
          output ->
              output
                  .startPush(2)
                  .writeBulkString("kf.status")
                  .writeSimpleString(status.toString()));
    }
  }

  /**
   * Sends the message that {@code content} writes, before any reply that has not begun. All
   * messages of one task of the event loop share a system call.
   */
  void sendPush(Consumer<RespWriter> content) {
    if (isClosing()) {
      return;
    }
    delayedPushes.setResp3(writer.isResp3());
    content.accept(isSendingEnvelope() ? delayedPushes : writer);
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      channel
          .eventLoop()
          .execute(
              () -> {
                isFlushScheduled = false;
                flushReplies();
              });
    }
  }

  /** Replaces the encoded push that precedes the reply to the next read of state. */
  void setPushBeforeRead(byte @Nullable [] push) {
    pushBeforeRead = push;
  }

  /** {@code KF.UNORDERED}. */
  void acceptUnorderedReplies() {
    acceptsUnorderedReplies = true;
  }

  /** Starts the {@code MGET} or {@code EXISTS} that is being dispatched. */
  void startMultiKeyRead(Command command) {
    sendPushBeforeRead();
    input.readerIndex(input.readerIndex() - request.getSizeBytes());
    multiKeyRead = new MultiKeyRead(command, request, writer, pool);
  }

  @Override
  protected void collectQueries(QueryBatch batch) {
    int startPosition = input.readerIndex();
    nextQueryIndex = batch.getSize();
    endQueryIndex = nextQueryIndex;
    try {
      while (multiKeyRead == null
          && endQueryIndex - nextQueryIndex < getMaxReadAheadCount()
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
    boolean hasRequest = true;
    try {
      while (hasRequest && canAnswer() && !isTurnOver()) {
        if (multiKeyRead != null) {
          continueMultiKeyRead(multiKeyRead, batch, waitStartNanos);
        } else if (nextQueryIndex < endQueryIndex) {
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
    if (multiKeyRead != null) {
      multiKeyRead.startDeferredResult(query, result);
      return;
    }
    input.skipBytes(query.getRequestBytes());
    startReadReply(query, result);
  }

  @Override
  protected void collectLaterQueries(int skippedBytes, QueryBatch batch, int maxCount) {
    int startPosition = input.readerIndex();
    int endIndex = batch.getSize() + maxCount;
    input.skipBytes(skippedBytes);
    try {
      boolean isRead = true;
      while (isRead && batch.getSize() < endIndex) {
        isRead = request.parse(input) && collectQuery(batch);
      }
    } catch (RespProtocolException _) {
      // answerRequests reports it after the replies to the preceding requests.
    }
    input.readerIndex(startPosition);
  }

  @Override
  protected boolean canDetachRead(Query query) {
    return acceptsUnorderedReplies
        && multiKeyRead == null
        && query.expectsStatus()
        && writer.isResp3();
  }

  @Override
  protected void detachRead(Query query, long id) {
    writer.writeInteger(id);
    input.skipBytes(query.getRequestBytes());
    nextQueryIndex++;
  }

  @Override
  protected void startDetachedReply(Query query, long id, DeferredResult result) {
    writer.startPush(3).writeBulkString("kf.reply").writeBulkString(Long.toString(id));
    startReadReply(query, result);
  }

  private void writeNonAnswer(Query query, QueryResult result) {
    if (result.getOutcome() == Outcome.PENDING && canDetachRead(query)) {
      writer.writeError("PENDING", result.getErrorMessage());
    } else {
      ReadReplies.writeNonAnswer(query, result, getExecutor().getNodeStatus(), writer);
    }
  }

  private void startReadReply(Query query, DeferredResult result) {
    if (result.isAnswer()) {
      writer.startBulkString(result.getEnvelopeLength());
    } else {
      writeNonAnswer(query, result);
    }
  }

  @Override
  protected void writeEnvelopeChunk(byte[] envelope, int offset, int length, boolean isLast) {
    if (multiKeyRead != null && !isPushTurn()) {
      multiKeyRead.addEnvelopeChunk(envelope, offset, length, isLast);
    } else {
      writer.writeBulkChunk(envelope, offset, length, isLast);
    }
    if (delayedPushes.getBufferedBytes() > 0 && isLast) {
      writer.transferFrom(delayedPushes);
    }
  }

  @Override
  protected int getUnflushedBytes() {
    return writer.getBufferedBytes();
  }

  @Override
  protected void flushReplies() {
    if (writer.getBufferedBytes() > 0) {
      var _ = channel.writeAndFlush(writer.takeBuffer(), channel.voidPromise());
    } else if (multiKeyRead != null || isSendingEnvelope() || reservedReplyBytes > 0) {
      channel.flush(); // Lets the BufferBudget count what is buffered here.
    }
  }

  @Override
  protected int getInputSize() {
    return input.readableBytes();
  }

  @Override
  protected boolean hasBacklog() {
    return input.readableBytes()
        >= (isAwaitingConditions() ? MIN_WAITING_BACKLOG_BYTES : MIN_BACKLOG_BYTES);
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
    sendPushBeforeRead();
    Query query = batch.getQuery(nextQueryIndex);
    if (!tryExecuteQuery(query, waitStartNanos)) {
      return;
    }
    QueryExecutor executor = getExecutor();
    if (executor.isAnswer()) {
      writer.writeEnvelope(executor.getEnvelope());
    } else {
      writeNonAnswer(query, executor);
    }
    input.skipBytes(query.getRequestBytes());
    nextQueryIndex++;
  }

  private void sendPushBeforeRead() {
    byte[] push = pushBeforeRead;
    if (push != null) {
      pushBeforeRead = null;
      sendPush(output -> output.writeEncoded(push));
    }
  }

  /** Answers some keys of {@code read}, or ends it. */
  private void continueMultiKeyRead(MultiKeyRead read, QueryBatch batch, long waitStartNanos) {
    var reservation = read.getPendingReservation();
    if (reservation != null) {
      awaitResult(reservation, read::applyReservation);
      return;
    }
    if (!read.needsResult()) {
      multiKeyRead = null;
      long reservedBytes = read.finishReply(input);
      if (reservedBytes > 0) {
        writeReservedReply(read, reservedBytes);
      }
      return;
    }
    int startIndex = batch.getSize();
    int startKeyIndex = read.getNextKeyIndex();
    read.collectQueries(input, batch, Math.min(PREFETCH_KEY_COUNT, getMaxReadAheadCount()));
    getExecutor().prefetchKeys(batch, startIndex);
    for (int index = startIndex;
        index < batch.getSize()
            && read.needsResult()
            && read.getNextKeyIndex() - startKeyIndex == index - startIndex
            && read.getPendingReservation() == null
            && canAnswer()
            && !isTurnOver();
        index++) {
      batch.getQuery(index).setReplyReservation(read.hasReservation());
      if (tryExecuteQuery(batch.getQuery(index), waitStartNanos)) {
        read.addResult(batch.getQuery(index), getExecutor());
      }
    }
    batch.truncate(startIndex);
  }

  /** Writes the buffered replies in slices, each of which counts as the client's progress. */
  private void writeReservedReply(MultiKeyRead read, long reservedBytes) {
    reservedReplyBytes += reservedBytes;
    ByteBuf replies = writer.takeBuffer();
    while (replies.readableBytes() > REPLY_SLICE_BYTES) {
      var _ =
          channel
              .write(replies.readRetainedSlice(REPLY_SLICE_BYTES))
              .addListener(_ -> stalledCheckCount = 0);
    }
    var _ =
        channel
            .write(replies.slice())
            .addListener(ChannelFutureListener.CLOSE_ON_FAILURE)
            .addListener(
                _ -> {
                  reservedReplyBytes -= reservedBytes;
                  read.releaseReservation(reservedBytes);
                });
  }

  private void checkProgress() {
    boolean awaitsClient =
        hasUnreleasedReply() || reservedReplyBytes > 0 || (input.isReadable() && canAnswer());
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
