package io.keyflow.coordinator.health;

import io.keyflow.coordinator.membership.WorkerSession;
import java.util.List;

/**
 * Evidence that a member, or every member on one machine, delays the job.
 *
 * @param message starts with the name of the worker or the machine
 */
public record WorkerFault(List<WorkerSession> workers, Kind kind, String message, long sinceNanos) {
  /** The kinds of evidence. */
  public enum Kind {
    HUNG,
    UNREACHABLE,
    STORE_ACCESS,
    SLOW,
    DEGRADED_MACHINE
  }

  /** {@code description} completes a sentence that starts with the worker's name. */
  WorkerFault(WorkerSession worker, Kind kind, String description, long sinceNanos) {
    this(List.of(worker), kind, worker.getName() + " " + description, sinceNanos);
  }

  /** Returns a fault of all {@code members} that share the machine of {@code worker}. */
  static WorkerFault createForMachine(
      WorkerSession worker,
      List<WorkerSession> members,
      Kind kind,
      String description,
      long sinceNanos) {
    String machine = worker.getDescriptor().getMachine();
    return new WorkerFault(
        members.stream()
            .filter(member -> member.getDescriptor().getMachine().equals(machine))
            .toList(),
        kind,
        "machine %s %s".formatted(machine, description),
        sinceNanos);
  }

  /**
   * Returns whether checkpoints cannot complete with these workers, so that they must be evicted
   * instead of drained.
   */
  public boolean blocksCheckpoints() {
    return kind != Kind.SLOW && kind != Kind.DEGRADED_MACHINE;
  }

  String getMachine() {
    return workers.getFirst().getDescriptor().getMachine();
  }
}
