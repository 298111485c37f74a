package io.keyflow.connectors.store;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.connector.CheckpointStore.ObjectInfo;
import io.keyflow.api.connector.ObjectUpload;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A store in a directory that every node can access. An upload is written to a hidden file, forced
 * to disk and renamed, so an object is either absent or complete.
 *
 * <p>Thread ownership: thread-safe, also across processes.
 */
public final class FileSystemStore implements CheckpointStore {
  /** Where releases up to 0.2.1 write their uploads. */
  private static final String UPLOAD_DIRECTORY_NAME = ".uploads";

  private static final Duration ABANDONED_UPLOAD_AGE = Duration.ofMinutes(10);

  /** An upload's size and modification time, and when this process first saw them. */
  private record UploadState(long sizeBytes, FileTime modificationTime, long observationNanos) {}

  private final Path rootDirectory;
  private final Path uploadDirectory;
  private final AtomicLong writtenBytes = new AtomicLong();
  private final LongSupplier nanoClock;
  private final Map<Path, UploadState> statesByUpload = new ConcurrentHashMap<>();
  private volatile boolean isWriter;

  /** The directory is created by the first write. */
  public FileSystemStore(Path rootDirectory) {
    this(rootDirectory, System::nanoTime);
  }

  FileSystemStore(Path rootDirectory, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.rootDirectory = rootDirectory.toAbsolutePath().normalize();
    this.uploadDirectory = this.rootDirectory.resolve(UPLOAD_DIRECTORY_NAME);
  }

  @Override
  public ObjectUpload createObject(String name) throws IOException {
    isWriter = true;
    return new FileUpload(rootDirectory, resolveName(name), writtenBytes::addAndGet);
  }

  @Override
  public long getWrittenBytes() {
    return writtenBytes.get();
  }

  @Override
  public InputStream openRange(String name, long offset, long length) throws IOException {
    return new FileRangeInputStream(FileChannel.open(resolveName(name)), offset, length);
  }

  @Override
  public long getObjectSize(String name) throws IOException {
    return Files.size(resolveName(name));
  }

  /**
   * Returns a single page. An instance that has written also deletes the uploads of crashed
   * processes that it finds.
   */
  @Override
  public ObjectPage listObjects(String prefix, @Nullable String pageToken) throws IOException {
    int separatorIndex = prefix.lastIndexOf('/');
    Path startDirectory =
        separatorIndex < 0 ? rootDirectory : resolveName(prefix.substring(0, separatorIndex));
    List<ObjectInfo> objects = new ArrayList<>();
    Map<Path, BasicFileAttributes> uploads = new HashMap<>();
    listFiles(startDirectory)
        .forEach(
            (file, attributes) -> {
              String name =
                  rootDirectory.relativize(file).toString().replace(File.separatorChar, '/');
              if (String.valueOf(file.getFileName()).startsWith(FileUpload.NAME_PREFIX)
                  || file.startsWith(uploadDirectory)) {
                uploads.put(file, attributes);
              } else if (name.startsWith(prefix)) {
                objects.add(new ObjectInfo(name, attributes.size()));
              }
            });
    objects.sort(Comparator.comparing(ObjectInfo::name));
    if (isWriter) {
      deleteAbandonedUploads(startDirectory, uploads);
    }
    return new ObjectPage(objects, null);
  }

  @Override
  public void deleteObject(String name) throws IOException {
    deleteFile(rootDirectory, resolveName(name));
  }

  static void deleteFile(Path rootDirectory, Path file) throws IOException {
    Path path = file;
    try {
      while (!path.equals(rootDirectory)) {
        Files.deleteIfExists(path);
        path = requireNonNull(path.getParent());
        if (Files.isSymbolicLink(path)) {
          return;
        }
      }
    } catch (DirectoryNotEmptyException _) {
      // Only the directories that became empty are deleted.
    }
  }

  @Override
  public String toString() {
    return rootDirectory.toString();
  }

  private Path resolveName(String name) throws IOException {
    Path path = rootDirectory.resolve(name).normalize();
    if (!path.startsWith(rootDirectory) || path.equals(rootDirectory)) {
      throw new IOException(
          "Object name is '%s', expected a relative path below %s".formatted(name, rootDirectory));
    }
    return path;
  }

  /**
   * Deleting an upload that is still in progress is safe: its commit fails. The age is measured
   * with the monotonic clock, because wall clocks of nodes and file servers can differ.
   */
  private void deleteAbandonedUploads(Path directory, Map<Path, BasicFileAttributes> uploads)
      throws IOException {
    statesByUpload
        .keySet()
        .removeIf(file -> file.startsWith(directory) && !uploads.containsKey(file));
    long nowNanos = nanoClock.getAsLong();
    for (var upload : uploads.entrySet()) {
      Path file = upload.getKey();
      BasicFileAttributes attributes = upload.getValue();
      UploadState state = statesByUpload.get(file);
      if (state == null
          || state.sizeBytes() != attributes.size()
          || !state.modificationTime().equals(attributes.lastModifiedTime())) {
        statesByUpload.put(
            file, new UploadState(attributes.size(), attributes.lastModifiedTime(), nowNanos));
      } else if (nowNanos - state.observationNanos() > ABANDONED_UPLOAD_AGE.toNanos()
          && Files.isWritable(requireNonNull(file.getParent()))) {
        deleteFile(rootDirectory, file);
      }
    }
  }

  /** Lists recursively, and omits files and directories that are deleted concurrently. */
  private static Map<Path, BasicFileAttributes> listFiles(Path directory) throws IOException {
    Map<Path, BasicFileAttributes> files = new HashMap<>();
    Files.walkFileTree(
        directory,
        Set.of(FileVisitOption.FOLLOW_LINKS),
        Integer.MAX_VALUE,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            files.put(file, attributes);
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
    return files;
  }
}
