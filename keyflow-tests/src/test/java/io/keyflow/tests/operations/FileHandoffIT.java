package io.keyflow.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.client.KeyflowClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file source's splits are added and moved within one attempt, while a client reads. */
@Tag("long")
class FileHandoffIT {
  private static final int LARGE_ROW_COUNT = 1_000_000;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private long expectedCount;

  /** A file that is deleted with an unread line makes its reader fail, and admits no new file. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsANewFileAndDrainsTheReaderOfADeletedOne(boolean hasUnreadLine) throws Exception {
    Path input = Files.createDirectory(directory.resolve("input"));
    addFile(input.resolve("first.jsonl"), 100);
    addFile(input.resolve("second.jsonl"), 200);
    var settings = Map.of("sources.events", input.toUri().toString());
    try (var cluster = new CounterCluster(directory.resolve("cluster"), 1, 2, settings);
        KeyflowClient client = cluster.createClient();
        var reader = CounterReader.create(client)) {
      long attempt = cluster.awaitStatus(_ -> true).required("attempt").asLong();
      reader.start(attempt);
      reader.waitForCount(expectedCount);

      addFile(input.resolve("large.jsonl"), LARGE_ROW_COUNT);
      reader.waitForCount(expectedCount);

      // Each worker reads one of the two files.
      for (String name : List.of("first.jsonl", "second.jsonl")) {
        if (hasUnreadLine) {
          Files.writeString(input.resolve(name), "{", StandardOpenOption.APPEND);
          cluster.awaitStatus(status -> status.path("wait_reasons").toString().contains(name));
        }
        Files.delete(input.resolve(name));
      }
      if (hasUnreadLine) {
        cluster.awaitStatus(
            status -> status.path("wait_reasons").toString().contains("does not exist"));
      }
      cluster.runCommand("drain", "worker-0").assertSuccess();
      if (hasUnreadLine) {
        Files.write(input.resolve("large.jsonl"), createRows(300), StandardOpenOption.APPEND);
      } else {
        addFile(input.resolve("last.jsonl"), 300);
      }
      reader.waitForCount(expectedCount);

      for (int key = 0; key < CounterTraffic.KEY_COUNT; key++) {
        assertThat(CounterTraffic.fetchCount(client, Integer.toString(key)))
            .isEqualTo(expectedCount);
      }
      assertThat(cluster.awaitStatus(_ -> true).required("attempt").asLong()).isEqualTo(attempt);
    }
  }

  private void addFile(Path file, int rowCount) throws IOException {
    Files.move(Files.write(directory.resolve("rows"), createRows(rowCount)), file);
  }

  /**
   * The IDs start at {@code rowCount}, so that files of different sizes differ in their first line.
   */
  private List<String> createRows(int rowCount) {
    expectedCount += rowCount / CounterTraffic.KEY_COUNT;
    return IntStream.range(rowCount, 2 * rowCount).mapToObj(CounterTraffic::formatEvent).toList();
  }
}
