package io.keyflow.coordinator.deployment;

import io.keyflow.coordinator.checkpoint.CheckpointController;
import io.keyflow.coordinator.leader.LeaderComponent;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.StepPhase;
import io.keyflow.coordinator.leader.StoreAccess;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.operation.OperationException;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.manifest.JobDescriptor;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * Runs one {@link Deployment} at a time, and keeps the recent outcomes for clients that poll.
 * Confined to the control thread.
 */
public final class DeploymentController implements LeaderComponent {
  private static final int MAX_RETAINED_COUNT = 32;

  private final LeaderContext context;
  private final Membership membership;
  private final CheckpointController checkpoints;
  private final JarRetention retention;
  private final SequencedMap<String, Deployment> deploymentsById = new LinkedHashMap<>();

  public DeploymentController(
      LeaderContext context, Membership membership, CheckpointController checkpoints) {
    this.context = context;
    this.membership = membership;
    this.checkpoints = checkpoints;
    retention = new JarRetention(context);
  }

  /** Returns the status of the deployment with the request's ID, which starts unless it exists. */
  public DeploymentStatus startDeployment(DeploymentRequest request, JarSource jar) {
    Optional<DeploymentStatus> known = findStatus(request.id());
    if (known.isPresent()) {
      return known.get();
    }
    findObstacle()
        .ifPresent(
            obstacle -> {
              throw new OperationException(OperationException.Reason.REJECTED, obstacle);
            });
    if (deploymentsById.size() == MAX_RETAINED_COUNT) {
      deploymentsById.pollFirstEntry();
    }
    var deployment = new Deployment(context, membership, checkpoints, request);
    deploymentsById.put(request.id(), deployment);
    deployment.startLoading(jar);
    retention.recordUsedJars();
    return deployment.getStatus();
  }

  /** Returns empty if the deployment is old, or an earlier leader has lost it without an effect. */
  public Optional<DeploymentStatus> findStatus(String id) {
    Deployment deployment = deploymentsById.get(id);
    if (deployment != null) {
      return Optional.of(deployment.getStatus());
    }
    if (!context.getMetadata().getJob().getCode().getDeploymentId().equals(id)) {
      return Optional.empty();
    }
    return Optional.of(
        new DeploymentStatus(
            id,
            Deployment.hasStarted(context, membership)
                    && checkpoints.getDeploymentSaver().isJobSaved()
                ? DeploymentPhase.DEPLOYED
                : DeploymentPhase.STARTING,
            List.of(),
            Deployment.describeStart(context),
            List.of()));
  }

  /** Returns the latest deployment of this term, unless it has ended. */
  public Optional<DeploymentStatus> findOpenStatus() {
    return findLatest().map(Deployment::getStatus).filter(status -> !status.phase().isFinal());
  }

  public Optional<PreparedJob> findPreparation() {
    return findLatest().flatMap(Deployment::findPreparation);
  }

  /** Returns whether handoffs should wait for the attempt of a deployment. */
  public boolean postponesMoves() {
    return findLatest().filter(Deployment::postponesMoves).isPresent();
  }

  /** Returns the attempt to propose in this step. */
  public Optional<JobChange> findDueChange() {
    return findLatest().flatMap(Deployment::findDueChange);
  }

  /** Records that the due change is proposed. Returns the action to run once that has committed. */
  public Runnable recordProposal() {
    Deployment deployment = findLatest().orElseThrow();
    deployment.recordProposal();
    return deployment::recordCommit;
  }

  /** Ends the deployment whose change is due, because no attempt can make it. */
  public void refuseDueChange(String cause) {
    findLatest().orElseThrow().refuseJob(cause);
  }

  @Override
  public StepPhase getStepPhase() {
    return StepPhase.MOVE;
  }

  @Override
  public void advance() {
    deploymentsById.values().forEach(Deployment::advance);
    retention.deleteUnusedJars();
  }

  @Override
  public void collectWaitReasons(List<WaitReason> reasons) {
    JobDescriptor job = context.getMetadata().getJob();
    for (WorkerSession standby : membership.getStandbys()) {
      String error = standby.getJobStatus(job).getError();
      if (!error.isEmpty()) {
        reasons.add(
            new WaitReason(
                WaitReason.Code.JOB_UNAVAILABLE,
                standby.getName(),
                "%s cannot load the deployed job: %s".formatted(standby.getName(), error)));
      }
    }
    context
        .getJobs()
        .findLoadFailure(job)
        .ifPresent(
            failure ->
                reasons.add(
                    new WaitReason(
                        WaitReason.Code.JOB_UNAVAILABLE,
                        "The leader cannot load the deployed job, so it finds no new splits: "
                            + failure)));
  }

  @Override
  public void close() {
    deploymentsById.values().forEach(Deployment::close);
  }

  private Optional<Deployment> findLatest() {
    return Optional.ofNullable(deploymentsById.lastEntry()).map(Map.Entry::getValue);
  }

  private Optional<String> findObstacle() {
    if (context.getMetadata().getCheckpointsCount() == 0) {
      return Optional.of(
          "The cluster has no job to replace yet. `keyflow status` shows what it waits for.");
    }
    if (context.getStoreAccess() == StoreAccess.CONFLICT) {
      return Optional.of(
          "The cluster does not own its checkpoint store. `keyflow status` shows the cause.");
    }
    return findOpenStatus()
        .filter(status -> status.phase().isPending())
        .map(
            status ->
                "Deployment %s is in progress, in the phase %s."
                    .formatted(status.id(), status.phase()));
  }
}
