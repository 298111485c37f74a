package io.keyflow.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.ObjectNames;
import io.keyflow.cli.local.LocalNode;
import io.keyflow.cli.local.NodeRole;
import io.keyflow.connectors.store.FileSystemStore;
import io.keyflow.tests.process.KeyflowProgram;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A job whose state and output are only in entries of the checkpoint log (D1, D2, D4). */
@Tag("long")
class CheckpointLogIT {
  /** This interval allows two writers, so the third worker sends its parts to one of them. */
  private static final Map<String, String> SETTINGS =
      Map.of("checkpoint.interval", "1h", "checkpoint.save-interval", "200ms");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void continuesAfterAPromotionAndWithoutTheRaftLogAndRepeatsNoOutput() throws Exception {
    try (var cluster = new CounterCluster(directory, 1, 3, SETTINGS);
        var traffic = new CounterTraffic(cluster.getBootstrapServers())) {
      traffic.produceEvents(0);
      traffic.awaitExactOutput();
      // Only the log has these events from now on.
      traffic.getInputTopic().deleteRecordsBefore(0, CounterTraffic.KEY_COUNT);
      try (var _ = traffic.startLoad()) {
        waitForEntries(cluster, 5);
        assertThat(countObjectsByEntry(cluster).values())
            .contains(2L)
            .allMatch(count -> count <= 2);

        cluster.awaitStatus(status -> status.path("unprotected_key_group_count").asInt() == 0);
        cluster
            .getProcesses()
            .killNode(cluster.getProcesses().getNodes(NodeRole.WORKER).getLast().name());
        cluster.awaitStatus(status -> status.path("attempt").asLong() > 1);
        waitForEntries(cluster, 5);

        cluster.killNodes(NodeRole.COORDINATOR);
        cluster.killNodes(NodeRole.WORKER);
      }
      for (LocalNode node : cluster.getProcesses().getNodes(NodeRole.COORDINATOR)) {
        Files.move(Path.of(node.dataDirectory(), "raft"), Path.of(node.dataDirectory(), "lost"));
      }
      assertThat(KeyflowProgram.runKeyflow("inspect", cluster.getStoreDirectory()).assertSuccess())
          .contains("counters");
      cluster.restartNodes(NodeRole.COORDINATOR);
      cluster.restartNodes(NodeRole.WORKER);
      cluster.awaitWaitReason("STORE_NOT_EMPTY");
      cluster.runCommand("restore").assertSuccess();

      traffic.produceEvents(1);
      traffic.awaitExactState(cluster);
      traffic.awaitExactOutput();
    }
  }

  private static void waitForEntries(CounterCluster cluster, int entryCount) {
    long checkpointId = 0;
    for (int index = 0; index <= entryCount; index++) {
      long previousId = checkpointId;
      checkpointId =
          cluster
              .awaitStatus(status -> status.path("completed_checkpoint_id").asLong() > previousId)
              .path("completed_checkpoint_id")
              .asLong();
    }
  }

  /** The keys are the prefixes that name the checkpoints. */
  private static Map<String, Long> countObjectsByEntry(CounterCluster cluster) throws IOException {
    try (var store = new FileSystemStore(cluster.getStoreDirectory())) {
      return store.listAllObjects(ObjectNames.ROOT_PREFIX).stream()
          .map(CheckpointStore.ObjectInfo::name)
          .filter(name -> name.endsWith(".log"))
          .collect(
              Collectors.groupingBy(
                  name -> name.substring(0, name.lastIndexOf('-')), Collectors.counting()));
    }
  }
}
