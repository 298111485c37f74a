package io.keyflow.bench.cluster;

import io.keyflow.cli.CommandException;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The directory of one run's cluster. Closing it deletes Kafka's data, the checkpoints and the
 * workers' caches, which can be gigabytes. The logs remain unless the directory is temporary and
 * the run did not fail.
 */
public final class RunDirectory implements AutoCloseable {
  /** The subdirectory of a worker's data directory that has its checkpoints and segments. */
  static final String CACHE_NAME = "cache";

  private final Path path;
  private final boolean isTemporary;
  private volatile boolean needsLogs = true;

  private RunDirectory(Path path, boolean isTemporary) {
    this.path = path.toAbsolutePath().normalize();
    this.isTemporary = isTemporary;
  }

  /**
   * Creates {@code path}, which must be absent or empty, or a temporary directory if it is null.
   */
  public static RunDirectory createDirectory(@Nullable Path path) throws IOException {
    if (path == null) {
      return new RunDirectory(Files.createTempDirectory("keyflow-"), true);
    }
    try (Stream<Path> entries = Files.list(Files.createDirectories(path))) {
      if (entries.findAny().isPresent()) {
        throw new CommandException(
            "--dir %s is not empty. A run needs a new directory.".formatted(path));
      }
    }
    return new RunDirectory(path, false);
  }

  public Path getPath() {
    return path;
  }

  /** Returns the directory for a savepoint from which the cluster starts. */
  public Path getSavepointPath() {
    return path.resolve("savepoint");
  }

  /** Lets {@link #close} delete a temporary directory entirely. */
  public void discardLogs() {
    needsLogs = false;
  }

  @Override
  public synchronized void close() {
    if (isTemporary && !needsLogs) {
      deleteRecursively(path);
    } else {
      try (var brokerDirectories = Files.newDirectoryStream(path, "{kafka,kafka-?}")) {
        brokerDirectories.forEach(RunDirectory::deleteRecursively);
        listCaches().forEach(RunDirectory::deleteRecursively);
      } catch (IOException exception) {
        throw new UncheckedIOException("Cannot list " + path, exception);
      }
      deleteRecursively(path.resolve("checkpoints"));
      deleteRecursively(getSavepointPath());
    }
  }

  /** Returns the size of the files below {@code root}, which may change meanwhile. */
  static long measureBytes(Path root) {
    File[] children = root.toFile().listFiles();
    return children == null
        ? root.toFile().length()
        : Stream.of(children).mapToLong(child -> measureBytes(child.toPath())).sum();
  }

  private List<Path> listCaches() throws IOException {
    try (Stream<Path> nodes = Files.list(path)) {
      return nodes.map(node -> node.resolve(CACHE_NAME)).filter(Files::isDirectory).toList();
    }
  }

  public static void deleteRecursively(Path root) {
    if (!Files.exists(root)) {
      return;
    }
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException("Cannot delete " + root, exception);
    }
  }
}
