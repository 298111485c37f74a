package io.keyflow.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.keyflow.cli.local.NodeRole;
import io.keyflow.client.KeyflowClient;
import io.keyflow.tests.connectors.TopicEditor;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Positions and unpublished output follow their data when names and bindings change (R3). */
@Tag("long")
class RebindingIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void renamedSourceAndSinkContinueTheirTopicsAndAnotherTopicIsRefused() throws Exception {
    try (var cluster = new CounterCluster(directory, 1, 1, Map.of());
        var traffic = new CounterTraffic(cluster.getBootstrapServers());
        var outputTopic = new TopicEditor(cluster.getBootstrapServers(), "copies")) {
      traffic.produceEvents(0);
      traffic.awaitExactOutput();
      Path savepoint = directory.resolve("savepoint");
      cluster.runCommand("savepoint", savepoint).assertSuccess();
      outputTopic.setMaxMessageBytes(OperatorProceduresIT.MARKER_ONLY_MESSAGE_BYTES);
      traffic.produceEvents(1);
      cluster.awaitStatus(
          status -> status.path("unpublished_record_count").asLong() == CounterTraffic.KEY_COUNT);

      cluster.overrideSetting("sources.events", "kafka:copies");
      restartCluster(cluster);
      assertThat(cluster.awaitWaitReason("JOB_INCOMPATIBLE"))
          .contains("split events-0", "offset 100");

      cluster.killNodes(NodeRole.COORDINATOR);
      outputTopic.setMaxMessageBytes(1 << 20);
      cluster.removeOverride("sources.events");
      cluster.overrideSetting("job.parameters.prefix", "renamed-");
      cluster.overrideSetting("sources.renamed-events", "kafka:events");
      cluster.overrideSetting("sinks.renamed-copies", "kafka:copies");
      restartCluster(cluster);
      traffic.produceEvents(0);
      traffic.awaitExactState(cluster);
      traffic.awaitExactOutput();

      long completedId = cluster.awaitStatus(_ -> true).path("completed_checkpoint_id").asLong();
      cluster.runCommand("restore", savepoint).assertSuccess();
      cluster.awaitStatus(status -> status.path("restored_checkpoint_id").asLong() > completedId);
      traffic.produceEvents(1);
      traffic.awaitExactState(cluster);
    }
  }

  @Test
  void rotatedFileIsReadOnce() throws Exception {
    Path input = Files.createDirectories(directory.resolve("input"));
    Files.writeString(input.resolve("log"), formatEvent(1) + formatEvent(2));
    try (var cluster =
            new CounterCluster(
                directory,
                1,
                1,
                Map.of("sources.events", input.toString(), "source.follow-rotation", "true"));
        KeyflowClient client = cluster.createClient()) {
      awaitCounter(client, 2, 3);

      Files.move(input.resolve("log"), input.resolve("log.1"));
      Files.writeString(input.resolve("log.1"), formatEvent(10), StandardOpenOption.APPEND);
      Files.writeString(input.resolve("log"), formatEvent(100));

      awaitCounter(client, 4, 113);

      // A copy that a discovery sees before the original is truncated.
      Files.copy(input.resolve("log"), input.resolve("log.2"));
      awaitCheckpoints(cluster);
      Files.writeString(input.resolve("log"), formatEvent(1000) + formatEvent(2000));
      awaitCounter(client, 6, 3113);

      // The new file starts with the same line as the rotated one.
      awaitCheckpoints(cluster);
      Files.move(input.resolve("log"), input.resolve("log.3"));
      Files.writeString(input.resolve("log"), formatEvent(1000) + formatEvent(5000));
      awaitCounter(client, 8, 9113);
    }
  }

  @Test
  void fileThatIsRenamedBeforeItsFirstDurablePositionIsReadOnce() throws Exception {
    Path input = Files.createDirectories(directory.resolve("input"));
    Files.writeString(input.resolve("log"), formatEvent(1));
    try (var cluster =
            new CounterCluster(
                directory,
                1,
                1,
                Map.of(
                    "sources.events",
                    input.toString(),
                    "source.follow-rotation",
                    "true",
                    "checkpoint.interval",
                    "10m",
                    "checkpoint.save-interval",
                    "10m"));
        KeyflowClient client = cluster.createClient()) {
      awaitCounter(client, 1, 1);
      Files.writeString(input.resolve("log"), formatEvent(10), StandardOpenOption.APPEND);
      awaitCounter(client, 2, 11);

      Files.move(input.resolve("log"), input.resolve("log.1"));
      Files.writeString(input.resolve("log"), formatEvent(1) + formatEvent(100));
      awaitCounter(client, 4, 112);
    }
  }

  /** Each completed checkpoint starts a discovery. */
  private static void awaitCheckpoints(CounterCluster cluster) {
    long firstId = cluster.awaitStatus(_ -> true).path("completed_checkpoint_id").asLong();
    cluster.awaitStatus(status -> status.path("completed_checkpoint_id").asLong() >= firstId + 2);
  }

  private static void awaitCounter(KeyflowClient client, long count, long idSum) {
    await()
        .atMost(CounterCluster.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(client.getRawView("counter").get("key").getValue().orElse(""))
                    .contains("\"count\":" + count + ",", "\"id_sum\":" + idSum + "}"));
  }

  private static String formatEvent(long id) {
    return "{\"key\":\"key\",\"id\":" + id + "}\n";
  }

  private static void restartCluster(CounterCluster cluster) {
    cluster.killNodes(NodeRole.WORKER);
    cluster.restartNodes(NodeRole.COORDINATOR);
    cluster.restartNodes(NodeRole.WORKER);
  }
}
