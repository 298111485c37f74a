package io.keyflow.runtime.process;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import io.keyflow.runtime.config.ConfigException;
import io.keyflow.runtime.disk.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileStore;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The disk in the subdirectory {@code cache} of a worker's data directory. It keeps no file open
 * between calls, so the number of files is not limited by that of file descriptors. Thread-safe.
 */
public final class DirectoryDisk implements Disk, Closeable {
  private static final int READ_THREAD_COUNT = 16;
  private static final int BACKGROUND_THREAD_COUNT = 4;
  private static final int IDLE_THREAD_TIMEOUT_SECONDS = 30;

  /** The JDK keeps a direct buffer of the largest transfer's size for each thread. */
  private static final int MAX_TRANSFER_BYTES = 128 << 10;

  private final Path root;
  private final FileChannel lockFile;
  private final FileStore fileSystem;
  private final Executor readExecutor = createExecutor("disk-read-", READ_THREAD_COUNT);
  private final Executor backgroundExecutor = createExecutor("disk-", BACKGROUND_THREAD_COUNT);

  private DirectoryDisk(Path root, FileChannel lockFile, FileStore fileSystem) {
    this.root = root;
    this.lockFile = lockFile;
    this.fileSystem = fileSystem;
  }

  /**
   * Locks {@code dataDirectory} until {@link #close} or the end of the process.
   *
   * @throws ConfigException if another worker has locked it
   */
  public static DirectoryDisk open(Path dataDirectory) throws IOException {
    Path root = Files.createDirectories(dataDirectory.toAbsolutePath().resolve("cache"));
    FileStore fileSystem = Files.getFileStore(root);
    FileChannel lockFile = FileChannel.open(dataDirectory.resolve("worker.lock"), CREATE, WRITE);
    if (!tryLock(lockFile)) {
      lockFile.close();
      throw new ConfigException(
          "node.data-directory (%s) is in use by another worker. Give each node its own directory."
              .formatted(dataDirectory.toAbsolutePath()));
    }
    return new DirectoryDisk(root, lockFile, fileSystem);
  }

  @Override
  public Executor getReadExecutor() {
    return readExecutor;
  }

  @Override
  public Executor getBackgroundExecutor() {
    return backgroundExecutor;
  }

  @Override
  public void writeRange(String name, long position, byte[] array, int offset, int length)
      throws IOException {
    Path file = root.resolve(name);
    if (position == 0) {
      Files.createDirectories(requireNonNull(file.getParent()));
    }
    try (FileChannel channel = FileChannel.open(file, CREATE, WRITE)) {
      int writtenBytes = 0;
      while (writtenBytes < length) {
        int transferBytes = Math.min(MAX_TRANSFER_BYTES, length - writtenBytes);
        writtenBytes +=
            channel.write(
                ByteBuffer.wrap(array, offset + writtenBytes, transferBytes),
                position + writtenBytes);
      }
    }
  }

  @Override
  public byte[] readRange(String name, long position, int length) throws IOException {
    try (FileChannel channel = FileChannel.open(root.resolve(name))) {
      // A long length can come from a damaged file, and must not cause a long allocation.
      int availableBytes =
          length <= MAX_TRANSFER_BYTES ? length : Math.clamp(channel.size() - position, 0, length);
      byte[] bytes = new byte[availableBytes];
      int readBytes = 0;
      while (readBytes < bytes.length) {
        int transferBytes = Math.min(MAX_TRANSFER_BYTES, bytes.length - readBytes);
        int count =
            channel.read(ByteBuffer.wrap(bytes, readBytes, transferBytes), position + readBytes);
        if (count < 0) {
          return Arrays.copyOf(bytes, readBytes);
        }
        readBytes += count;
      }
      return bytes;
    }
  }

  @Override
  public long getFileSize(String name) throws IOException {
    return Files.size(root.resolve(name));
  }

  @Override
  public void renameFile(String name, String newName) throws IOException {
    Files.move(root.resolve(name), root.resolve(newName), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void deleteFile(String name) throws IOException {
    Files.deleteIfExists(root.resolve(name));
  }

  @Override
  public List<FileInfo> listFiles(String directory) throws IOException {
    List<FileInfo> files = new ArrayList<>();
    Files.walkFileTree(
        root.resolve(directory),
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            files.add(new FileInfo(root.relativize(file).toString(), attributes.size()));
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure)
              throws IOException {
            if (failure instanceof NoSuchFileException) {
              return FileVisitResult.CONTINUE;
            }
            throw failure;
          }
        });
    files.sort(Comparator.comparing(FileInfo::name));
    return files;
  }

  @Override
  public Space measureSpace() throws IOException {
    // The file system is addressed by this path, which an operator may have deleted.
    Files.createDirectories(root);
    return new Space(fileSystem.getTotalSpace(), fileSystem.getUsableSpace());
  }

  @Override
  public void close() throws IOException {
    lockFile.close();
  }

  private static boolean tryLock(FileChannel file) throws IOException {
    try {
      return file.tryLock() != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }

  private static Executor createExecutor(String threadNamePrefix, int threadCount) {
    var threads =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            IDLE_THREAD_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            ProcessEnvironment.createThreadFactory(
                Thread.ofPlatform().name(threadNamePrefix, 0), ClassLoader::getSystemClassLoader));
    threads.allowCoreThreadTimeOut(true);
    return task -> threads.execute(FatalErrors.guardTask(task));
  }
}
