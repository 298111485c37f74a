package io.keyflow.client.router;

import io.keyflow.routing.Endpoint;
import io.keyflow.routing.LocationTable;
import io.keyflow.routing.NodeStatus;
import io.keyflow.routing.WorkerLocation;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Watches one responsive node while reads are stalled, so that the client learns of a new attempt
 * as it starts even if it queries only the failed worker.
 *
 * <p>It tries the worker that replied last, then random workers, and the seeds only after {@link
 * #MAX_FAILED_WORKER_COUNT} workers have failed to report a current table.
 */
final class TableDiscovery {
  private static final int MAX_FAILED_WORKER_COUNT = 3;

  /** A watched node must report its status within this time, and is then asked again. */
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private final Seeds seeds;
  private final RouterEnvironment environment;
  private final TableFetcher fetcher;
  private final Consumer<String> rejectionListener;
  private final Backoff backoff;
  private final Set<Endpoint> failedWorkers = new HashSet<>();
  private Set<Endpoint> stalledWorkers = Set.of();
  private int failedSeedCount;
  private int seedIndex;
  private boolean stopRequested;
  private @Nullable Endpoint lastResponder;

  /** Not null while discovery runs. */
  private @Nullable Probe probe;

  private String lastFailure = "no reply";

  /** {@code rejectionListener} receives a seed's non-retryable error before the first table. */
  TableDiscovery(
      Seeds seeds,
      RouterEnvironment environment,
      TableFetcher fetcher,
      Consumer<String> rejectionListener) {
    this.seeds = seeds;
    this.environment = environment;
    this.fetcher = fetcher;
    this.rejectionListener = rejectionListener;
    this.backoff = new Backoff(PROBE_INTERVAL_NANOS, environment.random());
    this.seedIndex = environment.random().nextInt(seeds.getAddresses().size());
  }

  /** Starts discovery unless it is running. Other workers are preferred to the stalled ones. */
  void start(Set<Endpoint> stalledWorkers) {
    this.stalledWorkers = stalledWorkers;
    stopRequested = false;
    if (probe == null) {
      backoff.reset();
      scheduleProbe(selectNextProbe());
    }
  }

  /** Lets the current probe succeed or fail first, so that the next start continues from it. */
  void stopAfterProbe() {
    stopRequested = true;
  }

  boolean isRunning() {
    return probe != null;
  }

  void stop() {
    if (probe != null) {
      probe.timer.cancel();
      probe.subscription.cancel();
      probe = null;
    }
  }

  /** Records a worker that has just replied with a current attempt. */
  void setLastResponder(Endpoint worker) {
    lastResponder = worker;
    if (probe == null && !failedWorkers.isEmpty()) {
      resetFailures();
    }
  }

  String describeDelay() {
    return "none of the seeds %s supplied a location table (%s)"
        .formatted(seeds.getAddresses(), lastFailure);
  }

  private void scheduleProbe(Probe next) {
    stop();
    if (!stopRequested) {
      probe = next;
      next.timer = environment.timers().schedule(backoff.takeDelayNanos(), next::send);
    }
  }

  private Probe selectNextProbe() {
    List<Endpoint> addresses = seeds.getAddresses();
    if (failedSeedCount >= addresses.size()) {
      resetFailures();
    }
    Endpoint worker = failedWorkers.size() < MAX_FAILED_WORKER_COUNT ? selectWorker() : null;
    seedIndex %= addresses.size();
    return worker != null ? new Probe(worker, false) : new Probe(addresses.get(seedIndex), true);
  }

  private @Nullable Endpoint selectWorker() {
    LocationTable table = fetcher.getTable();
    if (table == null) {
      return null;
    }
    if (lastResponder != null
        && !failedWorkers.contains(lastResponder)
        && !stalledWorkers.contains(lastResponder)) {
      return lastResponder;
    }
    List<WorkerLocation> workers = table.getWorkers();
    int startIndex = environment.random().nextInt(workers.size());
    Endpoint stalledCandidate = null;
    for (int offset = 0; offset < workers.size(); offset++) {
      Endpoint candidate = workers.get((startIndex + offset) % workers.size()).respAddress();
      if (!failedWorkers.contains(candidate)) {
        if (!stalledWorkers.contains(candidate)) {
          return candidate;
        }
        stalledCandidate = candidate;
      }
    }
    return stalledCandidate;
  }

  private void resetFailures() {
    failedWorkers.clear();
    failedSeedCount = 0;
  }

  private final class Probe implements QueryTransport.StatusListener {
    private final Endpoint node;
    private final boolean seed;
    private Cancellable timer = Cancellable.NONE;
    private Cancellable subscription = Cancellable.NONE;
    private boolean replied;

    Probe(Endpoint node, boolean seed) {
      this.node = node;
      this.seed = seed;
    }

    void send() {
      timer = environment.timers().schedule(PROBE_INTERVAL_NANOS, this::onIntervalElapsed);
      subscription = environment.transport().watchStatus(node, this);
    }

    @Override
    public void onStatus(NodeStatus status) {
      replied = true;
      if (!status.hasTable()) {
        onFailure("the cluster is starting, or the node cannot reach the leader", true);
        return;
      }
      fetcher.fetchIfNewer(node, status.clusterId(), status.epoch());
      LocationTable table = fetcher.getTable();
      if (!seed
          && table != null
          && (!table.getClusterId().equals(status.clusterId())
              || status.epoch() < table.getEpoch())) {
        onFailure("the node reported the outdated status " + status, true);
      }
    }

    @Override
    public void onStatusChanged(NodeStatus status) {
      onStatus(status);
      if (equals(probe)) {
        subscription = environment.transport().watchStatus(node, this);
      }
    }

    @Override
    public void onFailure(String cause, boolean retryable) {
      lastFailure = node + ": " + cause;
      if (equals(probe)) {
        if (seed) {
          failedSeedCount++;
          seedIndex++;
        } else {
          failedWorkers.add(node);
        }
        scheduleProbe(selectNextProbe());
      }
      if (!retryable && fetcher.getTable() == null) {
        rejectionListener.accept(lastFailure);
      }
    }

    private void onIntervalElapsed() {
      if (replied) {
        backoff.reset();
        scheduleProbe(new Probe(node, seed));
      } else {
        onFailure("no reply", true);
      }
    }
  }
}
