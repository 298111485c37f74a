package io.keyflow.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.cli.local.LocalNode;
import io.keyflow.cli.local.NodeRole;
import io.keyflow.connectors.store.FileSystemStore;
import io.keyflow.tests.connectors.TopicEditor;
import io.keyflow.tests.process.KeyflowProgram;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/operations.md for each state in which the cluster deliberately waits. */
@Tag("long")
class OperatorProceduresIT {
  /**
   * Below the size of any output batch, but above the 78 bytes of a transaction marker. A broker
   * that refuses its own abort marker cannot end the transaction.
   */
  static final int MARKER_ONLY_MESSAGE_BYTES = 80;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void lostQuorumIsRestoredFromTheStoreWithItsUnpublishedOutput() throws Exception {
    try (var cluster = new CounterCluster(directory, 3, 1, Map.of());
        var traffic = new CounterTraffic(cluster.getBootstrapServers());
        var outputTopic = new TopicEditor(cluster.getBootstrapServers(), "copies")) {
      traffic.produceEvents(0);
      traffic.awaitExactOutput();
      outputTopic.setMaxMessageBytes(MARKER_ONLY_MESSAGE_BYTES);
      for (long batchCount = 1; batchCount <= 2; batchCount++) {
        traffic.produceEvents(0);
        long recordCount = batchCount * CounterTraffic.KEY_COUNT;
        cluster.awaitStatus(
            status -> status.path("unpublished_record_count").asLong() == recordCount);
      }
      assertThat(cluster.awaitWaitReason("SINK_UNAVAILABLE")).contains("sink 'copies'");
      long completedId = cluster.awaitStatus(_ -> true).path("completed_checkpoint_id").asLong();
      traffic.getInputTopic().deleteRecordsBefore(0, 3 * CounterTraffic.KEY_COUNT);

      cluster.killNodes(NodeRole.COORDINATOR);
      cluster.killNodes(NodeRole.WORKER);
      outputTopic.setMaxMessageBytes(1 << 20);
      for (LocalNode node : cluster.getProcesses().getNodes(NodeRole.COORDINATOR)) {
        Files.move(Path.of(node.dataDirectory(), "raft"), Path.of(node.dataDirectory(), "lost"));
      }
      cluster.restartNodes(NodeRole.COORDINATOR);
      cluster.restartNodes(NodeRole.WORKER);
      assertThat(cluster.awaitWaitReason("STORE_NOT_EMPTY")).contains("keyflow restore");
      cluster.runCommand("restore").assertSuccess();

      traffic.produceEvents(1);
      traffic.awaitExactState(cluster);
      traffic.awaitExactOutput();
      assertThat(cluster.awaitStatus(_ -> true).path("restored_checkpoint_id").asLong())
          .isGreaterThan(completedId);
    }
  }

  @Test
  void corruptLatestCheckpointWaitsForAnEarlierOneOrAnEmptyState() throws Exception {
    try (var cluster =
            new CounterCluster(
                directory,
                1,
                1,
                Map.of("checkpoint.interval", "1h", "checkpoint.save-interval", "1h"));
        var traffic = new CounterTraffic(cluster.getBootstrapServers())) {
      long intactId = checkpointNewEvents(cluster, traffic, 0);
      long corruptId = checkpointNewEvents(cluster, traffic, 1);
      cluster.killNodes(NodeRole.WORKER);
      Path store = cluster.getStoreDirectory();
      StoredObjects.corruptLatestObject(
          store, new ManifestStore(new FileSystemStore(store)).findManifestName(corruptId));
      // The worker's disk has an intact copy.
      Files.move(directory.resolve("worker-0"), directory.resolve("lost-disk"));
      cluster.restartNodes(NodeRole.WORKER);
      assertThat(cluster.awaitWaitReason("CHECKPOINT_UNREADABLE"))
          .contains("fails its checksum", "keyflow restore");
      assertThat(KeyflowProgram.runKeyflow("inspect", store).exitCode()).isOne();
      KeyflowProgram.runKeyflow("inspect", store, "--checkpoint", intactId).assertSuccess();

      cluster.runCommand("restore", "--checkpoint", intactId).assertSuccess();

      traffic.awaitExactState(cluster);
      long restoredId = cluster.awaitStatus(_ -> true).path("restored_checkpoint_id").asLong();
      assertThat(restoredId).isGreaterThan(corruptId);

      cluster
          .runCommand("restore", "--empty", "--yes", "--discard-unpublished-output")
          .assertSuccess();

      cluster.awaitStatus(status -> status.path("restored_checkpoint_id").asLong() > restoredId);
      traffic.awaitExactState(cluster);
    }
  }

  @Test
  void restoresWithoutALogOrWithoutStatePrintTheirExactRanges() throws Exception {
    try (var cluster = new CounterCluster(directory, 1, 1, Map.of());
        var traffic = new CounterTraffic(cluster.getBootstrapServers())) {
      traffic.produceEvents(0);
      traffic.awaitExactOutput();
      Path savepoint = directory.resolve("savepoint");
      cluster.runCommand("savepoint", savepoint).assertSuccess();
      traffic.produceEvents(0);
      traffic.awaitExactOutput();
      cluster.killNodes(NodeRole.COORDINATOR);
      cluster.killNodes(NodeRole.WORKER);
      Files.move(directory.resolve("coordinator-0/raft"), directory.resolve("lost"));
      cluster.restartNodes(NodeRole.COORDINATOR);
      cluster.awaitWaitReason("STORE_NOT_EMPTY");

      assertThat(cluster.runCommand("restore", savepoint).assertSuccess())
          .contains("Reading again from source events, split events-0: offsets 100 to 199");

      traffic.getInputTopic().deleteRecordsBefore(0, 30);
      assertThat(cluster.runCommand("restore", "--empty").output())
          .contains("Nothing was changed", "--yes");
      assertThat(cluster.runCommand("restore", "--empty", "--yes").assertSuccess())
          .contains("events-0: offsets 0 to 29 are no longer", "events-0: offsets 30 to 99");
    }
  }

  @Test
  void missingInputIsSkippedOnlyOnRequest() throws Exception {
    try (var cluster = new CounterCluster(directory, 1, 1, Map.of());
        var traffic = new CounterTraffic(cluster.getBootstrapServers())) {
      traffic.produceEvents(0);
      traffic.awaitExactOutput();
      cluster.killNodes(NodeRole.WORKER);
      traffic.excludeEvents(traffic.produceEvents(0));
      traffic.produceEvents(0);
      traffic.getInputTopic().deleteRecordsBefore(0, 200);
      cluster.restartNodes(NodeRole.WORKER);
      String lostRange = "offsets 100 to 199 were deleted";
      assertThat(cluster.awaitWaitReason("SOURCE_DATA_LOST"))
          .contains("events-0", lostRange, "--skip-missing-input");
      assertThat(cluster.runCommand("restore").exitCode()).isOne();

      assertThat(cluster.runCommand("restore", "--skip-missing-input").assertSuccess())
          .contains(lostRange);

      traffic.awaitExactState(cluster);
      traffic.awaitExactOutput();

      traffic.getInputTopic().recreateTopic(1);
      traffic.produceEvents(0);
      assertThat(cluster.awaitWaitReason("SOURCE_DATA_LOST")).contains("--positions-at earliest");
      assertThat(cluster.runCommand("restore", "--skip-missing-input").assertFailure())
          .contains("events-0: it was recreated");

      assertThat(
              cluster
                  .runCommand("restore", "--positions-at", "earliest", "--skip-missing-input")
                  .assertSuccess())
          .contains("events-0: offset 0, instead of 300", "events-1: it no longer exists");

      traffic.awaitExactState(cluster);
      traffic.awaitExactOutput();
    }
  }

  @Test
  void readsPartitionsAddedWhileRunningAndWhileStopped() throws Exception {
    try (var cluster =
            new CounterCluster(
                directory,
                1,
                1,
                Map.of("checkpoint.interval", "1h", "checkpoint.save-interval", "1h"));
        var traffic = new CounterTraffic(cluster.getBootstrapServers())) {
      traffic.getInputTopic().increasePartitionCount(3);
      traffic.produceEvents(2);
      traffic.awaitExactState(cluster);
      cluster.restartNodes(NodeRole.COORDINATOR);
      cluster.restartNodes(NodeRole.WORKER);
      traffic.awaitExactState(cluster);

      cluster.runCommand("savepoint", "--stop", directory.resolve("savepoint")).assertSuccess();
      // A rolling update replaces the next worker only when this probe succeeds.
      LocalNode worker = cluster.getProcesses().restartNode("worker-0");
      await()
          .atMost(CounterCluster.TIMEOUT)
          .ignoreExceptions()
          .untilAsserted(
              () ->
                  assertThat(
                          cluster
                              .getProcesses()
                              .getAdminClient()
                              .getText(worker.getAddress().getHttpEndpoint(), "/readyz"))
                      .contains("ok"));
      String groupId = "keyflow-" + cluster.awaitStatus(_ -> true).path("cluster_id").asString();
      await()
          .atMost(CounterCluster.TIMEOUT)
          .until(
              () ->
                  traffic.getInputTopic().fetchCommittedOffset(groupId, 2)
                      == CounterTraffic.KEY_COUNT);
      traffic.getInputTopic().increasePartitionCount(4);
      traffic.produceEvents(3);
      cluster.runCommand("resume").assertSuccess();

      traffic.awaitExactState(cluster);

      cluster.killNodes(NodeRole.COORDINATOR);
      traffic.getInputTopic().increasePartitionCount(5);
      traffic.excludeEvents(traffic.produceEvents(4));
      traffic.produceEvents(4);
      traffic.getInputTopic().deleteRecordsBefore(4, CounterTraffic.KEY_COUNT);
      cluster.restartNodes(NodeRole.COORDINATOR);
      String lostRange = "offsets 0 to 99 were deleted";
      assertThat(cluster.awaitWaitReason("SOURCE_DATA_LOST")).contains("events-4", lostRange);
      assertThat(cluster.runCommand("restore", "--skip-missing-input").assertSuccess())
          .contains(lostRange);

      traffic.awaitExactState(cluster);
    }
  }

  private long checkpointNewEvents(CounterCluster cluster, CounterTraffic traffic, int partition)
      throws Exception {
    traffic.produceEvents(partition);
    traffic.awaitExactState(cluster);
    cluster.runCommand("savepoint", directory.resolve("savepoint-" + partition)).assertSuccess();
    return cluster.awaitStatus(_ -> true).path("completed_checkpoint_id").asLong();
  }
}
