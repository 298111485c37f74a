package io.keyflow.coordinator.replication;

import io.keyflow.coordinator.assignment.BackupPlacement;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.metadata.BackupCoverage;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.BackupTarget;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * Names the key groups that stay without their backups, unlike those that only wait for a seed
 * (M9).
 */
final class ProtectionReport {
  private static final int MAX_REPORTED_OWNER_COUNT = 10;
  private static final int MAX_RANGES_LENGTH = 100;

  private ProtectionReport() {}

  static void collectWaitReasons(
      LeaderContext context,
      Membership membership,
      BackupPlacement placement,
      List<WaitReason> reasons) {
    // A job on one worker has no backups by design.
    if (context.getAssignment().getWorkersCount() <= 1) {
      return;
    }
    BackupCoverage coverage = context.getBackupCoverage();
    BitSet promotable = coverage.collectPromotableKeyGroups();
    int possibleCount = coverage.limitBackupCount(context.getConfig().checkpoint().backupCount());
    BitSet complete = possibleCount == 1 ? promotable : coverage.collectKeyGroups(possibleCount);
    membership.getMembers().stream()
        .flatMap(
            owner ->
                findReason(membership, owner, placement, promotable, 1)
                    .or(() -> findReason(membership, owner, placement, complete, possibleCount))
                    .stream())
        .limit(MAX_REPORTED_OWNER_COUNT)
        .forEach(reasons::add);
  }

  /** {@code protectedKeyGroups} are those that have {@code backupCount} backups. */
  private static Optional<WaitReason> findReason(
      Membership membership,
      WorkerSession owner,
      BackupPlacement placement,
      BitSet protectedKeyGroups,
      int backupCount) {
    BitSet unprotected = KeyGroupSets.decode(membership.getAssignment(owner).getKeyGroups());
    unprotected.andNot(protectedKeyGroups);
    if (unprotected.isEmpty()) {
      return Optional.empty();
    }
    List<String> failedHolders = new ArrayList<>();
    List<String> fullHolders = new ArrayList<>();
    List<BitSet> workingBackups = new ArrayList<>();
    for (BackupTarget target : placement.getTargets(owner.getIncarnation())) {
      if (owner
          .getStatistics()
          .getFailedBackupHoldersList()
          .contains(target.getHolder().getIncarnation())) {
        boolean lacksMemory =
            membership
                .findSession(target.getHolder().getIncarnation())
                .filter(holder -> holder.getStatistics().getLacksBackupMemory())
                .isPresent();
        (lacksMemory ? fullHolders : failedHolders).add(target.getHolder().getName());
      } else {
        workingBackups.add(KeyGroupSets.decode(target.getKeyGroups()));
      }
    }
    for (int keyGroup : unprotected.stream().toArray()) {
      if (workingBackups.stream().filter(backup -> backup.get(keyGroup)).count() >= backupCount) {
        unprotected.clear(keyGroup);
      }
    }
    if (unprotected.isEmpty()) {
      return Optional.empty();
    }
    String ranges = KeyGroupSets.formatRanges(unprotected);
    return Optional.of(
        new WaitReason(
            WaitReason.Code.BACKUP_UNAVAILABLE,
            owner.getName(),
            "%d key groups of %s (%s) have %s, because %s."
                .formatted(
                    unprotected.cardinality(),
                    owner.getName(),
                    ranges.length() > MAX_RANGES_LENGTH
                        ? ranges.substring(0, ranges.lastIndexOf(',', MAX_RANGES_LENGTH)) + ",..."
                        : ranges,
                    backupCount == 1 ? "no backup" : "fewer than %d backups".formatted(backupCount),
                    describeCause(failedHolders, fullHolders))));
  }

  private static String describeCause(List<String> failedHolders, List<String> fullHolders) {
    List<String> causes = new ArrayList<>();
    if (!fullHolders.isEmpty()) {
      causes.add(
          "the memory of %s has no room for it. Add workers or memory"
              .formatted(String.join(", ", fullHolders)));
    }
    if (!failedHolders.isEmpty()) {
      causes.add(
          "replication to %s fails, and no other holder is better. Check their transfer ports and links"
              .formatted(String.join(", ", failedHolders)));
    }
    return causes.isEmpty()
        ? "every other worker is full or draining. Add workers or memory"
        : String.join(". Also, ", causes);
  }
}
