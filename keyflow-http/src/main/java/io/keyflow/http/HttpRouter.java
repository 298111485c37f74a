package io.keyflow.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.keyflow.runtime.Failures;
import io.keyflow.runtime.security.Permission;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds and authorizes a request's route, and runs its handler off the event loop. Immutable. */
public final class HttpRouter {
  private static final Logger LOG = LoggerFactory.getLogger(HttpRouter.class);
  private static final Set<String> CREDENTIAL_HEADERS =
      Set.of("authorization", "proxy-authorization", "cookie");

  private final List<RouteQueue> queues;
  private final AccessPolicy policy;
  private final int maxBodyBytes;
  private final Predicate<String> isProbePath;

  /** The handlers of raw paths that match {@code isProbePath} run on the calling thread. */
  public HttpRouter(
      List<HttpRoute> routes,
      AccessPolicy policy,
      Executor handlerExecutor,
      Predicate<String> isProbePath) {
    this.queues = routes.stream().map(route -> new RouteQueue(route, handlerExecutor)).toList();
    this.policy = policy;
    this.maxBodyBytes =
        routes.stream()
            .mapToInt(HttpRoute::maxBodyBytes)
            .reduce(HttpRoute.DEFAULT_MAX_BODY_BYTES, Math::max);
    this.isProbePath = isProbePath;
  }

  public int getMaxBodyBytes() {
    return maxBodyBytes;
  }

  public AccessPolicy getPolicy() {
    return policy;
  }

  /** Returns a future that never fails. Does not retain {@code request}. */
  public CompletableFuture<ApiResponse> routeRequest(
      FullHttpRequest request, QueryStringDecoder target, boolean corsEnabled) {
    String method = request.method().equals(HttpMethod.HEAD) ? "GET" : request.method().name();
    String[] segments = target.rawPath().split("/", -1);
    Set<String> allowedMethods = new TreeSet<>();
    for (RouteQueue queue : queues) {
      HttpRoute route = queue.getRoute();
      Map<String, String> pathParameters = matchPath(route.pathTemplate(), segments);
      if (pathParameters == null) {
        continue;
      }
      if (route.method().equals(method)) {
        ApiResponse refusal =
            policy.checkRequest(
                request.headers(), route.permission(), corsEnabled, listsOrigin(route, request));
        if (refusal != null) {
          return completedFuture(refusal);
        }
        ApiRequest copy = copyRequest(request, target, pathParameters);
        // A probe does not wait behind other handlers.
        return isProbePath.test(target.rawPath())
            ? route.handler().handle(copy).toCompletableFuture()
            : queue.submitRequest(copy);
      }
      allowedMethods.add(route.method());
    }
    String allowed = String.join(", ", allowedMethods);
    return completedFuture(
        allowedMethods.isEmpty()
            ? ApiResponse.ofError(
                404,
                "This node has no such path. See /openapi.json; only coordinators serve the admin API.")
            : ApiResponse.ofError(405, "This path accepts only " + allowed + ".")
                .withHeader("Allow", allowed));
  }

  /** Answers an OPTIONS request. */
  public ApiResponse answerPreflight(HttpRequest request, boolean corsEnabled) {
    ApiResponse refusal =
        policy.checkRequest(
            request.headers(), Permission.NONE, corsEnabled, hasRouteForOrigin(request));
    return refusal != null
        ? refusal
        : ApiResponse.ofJson(204, new byte[0])
            .withHeader("Access-Control-Allow-Methods", "GET")
            .withHeader("Access-Control-Allow-Headers", "Authorization, If-None-Match")
            .withHeader("Access-Control-Max-Age", "600");
  }

  /** Returns the value of {@code Access-Control-Allow-Origin} for a request, if it gets one. */
  public @Nullable String getAllowedOrigin(HttpRequest request, boolean corsEnabled) {
    if (corsEnabled) {
      return policy.getAllowedOrigin(request.headers());
    }
    return hasRouteForOrigin(request) ? request.headers().get(HttpHeaderNames.ORIGIN) : null;
  }

  /** Returns status 400 for an {@link IllegalArgumentException}, and otherwise 500. */
  public static ApiResponse describeFailure(Throwable failure) {
    Throwable cause = Failures.unwrapFailure(failure);
    String message = Objects.requireNonNullElse(cause.getMessage(), cause.toString());
    if (cause instanceof IllegalArgumentException) {
      return ApiResponse.ofError(400, message);
    }
    LOG.warn("An HTTP handler failed", cause);
    return ApiResponse.ofError(500, message);
  }

  private boolean hasRouteForOrigin(HttpRequest request) {
    String path = new QueryStringDecoder(request.uri()).rawPath();
    return queues.stream()
        .map(RouteQueue::getRoute)
        .anyMatch(route -> route.pathTemplate().equals(path) && listsOrigin(route, request));
  }

  private static boolean listsOrigin(HttpRoute route, HttpRequest request) {
    return route.allowsOrigin().test(request.headers().get(HttpHeaderNames.ORIGIN, ""));
  }

  private static @Nullable Map<String, String> matchPath(String pathTemplate, String[] segments) {
    String[] patterns = pathTemplate.split("/", -1);
    if (patterns.length != segments.length) {
      return null;
    }
    Map<String, String> parameters = new HashMap<>();
    for (int index = 0; index < patterns.length; index++) {
      String pattern = patterns[index];
      if (pattern.startsWith("{")) {
        parameters.put(
            pattern.substring(1, pattern.length() - 1),
            new QueryStringDecoder(segments[index]).path());
      } else if (!pattern.equals(segments[index])) {
        return null;
      }
    }
    return Map.copyOf(parameters);
  }

  private ApiRequest copyRequest(
      FullHttpRequest request, QueryStringDecoder target, Map<String, String> pathParameters) {
    Map<String, String> queryParameters = new HashMap<>();
    target.parameters().forEach((name, values) -> queryParameters.put(name, values.getFirst()));
    Map<String, String> headers = new HashMap<>();
    request
        .headers()
        .forEach(
            header -> headers.put(header.getKey().toLowerCase(Locale.ROOT), header.getValue()));
    headers.keySet().removeAll(CREDENTIAL_HEADERS);
    return new ApiRequest(
        policy.getScheme(),
        request.uri(),
        pathParameters,
        Map.copyOf(queryParameters),
        Map.copyOf(headers),
        request.content().toString(UTF_8),
        policy.getPermission(request.headers()));
  }
}
