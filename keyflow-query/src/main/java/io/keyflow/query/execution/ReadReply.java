package io.keyflow.query.execution;

/**
 * The result of a query that has left its connection's turn.
 *
 * @param releaseAction must run once, when the reply has been sent or discarded
 */
record ReadReply(Query query, DeferredResult result, Runnable releaseAction) {
  /** Requires that {@code read} has its result. */
  static ReadReply ofPooledRead(PooledRead read, ReadPool pool) {
    return new ReadReply(read.query, read.result.resultNow(), () -> pool.releaseReply(read));
  }
}
