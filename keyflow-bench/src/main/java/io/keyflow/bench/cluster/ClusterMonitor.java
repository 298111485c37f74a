package io.keyflow.bench.cluster;

import io.keyflow.bench.load.LoadClock;
import io.keyflow.bench.report.ClusterRecord;
import io.keyflow.cli.CommandException;
import io.keyflow.coordinator.status.CheckpointStatus;
import io.keyflow.coordinator.status.ClusterStatus;
import io.keyflow.coordinator.status.RecoveryTimeline;
import io.keyflow.coordinator.status.WorkerStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls the admin API once a second, because a leader keeps only a short history and loses its
 * timings when it fails. Thread-safe.
 */
public final class ClusterMonitor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterMonitor.class);

  private final AdminView admin;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("cluster-monitor").daemon().factory());
  private final List<ClusterRecord.Sample> samples = new ArrayList<>();
  private final Map<Long, CheckpointStatus> checkpoints = new TreeMap<>();
  private final Map<Long, RecoveryTimeline> recoveries = new TreeMap<>();

  public ClusterMonitor(AdminView admin) {
    this.admin = admin;
    var _ = executor.scheduleWithFixedDelay(this::pollCluster, 0, 1, TimeUnit.SECONDS);
  }

  public synchronized ClusterRecord createRecord() {
    pollCluster();
    return new ClusterRecord(
        List.copyOf(samples), List.copyOf(checkpoints.values()), List.copyOf(recoveries.values()));
  }

  /** Returns whether the latest sample shows protection. */
  public synchronized boolean isProtected() {
    return !samples.isEmpty() && samples.getLast().isProtected();
  }

  private synchronized void pollCluster() {
    try {
      ClusterStatus status = admin.getStatus();
      samples.add(
          new ClusterRecord.Sample(
              LoadClock.getMillis(),
              (int) status.workers().stream().filter(worker -> worker.keyGroupCount() > 0).count(),
              status.stateBytes(),
              status.workers().stream().mapToLong(WorkerStatus::bufferedBytes).max().orElse(0),
              status.sourceLagRecords(),
              status.keyCount(),
              status.workers().stream().mapToLong(WorkerStatus::coldKeyCount).sum(),
              status.workers().stream().mapToLong(WorkerStatus::coldBytes).sum(),
              AdminView.isProtected(status)));
      status.recoveries().forEach(recovery -> recoveries.put(recovery.attempt(), recovery));
      admin.getCheckpoints().forEach(checkpoint -> checkpoints.put(checkpoint.id(), checkpoint));
    } catch (CommandException exception) {
      LOG.debug("No leader answered", exception);
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
