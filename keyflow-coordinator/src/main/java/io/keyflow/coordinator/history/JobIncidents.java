package io.keyflow.coordinator.history;

import io.keyflow.coordinator.deployment.DeploymentController;
import io.keyflow.coordinator.deployment.DeploymentStatus;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.status.CheckpointKind;
import io.keyflow.coordinator.status.ClusterStatus;
import io.keyflow.coordinator.status.RecoveryTimeline;
import io.keyflow.protocol.history.StoredHistory;
import io.keyflow.protocol.history.StoredIncident;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import io.keyflow.runtime.SafeText;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Records the changes of the leader, the recoveries, the restores and the deployments.
 *
 * <p>Thread ownership: the control thread.
 */
final class JobIncidents {
  private final IncidentLog incidents;
  private final DeploymentController deployments;
  private long lastAttempt;
  private String lastRestoreSubject;

  JobIncidents(IncidentLog incidents, DeploymentController deployments, StoredHistory stored) {
    this.incidents = incidents;
    this.deployments = deployments;
    lastRestoreSubject = findLastSubject(stored, IncidentKind.RESTORE).orElse("");
    lastAttempt =
        stored.getIncidentsList().stream().mapToLong(StoredIncident::getAttempt).max().orElse(0);
  }

  /** {@code gapMillis} is the time since the history's last sample, or 0 without one. */
  void recordElection(String leader, StoredHistory stored, long gapMillis, long nowMillis) {
    String predecessor =
        findLastSubject(stored, IncidentKind.LEADER_CHANGE)
            .map(name -> name.equals(leader) ? " again" : " after " + name)
            .orElse("");
    String gap =
        gapMillis < 1000
            ? ""
            : " The history has no data for the previous %d s.".formatted(gapMillis / 1000);
    incidents.putIncident(
        IncidentLog.createIncident(
                IncidentKind.LEADER_CHANGE,
                leader,
                nowMillis,
                "%s became the leader%s.%s".formatted(leader, predecessor, gap))
            .setEndTimeMillis(nowMillis));
  }

  void observeStatus(ClusterStatus status, long nowMillis) {
    recordRecoveries(status, nowMillis);
    for (StoredIncident open : incidents.listOpenIncidents(IncidentKind.DEPLOYMENT)) {
      Optional<DeploymentStatus> deployment = deployments.findStatus(open.getSubject());
      StoredIncident.Builder updated =
          open.toBuilder()
              .setCause(
                  deployment
                      .map(found -> describeDeployment(found.phase().name(), found.message()))
                      .orElse("The deployment ended with its leader, and changed nothing."));
      if (deployment.map(found -> found.phase().isFinal()).orElse(true)) {
        updated.setEndTimeMillis(nowMillis);
      }
      incidents.putIncident(updated);
    }
  }

  /** Opens the incident of a deployment in progress, unless it has one. */
  void observeDeployment(long nowMillis) {
    deployments
        .findOpenStatus()
        .filter(
            deployment ->
                incidents.listOpenIncidents(IncidentKind.DEPLOYMENT).stream()
                    .noneMatch(open -> open.getSubject().equals(deployment.id())))
        .ifPresent(
            deployment ->
                incidents.putIncident(
                    IncidentLog.createIncident(
                        IncidentKind.DEPLOYMENT,
                        deployment.id(),
                        nowMillis,
                        describeDeployment(deployment.phase().name(), deployment.message()))));
  }

  /** The checkpoint of a restore is the latest one until the job has started again. */
  void observeRestore(ClusterMetadata metadata, long nowMillis) {
    if (metadata.getCheckpointsCount() == 0) {
      return;
    }
    CompletedCheckpoint latest = MetadataQueries.getDurableCheckpoint(metadata);
    String subject = "checkpoint " + latest.getCheckpointId();
    if (latest.hasSourceCheckpointId() && !subject.equals(lastRestoreSubject)) {
      lastRestoreSubject = subject;
      long sourceId = latest.getSourceCheckpointId();
      String cause =
          "An operator restored %s, as %s."
              .formatted(
                  sourceId == 0 ? "empty or imported state" : "the state of checkpoint " + sourceId,
                  subject);
      incidents.putIncident(
          IncidentLog.createIncident(IncidentKind.RESTORE, subject, nowMillis, cause)
              .setEndTimeMillis(nowMillis));
    }
  }

  private static Optional<String> findLastSubject(StoredHistory stored, IncidentKind kind) {
    return stored.getIncidentsList().reversed().stream()
        .filter(incident -> incident.getKind().equals(kind.name()))
        .findFirst()
        .map(StoredIncident::getSubject);
  }

  private void recordRecoveries(ClusterStatus status, long nowMillis) {
    Map<Long, StoredIncident> openByAttempt = new HashMap<>();
    incidents
        .listOpenIncidents(IncidentKind.RECOVERY, IncidentKind.JOB_START)
        .forEach(open -> openByAttempt.put(open.getAttempt(), open));
    for (RecoveryTimeline recovery : status.recoveries()) {
      StoredIncident open = openByAttempt.remove(recovery.attempt());
      if (open == null && recovery.attempt() <= lastAttempt) {
        continue;
      }
      lastAttempt = Math.max(lastAttempt, recovery.attempt());
      StoredIncident.Builder incident =
          open == null ? describeRecovery(recovery) : open.toBuilder();
      if (recovery.servingMs() != null) {
        incident.setEndTimeMillis(recovery.originTimeMs() + recovery.servingMs());
      } else if (recovery.attempt() < status.attempt()) {
        incident.setEndTimeMillis(
            status.recoveries().stream()
                .filter(next -> next.attempt() > recovery.attempt())
                .mapToLong(next -> next.originTimeMs() + next.commitMs())
                .findFirst()
                .orElse(nowMillis));
      }
      incidents.putIncident(incident);
    }
    openByAttempt
        .values()
        .forEach(open -> incidents.putIncident(open.toBuilder().setEndTimeMillis(nowMillis)));
  }

  private static StoredIncident.Builder describeRecovery(RecoveryTimeline recovery) {
    return IncidentLog.createIncident(
            recovery.cause().equals(RecoveryTimeline.JOB_START_CAUSE)
                ? IncidentKind.JOB_START
                : IncidentKind.RECOVERY,
            "",
            recovery.originTimeMs(),
            "Attempt %d started from checkpoint %d in %s: %s."
                .formatted(
                    recovery.attempt(),
                    recovery.restoredCheckpointId(),
                    recovery.restoredCheckpointKind() == CheckpointKind.REPLICATED
                        ? "the workers' memory"
                        : "the store",
                    SafeText.escapeLine(recovery.cause())))
        .setAttempt(recovery.attempt());
  }

  private static String describeDeployment(String phase, String message) {
    return "The deployment is %s. %s".formatted(phase, SafeText.escapeLine(message)).strip();
  }
}
