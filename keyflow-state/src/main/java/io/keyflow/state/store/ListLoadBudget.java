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
   * Takes {@code sizeBytes} until {@link #releaseBytes}. Returns false if other lists leave no
   * room.
   *
   * @throws StateLimitException if they can never fit
   */
  boolean tryAcquireBytes(long sizeBytes) {
    if (sizeBytes > limitBytes) {
      throw new StateLimitException(
          "Reading the list as a whole needs %d bytes of heap, but this worker has %d for loading lists. Raise its heap (-Xmx), or shorten the list"
              .formatted(sizeBytes, limitBytes));
    }
    if (usedBytes.addAndGet(sizeBytes) > limitBytes) {
      releaseBytes(sizeBytes);
      return false;
    }
    return true;
  }

  void releaseBytes(long sizeBytes) {
    usedBytes.addAndGet(-sizeBytes);
  }
}
