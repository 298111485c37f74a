package io.keyflow.query.execution;

import io.keyflow.query.backend.ReadWait;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the memory of a node's waiting reads and of their unsent replies. Thread-safe. */
final class WaitBudget {
  private static final int OBJECT_BYTES_PER_READ = 1024;

  private final long maxBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  WaitBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  static long estimateBytes(Query query, ReadWait wait) {
    return OBJECT_BYTES_PER_READ
        + query.getKeyLength()
        + query.getOptions().estimateHeapBytes()
        + wait.getRetainedBytes();
  }

  /**
   * Changes the charge of {@code query} from {@code previousBytes} to {@code bytes}, unless that is
   * an increase and the other reads fill the budget. A quarter is reserved for reads without
   * conditions, because clients decide how long the others wait.
   */
  boolean tryChangeCharge(Query query, long previousBytes, long bytes) {
    long limitBytes = query.getOptions().hasConditions() ? maxBytes / 4 * 3 : maxBytes;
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
