package io.keyflow.coordinator.ownership;

import io.keyflow.coordinator.membership.WorkerSession;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Computes how much state each worker may keep in memory, so that all of it can have its backups on
 * other machines. Only workers that are much larger than the rest of the cluster reach that limit.
 */
final class ResidentLimit {
  /** The result if the default share of every worker can be backed up. */
  static final long NONE = 0;

  /** {@code stateMemoryBytes} is for its own state and its backups; 0 means no limit. */
  record Worker(String machine, long stateMemoryBytes) {
    static Worker of(WorkerSession session) {
      return new Worker(
          session.getMachine(), session.getStatistics().getColdState().getStateMemoryBytes());
    }
  }

  private ResidentLimit() {}

  static long computeLimitBytes(List<Worker> workers, int backupCount) {
    if (workers.stream().anyMatch(worker -> worker.stateMemoryBytes() == 0)) {
      return NONE;
    }
    Map<String, Long> bytesByMachine = new HashMap<>();
    workers.forEach(
        worker -> bytesByMachine.merge(worker.machine(), worker.stateMemoryBytes(), Long::sum));
    // On a single machine, each worker counts as a machine of its own (M10).
    Collection<Long> machineBytes =
        bytesByMachine.size() > 1
            ? bytesByMachine.values()
            : workers.stream().map(Worker::stateMemoryBytes).toList();
    int copyCount = Math.min(1 + backupCount, machineBytes.size());
    long high = workers.stream().mapToLong(Worker::stateMemoryBytes).max().orElse(0);
    if (canPlaceCopies(workers, high, machineBytes, copyCount)) {
      return NONE;
    }
    long low = 1;
    while (high - low > 1) {
      long middle = (low + high) >>> 1;
      if (canPlaceCopies(workers, middle, machineBytes, copyCount)) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** A machine holds at most one copy of each key group, however much memory it has. */
  private static boolean canPlaceCopies(
      List<Worker> workers, long limitBytes, Collection<Long> machineBytes, int copyCount) {
    long stateBytes =
        workers.stream()
            .mapToLong(worker -> Math.min(limitBytes, worker.stateMemoryBytes() / copyCount))
            .sum();
    return machineBytes.stream().mapToLong(bytes -> Math.min(bytes, stateBytes)).sum()
        >= copyCount * stateBytes;
  }
}
