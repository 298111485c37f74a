package io.keyflow.worker.segment;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.OwnerRecords;
import io.keyflow.checkpoint.SegmentDirectory;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.SegmentCacheStatistics;
import io.keyflow.protocol.control.WaitCondition;
import io.keyflow.runtime.Backoff;
import io.keyflow.runtime.BlockingCalls;
import io.keyflow.runtime.Clock;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.runtime.Scheduler;
import io.keyflow.state.cold.ColdAddress;
import io.keyflow.state.cold.Segment;
import io.keyflow.state.cold.SegmentId;
import io.keyflow.state.cold.SegmentUsage;
import io.keyflow.state.cold.StoredRecord;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link SegmentStore} of a worker. It hands all but reads over to the segment thread, which
 * stays idle in a job without cold keys. Thread-safe.
 */
public final class SegmentService implements SegmentStore {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentService.class);
  private static final SegmentDirectory NO_DIRECTORY = new SegmentDirectory("", 0);
  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(100), Duration.ofSeconds(2));

  /** For all stages, so that segments take neither the store nor its threads from checkpoints. */
  private static final int MAX_CONCURRENT_WRITES = 12;

  /** After this time, a write no longer waits for this worker's disk. */
  private static final Duration FILE_TIMEOUT = Duration.ofSeconds(1);

  private final Executor storeExecutor;
  private final Clock clock;
  private final CheckpointStore store;
  private final Scheduler scheduler;
  private final SegmentFiles files;
  private final SegmentDownloader downloader;
  private final SegmentCache cache;
  private final SegmentReader reader;
  private final Counter writtenBytes;
  private final Map<String, String> ownerRecordNames = new ConcurrentHashMap<>();
  private volatile SegmentDirectory directory = NO_DIRECTORY;
  private volatile SegmentAnnouncer announcer = (_, listener) -> listener.run();
  private volatile long nextWriteNanos;

  /** Confined to the segment thread. */
  private int failedWriteCount;

  public SegmentService(NodeEnvironment environment, CheckpointStore store) {
    storeExecutor = new LimitedExecutor(environment.getBlockingExecutor(), MAX_CONCURRENT_WRITES);
    this.store = store;
    clock = environment.getClock();
    nextWriteNanos = clock.getElapsedNanos();
    scheduler = environment.createScheduler("segments");
    files = new SegmentFiles(environment.getDisk(), scheduler);
    downloader = new SegmentDownloader(environment, scheduler, store, this::getDirectory, files);
    cache = new SegmentCache(environment.getDisk(), scheduler, files, downloader);
    reader =
        new SegmentReader(
            environment,
            scheduler,
            store,
            this::getDirectory,
            id -> scheduler.execute(() -> files.markDamaged(id)));
    writtenBytes =
        Counter.builder("keyflow.worker.segment.written")
            .baseUnit("bytes")
            .description("Size of the segments written to the store")
            .register(environment.getMeterRegistry());
    registerCacheMeters(environment.getMeterRegistry());
  }

  /** Selects where an attempt's segments are. It must precede the start of the attempt's tasks. */
  public void setDirectory(SegmentDirectory newDirectory) {
    directory = newDirectory;
  }

  public void setAnnouncer(SegmentAnnouncer newAnnouncer) {
    announcer = newAnnouncer;
  }

  /**
   * Replaces the segments of this worker's key groups. Call it about once a second.
   *
   * @param isComplete false while the worker is no member or restores, so that it deletes no file
   */
  public void setOwnedSegments(List<SegmentUsage> segments, boolean isComplete) {
    cache.setOwnedSegments(segments, isComplete);
  }

  /** Lets the disk free the segments that no rollback can need any more. */
  public void setDurableCheckpointId(long checkpointId) {
    cache.setDurableCheckpointId(checkpointId);
  }

  /** Like {@link #setOwnedSegments}, for the copies that this worker holds. */
  public void setHeldSegments(HeldSegments segments) {
    cache.setHeldSegments(segments);
  }

  /** Downloads announced segments of one object. {@code listener} runs after a failure too. */
  public void prefetchSegments(List<SegmentUsage> segments, Runnable listener) {
    cache.activate();
    long sizeBytes = segments.stream().mapToLong(SegmentUsage::sizeBytes).sum();
    if (cache.getStatus().usage().getAvailableBytes() < sizeBytes) {
      listener.run();
    } else {
      scheduler.execute(() -> downloader.downloadAnnouncedSegments(segments, listener));
    }
  }

  public List<WaitCondition> getWaitConditions() {
    return cache.getStatus().conditions();
  }

  public SegmentCacheStatistics getStatistics() {
    SegmentCache.Status status = cache.getStatus();
    return SegmentCacheStatistics.newBuilder()
        .setCachedBytes(status.usage().cachedBytes())
        .setMissingBytes(status.usage().missingBytes())
        .setDownloading(status.isDownloading())
        .setDownloadedKeyGroups(KeyGroupSets.encode(cache.getDownloadedKeyGroups()))
        .setRecoveredBytes(status.recoveredBytes())
        .setDownloadSeconds(status.usage().missingBytes() == 0 ? 0 : status.downloadSeconds())
        .build();
  }

  /** Ends the downloads and the deletions. */
  public void close() {
    cache.close();
  }

  @Override
  public boolean canWrite() {
    return cache.requestRoom() && canCompact();
  }

  @Override
  public boolean canCompact() {
    return !directory.equals(NO_DIRECTORY) && clock.getElapsedNanos() - nextWriteNanos >= 0;
  }

  @Override
  public CompletableFuture<@Nullable Void> writeSegments(List<Segment> segments) {
    SegmentId id = segments.getFirst().id().getObjectId();
    List<SegmentUsage> usages =
        segments.stream()
            .map(
                segment ->
                    new SegmentUsage(segment.id(), segment.keyGroup(), segment.bytes().length, 0))
            .toList();
    int sizeBytes = usages.getFirst().getObjectBytes();
    cache.activate();
    SegmentDirectory location = directory;
    var durable = new CompletableFuture<@Nullable Void>();
    var cached = new CompletableFuture<@Nullable Void>();
    scheduler.execute(
        () -> {
          scheduler.schedule(FILE_TIMEOUT, () -> cached.complete(null));
          if (cache.getStatus().usage().getAvailableBytes() < sizeBytes) {
            cached.complete(null);
          } else {
            files.writeFiles(segments, _ -> cached.complete(null));
          }
        });
    Consumer<Exception> onFailure =
        failure -> {
          if (++failedWriteCount == 1) {
            LOG.warn("Cannot write a segment to checkpoint.uri: {}", failure.toString());
          }
          nextWriteNanos = clock.getElapsedNanos() + BACKOFF.getDelay(failedWriteCount).toNanos();
          durable.completeExceptionally(failure);
        };
    // The check follows the holders' downloads. If an outage of the store has failed those, no
    // stub may refer to the segment, or a promotion would need the store (M8).
    Runnable onAnnounced =
        () ->
            BlockingCalls.startCall(
                storeExecutor,
                () -> checkSegment(location, id),
                scheduler,
                _ -> {
                  failedWriteCount = 0;
                  writtenBytes.increment(sizeBytes);
                  durable.complete(null);
                },
                onFailure);
    BlockingCalls.startCall(
        storeExecutor,
        () -> {
          store.writeObject(location.getObjectName(id), concatenateSegments(segments, sizeBytes));
          return true;
        },
        scheduler,
        _ -> announcer.announceSegments(usages, onAnnounced),
        onFailure);
    return durable.thenCompose(_ -> cached);
  }

  @Override
  public CompletableFuture<StoredRecord> readRecord(ColdAddress address) {
    return reader.readRecord(address);
  }

  @Override
  public CompletableFuture<byte[]> readSegment(SegmentUsage segment) {
    return reader.readSegment(segment);
  }

  private static byte[] concatenateSegments(List<Segment> segments, int sizeBytes) {
    if (segments.size() == 1) {
      return segments.getFirst().bytes();
    }
    ByteBuffer pack = ByteBuffer.allocate(sizeBytes);
    segments.forEach(segment -> pack.put(segment.bytes()));
    return pack.array();
  }

  private SegmentDirectory getDirectory() {
    return directory;
  }

  /**
   * A write to an unmounted share succeeds, on the local disk (N2). So the segment must be found in
   * a store that has the leader's owner record.
   */
  private long checkSegment(SegmentDirectory location, SegmentId id) throws IOException {
    String name = location.getObjectName(id);
    if (!hasOwnerRecord(location.clusterId())) {
      store.deleteObject(name);
      throw new IOException(
          "%s has no owner record of cluster %s. Check that this node has the store mounted."
              .formatted(store, location.clusterId()));
    }
    return store.getObjectSize(name);
  }

  /** A listing costs as much as a write in S3, so it is repeated only for a replaced record. */
  private boolean hasOwnerRecord(String clusterId) throws IOException {
    String name = ownerRecordNames.get(clusterId);
    if (name != null) {
      try {
        var _ = store.getObjectSize(name);
        return true;
      } catch (NoSuchFileException _) {
        ownerRecordNames.remove(clusterId);
      }
    }
    List<String> names = new OwnerRecords(store).listRecords().get(clusterId);
    if (names != null) {
      ownerRecordNames.put(clusterId, names.getLast());
    }
    return names != null;
  }

  private void registerCacheMeters(MeterRegistry meters) {
    registerGauge(
        meters,
        "disk.usage.ratio",
        "Needed share of the disk's room for segments. From 1 on, no more keys become cold",
        () -> cache.getStatus().usage().getRatio());
    registerGauge(
        meters,
        "segment.cached.bytes",
        "Size of the segments on the disk, those of backups included",
        () -> cache.getStatus().usage().cachedBytes());
    registerGauge(
        meters,
        "segment.missing.bytes",
        "Size of the needed segments that only the store has",
        () -> cache.getStatus().usage().missingBytes());
    FunctionCounter.builder(
            "keyflow.worker.segment.downloaded",
            cache,
            source -> (double) source.getStatus().downloadedBytes())
        .baseUnit("bytes")
        .description("Size of the segments copied from the store to the disk")
        .register(meters);
  }

  private static void registerGauge(
      MeterRegistry meters, String name, String description, Supplier<Number> value) {
    Gauge.builder("keyflow.worker." + name, value).description(description).register(meters);
  }
}
