package io.keyflow.coordinator.checkpoint;

import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.protocol.control.LogRoute;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Selects the workers that write the checkpoint log, and replaces late ones (D4). Each writes for
 * its neighbors in the assignment, which mostly share its machine or the next.
 *
 * <p>A writer that fails an entry writes no other for {@link #PENALTY_DURATION}. A worker whose
 * part repeatedly reaches no writer writes its own object for as long.
 *
 * <p>Thread ownership: the control thread.
 */
final class LogWriters {
  /** Half of them are the deletions of the others. */
  static final int MAX_WRITES_PER_SECOND = 32;

  private static final Duration PENALTY_DURATION = Duration.ofMinutes(1);

  /** Exceeds the interval of a writer's progress reports. */
  private static final Duration MIN_TIMEOUT = Duration.ofMillis(1500);

  /** The timeout follows the latest entry, so that a slow store replaces no writer. */
  private static final int TIMEOUT_FACTOR = 3;

  private record Penalty(boolean hasFailedAsWriter, int lostPartCount, long endNanos) {
    static final Penalty NONE = new Penalty(false, 0, 0);

    boolean writesAlone() {
      return lostPartCount > 1;
    }
  }

  private final LeaderContext context;
  private final int maxWriterCount;
  private final Map<WorkerSession, Penalty> penalties = new HashMap<>();
  private Duration timeout = MIN_TIMEOUT;

  LogWriters(LeaderContext context) {
    this.context = context;
    long intervalMillis =
        Math.min(1000, context.getConfig().checkpoint().saveInterval().toMillis());
    // The manifest is one more write.
    maxWriterCount = (int) Math.max(1, MAX_WRITES_PER_SECOND / 2 * intervalMillis / 1000 - 1);
  }

  /** Returns the route of each participant. */
  Map<WorkerSession, LogRoute> assignRoutes(long checkpointId, Set<WorkerSession> participants) {
    penalties.values().removeIf(penalty -> penalty.endNanos() <= context.getNowNanos());
    Map<WorkerSession, LogRoute> routes = new LinkedHashMap<>();
    for (List<WorkerSession> group : partitionWorkers(participants)) {
      WorkerSession writer =
          group.stream().filter(this::canWrite).findFirst().orElse(group.getFirst());
      LogRoute route =
          LogRoute.newBuilder()
              .setCheckpointId(checkpointId)
              .setPartCount(group.size() - 1)
              .build();
      LogRoute senderRoute = route.toBuilder().setWriter(writer.getDescriptor()).build();
      group.forEach(worker -> routes.put(worker, worker.equals(writer) ? route : senderRoute));
    }
    return routes;
  }

  /**
   * Returns true if the entry has a decline or a late answer, and other routes may avoid that. The
   * next entry then has such routes.
   */
  boolean replaceFailedWorkers(Upload entry) {
    if (entry.getRoutes().isEmpty() || !hasSettled(entry)) {
      return false;
    }
    Set<WorkerSession> failed = entry.listFailedWorkers();
    List<WorkerSession> writers = failed.stream().filter(entry::isWriter).toList();
    List<WorkerSession> senders =
        failed.stream().filter(worker -> !entry.isWriter(worker)).toList();
    boolean isStoreFailing =
        entry.getRoutes().keySet().stream().filter(entry::isWriter).allMatch(failed::contains);
    boolean hasReplacement =
        writers.stream().anyMatch(this::canWrite)
            && entry.getRoutes().keySet().stream()
                .anyMatch(worker -> canWrite(worker) && !failed.contains(worker));
    // A sender that has declined has a part so large that it writes it itself.
    if (senders.stream().noneMatch(entry.getObjects().getMissingWorkers()::contains)
        && (isStoreFailing || !hasReplacement)) {
      return false;
    }
    long endNanos = context.getNowNanos() + PENALTY_DURATION.toNanos();
    for (WorkerSession worker : failed) {
      Penalty penalty = penalties.getOrDefault(worker, Penalty.NONE);
      penalties.put(
          worker,
          entry.isWriter(worker)
              ? new Penalty(true, penalty.lostPartCount(), endNanos)
              : new Penalty(penalty.hasFailedAsWriter(), penalty.lostPartCount() + 1, endNanos));
    }
    timeout = timeout.multipliedBy(entry.getObjects().haveAllAnswered() ? 1 : 2);
    return true;
  }

  /** Records that all objects of an entry are in the store. */
  void recordWritten(Upload entry) {
    long durationNanos = context.getNowNanos() - entry.getAlignedNanos();
    timeout = Duration.ofNanos(Math.max(MIN_TIMEOUT.toNanos(), TIMEOUT_FACTOR * durationNanos));
  }

  private boolean hasSettled(Upload entry) {
    Set<WorkerSession> missing = entry.getObjects().getMissingWorkers();
    if (missing.isEmpty()) {
      return entry.findDeclineCause().isPresent();
    }
    long sinceNanos = context.getNowNanos() - timeout.toNanos();
    // No route avoids the write of a large part, and an abort would only start it again (D5).
    return context.getLoop().hasElapsed(entry.getAlignedNanos(), timeout)
        && missing.stream().noneMatch(entry::hasLargePart)
        && missing.stream().noneMatch(worker -> entry.isProgressingSince(worker, sinceNanos));
  }

  /** Each group has a worker that can write, if any has. */
  private List<List<WorkerSession>> partitionWorkers(Set<WorkerSession> participants) {
    List<List<WorkerSession>> groups = new ArrayList<>();
    List<WorkerSession> sharing =
        participants.stream().filter(worker -> !writesAlone(worker)).toList();
    boolean isAnyEligible = sharing.stream().anyMatch(this::canWrite);
    int groupSize = Math.ceilDiv(sharing.size(), maxWriterCount);
    List<WorkerSession> group = new ArrayList<>();
    boolean hasWriter = false;
    for (WorkerSession worker : sharing) {
      group.add(worker);
      hasWriter |= canWrite(worker) || !isAnyEligible;
      if (hasWriter && group.size() >= groupSize) {
        groups.add(group);
        group = new ArrayList<>();
        hasWriter = false;
      }
    }
    if (hasWriter) {
      groups.add(group);
    } else if (!group.isEmpty()) {
      groups.getLast().addAll(group);
    }
    participants.stream().filter(this::writesAlone).forEach(worker -> groups.add(List.of(worker)));
    return groups;
  }

  private boolean canWrite(WorkerSession worker) {
    return !penalties.getOrDefault(worker, Penalty.NONE).hasFailedAsWriter()
        && !writesAlone(worker);
  }

  private boolean writesAlone(WorkerSession worker) {
    return penalties.getOrDefault(worker, Penalty.NONE).writesAlone();
  }
}
