package io.keyflow.worker.task;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the output of one worker and attempt that no durable checkpoint contains. Thread-safe.
 *
 * <p>An exhausted quota pauses the sources and timers of all workers. Records in flight are still
 * processed, because the barrier that will free the quota is behind them.
 */
public final class OutputQuota {
  /** How often a paused task looks at the quota again. */
  public static final long RETRY_NANOS = 20_000_000;

  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong rejectedRecordCount = new AtomicLong();
  private final AtomicLong totalRejectedRecordCount = new AtomicLong();

  public OutputQuota(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  public boolean isHalfUsed() {
    return usedBytes.get() >= limitBytes / 2;
  }

  public boolean isExhausted() {
    return usedBytes.get() >= limitBytes;
  }

  public long getRejectedRecordCount() {
    return rejectedRecordCount.get();
  }

  /** Also counts the records that completed checkpoints contain. */
  public long getTotalRejectedRecordCount() {
    return totalRejectedRecordCount.get();
  }

  /** Adds a block of an earlier attempt that no durable checkpoint contains. */
  public void adoptBlock(OutputBlock block) {
    usedBytes.addAndGet(block.records().length);
    if (block.hasRejectedRecords()) {
      rejectedRecordCount.addAndGet(block.recordCount());
    }
  }

  /** Removes a block that a durable checkpoint contains. */
  public void releaseBlock(OutputBlock block) {
    usedBytes.addAndGet(-block.records().length);
    if (block.hasRejectedRecords()) {
      rejectedRecordCount.addAndGet(-block.recordCount());
    }
  }

  /** Adds a new block that was written under another quota. */
  void acquireBlock(OutputBlock block) {
    adoptBlock(block);
    if (block.hasRejectedRecords()) {
      totalRejectedRecordCount.addAndGet(block.recordCount());
    }
  }

  void countRejectedRecord() {
    rejectedRecordCount.incrementAndGet();
    totalRejectedRecordCount.incrementAndGet();
  }

  void acquireBytes(long byteCount) {
    usedBytes.addAndGet(byteCount);
  }
}
