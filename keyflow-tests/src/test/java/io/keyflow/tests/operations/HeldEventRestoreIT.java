package io.keyflow.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.keyflow.cli.local.NodeRole;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class HeldEventRestoreIT {
  @Test
  void restoreKeepsTheHeldEventsOfSkippedInputOnce(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    Map<String, String> settings =
        Map.of(
            "job.jar", CounterCluster.writeJobJar(directory, FaultyCounterJob.class).toString(),
            "job.class-name", FaultyCounterJob.class.getName());
    String savepoint = directory.resolve("savepoint").toString();
    long failingId = FaultyCounterJob.THROWING_ID;
    try (var cluster = new CounterCluster(directory, 1, 1, settings);
        var traffic = new CounterTraffic(cluster.getBootstrapServers())) {
      var topic = traffic.getInputTopic();
      topic.appendValues(0, List.of(CounterTraffic.formatEvent(failingId)));
      cluster.awaitStatus(status -> status.path("held_key_count").asLong() == 1);
      cluster.runCommand("savepoint", savepoint).assertSuccess();
      topic.appendValues(
          0,
          List.of(
              CounterTraffic.formatEvent(failingId + CounterTraffic.KEY_COUNT),
              CounterTraffic.formatEvent(0)));
      waitForCount(cluster, "0", 1);
      cluster
          .runCommand("savepoint", "--stop", directory.resolve("last").toString())
          .assertSuccess();
      topic.deleteRecordsBefore(0, 2);
      cluster.overrideSetting("job.parameters.fixed", "true");
      cluster.killNodes(NodeRole.WORKER);
      cluster.restartNodes(NodeRole.COORDINATOR);
      cluster.restartNodes(NodeRole.WORKER);
      cluster.awaitStatus(status -> status.has("state"));

      assertThat(cluster.runCommand("restore", savepoint, "--skip-missing-input").assertSuccess())
          .contains("records kept: 1.");

      waitForCount(cluster, Long.toString(failingId), 1);
      cluster.runCommand("rejected", "replay", "--kind", "rejected").assertSuccess();
      waitForCount(cluster, Long.toString(failingId), 2);
    }
  }

  private static void waitForCount(CounterCluster cluster, String key, long expectedCount) {
    try (var client = cluster.createClient()) {
      await()
          .atMost(CounterCluster.TIMEOUT)
          .ignoreExceptions()
          .until(() -> CounterTraffic.fetchCount(client, key) == expectedCount);
    }
  }
}
