package io.keyflow.coordinator.health;

import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.StoreAccess;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.protocol.control.WorkerReport;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Finds the members that reach the leader but no majority of the coordinators, so that they have no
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

  /** Call it in every step. {@code canRunWithout} tells whether the rest can hold the state. */
  Optional<WorkerFault> findFault(long nowNanos, Predicate<WorkerFault> canRunWithout) {
    List<WorkerSession> members = membership.getMembers();
    boolean isAnyLeaseHeld =
        members.stream()
            .anyMatch(member -> !member.isSuspected() && member.getAttemptReport().getLeaseHeld());
    // The followers' evidence also holds while an attempt starts, so its timeout continues (L6).
    boolean isAnyReachable =
        isAnyLeaseHeld || !members.stream().allMatch(followerViews::lacksMajority);
    Map<WorkerSession, Long> previousTimesNanos = lossTimesNanos;
    lossTimesNanos = new LinkedHashMap<>();
    for (WorkerSession member : members) {
      WorkerReport report = member.getAttemptReport();
      if (!member.isSuspected()
          && !report.getLeaseHeld()
          && ((isAnyLeaseHeld && report.getSequence() > 0)
              || (isAnyReachable && followerViews.lacksMajority(member)))) {
        lossTimesNanos.put(member, previousTimesNanos.getOrDefault(member, nowNanos));
      }
    }
    return lossTimesNanos.entrySet().stream()
        .filter(_ -> isAnyLeaseHeld)
        .min(Map.Entry.comparingByValue())
        .map(
            first ->
                Optional.of(createFault(first.getKey(), first.getValue(), nowNanos, true))
                    .filter(
                        context.getStoreAccess() == StoreAccess.OWNED ? canRunWithout : _ -> false)
                    .orElseGet(
                        () -> createFault(first.getKey(), first.getValue(), nowNanos, false)));
  }

  /**
   * Includes members whose loss has lasted at least half as long, so that one fault costs one
   * attempt (S4). Those of other machines need the followers' evidence, and can need a fallback.
   */
  private WorkerFault createFault(
      WorkerSession first, long sinceNanos, long nowNanos, boolean includesOtherMachines) {
    List<WorkerSession> workers =
        lossTimesNanos.entrySet().stream()
            .filter(loss -> 2 * (nowNanos - loss.getValue()) >= nowNanos - sinceNanos)
            .map(Map.Entry::getKey)
            .filter(
                member ->
                    member.getMachine().equals(first.getMachine())
                        || (includesOtherMachines && followerViews.lacksMajority(member)))
            .toList();
    return new WorkerFault(
        workers,
        WorkerFault.Kind.NO_LEASE,
        "%s gets no lease, because it does not reach a majority of the coordinators%s"
            .formatted(
                first.getName(),
                workers.size() == 1
                    ? ""
                    : ", like %d of the other workers".formatted(workers.size() - 1)),
        sinceNanos);
  }
}
