package io.keyflow.query.execution;

import io.keyflow.query.backend.ReadWait;
import io.keyflow.query.limits.ConnectionFailures;
import io.keyflow.query.limits.ConnectionSlot;
import io.keyflow.query.limits.ConnectionSlot.Rank;
import io.keyflow.query.witness.InputConfirmation;
import io.keyflow.query.witness.InputConfirmation.Decision;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The flow control of a connection whose requests are answered in order, in the turns of a {@link
 * ConnectionScheduler}. A subclass supplies the protocol.
 *
 * <p>A connection gets no turn while its client does not read the replies, while another thread
 * computes the next reply, or while the next query waits for a witness (L11) or its key group. The
 * socket is not read while it has a backlog of complete requests. A pipeline of any length
 * therefore takes bounded memory. A reply from the {@link ReadPool} is sent one chunk per turn, so
 * its size delays no other connection.
 *
 * <p>A read that {@linkplain WaitingReads waits} suspends the turns too, except for those that
 * {@linkplain StartedReads start} later reads, unless the client accepts its reply out of order.
 * Then it is <em>detached</em>, and later requests pass it.
 *
 * <p>While a connection has both requests and {@linkplain PushQueue pushes}, they alternate by
 * turns.
 *
 * <p>Thread ownership: confined to the channel's event loop.
 */
public abstract class ScheduledConnection extends ChannelInboundHandlerAdapter {
  private record DetachedReply(long id, ReadReply reply) {}

  private static final int MAX_TURN_QUERY_COUNT = 128;
  private static final int MAX_TURN_REPLY_BYTES = 48 * 1024;
  private static final long MAX_TURN_NANOS = 1_000_000;
  private static final int MIN_BULK_PUSH_COUNT = 8;
  private static final int REPLY_CHUNK_BYTES = 32 * 1024;

  /** Only a reply reveals that a client which has shut down its output has closed altogether. */
  private static final long MAX_WAIT_MILLIS_AFTER_SHUTDOWN = 2_000;

  protected final Channel channel;

  private final ConnectionScheduler scheduler;
  private final ConnectionSlot slot;
  private final @Nullable InputConfirmation confirmation;

  private final Queue<DetachedReply> detachedReplies = new ArrayDeque<>(0);
  private @Nullable ConnectionWaits waits;

  /** The reply whose envelope is being sent, and the size of the part that is written. */
  private @Nullable ReadReply sendingReply;

  private int sentBytes;
  private boolean isSendingDetachedReply;

  /** Deferred replies that the socket has not yet accepted entirely. */
  private int unreleasedReplyCount;

  private @Nullable PushQueue pushes;

  /** Equals {@code pushes} if the latest turn, and so any deferred read, is one of pushes. */
  private @Nullable PushQueue turnPushes;

  // The range of the batch that holds the pushes of this turn.
  private int startPushIndex;
  private int endPushIndex;

  private int maxReadAheadCount = MAX_TURN_QUERY_COUNT;
  private int turnReadCount;
  private long turnStartCostNanos;

  private boolean mayHaveRequest;
  private boolean turnQueued;
  private boolean turnRunning;
  private boolean awaitingResult;
  private boolean awaitingChange;
  private boolean awaitingConditions;
  private boolean mayStartReads;
  private boolean isQuerySuspended;
  private boolean inputShutDown;
  private boolean closing;

  @SuppressWarnings("this-escape") // The listener is first called after a turn.
  protected ScheduledConnection(Channel channel, ConnectionScheduler scheduler) {
    this.channel = channel;
    this.scheduler = scheduler;
    slot = ConnectionSlot.getSlot(channel);
    confirmation = scheduler.createInputConfirmation(this::resumeQuery);
  }

  /** Adds the queries that the next {@link #answerRequests} is going to execute. */
  protected abstract void collectQueries(QueryBatch batch);

  /** Answers a bounded number of requests. Returns false if no complete request remains. */
  protected abstract boolean answerRequests(QueryBatch batch, long waitStartNanos);

  /** Consumes the request of a deferred query, and writes its reply up to the envelope, if any. */
  protected abstract void startDeferredReply(Query query, DeferredResult result);

  /** Writes a part of the envelope. After the last part, also writes the end of the reply. */
  protected abstract void writeEnvelopeChunk(
      byte[] envelope, int offset, int length, boolean isLast);

  /**
   * Adds up to {@code maxCount} queries of the consecutive reads after {@code skippedBytes} of
   * input.
   */
  protected void collectLaterQueries(int skippedBytes, QueryBatch batch, int maxCount) {}

  /** Returns whether the client accepts the reply to {@code query} out of order. */
  protected boolean canDetachRead(Query query) {
    return false;
  }

  /** Consumes the request of a query that {@link #canDetachRead}, and announces its reply. */
  protected void detachRead(Query query, long id) {
    throw new UnsupportedOperationException();
  }

  /** Writes the reply that {@link #detachRead} has announced, up to the envelope, if any. */
  protected void startDetachedReply(Query query, long id, DeferredResult result) {
    throw new UnsupportedOperationException();
  }

  protected abstract void flushReplies();

  /** Returns the size of the replies that {@link #flushReplies} has yet to pass to the channel. */
  protected int getUnflushedBytes() {
    return 0;
  }

  /** Returns whether the unanswered input is more than a short pipeline. */
  protected abstract boolean hasBacklog();

  /** Returns the size of the unanswered input, in the unit of {@link #onInput}. */
  protected abstract int getInputSize();

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    updateFlowControl(true);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      inputShutDown = true;
      if (waits != null) {
        scheduleExpiry(waits);
      }
      onInput(0);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    closing = true;
    if (sendingReply != null) {
      sendingReply.releaseAction().run();
      sendingReply = null;
    }
    if (waits != null) {
      waits.cancelReads();
    }
    detachedReplies.forEach(detached -> detached.reply.releaseAction().run());
    detachedReplies.clear();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closing = true;
    ConnectionFailures.closeAfterFailure(context, cause);
  }

  /** Ignores further requests, and closes the connection when the replies so far are sent. */
  public final void closeAfterReplies() {
    closing = true;
    flushReplies();
    var _ = channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
  }

  /** Requests turns until {@code queue} is empty. A connection has at most one queue. */
  public final void startPushes(PushQueue queue) {
    pushes = queue;
    requestTurn(queue.getPushCount() >= MIN_BULK_PUSH_COUNT);
  }

  /** Returns whether the client's clock now confirms the lease for this connection's queries. */
  public final boolean registerWitness(long bootId, long readingNanos) {
    return confirmation != null
        && channel.remoteAddress() instanceof InetSocketAddress remote
        && channel.localAddress() instanceof InetSocketAddress local
        && confirmation.registerClient(
            bootId, !Objects.equals(remote.getAddress(), local.getAddress()), readingNanos);
  }

  /** Requests a turn for the input that the subclass has just stored. */
  protected final void onInput(int addedSize) {
    if (confirmation != null) {
      confirmation.addInput(addedSize);
    }
    mayStartReads = awaitingConditions;
    boolean hadRequest = mayHaveRequest;
    mayHaveRequest = true;
    if (hadRequest) {
      updateFlowControl(hasBacklog());
    } else {
      // The turn usually answers everything, so pausing the reads would waste two system calls.
      requestTurn(hasBacklog());
    }
  }

  /** Returns the executor, which has the result of the latest query. Do not retain it. */
  protected final QueryExecutor getExecutor() {
    return scheduler.getExecutor();
  }

  /** Records a complete request other than a query. */
  protected final void recordRequest() {
    slot.recordActivity(Rank.HAS_REQUESTED, getExecutor().getClockNanos());
  }

  /** Returns the time of the latest request, or of the latest progress of a reply. */
  protected final long getActivityNanos() {
    return slot.getActivityNanos();
  }

  /**
   * Executes the query of the next request. If this returns false or throws {@link
   * ReadAbandonedError}, the result is passed to {@link #startDeferredReply} later, unless the
   * query has been passed to {@link #detachRead}. Only a query that waits for a witness or its key
   * group has no result: a later turn executes it again.
   */
  protected final boolean tryExecuteQuery(Query query, long waitStartNanos) {
    QueryExecutor executor = getExecutor();
    slot.recordActivity(Rank.HAS_READ_STATE, executor.getClockNanos());
    if (awaitKey(query)) {
      return false;
    }
    Decision decision =
        confirmation == null || isConfirmedByClient(confirmation, query)
            ? Decision.READ
            : confirmation.checkQuery(getInputSize());
    if (decision == Decision.WAIT) {
      isQuerySuspended = true;
      return false;
    }
    if (!tryRead(query, waitStartNanos, decision == Decision.READ)) {
      return false;
    }
    // A recovery can begin between the first check and the read.
    if (executor.getOutcome() != Outcome.RECOVERING || !awaitKey(query)) {
      return true;
    }
    if (waits != null) {
      waits.getStartedReads().restartReads(); // They were read before this query's next execution.
    }
    return false;
  }

  /** Returns whether the query is suspended until the end of a handoff or a recovery. */
  private boolean awaitKey(Query query) {
    if (!scheduler.awaitKey(query, this)) {
      return false;
    }
    isQuerySuspended = true;
    if (confirmation != null) {
      confirmation.forgetRefusal();
    }
    return true;
  }

  /** A wait for a core does not count, or a starved thread would send each reply separately. */
  protected final boolean isTurnOver() {
    return getUnflushedBytes() >= MAX_TURN_REPLY_BYTES
        || getExecutor().getReadCostNanos() - turnStartCostNanos >= MAX_TURN_NANOS;
  }

  /** Returns the number of queries that a turn may parse and prefetch before it executes them. */
  protected final int getMaxReadAheadCount() {
    return maxReadAheadCount;
  }

  /**
   * The next turn repeats the read-ahead of the queries that this turn did not reach, so a turn
   * that ended early limits it to twice its own read count. A wait does not, because the read-ahead
   * also starts the loads of cold keys.
   */
  private void adaptReadAhead() {
    int minCount = (awaitingResult && !awaitingChange) || isTurnOver() ? 1 : maxReadAheadCount;
    maxReadAheadCount = Math.clamp(2L * turnReadCount, minCount, MAX_TURN_QUERY_COUNT);
  }

  private boolean tryRead(Query query, long waitStartNanos, boolean isLeaseConfirmed) {
    turnReadCount++;
    QueryExecutor executor = getExecutor();
    long startNanos =
        waits == null || turnPushes != null
            ? executor.getClockNanos()
            : waits.getStartedReads().continueRead(query, executor.getClockNanos());
    if (executor.tryExecuteQuery(query, waitStartNanos, isLeaseConfirmed)) {
      return true;
    }
    ReadWait wait = executor.getWait();
    if (wait == null) {
      awaitRead(scheduler.getPool().submitRead(query, executor.hasExceededSize(), waitStartNanos));
    } else {
      awaitChange(query, wait, startNanos);
    }
    return false;
  }

  private void awaitRead(PooledRead read) {
    long startNanos = System.nanoTime();
    awaitResult(
        read.result,
        result -> {
          ReadWait wait = result.getWait();
          if (wait == null) {
            startReply(ReadReply.ofPooledRead(read, scheduler.getPool()));
          } else {
            awaitChange(read.query, wait, startNanos);
          }
        },
        () -> scheduler.getPool().releaseReply(read));
  }

  /** Continues with the read in which this connection's turn has stalled. */
  final void adoptStalledRead(PooledRead read) {
    if (awaitingChange) {
      // It ran ahead of its turn, in which it runs again.
      mayStartReads = false;
      var _ = read.result.thenRun(() -> scheduler.getPool().releaseReply(read));
    } else {
      awaitRead(read);
    }
  }

  private void awaitChange(Query query, ReadWait wait, long startNanos) {
    if (turnPushes == null && canDetachRead(query)) {
      slot.setBusy(true);
      detachRead(query, getWaits().awaitReply(query, wait, startNanos, this::addDetachedReply));
      return;
    }
    var result = new CompletableFuture<ReadReply>();
    awaitingChange = true;
    awaitingConditions = query.getOptions().hasConditions();
    mayStartReads = awaitingConditions;
    if (awaitingConditions) {
      getWaits().getStartedReads().setFirstRead(query, wait);
    }
    awaitResult(result, this::startReply, () -> result.resultNow().releaseAction().run());
    var _ = getWaits().awaitReply(query, wait, startNanos, (reply, _) -> result.complete(reply));
  }

  private void startLaterReads(QueryBatch batch) {
    StartedReads started = getWaits().getStartedReads();
    int startIndex = batch.getSize();
    collectLaterQueries(started.getRequestBytes(), batch, MAX_TURN_QUERY_COUNT);
    mayStartReads = batch.getSize() > startIndex;
    for (int index = startIndex;
        index < batch.getSize() && mayStartReads && !isTurnOver();
        index++) {
      mayStartReads = started.tryStartRead(batch.getQuery(index), getExecutor());
    }
    batch.truncate(startIndex);
  }

  private ConnectionWaits getWaits() {
    if (waits == null) {
      waits =
          new ConnectionWaits(
              scheduler.getWaitingReads(),
              scheduler.getPool().getWaitBudget(),
              channel.eventLoop());
      if (inputShutDown) {
        scheduleExpiry(waits);
      }
    }
    return waits;
  }

  private void scheduleExpiry(ConnectionWaits expiring) {
    var _ =
        channel
            .eventLoop()
            .schedule(expiring::expireReads, MAX_WAIT_MILLIS_AFTER_SHUTDOWN, TimeUnit.MILLISECONDS);
  }

  private void addDetachedReply(ReadReply reply, long id) {
    detachedReplies.add(new DetachedReply(id, reply));
    slot.setBusy(awaitingResult || hasDetachedReads());
    requestTurn(false);
  }

  private boolean hasDetachedReads() {
    return waits != null && waits.hasWaitingReads();
  }

  private void sendDetachedReplies() {
    while (!detachedReplies.isEmpty() && canAnswer() && !isTurnOver()) {
      DetachedReply detached = detachedReplies.remove();
      ReadReply reply = detached.reply;
      startDetachedReply(reply.query(), detached.id, reply.result());
      int length = reply.result().getEnvelopeLength();
      isSendingDetachedReply = true;
      if (length > REPLY_CHUNK_BYTES) {
        startEnvelope(reply);
        return;
      }
      if (reply.result().isAnswer()) {
        writeEnvelopeChunk(reply.result().getEnvelopeArray(), 0, length, true);
      }
      isSendingDetachedReply = false;
      reply.releaseAction().run();
    }
  }

  /** Suspends the turns until {@code consumer} has received {@code result} on the event loop. */
  protected final <T> void awaitResult(CompletableFuture<T> result, Consumer<T> consumer) {
    awaitResult(result, consumer, () -> {});
  }

  /** Runs {@code discardListener} instead of {@code consumer} if the connection has closed. */
  private <T> void awaitResult(
      CompletableFuture<T> result, Consumer<T> consumer, Runnable discardListener) {
    awaitingResult = true;
    slot.setBusy(true);
    var _ =
        result
            .thenAcceptAsync(
                value -> resumeTurns(value, consumer, discardListener), channel.eventLoop())
            .exceptionally(
                failure -> {
                  reportFailure(failure);
                  return null;
                });
  }

  protected final boolean isAwaitingResult() {
    return awaitingResult;
  }

  /** Returns whether the first read waits for a position or a saved checkpoint. */
  protected final boolean isAwaitingConditions() {
    return awaitingConditions;
  }

  protected final boolean isClosing() {
    return closing;
  }

  protected final boolean canAnswer() {
    return canTakeTurn() && sendingReply == null;
  }

  /** Returns whether the envelope that is being sent belongs to a push. */
  protected final boolean isPushTurn() {
    return turnPushes != null || isSendingDetachedReply;
  }

  protected final boolean isSendingEnvelope() {
    return sendingReply != null;
  }

  /** Returns whether a deferred reply holds memory until the client reads it. */
  protected final boolean hasUnreleasedReply() {
    return unreleasedReplyCount > 0;
  }

  /** The first step of a turn. A failure in any step closes only this connection. */
  final void beginTurn(QueryBatch batch) {
    turnRunning = canAnswer();
    try {
      if (turnRunning) {
        collectTurn(batch);
      }
    } catch (Throwable failure) {
      reportFailure(failure);
    }
  }

  final void runTurn(QueryBatch batch, long waitStartNanos) {
    turnStartCostNanos = getExecutor().getReadCostNanos();
    turnReadCount = 0;
    try {
      sendDetachedReplies();
      if (turnRunning && !closing && turnPushes != null) {
        sendPushes(turnPushes, batch);
      } else if (turnRunning && !closing) {
        mayHaveRequest = answerRequests(batch, waitStartNanos) || awaitingResult;
      } else if (sendingReply != null && canTakeTurn()) {
        sendNextChunk(sendingReply);
      } else if (mayStartReads && !closing) {
        startLaterReads(batch);
      }
      adaptReadAhead();
    } catch (ReadAbandonedError e) {
      throw e;
    } catch (Throwable failure) {
      reportFailure(failure);
    }
  }

  final void finishTurn() {
    if (!closing) {
      if (inputShutDown && !mayHaveRequest && sendingReply == null) {
        closeAfterReplies();
      } else {
        flushReplies();
      }
    }
    turnQueued = false;
    updateFlowControl(true);
  }

  private void collectTurn(QueryBatch batch) {
    turnPushes = hasPush() && (!mayHaveRequest || turnPushes == null) ? pushes : null;
    if (turnPushes == null) {
      collectQueries(batch);
    } else {
      startPushIndex = batch.getSize();
      turnPushes.collectQueries(batch, maxReadAheadCount);
      endPushIndex = batch.getSize();
    }
  }

  private void sendPushes(PushQueue queue, QueryBatch batch) {
    long startNanos = getExecutor().getClockNanos();
    slot.recordActivity(Rank.HAS_READ_STATE, startNanos);
    for (int index = startPushIndex;
        index < endPushIndex && canAnswer() && !isTurnOver();
        index++) {
      queue.takePush();
      if (tryRead(batch.getQuery(index), startNanos, /* isLeaseConfirmed= */ true)) {
        queue.writePush(getExecutor());
      }
    }
  }

  private boolean hasPush() {
    return pushes != null && pushes.getPushCount() > 0;
  }

  private static boolean isConfirmedByClient(InputConfirmation confirmation, Query query) {
    long readingNanos = query.getClientReadingNanos();
    return readingNanos != Query.NO_READING && confirmation.applyClientReading(readingNanos);
  }

  /** Executes the suspended query again in the next turn. */
  final void resumeQuery() {
    isQuerySuspended = false;
    requestTurn(hasBacklog());
  }

  private boolean canTakeTurn() {
    return !closing && !awaitingResult && !isQuerySuspended && channel.isWritable();
  }

  private <T> void resumeTurns(T result, Consumer<T> consumer, Runnable discardListener) {
    awaitingResult = false;
    awaitingChange = false;
    awaitingConditions = false;
    mayStartReads = false;
    slot.recordActivity(Rank.HAS_REQUESTED, System.nanoTime());
    slot.setBusy(hasDetachedReads());
    if (closing) {
      discardListener.run();
    } else {
      consumer.accept(result);
      flushReplies();
      updateFlowControl(sendingReply != null || hasBacklog());
    }
  }

  private void startReply(ReadReply reply) {
    DeferredResult result = reply.result();
    if (turnPushes != null && !turnPushes.startDeferredPush(result)) {
      reply.releaseAction().run();
      return;
    }
    if (result.isAnswer()) {
      startEnvelope(reply);
    } else {
      reply.releaseAction().run();
    }
    if (turnPushes == null) {
      startDeferredReply(reply.query(), result);
    }
    if (sendingReply != null) {
      sendNextChunk(sendingReply);
    }
  }

  private void startEnvelope(ReadReply reply) {
    sendingReply = reply;
    sentBytes = 0;
    unreleasedReplyCount++;
  }

  private void sendNextChunk(ReadReply reply) {
    int remainingBytes = reply.result().getEnvelopeLength() - sentBytes;
    int length = Math.min(REPLY_CHUNK_BYTES, remainingBytes);
    slot.recordActivity(Rank.HAS_READ_STATE, System.nanoTime());
    writeEnvelopeChunk(
        reply.result().getEnvelopeArray(), sentBytes, length, length == remainingBytes);
    sentBytes += length;
    if (length == remainingBytes) {
      sendingReply = null;
      isSendingDetachedReply = false;
      flushReplies();
      var _ =
          channel
              .writeAndFlush(Unpooled.EMPTY_BUFFER)
              .addListener(
                  _ -> {
                    unreleasedReplyCount--;
                    reply.releaseAction().run();
                  });
    }
  }

  private void updateFlowControl(boolean isBulk) {
    requestTurn(isBulk);
    if (!inputShutDown) {
      channel.config().setAutoRead(closing || !mayHaveRequest || !hasBacklog());
    }
  }

  private void requestTurn(boolean isBulk) {
    boolean hasWork =
        mayHaveRequest || sendingReply != null || hasPush() || !detachedReplies.isEmpty();
    if (!turnQueued && ((hasWork && canTakeTurn()) || (mayStartReads && !closing))) {
      turnQueued = true;
      scheduler.requestTurn(this, isBulk);
    }
  }

  private void reportFailure(Throwable failure) {
    if (channel.isOpen()) {
      channel.pipeline().fireExceptionCaught(failure);
    }
  }
}
