package io.keyflow.coordinator.health;

import io.keyflow.coordinator.checkpoint.CheckpointController;
import io.keyflow.coordinator.leader.LeaderComponent;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.StepPhase;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.runtime.Backoff;
import io.keyflow.runtime.config.RecoveryConfig;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Selects at most one member at a time for removal because it is hung, unreachable, slow or cut off
 * from the store.
 *
 * <p>If the same fault appears soon after a removal on a worker that inherited key groups or
 * splits, it has followed the data. The monitor then only reports it, and tries again after an
 * exponential delay.
 */
public final class HealthMonitor implements LeaderComponent {
  private static final Duration MAX_RETRY_DELAY = Duration.ofHours(24);
  private static final Duration MIN_BACKLOG_LAG = Duration.ofSeconds(1);

  /** A fault counts as inherited if it starts within this many unhealthy timeouts of a removal. */
  private static final int INHERITANCE_WINDOW_TIMEOUT_COUNT = 2;

  private record Removal(
      WorkerFault fault, WorkerAssignment owned, long timeNanos, int repetitionCount) {}

  private final LeaderContext context;
  private final RecoveryConfig config;
  private final Membership membership;
  private final Quarantine quarantine;
  private final StragglerDetector stragglers;
  private final ConnectivityDetector connectivity;
  private final LeaseLossDetector leaseLoss;
  private final StoreAccessDetector storeAccess;
  private Optional<WorkerFault> sustainedFault = Optional.empty();
  private Optional<Removal> plannedRemoval = Optional.empty();
  private Optional<Removal> lastRemoval = Optional.empty();

  public HealthMonitor(
      LeaderContext context, Membership membership, CheckpointController checkpoints) {
    this.context = context;
    this.config = context.getConfig().recovery();
    this.membership = membership;
    this.quarantine = new Quarantine(context);
    this.stragglers = new StragglerDetector(config.unhealthyTimeout(), context.getNowNanos());
    this.connectivity = new ConnectivityDetector(membership);
    this.leaseLoss = new LeaseLossDetector(membership);
    this.storeAccess = new StoreAccessDetector(membership, checkpoints);
  }

  /** Returns the fault of the member that the next attempt should exclude. */
  public Optional<WorkerFault> getRemovalCause() {
    return plannedRemoval.map(Removal::fault);
  }

  /** Returns whether the worker gets key groups only if the job cannot run without it. */
  public boolean isQuarantined(WorkerSession worker) {
    return quarantine.isQuarantined(worker);
  }

  /** Keeps key groups from a worker that stands by. */
  public void quarantineWorker(WorkerSession worker, String cause) {
    context.recordEvent(
        "worker_unhealthy",
        Map.of("worker", worker.getName(), "cause", worker.getName() + " " + cause));
    quarantine.recordUnhealthy(worker);
  }

  @Override
  public StepPhase getStepPhase() {
    return StepPhase.DIAGNOSE;
  }

  @Override
  public void advance() {
    quarantine.recordRemovedWorkers();
    if (plannedRemoval.isPresent() && isRemoved(plannedRemoval.get().fault())) {
      lastRemoval = plannedRemoval;
      quarantine.recordUnhealthy(plannedRemoval.get().fault().worker());
    }
    Optional<WorkerSession> previousWorker = sustainedFault.map(WorkerFault::worker);
    long nowNanos = context.getNowNanos();
    sustainedFault =
        Stream.of(
                findHungWorker(),
                leaseLoss.findFault(nowNanos).filter(this::isLeaseLossLasting),
                connectivity
                    .findFault(
                        MetadataQueries.getDurableCheckpointId(context.getMetadata()), nowNanos)
                    .filter(this::isSustained),
                storeAccess.findFault(nowNanos).filter(this::isSustained),
                findStraggler(nowNanos))
            .flatMap(Optional::stream)
            .findFirst();
    if (sustainedFault.isPresent()
        && !sustainedFault.map(WorkerFault::worker).equals(previousWorker)) {
      recordFault(sustainedFault.get());
    }
    plannedRemoval =
        sustainedFault
            .filter(fault -> fault.blocksCheckpoints() || membership.isOwner(fault.worker()))
            .flatMap(this::planRemoval)
            .or(() -> plannedRemoval.filter(removal -> isLeaving(removal.fault())));
  }

  @Override
  public void collectWaitReasons(List<WaitReason> reasons) {
    String consequence =
        plannedRemoval.isPresent()
            ? "It is removed as soon as other workers can take its key groups."
            : "The symptom followed the data of a removed worker, so look for the cause in the job or its input.";
    sustainedFault.ifPresent(
        fault ->
            reasons.add(
                new WaitReason(
                    WaitReason.Code.UNHEALTHY_WORKER,
                    fault.worker().getName(),
                    fault.getMessage() + ". " + consequence)));
  }

  /** A worker that blocks checkpoints does harm for as long as it is a member. */
  private boolean isRemoved(WorkerFault fault) {
    return fault.blocksCheckpoints()
        ? !membership.isMember(fault.worker())
        : !membership.isOwner(fault.worker());
  }

  /** A slow worker that looks healthy during its handoff must still be quarantined after it. */
  private boolean isLeaving(WorkerFault fault) {
    return !fault.blocksCheckpoints()
        && membership.isOwner(fault.worker())
        && context.getMetadata().hasHandoff()
        && AssignmentUpdates.findWorkerIndex(
                context.getMetadata().getHandoff().getTarget(), fault.worker().getIncarnation())
            < 0;
  }

  private void recordFault(WorkerFault fault) {
    context.recordEvent(
        "worker_unhealthy",
        Map.of("worker", fault.worker().getName(), "cause", fault.getMessage()));
  }

  private boolean isSustained(WorkerFault fault) {
    return context.getLoop().hasElapsed(fault.sinceNanos(), config.unhealthyTimeout());
  }

  /** The member refuses queries meanwhile, so this is sooner than for other faults. */
  private boolean isLeaseLossLasting(WorkerFault fault) {
    return context
        .getLoop()
        .hasElapsed(fault.sinceNanos(), context.getConfig().lease().getContactTimeout());
  }

  private Optional<WorkerFault> findStraggler(long nowNanos) {
    boolean isCaughtUp =
        MetadataQueries.isServing(context.getMetadata())
            && membership.getJobLagMillis() < MIN_BACKLOG_LAG.toMillis();
    return stragglers
        .findStraggler(MemberLoad.measureMembers(membership.getMembers()), isCaughtUp, nowNanos)
        .map(
            straggler ->
                new WorkerFault(
                    membership.findSession(straggler.incarnation()).orElseThrow(),
                    WorkerFault.Kind.SLOW,
                    "is slow: " + straggler.evidence(),
                    straggler.sinceNanos()));
  }

  /** A task's stall includes the time for which its whole process was paused. */
  private boolean isHung(WorkerSession member) {
    return member.getStatistics().getTaskStallMillis() >= config.unhealthyTimeout().toMillis()
        && !member.isSuspected()
        && context
            .getLoop()
            .hasElapsed(member.getResponsiveSinceNanos(), config.unhealthyTimeout());
  }

  /** If most members are hung, the cause is shared and removing one cannot help. */
  private Optional<WorkerFault> findHungWorker() {
    List<WorkerSession> hungMembers =
        membership.getMembers().stream().filter(this::isHung).toList();
    if (hungMembers.isEmpty()
        || (hungMembers.size() > 1 && hungMembers.size() * 2 > membership.getMembers().size())) {
      return Optional.empty();
    }
    long stallMillis = hungMembers.getFirst().getStatistics().getTaskStallMillis();
    return Optional.of(
        new WorkerFault(
            hungMembers.getFirst(),
            WorkerFault.Kind.HUNG,
            "has a task that has been hung for %d ms".formatted(stallMillis),
            context.getNowNanos() - TimeUnit.MILLISECONDS.toNanos(stallMillis)));
  }

  private Optional<Removal> planRemoval(WorkerFault fault) {
    WorkerAssignment owned = membership.getAssignment(fault.worker());
    Optional<Removal> origin = lastRemoval.filter(removal -> isInherited(fault, owned, removal));
    int repetitionCount = origin.map(removal -> removal.repetitionCount() + 1).orElse(0);
    Duration delay =
        new Backoff(config.quarantineDuration(), MAX_RETRY_DELAY).getDelay(repetitionCount);
    if (origin.isPresent() && !context.getLoop().hasElapsed(origin.get().timeNanos(), delay)) {
      return Optional.empty();
    }
    return Optional.of(new Removal(fault, owned, context.getNowNanos(), repetitionCount));
  }

  private boolean isInherited(WorkerFault fault, WorkerAssignment owned, Removal removal) {
    return fault.kind() == removal.fault().kind()
        && fault.kind() != WorkerFault.Kind.UNREACHABLE
        && fault.sinceNanos() - removal.timeNanos()
            < INHERITANCE_WINDOW_TIMEOUT_COUNT * config.unhealthyTimeout().toNanos()
        && (KeyGroupSets.decode(owned.getKeyGroups())
                .intersects(KeyGroupSets.decode(removal.owned().getKeyGroups()))
            || !Collections.disjoint(owned.getSplitsList(), removal.owned().getSplitsList()));
  }
}
