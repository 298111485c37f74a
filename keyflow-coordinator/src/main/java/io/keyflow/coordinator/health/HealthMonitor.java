package io.keyflow.coordinator.health;

import io.keyflow.coordinator.checkpoint.CheckpointController;
import io.keyflow.coordinator.leader.LeaderComponent;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.StepPhase;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.status.WaitReason;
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
 * <p>If the same symptom appears soon after a removal on a worker that inherited key groups or
 * splits, it has followed the data. The monitor then only reports it, and tries again after an
 * exponential delay.
 */
public final class HealthMonitor implements LeaderComponent {
  private static final Duration MAX_RETRY_DELAY = Duration.ofHours(24);
  private static final Duration MIN_BACKLOG_LAG = Duration.ofSeconds(1);

  /**
   * A symptom counts as inherited if it starts within this many unhealthy timeouts of a removal.
   */
  private static final int INHERITANCE_WINDOW_TIMEOUT_COUNT = 2;

  private record Removal(
      Symptom symptom, WorkerAssignment owned, long timeNanos, int repetitionCount) {}

  private final LeaderContext context;
  private final RecoveryConfig config;
  private final Membership membership;
  private final Quarantine quarantine;
  private final StragglerDetector stragglers;
  private final ConnectivityDetector connectivity;
  private final LeaseLossDetector leaseLoss;
  private final StoreAccessDetector storeAccess;
  private Optional<Symptom> sustainedSymptom = Optional.empty();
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

  /** Returns the symptom of the member that the next attempt should exclude. */
  public Optional<Symptom> getRemovalCause() {
    return plannedRemoval.map(Removal::symptom);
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
    if (plannedRemoval.isPresent() && isRemoved(plannedRemoval.get().symptom())) {
      lastRemoval = plannedRemoval;
      quarantine.recordUnhealthy(plannedRemoval.get().symptom().worker());
    }
    Optional<WorkerSession> previousWorker = sustainedSymptom.map(Symptom::worker);
    long nowNanos = context.getNowNanos();
    sustainedSymptom =
        Stream.of(
                findHungWorker(),
                leaseLoss.findSymptom(nowNanos).filter(this::isLeaseLossLasting),
                connectivity
                    .findSymptom(
                        MetadataQueries.getLatestCheckpointId(context.getMetadata()), nowNanos)
                    .filter(this::isSustained),
                storeAccess.findSymptom(nowNanos).filter(this::isSustained),
                findStraggler(nowNanos))
            .flatMap(Optional::stream)
            .findFirst();
    if (sustainedSymptom.isPresent()
        && !sustainedSymptom.map(Symptom::worker).equals(previousWorker)) {
      recordSymptom(sustainedSymptom.get());
    }
    plannedRemoval =
        sustainedSymptom
            .filter(symptom -> symptom.blocksCheckpoints() || membership.isOwner(symptom.worker()))
            .flatMap(this::planRemoval);
  }

  @Override
  public void collectWaitReasons(List<WaitReason> reasons) {
    String consequence =
        plannedRemoval.isPresent()
            ? "It is removed as soon as other workers can take its key groups."
            : "The symptom followed the data of a removed worker, so look for the cause in the job or its input.";
    sustainedSymptom.ifPresent(
        symptom ->
            reasons.add(
                new WaitReason(
                    WaitReason.Code.UNHEALTHY_WORKER,
                    symptom.worker().getName(),
                    symptom.getMessage() + ". " + consequence)));
  }

  /** A worker that blocks checkpoints does harm for as long as it is a member. */
  private boolean isRemoved(Symptom symptom) {
    return symptom.blocksCheckpoints()
        ? !membership.isMember(symptom.worker())
        : !membership.isOwner(symptom.worker());
  }

  private void recordSymptom(Symptom symptom) {
    context.recordEvent(
        "worker_unhealthy",
        Map.of("worker", symptom.worker().getName(), "cause", symptom.getMessage()));
  }

  private boolean isSustained(Symptom symptom) {
    return context.getLoop().hasElapsed(symptom.sinceNanos(), config.unhealthyTimeout());
  }

  /** The member refuses queries meanwhile, so this is sooner than for other symptoms. */
  private boolean isLeaseLossLasting(Symptom symptom) {
    return context
        .getLoop()
        .hasElapsed(symptom.sinceNanos(), context.getConfig().lease().getContactTimeout());
  }

  private Optional<Symptom> findStraggler(long nowNanos) {
    boolean isCaughtUp =
        MetadataQueries.isServing(context.getMetadata())
            && membership.getJobLagMillis() < MIN_BACKLOG_LAG.toMillis();
    return stragglers
        .findStraggler(MemberLoad.measureMembers(membership.getMembers()), isCaughtUp, nowNanos)
        .map(
            straggler ->
                new Symptom(
                    membership.findSession(straggler.incarnation()).orElseThrow(),
                    Symptom.Kind.SLOW,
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
  private Optional<Symptom> findHungWorker() {
    List<WorkerSession> hungMembers =
        membership.getMembers().stream().filter(this::isHung).toList();
    if (hungMembers.isEmpty()
        || (hungMembers.size() > 1 && hungMembers.size() * 2 > membership.getMembers().size())) {
      return Optional.empty();
    }
    long stallMillis = hungMembers.getFirst().getStatistics().getTaskStallMillis();
    return Optional.of(
        new Symptom(
            hungMembers.getFirst(),
            Symptom.Kind.HUNG,
            "has a task that has been hung for %d ms".formatted(stallMillis),
            context.getNowNanos() - TimeUnit.MILLISECONDS.toNanos(stallMillis)));
  }

  private Optional<Removal> planRemoval(Symptom symptom) {
    WorkerAssignment owned = membership.getAssignment(symptom.worker());
    Optional<Removal> origin = lastRemoval.filter(removal -> isInherited(symptom, owned, removal));
    int repetitionCount = origin.map(removal -> removal.repetitionCount() + 1).orElse(0);
    Duration delay =
        new Backoff(config.quarantineDuration(), MAX_RETRY_DELAY).getDelay(repetitionCount);
    if (origin.isPresent() && !context.getLoop().hasElapsed(origin.get().timeNanos(), delay)) {
      return Optional.empty();
    }
    return Optional.of(new Removal(symptom, owned, context.getNowNanos(), repetitionCount));
  }

  private boolean isInherited(Symptom symptom, WorkerAssignment owned, Removal removal) {
    return symptom.kind() == removal.symptom().kind()
        && symptom.kind() != Symptom.Kind.UNREACHABLE
        && symptom.sinceNanos() - removal.timeNanos()
            < INHERITANCE_WINDOW_TIMEOUT_COUNT * config.unhealthyTimeout().toNanos()
        && (KeyGroupSets.decode(owned.getKeyGroups())
                .intersects(KeyGroupSets.decode(removal.owned().getKeyGroups()))
            || !Collections.disjoint(owned.getSplitsList(), removal.owned().getSplitsList()));
  }
}
