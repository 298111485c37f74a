package io.keyflow.query.execution;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The connections whose next query reads a key group that a handoff is about to give to this node.
 * The previous owner may already redirect here, so a refusal would fail the query of a stock
 * client, and a redirect would loop. Queries also wait here during a short recovery, which saves
 * their retries.
 *
 * <p>All connections share one timeout, which starts with the first of them. If it expires, no
 * query waits until the node's status changes.
 *
 * <p>Thread ownership: confined to one event loop.
 */
final class ArrivalWaiters {
  private final Set<ScheduledConnection> connections = new LinkedHashSet<>();
  private final long timeoutNanos;
  private boolean isTimeoutScheduled;
  private boolean hasTimedOut;

  ArrivalWaiters(long timeoutNanos) {
    this.timeoutNanos = timeoutNanos;
  }

  /** Returns whether no query may wait until the node's status changes. */
  boolean hasTimedOut() {
    return hasTimedOut;
  }

  /** Resumes the query of {@code connection} at the next change of status, or at the timeout. */
  void addConnection(ScheduledConnection connection) {
    connections.add(connection);
    if (!isTimeoutScheduled) {
      isTimeoutScheduled = true;
      var _ =
          connection
              .channel
              .eventLoop()
              .schedule(this::onTimeout, timeoutNanos, TimeUnit.NANOSECONDS);
    }
  }

  void onStatusChanged() {
    hasTimedOut = false;
    resumeQueries();
  }

  private void onTimeout() {
    isTimeoutScheduled = false;
    hasTimedOut = !connections.isEmpty();
    resumeQueries();
  }

  private void resumeQueries() {
    connections.forEach(ScheduledConnection::resumeQuery);
    connections.clear();
  }
}
