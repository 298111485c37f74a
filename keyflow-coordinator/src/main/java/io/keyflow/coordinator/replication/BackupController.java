package io.keyflow.coordinator.replication;

import io.keyflow.coordinator.assignment.AssignmentPlanner;
import io.keyflow.coordinator.assignment.BackupConstraints;
import io.keyflow.coordinator.assignment.BackupConstraints.OptionalMoves;
import io.keyflow.coordinator.assignment.BackupPlacement;
import io.keyflow.coordinator.assignment.BackupTransition;
import io.keyflow.coordinator.balance.LoadMonitor;
import io.keyflow.coordinator.leader.LeaderComponent;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.StepPhase;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.assignment.Move;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.protocol.id.OwnershipEpoch;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.Handoff;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides when backups are placed. A placement follows from its predecessor, and a new leader's
 * from the replicated checkpoint, so that neither an attempt nor an election moves a backup.
 *
 * <p>Invariant (M7): no plan changes from a handoff's commit until a checkpoint after its barrier
 * is replicated, or the handoff ends. In that time the backups pass from the old owners to the new
 * ones.
 *
 * <p>Thread ownership: the control thread. Placements are computed on the blocking executor.
 */
public final class BackupController implements LeaderComponent {
  /** State sizes and capacities change, so whether the backups fit is checked again. */
  private static final Duration REPLAN_INTERVAL = Duration.ofSeconds(5);

  /** A check visits every worker, so the steps between two log entries share one. */
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

  /** Backups that have been missing for this long delay nothing else. */
  private static final Duration SEEDING_TIMEOUT = Duration.ofSeconds(60);

  /** {@code handoffEpoch} is 0 unless a handoff is in preparation. */
  private record PlanInput(
      OwnershipEpoch epoch,
      long handoffEpoch,
      List<WorkerDescriptor> leavingWorkers,
      Set<Long> drainingHolders,
      Map<Long, Set<Long>> failedHoldersByOwner) {}

  private record Plan(BackupPlacement placement, BackupTransition transition) {}

  private final LeaderContext context;
  private final Membership membership;
  private final LoadMonitor load;
  private final HolderFailures failures;
  private final SegmentDownloads downloads;
  private final BackupPlanSender sender;
  private Plan plan;
  private @Nullable PlanInput placedInput;
  private boolean isPlanning;

  /** The input of the placement from which the latest step has sent plans, if it has. */
  private @Nullable PlanInput sentInput;

  private Set<Long> owners;
  private @Nullable ClusterMetadata checkedMetadata;
  private long checkNanos;
  private long planNanos;
  private long seedingStartNanos;

  public BackupController(LeaderContext context, Membership membership, LoadMonitor load) {
    this.context = context;
    this.membership = membership;
    this.load = load;
    failures = new HolderFailures(context, membership);
    downloads = new SegmentDownloads(context, membership);
    sender = new BackupPlanSender(context, membership, downloads);
    plan =
        new Plan(
            BackupPlacement.fromCheckpoint(context.getMetadata().getReplicatedCheckpoint()),
            BackupTransition.NONE);
    owners = AssignmentUpdates.indexByIncarnation(context.getAssignment()).keySet();
  }

  public SegmentDownloads getDownloads() {
    return downloads;
  }

  /** Returns whether a placed backup has recently lacked its seed or its segments. */
  public boolean isSeeding() {
    return !context.getLoop().hasElapsed(seedingStartNanos, SEEDING_TIMEOUT)
        && sender.countUnlistedCopies() > 0;
  }

  /**
   * Returns how many copies the handoff in preparation still needs before its barrier (M7), which
   * is {@code Integer.MAX_VALUE} until they have been placed.
   */
  public int countCopiesMissingForHandoff() {
    if (!context.getConfig().checkpoint().backups()) {
      return downloads.countKeyGroupsMissingOnFutureOwners();
    }
    return sentInput != null
            && sentInput.handoffEpoch() == context.getMetadata().getHandoff().getEpoch()
        ? sender.countUnlistedRequiredCopies() + downloads.countKeyGroupsMissingOnFutureOwners()
        : Integer.MAX_VALUE;
  }

  @Override
  public StepPhase getStepPhase() {
    return StepPhase.MAINTAIN;
  }

  @Override
  public void advance() {
    ClusterMetadata metadata = context.getMetadata();
    if (!isCheckDue(metadata)) {
      return;
    }
    checkedMetadata = metadata;
    checkNanos = context.getNowNanos();
    sentInput = null;
    downloads.updateHolders();
    long barrierId = metadata.getHandoff().getCheckpointId();
    if (barrierId > 0 && metadata.getReplicatedCheckpoint().getCheckpointId() <= barrierId) {
      return;
    }
    if (context.getConfig().checkpoint().backups()) {
      PlanInput input = createPlanInput();
      planIfDue(input);
      if (input.equals(placedInput)) {
        sentInput = input;
        seedingStartNanos =
            sender.countUnlistedCopies() == 0 ? context.getNowNanos() : seedingStartNanos;
        sender.sendPlans();
      }
    } else if (metadata.hasReplicatedCheckpoint()) {
      sender.sendPlans(); // A leader with other settings may have placed backups.
    }
  }

  @Override
  public void collectWaitReasons(List<WaitReason> reasons) {
    if (sentInput != null) {
      ProtectionReport.collectWaitReasons(context, membership, plan.placement(), reasons);
    }
  }

  @SuppressWarnings("ReferenceEquality") // Each log entry yields a new instance.
  private boolean isCheckDue(ClusterMetadata metadata) {
    return metadata != checkedMetadata
        || metadata.hasHandoff()
        || context.getMillisSince(checkNanos) >= CHECK_INTERVAL.toMillis();
  }

  private PlanInput createPlanInput() {
    Handoff handoff = context.getMetadata().getHandoff();
    return new PlanInput(
        context.getEpoch(),
        handoff.getPhase() == Handoff.Phase.PHASE_PREPARING ? handoff.getEpoch() : 0,
        MetadataQueries.listLeavingWorkers(context.getMetadata()),
        membership.getMembers().stream()
            .filter(member -> membership.isDraining(member) || membership.isDegraded(member))
            .map(WorkerSession::getIncarnation)
            .collect(Collectors.toSet()),
        failures.updateFailedHolders());
  }

  private void planIfDue(PlanInput input) {
    if (isPlanning
        || membership.getMembers().isEmpty()
        || (input.equals(placedInput)
            && !context.getLoop().hasElapsed(planNanos, REPLAN_INTERVAL))) {
      return;
    }
    isPlanning = true;
    ClusterMetadata metadata = context.getMetadata();
    AssignmentPlanner planner = load.createPlanner(membership.getWorkers());
    BackupPlacement previous = selectPredecessor(input);
    Set<Long> newOwners = AssignmentUpdates.indexByIncarnation(context.getAssignment()).keySet();
    OptionalMoves moves = selectOptionalMoves(input, !owners.containsAll(newOwners));
    int backupCount = context.getConfig().checkpoint().backupCount();
    owners = newOwners;
    context.callBlocking(
        () -> createPlan(planner, metadata, input, previous, backupCount, moves),
        planned -> recordPlan(input, planned),
        failure -> {
          throw new IllegalStateException(
              "Cannot place the backups of epoch " + input.epoch().value(), failure);
        });
  }

  /** A move to a partner machine competes with no other seed, so it waits for a periodic plan. */
  private OptionalMoves selectOptionalMoves(PlanInput input, boolean haveWorkersJoined) {
    if (haveWorkersJoined) {
      return OptionalMoves.EXCESS_SHARES;
    }
    return input.equals(placedInput)
            && !context.getMetadata().hasHandoff()
            && sender.countUnlistedCopies() == 0
        ? OptionalMoves.TO_PARTNERS
        : OptionalMoves.NONE;
  }

  private BackupPlacement selectPredecessor(PlanInput input) {
    return placedInput != null && placedInput.handoffEpoch() == input.epoch().value()
        ? plan.transition().getPlacement()
        : plan.placement();
  }

  private static Plan createPlan(
      AssignmentPlanner planner,
      ClusterMetadata metadata,
      PlanInput input,
      BackupPlacement previous,
      int backupCount,
      OptionalMoves moves) {
    Assignment current = metadata.getAttempt().getAssignment();
    BackupPlacement present =
        planner.planBackups(
            new BackupConstraints(
                current,
                backupCount,
                input.leavingWorkers(),
                input.drainingHolders(),
                input.failedHoldersByOwner(),
                moves),
            previous);
    if (input.handoffEpoch() == 0) {
      return new Plan(present, BackupTransition.NONE);
    }
    // A future owner's holder is seeded by the present owners, so it must work for those too.
    Assignment target = metadata.getHandoff().getTarget();
    Map<Long, Set<Long>> failedHolders = new HashMap<>();
    input
        .failedHoldersByOwner()
        .forEach((owner, holders) -> failedHolders.put(owner, new HashSet<>(holders)));
    for (Move move : Move.listMoves(current, target)) {
      failedHolders
          .computeIfAbsent(move.receiver().getIncarnation(), _ -> new HashSet<>())
          .addAll(
              input.failedHoldersByOwner().getOrDefault(move.sender().getIncarnation(), Set.of()));
    }
    BackupPlacement future =
        planner.planBackups(
            new BackupConstraints(
                target,
                backupCount,
                List.of(),
                input.drainingHolders(),
                failedHolders,
                OptionalMoves.NONE),
            present);
    return new Plan(present, BackupTransition.planTransition(metadata, present, future));
  }

  private void recordPlan(PlanInput input, Plan planned) {
    isPlanning = false;
    planNanos = context.getNowNanos();
    seedingStartNanos = input.equals(placedInput) ? seedingStartNanos : planNanos;
    placedInput = input;
    checkedMetadata = null;
    plan = planned;
    sender.setPlacement(planned.placement(), planned.transition());
  }
}
