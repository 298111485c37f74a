package io.keyflow.coordinator.health;

import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.metadata.Attempt;
import io.keyflow.runtime.Backoff;
import io.keyflow.runtime.config.RecoveryConfig;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Delays the return of removed workers, so that a faulty one cannot cause attempt after attempt. An
 * unhealthy process is tracked by incarnation, because a restart may cure it; a worker that keeps
 * getting lost is tracked by name.
 */
final class Quarantine {
  private static final Duration MAX_DURATION = Duration.ofHours(1);

  private record Entry(int removalCount, long endNanos) {
    static final Entry NONE = new Entry(0, 0);
  }

  private final LeaderContext context;
  private final RecoveryConfig config;
  private final Map<Long, Entry> unhealthyByIncarnation = new HashMap<>();
  private final Map<String, Entry> lostByName = new HashMap<>();
  private Attempt observedAttempt;

  Quarantine(LeaderContext context) {
    this.context = context;
    this.config = context.getConfig().recovery();
    this.observedAttempt = context.getMetadata().getAttempt();
  }

  boolean isQuarantined(WorkerSession worker) {
    return context.getNowNanos() < getEndNanos(worker)
        || worker.getStatistics().getTaskStallMillis() >= config.unhealthyTimeout().toMillis();
  }

  boolean wasUnhealthy(WorkerSession worker) {
    return unhealthyByIncarnation.containsKey(worker.getIncarnation());
  }

  private long getEndNanos(WorkerSession worker) {
    return Math.max(
        unhealthyByIncarnation.getOrDefault(worker.getIncarnation(), Entry.NONE).endNanos(),
        lostByName.getOrDefault(worker.getName(), Entry.NONE).endNanos());
  }

  /** Returns whether an attempt has recently removed a worker of this name. */
  boolean wasLost(WorkerSession worker) {
    return lostByName.containsKey(worker.getName());
  }

  /** Records the workers that a new attempt has removed. Call it in every step. */
  void recordRemovedWorkers() {
    if (observedAttempt.getNumber() == context.getAttemptNumber().value()) {
      observedAttempt = context.getMetadata().getAttempt(); // A handoff loses nobody.
      return;
    }
    long nowNanos = context.getNowNanos();
    unhealthyByIncarnation
        .values()
        .removeIf(entry -> nowNanos - entry.endNanos() > MAX_DURATION.toNanos());
    lostByName
        .values()
        .removeIf(entry -> nowNanos - entry.endNanos() > config.maxRestartBackoff().toNanos());
    Set<Long> members = AssignmentUpdates.indexByIncarnation(context.getAssignment()).keySet();
    Backoff backoff = new Backoff(config.joinDelay(), config.maxRestartBackoff());
    for (WorkerAssignment previous : observedAttempt.getAssignment().getWorkersList()) {
      if (!members.isEmpty() && !members.contains(previous.getWorker().getIncarnation())) {
        String name = previous.getWorker().getName();
        lostByName.put(name, extendEntry(lostByName.get(name), name, "lost", backoff));
      }
    }
    observedAttempt = context.getMetadata().getAttempt();
  }

  /** Ends the quarantine of an unhealthy worker, whose next one is still twice as long. */
  void release(WorkerSession worker) {
    unhealthyByIncarnation.computeIfPresent(
        worker.getIncarnation(),
        (_, entry) -> new Entry(entry.removalCount(), context.getNowNanos()));
  }

  void recordUnhealthy(WorkerSession worker) {
    var backoff = new Backoff(config.quarantineDuration(), MAX_DURATION);
    unhealthyByIncarnation.compute(
        worker.getIncarnation(),
        (_, entry) -> extendEntry(entry, worker.getName(), "unhealthy", backoff));
  }

  private Entry extendEntry(
      @Nullable Entry previous, String workerName, String cause, Backoff backoff) {
    int removalCount = previous == null ? 1 : previous.removalCount() + 1;
    Duration duration = backoff.getDelay(removalCount);
    context.recordEvent(
        "worker_quarantined",
        Map.of("worker", workerName, "cause", cause, "duration_ms", duration.toMillis()));
    return new Entry(removalCount, context.getNowNanos() + duration.toNanos());
  }
}
