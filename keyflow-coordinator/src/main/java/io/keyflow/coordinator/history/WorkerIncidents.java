package io.keyflow.coordinator.history;

import io.keyflow.coordinator.health.HealthMonitor;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.protocol.history.StoredIncident;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.runtime.SafeText;
import java.util.ArrayList;
import java.util.List;

/**
 * Records the members that are silent, lost, removed or drained, and the handoffs. These can be
 * over before the next status is sampled.
 *
 * <p>Thread ownership: the control thread.
 */
final class WorkerIncidents {
  private static final long MIN_SILENCE_MILLIS = 500;

  /** After this time, the smaller cluster counts as intended, unless only one worker is left. */
  private static final long MAX_ABSENCE_MILLIS = 600_000;

  private final LeaderContext context;
  private final Membership membership;
  private final HealthMonitor health;
  private final IncidentLog incidents;
  private List<WorkerSession> previousOwners = List.of();
  private AttemptId previousAttempt;

  WorkerIncidents(
      LeaderContext context, Membership membership, HealthMonitor health, IncidentLog incidents) {
    this.context = context;
    this.membership = membership;
    this.health = health;
    this.incidents = incidents;
    previousAttempt = context.getAttemptNumber();
  }

  /** Records the absent workers, and returns the present conditions. */
  List<Condition> observeWorkers(long nowMillis) {
    List<WorkerSession> owners = membership.listOwners();
    for (WorkerSession worker : previousOwners) {
      if (!membership.isOwner(worker)) {
        recordDeparture(worker, nowMillis);
      }
    }
    endAbsences(owners, nowMillis);
    previousOwners = owners;
    previousAttempt = context.getAttemptNumber();

    List<Condition> conditions = new ArrayList<>();
    for (WorkerSession suspect : membership.getSuspects()) {
      long silenceMillis = context.getMillisSince(suspect.getSilenceStartNanos());
      if (silenceMillis < MIN_SILENCE_MILLIS || !membership.isOwner(suspect)) {
        continue;
      }
      if (suspect.hasFailed()) {
        recordAbsence(
            IncidentKind.WORKER_LOST,
            suspect,
            nowMillis - silenceMillis,
            "%s has exited or is unreachable, and no other worker has taken its keys."
                .formatted(suspect.getName()));
      } else if (suspect.isConnected() && conditions.size() < Condition.MAX_COUNT_PER_KIND) {
        conditions.add(
            new Condition(
                IncidentKind.WORKER_PAUSED.name(),
                suspect.getName(),
                suspect.getName()
                    + " sent no heartbeat: its process was paused, or its packets were lost.",
                silenceMillis,
                0,
                0));
      }
    }
    if (context.getMetadata().hasHandoff()) {
      conditions.add(
          new Condition(
              IncidentKind.HANDOFF,
              "",
              "Key groups or partitions moved: %s."
                  .formatted(SafeText.escapeLine(context.getMetadata().getHandoff().getCause())),
              0));
    }
    return conditions;
  }

  boolean hasAbsentWorker() {
    return !listAbsences().isEmpty();
  }

  private void recordDeparture(WorkerSession worker, long nowMillis) {
    ClusterMetadata metadata = context.getMetadata();
    boolean isRollback = !previousAttempt.equals(context.getAttemptNumber());
    String cause =
        SafeText.escapeLine(
            isRollback ? metadata.getAttempt().getCause() : metadata.getHandoff().getCause());
    if (membership.isDraining(worker)) {
      incidents.putIncident(
          IncidentLog.createIncident(
                  IncidentKind.WORKER_DRAINED,
                  worker.getName(),
                  nowMillis,
                  worker.getName()
                      + (worker.getReport().getDrainRequested()
                          ? " received SIGTERM, and gave up its keys."
                          : " was drained by an operator."))
              .setEndTimeMillis(nowMillis));
    } else if (worker.isSuspected()) {
      recordAbsence(
          IncidentKind.WORKER_LOST,
          worker,
          nowMillis - context.getMillisSince(worker.getSilenceStartNanos()),
          "%s stopped responding. Attempt %d continued without it."
              .formatted(worker.getName(), metadata.getAttempt().getNumber()));
    } else if (health.isQuarantined(worker)) {
      recordAbsence(
          IncidentKind.WORKER_REMOVED,
          worker,
          nowMillis,
          "%s was removed: %s."
              .formatted(worker.getName(), cause.isEmpty() ? "it is unhealthy" : cause));
    }
  }

  /** An eviction replaces the cause of a worker that is already recorded as lost. */
  private void recordAbsence(
      IncidentKind kind, WorkerSession worker, long startMillis, String cause) {
    List<StoredIncident> absences = listAbsences();
    for (StoredIncident absence : absences) {
      if (absence.getSubject().equals(worker.getName())) {
        incidents.putIncident(absence.toBuilder().setCause(cause));
        return;
      }
    }
    if (absences.size() < Condition.MAX_COUNT_PER_KIND) {
      int workerCount =
          absences.stream()
              .mapToInt(StoredIncident::getWorkerCount)
              .reduce(previousOwners.size(), Math::max);
      incidents.putIncident(
          IncidentLog.createIncident(kind, worker.getName(), startMillis, cause)
              .setWorkerCount(workerCount));
    }
  }

  private void endAbsences(List<WorkerSession> owners, long nowMillis) {
    List<StoredIncident> absences = listAbsences();
    if (absences.isEmpty()) {
      return;
    }
    List<String> liveNames =
        owners.stream()
            .filter(owner -> owner.isConnected() && !owner.isSuspected())
            .map(WorkerSession::getName)
            .toList();
    for (StoredIncident absence : absences) {
      StoredIncident.Builder updated = absence.toBuilder();
      if (liveNames.contains(absence.getSubject())
          || liveNames.size() >= absence.getWorkerCount()
          || (liveNames.size() > 1
              && nowMillis - absence.getStartTimeMillis() > MAX_ABSENCE_MILLIS)) {
        updated.setEndTimeMillis(nowMillis);
      }
      incidents.putIncident(updated);
    }
  }

  private List<StoredIncident> listAbsences() {
    return incidents.listOpenIncidents(IncidentKind.WORKER_LOST, IncidentKind.WORKER_REMOVED);
  }
}
