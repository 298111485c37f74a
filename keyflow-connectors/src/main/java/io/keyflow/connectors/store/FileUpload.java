package io.keyflow.connectors.store;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.connector.ObjectUpload;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.UUID;
import java.util.function.LongConsumer;

/**
 * Writes a temporary file, and commits it with fsync, an atomic rename and directory fsyncs. The
 * file is beside its target, because Linux runs one rename between directories at a time in a whole
 * file system.
 */
final class FileUpload implements ObjectUpload {
  static final String NAME_PREFIX = ".upload-";

  private static final int MAX_CREATE_ATTEMPT_COUNT = 10;

  /** Bounds the direct buffer that the JDK caches per thread for heap array I/O. */
  static final int MAX_TRANSFER_BYTES = 256 * 1024;

  /** Bounds the last fsync, during which a slow file system shows no progress. */
  private static final int MAX_UNFORCED_BYTES = 16 << 20;

  private final Path rootDirectory;
  private final Path temporaryFile;
  private final Path targetFile;
  private final FileChannel channel;
  private final LongConsumer progressListener;
  private long unforcedBytes;
  private boolean isRenamed;

  FileUpload(Path rootDirectory, Path targetFile, LongConsumer progressListener)
      throws IOException {
    createDirectoryDurably(rootDirectory);
    this.rootDirectory = rootDirectory;
    this.temporaryFile = targetFile.resolveSibling(NAME_PREFIX + UUID.randomUUID());
    this.targetFile = targetFile;
    this.progressListener = progressListener;
    this.channel = createFile(temporaryFile);
  }

  @Override
  public void write(byte[] array, int offset, int length) throws IOException {
    int writtenBytes = 0;
    while (writtenBytes < length) {
      int transferBytes = Math.min(length - writtenBytes, MAX_TRANSFER_BYTES);
      int chunkBytes = channel.write(ByteBuffer.wrap(array, offset + writtenBytes, transferBytes));
      writtenBytes += chunkBytes;
      unforcedBytes += chunkBytes;
      if (unforcedBytes >= MAX_UNFORCED_BYTES) {
        channel.force(false);
        unforcedBytes = 0;
      }
      progressListener.accept(chunkBytes);
    }
  }

  @Override
  public void commit() throws IOException {
    channel.force(true);
    channel.close();
    Files.move(temporaryFile, targetFile, StandardCopyOption.ATOMIC_MOVE);
    isRenamed = true;
    // Another process can have created a directory of this path without having forced it yet.
    Path directory = targetFile;
    do {
      directory = requireNonNull(directory.getParent());
      forceDirectory(directory);
    } while (!directory.equals(rootDirectory));
  }

  @Override
  public void close() throws IOException {
    channel.close();
    if (!isRenamed) {
      FileSystemStore.deleteFile(rootDirectory, temporaryFile);
    }
  }

  /** Retries because a concurrent deletion removes directories that are empty. */
  private static FileChannel createFile(Path file) throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        Files.createDirectories(requireNonNull(file.getParent()));
        return FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
      } catch (NoSuchFileException e) {
        if (attemptCount == MAX_CREATE_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }

  private static void createDirectoryDurably(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Path parent = requireNonNull(directory.getParent());
      createDirectoryDurably(parent);
      Files.createDirectories(directory);
      forceDirectory(parent);
    }
  }

  private static void forceDirectory(Path directory) throws IOException {
    try (FileChannel directoryChannel = FileChannel.open(directory)) {
      directoryChannel.force(true);
    }
  }
}
