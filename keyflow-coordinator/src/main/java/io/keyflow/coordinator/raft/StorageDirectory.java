package io.keyflow.coordinator.raft;

import io.keyflow.runtime.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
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
    Throwable rootCause = loadFailure;
    while (rootCause.getCause() != null) {
      rootCause = rootCause.getCause();
    }
    if (rootCause instanceof SnapshotFile.UnsupportedFormatException unsupported) {
      throw unsupported;
    }
    String message = "Cannot load the Raft log in %s: %s".formatted(directory, rootCause);
    if (rootCause instanceof FileSystemException || rootCause instanceof Error) {
      throw new IOException(message, loadFailure);
    }
    if (!replicated) {
      throw new IOException(
          message
              + ". A single coordinator has no other copy: rename that directory, start the"
              + " coordinator and run `keyflow restore`.",
          loadFailure);
    }
    Path renamed = Files.move(directory, resolveSibling(".corrupt-" + System.currentTimeMillis()));
    DurableFiles.forceParent(renamed);
    LOG.warn("{}. It is now {}, and this coordinator rejoins with an empty log.", message, renamed);
  }

  @Override
  public void close() throws IOException {
    lockFile.close();
  }

  Path resolveSibling(String suffix) {
    return directory.resolveSibling(directory.getFileName() + suffix);
  }
}
