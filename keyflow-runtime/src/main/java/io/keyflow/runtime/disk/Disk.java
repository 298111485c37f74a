package io.keyflow.runtime.disk;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * The files of one worker. Names are relative paths with {@code /} as the separator.
 *
 * <p>Nothing is forced to the device, so after the loss of a machine a file can be absent,
 * truncated or partly zero. A disk can also be an old copy, or change any byte. Callers therefore
 * verify all that they read, and have another source for it (K12).
 *
 * <p>Thread ownership: thread-safe. Every method that declares {@link IOException} can block for
 * any time. Call those on one of the disk's executors or on the blocking executor.
 */
public interface Disk {
  /** An entry of a listing. {@code name} includes the directory. */
  record FileInfo(String name, long sizeBytes) {}

  /** The size of the file system, and what this process can still write to it. */
  record Space(long totalBytes, long freeBytes) {}

  /**
   * Returns the threads for short reads that something waits for. Tasks run in no particular order.
   * The queue has no limit, so callers bound their own requests.
   */
  Executor getReadExecutor();

  /** Like {@link #getReadExecutor}, for writes and other work that must not delay those reads. */
  Executor getBackgroundExecutor();

  /**
   * Writes {@code length} bytes of {@code array} at {@code position} of a file. Creates the file
   * and its directories if they are missing. After a failure, any prefix may have been written.
   */
  void writeRange(String name, long position, byte[] array, int offset, int length)
      throws IOException;

  /**
   * Returns {@code length} bytes from {@code position}, or fewer if the file ends first.
   *
   * @throws NoSuchFileException if the file does not exist
   */
  byte[] readRange(String name, long position, int length) throws IOException;

  /**
   * Returns the size of a file in bytes.
   *
   * @throws NoSuchFileException if the file does not exist
   */
  long getFileSize(String name) throws IOException;

  /** Renames a file atomically within its directory, and replaces any file {@code newName}. */
  void renameFile(String name, String newName) throws IOException;

  /** Deletes a file if it exists. */
  void deleteFile(String name) throws IOException;

  /** Lists the files below {@code directory} at any depth, in name order. It need not exist. */
  List<FileInfo> listFiles(String directory) throws IOException;

  Space measureSpace() throws IOException;
}
