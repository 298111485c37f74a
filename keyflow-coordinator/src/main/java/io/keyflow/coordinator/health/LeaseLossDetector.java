package io.keyflow.coordinator.health;

import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.StoreAccess;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds a member that reaches the leader but no majority of the coordinators, so that it has no
 * lease while another member has one. Confined to the control thread.
 */
final class LeaseLossDetector {
  private final LeaderContext context;
  private final Membership membership;
  private final FollowerViews followerViews;
  private Map<WorkerSession, Long> lossTimesNanos = Map.of();

  LeaseLossDetector(LeaderContext context, Membership membership, FollowerViews followerViews) {
    this.context = context;
    this.followerViews = followerViews;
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
   * Includes members whose loss has lasted at least half as long, so that one broken link costs one
   * attempt (S4). Those of other machines need the followers' evidence, and the store for a
   * fallback, and are added only up to half of the members (L6).
   */
  private WorkerFault createFault(WorkerSession first, long sinceNanos, long nowNanos) {
    String machine = first.getDescriptor().getMachine();
    List<WorkerSession> workers = new ArrayList<>();
    List<WorkerSession> otherWorkers = new ArrayList<>();
    lossTimesNanos.forEach(
        (member, lossNanos) -> {
          if (2 * (nowNanos - lossNanos) < nowNanos - sinceNanos) {
            return;
          }
          if (member.getDescriptor().getMachine().equals(machine)) {
            workers.add(member);
          } else if (context.getStoreAccess() == StoreAccess.OWNED
              && followerViews.lacksMajority(member)) {
            otherWorkers.add(member);
          }
        });
    String message =
        (workers.size() == 1 ? first.getName() : "machine " + machine)
            + " gets no lease, because it does not reach a majority of the coordinators";
    int otherCount =
        Math.clamp(
            (long) Math.ceilDiv(membership.getMembers().size(), 2) - workers.size(),
            0,
            otherWorkers.size());
    workers.addAll(otherWorkers.subList(0, otherCount));
    return new WorkerFault(
        List.copyOf(workers),
        WorkerFault.Kind.UNREACHABLE,
        otherCount == 0
            ? message
            : "%s, like %d of the other workers".formatted(message, otherCount),
        sinceNanos);
  }
}
