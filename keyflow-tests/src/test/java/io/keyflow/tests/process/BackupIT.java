package io.keyflow.tests.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import io.keyflow.bench.check.Event;
import io.keyflow.coordinator.status.CheckpointKind;
import io.keyflow.coordinator.status.ClusterStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Recoveries under the checked traffic of real clients. Only a handoff takes a durable checkpoint.
 */
@Tag("long")
class BackupIT {
  /**
   * The timeouts keep an overloaded machine from evicting a worker that the test has not killed.
   */
  private static final Map<String, String> SETTINGS =
      Map.of(
          "checkpoint.interval",
          "1h",
          "checkpoint.save-interval",
          "1h",
          "recovery.join-delay",
          "300ms",
          "recovery.probe-timeout",
          "10s",
          "recovery.eviction-timeout",
          "10s");

  @Test
  void restoresAReplicatedCheckpointWithoutTheStore(@TempDir(cleanup = ON_SUCCESS) Path directory)
      throws Exception {
    try (var cluster = new ClusterFixture(directory, 3, SETTINGS)) {
      cluster.startLoad();
      ClusterStatus before =
          waitUntilReplicated(cluster, List.of("worker-0", "worker-1", "worker-2"));
      Path store = cluster.getProcesses().getDirectory().resolve("checkpoints");
      Path movedStore = Files.move(store, directory.resolve("moved-store"));
      Files.createFile(store);

      cluster.getProcesses().killNode("worker-0");

      ClusterStatus after = waitUntilServedBy(cluster, 2);
      assertThat(after.restoredCheckpointKind()).isEqualTo(CheckpointKind.REPLICATED);
      assertThat(after.restoredCheckpointId())
          .isGreaterThanOrEqualTo(before.replicatedCheckpointId());
      assertThat(after.completedCheckpointId()).isEqualTo(before.completedCheckpointId());
      Files.delete(store);
      Files.move(movedStore, store);
      cluster.verifyPromises();
    }
  }

  /** M10. The second worker is lost before the promoted key groups can have new seeds. */
  @Test
  void survivesTwoLossesInSuccessionWithTwoBackupsAndWithoutTheStore(
      @TempDir(cleanup = ON_SUCCESS) Path directory) throws Exception {
    Map<String, String> settings = new HashMap<>(SETTINGS);
    settings.put("checkpoint.backup-count", "2");
    try (var cluster = new ClusterFixture(directory, 4, settings)) {
      cluster.startLoad();
      ClusterStatus before =
          waitUntilReplicated(cluster, List.of("worker-0", "worker-1", "worker-2", "worker-3"));
      Path store = cluster.getProcesses().getDirectory().resolve("checkpoints");
      Path movedStore = Files.move(store, directory.resolve("moved-store"));
      Files.createFile(store);

      cluster.getProcesses().killNode("worker-0");
      cluster.getAdmin().waitForStatus("an attempt", status -> status.attempt() > before.attempt());
      cluster.getProcesses().killNode("worker-1");

      assertThat(waitUntilServedBy(cluster, 2).restoredCheckpointKind())
          .isEqualTo(CheckpointKind.REPLICATED);
      Files.delete(store);
      Files.move(movedStore, store);
      cluster.verifyPromises();
    }
  }

  /** The recovery promotes copies that two handoffs have passed between owners (M7). */
  @Test
  void keepsEveryBackupInHandoffsAndPromotesThemWithoutTheStore(
      @TempDir(cleanup = ON_SUCCESS) Path directory) throws Exception {
    try (var cluster = new ClusterFixture(directory, 2, SETTINGS)) {
      cluster.startLoad();
      long protectedId =
          waitUntilReplicated(cluster, List.of("worker-0", "worker-1")).replicatedCheckpointId();
      String joined = cluster.getProcesses().addWorker().name();
      ClusterStatus before = waitUntilReplicated(cluster, List.of("worker-0", "worker-1", joined));
      Path store = cluster.getProcesses().getDirectory().resolve("checkpoints");
      Path movedStore = Files.move(store, directory.resolve("moved-store"));
      Files.createFile(store);

      cluster.getProcesses().sendSignal("worker-0", "TERM");
      long switchedId = waitUntilServedBy(cluster, 2).replicatedCheckpointId();
      cluster
          .getAdmin()
          .waitForStatus(
              "a checkpoint of the new owners",
              status -> status.replicatedCheckpointId() > switchedId + 2);
      assertThat(Event.readLogs(List.of(cluster.getProcesses().getDirectory())))
          .filteredOn(
              event ->
                  event.type().equals("checkpoint_replicated")
                      && event.checkpointId() >= protectedId)
          .isNotEmpty()
          .allMatch(event -> event.unprotectedKeyGroupCount() == 0);
      cluster.getProcesses().killNode(joined);

      ClusterStatus after =
          cluster
              .getAdmin()
              .waitForStatus(
                  "a recovery",
                  status ->
                      status.attempt() > before.attempt()
                          && status.state() == ClusterStatus.State.RUNNING);
      assertThat(after.restoredCheckpointKind()).isEqualTo(CheckpointKind.REPLICATED);
      Files.delete(store);
      Files.move(movedStore, store);
      cluster.verifyPromises();
    }
  }

  @Test
  void fallsBackToTheDurableCheckpointAfterTheLossOfAnOwnerAndItsBackup(
      @TempDir(cleanup = ON_SUCCESS) Path directory) throws Exception {
    try (var cluster = new ClusterFixture(directory, 2, SETTINGS)) {
      cluster.startLoad();
      waitUntilReplicated(cluster, List.of("worker-0", "worker-1"));
      String survivor = cluster.getProcesses().addWorker().name();
      ClusterStatus before =
          waitUntilReplicated(cluster, List.of("worker-0", "worker-1", survivor));

      // A stopped backup cannot copy its key groups again between the two kills.
      cluster.getProcesses().sendSignal("worker-1", "STOP");
      cluster.getProcesses().killNode("worker-0");
      cluster.getProcesses().killNode("worker-1");

      ClusterStatus after = waitUntilServedBy(cluster, 1);
      assertThat(after.restoredCheckpointKind()).isEqualTo(CheckpointKind.DURABLE);
      assertThat(after.restoredCheckpointId())
          .isEqualTo(before.completedCheckpointId())
          .isPositive();
      cluster.verifyPromises();
    }
  }

  /** Waits until every key group has a backup, with state that no durable checkpoint has. */
  private static ClusterStatus waitUntilReplicated(ClusterFixture cluster, List<String> workers) {
    cluster.getAdmin().waitUntilStable(workers, true);
    return cluster
        .getAdmin()
        .waitForStatus(
            "a replicated checkpoint with state",
            status ->
                status.replicatedCheckpointId() > status.completedCheckpointId()
                    && status.unprotectedKeyGroupCount() == 0
                    && status.workers().stream().allMatch(worker -> worker.keyCount() > 0));
  }

  private static ClusterStatus waitUntilServedBy(ClusterFixture cluster, int workerCount) {
    return cluster
        .getAdmin()
        .waitForStatus(
            workerCount + " workers to serve all keys",
            status ->
                status.state() == ClusterStatus.State.RUNNING
                    && status.workers().stream()
                            .filter(worker -> worker.keyGroupCount() > 0)
                            .count()
                        == workerCount);
  }
}
