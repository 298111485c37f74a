package io.keyflow.runtime.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.runtime.config.ConfigException;
import io.keyflow.runtime.disk.Disk.FileInfo;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryDiskTest {
  @TempDir private Path directory;

  @Test
  void readsRangesThatAnEarlierProcessHasWritten() throws IOException {
    byte[] content = new byte[1_000_000];
    new Random(1).nextBytes(content);
    try (DirectoryDisk disk = DirectoryDisk.open(directory)) {
      disk.writeRange("a/b/file.part", 0, content, 0, 400_000);
      disk.writeRange("a/b/file.part", 400_000, content, 400_000, 600_000);
      disk.renameFile("a/b/file.part", "a/b/file");
    }

    try (DirectoryDisk disk = DirectoryDisk.open(directory)) {
      assertThat(disk.listFiles("a")).containsExactly(new FileInfo("a/b/file", content.length));
      assertThat(disk.readRange("a/b/file", 0, Integer.MAX_VALUE)).isEqualTo(content);
      assertThat(disk.readRange("a/b/file", 999_990, 100))
          .isEqualTo(Arrays.copyOfRange(content, 999_990, content.length));
      assertThat(disk.readRange("a/b/file", 2_000_000, 500_000)).isEmpty();
    }
  }

  @Test
  void reportsMissingFilesOnlyForReads() throws IOException {
    try (DirectoryDisk disk = DirectoryDisk.open(directory)) {
      disk.deleteFile("absent/file");

      assertThat(disk.listFiles("absent")).isEmpty();
      assertThatThrownBy(() -> disk.readRange("absent/file", 0, 1))
          .isInstanceOf(NoSuchFileException.class);
    }
  }

  @Test
  void refusesDirectoryOfAnotherWorker() throws IOException {
    try (DirectoryDisk _ = DirectoryDisk.open(directory)) {
      assertThatThrownBy(() -> DirectoryDisk.open(directory))
          .isInstanceOf(ConfigException.class)
          .hasMessageContainingAll("node.data-directory", directory.toString());
    }
  }
}
