package io.keyflow.query.execution;

/**
 * The reads that one connection executes without a request, in order. The lease has been confirmed
 * for each of them (L11). Confined to the connection's event loop.
 */
public interface PushQueue {
  int getPushCount();

  /** Adds the queries of up to {@code maxCount} pushes, which stay in the queue. */
  void collectQueries(QueryBatch batch, int maxCount);

  /** Removes the first push. One of the next two methods receives its result. */
  void takePush();

  void writePush(QueryExecutor result);

  /** Writes a push up to its envelope, and returns whether the envelope must follow. */
  boolean startDeferredPush(DeferredResult result);
}
