package io.keyflow.worker.segment;

import io.keyflow.runtime.BlockingCalls;
import io.keyflow.runtime.Failures;
import io.keyflow.runtime.Scheduler;
import io.keyflow.runtime.disk.Disk;
import io.keyflow.state.cold.Segment;
import io.keyflow.state.cold.SegmentId;
import io.keyflow.state.cold.SegmentUsage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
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

  /** Covers the age of the segment lists, and a checkpoint that was in flight. */
  private static final int MAX_SUPERSEDED_SAVE_COUNT = 3;

  private static final class File {
    final long sizeBytes;
    long lastUseTick;
    boolean isDamaged;

    /** The key group that last referred to it, or -1, and the {@link #saveCount} at that time. */
    int keyGroup = -1;

    long lastUseSaveCount;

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

  /** The ticks before which the durable checkpoint has advanced. */
  private long saveCount;

  private long usedBytes;
  private long queuedWriteBytes;
  private boolean isListing;
  private boolean isListed;
  private boolean hasNewDamage;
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

  /** Returns whether a read has failed since the latest listing, so other files may be gone too. */
  boolean hasNewDamage() {
    return hasNewDamage;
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

  /** Like {@link #useFile}, for a segment that a key group has listed. */
  boolean useListedFile(SegmentUsage segment) {
    File file = files.get(segment.id());
    if (file != null) {
      file.keyGroup = segment.keyGroup();
      file.lastUseSaveCount = saveCount;
    }
    return useFile(segment.id(), segment.sizeBytes());
  }

  /** Call it in each tick before which the durable checkpoint has advanced. */
  void countSave() {
    saveCount++;
  }

  /** The file stays until it is replaced, because its other records may be the only ones left. */
  void markDamaged(SegmentId id) {
    File file = files.get(id);
    if (file != null) {
      hasNewDamage |= !file.isDamaged;
      file.isDamaged = true;
    }
  }

  boolean isChanging(SegmentId id) {
    return changingFiles.contains(id);
  }

  /** Writes a file for each segment, and tells {@code listener} whether all have been written. */
  void writeFiles(List<Segment> segments, Consumer<Boolean> listener) {
    List<Segment> accepted = new ArrayList<>();
    Set<SegmentId> tooLongFiles = new HashSet<>();
    boolean hasRoom = queuedWriteBytes <= MAX_QUEUED_WRITE_BYTES;
    for (Segment segment : segments) {
      if (hasRoom && changingFiles.add(segment.id())) {
        accepted.add(segment);
        queuedWriteBytes += segment.bytes().length;
        File previous = files.get(segment.id());
        if (previous != null && previous.sizeBytes > segment.bytes().length) {
          tooLongFiles.add(segment.id());
        }
      }
    }
    if (accepted.isEmpty()) {
      listener.accept(false);
      return;
    }
    var writtenCount = new AtomicInteger();
    Runnable completion =
        () -> {
          recordWrites(accepted, writtenCount.get());
          listener.accept(writtenCount.get() == segments.size());
        };
    callDisk(
        () -> {
          for (Segment segment : accepted) {
            if (tooLongFiles.contains(segment.id())) {
              disk.deleteFile(getName(segment.id()));
            }
            disk.writeRange(getName(segment.id()), 0, segment.bytes(), 0, segment.bytes().length);
            writtenCount.incrementAndGet();
          }
          return true;
        },
        _ -> {
          writeFailure = Optional.empty();
          completion.run();
        },
        failure -> {
          if (writeFailure.isEmpty()) {
            LOG.warn("Cannot write a segment to node.data-directory: {}", failure.toString());
          }
          writeFailure = Optional.of(Failures.describeFailure(failure));
          completion.run();
        });
  }

  /**
   * Advances the time, and deletes the files that were last used over {@code maxAgeTicks} ago. If
   * one of {@code presentKeyGroups} has stopped referring to a file, that is deleted as soon as no
   * rollback can need it.
   */
  void deleteUnusedFiles(int maxAgeTicks, boolean keepsFoundFiles, BitSet presentKeyGroups) {
    List<SegmentId> unused = new ArrayList<>();
    files.forEach(
        (id, file) -> {
          file.lastUseTick = keepsFoundFiles ? file.lastUseTick : Math.min(file.lastUseTick, tick);
          boolean isSuperseded =
              file.keyGroup >= 0
                  && presentKeyGroups.get(file.keyGroup)
                  && saveCount - file.lastUseSaveCount > MAX_SUPERSEDED_SAVE_COUNT;
          if ((isSuperseded || tick - file.lastUseTick > maxAgeTicks) && changingFiles.add(id)) {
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
      hasNewDamage = false;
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

  /**
   * The write after the first {@code writtenCount} has failed, and may have left a partial file.
   */
  private void recordWrites(List<Segment> segments, int writtenCount) {
    for (int index = 0; index < segments.size(); index++) {
      Segment segment = segments.get(index);
      queuedWriteBytes -= segment.bytes().length;
      finishChange(segment.id());
      if (index <= writtenCount) {
        putFile(segment.id(), new File(index < writtenCount ? segment.bytes().length : 0, tick));
      }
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
