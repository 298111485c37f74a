package io.keyflow.coordinator.status;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The responsive nodes of one {@code node.zone}, and the key groups that they own. */
public record ZoneStatus(String name, int workerCount, int keyGroupCount, int coordinatorCount) {
  /** Returns each zone that a node names, in alphabetical order. */
  public static List<ZoneStatus> summarizeZones(
      List<WorkerStatus> workers, List<CoordinatorStatus> coordinators) {
    Map<String, ZoneStatus> zones = new TreeMap<>();
    for (WorkerStatus worker : workers) {
      int count = worker.state() == WorkerStatus.State.SUSPECTED ? 0 : 1;
      zones.merge(
          worker.zone(),
          new ZoneStatus(worker.zone(), count, count * worker.keyGroupCount(), 0),
          ZoneStatus::addCounts);
    }
    for (CoordinatorStatus coordinator : coordinators) {
      int count = coordinator.state() == CoordinatorStatus.State.UNREACHABLE ? 0 : 1;
      zones.merge(
          coordinator.zone(),
          new ZoneStatus(coordinator.zone(), 0, 0, count),
          ZoneStatus::addCounts);
    }
    zones.remove("");
    return List.copyOf(zones.values());
  }

  private ZoneStatus addCounts(ZoneStatus other) {
    return new ZoneStatus(
        name,
        workerCount + other.workerCount,
        keyGroupCount + other.keyGroupCount,
        coordinatorCount + other.coordinatorCount);
  }
}
