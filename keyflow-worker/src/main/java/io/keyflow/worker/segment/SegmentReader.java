package io.keyflow.worker.segment;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.CorruptCheckpointException;
import io.keyflow.checkpoint.SegmentDirectory;
import io.keyflow.runtime.Clock;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.runtime.Scheduler;
import io.keyflow.runtime.disk.Disk;
import io.keyflow.state.cold.ColdAddress;
import io.keyflow.state.cold.CorruptSegmentException;
import io.keyflow.state.cold.SegmentFormat;
import io.keyflow.state.cold.SegmentId;
import io.keyflow.state.cold.SegmentUsage;
import io.keyflow.state.cold.StoredRecord;
import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads from the disk, and from the store if the disk fails or is late. The first verified result
 * counts. Thread-safe.
 */
final class SegmentReader {
  /** About the latency of an object store, so an earlier second request would gain little. */
  private static final long HEDGE_DELAY_NANOS = 25_000_000;

  /** A compaction reads hundreds of segments at once, which queue behind the disk's writes. */
  private static final long SEGMENT_HEDGE_DELAY_NANOS = 1_000_000_000;

  private static final Duration HEDGE_CHECK_INTERVAL = Duration.ofMillis(10);

  /** Bounds what a stalled disk, or a stalled store, can accumulate. */
  private static final int MAX_QUEUED_READ_COUNT = 8192;

  private static final int MAX_CONCURRENT_STORE_READS = 32;

  private final Disk disk;
  private final CheckpointStore store;
  private final Supplier<SegmentDirectory> directory;
  private final Consumer<SegmentId> damageListener;
  private final Clock clock;
  private final Scheduler scheduler;
  private final LimitedExecutor storeExecutor;
  private final Counter diskReadCount;
  private final Counter storeReadCount;
  private final Counter failedReadCount;

  /** The reads that may still need the store, oldest first. One timer serves them all. */
  private final Queue<Read<?>> unhedgedReads = new ConcurrentLinkedQueue<>();

  private final AtomicBoolean isHedgeScheduled = new AtomicBoolean();
  private final AtomicInteger queuedDiskReadCount = new AtomicInteger();

  /** {@code damageListener} is told of each file that is absent or corrupt. */
  SegmentReader(
      NodeEnvironment environment,
      Scheduler scheduler,
      CheckpointStore store,
      Supplier<SegmentDirectory> directory,
      Consumer<SegmentId> damageListener) {
    this.disk = environment.getDisk();
    this.clock = environment.getClock();
    this.scheduler = scheduler;
    this.store = store;
    this.directory = directory;
    this.damageListener = damageListener;
    storeExecutor =
        new LimitedExecutor(environment.getBlockingExecutor(), MAX_CONCURRENT_STORE_READS);
    diskReadCount = registerCounter(environment, "disk");
    storeReadCount = registerCounter(environment, "store");
    failedReadCount = registerCounter(environment, "failed");
  }

  CompletableFuture<StoredRecord> readRecord(ColdAddress address) {
    return new Read<>(
            address.segment(),
            address.offset(),
            address.length(),
            HEDGE_DELAY_NANOS,
            bytes -> new StoredRecord(address, bytes))
        .startRead(disk.getReadExecutor());
  }

  CompletableFuture<byte[]> readSegment(SegmentUsage segment) {
    return new Read<>(
            segment.id(),
            0,
            segment.sizeBytes(),
            SEGMENT_HEDGE_DELAY_NANOS,
            bytes -> {
              SegmentFormat.verifySegment(segment.id(), bytes);
              return bytes;
            })
        .startRead(disk.getBackgroundExecutor());
  }

  private void scheduleHedge() {
    if (!isHedgeScheduled.get() && isHedgeScheduled.compareAndSet(false, true)) {
      scheduler.schedule(HEDGE_CHECK_INTERVAL, this::hedgeLateReads);
    }
  }

  private void hedgeLateReads() {
    long nowNanos = clock.getElapsedNanos();
    for (var reads = unhedgedReads.iterator(); reads.hasNext(); ) {
      Read<?> read = reads.next();
      if (read.result.isDone()) {
        reads.remove();
      } else if (nowNanos - read.hedgeNanos >= 0) {
        reads.remove();
        read.startStoreRead();
      }
    }
    isHedgeScheduled.set(false);
    if (!unhedgedReads.isEmpty()) {
      scheduleHedge();
    }
  }

  private static Counter registerCounter(NodeEnvironment environment, String result) {
    return Counter.builder("keyflow.worker.segment.reads")
        .description("Reads of cold keys and of whole segments, by what has answered them")
        .tag("result", result)
        .register(environment.getMeterRegistry());
  }

  private final class Read<T> {
    /** A long read is late only if the disk transfers less than 20 MB/s. */
    private static final long NANOS_PER_BYTE = 50;

    final CompletableFuture<T> result = new CompletableFuture<>();
    final long hedgeNanos;
    private final SegmentId id;
    private final int offset;
    private final int length;
    private final Function<byte[], T> parser;
    private final AtomicBoolean isStoreReadStarted = new AtomicBoolean();

    /** The disk and the store, less those that have failed. */
    private final AtomicInteger remainingSourceCount = new AtomicInteger(2);

    private volatile @Nullable Exception storeFailure;

    Read(SegmentId id, int offset, int length, long delayNanos, Function<byte[], T> parser) {
      this.id = id;
      this.offset = offset;
      this.length = length;
      this.parser = parser;
      hedgeNanos = clock.getElapsedNanos() + delayNanos + length * NANOS_PER_BYTE;
    }

    CompletableFuture<T> startRead(Executor diskExecutor) {
      if (queuedDiskReadCount.get() >= MAX_QUEUED_READ_COUNT) {
        abandonDisk();
      } else {
        queuedDiskReadCount.incrementAndGet();
        diskExecutor.execute(this::readDisk);
        unhedgedReads.add(this);
        scheduleHedge();
      }
      return result;
    }

    void startStoreRead() {
      if (isStoreReadStarted.getAndSet(true)) {
        return;
      }
      if (storeExecutor.getQueuedTaskCount() >= MAX_QUEUED_READ_COUNT) {
        abandonStore(new IOException(MAX_QUEUED_READ_COUNT + " reads wait for the store"));
      } else {
        storeExecutor.execute(this::readStore);
      }
    }

    private void readDisk() {
      try {
        if (!result.isDone()) {
          completeRead(disk.readRange(SegmentFiles.getName(id), offset, length), diskReadCount);
        }
      } catch (IOException | CorruptSegmentException _) {
        damageListener.accept(id);
        abandonDisk();
      } finally {
        queuedDiskReadCount.decrementAndGet();
      }
    }

    private void readStore() {
      SegmentDirectory location = directory.get();
      try {
        if (!result.isDone()) {
          completeRead(location.readRange(store, id, offset, length), storeReadCount);
        }
      } catch (CorruptSegmentException e) {
        abandonStore(new CorruptCheckpointException(location.getObjectName(id), e));
      } catch (IOException | RuntimeException e) {
        abandonStore(e);
      }
    }

    private void completeRead(byte[] bytes, Counter counter) {
      if (result.complete(parser.apply(bytes))) {
        counter.increment();
      }
    }

    private void abandonDisk() {
      startStoreRead();
      countFailedSource();
    }

    private void abandonStore(Exception failure) {
      storeFailure = failure;
      countFailedSource();
    }

    private void countFailedSource() {
      Exception failure = remainingSourceCount.decrementAndGet() == 0 ? storeFailure : null;
      if (failure != null) {
        failedReadCount.increment();
        result.completeExceptionally(failure);
      }
    }
  }
}
