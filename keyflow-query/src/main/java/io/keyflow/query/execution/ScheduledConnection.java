package io.keyflow.query.execution;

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
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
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
 * <p>While a connection has both requests and {@linkplain PushQueue pushes}, they alternate by
 * turns.
 *
 * <p>Thread ownership: confined to the channel's event loop.
 */
public abstract class ScheduledConnection extends ChannelInboundHandlerAdapter {
  private static final int MAX_TURN_QUERY_COUNT = 128;
  private static final int MAX_TURN_REPLY_BYTES = 48 * 1024;
  private static final long MAX_TURN_NANOS = 1_000_000;
  private static final int MIN_BULK_PUSH_COUNT = 8;
  private static final int REPLY_CHUNK_BYTES = 32 * 1024;

  protected final Channel channel;

  private final ConnectionScheduler scheduler;
  private final ConnectionSlot slot;
  private final @Nullable InputConfirmation confirmation;

  /** The read whose envelope is being sent, and the size of the part that is written. */
  private @Nullable PooledRead sendingRead;

  private int sentBytes;

  /** Replies of the pool that the socket has not yet accepted entirely. */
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
  protected abstract void writeEnvelopeChunk(byte[] envelope, int offset, int length);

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
      onInput(0);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    closing = true;
    if (sendingRead != null) {
      scheduler.getPool().releaseReply(sendingRead);
      sendingRead = null;
    }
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
   * ReadAbandonedError}, the result is passed to {@link #startDeferredReply} later. Only a query
   * that waits for a witness or its key group has no result: a later turn executes it again.
   */
  protected final boolean tryExecuteQuery(Query query, long waitStartNanos) {
    QueryExecutor executor = getExecutor();
    slot.recordActivity(Rank.HAS_READ_STATE, executor.getClockNanos());
    if (scheduler.awaitKey(query, this)) {
      isQuerySuspended = true;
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
    return tryRead(query, waitStartNanos, decision == Decision.READ);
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
   * that ended early limits it to twice its own read count.
   */
  private void adaptReadAhead() {
    int minCount = awaitingResult || isTurnOver() ? 1 : maxReadAheadCount;
    maxReadAheadCount = Math.clamp(2L * turnReadCount, minCount, MAX_TURN_QUERY_COUNT);
  }

  private boolean tryRead(Query query, long waitStartNanos, boolean isLeaseConfirmed) {
    turnReadCount++;
    QueryExecutor executor = getExecutor();
    if (executor.tryExecuteQuery(query, waitStartNanos, isLeaseConfirmed)) {
      return true;
    }
    ReadPool pool = scheduler.getPool();
    CompletableFuture<?> load = executor.getPendingLoad();
    if (load != null) {
      awaitRead(pool.submitPendingRead(query, load));
    } else if (executor.hasExceededSize()) {
      awaitRead(pool.submitOversizedRead(query));
    } else {
      awaitRead(pool.submitSlowRead(query, waitStartNanos));
    }
    return false;
  }

  final void awaitRead(PooledRead read) {
    awaitResult(
        read.result,
        result -> startReply(read, result),
        () -> scheduler.getPool().releaseReply(read));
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

  protected final boolean isClosing() {
    return closing;
  }

  protected final boolean canAnswer() {
    return canTakeTurn() && sendingRead == null;
  }

  /** Returns whether the envelope that is being sent belongs to a push. */
  protected final boolean isPushTurn() {
    return turnPushes != null;
  }

  protected final boolean isSendingEnvelope() {
    return sendingRead != null;
  }

  /** Returns whether a reply of the pool holds memory until the client reads it. */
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
      if (turnRunning && !closing && turnPushes != null) {
        sendPushes(turnPushes, batch);
      } else if (turnRunning && !closing) {
        mayHaveRequest = answerRequests(batch, waitStartNanos) || awaitingResult;
      } else if (sendingRead != null && canTakeTurn()) {
        sendNextChunk(sendingRead);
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
      if (inputShutDown && !mayHaveRequest) {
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
    slot.recordActivity(Rank.HAS_REQUESTED, System.nanoTime());
    slot.setBusy(false);
    if (closing) {
      discardListener.run();
    } else {
      consumer.accept(result);
      flushReplies();
      updateFlowControl(sendingRead != null || hasBacklog());
    }
  }

  private void startReply(PooledRead read, DeferredResult result) {
    if (turnPushes != null && !turnPushes.startDeferredPush(result)) {
      scheduler.getPool().releaseReply(read);
      return;
    }
    if (result.isAnswer()) {
      sendingRead = read;
      sentBytes = 0;
      unreleasedReplyCount++;
    }
    if (turnPushes == null) {
      startDeferredReply(read.query, result);
    }
    if (sendingRead != null) {
      sendNextChunk(sendingRead);
    }
  }

  private void sendNextChunk(PooledRead read) {
    byte[] envelope = read.result.resultNow().getEnvelope();
    int length = Math.min(REPLY_CHUNK_BYTES, envelope.length - sentBytes);
    slot.recordActivity(Rank.HAS_READ_STATE, System.nanoTime());
    writeEnvelopeChunk(envelope, sentBytes, length);
    sentBytes += length;
    if (sentBytes == envelope.length) {
      sendingRead = null;
      flushReplies();
      var _ =
          channel
              .writeAndFlush(Unpooled.EMPTY_BUFFER)
              .addListener(
                  _ -> {
                    unreleasedReplyCount--;
                    scheduler.getPool().releaseReply(read);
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
    if ((mayHaveRequest || sendingRead != null || hasPush()) && !turnQueued && canTakeTurn()) {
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
