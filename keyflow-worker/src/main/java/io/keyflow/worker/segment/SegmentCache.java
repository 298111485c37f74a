package io.keyflow.worker.segment;

import io.keyflow.protocol.control.WaitCondition;
import io.keyflow.runtime.BlockingCalls;
import io.keyflow.runtime.Scheduler;
import io.keyflow.runtime.disk.Disk;
import io.keyflow.state.cold.SegmentId;
import io.keyflow.state.cold.SegmentUsage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the disk's files follow the segments that this worker's key groups and backups refer to.
 * Files age only while the worker has its state, so they outlast a restart and a stop of the job.
 *
 * <p>Thread ownership: the segment thread. Any thread may call the setters, {@link #activate} and
 * {@link #getStatus}.
 */
final class SegmentCache {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentCache.class);
  private static final Duration TICK_INTERVAL = Duration.ofSeconds(1);

  /** A job without cold keys only has to delete the files of an earlier one. */
  private static final Duration IDLE_START_DELAY = Duration.ofMinutes(1);

  /** Covers a repeated seed, and the time until a backup refers to an announced segment. */
  private static final int MAX_UNUSED_TICKS = 20;

  private static final int MAX_UNUSED_TICKS_WHILE_FILLING = 3;
  private static final int TICKS_PER_LISTING = 60;
  private static final int TICKS_PER_LISTING_AFTER_DAMAGE = 3;

  /** After this many ticks with failing writes, nothing waits for this worker's downloads. */
  private static final int MAX_FAILING_TICKS = 10;

  /**
   * The state of the cache at its latest tick.
   *
   * @param downloadSeconds the expected time until nothing is missing, or -1 if there is no
   *     progress
   * @param isDownloading whether the disk lacks, and can take, segments of owned or downloaded key
   *     groups
   */
  record Status(
      DiskUsage usage,
      long downloadSeconds,
      long downloadedBytes,
      long recoveredBytes,
      boolean isDownloading,
      List<WaitCondition> conditions) {}

  private final Disk disk;
  private final Scheduler scheduler;
  private final SegmentFiles files;
  private final SegmentDownloader downloader;
  private final AtomicBoolean isActive = new AtomicBoolean();
  private volatile List<SegmentUsage> ownedSegments = List.of();
  private volatile HeldSegments heldSegments = new HeldSegments();
  private volatile BitSet downloadedKeyGroups = new BitSet();
  private volatile long durableCheckpointId;
  private volatile boolean hasState;
  private volatile boolean isRoomRequested;
  private volatile boolean isClosed;
  private volatile Status status = new Status(DiskUsage.UNKNOWN, 0, 0, 0, false, List.of());
  private Disk.Space space = DiskUsage.UNKNOWN.space();
  private boolean isMeasuring;
  private long tickCount;
  private long countedCheckpointId;
  private long failingTickCount;
  private boolean isDownloading;
  private double downloadedBytesPerTick;

  SegmentCache(Disk disk, Scheduler scheduler, SegmentFiles files, SegmentDownloader downloader) {
    this.disk = disk;
    this.scheduler = scheduler;
    this.files = files;
    this.downloader = downloader;
    downloader.setCompletionListener(this::updateDownloads);
    scheduler.schedule(IDLE_START_DELAY, this::activate);
  }

  /** Starts the ticks. */
  void activate() {
    if (!isActive.get() && isActive.compareAndSet(false, true)) {
      scheduler.execute(this::runTick);
    }
  }

  /** {@code isComplete} is false while the worker is no member, or restores its key groups. */
  void setOwnedSegments(List<SegmentUsage> segments, boolean isComplete) {
    ownedSegments = segments;
    hasState = isComplete;
    if (!segments.isEmpty()) {
      activate();
    }
  }

  void setDurableCheckpointId(long checkpointId) {
    durableCheckpointId = checkpointId;
  }

  void setHeldSegments(HeldSegments held) {
    boolean hasOtherKeyGroups = !held.keyGroups().equals(heldSegments.keyGroups());
    heldSegments = held;
    if (!held.segments().isEmpty()) {
      activate();
      if (hasOtherKeyGroups) {
        scheduler.execute(this::updateDownloads);
      }
    }
  }

  /** Returns the held key groups that no longer wait for their first download. Do not change it. */
  BitSet getDownloadedKeyGroups() {
    HeldSegments held = heldSegments;
    return held.segments().isEmpty() ? held.keyGroups() : downloadedKeyGroups;
  }

  /** Returns whether the disk has room for more cold keys. */
  boolean requestRoom() {
    activate();
    isRoomRequested = true;
    return !status.usage().isFull();
  }

  Status getStatus() {
    return status;
  }

  void close() {
    isClosed = true;
  }

  private void runTick() {
    if (isClosed) {
      downloader.setMissingSegments(List.of());
      return;
    }
    scheduler.schedule(TICK_INTERVAL, this::runTick);
    int ticksPerListing = files.hasNewDamage() ? TICKS_PER_LISTING_AFTER_DAMAGE : TICKS_PER_LISTING;
    if (tickCount++ % ticksPerListing == 0 || !files.isListed()) {
      files.startListing(this::updateDownloads);
    }
    failingTickCount = files.getWriteFailure().isPresent() ? failingTickCount + 1 : 0;
    if (countedCheckpointId != durableCheckpointId) {
      countedCheckpointId = durableCheckpointId;
      files.countSave();
    }
    DiskUsage usage = updateDownloads();
    if (hasState) {
      files.deleteUnusedFiles(
          usage.isFilling() ? MAX_UNUSED_TICKS_WHILE_FILLING : MAX_UNUSED_TICKS,
          !usage.isFull(),
          collectPresentKeyGroups());
    }
    boolean usesDisk = isRoomRequested || usage.cachedBytes() + usage.missingBytes() > 0;
    if (usesDisk) {
      measureSpace();
    }
    publishStatus(usesDisk ? usage : DiskUsage.UNKNOWN);
  }

  /** Compares the files with the needed segments, and downloads those that are missing. */
  private DiskUsage updateDownloads() {
    HeldSegments held = heldSegments;
    List<SegmentUsage> missing = findMissingSegments(held);
    var usage =
        new DiskUsage(
            space, files.getUsedBytes(), missing.stream().mapToLong(SegmentUsage::sizeBytes).sum());
    List<SegmentUsage> fitting = selectFittingSegments(missing, usage.getAvailableBytes());
    downloader.setMissingSegments(files.isListed() && !isClosed ? fitting : List.of());
    List<SegmentUsage> awaited = failingTickCount > MAX_FAILING_TICKS ? List.of() : fitting;
    updateDownloadedKeyGroups(held.keyGroups(), awaited);
    isDownloading = !awaited.isEmpty() && concernsCountedCopy(awaited);
    return usage;
  }

  /**
   * A key group stays in the set, or a busy holder that often lacks one segment would block moves.
   */
  private void updateDownloadedKeyGroups(BitSet heldKeyGroups, List<SegmentUsage> awaited) {
    var downloaded = (BitSet) heldKeyGroups.clone();
    for (SegmentUsage segment : awaited) {
      if (!downloadedKeyGroups.get(segment.keyGroup())) {
        downloaded.clear(segment.keyGroup());
      }
    }
    downloadedKeyGroups = downloaded;
  }

  /** The first download of a copy lowers no protection: the leader does not count that copy yet. */
  private boolean concernsCountedCopy(List<SegmentUsage> awaited) {
    var keyGroups = (BitSet) downloadedKeyGroups.clone();
    ownedSegments.forEach(segment -> keyGroups.set(segment.keyGroup()));
    return awaited.stream().anyMatch(segment -> keyGroups.get(segment.keyGroup()));
  }

  private BitSet collectPresentKeyGroups() {
    var keyGroups = (BitSet) heldSegments.keyGroups().clone();
    ownedSegments.forEach(segment -> keyGroups.set(segment.keyGroup()));
    return keyGroups;
  }

  /** Returns those of owned key groups first. */
  private List<SegmentUsage> findMissingSegments(HeldSegments held) {
    Map<SegmentId, SegmentUsage> missing = new LinkedHashMap<>();
    for (List<SegmentUsage> segments : List.of(ownedSegments, held.segments())) {
      for (SegmentUsage segment : segments) {
        if (!files.useListedFile(segment) && segment.liveBytes() > 0) {
          missing.putIfAbsent(segment.id(), segment);
        }
      }
    }
    return List.copyOf(missing.values());
  }

  private static List<SegmentUsage> selectFittingSegments(
      List<SegmentUsage> missing, long roomBytes) {
    List<SegmentUsage> selected = new ArrayList<>();
    long remainingBytes = roomBytes;
    for (SegmentUsage segment : missing) {
      remainingBytes -= segment.sizeBytes();
      if (remainingBytes < 0) {
        break;
      }
      selected.add(segment);
    }
    return selected;
  }

  private void measureSpace() {
    if (!isMeasuring) {
      isMeasuring = true;
      BlockingCalls.startCall(
          disk.getBackgroundExecutor(),
          disk::measureSpace,
          scheduler,
          measured -> {
            space = measured;
            isMeasuring = false;
          },
          _ -> isMeasuring = false);
    }
  }

  private void publishStatus(DiskUsage usage) {
    Status previous = status;
    if ((usage.isFilling() && !previous.usage().isFilling())
        || (usage.isFull() && !previous.usage().isFull())) {
      LOG.warn("{}", usage.describeShortage().orElseThrow().getMessage());
    }
    List<WaitCondition> conditions = new ArrayList<>(usage.describeShortage().stream().toList());
    files
        .getWriteFailure()
        .filter(_ -> conditions.isEmpty() && usage.missingBytes() > 0)
        .ifPresent(
            failure ->
                conditions.add(
                    createCondition(
                        WaitCondition.Kind.KIND_DISK_FAILING,
                        "Cannot write to node.data-directory, so cold keys are read from the checkpoint store. Repair the disk, or drain the worker: "
                            + failure)));
    downloader
        .findDamage()
        .ifPresent(
            damage ->
                conditions.add(
                    createCondition(
                        WaitCondition.Kind.KIND_CHECKPOINT_UNREADABLE,
                        "A segment of cold keys is neither on this worker's disk nor intact in the store: "
                            + damage)));
    long downloadedBytes = downloader.getDownloadedBytes();
    status =
        new Status(
            usage,
            estimateDownloadSeconds(previous, usage, downloadedBytes),
            downloadedBytes,
            downloader.getRecoveredBytes(),
            isDownloading,
            List.copyOf(conditions));
  }

  private long estimateDownloadSeconds(Status previous, DiskUsage usage, long downloadedBytes) {
    downloadedBytesPerTick =
        previous.usage().missingBytes() == 0
            ? SegmentDownloader.BYTES_PER_SECOND
            : (downloadedBytesPerTick + (double) (downloadedBytes - previous.downloadedBytes()))
                / 2;
    double seconds = Math.ceil((double) usage.missingBytes() / downloadedBytesPerTick);
    return downloadedBytesPerTick < 1024 ? -1 : (long) seconds;
  }

  private static WaitCondition createCondition(WaitCondition.Kind kind, String message) {
    return WaitCondition.newBuilder().setKind(kind).setMessage(message).build();
  }
}
