package io.keyflow.worker.memory;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.keyflow.protocol.control.Assignment;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Decides, for one worker and ownership epoch, how many bytes each keyed task moves to the disk,
 * and when the input waits for that. Thread-safe.
 *
 * <p>A backup has the same stubs as its owner, so only owners can free memory. Each therefore
 * limits its own state to its share of {@code worker.state-memory}, and by default also to what the
 * other workers can back up.
 */
public final class OffloadPolicy {
  /** Of the allocatable memory. The rest is for undo logs, snapshots and unreclaimed space. */
  private static final double MAX_ALLOCATABLE_SHARE = 0.6;

  /** Unlike the allocatable memory, the capacity ignores a temporary growth of the heap. */
  private static final double STATE_MEMORY_PER_CAPACITY = 1.1;

  /**
   * The leader places backups only within 75% of a configured capacity, with the worker's state.
   */
  private static final double STATE_MEMORY_PER_CONFIGURED_CAPACITY = 0.66;

  /** Of the capacity: what a worker may own after it has taken over from a lost machine. */
  private static final double MAX_CAPACITY_SHARE = 0.8;

  /** Of the limit: the size from which the tasks offload. */
  private static final double TARGET_SHARE = 0.9;

  /** Of the limit: the growth during an offload at which the input waits. */
  private static final double MAX_GROWTH_SHARE = 0.125;

  private static final long MIN_GROWTH_BYTES = 4 << 20;

  /** Of the limit: stays hot even if the stubs fill the rest, so that active keys need no I/O. */
  private static final double MIN_HOT_SHARE = 0.25;

  /** Offloads and compactions use the heap, which a small worker takes from its state. */
  private static final int LIMIT_BYTES_PER_PENDING_BYTE = 8;

  private static final long MIN_PENDING_BYTES = 256 << 10;
  private static final long MAX_PENDING_BYTES = 16 << 20;

  /**
   * By default, backups reduce the limit only beyond this multiple of the state memory. They are
   * measured with their unreclaimed space, and the leader gives some holders more than the mean.
   */
  private static final double DEFAULT_BACKUP_TOLERANCE = 1.35;

  private final OffloadSettings settings;
  private final WorkerMemory memory;
  private final BackupMemory backups;
  private final int copyCount;
  private final double survivingShare;
  private final List<Account> accounts = new CopyOnWriteArrayList<>();

  /** The least size of the state since the tasks began to make progress. */
  private volatile long minStateBytes = Long.MAX_VALUE;

  public OffloadPolicy(OffloadSettings settings, MemoryQuota quota, Assignment assignment) {
    this.settings = settings;
    memory = quota.getMemory();
    backups = quota.getBackupMemory();
    int workerCount = assignment.getWorkersCount();
    Collection<Long> workerCounts =
        assignment.getWorkersList().stream()
            .collect(groupingBy(member -> member.getWorker().getMachine(), counting()))
            .values();
    long lostCount =
        workerCounts.size() > 1 ? Collections.max(workerCounts) : Math.min(1, workerCount - 1);
    copyCount = 1 + Math.min(settings.backupCount(), workerCount - 1);
    survivingShare = 1 - (double) lostCount / workerCount;
  }

  /** One keyed task's part of the state. That task's thread writes it. */
  public final class Account {
    private volatile long stateBytes;
    private volatile long hotBytes;
    private volatile long pendingBytes;
    private volatile boolean canOffload;

    /** Records the task's resident state, and the part of it that can become cold. */
    public void setSizes(long stateBytes, long hotBytes) {
      this.stateBytes = stateBytes;
      this.hotBytes = hotBytes;
    }

    /**
     * Records the bytes that offloads have freed or will free, and that the sizes still include.
     */
    public void setPendingBytes(long pendingBytes) {
      this.pendingBytes = pendingBytes;
    }

    /** Records whether the task has keys to offload, and the disk and the store accept them. */
    public void setCanOffload(boolean canOffload) {
      this.canOffload = canOffload;
    }

    /** Returns how much more this task should offload now, or at most 0. */
    public long computeExcessBytes() {
      long remainingBytes = 0;
      long remainingHotBytes = 0;
      long maxHotBytes = 0;
      for (Account account : accounts) {
        remainingBytes += account.stateBytes - account.pendingBytes;
        remainingHotBytes += account.hotBytes - account.pendingBytes;
        maxHotBytes = Math.max(maxHotBytes, account.canOffload ? account.hotBytes : 0);
      }
      // A stage with little state, such as counters, keeps it while another stage has much.
      if (hotBytes < maxHotBytes / 2) {
        return 0;
      }
      long limitBytes = getLimitBytes();
      return Math.min(
          remainingBytes - (long) (limitBytes * TARGET_SHARE),
          remainingHotBytes - (long) (limitBytes * MIN_HOT_SHARE));
    }
  }

  public Account openAccount() {
    var account = new Account();
    accounts.add(account);
    return account;
  }

  /**
   * Returns {@code worker.state-memory} or its default, which is {@code Long.MAX_VALUE} at most.
   */
  private long getStateMemoryBytes() {
    return settings.stateMemoryBytes() > 0 ? settings.stateMemoryBytes() : computeDefaultBytes();
  }

  private long computeDefaultBytes() {
    MemoryLimits limits = memory.getLimits();
    double capacityFactor =
        settings.hasConfiguredCapacity() && copyCount > 1
            ? STATE_MEMORY_PER_CONFIGURED_CAPACITY
            : STATE_MEMORY_PER_CAPACITY;
    return limits.stateCapacityBytes() == Long.MAX_VALUE
        ? Long.MAX_VALUE
        : (long)
            Math.min(
                limits.stateCapacityBytes() * capacityFactor,
                limits.allocatableBytes() * MAX_ALLOCATABLE_SHARE);
  }

  /** Returns the size within which the worker keeps the resident part of its own state. */
  long getLimitBytes() {
    long stateMemoryBytes = getStateMemoryBytes();
    long shareBytes = stateMemoryBytes / copyCount;
    // The backups' owners shrink them too, so they take at most half of the share.
    long totalBytes =
        settings.stateMemoryBytes() > 0 || settings.hasConfiguredCapacity()
            ? stateMemoryBytes
            : (long) (stateMemoryBytes * DEFAULT_BACKUP_TOLERANCE);
    long limitBytes = Math.clamp(totalBytes - backups.getBackupBytes(), shareBytes / 2, shareBytes);
    return settings.stateMemoryBytes() > 0
        ? limitBytes
        : Math.min(
            Math.min(limitBytes, backups.getMaxResidentBytes()),
            (long) (memory.getLimits().stateCapacityBytes() * MAX_CAPACITY_SHARE * survivingShare));
  }

  /** Returns the bound on the pending offloads of a task, and on the inputs of its compactions. */
  public long getMaxPendingBytes() {
    return Math.clamp(
        getLimitBytes() / LIMIT_BYTES_PER_PENDING_BYTE, MIN_PENDING_BYTES, MAX_PENDING_BYTES);
  }

  /** Returns that limit as the control protocol states it, with 0 for no limit. */
  public long getReportedLimitBytes() {
    return getStateMemoryBytes() == Long.MAX_VALUE ? 0 : getLimitBytes();
  }

  /**
   * Returns the memory for state and backups on which the leader may count, with 0 for no limit.
   */
  public long getReportedStateMemoryBytes() {
    long sizeBytes = computeDefaultBytes();
    return sizeBytes == Long.MAX_VALUE ? 0 : Math.min(sizeBytes, getStateMemoryBytes());
  }

  /** Returns whether the state has reached the size from which the tasks offload. */
  public boolean isAboveTarget() {
    long stateBytes = 0;
    for (Account account : accounts) {
      stateBytes += account.stateBytes;
    }
    return stateBytes > getLimitBytes() * TARGET_SHARE;
  }

  /**
   * Returns whether the input must wait, because it adds state faster than the tasks offload it.
   * Only growth counts, so the key groups that a promotion adds delay no input by themselves.
   */
  public boolean isInputTooFast() {
    long stateBytes = 0;
    long offloadableBytes = 0;
    for (Account account : accounts) {
      stateBytes += account.stateBytes;
      offloadableBytes += account.canOffload ? account.hotBytes : 0;
    }
    long limitBytes = getLimitBytes();
    long targetBytes = (long) (limitBytes * TARGET_SHARE);
    long growthBytes = Math.max(MIN_GROWTH_BYTES, (long) (limitBytes * MAX_GROWTH_SHARE));
    boolean isOffloading =
        stateBytes > targetBytes && offloadableBytes > limitBytes * MIN_HOT_SHARE + growthBytes;
    long baseBytes = isOffloading ? Math.min(minStateBytes, stateBytes) : Long.MAX_VALUE;
    if (baseBytes != minStateBytes) {
      minStateBytes = baseBytes;
    }
    return isOffloading && stateBytes - baseBytes > growthBytes;
  }
}
