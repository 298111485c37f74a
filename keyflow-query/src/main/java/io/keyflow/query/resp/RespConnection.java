package io.keyflow.query.resp;

import io.keyflow.query.execution.Query;
import io.keyflow.query.execution.QueryBatch;
import io.keyflow.query.execution.QueryExecutor;
import io.keyflow.query.execution.QueryServices;
import io.keyflow.query.execution.ScheduledConnection;
import io.keyflow.routing.NodeStatus;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;

/**
 * Splits a connection's input into requests, and sends the replies of each turn together.
 *
 * <p>Consecutive reads are parsed ahead, but a request leaves the input only when it is answered. A
 * turn can therefore end after any reply, and the next one parses the rest again.
 *
 * <p>Thread ownership: confined to the channel's event loop.
 */
final class RespConnection extends ScheduledConnection implements StatusWatchers.Watcher {
  /** The replies to the first {@code requestBytes} of the input. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record EncodedReplies(byte[] bytes, int requestBytes) {}

  private static final int MAX_TURN_QUERY_COUNT = 128;
  private static final int MAX_TURN_REPLY_BYTES = 48 * 1024;
  private static final long MAX_TURN_NANOS = 1_000_000;
  private static final int MIN_BACKLOG_BYTES = 1024;

  private final RespWriter writer;
  private final QueryServices services;
  private final BiPredicate<RespRequest, QueryBatch> queryCollector;
  private final BiConsumer<RespConnection, RespRequest> dispatcher;
  private final RespRequest request = new RespRequest();
  private ByteBuf input = Unpooled.EMPTY_BUFFER;

  // The range of the batch that this connection has collected and not yet answered.
  private int nextQueryIndex;
  private int endQueryIndex;

  /**
   * Creates the handler of {@code channel}.
   *
   * @param queryCollector adds a read to the batch, or returns false for another command
   * @param dispatcher executes those other commands
   */
  RespConnection(
      Channel channel,
      RespWriter writer,
      QueryServices services,
      BiPredicate<RespRequest, QueryBatch> queryCollector,
      BiConsumer<RespConnection, RespRequest> dispatcher) {
    super(channel, services.scheduler());
    this.writer = writer;
    this.services = services;
    this.queryCollector = queryCollector;
    this.dispatcher = dispatcher;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    input =
        ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(context.alloc(), input, (ByteBuf) message);
    if (isClosing()) {
      releaseInput();
    } else {
      onInput();
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    releaseInput();
    writer.takeBuffer().release();
  }

  @Override
  public void onStatusChanged(NodeStatus status) {
    if (writer.isResp3() && !isClosing()) {
      writer.startPush(2).writeBulkString("kf.status").writeSimpleString(status.toString());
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
    long startNanos = services.executor().getClockNanos();
    boolean hasRequest = true;
    try {
      while (hasRequest && canAnswer() && !isTurnOver(services.executor(), startNanos, writer)) {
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
  protected void flushReplies() {
    if (writer.getBufferedBytes() > 0) {
      var _ = channel.writeAndFlush(writer.takeBuffer(), channel.voidPromise());
    }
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
      dispatcher.accept(this, request);
    }
    return true;
  }

  private void answerNextQuery(QueryBatch batch, long waitStartNanos) {
    Query query = batch.getQuery(nextQueryIndex);
    if (services.executor().hasSlowView(query)) {
      submitSlowQueries(batch, query.getViewIndex(), waitStartNanos);
    } else {
      ReadReplies.answerQuery(services.executor(), query, waitStartNanos, writer);
      input.skipBytes(query.getRequestBytes());
      nextQueryIndex++;
    }
  }

  /** Continues the turn on a thread of the view, with the consecutive queries for that view. */
  private void submitSlowQueries(QueryBatch batch, int viewIndex, long waitStartNanos) {
    List<Query> queries = new ArrayList<>();
    while (nextQueryIndex < endQueryIndex
        && batch.getQuery(nextQueryIndex).getViewIndex() == viewIndex) {
      queries.add(batch.getQuery(nextQueryIndex++).createCopy());
    }
    awaitResult(
        services
            .slowViewPool()
            .submitTask(
                viewIndex,
                channel.eventLoop(),
                services.executor(),
                executor -> answerSlowQueries(executor, queries, waitStartNanos)),
        replies -> {
          writer.writeEncoded(replies.bytes());
          input.skipBytes(replies.requestBytes());
        });
  }

  private static EncodedReplies answerSlowQueries(
      QueryExecutor executor, List<Query> queries, long waitStartNanos) {
    long startNanos = executor.getClockNanos();
    var requestBytes = new AtomicInteger();
    // The reply to a read is the same in RESP2 and RESP3.
    byte[] bytes =
        RespWriter.encode(
            false,
            writer -> {
              for (Query query : queries) {
                if (!isTurnOver(executor, startNanos, writer)) {
                  ReadReplies.answerQuery(executor, query, waitStartNanos, writer);
                  requestBytes.addAndGet(query.getRequestBytes());
                }
              }
            });
    return new EncodedReplies(bytes, requestBytes.get());
  }

  private static boolean isTurnOver(QueryExecutor executor, long startNanos, RespWriter writer) {
    return writer.getBufferedBytes() >= MAX_TURN_REPLY_BYTES
        || executor.getClockNanos() - startNanos >= MAX_TURN_NANOS;
  }

  private void releaseInput() {
    input.release();
    input = Unpooled.EMPTY_BUFFER;
  }
}
