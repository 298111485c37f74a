package io.keyflow.worker.segment;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.CorruptCheckpointException;
import io.keyflow.checkpoint.SegmentDirectory;
import io.keyflow.runtime.Backoff;
import io.keyflow.runtime.Clock;
import io.keyflow.runtime.Failures;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.runtime.Scheduler;
import io.keyflow.state.cold.CorruptSegmentException;
import io.keyflow.state.cold.Segment;
import io.keyflow.state.cold.SegmentFormat;
import io.keyflow.state.cold.SegmentId;
import io.keyflow.state.cold.SegmentUsage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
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

  /** The segments of one object, which one ranged read delivers. */
  private record Download(List<SegmentUsage> segments, boolean isAnnounced, Runnable listener) {}

  /** {@code damages} describes the segments that the store does not have intact. */
  private record Result(List<Segment> segments, Map<SegmentId, String> damages) {}

  /** {@code description} is empty until the failure has been repeated. */
  private record Damage(long retryNanos, String description) {}

  private final NodeEnvironment environment;
  private final Clock clock;
  private final Scheduler scheduler;
  private final CheckpointStore store;
  private final Supplier<SegmentDirectory> directory;
  private final SegmentFiles files;
  private final Queue<Download> announced = new ArrayDeque<>();
  private final Queue<List<SegmentUsage>> missing = new ArrayDeque<>();
  private final Set<SegmentId> running = new HashSet<>();
  private final Map<SegmentId, Damage> damagedObjects = new HashMap<>();
  private Runnable completionListener = () -> {};
  private long downloadingBytes;
  private long downloadedBytes;
  private long recoveredBytes;
  private long nextStartNanos;
  private int runningCount;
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
    missing.addAll(
        segments.stream()
            .collect(
                groupingBy(segment -> segment.id().getObjectId(), LinkedHashMap::new, toList()))
            .values());
    if (!damagedObjects.isEmpty()) {
      damagedObjects
          .keySet()
          .retainAll(new HashSet<>(segments.stream().map(SegmentUsage::id).toList()));
    }
    startDownloads();
  }

  /** Downloads new segments before all others. {@code listener} runs after a failure too. */
  void downloadAnnouncedSegments(List<SegmentUsage> segments, Runnable listener) {
    if (announced.size() >= MAX_ANNOUNCED_COUNT) {
      announced.remove().listener().run();
    }
    announced.add(new Download(segments, true, listener));
    startDownloads();
  }

  private void startDownloads() {
    while (runningCount < MAX_DOWNLOAD_COUNT
        && downloadingBytes < MAX_DOWNLOADING_BYTES
        && !(announced.isEmpty() && missing.isEmpty())) {
      long delayNanos = nextStartNanos - clock.getElapsedNanos();
      if (!announced.isEmpty()) {
        startDownload(announced.remove());
      } else if (delayNanos > 0) {
        scheduleStart(delayNanos);
        return;
      } else {
        startDownload(new Download(missing.remove(), false, () -> {}));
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
    long nowNanos = clock.getElapsedNanos();
    List<SegmentUsage> segments =
        download.segments().stream()
            .filter(segment -> isNeeded(segment, nowNanos))
            .sorted(Comparator.comparing(SegmentUsage::id))
            .toList();
    if (segments.isEmpty()) {
      download.listener().run();
      return;
    }
    var started = new Download(segments, download.isAnnounced(), download.listener());
    segments.forEach(segment -> running.add(segment.id()));
    runningCount++;
    downloadingBytes += computeRangeBytes(segments);
    nextStartNanos =
        Math.max(nextStartNanos, nowNanos)
            + computeRangeBytes(segments) * 1_000_000_000L / BYTES_PER_SECOND;
    SegmentDirectory location = directory.get();
    environment.callBlocking(
        () -> readSegments(location, segments),
        scheduler,
        result -> {
          result.damages().forEach(this::recordDamage);
          result.segments().forEach(segment -> damagedObjects.remove(segment.id()));
          files.writeFiles(
              result.segments(),
              isWritten -> finishDownload(started, isWritten ? result.segments() : List.of()));
        },
        failure -> {
          if (CorruptCheckpointException.isDataFailure(failure)) {
            segments.forEach(
                segment -> recordDamage(segment.id(), Failures.describeFailure(failure)));
          }
          finishDownload(started, List.of());
        });
  }

  private boolean isNeeded(SegmentUsage segment, long nowNanos) {
    Damage damage = damagedObjects.get(segment.id());
    return (damage == null || nowNanos >= damage.retryNanos())
        && !files.useFile(segment.id(), segment.sizeBytes())
        && !files.isChanging(segment.id())
        && !running.contains(segment.id());
  }

  /** Blocks, on any thread. */
  private Result readSegments(SegmentDirectory location, List<SegmentUsage> segments)
      throws IOException {
    SegmentId firstId = segments.getFirst().id();
    byte[] range = location.readRange(store, firstId, 0, computeRangeBytes(segments));
    var result = new Result(new ArrayList<>(), new LinkedHashMap<>());
    for (SegmentUsage segment : segments) {
      int start = segment.id().packOffset() - firstId.packOffset();
      byte[] bytes =
          segments.size() == 1
              ? range
              : Arrays.copyOfRange(range, start, start + segment.sizeBytes());
      try {
        SegmentFormat.verifySegment(segment.id(), bytes);
        result.segments().add(new Segment(segment.id(), segment.keyGroup(), bytes));
      } catch (CorruptSegmentException e) {
        var failure = new CorruptCheckpointException(location.getObjectName(segment.id()), e);
        result.damages().put(segment.id(), Failures.describeFailure(failure));
      }
    }
    return result;
  }

  /** A first failure can be the network's, or concern a segment that is no longer needed. */
  private void recordDamage(SegmentId id, String description) {
    long nowNanos = clock.getElapsedNanos();
    damagedObjects.put(
        id,
        damagedObjects.containsKey(id)
            ? new Damage(nowNanos + DAMAGED_OBJECT_RETRY_NANOS, description)
            : new Damage(nowNanos, ""));
  }

  private void finishDownload(Download download, List<Segment> written) {
    download.segments().forEach(segment -> running.remove(segment.id()));
    runningCount--;
    downloadingBytes -= computeRangeBytes(download.segments());
    long writtenBytes = written.stream().mapToLong(segment -> segment.bytes().length).sum();
    downloadedBytes += writtenBytes;
    recoveredBytes += download.isAnnounced() ? 0 : writtenBytes;
    failureCount = written.isEmpty() ? failureCount + 1 : 0;
    nextStartNanos =
        Math.max(
            nextStartNanos, clock.getElapsedNanos() + BACKOFF.getDelay(failureCount).toNanos());
    download.listener().run();
    startDownloads();
    if (!written.isEmpty() && !download.isAnnounced() && missing.isEmpty() && runningCount == 0) {
      completionListener.run();
    }
  }

  /** {@code segments} must be in the order of their object. */
  private static int computeRangeBytes(List<SegmentUsage> segments) {
    return segments.getLast().id().packOffset()
        + segments.getLast().sizeBytes()
        - segments.getFirst().id().packOffset();
  }
}
