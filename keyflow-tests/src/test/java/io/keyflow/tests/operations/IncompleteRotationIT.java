package io.keyflow.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.keyflow.cli.local.NodeRole;
import io.keyflow.client.KeyflowClient;
import io.keyflow.client.KeyflowException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A rotation and a crash together move or destroy events that were already served (R2). */
@Tag("long")
class IncompleteRotationIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private long eventCount;

  @Test
  void refusesQueriesUntilTheRestoreThatStatusNamesAcceptsTheLoss() throws Exception {
    Path input = Files.createDirectory(directory.resolve("input"));
    Path log = Files.createFile(input.resolve("log"));
    for (int index = 0; index < 20; index++) {
      appendEvent(log);
    }
    Path copy = Files.copy(log, directory.resolve("copy"));
    var settings =
        Map.of(
            "sources.events",
            input.toUri().toString(),
            "source.follow-rotation",
            "true",
            "checkpoint.interval",
            "10m",
            "checkpoint.save-interval",
            "10m");
    try (var cluster = new CounterCluster(directory.resolve("cluster"), 1, 2, settings);
        KeyflowClient client =
            KeyflowClient.builder(cluster.getCoordinatorAddresses())
                .timeout(Duration.ofSeconds(3))
                .build()) {
      appendEvent(log);
      waitForCount(client, 21);
      // The barrier in progress may precede that event.
      long checkpointId = fetchReplicatedId(cluster) + 2;
      await()
          .atMost(CounterCluster.TIMEOUT)
          .until(
              () -> {
                appendEvent(log);
                return fetchReplicatedId(cluster) > checkpointId;
              });

      cluster.killNodes(NodeRole.WORKER);
      Files.move(copy, input.resolve("log.1"));
      Files.writeString(log, "");
      appendEvent(log);
      cluster.restartNodes(NodeRole.WORKER);

      cluster.awaitStatus(
          status ->
              status.path("wait_reasons").findValuesAsString("message").stream()
                  .anyMatch(
                      message ->
                          message.contains("'log.1'")
                              && message.contains("`keyflow restore --skip-missing-input`")));
      assertThatThrownBy(() -> CounterTraffic.fetchCount(client, "0"))
          .isInstanceOf(KeyflowException.class);

      cluster.runCommand("restore", "--skip-missing-input").assertSuccess();
      waitForCount(client, 21);
      appendEvent(log);
      waitForCount(client, 22);
    }
  }

  @Test
  void answersOnlyAfterTheReplayOfARotatedFileThatStartsLikeTheNewOne() throws Exception {
    Path input = Files.createDirectory(directory.resolve("input"));
    List<String> header = List.of(CounterTraffic.formatEvent(1));
    Path log = Files.write(input.resolve("log"), header);
    var settings =
        Map.of(
            "sources.events",
            input.toUri().toString(),
            "source.follow-rotation",
            "true",
            "checkpoint.interval",
            "10m",
            "checkpoint.save-interval",
            "10m");
    try (var cluster = new CounterCluster(directory.resolve("cluster"), 1, 2, settings);
        KeyflowClient client = cluster.createClient()) {
      for (int index = 0; index < 20; index++) {
        appendEvent(log);
      }
      waitForCount(client, 20);
      long checkpointId = fetchReplicatedId(cluster) + 2;
      await()
          .atMost(CounterCluster.TIMEOUT)
          .until(
              () -> {
                Files.write(log, header, StandardOpenOption.APPEND);
                return fetchReplicatedId(cluster) > checkpointId;
              });

      cluster.killNodes(NodeRole.WORKER);
      Files.move(log, input.resolve("log.1"));
      Files.write(log, header);
      Files.write(
          log, Collections.nCopies(5000, CounterTraffic.formatEvent(2)), StandardOpenOption.APPEND);
      cluster.restartNodes(NodeRole.WORKER);

      long firstCount =
          await()
              .atMost(CounterCluster.TIMEOUT)
              .ignoreExceptionsInstanceOf(KeyflowException.class)
              .until(() -> CounterTraffic.fetchCount(client, "0"), _ -> true);
      assertThat(firstCount).isEqualTo(20);
      await()
          .atMost(CounterCluster.TIMEOUT)
          .ignoreExceptionsInstanceOf(KeyflowException.class)
          .until(() -> CounterTraffic.fetchCount(client, "2") == 5000);
      assertThat(CounterTraffic.fetchCount(client, "0")).isEqualTo(20);
    }
  }

  /** Every event has the key "0". */
  private void appendEvent(Path file) throws Exception {
    String event = CounterTraffic.formatEvent(eventCount++ * CounterTraffic.KEY_COUNT);
    Files.write(file, List.of(event), StandardOpenOption.APPEND);
  }

  private static long fetchReplicatedId(CounterCluster cluster) {
    return cluster.awaitStatus(_ -> true).path("replicated_checkpoint_id").asLong(0);
  }

  private static void waitForCount(KeyflowClient client, long expectedCount) {
    await()
        .atMost(CounterCluster.TIMEOUT)
        .ignoreExceptionsInstanceOf(KeyflowException.class)
        .until(() -> CounterTraffic.fetchCount(client, "0") == expectedCount);
  }
}
