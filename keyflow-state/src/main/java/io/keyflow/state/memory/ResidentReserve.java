package io.keyflow.state.memory;

import static io.keyflow.state.memory.Memory.PAGE_BYTES;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Keeps the resident memory of the process near a multiple of its live state: it pre-faults free
 * pages so that a restore or a snapshot meets no page fault, and returns the excess to the kernel.
 * Memory that a recent checkpoint cycle needed is kept, because the next one needs it again.
 *
 * <p>Thread ownership: thread-safe. The stores' writers take turns doing the work.
 */
public final class ResidentReserve {
  public static final ResidentReserve INSTANCE = new ResidentReserve();

  private static final long PEAK_WINDOW_MILLIS = 12_000;
  private static final int PEAK_BYTES_PER_GAP_BYTE = 100;
  private static final long PREFAULT_INTERVAL_MILLIS = 50;
  private static final int MAX_RELEASED_PAGES_PER_CALL = 16;

  private final Allocator allocator = Allocator.INSTANCE;
  private final AtomicLong stateBytes = new AtomicLong();
  private final ReentrantLock lock = new ReentrantLock();

  private volatile double targetRatio;
  private volatile long maxPrefaultedBytes = Long.MAX_VALUE;
  private volatile long neededBytes;
  private long windowStartMillis;
  private long previousPeakBytes;
  private long currentPeakBytes;
  private long lastPrefaultMillis;

  private ResidentReserve() {}

  /** Sets the resident bytes to keep for each byte of live state. Initially there is no reserve. */
  public void setTargetRatio(double targetRatio) {
    this.targetRatio = targetRatio;
  }

  /** Limits the resident bytes that are kept for state that the process does not have yet. */
  public void setMaxPrefaultedBytes(long maxPrefaultedBytes) {
    this.maxPrefaultedBytes = maxPrefaultedBytes;
  }

  /** Records a change in the live bytes of one store. */
  public void addStateBytes(long deltaBytes) {
    stateBytes.addAndGet(deltaBytes);
  }

  /** Moves the resident size one bounded step towards its target. */
  public void adjustResidentSize(long nowMillis) {
    if (!lock.tryLock()) {
      return;
    }
    try {
      long targetBytes = Math.min(maxPrefaultedBytes, (long) (stateBytes.get() * targetRatio));
      long peakBytes = updateRecentPeak(nowMillis);
      neededBytes = Math.max(targetBytes, peakBytes + peakBytes / PEAK_BYTES_PER_GAP_BYTE);
      long residentBytes = allocator.getResidentBytes();
      long excessBytes = residentBytes - neededBytes;
      long releaseCount = Math.min(excessBytes / PAGE_BYTES, MAX_RELEASED_PAGES_PER_CALL);
      while (releaseCount > 0 && allocator.releasePage()) {
        releaseCount--;
      }
      if (residentBytes + PAGE_BYTES <= targetBytes
          && Math.abs(nowMillis - lastPrefaultMillis) >= PREFAULT_INTERVAL_MILLIS) {
        lastPrefaultMillis = nowMillis;
        allocator.prefaultPage();
      }
    } finally {
      lock.unlock();
    }
  }

  /**
   * Returns the address from which owners should reallocate their chunks, or {@code
   * Long.MAX_VALUE}. Chunks that were allocated during a peak would otherwise keep all of its
   * pages.
   */
  public long getRelocationLimit() {
    return allocator.getRelocationLimit(neededBytes);
  }

  private long updateRecentPeak(long nowMillis) {
    if (Math.abs(nowMillis - windowStartMillis) >= PEAK_WINDOW_MILLIS) {
      windowStartMillis = nowMillis;
      previousPeakBytes = currentPeakBytes;
      currentPeakBytes = 0;
    }
    currentPeakBytes = Math.max(currentPeakBytes, allocator.takePeakAllocatedBytes());
    return Math.max(previousPeakBytes, currentPeakBytes);
  }
}
