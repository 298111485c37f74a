package io.keyflow.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Bounds the memory and the threads of one route's requests, also after their clients have
 * disconnected. Each route has its own queue, so a slow or overloaded route delays no other.
 * Thread-safe.
 */
final class RouteQueue {
  private static final long MAX_PENDING_BYTES = 4 << 20;

  /** A GET can hold a thread and a large result. A POST starts a change or waits for one. */
  private static final int MAX_RUNNING_GET_COUNT = 4;

  private record PendingRequest(
      ApiRequest request, long sizeBytes, CompletableFuture<ApiResponse> response) {}

  private final HttpRoute route;
  private final Executor handlerExecutor;
  private final int maxRunningCount;
  private final Queue<PendingRequest> waitingRequests = new ArrayDeque<>();
  private int runningCount;
  private long pendingBytes;

  RouteQueue(HttpRoute route, Executor handlerExecutor) {
    this.route = route;
    this.handlerExecutor = handlerExecutor;
    maxRunningCount = route.method().equals("GET") ? MAX_RUNNING_GET_COUNT : Integer.MAX_VALUE;
  }

  HttpRoute getRoute() {
    return route;
  }

  /** Returns the handler's response, or status 503 if the queue is full. Never fails. */
  CompletableFuture<ApiResponse> submitRequest(ApiRequest request) {
    var pending =
        new PendingRequest(request, RequestSizes.estimateBytes(request), new CompletableFuture<>());
    synchronized (this) {
      if (pendingBytes + pending.sizeBytes() > MAX_PENDING_BYTES) {
        return completedFuture(
            ApiResponse.ofError(
                503,
                "Too many requests for %s are in progress. Retry with backoff."
                    .formatted(route.pathTemplate())));
      }
      pendingBytes += pending.sizeBytes();
      if (runningCount == maxRunningCount) {
        waitingRequests.add(pending);
        return pending.response();
      }
      runningCount++;
    }
    startRequest(pending);
    return pending.response();
  }

  private void startRequest(PendingRequest pending) {
    var _ =
        completedFuture(pending.request())
            .thenComposeAsync(route.handler()::handle, handlerExecutor)
            .exceptionally(HttpRouter::describeFailure)
            .thenAccept(response -> finishRequest(pending, response));
  }

  private void finishRequest(PendingRequest finished, ApiResponse response) {
    PendingRequest next;
    synchronized (this) {
      pendingBytes -= finished.sizeBytes();
      next = waitingRequests.poll();
      if (next == null) {
        runningCount--;
      }
    }
    finished.response().complete(response);
    if (next != null) {
      handlerExecutor.execute(() -> startRequest(next));
    }
  }
}
