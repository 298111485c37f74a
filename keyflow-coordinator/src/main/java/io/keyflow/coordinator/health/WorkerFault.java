package io.keyflow.coordinator.health;

import io.keyflow.coordinator.membership.WorkerSession;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Evidence that a member, or every member on one machine, delays the job.
 *
 * @param message starts with the name of the worker or the machine
 */
public record WorkerFault(List<WorkerSession> workers, Kind kind, String message, long sinceNanos) {
  /** The kinds of evidence. */
  public enum Kind {
    HUNG,
    BLOCKED_IN_WRITE,
    NO_LEASE,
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

  /** Returns the machines that the fault concerns as a whole. */
  Set<String> getMachines() {
    return kind == Kind.DEGRADED_MACHINE || workers.size() > 1
        ? workers.stream().map(WorkerSession::getMachine).collect(Collectors.toSet())
        : Set.of();
  }

  /** Returns one fault for the workers of both, which begins with the earlier of them. */
  WorkerFault merge(WorkerFault other) {
    return new WorkerFault(
        Stream.concat(workers.stream(), other.workers.stream()).toList(),
        kind,
        message + "; " + other.message,
        Math.min(sinceNanos, other.sinceNanos));
  }
}
