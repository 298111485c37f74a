package io.keyflow.client.router;

import io.keyflow.routing.Endpoint;
import io.keyflow.routing.LocationTable;
import io.keyflow.routing.NodeStatus;
import io.keyflow.routing.WorkerLocation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Watches two random workers permanently, on different hosts if possible. At least one survives the
 * loss of a machine and pushes the new epoch as it starts, whether or not the client has reads
 * waiting. Between status changes the watches cost no message.
 */
final class EpochWatches {
  private static final int WATCH_COUNT = 2;

  private final RouterEnvironment environment;
  private final TableFetcher fetcher;
  private final List<Watch> watches = new ArrayList<>(WATCH_COUNT);
  private boolean hasStarted;

  EpochWatches(RouterEnvironment environment, TableFetcher fetcher) {
    this.environment = environment;
    this.fetcher = fetcher;
  }

  /** Starts the watches that have not started yet or have failed. */
  void addMissingWatches(LocationTable table) {
    hasStarted = true;
    while (hasMissingWatch(table)) {
      Endpoint worker = selectWorker(table.getWorkers());
      if (worker == null) {
        return;
      }
      var watch = new Watch(worker);
      watches.add(watch);
      watch.subscribe();
    }
  }

  boolean hasMissingWatch(LocationTable table) {
    return watches.size() < Math.min(WATCH_COUNT, table.getWorkers().size());
  }

  /** Replaces the watches of workers that have left. */
  void onTableChanged(LocationTable table) {
    for (Watch watch : List.copyOf(watches)) {
      if (table.hasWorkerAt(watch.worker)) {
        watch.fetchReportedTable(); // It may have reported an epoch during the fetch of this one.
      } else {
        watch.cancel();
      }
    }
    if (hasStarted) {
      addMissingWatches(table);
    }
  }

  void stop() {
    hasStarted = false;
    List.copyOf(watches).forEach(Watch::cancel);
  }

  private @Nullable Endpoint selectWorker(List<WorkerLocation> workers) {
    Endpoint watched = watches.isEmpty() ? null : watches.get(0).worker;
    int startIndex = environment.random().nextInt(workers.size());
    Endpoint onSameHost = null;
    for (int offset = 0; offset < workers.size(); offset++) {
      Endpoint candidate = workers.get((startIndex + offset) % workers.size()).respAddress();
      if (watched == null || !candidate.host().equals(watched.host())) {
        return candidate;
      }
      if (onSameHost == null && !candidate.equals(watched)) {
        onSameHost = candidate;
      }
    }
    return onSameHost;
  }

  private final class Watch implements QueryTransport.StatusListener {
    private final Endpoint worker;
    private Cancellable subscription = Cancellable.NONE;
    private NodeStatus status = NodeStatus.ISOLATED;

    Watch(Endpoint worker) {
      this.worker = worker;
    }

    @Override
    public void onStatus(NodeStatus newStatus) {
      if (watches.contains(this)) {
        status = newStatus;
        fetchReportedTable();
      }
    }

    @Override
    public void onStatusChanged(NodeStatus newStatus) {
      onStatus(newStatus);
      if (watches.contains(this)) {
        subscribe();
      }
    }

    @Override
    public void onFailure(String cause, boolean retryable) {
      watches.remove(this);
    }

    void subscribe() {
      subscription = environment.transport().watchStatus(worker, this);
    }

    void fetchReportedTable() {
      if (status.hasTable()) {
        fetcher.fetchIfNewer(worker, status.clusterId(), status.epoch());
      }
    }

    void cancel() {
      subscription.cancel();
      watches.remove(this);
    }
  }
}
