package io.keyflow.query.execution;

import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A query in the {@link ReadPool}, whose lock guards all mutable fields. */
final class PooledRead {
  final Query query;
  final CompletableFuture<DeferredResult> result = new CompletableFuture<>();
  ReadLane lane;
  long waitStartNanos;

  /** Set while a thread runs the read. */
  @Nullable ReadMonitor monitor;

  boolean isStalled;
  boolean isTimedOut;

  /** Whether most of the read's cost so far was a wait for the key's writer. */
  boolean isDelayedByWriter;

  /** The size of the reply, while it counts against the lane's limit. */
  int unsentReplyBytes;

  PooledRead(Query query, ReadLane lane, long waitStartNanos) {
    this.query = query.createCopy();
    this.lane = lane;
    this.waitStartNanos = waitStartNanos;
  }

  boolean hasSameView(PooledRead other) {
    return query.getViewIndex() == other.query.getViewIndex();
  }

  boolean hasSameTarget(PooledRead other) {
    return hasSameView(other) && Arrays.equals(query.getKey(), other.query.getKey());
  }
}
