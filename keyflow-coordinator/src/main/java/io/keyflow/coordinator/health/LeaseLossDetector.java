package io.keyflow.coordinator.health;

import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds a member that reaches the leader but no majority of the coordinators, so that it has no
 * lease while another member has one. Confined to the control thread.
 */
final class LeaseLossDetector {
  private final Membership membership;
  private Map<WorkerSession, Long> lossTimesNanos = Map.of();

  LeaseLossDetector(Membership membership) {
    this.membership = membership;
  }

  /** Returns the oldest such loss. Call it in every step. */
  Optional<WorkerFault> findFault(long nowNanos) {
    Map<WorkerSession, Long> previousTimesNanos = lossTimesNanos;
    lossTimesNanos = new LinkedHashMap<>();
    boolean isAnyLeaseHeld = false;
    for (WorkerSession member : membership.getMembers()) {
      if (member.isSuspected() || member.getAttemptReport().getSequence() == 0) {
        continue;
      }
      if (member.getAttemptReport().getLeaseHeld()) {
        isAnyLeaseHeld = true;
      } else {
        lossTimesNanos.put(member, previousTimesNanos.getOrDefault(member, nowNanos));
      }
    }
    if (!isAnyLeaseHeld) {
      lossTimesNanos.clear();
    }
    return lossTimesNanos.entrySet().stream()
        .min(Map.Entry.comparingByValue())
        .map(loss -> createFault(loss.getKey(), loss.getValue(), nowNanos));
  }

  /**
   * Includes the members of the same machine whose loss has lasted at least half as long, so that
   * one broken link costs one attempt (S4).
   */
  private WorkerFault createFault(WorkerSession first, long sinceNanos, long nowNanos) {
    String machine = first.getDescriptor().getMachine();
    List<WorkerSession> workers =
        lossTimesNanos.entrySet().stream()
            .filter(loss -> 2 * (nowNanos - loss.getValue()) >= nowNanos - sinceNanos)
            .map(Map.Entry::getKey)
            .filter(member -> member.getDescriptor().getMachine().equals(machine))
            .toList();
    String subject = workers.size() == 1 ? first.getName() : "machine " + machine;
    return new WorkerFault(
        workers,
        WorkerFault.Kind.UNREACHABLE,
        subject + " gets no lease, because it does not reach a majority of the coordinators",
        sinceNanos);
  }
}
