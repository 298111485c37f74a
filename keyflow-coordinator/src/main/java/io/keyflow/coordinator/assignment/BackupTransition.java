package io.keyflow.coordinator.assignment;

import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.ReplicationAcknowledgement;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.Holding;
import io.keyflow.routing.KeyGroups;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;

/**
 * The holders that a handoff needs before its barrier, so that every key group stays protected
 * (M7).
 *
 * <p>A key group that moves, or whose holder leaves, gets its future holders from its present
 * owner. One of them can be the present owner itself. The future owner is told of the same holders,
 * and continues their copies from the barrier on. Immutable.
 */
public final class BackupTransition {
  public static final BackupTransition NONE = new BackupTransition(BackupPlacement.NONE, _ -> true);

  private final BackupPlacement placement;
  private final LongPredicate isRemaining;
  private final Map<Long, BackupSet> addedByOwner = new HashMap<>();
  private final Map<Long, BackupSet> requiredByOwner = new HashMap<>();

  private BackupTransition(BackupPlacement placement, LongPredicate isRemaining) {
    this.placement = placement;
    this.isRemaining = isRemaining;
  }

  /**
   * Plans the transition of the handoff that {@code metadata} prepares.
   *
   * @param present the placement for the present assignment
   * @param future the successor of {@code present} for the handoff's target
   */
  public static BackupTransition planTransition(
      ClusterMetadata metadata, BackupPlacement present, BackupPlacement future) {
    Assignment current = metadata.getAttempt().getAssignment();
    Assignment target = metadata.getHandoff().getTarget();
    Set<Long> remaining = AssignmentUpdates.indexByIncarnation(target).keySet();
    var keyGroupsOnLeavingHolders = new BitSet();
    Set<Long> ownersWithLeavingOutputHolder = new HashSet<>();
    for (Holding holding : metadata.getReplicatedCheckpoint().getHoldingsList()) {
      for (ReplicationAcknowledgement.Backup backup : holding.getBackupsList()) {
        if (!remaining.contains(backup.getHolderIncarnation())) {
          keyGroupsOnLeavingHolders.or(KeyGroupSets.decode(backup.getKeyGroups()));
          if (backup.getHoldsOutput()) {
            ownersWithLeavingOutputHolder.add(holding.getIncarnation());
          }
        }
      }
    }

    Map<Integer, List<Long>> holdersByKeyGroup = new HashMap<>();
    Map<Long, List<Long>> outputHoldersByOwner = new HashMap<>();
    var transition =
        new BackupTransition(
            new BackupPlacement(holdersByKeyGroup, outputHoldersByOwner, Map.of()),
            remaining::contains);
    long[] owners = indexOwners(current);
    long[] futureOwners = indexOwners(target);
    for (int keyGroup = 0; keyGroup < KeyGroups.COUNT; keyGroup++) {
      boolean moves = owners[keyGroup] != futureOwners[keyGroup];
      List<Long> presentHolders = present.getHolders(keyGroup);
      boolean isReplanned = moves || !areRemaining(presentHolders, remaining);
      List<Long> holders = isReplanned ? future.getHolders(keyGroup) : presentHolders;
      holdersByKeyGroup.put(keyGroup, holders);
      for (long holder : holders) {
        if (moves) {
          getOrCreateSet(transition.addedByOwner, futureOwners[keyGroup])
              .addKeyGroup(holder, keyGroup);
        }
        if (keyGroupsOnLeavingHolders.get(keyGroup) || (isReplanned && !presentHolders.isEmpty())) {
          getOrCreateSet(transition.requiredByOwner, owners[keyGroup])
              .addKeyGroup(holder, keyGroup);
        }
      }
    }
    Set<Long> presentOwners = AssignmentUpdates.indexByIncarnation(current).keySet();
    for (long owner : remaining) {
      List<Long> presentHolders = present.getOutputHolders(owner);
      List<Long> holders =
          areRemaining(presentHolders, remaining) ? presentHolders : future.getOutputHolders(owner);
      outputHoldersByOwner.put(owner, holders);
      boolean isRequired =
          presentOwners.contains(owner) && ownersWithLeavingOutputHolder.contains(owner);
      for (long holder : holders) {
        getOrCreateSet(isRequired ? transition.requiredByOwner : transition.addedByOwner, owner)
            .addOutput(holder);
      }
    }
    return transition;
  }

  /** Returns the holders after the barrier, as the predecessor of the next placement. */
  public BackupPlacement getPlacement() {
    return placement;
  }

  public boolean addsBackups(long owner) {
    return addedByOwner.containsKey(owner) || requiredByOwner.containsKey(owner);
  }

  /** Returns a new set of the copies that the worker needs besides its present placement. */
  public BackupSet copyAddedBackups(long owner) {
    BackupSet backups = copyRequiredBackups(owner);
    backups.addAll(addedByOwner.getOrDefault(owner, new BackupSet()));
    return backups;
  }

  /** Returns a new set of the copies that a checkpoint must list before the barrier. */
  public BackupSet copyRequiredBackups(long owner) {
    var backups = new BackupSet();
    backups.addAll(requiredByOwner.getOrDefault(owner, new BackupSet()));
    return backups;
  }

  /**
   * Like {@link #copyRequiredBackups}, and adds the {@code unlisted} copies that replace a leaving
   * holder in {@code earlier}. A checkpoint can first list that holder after the transition was
   * planned.
   */
  public BackupSet computeRequiredBackups(long owner, BackupSet earlier, BackupSet unlisted) {
    BackupSet required = copyRequiredBackups(owner);
    var onLeavingHolders = new BackupSet();
    onLeavingHolders.addAll(earlier);
    onLeavingHolders.removeHolders(isRemaining);
    onLeavingHolders.removeCoveredBy(required);
    required.addAll(unlisted.selectCoveredBy(onLeavingHolders));
    return required;
  }

  private static boolean areRemaining(List<Long> holders, Set<Long> remaining) {
    return !holders.isEmpty() && remaining.containsAll(holders);
  }

  private static BackupSet getOrCreateSet(Map<Long, BackupSet> setsByOwner, long owner) {
    return setsByOwner.computeIfAbsent(owner, _ -> new BackupSet());
  }

  private static long[] indexOwners(Assignment assignment) {
    long[] owners = new long[KeyGroups.COUNT];
    for (WorkerAssignment share : assignment.getWorkersList()) {
      KeyGroupSets.fillEntries(owners, share.getKeyGroups(), share.getWorker().getIncarnation());
    }
    return owners;
  }
}
