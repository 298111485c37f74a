package io.keyflow.query.execution;

import io.keyflow.query.backend.ReadWait;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Bounds the memory of a node's waiting reads and of their unsent replies. Thread-safe. */
final class WaitBudget {
  private static final int OBJECT_BYTES_PER_READ = 1024;

  private final long maxBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  WaitBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  static long estimateBytes(Query query, @Nullable ReadWait wait) {
    return OBJECT_BYTES_PER_READ
        + query.getKeyLength()
        + query.getOptions().estimateHeapBytes()
        + (wait == null ? 0 : wait.getRetainedBytes());
  }

  /**
   * Changes the charge of a read from {@code previousBytes} to {@code bytes}, unless that is an
   * increase and the other reads fill the budget. A quarter is reserved for reads without
   * conditions, because clients decide how long the others wait.
   */
  boolean tryChangeCharge(boolean hasConditions, long previousBytes, long bytes) {
    long limitBytes = hasConditions ? maxBytes / 4 * 3 : maxBytes;
    if (bytes > previousBytes && usedBytes.get() - previousBytes >= limitBytes) {
      return false;
    }
    usedBytes.addAndGet(bytes - previousBytes);
    return true;
  }

  void releaseBytes(long bytes) {
    usedBytes.addAndGet(-bytes);
  }
}
