package io.keyflow.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.connectors.Connectors;
import io.keyflow.coordinator.savepoint.SavepointTarget;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SavepointTargetTest {
  @TempDir Path directory;

  @BeforeEach
  void createClusterFiles() throws IOException {
    openStore(directory + "/checkpoints").writeObject("owners/own", new byte[1]);
    openStore(directory + "/other").writeObject("owners/other", new byte[1]);
    Files.createSymbolicLink(directory.resolve("link"), directory.resolve("checkpoints/owners"));
    Files.createDirectories(directory.resolve("data/raft"));
    Files.createFile(directory.resolve("data/raft.lock"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "checkpoints/owners/monday",
        "checkpoints/rejected",
        "checkpoints/x/../checkpoints/a/",
        "checkpoints/.uploads/a",
        "link/monday",
        "other/replays/a",
        "data/raft/monday"
      })
  void refusesADirectoryThatAClusterManages(String path) {
    assertThatThrownBy(() -> checkTarget(path)).hasMessageContaining("which a cluster manages");
    assertThat(directory.resolve(path).normalize()).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(strings = {"checkpoints/savepoints/monday", "backups/owners/a", "raft/a", "data/a"})
  void acceptsOtherDirectories(String path) {
    assertThatCode(() -> checkTarget(path)).doesNotThrowAnyException();
  }

  @Test
  void deletesNothingInARefusedTarget() throws IOException {
    openStore(directory + "/used").writeObject("notes", new byte[1]);
    Path oldFile = Files.createFile(directory.resolve("used/.upload-old"));
    Files.setLastModifiedTime(oldFile, FileTime.fromMillis(0));

    assertThatThrownBy(() -> checkTarget("used")).hasMessageContaining("is not empty");
    assertThat(oldFile).exists();
  }

  private void checkTarget(String path) throws IOException {
    String uri = "file://" + directory + "/" + path;
    new SavepointTarget(openStore(directory + "/checkpoints"), SavepointTargetTest::openStore)
        .checkTarget(openStore(uri), uri);
  }

  private static CheckpointStore openStore(String uri) {
    return Connectors.createCheckpointStore(uri, Map.of());
  }
}
