package io.keyflow.coordinator.admin;

import io.keyflow.coordinator.Coordinator;
import io.keyflow.coordinator.status.ClusterHistory;
import io.keyflow.http.ApiRequest;
import io.keyflow.http.HttpRoute;
import java.util.concurrent.CompletableFuture;

/** The route of the history. It has hot keys, so it needs the permission of a read. */
public record HistoryApi(Coordinator coordinator) {
  public HttpRoute createRoute(LeaderRoutes routes) {
    return routes.createGetRoute(
        "/v1/history",
        request -> CompletableFuture.completedFuture(request).thenCompose(this::getHistory));
  }

  private CompletableFuture<ClusterHistory> getHistory(ApiRequest request) {
    return coordinator.getHistory(
        parseTime(request, "since_ms", Long.MIN_VALUE),
        parseTime(request, "until_ms", Long.MAX_VALUE));
  }

  private static long parseTime(ApiRequest request, String parameter, long defaultMillis) {
    String text = request.queryParameters().get(parameter);
    try {
      return text == null ? defaultMillis : Long.parseLong(text);
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(
          "%s is '%s', expected milliseconds since the Unix epoch".formatted(parameter, text), e);
    }
  }
}
