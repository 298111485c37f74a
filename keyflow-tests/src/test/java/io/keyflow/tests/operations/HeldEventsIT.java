package io.keyflow.tests.operations;

import static io.keyflow.tests.operations.FaultyCounterJob.BLOCKING_ID;
import static io.keyflow.tests.operations.FaultyCounterJob.LOOPING_ID;
import static io.keyflow.tests.operations.FaultyCounterJob.STUCK_OUTPUT_ID;
import static io.keyflow.tests.operations.FaultyCounterJob.THROWING_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.cli.local.NodeRole;
import io.keyflow.client.KeyflowClient;
import io.keyflow.client.KeyflowException;
import io.keyflow.client.QueryTimeoutException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Tag("long")
class HeldEventsIT {
  @Test
  void holdsFailingEventsUntilTheyAreRejectedOrFixed(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    Map<String, String> settings =
        Map.of(
            "job.jar", CounterCluster.writeJobJar(directory, FaultyCounterJob.class).toString(),
            "job.class-name", FaultyCounterJob.class.getName(),
            "worker.function-timeout", "2s");
    try (var cluster = new CounterCluster(directory, 1, 1, settings);
        var traffic = new CounterTraffic(cluster.getBootstrapServers())) {
      traffic.produceEvents(0);
      traffic.produceEvents(0);
      JsonNode status = cluster.awaitStatus(latest -> latest.path("held_key_count").asLong() == 4);
      assertThat(status.path("attempt").asLong()).isEqualTo(1);
      assertThat(cluster.awaitWaitReason("THREADS_ABANDONED")).contains("HELD_EVENTS");
      assertOnlyHeldKeysAreRefused(cluster);

      assertThat(listRecords(cluster, "held").findValuesAsString("key"))
          .containsExactlyInAnyOrder("7", "8", "9", "10");
      cluster.runCommand("rejected", "set-aside", "--key", BLOCKING_ID).assertSuccess();
      traffic.excludeEvents(List.of(BLOCKING_ID));

      cluster.restartNodes(NodeRole.WORKER);
      cluster.awaitStatus(
          latest ->
              latest.path("attempt").asLong() > 1
                  && latest.path("state").asString().equals("RUNNING"));
      assertThat(cluster.runCommand("rejected", "replay", "--key", THROWING_ID).assertFailure())
          .contains("retried: 1. Of those, failed again: 1.");
      assertThat(listRecords(cluster, "held"))
          .filteredOn(record -> record.path("key").asString().equals("" + STUCK_OUTPUT_ID))
          .map(record -> record.path("failure_count").asInt())
          .as("the abandoned call has not run again")
          .containsExactly(1);

      cluster.overrideSetting("job.parameters.fixed", "true");
      cluster.killNodes(NodeRole.WORKER);
      cluster.restartNodes(NodeRole.COORDINATOR);
      cluster.restartNodes(NodeRole.WORKER);
      cluster.awaitStatus(
          latest ->
              !latest.path("job_fingerprint").equals(status.path("job_fingerprint"))
                  && latest.path("key_count").asLong() == CounterTraffic.KEY_COUNT
                  && latest.path("held_key_count").asLong() == 0);
      traffic.awaitExactState(cluster);
      traffic.awaitExactOutput();
      assertThat(listRecords(cluster, "rejected").findValuesAsString("value"))
          .containsExactly("{\"key\":\"9\",\"id\":9}");
    }
  }

  private static void assertOnlyHeldKeysAreRefused(CounterCluster cluster) {
    try (KeyflowClient client = cluster.createClient()) {
      var view = client.getRawView("counter");
      assertThatThrownBy(() -> view.get("" + THROWING_ID))
          .isInstanceOf(KeyflowException.class)
          .isNotInstanceOf(QueryTimeoutException.class)
          .hasMessageContainingAll("first line", "second line");
      for (long id : List.of(LOOPING_ID, BLOCKING_ID, STUCK_OUTPUT_ID)) {
        assertThatThrownBy(() -> view.get("" + id)).hasMessageContaining("function-timeout");
      }
      assertThat(view.get("6").getValue()).isPresent();
    }
  }

  private static JsonNode listRecords(CounterCluster cluster, String kind) throws Exception {
    return JsonMapper.shared()
        .readTree(cluster.runCommand("rejected", "list", "--kind", kind, "--json").assertSuccess())
        .path("records");
  }
}
