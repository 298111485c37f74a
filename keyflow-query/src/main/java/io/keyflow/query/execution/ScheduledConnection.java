package io.keyflow.query.execution;

import io.keyflow.query.limits.ConnectionFailures;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The flow control of a connection whose requests are answered in order, in the turns of a {@link
 * ConnectionScheduler}. A subclass supplies the protocol.
 *
 * <p>A connection gets no turn while its client does not read the replies, or while another thread
 * computes the next reply. The socket is not read while it has a backlog of complete requests. A
 * pipeline of any length therefore takes bounded memory.
 *
 * <p>Thread ownership: confined to the channel's event loop.
 */
public abstract class ScheduledConnection extends ChannelInboundHandlerAdapter {
  protected final Channel channel;

  private final ConnectionScheduler scheduler;
  private boolean mayHaveRequest;
  private boolean turnQueued;
  private boolean turnRunning;
  private boolean awaitingResult;
  private boolean inputShutDown;
  private boolean closing;

  protected ScheduledConnection(Channel channel, ConnectionScheduler scheduler) {
    this.channel = channel;
    this.scheduler = scheduler;
  }

  /** Adds the queries that the next {@link #answerRequests} is going to execute. */
  protected abstract void collectQueries(QueryBatch batch);

  /** Answers a bounded number of requests. Returns false if no complete request remains. */
  protected abstract boolean answerRequests(QueryBatch batch, long waitStartNanos);

  protected abstract void flushReplies();

  /** Returns whether the unanswered input is more than a short pipeline. */
  protected abstract boolean hasBacklog();

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    updateFlowControl(true);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      inputShutDown = true;
      onInput();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    closing = true;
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

  /** Requests a turn for the input that the subclass has just stored. */
  protected final void onInput() {
    boolean hadRequest = mayHaveRequest;
    mayHaveRequest = true;
    if (hadRequest) {
      updateFlowControl(hasBacklog());
    } else {
      // The turn usually answers everything, so pausing the reads would waste two system calls.
      requestTurn(hasBacklog());
    }
  }

  /** Suspends the turns until {@code consumer} has received {@code result} on the event loop. */
  protected final <T> void awaitResult(CompletableFuture<T> result, Consumer<T> consumer) {
    awaitingResult = true;
    var _ =
        result
            .thenAcceptAsync(value -> resumeTurns(value, consumer), channel.eventLoop())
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
    return !closing && !awaitingResult && channel.isWritable();
  }

  /** The first step of a turn. A failure in any step closes only this connection. */
  final void beginTurn(QueryBatch batch) {
    turnRunning = canAnswer();
    try {
      if (turnRunning) {
        collectQueries(batch);
      }
    } catch (Throwable failure) {
      reportFailure(failure);
    }
  }

  final void runTurn(QueryBatch batch, long waitStartNanos) {
    try {
      if (turnRunning && !closing) {
        mayHaveRequest = answerRequests(batch, waitStartNanos) || awaitingResult;
      }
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

  private <T> void resumeTurns(T result, Consumer<T> consumer) {
    awaitingResult = false;
    if (!closing) {
      consumer.accept(result);
      flushReplies();
      updateFlowControl(hasBacklog());
    }
  }

  private void updateFlowControl(boolean isBulk) {
    requestTurn(isBulk);
    if (!inputShutDown) {
      channel.config().setAutoRead(closing || !mayHaveRequest || !hasBacklog());
    }
  }

  private void requestTurn(boolean isBulk) {
    if (mayHaveRequest && !turnQueued && canAnswer()) {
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
