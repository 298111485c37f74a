package io.keyflow.query.http;

import io.keyflow.protocol.security.Permission;
import io.keyflow.query.execution.QueryExecutor;
import io.keyflow.query.limits.ConnectionFailures;
import io.keyflow.routing.KeyGroups;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Answers one connection's HTTP requests, one at a time and in order. The socket is not read while
 * a handler runs or the client does not read its responses.
 *
 * <p>Thread ownership: confined to the channel's event loop.
 */
public final class HttpConnection extends ChannelInboundHandlerAdapter {
  /** Admits the longest key with every byte percent-encoded. */
  private static final int MAX_REQUEST_LINE_BYTES = 3 * KeyGroups.MAX_KEY_BYTES + 1024;

  private static final int MAX_HEADER_BYTES = 32 * 1024;
  private static final int MAX_BODY_BYTES = 64 * 1024;

  /**
   * Reached only when epoll delivers a whole socket buffer, after the client shut down its output.
   */
  private static final int MAX_QUEUED_REQUESTS = 4_096;

  private final HttpRouter router;
  private final AccessPolicy policy;
  private final StateEndpoint stateEndpoint;
  private final Queue<FullHttpRequest> requests = new ArrayDeque<>(2);
  private boolean processing;
  private boolean awaitingHandler;
  private boolean inputShutDown;
  private boolean closing;

  private HttpConnection(HttpRouter router, QueryExecutor executor) {
    this.router = router;
    this.policy = router.getPolicy();
    this.stateEndpoint = new StateEndpoint(executor, policy);
  }

  /** Serves HTTP on {@code channel} until it sends no complete request for {@code idleTimeout}. */
  public static void attachTo(
      Channel channel, HttpRouter router, QueryExecutor executor, Duration idleTimeout) {
    channel
        .pipeline()
        .addLast(
            new HttpServerCodec(
                new HttpDecoderConfig()
                    .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
                    .setMaxHeaderSize(MAX_HEADER_BYTES)),
            new HttpObjectAggregator(MAX_BODY_BYTES, true),
            new IdleStateHandler(0, 0, idleTimeout.toNanos(), TimeUnit.NANOSECONDS),
            new HttpConnection(router, executor));
  }

  /** Returns the response for a connection that is refused because of {@code reason}, in ASCII. */
  public static String formatRefusal(String reason) {
    String body = "{\"error\":\"" + reason + "\"}";
    return String.join(
        "\r\n",
        "HTTP/1.1 503 Service Unavailable",
        "Retry-After: 1",
        "Connection: close",
        "Content-Type: application/json",
        "Content-Length: " + body.length(),
        "",
        body);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    requests.add((FullHttpRequest) message);
    if (requests.size() > MAX_QUEUED_REQUESTS) {
      closing = true;
      var _ = context.close();
    }
    processRequests(context);
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    processRequests(context);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent && !awaitingHandler) {
      var _ = context.close();
    } else if (event instanceof ChannelInputShutdownEvent) {
      inputShutDown = true;
      processRequests(context);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closing = true;
    ConnectionFailures.closeAfterFailure(context, cause);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    requests.forEach(FullHttpRequest::release);
    requests.clear();
  }

  private void processRequests(ChannelHandlerContext context) {
    // A flush can change writability, which calls this method again.
    if (processing) {
      return;
    }
    processing = true;
    while (canRespond(context) && !requests.isEmpty()) {
      FullHttpRequest request = requests.remove();
      try {
        handleRequest(context, request);
      } catch (RuntimeException e) {
        sendResponse(context, request, Responses.from(HttpRouter.describeFailure(e)));
      } finally {
        request.release();
      }
    }
    processing = false;
    if (inputShutDown && canRespond(context)) {
      closing = true;
      var _ = context.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    }
    if (!inputShutDown) {
      context.channel().config().setAutoRead(canRespond(context));
    }
  }

  private boolean canRespond(ChannelHandlerContext context) {
    return !awaitingHandler && !closing && context.channel().isWritable();
  }

  private void handleRequest(ChannelHandlerContext context, FullHttpRequest request) {
    var target = new QueryStringDecoder(request.uri());
    if (request.decoderResult().isFailure()) {
      sendResponse(context, request, describeMalformedRequest(request.decoderResult().cause()));
    } else if (request.method().equals(HttpMethod.OPTIONS)) {
      sendResponse(context, request, Responses.from(answerPreflight(request)));
    } else if (request.uri().startsWith(StateEndpoint.PATH_PREFIX)) {
      sendResponse(
          context,
          request,
          stateEndpoint.handleRequest(request, target.rawPath(), context.alloc()));
    } else {
      var pendingResponse = router.routeRequest(request, target, isCorsEnabled(request));
      awaitingHandler = true;
      var _ =
          pendingResponse
              .thenAcceptAsync(
                  response -> {
                    sendResponse(context, request, Responses.from(response));
                    awaitingHandler = false;
                    processRequests(context);
                  },
                  context.executor())
              .whenComplete(
                  (_, failure) -> {
                    if (failure != null && context.channel().isOpen()) {
                      ConnectionFailures.closeAfterFailure(context, failure);
                    }
                  });
    }
  }

  private ApiResponse answerPreflight(HttpRequest request) {
    ApiResponse refusal =
        policy.checkRequest(request.headers(), Permission.NONE, isCorsEnabled(request));
    return refusal != null
        ? refusal
        : ApiResponse.ofJson(204, new byte[0])
            .withHeader("Access-Control-Allow-Methods", "GET")
            .withHeader("Access-Control-Allow-Headers", "Authorization, If-None-Match")
            .withHeader("Access-Control-Max-Age", "600");
  }

  private void sendResponse(
      ChannelHandlerContext context, HttpRequest request, FullHttpResponse response) {
    String allowedOrigin = policy.getAllowedOrigin(request.headers());
    if (allowedOrigin != null && isCorsEnabled(request)) {
      response
          .headers()
          .set("Access-Control-Allow-Origin", allowedOrigin)
          .set("Access-Control-Expose-Headers", "ETag, Retry-After")
          .set("Vary", "Origin");
    }
    closing = request.decoderResult().isFailure() || !HttpUtil.isKeepAlive(request);
    HttpUtil.setKeepAlive(response.headers(), request.protocolVersion(), !closing);
    if (closing) {
      HttpUtil.setKeepAlive(response, false);
    }
    var _ =
        context
            .writeAndFlush(response)
            .addListener(
                closing ? ChannelFutureListener.CLOSE : ChannelFutureListener.CLOSE_ON_FAILURE);
  }

  /** Only state and locations can be opened to other origins. */
  private static boolean isCorsEnabled(HttpRequest request) {
    return request.uri().startsWith(StateEndpoint.PATH_PREFIX)
        || StandardRoutes.isLocationsTarget(request.uri());
  }

  private static FullHttpResponse describeMalformedRequest(Throwable cause) {
    return switch (cause) {
      case TooLongHttpLineException _ ->
          Responses.fromError(
              414, "The request line exceeds the limit of " + MAX_REQUEST_LINE_BYTES + " bytes.");
      case TooLongHttpHeaderException _ ->
          Responses.fromError(
              431, "The headers exceed the limit of " + MAX_HEADER_BYTES + " bytes.");
      default ->
          Responses.fromError(
              400, "The request is not valid HTTP/1.1. RESP is served on the previous port.");
    };
  }
}
