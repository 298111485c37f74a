package io.keyflow.coordinator.raft;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures the fsync latency beside the log. The log's own writes cannot, because they stop when
 * there is no leader.
 *
 * <p>Thread ownership: {@link #run} ends when its thread is interrupted. Any thread may read.
 */
final class DiskProbe implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(DiskProbe.class);

  private final Path file;
  private volatile long lastLatencyNanos;
  private volatile OptionalLong writeStartNanos = OptionalLong.empty();

  DiskProbe(Path file) {
    this.file = file;
  }

  /** Returns the duration of the last write, or of the one in progress if that is longer. */
  long getLatencyMillis() {
    long nowNanos = System.nanoTime();
    return TimeUnit.NANOSECONDS.toMillis(
        Math.max(nowNanos - writeStartNanos.orElse(nowNanos), lastLatencyNanos));
  }

  @Override
  public void run() {
    try {
      while (true) {
        measureWrite();
        Thread.sleep(DiskLatency.SAMPLE_INTERVAL);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void measureWrite() {
    try (FileChannel channel = FileChannel.open(file, CREATE, WRITE)) {
      channel.write(ByteBuffer.allocate(1));
      long startNanos = System.nanoTime();
      writeStartNanos = OptionalLong.of(startNanos);
      channel.force(true);
      lastLatencyNanos = System.nanoTime() - startNanos;
    } catch (IOException e) {
      LOG.debug("Cannot write {}", file, e); // The log's next write reports a failed disk.
    } finally {
      writeStartNanos = OptionalLong.empty();
    }
  }
}
