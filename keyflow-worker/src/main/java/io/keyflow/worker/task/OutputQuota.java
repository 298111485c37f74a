package io.keyflow.worker.task;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the output of one worker and attempt that no durable checkpoint contains. Thread-safe.
 *
 * <p>An exhausted quota pauses the sources and timers of all workers. Records in flight are still
 * processed, because the barrier that will free the quota is behind them. If they overrun the heap,
 * all tasks stop and the attempt fails.
 */
public final class OutputQuota {
  /** How often a paused task looks at the quota again. */
  public static final long RETRY_NANOS = 20_000_000;

  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong rejectedRecordCount = new AtomicLong();
  private final AtomicLong totalRejectedRecordCount = new AtomicLong();

  private volatile long overrunBytes = Long.MAX_VALUE;
  private volatile boolean isOverrun;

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

  /** Sets the size of an overrun, which is at least one and a half times the limit. */
  public void limitOverrun(long maxBytes) {
    overrunBytes = Math.max(maxBytes, limitBytes + limitBytes / 2);
  }

  /** Never reverts. */
  public boolean isOverrun() {
    return isOverrun;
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
    // No rollback would discard it, so it is no overrun.
    overrunBytes =
        Math.max(overrunBytes, usedBytes.get() + block.records().length + limitBytes / 2);
    addBlock(block);
  }

  private void addBlock(OutputBlock block) {
    acquireBytes(block.records().length);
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
    addBlock(block);
    if (block.hasRejectedRecords()) {
      totalRejectedRecordCount.addAndGet(block.recordCount());
    }
  }

  void countRejectedRecord() {
    rejectedRecordCount.incrementAndGet();
    totalRejectedRecordCount.incrementAndGet();
  }

  void acquireBytes(long byteCount) {
    if (usedBytes.addAndGet(byteCount) > overrunBytes) {
      isOverrun = true;
    }
  }
}
