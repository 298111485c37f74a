package io.keyflow.worker.memory;

import io.keyflow.protocol.control.WaitCondition;
import io.keyflow.state.StateStatistics;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Compares the memory of one worker and attempt with its limits (L9). Thread-safe.
 *
 * <p>An exhausted quota pauses the sources of all workers, as an exhausted output quota does.
 * Records in flight, timers, checkpoints and queries continue.
 */
public final class MemoryQuota {
  /** The rest is for records in flight, so that a replacement of equal capacity can restore. */
  private static final double MAX_STATE_SHARE = 0.9;

  /** Of the capacity: the state up to which calls continue during a pause. */
  private static final double MAX_STATE_SHARE_FOR_CALLS = 0.92;

  /** Of the capacity: the pending events that may exceed that, because only calls remove them. */
  private static final double MAX_PENDING_EXCESS_SHARE = 0.07;

  /** Of the memory beside state and backups. Beyond it, a checkpoint should free the rest. */
  private static final double TIGHT_TRANSIENT_SHARE = 0.75;

  private static final int MEASUREMENTS_PER_CAPACITY = 64;
  private static final int CAPACITY_BYTES_PER_REPLAY_BYTE = 4;

  /** An incremental snapshot has its deltas, bases that replace long chains, and rolling bases. */
  private static final int SNAPSHOT_BYTES_PER_DIRTY_BYTE = 2;

  private static final int STATE_BYTES_PER_ROLLING_BASE_BYTE = 10;

  /** The headroom of {@link MemoryLimits} covers a seed of this size. */
  private static final long MAX_UNCHECKED_SEED_BYTES = 16 << 20;

  /** The growth of the state per byte of input that is assumed unless more has been measured. */
  private static final double MIN_GROWTH_RATIO = 32;

  /** The steps of the shuffle and the sources' polls, with room for an error in the ratio. */
  private static final int QUEUE_COUNT = 8;

  /** Of the capacity: the growth during a pause that the queue limits are meant to prevent. */
  private static final double MAX_PAUSED_GROWTH_SHARE = 0.15;

  private static final long NOT_PAUSED = Long.MAX_VALUE;

  private final WorkerMemory memory;

  private final AtomicLong stateBytes = new AtomicLong();
  private final AtomicLong heldBytes = new AtomicLong();
  private final AtomicLong dirtyBytes = new AtomicLong();
  private final AtomicLong unstoredBytes = new AtomicLong();
  private final AtomicLong largestKeyGroupBytes = new AtomicLong();
  private final BackupMemory backupMemory;
  private final AtomicLong queueLimitBytes;
  private final AtomicInteger restoringTaskCount;
  private final AtomicInteger replayingTaskCount;
  private volatile double growthRatio = MIN_GROWTH_RATIO;
  private volatile boolean hasBackups;

  public MemoryQuota(WorkerMemory memory, int keyedTaskCount) {
    this(memory, new BackupMemory(memory), new AtomicLong(Long.MAX_VALUE), keyedTaskCount);
  }

  private MemoryQuota(
      WorkerMemory memory,
      BackupMemory backupMemory,
      AtomicLong queueLimitBytes,
      int keyedTaskCount) {
    this.queueLimitBytes = queueLimitBytes;
    this.memory = memory;
    this.backupMemory = backupMemory;

    this.restoringTaskCount = new AtomicInteger(keyedTaskCount);
    this.replayingTaskCount = new AtomicInteger(keyedTaskCount);
  }

  /** Returns the quota of the next attempt, which keeps the measured growth ratio. */
  public MemoryQuota createSuccessor(int keyedTaskCount) {
    var successor = new MemoryQuota(memory, backupMemory, queueLimitBytes, keyedTaskCount);
    successor.growthRatio = growthRatio;
    return successor;
  }

  WorkerMemory getMemory() {
    return memory;
  }

  /** Returns the one instance that this quota and its successors share. */
  public BackupMemory getBackupMemory() {
    return backupMemory;
  }

  /** One keyed task's part of the quota. Confined to that task's thread. */
  public final class Account {
    private long taskStateBytes;
    private long taskHeldBytes;
    private long taskDirtyBytes;
    private long taskUnstoredBytes;
    private long taskLargestKeyGroupBytes;
    private long unmeasuredInputBytes;
    private long minAllocatedBytes;
    private long pauseStateBytes = NOT_PAUSED;

    /** Records that the task has the catch-up marker. Call it once. */
    public void finishReplay() {
      replayingTaskCount.decrementAndGet();
    }

    public void addInputBytes(long byteCount) {
      unmeasuredInputBytes += byteCount;
    }

    /** Returns whether so much was allocated that the task should measure its state at once. */
    public boolean isMeasurementDue() {
      long allocatedBytes = memory.getAllocatedBytes();
      minAllocatedBytes = Math.min(minAllocatedBytes, allocatedBytes);
      if (allocatedBytes - minAllocatedBytes <= computeMeasurementStepBytes()) {
        return false;
      }
      minAllocatedBytes = allocatedBytes;
      return true;
    }

    /** Records the size of the task's held and pending events, which are part of its state. */
    public void setHeldBytes(long sizeBytes) {
      if (sizeBytes != taskHeldBytes) {
        heldBytes.addAndGet(sizeBytes - taskHeldBytes);
        taskHeldBytes = sizeBytes;
      }
    }

    public void setStatistics(StateStatistics statistics) {
      if (statistics.unstoredBytes() != taskUnstoredBytes) {
        unstoredBytes.addAndGet(statistics.unstoredBytes() - taskUnstoredBytes);
        taskUnstoredBytes = statistics.unstoredBytes();
      }
      if (statistics.stateBytes() != taskStateBytes || statistics.dirtyBytes() != taskDirtyBytes) {
        long growthBytes = statistics.stateBytes() - taskStateBytes;
        if (unmeasuredInputBytes > 0) {
          // A high ratio is kept for a while, because the tasks' inputs differ.
          growthRatio =
              Math.max(
                  (growthRatio + MIN_GROWTH_RATIO) / 2,
                  (double) growthBytes / unmeasuredInputBytes);
          unmeasuredInputBytes = 0;
        }
        stateBytes.addAndGet(growthBytes);
        largestKeyGroupBytes.addAndGet(
            statistics.largestKeyGroupBytes() - taskLargestKeyGroupBytes);
        taskLargestKeyGroupBytes = statistics.largestKeyGroupBytes();
        dirtyBytes.addAndGet(statistics.dirtyBytes() - taskDirtyBytes);
        taskStateBytes = statistics.stateBytes();
        taskDirtyBytes = statistics.dirtyBytes();
      }
    }

    /**
     * Returns whether the records in flight have added so much state since the input paused that
     * only a rollback, which discards them, keeps the process within its memory.
     */
    public boolean isOverrun() {
      MemoryLimits limits = memory.getLimits();
      long state = stateBytes.get();
      pauseStateBytes = isStateAtLimit(limits) ? Math.min(pauseStateBytes, state) : NOT_PAUSED;
      return state - pauseStateBytes > limits.stateCapacityBytes() * MAX_PAUSED_GROWTH_SHARE
          && estimatePeakBytes() > limits.allocatableBytes();
    }
  }

  /** Opens the account of a keyed task that has restored its state. */
  public Account openAccount(StateStatistics statistics) {
    var account = new Account();
    account.setStatistics(statistics);
    restoringTaskCount.decrementAndGet();
    backupMemory.setRunningQuota(this);
    return account;
  }

  /**
   * Returns the most input that one queue may hold. A pause does not stop the records in flight, so
   * the state that they add must fit in the remaining capacity.
   */
  public long getMaxQueueBytes() {
    long capacityBytes = memory.getLimits().stateCapacityBytes();
    double reserveBytes = capacityBytes * (1 - MAX_STATE_SHARE);
    double freeBytes = restoringTaskCount.get() > 0 ? 0 : capacityBytes - stateBytes.get();
    return Math.min(
        queueLimitBytes.get(),
        (long) (Math.max(reserveBytes, freeBytes) / growthRatio / QUEUE_COUNT));
  }

  /** Sets the job's own limit of {@link #getMaxQueueBytes}, also for this quota's successors. */
  public void setQueueLimit(long limitBytes) {
    queueLimitBytes.set(limitBytes);
  }

  public long getQueueLimitBytes() {
    return queueLimitBytes.get();
  }

  /** Lowers a rate so that a queue of {@code bufferTime} is within {@link #getMaxQueueBytes}. */
  public double limitRate(double bytesPerNano, Duration bufferTime) {
    return Math.min(bytesPerNano, (double) getMaxQueueBytes() / bufferTime.toNanos());
  }

  /**
   * Returns whether the input must pause.
   *
   * @param isReplaying whether queries wait for the input (R2), which may then use all capacity
   */
  public boolean isExhausted(boolean isReplaying) {
    MemoryLimits limits = memory.getLimits();
    return (isReplaying ? stateBytes.get() >= limits.stateCapacityBytes() : isStateAtLimit(limits))
        || estimatePeakBytes() >= limits.allocatableBytes();
  }

  /** Returns whether the results of further calls fit, although the input must pause. */
  public boolean hasRoomForResults() {
    MemoryLimits limits = memory.getLimits();
    long maxExcessBytes = (long) (limits.stateCapacityBytes() * MAX_PENDING_EXCESS_SHARE);
    long pendingBytes = Math.min(heldBytes.get(), maxExcessBytes);
    return stateBytes.get() - pendingBytes < limits.stateCapacityBytes() * MAX_STATE_SHARE_FOR_CALLS
        && estimatePeakBytes() < limits.allocatableBytes();
  }

  /** Returns whether the state itself is at its limit, so that no checkpoint can end a pause. */
  public boolean isStateFull() {
    return isStateAtLimit(memory.getLimits());
  }

  /** Returns whether a keyed task lacks the catch-up marker of some source (R2). */
  public boolean isReplaying() {
    return replayingTaskCount.get() > 0;
  }

  /** Returns the limit of the replay buffers, which no checkpoint frees during a recovery. */
  public long getMaxReplayBytes() {
    return memory.getLimits().stateCapacityBytes() / CAPACITY_BYTES_PER_REPLAY_BYTE;
  }

  /** With backups, a snapshot holds a key group's delta even if it also holds its base. */
  public void setHasBackups(boolean hasBackups) {
    this.hasBackups = hasBackups;
  }

  /**
   * Returns whether a copy of a key group fits beside the next stored snapshot (B3). With a
   * configured capacity it may never fit. A handoff then waits only until no other copy exists.
   */
  public boolean hasRoomForSeed(long keyGroupBytes, boolean isInHandoff) {
    long rollingBaseBytes = stateBytes.get() / STATE_BYTES_PER_ROLLING_BASE_BYTE;
    long otherBytes = estimatePeakBytes() - rollingBaseBytes;
    return keyGroupBytes <= rollingBaseBytes + MAX_UNCHECKED_SEED_BYTES
        || otherBytes + keyGroupBytes <= memory.getLimits().allocatableBytes()
        || (isInHandoff && otherBytes - stateBytes.get() < keyGroupBytes / 2);
  }

  /** Returns whether memory is tight and a checkpoint would free some. */
  public boolean isCheckpointRequested() {
    long retainedBytes = stateBytes.get() + backupMemory.getBackupBytes();
    return dirtyBytes.get() + unstoredBytes.get() > computeMeasurementStepBytes()
        && estimatePeakBytes() - retainedBytes
            >= (backupMemory.getPeakLimitBytes() - retainedBytes) * TIGHT_TRANSIENT_SHARE;
  }

  public Optional<WaitCondition> getWaitCondition() {
    if (!isExhausted(false)) {
      return Optional.empty();
    }
    MemoryLimits limits = memory.getLimits();
    String usage =
        isStateAtLimit(limits)
            ? "state has reached %d MiB of a capacity of %d MiB"
                .formatted(stateBytes.get() >> 20, limits.stateCapacityBytes() >> 20)
            : "%d MiB of state, its undo logs and its snapshots need %d MiB of the %d MiB for them, until a checkpoint completes"
                .formatted(
                    stateBytes.get() >> 20,
                    estimatePeakBytes() >> 20,
                    limits.allocatableBytes() >> 20);
    return Optional.of(
        WaitCondition.newBuilder()
            .setKind(WaitCondition.Kind.KIND_MEMORY_FULL)
            .setMessage(
                "Input is paused, because %s. Queries, checkpoints and this worker's timers continue, and the TTL waits for the input. Add a worker with memory of its own, or raise %s."
                    .formatted(usage, limits.origin()))
            .build());
  }

  private boolean isStateAtLimit(MemoryLimits limits) {
    return stateBytes.get() >= limits.stateCapacityBytes() * MAX_STATE_SHARE;
  }

  /** Estimates the allocated memory if a snapshot were taken now. */
  long estimatePeakBytes() {
    long state = stateBytes.get();
    long snapshotBytes =
        dirtyBytes.get() * SNAPSHOT_BYTES_PER_DIRTY_BYTE
            + unstoredBytes.get()
            + state / STATE_BYTES_PER_ROLLING_BASE_BYTE;
    return memory.getAllocatedBytes()
        + Math.min(state + (hasBackups ? dirtyBytes.get() : 0), snapshotBytes);
  }

  /** Estimates the allocated memory while each task seeds or stores its largest key group. */
  long estimateLargestCopyPeakBytes() {
    return stateBytes.get() + backupMemory.getBackupBytes() + largestKeyGroupBytes.get();
  }

  private long computeMeasurementStepBytes() {
    return memory.getLimits().stateCapacityBytes() / MEASUREMENTS_PER_CAPACITY;
  }
}
