package io.keyflow.worker.dataflow;

import io.keyflow.worker.memory.MemoryLimits;
import io.keyflow.worker.memory.WorkerMemory;

/** A worker's memory whose use and limits the test sets. Initially it has no limit. */
final class FakeMemory implements WorkerMemory {
  long allocatedBytes;
  long maxOutputBytes = Long.MAX_VALUE;
  MemoryLimits limits = WorkerMemory.ofStateCapacity(0).getLimits();

  @Override
  public MemoryLimits getLimits() {
    return limits;
  }

  @Override
  public long getAllocatedBytes() {
    return allocatedBytes;
  }

  @Override
  public long getMaxOutputBytes() {
    return maxOutputBytes;
  }
}
