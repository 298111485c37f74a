package io.keyflow.coordinator.raft;

import io.keyflow.runtime.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.Stream;
import org.apache.ratis.thirdparty.com.google.common.base.Throwables;
import org.apache.ratis.util.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds the exclusive lock on a member's Raft directory, and replaces it when it is corrupt. */
final class StorageDirectory implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(StorageDirectory.class);

  private final Path directory;
  private final FileChannel lockFile;

  StorageDirectory(Path directory) throws IOException {
    this.directory = DurableFiles.createDirectories(directory);
    this.lockFile =
        FileChannel.open(
            resolveSibling(".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (lockFile.tryLock() == null) {
      lockFile.close();
      throw new IOException(
          "Another process uses %s. Give each node its own node.data-directory."
              .formatted(directory));
    }
  }

  /**
   * Renames the directory after Ratis has failed to load it, so that the member can start empty.
   *
   * @param replicated whether other members have a copy of the log
   * @throws IOException if the cause is not corruption, or there is no other copy
   */
  void replaceIfCorrupt(Exception loadFailure, boolean replicated) throws IOException {
    Throwable rootCause = Throwables.getRootCause(loadFailure);
    if (rootCause instanceof SnapshotFile.UnsupportedFormatException unsupported) {
      throw unsupported;
    }
    String message = "Cannot load the Raft log in %s: %s".formatted(directory, rootCause);
    // Ratis reports a directory without write permission as a missing one.
    if (isSystemFailure(loadFailure)
        || !Files.isWritable(directory.resolve(RaftMemberConfig.GROUP_ID.getUuid().toString()))) {
      throw new IOException(message, loadFailure);
    }
    if (!replicated) {
      throw new IOException(
          message
              + ". A single coordinator has no other copy: rename that directory, start the"
              + " coordinator and run `keyflow restore`.",
          loadFailure);
    }
    discardLog(message);
  }

  /** Renames the directory, and creates an empty one. */
  void discardLog(String cause) throws IOException {
    Path renamed = Files.move(directory, resolveSibling(".corrupt-" + System.currentTimeMillis()));
    DurableFiles.forceParent(renamed);
    DurableFiles.createDirectories(directory);
    LOG.warn("{}. It is now {}, and this coordinator rejoins with an empty log.", cause, renamed);
  }

  /** Returns whether the directory has a log segment or a snapshot. */
  boolean hasLog() throws IOException {
    try (Stream<Path> paths = Files.walk(directory, FileVisitOption.FOLLOW_LINKS)) {
      return paths.anyMatch(path -> path.toFile().getName().matches("log_.*|snapshot\\.\\d.*"));
    }
  }

  /** Deletes what a start without a log has left, such as the voters that it assumed. */
  void clearDirectory() throws IOException {
    FileUtils.deleteFully(directory.resolve(RaftMemberConfig.GROUP_ID.getUuid().toString()));
  }

  /**
   * Returns whether the JVM or a system call has failed, which says nothing about the files'
   * content. Java has no exception type for most error numbers, such as that of a full disk.
   */
  static boolean isSystemFailure(Exception failure) {
    Throwable rootCause = Throwables.getRootCause(failure);
    StackTraceElement[] frames = rootCause.getStackTrace();
    return rootCause instanceof FileSystemException
        || rootCause instanceof Error
        || (rootCause instanceof IOException && frames.length > 0 && frames[0].isNativeMethod());
  }

  @Override
  public void close() throws IOException {
    lockFile.close();
  }

  Path resolveSibling(String suffix) {
    return directory.resolveSibling(directory.getFileName() + suffix);
  }
}
