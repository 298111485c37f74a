package io.keyflow.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.keyflow.cli.local.NodeRole;
import io.keyflow.server.Json;
import io.keyflow.tests.process.KeyflowProgram;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Two failing records survive every repair, and each command reports what became of them. */
@Tag("long")
class RecordRepairIT {
  private static final Map<String, String> HELD_RECORDS = Map.of("source.max-held-size", "2MiB");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private CounterCluster cluster;

  @Test
  void keepsFailedRecordsThroughRepairsAndAppliesThemOnce() throws Exception {
    Path failureFile = Files.createFile(directory.resolve("failing"));
    Path input = Files.createDirectory(directory.resolve("input"));
    Files.writeString(input.resolve("kept.jsonl"), "{\"key\":\"other\",\"id\":4}\n");
    // Without its partial last line, the file would be read to its end and could be deleted.
    Path deletedFile =
        Files.writeString(
            input.resolve("deleted.jsonl"),
            """
            {"key":"stage\\nforged","id":1}
            {"key":"source","id":2}
            {"key":"other","id":3}
            {"key":""");
    Path jar = CounterCluster.writeJobJar(directory, DependentCounterJob.class);
    try (var started = startCluster(jar, input, failureFile, failureFile, HELD_RECORDS)) {
      cluster = started;
      cluster.awaitStatus(
          status ->
              status.path("held_key_count").asLong() == 1
                  && status.path("wait_reasons").toString().contains("so it is held"));
      assertTextIsEscaped();
      assertFailedResubmissionsAreReported();

      Files.delete(deletedFile);
      assertThat(cluster.runCommand("restore", "--skip-missing-input").assertSuccess())
          .contains("kept: 1.");
      loseLog();
      assertThat(cluster.runCommand("restore").assertSuccess()).contains("kept: 2.");
      cluster.awaitStatus(status -> status.path("state").asString().equals("RUNNING"));
      Files.delete(failureFile);

      assertThat(cluster.runCommand("rejected", "replay", "--all").assertSuccess())
          .contains("replayed: 2.");
      assertThat(
              cluster.runCommand("get", "stage\nforged", "source", "other").assertSuccess().lines())
          .map(line -> Json.MAPPER.readTree(line).path("value").asLong())
          .containsExactly(1L, 1L, 2L);
      assertThat(cluster.runCommand("rejected", "list").assertSuccess()).contains("No records.");

      Files.delete(jar);
      assertFailedStartsAreReported();
    }
  }

  @Test
  void reportsASourceRecordWhoseEventWaitsAtAHeldKey() throws Exception {
    Path failureFile = Files.createFile(directory.resolve("failing"));
    Path stageFailureFile = Files.createFile(directory.resolve("stage-failing"));
    Path input =
        Files.writeString(
            directory.resolve("input.jsonl"),
            """
            {"key":"held","id":1}
            {"key":"held","id":2}
            {"key":"other","id":2}
            {"key":"other","id":3}
            """);
    try (var started =
        startCluster(
            CounterCluster.writeJobJar(directory, DependentCounterJob.class),
            input,
            failureFile,
            stageFailureFile,
            HELD_RECORDS)) {
      cluster = started;
      await()
          .atMost(CounterCluster.TIMEOUT)
          .ignoreExceptions()
          .until(
              () ->
                  cluster
                          .getProcesses()
                          .getAdminClient()
                          .getJson("/v1/rejected/records")
                          .path("records")
                          .size()
                      == 3);
      for (JsonNode record :
          cluster.getProcesses().getAdminClient().getJson("/v1/rejected/records").path("records")) {
        if (!record.has("stage")) {
          cluster.runCommand("rejected", "set-aside", record.path("id").asString()).assertSuccess();
        }
      }
      Files.delete(failureFile);

      assertThat(cluster.runCommand("rejected", "replay", "--kind", "rejected").assertFailure())
          .contains("replayed: 1. Failed again: 1.");
    }
  }

  @Test
  void blocksThePartitionOfAFailingSourceRecordByDefault() throws Exception {
    Path failureFile = Files.createFile(directory.resolve("failing"));
    Path input =
        Files.writeString(
            directory.resolve("input.jsonl"),
            """
            {"key":"ordered","id":0}
            {"key":"ordered","id":2}
            {"key":"ordered","id":3}
            """);
    Path jar = CounterCluster.writeJobJar(directory, DependentCounterJob.class);
    try (var started = startCluster(jar, input, failureFile, failureFile, Map.of())) {
      cluster = started;
      cluster.awaitStatus(
          status -> status.path("wait_reasons").toString().contains("The partition waits"));

      JsonNode blocked = waitForAnswer("ordered", answer -> answer.path("lag_ms").asLong() > 5000);
      assertThat(blocked.path("value").asLong()).as("count after source.hold-delay").isOne();

      Files.delete(failureFile);
      var _ = waitForAnswer("ordered", answer -> answer.path("value").asLong() == 3);
      assertThat(cluster.runCommand("rejected", "list", "--kind", "rejected").assertSuccess())
          .contains("No records.");
    }
  }

  private JsonNode waitForAnswer(String key, Predicate<JsonNode> condition) {
    return await()
        .atMost(CounterCluster.TIMEOUT)
        .ignoreExceptionsInstanceOf(AssertionError.class)
        .until(
            () -> Json.MAPPER.readTree(cluster.runCommand("get", key).assertSuccess()), condition);
  }

  private CounterCluster startCluster(
      Path jar,
      Path input,
      Path sourceFailureFile,
      Path stageFailureFile,
      Map<String, String> extraSettings)
      throws IOException {
    Map<String, String> settings = new HashMap<>(extraSettings);
    settings.putAll(
        Map.of(
            "job.jar",
            jar.toString(),
            "job.class-name",
            DependentCounterJob.class.getName(),
            "job.parameters.source-failure-file",
            sourceFailureFile.toString(),
            "job.parameters.stage-failure-file",
            stageFailureFile.toString(),
            "sources.events",
            input.toUri().toString(),
            "source.hold-delay",
            "1s"));
    return new CounterCluster(directory.resolve("cluster"), 1, 1, settings);
  }

  private void assertTextIsEscaped() throws Exception {
    assertThat(
            List.of(
                Files.readString(cluster.getProcesses().getNode("worker-0").getLogFile()),
                cluster.runCommand("status").assertSuccess(),
                cluster.runCommand("rejected", "list").assertSuccess()))
        .allSatisfy(
            text ->
                assertThat(text).contains("stage\\nforged").doesNotContain("\nforged", "SECRET"));
  }

  private void assertFailedResubmissionsAreReported() throws Exception {
    assertThat(cluster.runCommand("rejected", "replay", "--kind", "held").assertFailure())
        .contains("retried: 2. Of those, failed again: 2.");
    cluster.runCommand("rejected", "set-aside", "--stage", "counters").assertSuccess();
    assertThat(cluster.runCommand("rejected", "replay", "--kind", "rejected").assertFailure())
        .contains("replayed: 0. Failed again: 1.");
    assertThat(cluster.runCommand("rejected", "set-aside", "--stage", "counters").assertSuccess())
        .contains("set aside: 1.");
    Process export =
        KeyflowProgram.createProcessBuilder(
                "rejected", "list", "--json", "--dir", directory.resolve("cluster"))
            .redirectOutput(Path.of("/dev/full").toFile())
            .start();
    assertThat(export.waitFor()).as("exit code of an export to a full disk").isOne();
  }

  private void loseLog() throws IOException {
    cluster.killNodes(NodeRole.WORKER);
    cluster.killNodes(NodeRole.COORDINATOR);
    Files.move(
        Path.of(cluster.getProcesses().getNode("coordinator-0").dataDirectory(), "raft"),
        directory.resolve("lost-log"));
    cluster.restartNodes(NodeRole.COORDINATOR);
    cluster.restartNodes(NodeRole.WORKER);
    cluster.awaitWaitReason("STORE_NOT_EMPTY");
  }

  private void assertFailedStartsAreReported() throws Exception {
    cluster.runCommand("savepoint", "--stop", directory.resolve("savepoint")).assertSuccess();
    assertThat(cluster.runCommand("local", "restart", "worker-0").assertFailure())
        .contains("worker-0 is not running");
    assertThat(cluster.runCommand("resume", "--timeout", "1s").assertFailure())
        .contains("does not serve yet");
  }
}
