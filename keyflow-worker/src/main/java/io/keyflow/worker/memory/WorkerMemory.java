package io.keyflow.worker.memory;

import java.util.function.BooleanSupplier;

/** The off-heap memory of a worker and its present limits. Thread-safe, and never blocks. */
public interface WorkerMemory {
  MemoryLimits getLimits();

  /**
   * Returns the memory of state, backups, undo logs, snapshots, state being restored and replay
   * buffers.
   */
  long getAllocatedBytes();

  /** Returns the unsaved output that the heap holds safely, beside its copies in transit. */
  default long getMaxOutputBytes() {
    return Runtime.getRuntime().maxMemory() / 3;
  }

  /**
   * Returns a check of whether the live objects have taken over half of the heap that is free now.
   * Unlike this method, the check can block for a collection.
   */
  default BooleanSupplier createHeapGrowthCheck() {
    return () -> false;
  }

  /** Returns a worker's memory that limits only the state, for a process with several workers. */
  static WorkerMemory ofStateCapacity(long stateCapacityBytes) {
    var limits =
        new MemoryLimits(
            Long.MAX_VALUE,
            stateCapacityBytes == 0 ? Long.MAX_VALUE : stateCapacityBytes,
            MemoryLimits.CONFIGURED_CAPACITY);
    return new WorkerMemory() {
      @Override
      public MemoryLimits getLimits() {
        return limits;
      }

      @Override
      public long getAllocatedBytes() {
        return 0;
      }
    };
  }
}
