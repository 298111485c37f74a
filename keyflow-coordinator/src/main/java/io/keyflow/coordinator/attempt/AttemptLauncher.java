package io.keyflow.coordinator.attempt;

import io.keyflow.coordinator.assignment.AssignmentPlanner;
import io.keyflow.coordinator.balance.LoadMonitor;
import io.keyflow.coordinator.deployment.JobChange;
import io.keyflow.coordinator.health.SourceAccess;
import io.keyflow.coordinator.leader.CommandWriter;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.StoreAccess;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.metadata.ReplicaIndex;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.AttemptFailure;
import io.keyflow.protocol.control.CachedKeyGroups;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.id.OwnershipEpoch;
import io.keyflow.protocol.manifest.JobDescriptor;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import io.keyflow.protocol.metadata.MetadataCommand;
import io.keyflow.protocol.metadata.SplitChanges;
import io.keyflow.protocol.metadata.StartAttempt;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Plans and proposes the next attempt. Confined to the control thread. */
final class AttemptLauncher {
  /** State sizes and capacities change, so whether a plan fits is checked again. */
  private static final Duration REPLAN_INTERVAL = Duration.ofSeconds(1);

  private static final int MAX_CAUSE_LENGTH = 2000;

  private record PlanInput(
      OwnershipEpoch epoch,
      List<WorkerDescriptor> workers,
      List<SplitId> splits,
      Map<String, Set<Long>> excludedReaders,
      Map<Long, CachedKeyGroups> cachesByWorker) {}

  private enum PlanKind {
    MOVE,
    SPLIT_MOVE,
    RESTORE
  }

  private record Plan(
      PlanKind kind, PlanInput input, Optional<Assignment> assignment, long timeNanos) {}

  private record PromotionPlan(
      PlanInput input,
      long replicatedId,
      CheckpointId durableId,
      Optional<Assignment> assignment) {}

  private final LeaderContext context;
  private final Membership membership;
  private final SourceAccess sourceAccess;
  private final LoadMonitor load;
  private final RecoveryTracker tracker;
  private final CommandWriter writer;

  /** A step can ask for a plan that does not fit, and then for one with further workers. */
  private final Map<Boolean, Plan> plansByFeasibility = new TreeMap<>();

  private @Nullable PromotionPlan promotionPlan;

  AttemptLauncher(
      LeaderContext context,
      Membership membership,
      SourceAccess sourceAccess,
      LoadMonitor load,
      RecoveryTracker tracker) {
    this.context = context;
    this.membership = membership;
    this.sourceAccess = sourceAccess;
    this.load = load;
    this.tracker = tracker;
    this.writer = new CommandWriter(context);
  }

  boolean isIdle() {
    return writer.isIdle();
  }

  /** Returns the committed splits that {@code job} reads. */
  List<SplitId> getSplits(JobDescriptor job) {
    return context.getMetadata().getInput().getSplitsList().stream()
        .map(SplitPosition::getId)
        .filter(split -> job.getSourcesList().contains(split.getSource()))
        .toList();
  }

  /** Returns the same assignment while the workers and splits are the same. */
  Optional<Assignment> planAssignment(List<WorkerSession> workers, JobDescriptor job) {
    return findOrCreatePlan(workers, job, PlanKind.MOVE);
  }

  /** Like {@link #planAssignment}, for an attempt that reads the durable checkpoint. */
  Optional<Assignment> planRestore(List<WorkerSession> workers, JobDescriptor job) {
    return findOrCreatePlan(workers, job, PlanKind.RESTORE);
  }

  /** Plans the splits of the current {@code owners} again. They keep their key groups. */
  Optional<Assignment> planSplitMoves(List<WorkerSession> owners, JobDescriptor job) {
    return findOrCreatePlan(owners, job, PlanKind.SPLIT_MOVE);
  }

  private Optional<Assignment> findOrCreatePlan(
      List<WorkerSession> workers, JobDescriptor job, PlanKind kind) {
    PlanInput input = createPlanInput(workers, job);
    Optional<Assignment> assignment = Optional.empty();
    for (Plan known : plansByFeasibility.values()) {
      if (known.kind() == kind && known.input().equals(input)) {
        if (!context.getLoop().hasElapsed(known.timeNanos(), REPLAN_INTERVAL)) {
          return known.assignment();
        }
        assignment = known.assignment();
      }
    }
    AssignmentPlanner planner = load.createPlanner(workers);
    if (assignment.filter(planner::fitsCapacity).isEmpty()) {
      assignment =
          switch (kind) {
            case MOVE ->
                planner.planAssignment(input.workers(), input.splits(), input.excludedReaders());
            case SPLIT_MOVE -> planner.planSplitMoves(input.splits(), input.excludedReaders());
            case RESTORE -> createRestorePlan(planner, input);
          };
    }
    plansByFeasibility.put(
        assignment.isPresent(), new Plan(kind, input, assignment, context.getNowNanos()));
    return assignment;
  }

  private Optional<Assignment> createRestorePlan(AssignmentPlanner planner, PlanInput input) {
    // Without the checkpoint log, backups are too far ahead of the durable checkpoint to wait for
    // it.
    Optional<Assignment> partial =
        context.getConfig().checkpoint().isLogEnabled()
            ? planner.planPartialRestore(
                new ReplicaIndex(context.getMetadata()),
                input.workers(),
                input.splits(),
                input.excludedReaders())
            : Optional.empty();
    return partial
        .or(
            () ->
                planner.planCachedRestore(
                    input.cachesByWorker(),
                    input.workers(),
                    input.splits(),
                    input.excludedReaders()))
        .or(() -> planner.planRestore(input.workers(), input.splits(), input.excludedReaders()));
  }

  /** Returns an assignment on some of {@code workers} that restores the replicated checkpoint. */
  Optional<Assignment> planPromotions(List<WorkerSession> workers) {
    ClusterMetadata metadata = context.getMetadata();
    if (!ReplicaIndex.isCurrent(metadata) || isCopyMissing()) {
      return Optional.empty();
    }
    PlanInput input = createPlanInput(workers, metadata.getJob());
    long replicatedId = metadata.getReplicatedCheckpoint().getCheckpointId();
    CheckpointId durableId = MetadataQueries.getDurableCheckpointId(metadata);
    if (promotionPlan == null
        || !promotionPlan.input().equals(input)
        || promotionPlan.replicatedId() != replicatedId
        || !promotionPlan.durableId().equals(durableId)) {
      promotionPlan =
          new PromotionPlan(
              input,
              replicatedId,
              durableId,
              load.createPlanner(workers)
                  .planPromotions(
                      new ReplicaIndex(metadata),
                      input.workers(),
                      input.splits(),
                      input.excludedReaders()));
    }
    return promotionPlan.assignment();
  }

  /** Returns whether a member lacks a part of the replicated checkpoint that it should restore. */
  private boolean isCopyMissing() {
    return membership.getMembers().stream()
        .anyMatch(
            member ->
                member.getAttemptReport().getFailure().getKind()
                    == AttemptFailure.Kind.KIND_COPY_MISSING);
  }

  private PlanInput createPlanInput(List<WorkerSession> workers, JobDescriptor job) {
    Map<Long, CachedKeyGroups> cachesByWorker = new TreeMap<>();
    for (WorkerSession worker : workers) {
      CachedKeyGroups cache = worker.getReport().getCachedKeyGroups();
      if (cache.getClusterId().equals(context.getMetadata().getClusterId())) {
        cachesByWorker.put(worker.getIncarnation(), cache);
      }
    }
    return new PlanInput(
        context.getEpoch(),
        workers.stream().map(WorkerSession::getDescriptor).toList(),
        getSplits(job),
        sourceAccess.getExcludedIncarnations(),
        cachesByWorker);
  }

  /** Explains why {@link #planAssignment} found no assignment for {@code workers}. */
  WaitReason describeShortage(List<WorkerSession> workers) {
    return new WaitReason(
        WaitReason.Code.INSUFFICIENT_MEMORY,
        "The %d available workers have capacity for %d bytes of state, which cannot hold the job's state (%d bytes at the latest checkpoint). Add workers or memory, which can be removed once cold keys have moved to the disks. For a savepoint, `keyflow inspect --export` and `keyflow savepoint import` make its keys cold without a cluster."
            .formatted(
                workers.size(),
                workers.stream().mapToLong(WorkerSession::getStateCapacityBytes).sum(),
                getLatestCheckpoint().getStateBytes()));
  }

  void startAttempt(Assignment assignment, JobDescriptor job, AttemptCause cause) {
    proposeAttempt(StartAttempt.newBuilder(), assignment, job, cause);
  }

  /** Plans a deployment's attempt. The members keep their key groups if they can. */
  Optional<Assignment> planJobChange(JobChange change) {
    if (membership.isJobStopped()) {
      return Optional.of(Assignment.getDefaultInstance());
    }
    ClusterMetadata metadata = context.getMetadata();
    List<WorkerSession> members = membership.listOwners();
    List<WorkerDescriptor> workers = members.stream().map(WorkerSession::getDescriptor).toList();
    List<SplitId> splits =
        change.listSplits(metadata.getInput()).stream().map(SplitPosition::getId).toList();
    Map<String, Set<Long>> excludedReaders = sourceAccess.getExcludedIncarnations();
    AssignmentPlanner planner = load.createPlanner(members);
    Optional<Assignment> promotions =
        ReplicaIndex.isCurrent(metadata) && !discardsReplicatedCheckpoint(change)
            ? planner.planPromotions(new ReplicaIndex(metadata), workers, splits, excludedReaders)
            : Optional.empty();
    boolean mayRestoreDurable =
        !MetadataQueries.isReplicatedCheckpointLatest(metadata) || change.allowsFallback();
    return promotions.isEmpty()
            && mayRestoreDurable
            && context.getStoreAccess() == StoreAccess.OWNED
        ? planner.planRestore(workers, splits, excludedReaders)
        : promotions;
  }

  void changeJob(JobChange change, Assignment assignment, Runnable onCommitted) {
    StartAttempt.Builder command =
        StartAttempt.newBuilder()
            .addAllAddedStages(change.addedStages())
            .setSplitChanges(change.splitChanges())
            .setDiscardsReplicatedCheckpoint(discardsReplicatedCheckpoint(change));
    var cause =
        new AttemptCause(
            "deployment " + change.job().getCode().getDeploymentId(), context.getNowNanos());
    writer.proposeCommand(createCommand(command, assignment, change.job(), cause), onCommitted);
  }

  private boolean discardsReplicatedCheckpoint(JobChange change) {
    ClusterMetadata metadata = context.getMetadata();
    return isCopyMissing()
        || (change.needsSavedCheckpoint()
            && metadata.getReplicatedCheckpoint().getCheckpointId()
                > MetadataQueries.getDurableCheckpointId(metadata).value());
  }

  /** Stops the job, so that it starts again with the changed positions. */
  void changeSplits(JobDescriptor job, SplitChanges changes) {
    String cause =
        changes.getMovesList().stream()
            .findFirst()
            .map(
                move ->
                    "split %s of source %s is now split %s of source %s"
                        .formatted(
                            move.getFrom().getSplit(),
                            move.getFrom().getSource(),
                            move.getTo().getSplit(),
                            move.getTo().getSource()))
            .orElse(
                changes.getRemovedCount() > 0
                    ? "the positions of %d deleted splits are removed"
                        .formatted(changes.getRemovedCount())
                    : "the upgraded job has new splits");
    proposeAttempt(
        StartAttempt.newBuilder().setSplitChanges(changes),
        Assignment.getDefaultInstance(),
        job,
        new AttemptCause(cause, context.getNowNanos()));
  }

  private void proposeAttempt(
      StartAttempt.Builder command, Assignment assignment, JobDescriptor job, AttemptCause cause) {
    command.setDiscardsReplicatedCheckpoint(isCopyMissing());
    writer.proposeCommand(createCommand(command, assignment, job, cause));
  }

  private MetadataCommand.Builder createCommand(
      StartAttempt.Builder command, Assignment assignment, JobDescriptor job, AttemptCause cause) {
    command
        .setAttempt(MetadataQueries.getNextAttempt(context.getMetadata()).value())
        .setAssignment(
            AssignmentUpdates.createUpdate(
                context.getEpoch().value(), context.getAssignment(), assignment))
        .setCause(
            cause
                .description()
                .substring(0, Math.min(cause.description().length(), MAX_CAUSE_LENGTH)))
        .setStartTimeMillis(context.getWallMillis());
    if (!job.equals(context.getMetadata().getJob())) {
      command.setJob(job);
    }
    // A deployment has checked only these checkpoints (J2).
    if (assignment.getWorkersCount() > 0 || command.getJob().hasCode()) {
      command
          .setPlannedReplicatedCheckpointId(
              context.getMetadata().getReplicatedCheckpoint().getCheckpointId())
          .setPlannedDurableCheckpointId(getLatestCheckpoint().getCheckpointId());
    }
    tracker.recordProposal(cause);
    return MetadataCommand.newBuilder().setStartAttempt(command);
  }

  private CompletedCheckpoint getLatestCheckpoint() {
    return MetadataQueries.getDurableCheckpoint(context.getMetadata());
  }
}
