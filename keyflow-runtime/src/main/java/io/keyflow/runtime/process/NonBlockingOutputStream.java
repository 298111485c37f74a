package io.keyflow.runtime.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Writes to another stream on a background thread (S1). While that stream blocks, writes beyond the
 * queue's capacity are dropped, and a line later says how many. Thread-safe.
 */
final class NonBlockingOutputStream extends OutputStream {
  static final int MAX_QUEUED_BYTES = 1 << 20;

  /** The memory of a queue node and an array header. */
  private static final int CHUNK_OVERHEAD_BYTES = 48;

  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration CLOSE_POLL_INTERVAL = Duration.ofMillis(1);

  private final OutputStream destination;
  private final BlockingQueue<byte[]> chunks = new LinkedTransferQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicLong droppedBytes = new AtomicLong();

  NonBlockingOutputStream(String threadName, OutputStream destination) {
    this.destination = destination;
    Thread.ofPlatform().name(threadName).daemon().start(this::writeChunks);
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    if (queuedBytes.get() >= MAX_QUEUED_BYTES) {
      droppedBytes.addAndGet(length);
      return;
    }
    byte[] chunk = Arrays.copyOfRange(bytes, offset, offset + length);
    queuedBytes.addAndGet((long) length + CHUNK_OVERHEAD_BYTES);
    chunks.add(chunk);
  }

  /** Waits briefly until the queue is empty. The stream remains usable. */
  @Override
  public void close() {
    long startNanos = System.nanoTime();
    while (queuedBytes.get() > 0 && System.nanoTime() - startNanos < CLOSE_TIMEOUT.toNanos()) {
      LockSupport.parkNanos(CLOSE_POLL_INTERVAL.toNanos());
    }
  }

  private void writeChunks() {
    try {
      while (true) {
        byte[] chunk = chunks.take();
        writeChunk(chunk);
        queuedBytes.addAndGet(-((long) chunk.length + CHUNK_OVERHEAD_BYTES));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void writeChunk(byte[] chunk) {
    try {
      destination.write(chunk);
      long lostBytes = droppedBytes.get();
      if (lostBytes > 0 && chunks.isEmpty()) {
        destination.write(
            "%d bytes of output were dropped, because this stream did not accept them\n"
                .formatted(lostBytes)
                .getBytes(UTF_8));
        droppedBytes.addAndGet(-lostBytes);
      }
    } catch (IOException _) {
      droppedBytes.addAndGet(chunk.length);
    }
  }
}
