package io.keyflow.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.keyflow.cli.local.LocalNode;
import io.keyflow.cli.local.NodeRole;
import io.keyflow.tests.process.KeyflowProgram;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Savepoints, imports and restores of a job whose keys are in segments (K4, K13). */
@Tag("long")
class ColdStateRestoreIT {
  private static final Map<String, String> SETTINGS =
      Map.of("worker.state-memory", "1B", "job.parameters.label", "a long label ".repeat(20));

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void keepsColdKeysThroughAnImportARestoreAndALostLog() throws Exception {
    try (var cluster = new CounterCluster(directory.resolve("cluster"), 1, 2, SETTINGS);
        var traffic = new CounterTraffic(cluster.getBootstrapServers())) {
      traffic.produceEvents(0);
      traffic.awaitExactOutput();
      waitUntilAllKeysAreCold(cluster);
      Path savepoint = directory.resolve("savepoint");
      cluster.runCommand("savepoint", savepoint).assertSuccess();
      // Only the segments have these events now.
      traffic.getInputTopic().deleteRecordsBefore(0, CounterTraffic.KEY_COUNT);
      traffic.produceEvents(1);
      traffic.awaitExactState(cluster);

      restoreWithEmptyDisks(cluster, traffic, importExportOf(savepoint, cluster));
      traffic.produceEvents(0);
      restoreWithEmptyDisks(cluster, traffic, savepoint);
      Files.move(savepoint, directory.resolve("removed"));
      waitUntilAllKeysAreCold(cluster);
      Path segments = listDirectory(cluster.getStoreDirectory().resolve("segments")).getFirst();
      await()
          .atMost(CounterCluster.TIMEOUT)
          .untilAsserted(() -> assertThat(listDirectory(segments)).as("generations").hasSize(1));

      cluster.killNodes(NodeRole.COORDINATOR);
      cluster.killNodes(NodeRole.WORKER);
      moveAside(cluster, NodeRole.COORDINATOR, "raft");
      cluster.restartNodes(NodeRole.COORDINATOR);
      cluster.awaitWaitReason("STORE_NOT_EMPTY");
      cluster.runCommand("restore").assertSuccess();
      Files.move(segments, directory.resolve("former-segments"));
      restartWithEmptyDisks(cluster);
      traffic.produceEvents(1);
      traffic.awaitExactState(cluster);
    }
  }

  private Path importExportOf(Path savepoint, CounterCluster cluster) throws Exception {
    Path state = directory.resolve("state.jsonl");
    Path positions = directory.resolve("positions.jsonl");
    Path imported = directory.resolve("imported");
    assertThat(
            KeyflowProgram.runKeyflow("inspect", savepoint, "--export", state, "--stage=counters")
                .assertSuccess())
        .doesNotContain(" 0 segments");
    Files.writeString(
        positions, KeyflowProgram.runKeyflow("inspect", savepoint, "--positions").assertSuccess());
    assertThat(cluster.runCommand("savepoint", "import", imported, "--state", state).output())
        .contains("Source 'events' needs");
    assertThat(
            cluster
                .runCommand(
                    "savepoint",
                    "import",
                    imported,
                    "--state=" + state,
                    "--positions=" + positions,
                    "--hot-size=0B")
                .assertSuccess())
        .contains("Wrote %d keys".formatted(CounterTraffic.KEY_COUNT))
        .doesNotContain(" 0 segments");
    return imported;
  }

  private void restoreWithEmptyDisks(CounterCluster cluster, CounterTraffic traffic, Path savepoint)
      throws Exception {
    cluster.runCommand("restore", savepoint).assertSuccess();
    restartWithEmptyDisks(cluster);
    traffic.awaitExactState(cluster);
  }

  private void restartWithEmptyDisks(CounterCluster cluster) throws IOException {
    cluster.killNodes(NodeRole.WORKER);
    moveAside(cluster, NodeRole.WORKER, "cache");
    cluster.restartNodes(NodeRole.WORKER);
  }

  private void moveAside(CounterCluster cluster, NodeRole role, String name) throws IOException {
    for (LocalNode node : cluster.getProcesses().getNodes(role)) {
      Files.move(
          Path.of(node.dataDirectory(), name),
          Files.createTempDirectory(directory, "lost").resolve(name));
    }
  }

  private static void waitUntilAllKeysAreCold(CounterCluster cluster) {
    cluster.awaitStatus(
        status ->
            status.path("workers").findValues("cold_key_count").stream()
                    .mapToLong(count -> count.asLong())
                    .sum()
                == CounterTraffic.KEY_COUNT);
  }

  private static List<Path> listDirectory(Path path) throws IOException {
    try (Stream<Path> entries = Files.list(path)) {
      return entries.toList();
    }
  }
}
