package io.keyflow.coordinator.history;

import io.keyflow.coordinator.deployment.DeploymentController;
import io.keyflow.coordinator.health.HealthMonitor;
import io.keyflow.coordinator.leader.LeaderComponent;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.LogKeepAlive;
import io.keyflow.coordinator.leader.StepPhase;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.metadata.HistoryTransitions;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.status.ClusterStatus;
import io.keyflow.coordinator.status.Incident;
import io.keyflow.protocol.history.HistoryUpdate;
import io.keyflow.protocol.history.StoredHistory;
import io.keyflow.protocol.history.StoredIncident;
import io.keyflow.protocol.history.StoredSample;
import io.keyflow.protocol.metadata.MetadataCommand;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Samples the status once a second, and records its load and its incidents. They travel in the
 * leader's periodic write, so they add no entry to the log and nothing to the store. See
 * journal/history.md.
 */
public final class HistoryRecorder implements LeaderComponent, LogKeepAlive.Payload {
  private static final long WORKER_INTERVAL_MILLIS = 50;
  private static final long STATUS_INTERVAL_MILLIS = 1000;

  /** A status takes time in proportion to the worker count, so none delays a fast recovery. */
  private static final long RECOVERY_STATUS_INTERVAL_MILLIS = 2000;

  /** A new leader needs reports and probes before it sees the conditions that continue. */
  private static final long INHERITANCE_MILLIS = 6000;

  /** No condition is assumed to have lasted through a longer gap. */
  private static final long MAX_BRIDGED_GAP_MILLIS = 60_000;

  private final LeaderContext context;
  private final Membership membership;
  private final Supplier<StoredHistory> storedHistory;
  private final Supplier<ClusterStatus> statusSupplier;
  private final IncidentLog incidents;
  private final WorkerIncidents workerIncidents;
  private final JobIncidents jobIncidents;
  private final SampleCollector samples;
  private final long startNanos;
  private final long startMillis;
  private List<Condition> statusConditions = List.of();
  private long lastWorkerCheckNanos;
  private long lastStatusNanos;
  private long sequence;

  /** {@code storedHistory} must include every entry of earlier terms. */
  public HistoryRecorder(
      LeaderContext context,
      Membership membership,
      HealthMonitor health,
      DeploymentController deployments,
      Supplier<StoredHistory> storedHistory,
      Supplier<ClusterStatus> statusSupplier) {
    this.context = context;
    this.membership = membership;
    this.storedHistory = storedHistory;
    this.statusSupplier = statusSupplier;
    StoredHistory stored = storedHistory.get();
    sequence = stored.getSequence();
    startNanos = context.getNowNanos();
    startMillis = context.getWallMillis();
    lastStatusNanos = startNanos;
    lastWorkerCheckNanos = startNanos - TimeUnit.MILLISECONDS.toNanos(WORKER_INTERVAL_MILLIS);
    incidents = new IncidentLog(stored.getIncidentsList());
    workerIncidents = new WorkerIncidents(context, membership, health, incidents);
    jobIncidents = new JobIncidents(incidents, deployments, stored);
    long storedEndMillis =
        stored.getSamplesCount() == 0
            ? startMillis
            : stored.getSamplesList().getLast().getEndTimeMillis();
    samples = new SampleCollector(storedEndMillis, startMillis);
    if (startMillis - storedEndMillis > MAX_BRIDGED_GAP_MILLIS) {
      incidents.endInheritedIncidents(storedEndMillis);
    }
    jobIncidents.recordElection(
        context.getConfig().name(), stored, startMillis - storedEndMillis, startMillis);
  }

  /** Returns the open incidents, newest first. */
  public List<Incident> listOpenIncidents() {
    return incidents.listOpenIncidents().reversed().stream().map(Incident::fromStored).toList();
  }

  /** Returns the history with what is not written yet. */
  public StoredHistory getHistory() {
    return HistoryTransitions.applyUpdate(
        storedHistory.get(), createUpdate().setSequence(Long.MAX_VALUE).build());
  }

  @Override
  public StepPhase getStepPhase() {
    return StepPhase.MAINTAIN;
  }

  @Override
  public void advance() {
    if (context.getMillisSince(lastWorkerCheckNanos) < WORKER_INTERVAL_MILLIS) {
      return;
    }
    lastWorkerCheckNanos = context.getNowNanos();
    long nowMillis = context.getWallMillis();
    List<Condition> conditions = workerIncidents.observeWorkers(nowMillis);
    jobIncidents.observeDeployment(nowMillis);
    jobIncidents.observeRestore(context.getMetadata(), nowMillis);
    boolean isRecovering =
        !MetadataQueries.isServing(context.getMetadata()) || !membership.getSuspects().isEmpty();
    if (context.getMillisSince(lastStatusNanos)
        >= (isRecovering ? RECOVERY_STATUS_INTERVAL_MILLIS : STATUS_INTERVAL_MILLIS)) {
      lastStatusNanos = context.getNowNanos();
      observeStatus(statusSupplier.get(), nowMillis);
    }
    conditions.addAll(statusConditions);
    incidents.applyConditions(conditions, nowMillis);
    if (context.getMillisSince(startNanos) >= INHERITANCE_MILLIS) {
      incidents.endInheritedIncidents(startMillis);
    }
  }

  @Override
  public Runnable fillCommand(MetadataCommand.Builder command) {
    HistoryUpdate.Builder update = createUpdate();
    List<StoredSample> newSamples = List.copyOf(update.getSamplesList());
    List<StoredIncident> changedIncidents = List.copyOf(update.getIncidentsList());
    if ((newSamples.isEmpty() && changedIncidents.isEmpty())
        || context.getMetadata().getClusterId().isEmpty()) {
      return () -> {};
    }
    if (!newSamples.isEmpty()) {
      SampleRetention.planChanges(
          storedHistory.get().getSamplesList(), context.getWallMillis(), update);
    }
    command.setRecordHistory(update.setSequence(++sequence));
    return () -> {
      samples.markWritten(newSamples);
      incidents.markWritten(changedIncidents);
    };
  }

  private void observeStatus(ClusterStatus status, long nowMillis) {
    samples.addStatus(status, nowMillis);
    jobIncidents.observeStatus(status, nowMillis);
    // A job on one worker has no backups by design.
    boolean expectsBackups =
        context.getConfig().checkpoint().backups()
            && (context.getAssignment().getWorkersCount() > 1 || workerIncidents.hasAbsentWorker());
    statusConditions =
        StatusConditions.listConditions(
            status,
            expectsBackups,
            context.getMetadata().getCoordinators().getChange().getMemberName());
  }

  private HistoryUpdate.Builder createUpdate() {
    return HistoryUpdate.newBuilder()
        .addAllSamples(samples.listUnwrittenSamples())
        .addAllIncidents(incidents.listUnwrittenIncidents());
  }
}
