package io.keyflow.worker.segment;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.CorruptCheckpointException;
import io.keyflow.checkpoint.SegmentDirectory;
import io.keyflow.runtime.Backoff;
import io.keyflow.runtime.Clock;
import io.keyflow.runtime.Failures;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.runtime.Scheduler;
import io.keyflow.state.cold.SegmentId;
import io.keyflow.state.cold.SegmentUsage;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Copies segments from the store to the disk, at a rate that leaves the network and the disk to the
 * job.
 *
 * <p>Thread ownership: the segment thread.
 */
final class SegmentDownloader {
  static final long BYTES_PER_SECOND = 128 << 20;

  private static final int MAX_DOWNLOAD_COUNT = 8;
  private static final long MAX_DOWNLOADING_BYTES = 8 << 20;
  private static final int MAX_ANNOUNCED_COUNT = 256;
  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(50), Duration.ofSeconds(2));

  /** Lets a download of a damaged object delay the others only briefly. */
  private static final long DAMAGED_OBJECT_RETRY_NANOS = 5_000_000_000L;

  private record Download(SegmentId id, int sizeBytes, boolean isAnnounced, Runnable listener) {}

  /** {@code description} is empty until the failure has been repeated. */
  private record Damage(long retryNanos, String description) {}

  private final NodeEnvironment environment;
  private final Clock clock;
  private final Scheduler scheduler;
  private final CheckpointStore store;
  private final Supplier<SegmentDirectory> directory;
  private final SegmentFiles files;
  private final Queue<Download> announced = new ArrayDeque<>();
  private final Queue<SegmentUsage> missing = new ArrayDeque<>();
  private final Set<SegmentId> running = new HashSet<>();
  private final Map<SegmentId, Damage> damagedObjects = new HashMap<>();
  private Runnable completionListener = () -> {};
  private long downloadingBytes;
  private long downloadedBytes;
  private long recoveredBytes;
  private long nextStartNanos;
  private int failureCount;
  private boolean isStartScheduled;

  SegmentDownloader(
      NodeEnvironment environment,
      Scheduler scheduler,
      CheckpointStore store,
      Supplier<SegmentDirectory> directory,
      SegmentFiles files) {
    this.environment = environment;
    this.clock = environment.getClock();
    this.scheduler = scheduler;
    this.store = store;
    this.directory = directory;
    this.files = files;
    nextStartNanos = clock.getElapsedNanos();
  }

  /** {@code listener} runs when the last of the missing segments has been written. */
  void setCompletionListener(Runnable listener) {
    completionListener = listener;
  }

  long getDownloadedBytes() {
    return downloadedBytes;
  }

  /** Returns the part of {@link #getDownloadedBytes} that no owner had announced. */
  long getRecoveredBytes() {
    return recoveredBytes;
  }

  /** Describes a needed segment that neither the disk nor the store has intact. */
  Optional<String> findDamage() {
    return damagedObjects.values().stream()
        .map(Damage::description)
        .filter(description -> !description.isEmpty())
        .findFirst();
  }

  /** Replaces the segments to download, most urgent first. */
  void setMissingSegments(List<SegmentUsage> segments) {
    missing.clear();
    missing.addAll(segments);
    if (!damagedObjects.isEmpty()) {
      damagedObjects
          .keySet()
          .retainAll(new HashSet<>(segments.stream().map(SegmentUsage::id).toList()));
    }
    startDownloads();
  }

  /** Downloads a new segment before all others. {@code listener} runs after a failure too. */
  void downloadAnnouncedSegment(SegmentId id, int sizeBytes, Runnable listener) {
    if (announced.size() >= MAX_ANNOUNCED_COUNT) {
      announced.remove().listener().run();
    }
    announced.add(new Download(id, sizeBytes, true, listener));
    startDownloads();
  }

  private void startDownloads() {
    while (running.size() < MAX_DOWNLOAD_COUNT
        && downloadingBytes < MAX_DOWNLOADING_BYTES
        && !(announced.isEmpty() && missing.isEmpty())) {
      long delayNanos = nextStartNanos - clock.getElapsedNanos();
      if (!announced.isEmpty()) {
        startDownload(announced.remove());
      } else if (delayNanos > 0) {
        scheduleStart(delayNanos);
        return;
      } else {
        SegmentUsage segment = missing.remove();
        startDownload(new Download(segment.id(), segment.sizeBytes(), false, () -> {}));
      }
    }
  }

  private void scheduleStart(long delayNanos) {
    if (!isStartScheduled) {
      isStartScheduled = true;
      scheduler.schedule(
          Duration.ofNanos(delayNanos),
          () -> {
            isStartScheduled = false;
            startDownloads();
          });
    }
  }

  private void startDownload(Download download) {
    SegmentId id = download.id();
    long nowNanos = clock.getElapsedNanos();
    Damage damage = damagedObjects.get(id);
    if ((damage != null && nowNanos < damage.retryNanos())
        || files.useFile(id, download.sizeBytes())
        || files.isChanging(id)
        || !running.add(id)) {
      download.listener().run();
      return;
    }
    downloadingBytes += download.sizeBytes();
    nextStartNanos =
        Math.max(nextStartNanos, nowNanos)
            + download.sizeBytes() * 1_000_000_000L / BYTES_PER_SECOND;
    SegmentDirectory location = directory.get();
    environment.callBlocking(
        () -> location.readSegment(store, id, download.sizeBytes()),
        scheduler,
        bytes -> {
          damagedObjects.remove(id);
          files.writeFile(id, bytes, isWritten -> finishDownload(download, isWritten));
        },
        failure -> {
          // A first failure can be the network's, or concern a segment that is no longer needed.
          if (CorruptCheckpointException.isDataFailure(failure)) {
            damagedObjects.put(
                id,
                new Damage(
                    clock.getElapsedNanos() + (damage == null ? 0 : DAMAGED_OBJECT_RETRY_NANOS),
                    damage == null ? "" : Failures.describeFailure(failure)));
          }
          finishDownload(download, false);
        });
  }

  private void finishDownload(Download download, boolean isWritten) {
    running.remove(download.id());
    downloadingBytes -= download.sizeBytes();
    downloadedBytes += isWritten ? download.sizeBytes() : 0;
    recoveredBytes += isWritten && !download.isAnnounced() ? download.sizeBytes() : 0;
    failureCount = isWritten ? 0 : failureCount + 1;
    nextStartNanos =
        Math.max(
            nextStartNanos, clock.getElapsedNanos() + BACKOFF.getDelay(failureCount).toNanos());
    download.listener().run();
    startDownloads();
    if (isWritten && !download.isAnnounced() && missing.isEmpty() && running.isEmpty()) {
      completionListener.run();
    }
  }
}
