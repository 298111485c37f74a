package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.status.ClusterStatus;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.tests.simulation.cluster.ClusterDriver;
import io.keyflow.tests.simulation.cluster.ClusterSpec;
import io.keyflow.tests.simulation.cluster.SimulatedCluster;
import io.keyflow.tests.simulation.cluster.SimulatedWorker;
import io.keyflow.tests.simulation.workload.JobShape;
import io.keyflow.testsupport.runtime.EventQueue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;

/**
 * Base class of tests that script a simulated cluster with the default configuration. All times are
 * virtual. The system property {@code scenario.seed} selects the seed, and {@code scenario.trace}
 * prints the events.
 */
abstract class SimulationScenario {
  static final Duration PERMANENT = Duration.ofDays(1);

  /** A lease that outlasts every eviction and every replay. */
  static final Map<String, String> LONG_LEASE = Map.of("lease.timeout", "2s");

  /** Only snapshots are saved, so a script has ten seconds between two durable checkpoints. */
  static final Map<String, String> NO_LOG = Map.of("checkpoint.save-interval", "24h");

  /** Every recovery restores the durable checkpoint, as a fallback does. */
  static final Map<String, String> NO_BACKUPS = Map.of("checkpoint.backups", "false");

  final EventQueue events =
      new EventQueue(
          Long.getLong("scenario.seed", 1),
          Boolean.getBoolean("scenario.trace") ? System.out::println : _ -> {});
  SimulatedCluster cluster;
  ClusterDriver driver;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  void startCluster(int workerCount) {
    startCluster(workerCount, 1, Map.of());
  }

  /** Starts a cluster and runs it until its first periodic snapshot has completed. */
  void startCluster(int workerCount, int workersPerMachine, Map<String, String> settings) {
    createCluster(
        new ClusterSpec(workerCount, workersPerMachine, 4, JobShape.ALL_FEATURES, settings));
    driver.waitUntilServing(1);
    waitForSnapshot();
  }

  /** Returns {@code settings} with the default checkpoint log, or without one. */
  static Map<String, String> configureLog(boolean hasLog, Map<String, String> settings) {
    Map<String, String> merged = new HashMap<>(settings);
    if (!hasLog) {
      merged.putAll(NO_LOG);
    }
    return merged;
  }

  void createCluster(ClusterSpec spec) {
    cluster = new SimulatedCluster(events, spec);
    driver = new ClusterDriver(cluster);
  }

  long getAttempt() {
    return cluster.getMetadata().getAttempt().getNumber();
  }

  long getAssignmentCount() {
    return cluster.getAssignmentCount();
  }

  void assertNoRollback() {
    assertThat(getAttempt()).as("attempt number").isOne();
  }

  long getLatestCheckpointId() {
    return MetadataQueries.getDurableCheckpointId(cluster.getMetadata()).value();
  }

  /** Waits for a snapshot that completes after this call. */
  Duration waitForSnapshot() {
    CheckpointId previousId = MetadataQueries.getLatestSnapshotId(cluster.getMetadata());
    return driver.waitUntil(
        () -> "a snapshot after " + previousId,
        () -> MetadataQueries.getLatestSnapshotId(cluster.getMetadata()).isAfter(previousId));
  }

  /**
   * Waits until a replicated checkpoint is newer than the durable one, and no upload is pending.
   */
  void waitUntilAheadOfDurableCheckpoint() {
    driver.waitUntil(
        () -> "a replicated checkpoint after the durable one",
        () ->
            cluster.getMetadata().getReplicatedCheckpoint().getCheckpointId()
                    > getLatestCheckpointId()
                && cluster.getMetadata().getPendingCheckpointId() == 0);
  }

  SimulatedWorker getWorker(int index) {
    return cluster.getWorkers().get(index);
  }

  void runForSeconds(int seconds) {
    events.runFor(Duration.ofSeconds(seconds));
  }

  /** Polls through events, because a blocked upload suspends the test's own calls. */
  void pollStatus(Duration interval, Consumer<ClusterStatus> receiver) {
    events.scheduleRepeatedly(
        () -> interval,
        () -> {
          var _ = cluster.getLeader().getOperations().getStatus().thenAccept(receiver);
        });
  }

  WaitReason waitForReason(WaitReason.Code code) {
    List<WaitReason> matches = new ArrayList<>();
    driver.waitUntil(
        () -> "status to report " + code,
        () ->
            matches.addAll(
                driver.getStatus().waitReasons().stream()
                    .filter(reason -> reason.code() == code)
                    .toList()));
    return matches.getFirst();
  }
}
