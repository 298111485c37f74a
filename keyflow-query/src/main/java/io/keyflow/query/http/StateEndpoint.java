package io.keyflow.query.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.keyflow.http.AccessPolicy;
import io.keyflow.http.ApiResponse;
import io.keyflow.http.Responses;
import io.keyflow.query.execution.Outcome;
import io.keyflow.query.execution.Query;
import io.keyflow.query.execution.QueryBatch;
import io.keyflow.query.execution.QueryExecutor;
import io.keyflow.query.execution.QueryResult;
import io.keyflow.runtime.security.Permission;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Parses {@code GET /v1/state/{view}/{key}} and builds its responses. */
final class StateEndpoint {
  static final String PATH_PREFIX = "/v1/state/";

  private final QueryExecutor eventLoopExecutor;
  private final AccessPolicy policy;

  StateEndpoint(QueryExecutor eventLoopExecutor, AccessPolicy policy) {
    this.eventLoopExecutor = eventLoopExecutor;
    this.policy = policy;
  }

  /** Adds the query of {@code request} to {@code batch} and returns null, or returns a refusal. */
  @Nullable FullHttpResponse collectQuery(HttpRequest request, QueryBatch batch) {
    if (!request.method().equals(HttpMethod.GET) && !request.method().equals(HttpMethod.HEAD)) {
      return Responses.from(
          ApiResponse.ofError(405, "State is read-only. Use GET.").withHeader("Allow", "GET"));
    }
    ApiResponse refusal = policy.checkRequest(request.headers(), Permission.READ, true);
    if (refusal != null) {
      return Responses.from(refusal);
    }
    var target = RequestTargets.createDecoder(request, ISO_8859_1);
    String rawPath = target.rawPath();
    int separatorIndex = rawPath.indexOf('/', PATH_PREFIX.length());
    Map<String, List<String>> parameters = new LinkedHashMap<>(target.parameters());
    List<String> keys = parameters.remove("key");
    ByteBuf key;
    if (separatorIndex >= 0) {
      key = decodeBytes(rawPath.substring(separatorIndex + 1));
    } else if (keys != null) {
      // Browsers and proxies remove the segments "." and ".." from a path, also if they are
      // encoded.
      key = Unpooled.wrappedBuffer(keys.getFirst().getBytes(ISO_8859_1));
      separatorIndex = rawPath.length();
    } else {
      return Responses.fromError(
          400,
          "The path has no key. Expected /v1/state/{view}/{key} or /v1/state/{view}?key={key}.");
    }
    ByteBuf view = decodeBytes(rawPath.substring(PATH_PREFIX.length(), separatorIndex));
    Query query = batch.addQuery();
    query.setTarget(QueryExecutor.DEFAULT_VIEW_INDEX, key, 0, key.readableBytes());
    eventLoopExecutor.selectView(query, view, 0, view.readableBytes(), parameters);
    return null;
  }

  /** Returns the status of an answer, whose body is the envelope. */
  static HttpResponseStatus getAnswerStatus(QueryResult result) {
    return result.getOutcome() == Outcome.FOUND
        ? HttpResponseStatus.OK
        : HttpResponseStatus.NOT_FOUND;
  }

  /** Returns the response to the request for {@code uri}, whose query has no answer. */
  FullHttpResponse createNonAnswer(QueryResult result, String uri) {
    return switch (result.getOutcome()) {
      case REDIRECTED ->
          Responses.from(
              ApiResponse.ofRedirect(policy.getScheme(), result.getOwner().httpAddress(), uri));
      case RECOVERING, ISOLATED, OVERLOADED, PENDING ->
          Responses.fromError(503, result.getErrorMessage());
      case INVALID -> Responses.fromError(400, result.getErrorMessage());
      case FAILED -> Responses.fromError(500, result.getErrorMessage());
      case FOUND, ABSENT -> throw new IllegalArgumentException("The query has an answer");
    };
  }

  /** Percent-decodes to bytes, so that invalid UTF-8 is rejected instead of naming another key. */
  private static ByteBuf decodeBytes(String encoded) {
    return Unpooled.wrappedBuffer(
        new QueryStringDecoder(encoded, ISO_8859_1).path().getBytes(ISO_8859_1));
  }
}
