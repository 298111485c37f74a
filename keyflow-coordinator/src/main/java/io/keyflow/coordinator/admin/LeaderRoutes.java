package io.keyflow.coordinator.admin;

import io.keyflow.coordinator.operation.OperationException;
import io.keyflow.http.ApiRequest;
import io.keyflow.http.ApiResponse;
import io.keyflow.http.HttpRoute;
import io.keyflow.runtime.Failures;
import io.keyflow.runtime.security.Permission;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** Creates JSON routes that the leader answers and that the other coordinators redirect to it. */
public final class LeaderRoutes {
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .build();

  /** Starts the work of a request. The result becomes the response body. */
  @FunctionalInterface
  interface Action {
    CompletableFuture<?> startAction(ApiRequest request);
  }

  private final LeaderLocator locator;
  private final Executor renderExecutor;

  /**
   * Creates the route factory.
   *
   * @param renderExecutor serializes results, to keep that work off the control thread
   */
  public LeaderRoutes(LeaderLocator locator, Executor renderExecutor) {
    this.locator = locator;
    this.renderExecutor = renderExecutor;
  }

  static <T> T parseBody(ApiRequest request, Class<T> type) {
    try {
      T body = JSON.readValue(request.body(), type);
      if (body == null) {
        throw new IllegalArgumentException("The request body is null, expected a JSON object");
      }
      return body;
    } catch (JacksonException e) {
      String cause =
          e.getCause() instanceof IllegalArgumentException invalidValue
              ? invalidValue.getMessage()
              : e.getOriginalMessage();
      throw new IllegalArgumentException("Invalid request body: " + cause, e);
    }
  }

  /** Returns the route that every coordinator answers with the leader's name and address. */
  HttpRoute createLeaderRoute(String path) {
    return createGetRoute(
        path,
        _ ->
            CompletableFuture.completedFuture(locator.findLeader())
                .thenApply(
                    leader ->
                        leader.orElseThrow(
                            () ->
                                new OperationException(
                                    OperationException.Reason.NOT_LEADER, "No leader is known"))));
  }

  HttpRoute createGetRoute(String path, Action action) {
    return createGetRoute(path, Permission.READ, action);
  }

  HttpRoute createGetRoute(String path, Permission permission, Action action) {
    return HttpRoute.get(path, permission, request -> handleRequest(request, action));
  }

  HttpRoute createPostRoute(String path, Action action) {
    return HttpRoute.post(path, Permission.ADMIN, request -> handleRequest(request, action));
  }

  private CompletableFuture<ApiResponse> handleRequest(ApiRequest request, Action action) {
    return action
        .startAction(request)
        .handleAsync(
            (result, failure) ->
                failure == null
                    ? ApiResponse.ofJson(200, JSON.writeValueAsBytes(result))
                    : convertFailure(request, failure),
            renderExecutor);
  }

  private ApiResponse convertFailure(ApiRequest request, Throwable failure) {
    Throwable cause = Failures.unwrapFailure(failure);
    if (cause instanceof IllegalArgumentException) {
      return ApiResponse.ofError(400, String.valueOf(cause.getMessage()));
    }
    if (!(cause instanceof OperationException refusal)) {
      return ApiResponse.ofError(500, String.valueOf(cause));
    }
    return switch (refusal.getReason()) {
      case NOT_LEADER -> locator.redirectToLeader(request);
      case NOT_FOUND -> ApiResponse.ofError(404, String.valueOf(refusal.getMessage()));
      case REJECTED -> ApiResponse.ofError(409, String.valueOf(refusal.getMessage()));
    };
  }
}
