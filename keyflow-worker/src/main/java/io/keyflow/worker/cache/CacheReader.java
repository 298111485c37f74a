package io.keyflow.worker.cache;

import io.keyflow.checkpoint.CheckpointObjectReader;
import io.keyflow.checkpoint.ObjectCopy;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.runtime.Scheduler;
import io.keyflow.runtime.disk.Disk;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the copies on the disk for one restore. It abandons a disk that stalls or fails repeatedly,
 * and the restore then continues from the store (K12).
 *
 * <p>Thread ownership: {@link #superviseLoad} belongs to the control thread; any thread may call
 * the other methods.
 */
public final class CacheReader {
  private static final Logger LOG = LoggerFactory.getLogger(CacheReader.class);

  /** Each of them repeats a batch. */
  private static final int MAX_REJECTED_COPY_COUNT = 3;

  /** Counting checks, not time, makes a pause of the process count as one interval. */
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  private static final int MAX_SLOW_CHECK_COUNT = 2;
  private static final long MIN_BYTES_PER_INTERVAL = 1 << 20;
  private static final int READ_BYTES = 128 << 10;

  @FunctionalInterface
  private interface DiskCall<T> {
    T call() throws IOException;
  }

  private final Disk disk;
  private final Scheduler scheduler;
  private final Map<String, CompletableFuture<Optional<CheckpointObjectReader>>> copiesByName =
      new ConcurrentHashMap<>();
  private final AtomicInteger pendingCallCount = new AtomicInteger();
  private final AtomicInteger rejectedCopyCount = new AtomicInteger();
  private final AtomicLong readBytes = new AtomicLong();
  private final List<CompletableFuture<?>> loads = new ArrayList<>();
  private boolean isCheckScheduled;
  private volatile boolean isAbandoned;

  public CacheReader(Disk disk, Scheduler scheduler) {
    this.disk = disk;
    this.scheduler = scheduler;
  }

  /** Completes with a reader of this worker's blocks in {@code object}, if the disk has them. */
  public CompletableFuture<Optional<CheckpointObjectReader>> openCopy(CheckpointObject object) {
    if (isAbandoned || rejectedCopyCount.get() >= MAX_REJECTED_COPY_COUNT) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return copiesByName.computeIfAbsent(
        object.getName(),
        _ -> {
          pendingCallCount.incrementAndGet(); // The executor's threads can all be stalled.
          return CompletableFuture.supplyAsync(() -> readIndex(object), disk.getReadExecutor())
              .whenComplete((_, _) -> pendingCallCount.decrementAndGet());
        });
  }

  /** Makes later loads read the object from the store. */
  public void rejectCopy(String objectName, Exception cause) {
    if (!isAbandoned) {
      logDamage(objectName, cause);
      copiesByName.put(objectName, CompletableFuture.completedFuture(Optional.empty()));
      rejectedCopyCount.incrementAndGet();
    }
  }

  /**
   * Returns the outcome of {@code load}, or a {@link CancellationException} once the disk is
   * abandoned. {@code discarder} then receives any late result.
   */
  public <T> CompletableFuture<T> superviseLoad(CompletableFuture<T> load, Consumer<T> discarder) {
    if (isAbandoned) {
      return load;
    }
    var outcome = new CompletableFuture<T>();
    var _ =
        load.whenComplete(
            (result, failure) -> {
              if (failure != null) {
                outcome.completeExceptionally(failure);
              } else if (!outcome.complete(result)) {
                discarder.accept(result);
              }
            });
    loads.add(outcome);
    if (!isCheckScheduled) {
      scheduleCheck(0);
    }
    return outcome;
  }

  private void scheduleCheck(int slowCheckCount) {
    isCheckScheduled = true;
    long startBytes = readBytes.get();
    scheduler.schedule(CHECK_INTERVAL, () -> checkProgress(startBytes, slowCheckCount));
  }

  private void checkProgress(long startBytes, int slowCheckCount) {
    isCheckScheduled = false;
    loads.removeIf(CompletableFuture::isDone);
    boolean isSlow =
        pendingCallCount.get() > 0 && readBytes.get() - startBytes < MIN_BYTES_PER_INTERVAL;
    if (isSlow && slowCheckCount == MAX_SLOW_CHECK_COUNT) {
      LOG.warn("node.data-directory is too slow, so the restore continues from the store");
      isAbandoned = true;
      loads.forEach(
          load -> load.completeExceptionally(new CompletionException(new CancellationException())));
    } else if (!loads.isEmpty()) {
      scheduleCheck(isSlow ? slowCheckCount + 1 : 0);
    }
  }

  private Optional<CheckpointObjectReader> readIndex(CheckpointObject object) {
    String name = object.getName();
    try {
      return Optional.of(
          ObjectCopy.openCopy(
              object,
              (offset, length) -> new RangeInput(name, offset, offset + length),
              callDisk(() -> disk.getFileSize(name))));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (IOException e) {
      logDamage(name, e);
      return Optional.empty();
    }
  }

  private <T> T callDisk(DiskCall<T> call) throws IOException {
    if (isAbandoned) {
      throw new IOException("The restore has abandoned the disk");
    }
    pendingCallCount.incrementAndGet();
    try {
      return call.call();
    } finally {
      pendingCallCount.decrementAndGet();
    }
  }

  private static void logDamage(String objectName, Exception cause) {
    LOG.info("Reading {} from the store, since its copy failed: {}", objectName, cause.toString());
  }

  /** A buffered stream of a file's range, which skips without reading. */
  private final class RangeInput extends InputStream {
    private final String name;
    private final long endOffset;
    private long offset;
    private long bufferOffset;
    private byte[] buffer = new byte[0];

    RangeInput(String name, long offset, long endOffset) {
      this.name = name;
      this.offset = offset;
      this.endOffset = endOffset;
    }

    @Override
    public int read() throws IOException {
      var next = new byte[1];
      return read(next, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(next[0]);
    }

    @Override
    public int read(byte[] destination, int destinationOffset, int length) throws IOException {
      if (offset >= bufferOffset + buffer.length && offset < endOffset) {
        buffer =
            callDisk(
                () -> disk.readRange(name, offset, (int) Math.min(READ_BYTES, endOffset - offset)));
        bufferOffset = offset;
        readBytes.addAndGet(buffer.length);
      }
      int byteCount = Math.clamp(bufferOffset + buffer.length - offset, 0, length);
      if (byteCount == 0) {
        return length == 0 ? 0 : -1;
      }
      System.arraycopy(
          buffer, (int) (offset - bufferOffset), destination, destinationOffset, byteCount);
      offset += byteCount;
      return byteCount;
    }

    @Override
    public long skip(long byteCount) {
      long skippedBytes = Math.clamp(byteCount, 0, endOffset - offset);
      offset += skippedBytes;
      return skippedBytes;
    }
  }
}
