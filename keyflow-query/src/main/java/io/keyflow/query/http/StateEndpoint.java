package io.keyflow.query.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.keyflow.protocol.security.Permission;
import io.keyflow.query.execution.Envelope;
import io.keyflow.query.execution.QueryExecutor;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;

/** Answers {@code GET /v1/state/{view}/{key}} on the event loop to which it is confined. */
final class StateEndpoint {
  static final String PATH_PREFIX = "/v1/state/";

  private final QueryExecutor executor;
  private final AccessPolicy policy;

  StateEndpoint(QueryExecutor executor, AccessPolicy policy) {
    this.executor = executor;
    this.policy = policy;
  }

  FullHttpResponse handleRequest(HttpRequest request, String rawPath, ByteBufAllocator allocator) {
    if (!request.method().equals(HttpMethod.GET) && !request.method().equals(HttpMethod.HEAD)) {
      return Responses.from(
          ApiResponse.ofError(405, "State is read-only. Use GET.").withHeader("Allow", "GET"));
    }
    ApiResponse refusal = policy.checkRequest(request.headers(), Permission.READ, true);
    if (refusal != null) {
      return Responses.from(refusal);
    }
    int separatorIndex = rawPath.indexOf('/', PATH_PREFIX.length());
    if (separatorIndex < 0) {
      return Responses.fromError(400, "The path has no key. Expected /v1/state/{view}/{key}.");
    }
    ByteBuf view = decodeBytes(rawPath.substring(PATH_PREFIX.length(), separatorIndex));
    ByteBuf key = decodeBytes(rawPath.substring(separatorIndex + 1));
    int viewIndex = executor.findView(view, 0, view.readableBytes());
    return switch (executor.executeQuery(viewIndex, key, 0, key.readableBytes())) {
      case FOUND -> createAnswer(HttpResponseStatus.OK, allocator);
      case ABSENT -> createAnswer(HttpResponseStatus.NOT_FOUND, allocator);
      case REDIRECTED ->
          Responses.from(
              ApiResponse.ofRedirect(
                  policy.getScheme(), executor.getOwner().httpAddress(), request.uri()));
      case RECOVERING, ISOLATED, OVERLOADED -> Responses.fromError(503, executor.getErrorMessage());
      case INVALID -> Responses.fromError(400, executor.getErrorMessage());
      case FAILED -> Responses.fromError(500, executor.getErrorMessage());
    };
  }

  private FullHttpResponse createAnswer(HttpResponseStatus status, ByteBufAllocator allocator) {
    Envelope envelope = executor.getEnvelope();
    ByteBuf body = allocator.ioBuffer(envelope.getLength());
    envelope.writeTo(body);
    return Responses.fromJson(status, body);
  }

  /** Percent-decodes to bytes, so that invalid UTF-8 is rejected instead of naming another key. */
  private static ByteBuf decodeBytes(String encoded) {
    return Unpooled.wrappedBuffer(
        new QueryStringDecoder(encoded, ISO_8859_1).path().getBytes(ISO_8859_1));
  }
}
