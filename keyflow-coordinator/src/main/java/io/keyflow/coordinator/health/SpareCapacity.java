package io.keyflow.coordinator.health;

import io.keyflow.coordinator.membership.WorkerRates;
import io.keyflow.coordinator.membership.WorkerSession;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Estimates how much of their capacity some workers would use if they ran the whole job. */
final class SpareCapacity {
  private SpareCapacity() {}

  /** Returns the state of {@code owners} as a fraction of the capacity of {@code remaining}. */
  static double computeMemoryUsage(List<WorkerSession> owners, List<WorkerSession> remaining) {
    double capacityBytes =
        remaining.stream()
            .mapToDouble(WorkerSession::getStateCapacityBytes)
            .map(bytes -> bytes == 0 ? Double.POSITIVE_INFINITY : bytes)
            .sum();
    return owners.stream()
            .mapToDouble(owner -> (double) owner.getStatistics().getStateBytes())
            .sum()
        / capacityBytes;
  }

  /**
   * Scales the present utilization of {@code remaining}, because the others' is inflated by their
   * delays. A worker is limited by its keyed tasks, its processors or its machine's cores.
   */
  static double computeCpuUsage(List<WorkerSession> owners, List<WorkerSession> remaining) {
    Map<String, Double> busyCoresByMachine = new HashMap<>();
    remaining.forEach(
        worker ->
            busyCoresByMachine.merge(
                worker.getMachine(), worker.getRates().busyCoreCount(), Double::sum));
    double utilizationSum = 0;
    for (WorkerSession worker : remaining) {
      WorkerRates rates = worker.getRates();
      int coreCount = worker.getDescriptor().getMachineCoreCount();
      double processUtilization =
          Math.max(
              rates.busyTaskCount() / Math.max(1, worker.getDescriptor().getKeyedTaskCount()),
              rates.busyCoreCount() / Math.max(1, worker.getStatistics().getProcessorCount()));
      utilizationSum +=
          Math.max(
              processUtilization,
              coreCount == 0
                  ? 0
                  : busyCoresByMachine.getOrDefault(worker.getMachine(), 0.0) / coreCount);
    }
    return utilizationSum / remaining.size() * owners.size() / remaining.size();
  }
}
