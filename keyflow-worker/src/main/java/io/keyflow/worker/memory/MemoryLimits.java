package io.keyflow.worker.memory;

/**
 * What a worker may use at present. {@code Long.MAX_VALUE} means no limit.
 *
 * @param allocatableBytes the limit of {@link WorkerMemory#getAllocatedBytes}
 * @param stateCapacityBytes the limit of the logical state (L6)
 * @param origin names the limit that an operator would have to raise
 */
public record MemoryLimits(long allocatableBytes, long stateCapacityBytes, String origin) {
  static final String CONFIGURED_CAPACITY = "worker.state-capacity";

  /** The JVM grows to at least this size once it has compiled and run the job. */
  static final long MIN_JVM_BYTES = 256 << 20;

  /** The growth of the heap and of network buffers between two samples. */
  private static final long JVM_HEADROOM_BYTES = 32 << 20;

  /** A snapshot of all state must fit beside it. */
  private static final int ALLOCATABLE_BYTES_PER_STATE_BYTE = 2;

  /** A worker without state is never paused, however small its limit. */
  private static final long MIN_ALLOCATABLE_BYTES = 32 << 20;

  private static final double MAX_STATE_SHARE = 0.85;

  /**
   * Divides the memory of a process.
   *
   * @param jvmBytes its present resident memory outside the allocator
   * @param lastingJvmBytes the part of {@code jvmBytes} that is not a temporary growth of the heap
   * @param configuredCapacityBytes {@code worker.state-capacity}; 0 derives it
   */
  static MemoryLimits divideMemory(
      long processBytes,
      String origin,
      long jvmBytes,
      long lastingJvmBytes,
      long configuredCapacityBytes) {
    long allocatableBytes = subtractJvm(processBytes, jvmBytes);
    long lastingBytes = subtractJvm(processBytes, lastingJvmBytes);
    if (configuredCapacityBytes == 0) {
      return new MemoryLimits(
          allocatableBytes, lastingBytes / ALLOCATABLE_BYTES_PER_STATE_BYTE, origin);
    }
    long maxStateBytes = (long) (lastingBytes * MAX_STATE_SHARE);
    return configuredCapacityBytes <= maxStateBytes
        ? new MemoryLimits(allocatableBytes, configuredCapacityBytes, CONFIGURED_CAPACITY)
        : new MemoryLimits(allocatableBytes, maxStateBytes, origin);
  }

  private static long subtractJvm(long processBytes, long jvmBytes) {
    return Math.max(
        MIN_ALLOCATABLE_BYTES,
        processBytes - Math.max(MIN_JVM_BYTES, jvmBytes) - JVM_HEADROOM_BYTES);
  }

  /** Returns the capacity as the control protocol states it, with 0 for no limit. */
  public long getReportedCapacityBytes() {
    return stateCapacityBytes == Long.MAX_VALUE ? 0 : stateCapacityBytes;
  }

  MemoryLimits limitAllocation(long maxAllocatableBytes) {
    return new MemoryLimits(
        Math.min(allocatableBytes, maxAllocatableBytes), stateCapacityBytes, origin);
  }
}
