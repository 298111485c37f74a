package io.keyflow.worker.memory;

import org.jspecify.annotations.Nullable;

/**
 * The memory that a worker can spare for other workers' backups: what its own state, its logs and
 * its next snapshot leave. Thread-safe.
 *
 * <p>Invariant (L9): every threshold is below the one at which {@link MemoryQuota} pauses the
 * input, so backups are dropped first.
 */
public final class BackupMemory {
  /** Of the allocatable memory. Below it, the size of the backups affects no decision. */
  private static final double MEASURED_SHARE = 0.6;

  private static final double MAX_ACCEPTING_SHARE = 0.85;
  private static final double MAX_SHARE = 0.9;
  private static final double CRITICAL_SHARE = 0.96;

  /** The alternative is a fallback, which during a store outage refuses all queries. */
  private static final double MAX_ADOPTED_OUTPUT_FACTOR = 1.25;

  private final WorkerMemory memory;
  private volatile @Nullable MemoryQuota runningQuota;
  private volatile long backupBytes;
  private volatile long droppedBackupBytes;
  private volatile long maxResidentBytes = Long.MAX_VALUE;

  BackupMemory(WorkerMemory memory) {
    this.memory = memory;
  }

  /** Returns whether {@link #setBackupBytes} needs a present value. */
  public boolean isMeasurementNeeded() {
    return computeExcessBytes(MEASURED_SHARE) > 0;
  }

  public void setBackupBytes(long backupBytes) {
    this.backupBytes = backupBytes;
  }

  /** Returns whether a further backup of {@code sizeBytes} would stay clear of the limit. */
  public boolean canAcceptBackup(long sizeBytes) {
    return computeExcessBytes(MAX_ACCEPTING_SHARE) + sizeBytes < 0;
  }

  /** Records the size of the largest backup that was recently dropped, or 0. */
  public void setDroppedBackupBytes(long sizeBytes) {
    droppedBackupBytes = sizeBytes;
  }

  /** Returns whether a new backup, or one that was dropped, would be refused. */
  public boolean refusesBackups() {
    return !canAcceptBackup(droppedBackupBytes);
  }

  /** Returns the size of the backups to give up, which is negative if there is room. */
  public long getExcessBytes() {
    return computeExcessBytes(MAX_SHARE);
  }

  /** Returns whether backups must be freed at once, even if a recovery may ask for them. */
  public boolean isCritical() {
    return computeExcessBytes(CRITICAL_SHARE) > 0;
  }

  /** Returns whether the heap holds this much adopted output, beside the worker's own. */
  public boolean canAdoptOutput(long sizeBytes) {
    return sizeBytes <= MAX_ADOPTED_OUTPUT_FACTOR * memory.getMaxOutputBytes();
  }

  /** Names the limit that an operator would have to raise. */
  public String getLimitOrigin() {
    return memory.getLimits().origin();
  }

  /** Records how much of this worker's state the other workers can back up; 0 means all. */
  public void setMaxResidentBytes(long sizeBytes) {
    maxResidentBytes = sizeBytes == 0 ? Long.MAX_VALUE : sizeBytes;
  }

  long getMaxResidentBytes() {
    return maxResidentBytes;
  }

  long getBackupBytes() {
    return backupBytes;
  }

  /** Returns the peak at which the worker drops a backup or, without any, pauses the input. */
  long getPeakLimitBytes() {
    long allocatableBytes = memory.getLimits().allocatableBytes();
    return backupBytes > 0 ? (long) (allocatableBytes * MAX_SHARE) : allocatableBytes;
  }

  void setRunningQuota(MemoryQuota quota) {
    runningQuota = quota;
  }

  private long computeExcessBytes(double share) {
    MemoryQuota quota = runningQuota;
    long peakBytes =
        quota == null
            ? memory.getAllocatedBytes()
            : Math.max(quota.estimatePeakBytes(), quota.estimateLargestCopyPeakBytes());
    return peakBytes - (long) (memory.getLimits().allocatableBytes() * share);
  }
}
