package io.keyflow.connectors.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.connector.ObjectUpload;
import io.keyflow.connectors.Connectors;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileSystemStoreTest extends CheckpointStoreContract {
  @TempDir Path rootDirectory;

  @Override
  CheckpointStore getStore() {
    return Connectors.createCheckpointStore(rootDirectory.toUri().toString(), Map.of());
  }

  @Test
  void commitForcesTheFileAndThenEveryDirectoryAboveIt(@TempDir Path recordingDirectory)
      throws IOException {
    getStore().writeObject("first", new byte[1]);
    Path recordingFile = recordingDirectory.resolve("force.jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      getStore().writeObject("a/b/object", new byte[1]);
      recording.dump(recordingFile);
    }

    List<String> forcedPaths =
        RecordingFile.readAllEvents(recordingFile).stream()
            .sorted(Comparator.comparing(RecordedEvent::getStartTime))
            .map(event -> rootDirectory.relativize(Path.of(event.getString("path"))).toString())
            .toList();
    assertThat(forcedPaths).hasSize(4).endsWith("a/b", "a", "");
    assertThat(forcedPaths.getFirst()).startsWith("a/b/.upload-");
  }

  @Test
  void listingDeletesOnlyAbandonedUploads() throws IOException {
    var nowNanos = new AtomicLong();
    var writer = new FileSystemStore(rootDirectory, nowNanos::get);
    try (ObjectUpload activeUpload = writer.createObject("active")) {
      Path active;
      try (Stream<Path> uploads = Files.list(rootDirectory)) {
        active = uploads.findFirst().orElseThrow();
      }
      Path abandoned =
          Files.createFile(Files.createDirectory(rootDirectory.resolve("a")).resolve(".upload-1"));
      Path ofOldRelease =
          Files.createFile(Files.createDirectory(rootDirectory.resolve(".uploads")).resolve("1"));

      for (int minute = 0; minute <= 11; minute++) {
        assertThat(abandoned).exists();
        // The file server's clock is decades behind.
        Files.setLastModifiedTime(active, FileTime.from(minute, TimeUnit.MINUTES));
        nowNanos.set(TimeUnit.MINUTES.toNanos(minute));
        assertThat(writer.listAllObjects("")).isEmpty();
      }

      assertThat(abandoned.getParent()).doesNotExist();
      assertThat(ofOldRelease).doesNotExist();
      activeUpload.commit();
    }
    assertThat(listNames("")).containsExactly("active");
  }

  @Test
  void rejectsANameOutsideItsDirectory() {
    assertThatThrownBy(() -> getStore().readObject("../outside"))
        .hasMessageContaining("expected a relative path below");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "hdfs://host/path", "file://relative/path", "s3:/bucket"})
  void rejectsAnUnsupportedUri(String uri) {
    assertThatThrownBy(() -> Connectors.createCheckpointStore(uri, Map.of()))
        .hasMessageContaining("expected s3://BUCKET/PREFIX");
  }
}
