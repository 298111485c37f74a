package io.keyflow.coordinator.history;

import io.keyflow.coordinator.status.Incident;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The kinds of incidents besides the wait reasons, each of whose codes is a kind too. */
public enum IncidentKind {
  /** A source or stage is the bottleneck, with a high lag or for a long time. */
  OVERLOAD,
  /** The lag is high without a bottleneck. */
  LAG,
  /** A sink publishes, but is behind. */
  SINK_DELAYED,
  /** From a fault until its attempt serves. */
  RECOVERY,
  /** A member is silent, and has not been evicted. */
  WORKER_PAUSED,
  WORKER_SLOW,
  WORKER_LOST,
  /** A worker's key groups were taken from it, because it was unhealthy. */
  WORKER_REMOVED,
  BACKUPS_MISSING,
  COORDINATOR_UNAVAILABLE,
  SUSPENDED,
  /** The first attempt, or one after a stop or a restore. */
  JOB_START,
  /** An operator has replaced the state or the input positions. */
  RESTORE,
  WORKER_DRAINED,
  HANDOFF,
  DEPLOYMENT,
  LEADER_CHANGE;

  private static final Set<String> NAMES_WITHOUT_IMPAIRMENT =
      Stream.of(RECOVERY, JOB_START, WORKER_DRAINED, HANDOFF, DEPLOYMENT, LEADER_CHANGE)
          .map(IncidentKind::name)
          .collect(Collectors.toUnmodifiableSet());

  /** Returns false for a planned change, and for a recovery, which the job's state shows. */
  public static boolean isImpairment(Incident incident) {
    return !NAMES_WITHOUT_IMPAIRMENT.contains(incident.kind());
  }
}
