package io.keyflow.tests.operations;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.keyflow.cli.local.NodeRole;
import io.keyflow.client.KeyflowClient;
import io.keyflow.client.KeyflowException;
import io.keyflow.tests.process.KeyflowProgram;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Each line of a file counts once, or status names the command that continues the file (R3). */
@Tag("long")
class FileChangeIT {
  private static final String HEADER = "{\"key\":\"header\",\"id\":0}\n";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private Path input;
  private Path log;
  private long eventCount;

  @BeforeEach
  void createInput() throws IOException {
    input = Files.createDirectory(directory.resolve("input"));
    log = input.resolve("log");
  }

  @Test
  void continuesChangedFilesOnlyAtThePositionsThatAnOperatorGives() throws Exception {
    appendEvents(log, 20);
    var settings = Map.of("sources.events", input.toString());
    try (var cluster = new CounterCluster(directory.resolve("cluster"), 1, 1, settings);
        KeyflowClient client = cluster.createClient()) {
      waitForSavedEvents(cluster, client);

      // An edit.
      removeLine(log, 10);
      long editedSize = Files.size(log);
      appendEvents(log, 5);
      waitForReason(cluster, "{\"source\":\"events\",\"partition\":\"log\",\"offset\":0}");
      assertRefused(cluster, "split log");
      restorePosition(cluster, "log", editedSize).assertSuccess();
      waitForSavedEvents(cluster, client);

      // A rotation that is not declared.
      Files.move(log, input.resolve("log.1"));
      appendEvents(input.resolve("log.1"), 5);
      appendEvents(log, 20);
      waitForReason(cluster, "`source.follow-rotation: true`");
      restorePosition(cluster, "log", 0).assertSuccess();
      waitForSavedEvents(cluster, client);

      // A saved file is deleted, which a restore does not report.
      Files.delete(input.resolve("log.1"));
      appendEvents(input.resolve("next"), 20);
      waitForSavedEvents(cluster, client);
      cluster.runCommand("restore").assertSuccess();
      waitForSavedEvents(cluster, client);

      // An edit and a rename while the job is stopped.
      cluster.killNodes(NodeRole.WORKER);
      removeLine(log, 10);
      Path renamed = Files.move(log, input.resolve("renamed"));
      editedSize = Files.size(renamed);
      appendEvents(renamed, 5);
      Files.writeString(log, "");
      cluster.restartNodes(NodeRole.WORKER);
      waitForReason(cluster, "\"partition\":\"renamed\"");
      assertRefused(cluster, "split renamed");
      restorePosition(cluster, "renamed", editedSize, "--skip-missing-input").assertSuccess();
      waitForSavedEvents(cluster, client);
    }
  }

  @Test
  void countsEachLineOnceWhileFilesAreRotatedAndNodesFail() throws Exception {
    var random = new SplittableRandom(Long.getLong("keyflow.fileSeed", 1));
    Files.writeString(log, HEADER);
    appendEvents(log, 100);
    var settings = Map.of("sources.events", input.toString(), "source.follow-rotation", "true");
    try (var cluster = new CounterCluster(directory.resolve("cluster"), 1, 2, settings);
        KeyflowClient client = cluster.createClient()) {
      for (int rotation = 1; rotation <= 12; rotation++) {
        for (int batchCount = random.nextInt(1, 30); batchCount > 0; batchCount--) {
          appendEvents(log, random.nextInt(1, 2000));
          Thread.sleep(random.nextInt(200)); // Paces the writer.
        }
        List<NodeRole> failedRoles =
            switch (rotation % 6) {
              case 2 -> List.of(NodeRole.WORKER);
              case 4 -> List.of(NodeRole.COORDINATOR);
              case 5 -> List.of(NodeRole.COORDINATOR, NodeRole.WORKER);
              default -> List.of();
            };
        failedRoles.forEach(cluster::killNodes);
        for (int number = rotation - 1; number > 0; number--) {
          Files.move(input.resolve("log." + number), input.resolve("log." + (number + 1)));
        }
        if (random.nextBoolean()) {
          Files.move(log, input.resolve("log.1"));
          appendEvents(input.resolve("log.1"), 10);
        } else {
          Files.copy(log, input.resolve("log.1"));
        }
        Files.writeString(log, HEADER);
        appendEvents(log, 1);
        failedRoles.forEach(cluster::restartNodes);
        if (rotation % 3 == 0) {
          waitForEvents(client);
        }
      }
      waitForSavedEvents(cluster, client);
      assertThat(CounterTraffic.fetchCount(client, "header")).isEqualTo(13);
    }
  }

  @Test
  void removesThePositionsOfManyDeletedFiles() throws Exception {
    List<Path> files =
        IntStream.range(0, 2500).mapToObj(index -> input.resolve("file" + index)).toList();
    for (Path file : files) {
      appendEvents(file, 2);
    }
    var settings = Map.of("sources.events", input.toString());
    try (var cluster = new CounterCluster(directory.resolve("cluster"), 1, 2, settings);
        KeyflowClient client = cluster.createClient()) {
      waitForSavedEvents(cluster, client);
      long attempt = cluster.awaitStatus(_ -> true).required("attempt").asLong();

      for (Path file : files) {
        Files.delete(file);
      }
      appendEvents(log, 20);

      cluster.awaitStatus(status -> status.required("attempt").asLong() > attempt);
      waitForSavedEvents(cluster, client);
      assertThat(
              KeyflowProgram.runKeyflow("inspect", "--positions", cluster.getStoreDirectory())
                  .assertSuccess())
          .contains("\"log\"")
          .doesNotContain("\"file0\"");
    }
  }

  private void appendEvents(Path file, int count) throws IOException {
    Files.write(
        file,
        LongStream.rangeClosed(eventCount + 1, eventCount + count)
            .mapToObj(id -> "{\"key\":\"key\",\"id\":" + id + "}")
            .toList(),
        CREATE,
        APPEND);
    eventCount += count;
  }

  private static void removeLine(Path file, int lineIndex) throws IOException {
    List<String> lines = Files.readAllLines(file);
    lines.remove(lineIndex);
    Files.write(file, lines);
  }

  private KeyflowProgram.Result restorePosition(
      CounterCluster cluster, String name, long offset, String... options) throws Exception {
    Path positions =
        Files.writeString(
            directory.resolve("positions.jsonl"),
            "{\"source\":\"events\",\"partition\":\"%s\",\"offset\":%d}\n".formatted(name, offset));
    return cluster.runCommand(
        Stream.concat(Stream.of("restore", "--positions", positions), Stream.of(options))
            .toArray());
  }

  private static void assertRefused(CounterCluster cluster, String expectedSplit) throws Exception {
    assertThat(cluster.runCommand("restore", "--skip-missing-input").assertFailure())
        .contains("--positions FILE", expectedSplit);
  }

  private static void waitForReason(CounterCluster cluster, String expectedText) {
    cluster.awaitStatus(
        status ->
            status.path("wait_reasons").findValuesAsString("message").stream()
                .anyMatch(message -> message.contains(expectedText)));
  }

  private void waitForSavedEvents(CounterCluster cluster, KeyflowClient client) {
    waitForEvents(client);
    long firstId = cluster.awaitStatus(_ -> true).path("completed_checkpoint_id").asLong();
    cluster.awaitStatus(
        status ->
            status.path("completed_checkpoint_id").asLong() > firstId
                && status.path("wait_reasons").isEmpty());
    waitForEvents(client);
  }

  /** The sum of the IDs shows a line that counts twice in place of another. */
  private void waitForEvents(KeyflowClient client) {
    await()
        .atMost(CounterCluster.TIMEOUT)
        .ignoreExceptionsInstanceOf(KeyflowException.class)
        .untilAsserted(
            () ->
                assertThat(client.getRawView("counter").get("key").getValue().orElse(""))
                    .contains(
                        "\"count\":" + eventCount + ",",
                        "\"id_sum\":" + eventCount * (eventCount + 1) / 2 + "}"));
  }
}
