package io.keyflow.query.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.http.AccessPolicy;
import io.keyflow.http.HttpRouter;
import io.keyflow.http.RequestAggregator;
import io.keyflow.http.RequestMeter;
import io.keyflow.http.Responses;
import io.keyflow.query.execution.AnswerEncoder;
import io.keyflow.query.execution.ConnectionScheduler;
import io.keyflow.query.execution.DeferredResult;
import io.keyflow.query.execution.Outcome;
import io.keyflow.query.execution.Query;
import io.keyflow.query.execution.QueryBatch;
import io.keyflow.query.execution.QueryExecutor;
import io.keyflow.query.execution.QueryResult;
import io.keyflow.query.execution.ScheduledConnection;
import io.keyflow.query.limits.BufferBudget;
import io.keyflow.query.limits.ConnectionSlot;
import io.keyflow.query.subscription.SubscriptionRegistry;
import io.keyflow.routing.KeyGroups;
import io.keyflow.runtime.security.Permission;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.codec.http.TooLongHttpContentException;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Answers one connection's HTTP requests, one per turn.
 *
 * <p>Thread ownership: confined to the channel's event loop.
 */
public final class HttpConnection extends ScheduledConnection
    implements BufferBudget.RequestHolder {
  /** Admits the longest key with every byte percent-encoded. */
  private static final int MAX_REQUEST_LINE_BYTES = 3 * KeyGroups.MAX_KEY_BYTES + 1024;

  private static final int MAX_HEADER_BYTES = 32 * 1024;
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(10);

  /**
   * Reached only when Netty delivers a whole socket buffer, after the client shut down its output.
   */
  private static final int MAX_QUEUED_REQUESTS = 4_096;

  private final HttpRouter router;
  private final AccessPolicy policy;
  private final StateEndpoint stateEndpoint;
  private final SubscriptionRegistry subscriptions;
  private final Queue<FullHttpRequest> requests = new ArrayDeque<>(2);
  private final RequestMeter meter = new RequestMeter();

  /** Set beyond the connection limit: the error for the only request, unless that is a probe. */
  private final @Nullable String limitMessage;

  // What collectQueries made of the next request, if that reads state.
  private @Nullable Query query;
  private @Nullable FullHttpResponse refusal;

  private boolean isLastResponse;
  private int unfinishedResponseCount;
  private boolean isContinueExpected;

  /** The connection's last response, if that is a subscription. */
  private @Nullable EventStream eventStream;

  private HttpConnection(
      Channel channel,
      HttpRouter router,
      ConnectionScheduler scheduler,
      SubscriptionRegistry subscriptions,
      @Nullable String limitMessage) {
    super(channel, scheduler);
    this.router = router;
    this.subscriptions = subscriptions;
    this.limitMessage = limitMessage;
    this.policy = router.getPolicy();
    this.stateEndpoint = new StateEndpoint(scheduler.getExecutor(), policy);
  }

  /** Serves HTTP on {@code channel} until it sends no complete request for {@code idleTimeout}. */
  public static void attachTo(
      Channel channel,
      HttpRouter router,
      ConnectionScheduler scheduler,
      SubscriptionRegistry subscriptions,
      Duration idleTimeout) {
    new HttpConnection(channel, router, scheduler, subscriptions, null).addHandlers(idleTimeout);
  }

  /** Answers one request on {@code channel}: a probe as usual, and any other with status 503. */
  public static void attachBeyondLimit(
      Channel channel,
      HttpRouter router,
      ConnectionScheduler scheduler,
      SubscriptionRegistry subscriptions,
      String limitMessage) {
    new HttpConnection(channel, router, scheduler, subscriptions, limitMessage)
        .addHandlers(PROBE_TIMEOUT);
  }

  private void addHandlers(Duration idleTimeout) {
    channel
        .pipeline()
        .addLast(
            meter,
            new HttpServerCodec(
                meter
                    .createDecoderConfig()
                    .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
                    .setMaxHeaderSize(MAX_HEADER_BYTES),
                MAX_QUEUED_REQUESTS),
            new RequestAggregator(router.getMaxBodyBytes(), this::requestContinue),
            new IdleStateHandler(0, 0, idleTimeout.toNanos(), TimeUnit.NANOSECONDS),
            this);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var request = (FullHttpRequest) message;
    isContinueExpected = false;
    if (isClosing() || eventStream != null) {
      request.release();
    } else {
      RequestTargets.convertToOriginForm(request);
      unfinishedResponseCount++;
      requests.add(request);
      meter.addRequest(request);
      recordValidToken(request);
      onInput(1);
    }
  }

  @Override
  public long getRetainedBytes() {
    return meter.getRetainedBytes();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent && !isAwaitingResult()) {
      var _ = context.close();
    } else {
      super.userEventTriggered(context, event);
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    requests.forEach(FullHttpRequest::release);
    requests.clear();
  }

  @Override
  protected void collectQueries(QueryBatch batch) {
    query = null;
    refusal = null;
    FullHttpRequest request = requests.peek();
    if (request == null) {
      return;
    }
    if (limitMessage != null
        && !StandardRoutes.isProbePath(new QueryStringDecoder(request.uri()).rawPath())) {
      refusal = Responses.fromError(503, limitMessage);
      return;
    }
    if (!readsState(request)) {
      return;
    }
    try {
      refusal = stateEndpoint.collectQuery(request, batch);
    } catch (RuntimeException e) {
      refusal = Responses.from(HttpRouter.describeFailure(e));
    }
    if (refusal == null) {
      query = batch.getQuery(batch.getSize() - 1);
    }
  }

  @Override
  protected boolean answerRequests(QueryBatch batch, long waitStartNanos) {
    if (requests.isEmpty()) {
      return false;
    }
    if (query != null
        && !EventStream.isRequested(requests.element())
        && !tryExecuteQuery(query, waitStartNanos)) {
      return true;
    }
    FullHttpRequest request = takeRequest();
    try {
      handleRequest(request);
    } catch (RuntimeException e) {
      sendResponse(request, Responses.from(HttpRouter.describeFailure(e)));
    } finally {
      request.release();
    }
    return !requests.isEmpty();
  }

  @Override
  protected void startDeferredReply(Query query, DeferredResult result) {
    FullHttpRequest request = takeRequest();
    try {
      sendResponse(
          request,
          result.isAnswer()
              ? Responses.createJsonHead(
                  StateEndpoint.getAnswerStatus(result), result.getEnvelopeLength())
              : stateEndpoint.createNonAnswer(result, request.uri()));
    } finally {
      request.release();
    }
  }

  @Override
  protected void writeEnvelopeChunk(byte[] envelope, int offset, int length, boolean isLast) {
    ByteBuf chunk = channel.alloc().ioBuffer(length).writeBytes(envelope, offset, length);
    if (eventStream != null) {
      eventStream.writeData(chunk, isLast);
      return;
    }
    writeResponsePart(isLast ? new DefaultLastHttpContent(chunk) : new DefaultHttpContent(chunk));
  }

  @Override
  protected void flushReplies() {
    channel.flush();
  }

  @Override
  protected int getInputSize() {
    return requests.size();
  }

  @Override
  protected boolean hasBacklog() {
    return requests.size() > 1;
  }

  private FullHttpRequest takeRequest() {
    meter.removeRequest(requests.element());
    return requests.remove();
  }

  private void recordValidToken(HttpRequest request) {
    ConnectionSlot slot = ConnectionSlot.getSlot(channel);
    if (!slot.isAuthenticated() && policy.getPermission(request.headers()) != Permission.NONE) {
      slot.recordAuthentication();
    }
  }

  private static boolean readsState(HttpRequest request) {
    return request.decoderResult().isSuccess()
        && !request.method().equals(HttpMethod.OPTIONS)
        && request.uri().startsWith(StateEndpoint.PATH_PREFIX);
  }

  private void handleRequest(FullHttpRequest request) {
    recordRequest();
    if (query != null && EventStream.isRequested(request)) {
      startEventStream(request, query);
    } else if (query != null) {
      sendResponse(request, createQueryResponse(request.uri()));
    } else if (refusal != null) {
      sendResponse(request, refusal);
    } else if (request.decoderResult().isFailure()) {
      sendResponse(request, describeMalformedRequest(request.decoderResult().cause()));
    } else if (request.method().equals(HttpMethod.OPTIONS)) {
      sendResponse(
          request, Responses.from(router.answerPreflight(request, isCorsEnabled(request))));
    } else {
      awaitResult(
          router.routeRequest(
              request, RequestTargets.createDecoder(request, UTF_8), isCorsEnabled(request)),
          response -> sendResponse(request, Responses.from(response)));
    }
  }

  private void startEventStream(HttpRequest request, Query target) {
    var stream = new EventStream(channel, this::closeAfterReplies);
    QueryResult result =
        subscriptions.createSubscriber(channel, this, stream).subscribe("", target);
    if (result != null
        && (result.getOutcome() == Outcome.INVALID || result.getOutcome() == Outcome.REDIRECTED)) {
      HttpUtil.setKeepAlive(request, false); // A connection has at most one subscriber.
      sendResponse(request, stateEndpoint.createNonAnswer(result, request.uri()));
      return;
    }
    eventStream = stream;
    ConnectionSlot.getSlot(channel).bindToken(AccessPolicy.getToken(request.headers()));
    while (!requests.isEmpty()) {
      takeRequest().release();
    }
    sendResponse(request, EventStream.createHead());
    stream.startBody();
    if (result != null) {
      stream.endStream(result.getErrorMessage()); // EventSource would not retry after status 503.
    }
  }

  private FullHttpResponse createQueryResponse(String uri) {
    QueryExecutor executor = getExecutor();
    if (!executor.isAnswer()) {
      return stateEndpoint.createNonAnswer(executor, uri);
    }
    AnswerEncoder envelope = executor.getEnvelope();
    ByteBuf body = channel.alloc().ioBuffer(envelope.getLength());
    envelope.writeTo(body);
    return Responses.fromJson(StateEndpoint.getAnswerStatus(executor), body);
  }

  private void sendResponse(HttpRequest request, HttpResponse response) {
    String allowedOrigin = router.getAllowedOrigin(request, isCorsEnabled(request));
    if (allowedOrigin != null) {
      response
          .headers()
          .set("Access-Control-Allow-Origin", allowedOrigin)
          .set("Access-Control-Expose-Headers", "ETag, Retry-After")
          .set("Vary", "Origin");
    }
    boolean canParseNextRequest =
        request.decoderResult().isSuccess()
            || request.decoderResult().cause() instanceof TooLongHttpContentException;
    boolean keepAlive =
        limitMessage == null
            && eventStream == null
            && canParseNextRequest
            && HttpUtil.isKeepAlive(request);
    HttpUtil.setKeepAlive(response.headers(), request.protocolVersion(), keepAlive);
    if (!keepAlive) {
      HttpUtil.setKeepAlive(response, false);
    }
    isLastResponse = !keepAlive;
    writeResponsePart(response);
  }

  private void writeResponsePart(HttpObject part) {
    var _ = channel.write(part).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    if (part instanceof LastHttpContent) {
      unfinishedResponseCount--;
      if (isLastResponse) {
        closeAfterReplies();
      }
      sendContinueIfDue();
    }
  }

  private void requestContinue() {
    isContinueExpected = true;
    sendContinueIfDue();
  }

  /** An interim response must follow the responses to all earlier requests. */
  private void sendContinueIfDue() {
    if (isContinueExpected && unfinishedResponseCount == 0 && !isClosing()) {
      isContinueExpected = false;
      var _ =
          channel
              .writeAndFlush(
                  new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE))
              .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }
  }

  /** Only state and locations can be opened to other origins. */
  private static boolean isCorsEnabled(HttpRequest request) {
    return request.uri().startsWith(StateEndpoint.PATH_PREFIX)
        || StandardRoutes.isLocationsTarget(request.uri());
  }

  private FullHttpResponse describeMalformedRequest(Throwable cause) {
    return switch (cause) {
      case TooLongHttpLineException _ ->
          Responses.fromError(
              414, "The request line exceeds the limit of " + MAX_REQUEST_LINE_BYTES + " bytes.");
      case TooLongHttpHeaderException _ ->
          Responses.fromError(
              431,
              "The headers exceed the limit of %d bytes or %d lines."
                  .formatted(MAX_HEADER_BYTES, RequestMeter.MAX_HEADER_COUNT));
      case TooLongHttpContentException _ ->
          Responses.fromError(
              413, "The body exceeds the limit of " + router.getMaxBodyBytes() + " bytes.");
      default ->
          Responses.fromError(
              400, "The request is not valid HTTP/1.1. RESP is served on the previous port.");
    };
  }
}
