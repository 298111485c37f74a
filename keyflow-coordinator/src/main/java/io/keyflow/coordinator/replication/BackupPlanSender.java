package io.keyflow.coordinator.replication;

import io.keyflow.coordinator.assignment.BackupPlacement;
import io.keyflow.coordinator.assignment.BackupSet;
import io.keyflow.coordinator.assignment.BackupTransition;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.protocol.control.BackupPlan;
import io.keyflow.protocol.control.BackupTarget;
import io.keyflow.protocol.control.CoordinatorMessage;
import io.keyflow.protocol.control.ReplicationAcknowledgement;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.id.OwnershipEpoch;
import io.keyflow.protocol.metadata.ReplicatedCheckpoint;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Turns a placement into each worker's {@link BackupPlan}, and compares it with the replicated
 * checkpoint.
 *
 * <p>Invariant (M7): a holder stays in a plan until a completed checkpoint lists all that replace
 * it, and those have their segments. Until then they count as unlisted.
 *
 * <p>Thread ownership: the control thread.
 */
final class BackupPlanSender {
  /** What one worker's plan was computed from, and what it has been sent. */
  private static final class WorkerPlan {
    long placementVersion;
    long downloadVersion;
    List<ReplicationAcknowledgement.Backup> listedBackups = List.of();
    List<BackupTarget> targets = List.of();

    /** Copies that have left the plan, but that checkpoints up to the next field may still list. */
    @Nullable BackupSet droppedBackups;

    long lastIdBeforeDrop;
    boolean isEarlierPlanKnown;
    int unlistedCopyCount;
    int unlistedRequiredCopyCount;

    /** The worker's connection count when {@link #targets} were sent, or -1. */
    int sentConnectionCount = -1;
  }

  private final LeaderContext context;
  private final Membership membership;
  private final SegmentDownloads downloads;
  private final Map<WorkerSession, WorkerPlan> plans = new LinkedHashMap<>();
  private final Map<Long, List<ReplicationAcknowledgement.Backup>> listedByOwner = new HashMap<>();
  private BackupPlacement placement = BackupPlacement.NONE;
  private BackupTransition transition = BackupTransition.NONE;
  private AttemptId attempt = AttemptId.NONE;
  private OwnershipEpoch lastEpoch = OwnershipEpoch.NONE;
  private long placementVersion;
  private long listedCheckpointId = -1;
  private int unlistedCopyCount;

  BackupPlanSender(LeaderContext context, Membership membership, SegmentDownloads downloads) {
    this.downloads = downloads;
    this.context = context;
    this.membership = membership;
  }

  void setPlacement(BackupPlacement newPlacement, BackupTransition newTransition) {
    placement = newPlacement;
    transition = newTransition;
    placementVersion++;
    listedCheckpointId = -1;
  }

  /** Returns the number of placed copies that the replicated checkpoint does not list. */
  int countUnlistedCopies() {
    return unlistedCopyCount;
  }

  /** Returns the same for the copies that the handoff in preparation requires. */
  int countUnlistedRequiredCopies() {
    return plans.values().stream().mapToInt(plan -> plan.unlistedRequiredCopyCount).sum();
  }

  /** Sends the plans that have changed. The placement must be that of the present assignment. */
  void sendPlans() {
    forgetEndedPlans();
    ReplicatedCheckpoint checkpoint = context.getMetadata().getReplicatedCheckpoint();
    if (listedCheckpointId != checkpoint.getCheckpointId()) {
      listedCheckpointId = checkpoint.getCheckpointId();
      listedByOwner.clear();
      checkpoint
          .getHoldingsList()
          .forEach(
              holding -> listedByOwner.put(holding.getIncarnation(), holding.getBackupsList()));
    }
    membership.getMembers().forEach(this::sendPlanIfChanged);
    membership.getJoiners().forEach(this::sendPlanIfChanged);
    unlistedCopyCount = plans.values().stream().mapToInt(plan -> plan.unlistedCopyCount).sum();
  }

  /** An attempt ends every plan, and a cancelled handoff those of the workers that were joining. */
  private void forgetEndedPlans() {
    OwnershipEpoch epoch = MetadataQueries.getLastEpoch(context.getMetadata());
    if (!attempt.equals(context.getAttemptNumber())) {
      plans.clear();
    } else if (!epoch.equals(lastEpoch) || membership.getJoiners().isEmpty()) {
      plans.keySet().removeIf(worker -> !membership.isMember(worker));
    }
    attempt = context.getAttemptNumber();
    lastEpoch = epoch;
  }

  private void sendPlanIfChanged(WorkerSession worker) {
    WorkerPlan plan = plans.computeIfAbsent(worker, _ -> new WorkerPlan());
    List<ReplicationAcknowledgement.Backup> listed =
        listedByOwner.getOrDefault(worker.getIncarnation(), List.of());
    boolean isOutdated =
        plan.placementVersion != placementVersion
            || plan.downloadVersion != downloads.getVersion()
            || !plan.listedBackups.equals(listed);
    if (!plan.isEarlierPlanKnown && worker.isConnected()) {
      adoptEarlierPlan(worker, plan, listed);
      isOutdated = true;
    }
    if (plan.droppedBackups != null && listedCheckpointId > plan.lastIdBeforeDrop) {
      plan.droppedBackups = null;
      isOutdated = true;
    }
    plan.placementVersion = placementVersion;
    plan.downloadVersion = downloads.getVersion();
    plan.listedBackups = listed;
    if (isOutdated) {
      updatePlan(worker, plan);
    }
    if (plan.sentConnectionCount != worker.getConnectionCount()
        && worker.isConnected()
        && worker.getDeliveredEpoch().equals(context.getEpoch())) {
      plan.sentConnectionCount = worker.getConnectionCount();
      worker.sendMessage(
          CoordinatorMessage.newBuilder()
              .setBackupPlan(
                  BackupPlan.newBuilder()
                      .setAttempt(attempt.value())
                      .setEpoch(context.getEpoch().value())
                      .addAllTargets(plan.targets)));
    }
  }

  /** Continues from the plan of an earlier leader, which the checkpoint may not reflect yet. */
  private void adoptEarlierPlan(
      WorkerSession worker, WorkerPlan plan, List<ReplicationAcknowledgement.Backup> listed) {
    plan.isEarlierPlanKnown = true;
    BackupPlan earlier = worker.getReport().getEarlierBackupPlan();
    if (earlier.getAttempt() != attempt.value() || !membership.isMember(worker)) {
      return;
    }
    plan.targets = earlier.getTargetsList();
    // The plan of an earlier epoch lacks the copies that the worker has inherited since.
    if (earlier.getEpoch() == context.getEpoch().value()) {
      plan.droppedBackups =
          BackupSet.fromBackups(listed).subtract(BackupSet.fromTargets(plan.targets));
      plan.lastIdBeforeDrop = context.getMetadata().getLastCheckpointId();
    }
  }

  private void updatePlan(WorkerSession worker, WorkerPlan plan) {
    List<BackupTarget> targets = placement.getTargets(worker.getIncarnation());
    List<ReplicationAcknowledgement.Backup> downloaded =
        downloads.selectDownloaded(plan.listedBackups);
    // Decoding the sets of 1,000 workers would block the control thread for tens of milliseconds.
    if (plan.droppedBackups == null
        && !transition.addsBackups(worker.getIncarnation())
        && targets.stream().allMatch(target -> isListed(target, downloaded))) {
      plan.unlistedCopyCount = 0;
      plan.unlistedRequiredCopyCount = 0;
    } else {
      targets = mergeTargets(worker, plan, BackupSet.fromBackups(downloaded));
    }
    if (!targets.equals(plan.targets)) {
      recordDroppedBackups(plan, targets);
      plan.targets = targets;
      plan.sentConnectionCount = -1;
    }
  }

  private void recordDroppedBackups(WorkerPlan plan, List<BackupTarget> newTargets) {
    BackupSet dropped = BackupSet.fromTargets(plan.targets);
    if (!plan.targets.isEmpty()) {
      dropped = dropped.subtract(BackupSet.fromTargets(newTargets));
    }
    if (dropped.countCopies() > 0) {
      if (plan.droppedBackups != null) {
        dropped.addAll(plan.droppedBackups);
      }
      plan.droppedBackups = dropped;
      plan.lastIdBeforeDrop = context.getMetadata().getLastCheckpointId();
    }
  }

  private static boolean isListed(
      BackupTarget target, List<ReplicationAcknowledgement.Backup> backups) {
    return backups.stream()
        .anyMatch(
            backup ->
                backup.getHolderIncarnation() == target.getHolder().getIncarnation()
                    && backup.getKeyGroups().equals(target.getKeyGroups())
                    && (backup.getHoldsOutput() || !target.getHoldsOutput()));
  }

  /**
   * Adds the holders that are being replaced and those of the handoff, and counts what is missing.
   */
  private List<BackupTarget> mergeTargets(
      WorkerSession worker, WorkerPlan plan, BackupSet downloaded) {
    long owner = worker.getIncarnation();
    List<Long> failedHolders = worker.getStatistics().getFailedBackupHoldersList();
    BackupSet listed = BackupSet.fromBackups(plan.listedBackups);
    BackupSet usable = downloaded;
    if (plan.droppedBackups != null) {
      listed = listed.subtract(plan.droppedBackups);
      usable = usable.subtract(plan.droppedBackups);
    }
    BackupSet placed = BackupSet.fromTargets(placement.getTargets(owner));
    BackupSet unlisted = placed.subtract(usable);
    plan.unlistedCopyCount = unlisted.countCopies();

    BackupSet backups = new BackupSet();
    if (context.getConfig().checkpoint().backups()) {
      // A barrier in flight may list a holder of the previous plan that no checkpoint lists yet.
      backups.addAll(BackupSet.fromTargets(plan.targets));
      backups.addAll(listed);
    }
    BackupSet complete = placed.subtract(unlisted);
    complete.removeCoveredBy(unlisted);
    backups.removeCoveredBy(complete);
    backups.removeHolders(
        holder ->
            holder == owner
                || failedHolders.contains(holder)
                || membership.findSession(holder).filter(membership::isMember).isEmpty());
    // A key group without a placed holder has found no room (L9).
    backups.retainKeyGroups(placed.collectKeyGroups());
    BackupSet required =
        transition.computeRequiredBackups(owner, backups, unlisted).subtract(usable);
    required.removeHolders(failedHolders::contains);
    plan.unlistedRequiredCopyCount = required.countCopies();

    backups.addAll(placed);
    backups.addAll(transition.copyAddedBackups(owner));

    return backups.toTargets(
        holder -> membership.findSession(holder).map(WorkerSession::getDescriptor));
  }
}
