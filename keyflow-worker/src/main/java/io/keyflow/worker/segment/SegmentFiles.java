package io.keyflow.worker.segment;

import io.keyflow.runtime.BlockingCalls;
import io.keyflow.runtime.Failures;
import io.keyflow.runtime.Scheduler;
import io.keyflow.runtime.disk.Disk;
import io.keyflow.state.cold.SegmentId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What this worker knows of the segment files on its disk, and their changes. A file is written in
 * place: its bytes never differ from those that it may already have, and readers verify them.
 *
 * <p>Thread ownership: the segment thread. Calls to the disk run on its background executor.
 */
final class SegmentFiles {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentFiles.class);
  private static final String DIRECTORY = "segments/";

  /** Bounds the heap that the writes to a stalled disk hold. */
  private static final long MAX_QUEUED_WRITE_BYTES = 32 << 20;

  /** A restarted worker is seeded with its backups only after it serves. */
  private static final int EXTRA_TICKS_FOR_FOUND_FILE = 60;

  private static final class File {
    final long sizeBytes;
    long lastUseTick;
    boolean isDamaged;

    File(long sizeBytes, long lastUseTick) {
      this.sizeBytes = sizeBytes;
      this.lastUseTick = lastUseTick;
    }
  }

  private final Disk disk;
  private final Scheduler scheduler;
  private final Map<SegmentId, File> files = new HashMap<>();
  private final Set<SegmentId> changingFiles = new HashSet<>();

  /** The files whose change has ended since the running listing began. */
  private final Set<SegmentId> changedFiles = new HashSet<>();

  private long tick;
  private long usedBytes;
  private long queuedWriteBytes;
  private boolean isListing;
  private boolean isListed;
  private Optional<String> writeFailure = Optional.empty();

  SegmentFiles(Disk disk, Scheduler scheduler) {
    this.disk = disk;
    this.scheduler = scheduler;
  }

  static String getName(SegmentId id) {
    return DIRECTORY + id;
  }

  /** Returns whether the files of earlier processes are known. */
  boolean isListed() {
    return isListed;
  }

  long getUsedBytes() {
    return usedBytes;
  }

  /** Returns why the latest write has failed, if it has. */
  Optional<String> getWriteFailure() {
    return writeFailure;
  }

  /** Keeps a segment's file from being deleted for now, and returns whether it is complete. */
  boolean useFile(SegmentId id, int sizeBytes) {
    File file = files.get(id);
    if (file == null) {
      return false;
    }
    file.lastUseTick = tick;
    return !file.isDamaged && file.sizeBytes == sizeBytes;
  }

  /** The file stays until it is replaced, because its other records may be the only ones left. */
  void markDamaged(SegmentId id) {
    File file = files.get(id);
    if (file != null) {
      file.isDamaged = true;
    }
  }

  boolean isChanging(SegmentId id) {
    return changingFiles.contains(id);
  }

  /** Tells {@code listener} whether the file has been written. */
  void writeFile(SegmentId id, byte[] bytes, Consumer<Boolean> listener) {
    if (queuedWriteBytes > MAX_QUEUED_WRITE_BYTES || !changingFiles.add(id)) {
      listener.accept(false);
      return;
    }
    queuedWriteBytes += bytes.length;
    File previous = files.get(id);
    boolean isTooLong = previous != null && previous.sizeBytes > bytes.length;
    Consumer<Boolean> completion =
        isWritten -> {
          queuedWriteBytes -= bytes.length;
          finishChange(id);
          var file = new File(isWritten ? bytes.length : 0, tick);
          putFile(id, file);
          listener.accept(isWritten);
        };
    callDisk(
        () -> {
          if (isTooLong) {
            disk.deleteFile(getName(id));
          }
          disk.writeRange(getName(id), 0, bytes, 0, bytes.length);
          return true;
        },
        _ -> {
          writeFailure = Optional.empty();
          completion.accept(true);
        },
        failure -> {
          if (writeFailure.isEmpty()) {
            LOG.warn("Cannot write a segment to node.data-directory: {}", failure.toString());
          }
          writeFailure = Optional.of(Failures.describeFailure(failure));
          completion.accept(false);
        });
  }

  /** Advances the time, and deletes the files that were last used over {@code maxAgeTicks} ago. */
  void deleteUnusedFiles(int maxAgeTicks, boolean keepsFoundFiles) {
    List<SegmentId> unused = new ArrayList<>();
    files.forEach(
        (id, file) -> {
          file.lastUseTick = keepsFoundFiles ? file.lastUseTick : Math.min(file.lastUseTick, tick);
          if (tick - file.lastUseTick > maxAgeTicks && changingFiles.add(id)) {
            unused.add(id);
          }
        });
    tick++;
    if (unused.isEmpty()) {
      return;
    }
    unused.forEach(this::removeFile);
    // The next listing finds what a failure leaves.
    callDisk(
        () -> {
          for (SegmentId id : unused) {
            disk.deleteFile(getName(id));
          }
          return true;
        },
        _ -> unused.forEach(this::finishChange),
        _ -> unused.forEach(this::finishChange));
  }

  /**
   * Finds the files of earlier processes, and those that the disk has lost or truncated. {@code
   * listener} runs after a success.
   */
  void startListing(Runnable listener) {
    if (!isListing) {
      isListing = true;
      callDisk(
          this::listSegments,
          sizes -> {
            applyListing(sizes);
            finishListing();
            listener.run();
          },
          _ -> finishListing());
    }
  }

  private Map<SegmentId, Long> listSegments() throws IOException {
    Map<SegmentId, Long> sizes = new HashMap<>();
    for (Disk.FileInfo file : disk.listFiles(DIRECTORY)) {
      try {
        sizes.put(SegmentId.parse(file.name().substring(DIRECTORY.length())), file.sizeBytes());
      } catch (IllegalArgumentException _) {
        // Keyflow has not written this file, and so does not delete it.
      }
    }
    return sizes;
  }

  private void applyListing(Map<SegmentId, Long> sizes) {
    changedFiles.addAll(changingFiles);
    for (SegmentId id : List.copyOf(files.keySet())) {
      if (!sizes.containsKey(id) && !changedFiles.contains(id)) {
        removeFile(id);
      }
    }
    sizes.forEach(
        (id, sizeBytes) -> {
          File known = files.get(id);
          if (!changedFiles.contains(id) && (known == null || known.sizeBytes != sizeBytes)) {
            long lastUseTick =
                known == null ? tick + EXTRA_TICKS_FOR_FOUND_FILE : known.lastUseTick;
            putFile(id, new File(sizeBytes, lastUseTick));
          }
        });
    isListed = true;
  }

  private void finishListing() {
    isListing = false;
    changedFiles.clear();
  }

  private void finishChange(SegmentId id) {
    changingFiles.remove(id);
    if (isListing) {
      changedFiles.add(id);
    }
  }

  private void putFile(SegmentId id, File file) {
    removeFile(id);
    files.put(id, file);
    usedBytes += file.sizeBytes;
  }

  private void removeFile(SegmentId id) {
    File file = files.remove(id);
    usedBytes -= file == null ? 0 : file.sizeBytes;
  }

  private <T> void callDisk(Callable<T> call, Consumer<T> onResult, Consumer<Exception> onFailure) {
    BlockingCalls.startCall(disk.getBackgroundExecutor(), call, scheduler, onResult, onFailure);
  }
}
