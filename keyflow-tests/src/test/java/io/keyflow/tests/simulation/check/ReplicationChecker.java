package io.keyflow.tests.simulation.check;

import static java.util.stream.Collectors.toSet;

import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.metadata.Attempt;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.Handoff;
import io.keyflow.protocol.metadata.Holding;
import io.keyflow.protocol.metadata.ReplicatedCheckpoint;
import io.keyflow.testsupport.runtime.EventQueue;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Checks each replicated checkpoint (M1), and the checkpoint that each attempt restores (M4, C3),
 * against its own model of the surviving copies.
 */
public final class ReplicationChecker {
  private final EventQueue events;
  private final ProtectionChecker protection;
  private final Map<ReplicationCase, Long> caseCounts = new EnumMap<>(ReplicationCase.class);
  private final Map<Long, Assignment> assignmentsByEpoch = new HashMap<>();
  private final Set<Long> skippedIds = new HashSet<>();
  private final Set<Long> attemptsWithMissingCopy = new HashSet<>();
  private ClusterMetadata committed = ClusterMetadata.getDefaultInstance();
  private SurvivingCopies copies = new SurvivingCopies(ReplicatedCheckpoint.getDefaultInstance());
  private boolean mayLackCopies;
  private long maxReplicatedId;
  private boolean isPromoting;

  /** Since the latest replicated checkpoint. */
  private boolean hasReadStore;

  private long lastIdBeforeAttempt;

  public ReplicationChecker(EventQueue events, int backupCount) {
    this.events = events;
    protection = new ProtectionChecker(events, backupCount);
  }

  public Map<ReplicationCase, Long> getCaseCounts() {
    return caseCounts;
  }

  public long getCaseCount(ReplicationCase replicationCase) {
    return caseCounts.getOrDefault(replicationCase, 0L);
  }

  /** Returns whether every key group and all unsaved output would survive the loss of a worker. */
  public boolean isProtected() {
    Set<Long> members = getMembers(committed);
    return copies.getCheckpointId() >= Math.max(1, getDurableId(committed))
        && members.stream()
            .allMatch(
                lost ->
                    copies.canRestore(
                        members.stream().filter(member -> !member.equals(lost)).collect(toSet()),
                        getDurableId(committed)));
  }

  /** Records that a test has destroyed a copy, which no fault of the simulation does. */
  public void recordDestroyedCopy() {
    mayLackCopies = true;
  }

  /** Records that a worker has read a checkpoint from the store. */
  public void recordStoreRead() {
    hasReadStore = true;
  }

  /** A member of the latest attempt must have what the log says that it holds. */
  public void checkWorkerEvent(String worker, String type, Map<String, ?> fields) {
    if (type.equals("backups_restored")) {
      long keyGroupCount = (Integer) fields.get("key_group_count");
      caseCounts.merge(ReplicationCase.BACKUP_USED_IN_FALLBACK, keyGroupCount, Long::sum);
    }
    events.checkInvariant(
        !type.equals("backup_gap_detected"),
        () -> "M1: %s has found a gap: %s".formatted(worker, fields));
    if (type.equals("backup_interrupted")) {
      protection.recordInterruption(worker);
    }
    if (!type.equals("attempt_failed") || !"KIND_COPY_MISSING".equals(fields.get("kind"))) {
      return;
    }
    long attempt = (Long) fields.get("attempt");
    attemptsWithMissingCopy.add(attempt);
    events.checkInvariant(
        mayLackCopies || attempt < committed.getAttempt().getNumber(),
        () ->
            "M1, M5: %s lacks its part of the checkpoint that attempt %d restores"
                .formatted(worker, attempt));
  }

  public void checkEvent(String type, Map<String, ?> fields) {
    if (type.equals("checkpoint_replicated")) {
      events.checkInvariant(
          (Long) fields.get("checkpoint_id") <= maxReplicatedId,
          () -> "M1: %s was reported before it committed".formatted(fields));
    } else if (type.equals("replication_skipped")) {
      skippedIds.add((Long) fields.get("checkpoint_id"));
    } else if (type.equals("checkpoint_incomplete")) {
      events.checkInvariant(
          (Boolean) fields.get("adopted"),
          () -> "D6: a leader's own upload is incomplete: " + fields);
    }
  }

  public void checkCommit(ClusterMetadata next) {
    protection.recordAssignment(next.getAttempt().getAssignment());
    assignmentsByEpoch.put(
        MetadataQueries.getEpoch(next).value(), next.getAttempt().getAssignment());
    if (next.getAttempt().getNumber() != committed.getAttempt().getNumber()) {
      checkAttempt(next);
      protection.recordAttempt();
    } else if (next.getReplicatedCheckpoint().getCheckpointId()
        != committed.getReplicatedCheckpoint().getCheckpointId()) {
      checkCompletion(next.getReplicatedCheckpoint());
    } else if (getDurableId(next) != getDurableId(committed)) {
      countIf(
          MetadataQueries.getDurableCheckpoint(next).getAttempt() < next.getAttempt().getNumber(),
          ReplicationCase.DURABLE_IN_LATER_ATTEMPT);
      countIf(
          MetadataQueries.getDurableCheckpoint(next).getOutputRecordCount() > 0
              && committed.getOwnershipChangeCheckpointIdsList().stream()
                  .anyMatch(id -> id < getDurableId(next))
              && committed.getAttempt().getReplicatedCheckpointId() > getDurableId(committed),
          ReplicationCase.OUTPUT_OF_SEVERAL_OWNERS);
    } else if (committed.hasHandoff() && !next.hasHandoff()) {
      // The former owners now free what they have handed over.
      copies.retainOwnedKeyGroups(next.getAttempt().getAssignment());
    }
    if (isPromoting && MetadataQueries.isServing(next)) {
      isPromoting = false;
      countIf(!hasReadStore, ReplicationCase.PROMOTION_WITHOUT_STORE_READ);
    }
    committed = next;
  }

  private void checkCompletion(ReplicatedCheckpoint checkpoint) {
    long id = checkpoint.getCheckpointId();
    events.checkInvariant(
        id > Math.max(maxReplicatedId, lastIdBeforeAttempt)
            && id <= committed.getLastCheckpointId(),
        () ->
            "P2, C1: checkpoint %d was replicated after %d, in an attempt that has the IDs %d to %d"
                .formatted(
                    id, maxReplicatedId, lastIdBeforeAttempt + 1, committed.getLastCheckpointId()));
    events.checkInvariant(
        !skippedIds.contains(id), () -> "C5: skipped checkpoint " + id + " was replicated");
    checkParticipants(checkpoint);
    countIf(
        protection.checkCheckpoint(checkpoint, assignmentsByEpoch.get(checkpoint.getEpoch())),
        ReplicationCase.BACKUP_KEPT_IN_HANDOFF);
    var next = new SurvivingCopies(checkpoint);
    countIf(true, ReplicationCase.REPLICATED_CHECKPOINT);
    countIf(
        checkpoint.getEpoch() == committed.getReplicatedCheckpoint().getEpoch()
            && next.countBackups() < copies.countBackups(),
        ReplicationCase.OMITTED_BACKUP);
    maxReplicatedId = id;
    hasReadStore &= isPromoting;
    copies = next;
  }

  private void checkParticipants(ReplicatedCheckpoint checkpoint) {
    Map<Long, Holding> holdings = new HashMap<>();
    checkpoint
        .getHoldingsList()
        .forEach(holding -> holdings.put(holding.getIncarnation(), holding));
    Map<SplitId, SplitPosition> positions = MetadataQueries.indexBySplit(checkpoint.getInput());
    for (WorkerAssignment share : assignmentsByEpoch.get(checkpoint.getEpoch()).getWorkersList()) {
      Holding holding = holdings.get(share.getWorker().getIncarnation());
      events.checkInvariant(
          holding != null
              && holding.getKeyGroups().equals(share.getKeyGroups())
              && positions.keySet().containsAll(share.getSplitsList()),
          () ->
              "M1: checkpoint %d lacks a part of %s"
                  .formatted(checkpoint.getCheckpointId(), share.getWorker().getName()));
    }
    Handoff handoff = committed.getHandoff();
    for (WorkerDescriptor leaving : MetadataQueries.listLeavingWorkers(committed)) {
      events.checkInvariant(
          holdings.containsKey(leaving.getIncarnation())
              || (handoff.getLeavingWorkersList().contains(leaving)
                  && getDurableId(committed) >= handoff.getCheckpointId()),
          () ->
              "M3, H4: checkpoint %d lacks the output of %s"
                  .formatted(checkpoint.getCheckpointId(), leaving.getName()));
    }
  }

  private void checkAttempt(ClusterMetadata next) {
    Attempt attempt = next.getAttempt();
    long durableId = getDurableId(committed);
    long replicatedId = copies.getCheckpointId();
    boolean isStruck = attemptsWithMissingCopy.contains(committed.getAttempt().getNumber());
    boolean isRestorable =
        replicatedId >= Math.max(1, durableId)
            && !isStruck
            && (next.getJob().equals(committed.getJob()) || next.getJob().hasCode())
            && copies.canRestore(getMembers(next), durableId);
    long restoredId = attempt.getReplicatedCheckpointId();
    isPromoting = restoredId > 0 && copies.hasLostOwner(getMembers(next));
    if (restoredId > 0) {
      events.checkInvariant(
          restoredId == replicatedId
              && isRestorable
              && copies.isHeldByOwners(attempt.getAssignment()),
          () ->
              "M4, C3: attempt %d restores checkpoint %d, but %d is durable and the copies are %s"
                  .formatted(attempt.getNumber(), restoredId, durableId, copies));
      countRestore(next);
      copies.applyRestore(attempt.getAssignment());
    } else {
      boolean restoresSameCopies =
          replicatedId == durableId
              && isRestorable
              && copies.isHeldByOwners(attempt.getAssignment());
      events.checkInvariant(
          !isRestorable || restoresSameCopies,
          () ->
              "M4: attempt %d (%s) restores checkpoint %d, although its members hold %s"
                  .formatted(attempt.getNumber(), attempt.getCause(), durableId, copies));
      if (replicatedId > durableId && attempt.getAssignment().getWorkersCount() > 0) {
        countFallback(getMembers(next), isStruck);
      }
      copies = new SurvivingCopies(ReplicatedCheckpoint.getDefaultInstance());
    }
    events.checkInvariant(
        next.getPendingCheckpointId() <= restoredId,
        () ->
            "C3: checkpoint %d stays pending in attempt %d"
                .formatted(next.getPendingCheckpointId(), attempt.getNumber()));
    lastIdBeforeAttempt = committed.getLastCheckpointId();
  }

  private void countRestore(ClusterMetadata next) {
    Set<Long> members = getMembers(next);
    countIf(true, ReplicationCase.REPLICATED_RESTORE);
    countIf(isPromoting, ReplicationCase.PROMOTION);
    countIf(copies.hasLostOwnerAndBackup(members), ReplicationCase.PROMOTION_OF_SECOND_BACKUP);
    countIf(copies.hasOutputToAdopt(members, getDurableId(next)), ReplicationCase.OUTPUT_ADOPTION);
    countIf(
        next.getAttempt().getReplicatedCheckpointId()
            == committed.getAttempt().getReplicatedCheckpointId(),
        ReplicationCase.REPEATED_RESTORE);
    countIf(committed.getPendingCheckpointId() > 0, ReplicationCase.RESTORE_DURING_UPLOAD);
    Handoff.Phase phase = committed.getHandoff().getPhase();
    countIf(
        phase == Handoff.Phase.PHASE_PREPARING, ReplicationCase.RESTORE_WHILE_HANDOFF_PREPARING);
    countIf(
        phase == Handoff.Phase.PHASE_COMMITTED, ReplicationCase.RESTORE_WHILE_HANDOFF_COMMITTED);
    countIf(phase == Handoff.Phase.PHASE_SWITCHED, ReplicationCase.RESTORE_WHILE_HANDOFF_SWITCHED);
  }

  private void countFallback(Set<Long> members, boolean isStruck) {
    countIf(true, ReplicationCase.FALLBACK);
    countIf(isStruck, ReplicationCase.FALLBACK_FOR_MISSING_COPY);
    countIf(copies.hasLostAllCopies(members, 2), ReplicationCase.FALLBACK_WITHOUT_OWNER_AND_BACKUP);
    countIf(
        copies.hasLostAllCopies(members, 1)
            && committed.getAttempt().getReplicatedCheckpointId() > 0,
        ReplicationCase.FALLBACK_BEFORE_NEW_BACKUP);
  }

  private void countIf(boolean condition, ReplicationCase replicationCase) {
    if (condition) {
      caseCounts.merge(replicationCase, 1L, Long::sum);
    }
  }

  private static Set<Long> getMembers(ClusterMetadata metadata) {
    return AssignmentUpdates.indexByIncarnation(metadata.getAttempt().getAssignment()).keySet();
  }

  private static long getDurableId(ClusterMetadata metadata) {
    return MetadataQueries.getDurableCheckpointId(metadata).value();
  }
}
