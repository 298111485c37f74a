package io.keyflow.tests.operations;

import static io.keyflow.tests.operations.CounterTraffic.KEY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.cli.local.NodeRole;
import io.keyflow.tests.process.KeyflowProgram;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Follows docs/operations.md for a failover to another Kafka cluster, whose offsets differ (R3).
 */
@Tag("long")
class MirrorFailoverIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void standbyReflectsAndPublishesEachEventOnceAtTranslatedPositions() throws Exception {
    Path savepoint = directory.resolve("savepoint");
    List<Long> unmirroredIds;
    List<Long> savedIds;
    List<Long> otherSavedIds;
    List<Long> laterIds;
    try (var primary = new CounterCluster(directory.resolve("primary"), 1, 1, Map.of());
        var traffic = new CounterTraffic(primary.getBootstrapServers())) {
      unmirroredIds = traffic.produceEvents(0);
      savedIds = traffic.produceEvents(0);
      otherSavedIds = traffic.produceEvents(1);
      traffic.awaitExactState(primary);
      primary.runCommand("savepoint", "--stop", savepoint).assertSuccess();
      traffic.awaitExactOutput();
      laterIds = traffic.produceEvents(0);
    }

    var settings = Map.of("checkpoint.initial-savepoint", savepoint.toString());
    try (var standby = new CounterCluster(directory.resolve("standby"), 1, 2, settings);
        var mirror = new CounterTraffic(standby.getBootstrapServers())) {
      mirror.copyEvents(0, savedIds);
      mirror.copyEvents(1, otherSavedIds);
      Thread.sleep(2); // Kafka's timestamps count milliseconds.
      Instant savepointTime = Instant.now();
      mirror.copyEvents(0, laterIds);
      mirror.includeEvents(unmirroredIds);
      assertThat(standby.awaitWaitReason("SOURCE_DATA_LOST"))
          .contains("keyflow restore %s --positions FILE".formatted(savepoint))
          .doesNotContain("--skip-missing-input");
      assertThat(standby.runCommand("restore", savepoint, "--skip-missing-input").assertFailure())
          .contains("the topic ID is");
      List<String> lines =
          KeyflowProgram.runKeyflow("inspect", savepoint, "--positions")
              .assertSuccess()
              .lines()
              .sorted()
              .toList();
      assertThat(lines).containsExactly(formatLine(0, 2 * KEY_COUNT), formatLine(1, KEY_COUNT));
      assertThat(restorePositions(standby, savepoint, formatLine(0, 201)).assertFailure())
          .contains("events-0: the offset is 201, expected 0 to 200");

      restorePositions(standby, savepoint, formatLine(0, KEY_COUNT), lines.getLast())
          .assertSuccess();

      mirror.awaitExactState(standby);
      // The primary has published the output of the savepoint's events.
      List.of(unmirroredIds, savedIds, otherSavedIds).forEach(mirror::excludeEvents);
      mirror.awaitExactOutput();

      assertThat(
              standby
                  .runCommand("restore", savepoint, "--positions-at", savepointTime)
                  .assertSuccess())
          .contains("events-0: offset 100, instead of 200", "events-1: offset 100, instead of 100");

      List.of(unmirroredIds, savedIds, otherSavedIds).forEach(mirror::includeEvents);
      standby.restartNodes(NodeRole.WORKER);
      mirror.awaitExactState(standby);
    }
  }

  private KeyflowProgram.Result restorePositions(
      CounterCluster cluster, Path savepoint, String... lines) throws Exception {
    Path file = Files.write(directory.resolve("positions.jsonl"), List.of(lines));
    return cluster.runCommand("restore", savepoint, "--positions", file);
  }

  private static String formatLine(int partition, long offset) {
    return "{\"source\":\"events\",\"partition\":\"events-%d\",\"offset\":%d}"
        .formatted(partition, offset);
  }
}
