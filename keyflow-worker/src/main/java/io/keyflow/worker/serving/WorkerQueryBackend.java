package io.keyflow.worker.serving;

import io.keyflow.api.graph.JobGraph;
import io.keyflow.protocol.control.WaitCondition;
import io.keyflow.query.backend.AttemptLocations;
import io.keyflow.query.backend.BackendReader;
import io.keyflow.query.backend.QueryBackend;
import io.keyflow.query.backend.WitnessedLease;
import io.keyflow.routing.CoordinatorAddresses;
import io.keyflow.routing.Endpoint;
import io.keyflow.routing.LocationTable;
import io.keyflow.worker.dataflow.JobStages;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Presents a worker's {@link ServingState} and keyed state to its query server. Thread-safe. */
public final class WorkerQueryBackend implements QueryBackend {
  private final ServedJob job;
  private final ServingState serving;
  private final @Nullable WitnessedLease witnessedLease;
  private final Supplier<@Nullable CoordinatorAddresses> coordinators;
  private volatile List<WaitCondition> viewConditions = List.of();
  private volatile boolean hasBeenRestartSafe;

  public WorkerQueryBackend(
      JobStages initialJob,
      ServingState serving,
      @Nullable WitnessedLease witnessedLease,
      Supplier<@Nullable CoordinatorAddresses> coordinators) {
    this.coordinators = coordinators;
    job = new ServedJob(initialJob);
    this.serving = serving;
    this.witnessedLease = witnessedLease;
  }

  @Override
  public @Nullable LocationTable getLocationTable() {
    return serving.getLocationTable();
  }

  @Override
  public @Nullable AttemptLocations getAttemptLocations() {
    return serving.getAttemptLocations();
  }

  @Override
  public @Nullable LocationTable getInternalTable() {
    return serving.getInternalTable();
  }

  @Override
  public boolean isJobSuspended() {
    return serving.isJobSuspended() || serving.isClusterReplaced();
  }

  @Override
  public boolean isTableCurrent() {
    return serving.hasRecentLeaderContact();
  }

  @Override
  public boolean isReady() {
    return serving.isReady();
  }

  @Override
  public boolean isAnswering() {
    return serving.isAnswering();
  }

  @Override
  public List<Endpoint> getJoiningWorkers() {
    return serving.getJoiningWorkers();
  }

  @Override
  public @Nullable CoordinatorAddresses getCoordinators() {
    return coordinators.get();
  }

  /** Changes the views. The worker must have stopped serving the previous job's attempts (J1). */
  public void setJob(JobStages next) {
    job.setJob(next);
    serving.notifyStatusChanged();
  }

  /** Records that the job has had its backups since this worker became an owner. */
  public void recordRestartSafe() {
    hasBeenRestartSafe = true;
  }

  /** A rolling update waits for this probe, also while the job is stopped for an upgrade. */
  @Override
  public boolean passesReadinessProbe() {
    return (serving.isReady() && hasBeenRestartSafe)
        || (serving.isJobSuspended() && serving.hasRecentLeaderContact());
  }

  @Override
  public @Nullable WitnessedLease getWitnessedLease() {
    return witnessedLease;
  }

  @Override
  public long getServedAttempt(int keyGroup) {
    long attempt = serving.getOwnership().attempt();
    return serving.isStillServing(attempt, keyGroup) ? attempt : NOT_SERVED;
  }

  @Override
  public List<String> getViewNames() {
    return job.getViews().names();
  }

  @Override
  public List<String> listJobRecords() {
    return JobGraph.listRecordsWithCreators();
  }

  @Override
  public void setViewProblems(List<String> messages) {
    viewConditions =
        messages.stream()
            .map(
                message ->
                    WaitCondition.newBuilder()
                        .setKind(WaitCondition.Kind.KIND_SLOW_VIEW)
                        .setMessage(message)
                        .build())
            .toList();
  }

  /** Returns one condition for each view whose reads time out, are refused or take long. */
  public List<WaitCondition> getWaitConditions() {
    return viewConditions;
  }

  @Override
  public BackendReader createReader() {
    return new LeasedStateReader(job, serving);
  }
}
