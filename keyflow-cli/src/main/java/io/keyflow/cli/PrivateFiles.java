package io.keyflow.cli;

import io.keyflow.runtime.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Writes files that can hold secrets. */
public final class PrivateFiles {
  private PrivateFiles() {}

  /**
   * Atomically and durably replaces {@code file} by one that only its owner can read, creating its
   * directory.
   */
  public static void replaceFile(Path file, String content) {
    try {
      Path directory = DurableFiles.createDirectories(file.toAbsolutePath().resolveSibling(""));
      Path temporaryFile = Files.createTempFile(directory, "pending", ".tmp");
      Files.writeString(temporaryFile, content);
      DurableFiles.commitFile(temporaryFile, file);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write %s: %s".formatted(file, e), e);
    }
  }
}
