package io.keyflow.cli.local;

import io.keyflow.cli.CommandException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/** Serializes the commands that change a {@code cluster.json}. Thread-safe. */
final class ClusterFileLock {
  private static final String FILE_NAME = "cluster.lock";

  /** A JVM must not lock one file twice. */
  private static final Map<Path, ReentrantLock> LOCKS_BY_DIRECTORY = new ConcurrentHashMap<>();

  private ClusterFileLock() {}

  static <T> T callLocked(Path directory, Supplier<T> action) {
    ReentrantLock lock =
        LOCKS_BY_DIRECTORY.computeIfAbsent(
            directory.toAbsolutePath().normalize(), _ -> new ReentrantLock());
    lock.lock();
    try (var channel =
            FileChannel.open(
                Files.createDirectories(directory).resolve(FILE_NAME),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE);
        var _ = channel.lock()) {
      return action.get();
    } catch (IOException e) {
      throw new CommandException(
          "Cannot lock %s: %s".formatted(directory.resolve(FILE_NAME), e), e);
    } finally {
      lock.unlock();
    }
  }
}
