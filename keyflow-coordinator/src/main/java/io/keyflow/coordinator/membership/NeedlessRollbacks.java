package io.keyflow.coordinator.membership;

import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.protocol.id.AttemptId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Counts this term's attempts whose evicted workers have all returned within the greatest value of
 * {@code recovery.eviction-timeout}, so that a longer timeout could have avoided the rollback.
 * Confined to the control thread.
 */
final class NeedlessRollbacks {

  private record Eviction(AttemptId attempt, List<WorkerSession> workers, long proposalNanos) {}

  private final LeaderContext context;
  private final List<Eviction> evictions = new ArrayList<>();
  private long rollbackCount;

  NeedlessRollbacks(LeaderContext context) {
    this.context = context;
  }

  long getRollbackCount() {
    return rollbackCount;
  }

  /** Records that the next attempt is proposed without {@code workers}. */
  void recordEviction(Collection<WorkerSession> workers) {
    AttemptId attempt = MetadataQueries.getNextAttempt(context.getMetadata());
    evictions.removeIf(eviction -> eviction.attempt().equals(attempt));
    evictions.add(new Eviction(attempt, List.copyOf(workers), context.getNowNanos()));
  }

  /** Forgets the proposal for the current attempt if another one has committed in its stead. */
  void confirmEviction(Predicate<WorkerSession> isMember) {
    evictions.removeIf(
        eviction ->
            eviction.attempt().equals(context.getAttemptNumber())
                && eviction.workers().stream().anyMatch(isMember));
  }

  void countReturns() {
    for (Eviction eviction : List.copyOf(evictions)) {
      if (context.getMillisSince(eviction.proposalNanos())
          > context.getConfig().recovery().majorityEvictionTimeout().toMillis()) {
        evictions.remove(eviction);
      } else if (hasReturned(eviction)) {
        evictions.remove(eviction);
        rollbackCount++;
        context.recordEvent(
            "needless_rollback",
            Map.of(
                "attempt",
                eviction.attempt().value(),
                "workers",
                eviction.workers().stream().map(WorkerSession::getName).toList()));
      }
    }
  }

  /** A report of an earlier attempt may be one that the kernel of a dead process resent. */
  private static boolean hasReturned(Eviction eviction) {
    return eviction.workers().stream()
        .allMatch(worker -> worker.getReport().getAttempt() >= eviction.attempt().value());
  }
}
