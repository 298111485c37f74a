package io.keyflow.coordinator.replication;

import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.runtime.Backoff;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The holders that each owner has recently reported as unreachable, too slow or full (M9). An
 * unused holder shows no failure, so it is avoided for a time that doubles with each report.
 *
 * <p>Thread ownership: the control thread.
 */
final class HolderFailures {
  private static final Backoff RETRY_BACKOFF =
      new Backoff(Duration.ofSeconds(60), Duration.ofMinutes(30));

  private record Link(long owner, long holder) {}

  private record Failure(int count, long retryNanos) {}

  private final LeaderContext context;
  private final Membership membership;
  private final Map<Link, Failure> failures = new HashMap<>();

  HolderFailures(LeaderContext context, Membership membership) {
    this.context = context;
    this.membership = membership;
  }

  /** Reads the members' reports, and returns the holders to avoid, by owner. */
  Map<Long, Set<Long>> updateFailedHolders() {
    long nowNanos = context.getNowNanos();
    for (WorkerSession member : membership.getMembers()) {
      for (long holder : member.getStatistics().getFailedBackupHoldersList()) {
        var link = new Link(member.getIncarnation(), holder);
        Failure last = failures.getOrDefault(link, new Failure(0, nowNanos));
        if (nowNanos >= last.retryNanos()) {
          failures.put(
              link,
              new Failure(
                  last.count() + 1, nowNanos + RETRY_BACKOFF.getDelay(last.count() + 1).toNanos()));
        }
      }
    }
    failures
        .keySet()
        .removeIf(
            link ->
                membership.findSession(link.owner()).isEmpty()
                    || membership.findSession(link.holder()).isEmpty());
    Map<Long, Set<Long>> holdersByOwner = new HashMap<>();
    failures.forEach(
        (link, failure) -> {
          if (nowNanos < failure.retryNanos()) {
            holdersByOwner.computeIfAbsent(link.owner(), _ -> new HashSet<>()).add(link.holder());
          }
        });
    return holdersByOwner;
  }
}
