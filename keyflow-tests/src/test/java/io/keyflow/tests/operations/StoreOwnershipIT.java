package io.keyflow.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.cli.local.NodeRole;
import io.keyflow.client.KeyflowClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Two clusters are configured with one store (C8, C9). */
@Tag("long")
class StoreOwnershipIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void secondClusterGetsTheStoreOnlyByNameAndAfterTheFirstHasStopped() throws Exception {
    try (var first = new CounterCluster(directory.resolve("first"), 1, 1, Map.of());
        var traffic = new CounterTraffic(first.getBootstrapServers());
        var second =
            new CounterCluster(
                directory.resolve("second"),
                1,
                1,
                Map.of(
                    "kafka.bootstrap.servers",
                    first.getBootstrapServers(),
                    "checkpoint.uri",
                    first.getStoreDirectory().toString()))) {
      traffic.produceEvents(0);
      traffic.awaitExactOutput();
      String firstId = first.awaitStatus(_ -> true).path("cluster_id").asString();
      long firstAttempt = queryAttempt(first);

      assertThat(second.awaitWaitReason("STORE_NOT_EMPTY")).contains(firstId);
      assertThat(second.runCommand("restore", "--empty", "--yes").output())
          .contains("--take-over " + firstId);
      assertThat(second.runCommand("restore", "--take-over", firstId).output())
          .contains("still running");
      for (String prefix : new String[] {"owners", "checkpoints"}) {
        try (Stream<Path> entries = Files.list(first.getStoreDirectory().resolve(prefix))) {
          assertThat(entries)
              .map(entry -> entry.getFileName().toString())
              .singleElement()
              .asString()
              .startsWith(firstId);
        }
      }

      traffic.produceEvents(1);
      first.killNodes(NodeRole.COORDINATOR);
      first.killNodes(NodeRole.WORKER);
      second.runCommand("restore", "--take-over", firstId).assertSuccess();
      first.restartNodes(NodeRole.COORDINATOR);
      first.restartNodes(NodeRole.WORKER);
      first.awaitWaitReason("STORE_NOT_OWNED");
      traffic.produceEvents(0);
      traffic.awaitExactState(second);
      traffic.awaitExactOutput();
      assertThat(queryAttempt(second)).isGreaterThan(firstAttempt);
      // The replaced cluster's only further attempt is the one that stops its job.
      JsonNode status =
          first.awaitStatus(current -> current.path("attempt").asLong() > firstAttempt);
      assertThat(status.path("attempt").asLong()).isEqualTo(firstAttempt + 1);
      assertThat(status.path("workers").findValues("key_group_count"))
          .allMatch(count -> count.asInt() == 0);
    }
  }

  private static long queryAttempt(CounterCluster cluster) {
    try (KeyflowClient client = cluster.createClient()) {
      return client.getRawView("counter").get("0").getAttempt();
    }
  }
}
