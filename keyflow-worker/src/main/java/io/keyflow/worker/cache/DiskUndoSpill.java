package io.keyflow.worker.cache;

import io.keyflow.runtime.disk.Disk;
import io.keyflow.state.ByteQueue;
import io.keyflow.state.SharedBytes;
import io.keyflow.state.UndoSpill;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes each spilled run of a worker's undo logs to a file. Its checksum stays in memory, so no
 * other content is ever applied (K12). Thread-safe.
 */
public final class DiskUndoSpill implements UndoSpill {
  private static final Logger LOG = LoggerFactory.getLogger(DiskUndoSpill.class);
  private static final String DIRECTORY = "undo/";
  private static final int TRANSFER_BYTES = 256 << 10;

  /** The tasks of discarded runs would otherwise accumulate behind a stalled disk. */
  private static final int MAX_QUEUED_TASK_COUNT = 1 << 15;

  private final Disk disk;
  private final LongSupplier memoryShareBytes;
  private final WriteQueue queue;
  private final Counter spilledBytes;
  private final AtomicLong runCount = new AtomicLong();

  /** Confined to the queue's tasks. */
  private byte[] buffer = new byte[0];

  /** Starts to delete the files of earlier processes. */
  public DiskUndoSpill(Disk disk, MeterRegistry meters, LongSupplier memoryShareBytes) {
    this.disk = disk;
    this.memoryShareBytes = memoryShareBytes;
    queue =
        new WriteQueue(
            disk.getBackgroundExecutor(),
            "Cannot write undo logs to node.data-directory, so a recovery may read the store");
    spilledBytes =
        Counter.builder("keyflow.worker.undo.spilled")
            .baseUnit("bytes")
            .description("Undo records that exceeded their memory and were written to the disk")
            .register(meters);
    queue.submitTask(
        () -> {
          for (Disk.FileInfo file : disk.listFiles(DIRECTORY)) {
            disk.deleteFile(file.name());
          }
        });
  }

  @Override
  public long getMemoryShareBytes() {
    return memoryShareBytes.getAsLong();
  }

  @Override
  public Run spillSegments(List<SharedBytes> segments) {
    var run = new FileRun(DIRECTORY + runCount.incrementAndGet(), segments);
    if (queue.countTasks() < MAX_QUEUED_TASK_COUNT) {
      queue.submitTask(run::writeFile);
    }
    return run;
  }

  /** No lock is held during I/O, so a stalled disk delays only {@link #readBytes}. */
  private final class FileRun implements Run {
    private final String name;
    private final int sizeBytes;

    /** Empty once the run is written or discarded. */
    private List<SharedBytes> segments;

    private boolean isWriteStarted;
    private long checksum;

    FileRun(String name, List<SharedBytes> segments) {
      this.name = name;
      this.segments = segments;
      sizeBytes = segments.stream().mapToInt(SharedBytes::getLength).sum();
    }

    @Override
    public synchronized boolean isWritten() {
      return segments.isEmpty();
    }

    @Override
    public Optional<ByteQueue> readBytes() {
      long expectedChecksum;
      synchronized (this) {
        if (!segments.isEmpty()) {
          return Optional.of(retainSegments());
        }
        expectedChecksum = checksum;
      }
      var bytes = new ByteQueue();
      try {
        readFile(bytes, expectedChecksum);
        return Optional.of(bytes);
      } catch (IOException e) {
        LOG.warn("Cannot read the undo log, so the saved checkpoint is restored: {}", e.toString());
        bytes.close();
        return Optional.empty();
      }
    }

    @Override
    public synchronized void discard() {
      releaseSegments();
      if (isWriteStarted) {
        queue.submitTask(() -> disk.deleteFile(name));
      }
    }

    private void writeFile() throws IOException {
      ByteQueue source;
      synchronized (this) {
        if (segments.isEmpty()) {
          return;
        }
        isWriteStarted = true;
        source = retainSegments();
      }
      var crc = new CRC32C();
      try (source) {
        if (CacheDirectory.measureAvailableBytes(disk) < sizeBytes) {
          throw new IOException("The disk is nearly full");
        }
        if (buffer.length < Math.min(sizeBytes, TRANSFER_BYTES)) {
          buffer = new byte[Math.min(2 * Math.min(sizeBytes, TRANSFER_BYTES), TRANSFER_BYTES)];
        }
        for (int position = 0; position < sizeBytes; ) {
          int length = source.readNBytes(buffer, 0, buffer.length);
          crc.update(buffer, 0, length);
          disk.writeRange(name, position, buffer, 0, length);
          position += length;
        }
      }
      spilledBytes.increment(sizeBytes);
      synchronized (this) {
        checksum = crc.getValue();
        releaseSegments();
      }
    }

    private void readFile(ByteQueue destination, long expectedChecksum) throws IOException {
      var crc = new CRC32C();
      for (int position = 0; position < sizeBytes; position += TRANSFER_BYTES) {
        int length = Math.min(TRANSFER_BYTES, sizeBytes - position);
        byte[] bytes = disk.readRange(name, position, length);
        if (bytes.length < length) {
          throw new IOException(name + " is truncated");
        }
        crc.update(bytes);
        destination.addBytes(ByteBuffer.wrap(bytes));
      }
      if (crc.getValue() != expectedChecksum) {
        throw new IOException(name + " fails its checksum");
      }
    }

    private ByteQueue retainSegments() {
      var bytes = new ByteQueue();
      for (SharedBytes segment : segments) {
        segment.retain();
        bytes.addChunk(segment);
      }
      return bytes;
    }

    private void releaseSegments() {
      segments.forEach(SharedBytes::release);
      segments = List.of();
    }
  }
}
