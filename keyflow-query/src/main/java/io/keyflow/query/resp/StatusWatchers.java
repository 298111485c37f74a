package io.keyflow.query.resp;

import io.keyflow.query.execution.LocationService;
import io.keyflow.routing.Endpoint;
import io.keyflow.routing.NodeStatus;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * The connections that wait for the node's next status change. Each is notified once, so a change
 * costs one message per waiting client and none for other clients.
 *
 * <p>Thread ownership: confined to one event loop.
 */
final class StatusWatchers {
  /**
   * A lease expires without an event (invariant L4), so its renewal need not be reported as a
   * change. The status is therefore also polled while clients wait for an unready node.
   */
  private static final long POLL_INTERVAL_MILLIS = 20;

  /** Receives one status change. */
  interface Watcher {
    void onStatusChanged(NodeStatus status);
  }

  private final LocationService locations;
  private final ScheduledExecutorService eventLoop;
  private final Set<Watcher> watchers = new LinkedHashSet<>();

  /** The status that every member of {@code watchers} last received. */
  private NodeStatus reportedStatus = NodeStatus.ISOLATED;

  private List<Endpoint> joiningWorkers = List.of();
  private boolean pollScheduled;

  StatusWatchers(LocationService locations, ScheduledExecutorService eventLoop) {
    this.locations = locations;
    this.eventLoop = eventLoop;
  }

  /** Returns the current status, and notifies {@code watcher} when it next changes. */
  NodeStatus addWatcher(Watcher watcher) {
    publishChange();
    watchers.add(watcher);
    schedulePoll();
    return reportedStatus;
  }

  void removeWatcher(Watcher watcher) {
    watchers.remove(watcher);
  }

  /** Notifies and removes all watchers if the status has changed, or workers have begun to join. */
  void publishChange() {
    NodeStatus status = locations.getStatus();
    List<Endpoint> previousJoiningWorkers = joiningWorkers;
    joiningWorkers = locations.getJoiningWorkers();
    if (!status.equals(reportedStatus)
        || !(joiningWorkers.isEmpty() || joiningWorkers.equals(previousJoiningWorkers))) {
      reportedStatus = status;
      List<Watcher> notified = List.copyOf(watchers);
      watchers.clear();
      notified.forEach(watcher -> watcher.onStatusChanged(status));
    }
  }

  private void schedulePoll() {
    if (!pollScheduled && !watchers.isEmpty() && reportedStatus.state() != NodeStatus.State.READY) {
      pollScheduled = true;
      var _ = eventLoop.schedule(this::pollStatus, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void pollStatus() {
    pollScheduled = false;
    publishChange();
    schedulePoll();
  }
}
