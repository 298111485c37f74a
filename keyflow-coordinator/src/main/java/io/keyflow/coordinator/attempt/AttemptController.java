package io.keyflow.coordinator.attempt;

import io.keyflow.coordinator.balance.LoadMonitor;
import io.keyflow.coordinator.deployment.DeploymentController;
import io.keyflow.coordinator.deployment.JobChange;
import io.keyflow.coordinator.handoff.HandoffController;
import io.keyflow.coordinator.health.FollowerViews;
import io.keyflow.coordinator.health.HealthMonitor;
import io.keyflow.coordinator.health.SourceAccess;
import io.keyflow.coordinator.leader.LeaderComponent;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.StepPhase;
import io.keyflow.coordinator.leader.StoreAccess;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.ownership.PreviewSender;
import io.keyflow.coordinator.replication.BackupController;
import io.keyflow.coordinator.source.SplitDiscovery;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.manifest.JobDescriptor;
import io.keyflow.protocol.metadata.SplitChanges;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** Carries out, in order of priority, a stop of the job, a deployment, a recovery or a move. */
public final class AttemptController implements LeaderComponent {
  private final LeaderContext context;
  private final Membership membership;
  private final List<SplitDiscovery> discoveries;
  private final BooleanSupplier isCommittingReplication;
  private final BooleanSupplier isImporting;
  private final AttemptLauncher launcher;
  private final FailureRecovery recovery;
  private final Rebalancer rebalancer;
  private final HandoffController handoffs;
  private final PreviewSender previews;
  private final DeploymentController deployments;
  private Optional<WaitReason> waitReason = Optional.empty();

  /** The job stays stopped while {@code isImporting} holds. */
  public AttemptController(
      LeaderContext context,
      Membership membership,
      HealthMonitor health,
      FollowerViews followerViews,
      SourceAccess sourceAccess,
      LoadMonitor load,
      BackupController backups,
      HandoffController handoffs,
      RecoveryTracker tracker,
      PreviewSender previews,
      DeploymentController deployments,
      List<SplitDiscovery> discoveries,
      BooleanSupplier isCommittingReplication,
      BooleanSupplier isImporting) {
    this.context = context;
    this.membership = membership;
    this.discoveries = discoveries;
    this.isCommittingReplication = isCommittingReplication;
    this.isImporting = isImporting;
    this.launcher = new AttemptLauncher(context, membership, sourceAccess, load, tracker);
    this.recovery =
        new FailureRecovery(
            context,
            membership,
            health,
            followerViews,
            launcher,
            discoveries,
            new JobStarter(context, membership, launcher, new UpgradeCheck(context, discoveries)));
    this.rebalancer =
        new Rebalancer(
            context, membership, health, sourceAccess, load, backups, handoffs, launcher);
    this.handoffs = handoffs;
    this.previews = previews;
    this.deployments = deployments;
  }

  /** Returns whether the workers that are not draining cannot hold the state. */
  public boolean isDrainBlocked() {
    return waitReason
            .filter(reason -> reason.code() == WaitReason.Code.INSUFFICIENT_MEMORY)
            .isPresent()
        || membership.getWorkers().stream()
            .allMatch(
                worker ->
                    membership.isDraining(worker) || worker.getTerminationEvidence().isPresent());
  }

  @Override
  public StepPhase getStepPhase() {
    return StepPhase.PLAN;
  }

  @Override
  public void advance() {
    if (context.getMetadata().getCheckpointsCount() == 0 || !launcher.isIdle()) {
      return;
    }
    if (!membership.getSuspects().isEmpty() && isCommittingReplication.getAsBoolean()) {
      return; // That entry would precede the attempt, whose plan must use its copies (M4).
    }
    switch (decideNextStep()) {
      case Decision.Start(Assignment target, JobDescriptor job, AttemptCause cause) -> {
        waitReason = Optional.empty();
        launcher.startAttempt(target, job, cause);
      }
      case Decision.Preview(Assignment target, boolean promotesBackups) -> {
        waitReason = Optional.empty();
        previews.sendPreview(target, promotesBackups);
      }
      case Decision.ChangeSplits(JobDescriptor job, SplitChanges changes) -> {
        waitReason = Optional.empty();
        launcher.changeSplits(job, changes);
      }
      case Decision.ChangeJob(JobChange change) -> {
        waitReason = Optional.empty();
        changeJob(change);
      }
      case Decision.HandOver(Assignment target, String cause) -> {
        waitReason = Optional.empty();
        handoffs.proposeHandoff(target, cause);
      }
      case Decision.Wait(Optional<WaitReason> reason) -> waitReason = reason;
    }
  }

  @Override
  public void collectWaitReasons(List<WaitReason> reasons) {
    waitReason.ifPresent(reasons::add);
  }

  private void changeJob(JobChange change) {
    Optional<Assignment> target = launcher.planJobChange(change);
    if (target.isPresent()) {
      launcher.changeJob(change, target.get(), deployments.recordProposal());
    } else {
      deployments.refuseDueChange(
          "The workers lack a part of the latest checkpoint, the checkpoint store or memory. Check `keyflow status`, and repeat the command.");
    }
  }

  private Decision decideNextStep() {
    Optional<JobChange> change = deployments.findDueChange();
    if (change.isPresent()
        && !isImporting.getAsBoolean()
        && !context.isReplaced()
        && (!context.getMetadata().getSuspended() || membership.getMembers().isEmpty())) {
      return new Decision.ChangeJob(change.get());
    }
    if (context.getMetadata().getSuspended()
        || isImporting.getAsBoolean()
        || context.isReplaced()) {
      return membership.getMembers().isEmpty()
          ? Decision.NONE
          : new Decision.Start(
              Assignment.getDefaultInstance(),
              context.getMetadata().getJob(),
              new AttemptCause(
                  context.isReplaced()
                      ? "another cluster has taken the store over"
                      : "stopped by an operator",
                  context.getNowNanos()));
    }
    SplitChanges.Builder changes = SplitChanges.newBuilder();
    discoveries.forEach(discovery -> changes.mergeFrom(discovery.getMovesAndRemovals()));
    if (changes.getMovesCount() + changes.getRemovedCount() > 0
        && context.getStoreAccess() == StoreAccess.OWNED) {
      return new Decision.ChangeSplits(context.getMetadata().getJob(), changes.build());
    }
    Optional<Decision> recoveryStep = recovery.decideRecovery();
    if (recoveryStep.isPresent()) {

      return recoveryStep.get();
    }
    return deployments.postponesMoves() ? Decision.NONE : rebalancer.decideMove();
  }
}
