package io.keyflow.state.store;

import io.keyflow.state.StateLimitException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the heap in which the stores of one process assemble the long lists that they load.
 * Thread-safe.
 */
final class ListLoadBudget {
  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  ListLoadBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /**
   * Takes {@code sizeBytes} until {@link #releaseBytes}.
   *
   * @throws StateLimitException if they do not fit now
   */
  void acquireBytes(long sizeBytes) {
    long previousBytes = usedBytes.getAndAdd(sizeBytes);
    if (previousBytes + sizeBytes > limitBytes) {
      releaseBytes(sizeBytes);
      throw new StateLimitException(
          "Reading the list as a whole needs %d bytes of heap, but this worker has %d for loading lists, of which %d are in use. Raise its heap (-Xmx), or shorten the list"
              .formatted(sizeBytes, limitBytes, previousBytes));
    }
  }

  void releaseBytes(long sizeBytes) {
    usedBytes.addAndGet(-sizeBytes);
  }
}
