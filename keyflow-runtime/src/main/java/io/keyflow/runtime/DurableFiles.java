package io.keyflow.runtime;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** File operations whose result survives a power loss. Every method blocks. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Creates {@code directory} and its missing parents, and returns its absolute path. */
  public static Path createDirectories(Path directory) throws IOException {
    Path absolute = directory.toAbsolutePath();
    if (!Files.isDirectory(absolute)) {
      Path parent = createDirectories(requireNonNull(absolute.getParent()));
      Files.createDirectories(absolute);
      forcePath(parent);
    }
    return absolute;
  }

  /**
   * Atomically replaces {@code target} by {@code temporaryFile}, which is in the same directory.
   */
  public static void commitFile(Path temporaryFile, Path target) throws IOException {
    forcePath(temporaryFile);
    Files.move(temporaryFile, target, StandardCopyOption.ATOMIC_MOVE);
    forceParent(target);
  }

  /** Makes the creation or the rename of {@code path} durable. */
  public static void forceParent(Path path) throws IOException {
    forcePath(requireNonNull(path.toAbsolutePath().getParent()));
  }

  /** Forces a file or a directory to disk. */
  public static void forcePath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
