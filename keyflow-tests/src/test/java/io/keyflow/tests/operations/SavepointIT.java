package io.keyflow.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.checkpoint.Savepoints;
import io.keyflow.cli.local.NodeRole;
import io.keyflow.tests.process.KeyflowProgram;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class SavepointIT {
  private static final String VERSION_KEY = "job.parameters.version";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void movesAJobToAnUpgradedClusterOfAnotherSize() throws Exception {
    Path savepoint = directory.resolve("savepoint");
    try (var oldCluster = new CounterCluster(directory.resolve("old"), 1, 1, Map.of());
        var traffic = new CounterTraffic(oldCluster.getBootstrapServers())) {
      traffic.produceEvents(0);
      traffic.awaitExactOutput();
      traffic.produceEvents(1);
      traffic.awaitExactState(oldCluster);

      oldCluster.runCommand("savepoint", "--stop", directory.resolve("written")).assertSuccess();
      long stoppedId =
          oldCluster
              .awaitStatus(status -> status.path("state").asString().equals("SUSPENDED"))
              .path("completed_checkpoint_id")
              .asLong();
      oldCluster.killNodes(NodeRole.COORDINATOR);
      oldCluster.killNodes(NodeRole.WORKER);
      Files.move(oldCluster.getStoreDirectory(), directory.resolve("unavailable"));
      Files.move(directory.resolve("written"), savepoint);
      traffic.produceEvents(0);

      Path export = directory.resolve("export.jsonl");
      assertThat(
              KeyflowProgram.runKeyflow("inspect", savepoint, "--export", export).assertSuccess())
          .contains("Checkpoint " + stoppedId, "is valid", "events-1");
      assertThat(Files.readAllLines(export))
          .hasSize(CounterTraffic.KEY_COUNT)
          .allMatch(line -> line.contains("\"count\":2"));
      var settings =
          Map.of(
              "kafka.bootstrap.servers",
              oldCluster.getBootstrapServers(),
              VERSION_KEY,
              "reduced",
              "checkpoint.initial-savepoint",
              savepoint.toString());
      try (var newCluster = new CounterCluster(directory.resolve("new"), 1, 2, settings)) {
        traffic.awaitExactState(newCluster);
        traffic.awaitExactOutput();
        assertThat(newCluster.awaitStatus(_ -> true).path("restored_checkpoint_id").asLong())
            .isGreaterThan(stoppedId);

        Files.move(savepoint, directory.resolve("removed"));
        newCluster.restartNodes(NodeRole.COORDINATOR);
        newCluster.restartNodes(NodeRole.WORKER);
        traffic.produceEvents(1);
        traffic.awaitExactState(newCluster);
        traffic.awaitExactOutput();

        deployVersion(newCluster, "upgraded");
        traffic.produceEvents(1);
        traffic.awaitExactState(newCluster);
        traffic.awaitExactOutput();
      }
    }
  }

  @Test
  void restoresAnOlderSavepointIntoARunningClusterAndRejectsADamagedOne() throws Exception {
    Path savepoint = directory.resolve("savepoint");
    try (var cluster = new CounterCluster(directory.resolve("cluster"), 1, 2, Map.of());
        var traffic = new CounterTraffic(cluster.getBootstrapServers())) {
      traffic.produceEvents(0);
      traffic.awaitExactState(cluster);
      cluster.runCommand("savepoint", savepoint).assertSuccess();
      assertThat(cluster.runCommand("savepoint", "--stop", savepoint).output())
          .contains("is not empty");
      traffic.produceEvents(1);
      traffic.awaitExactOutput();
      long completedId = cluster.awaitStatus(_ -> true).path("completed_checkpoint_id").asLong();

      cluster.runCommand("restore", savepoint).assertSuccess();

      cluster.awaitStatus(status -> status.path("restored_checkpoint_id").asLong() > completedId);
      traffic.produceEvents(0);
      traffic.awaitExactState(cluster);

      long attempt = cluster.awaitStatus(_ -> true).path("attempt").asLong();
      StoredObjects.corruptLatestObject(savepoint, Savepoints.MANIFEST_NAME);
      for (var result :
          List.of(
              cluster.runCommand("restore", savepoint),
              KeyflowProgram.runKeyflow("inspect", savepoint))) {
        assertThat(result.output()).contains("fails its checksum");
        assertThat(result.exitCode()).isOne();
      }
      assertThat(cluster.awaitStatus(_ -> true).path("attempt").asLong()).isEqualTo(attempt);
    }
  }

  @Test
  void rejectsAnIncompatibleJobAndThenUpgradesInPlace() throws Exception {
    try (var cluster = new CounterCluster(directory, 1, 1, Map.of());
        var traffic = new CounterTraffic(cluster.getBootstrapServers())) {
      traffic.produceEvents(0);
      traffic.awaitExactOutput();
      // Only the checkpoint has these events now, so a job that lost its state cannot pass.
      traffic.getInputTopic().deleteRecordsBefore(0, CounterTraffic.KEY_COUNT);

      deployVersion(cluster, "incompatible");
      assertThat(cluster.awaitWaitReason("JOB_INCOMPATIBLE")).contains("count");

      deployVersion(cluster, "upgraded");
      traffic.produceEvents(1);
      traffic.awaitExactState(cluster);
      traffic.awaitExactOutput();
      cluster.restartNodes(NodeRole.WORKER);
      traffic.awaitExactState(cluster);

      deployVersion(cluster, "reduced");
      traffic.produceEvents(1);
      traffic.awaitExactState(cluster);
    }
  }

  private static void deployVersion(CounterCluster cluster, String version) {
    cluster.killNodes(NodeRole.WORKER);
    cluster.overrideSetting(VERSION_KEY, version);
    cluster.restartNodes(NodeRole.COORDINATOR);
    cluster.restartNodes(NodeRole.WORKER);
  }
}
