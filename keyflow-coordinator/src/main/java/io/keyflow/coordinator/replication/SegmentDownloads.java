package io.keyflow.coordinator.replication;

import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.metadata.BackupCoverage;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.assignment.Move;
import io.keyflow.protocol.control.ReplicationAcknowledgement.Backup;
import io.keyflow.protocol.manifest.KeyGroupSet;
import io.keyflow.protocol.metadata.ClusterMetadata;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tracks which copies have their segments on their holder's disk. Any listed copy can be promoted,
 * but only such a one serves its cold keys without the store, and so counts as protection (M7).
 *
 * <p>Thread ownership: the control thread.
 */
public final class SegmentDownloads {
  private final LeaderContext context;
  private final Membership membership;

  /** Null if the job has no cold keys. */
  private @Nullable Map<Long, KeyGroupSet> downloadedByHolder;

  private long version;
  private long coverageVersion;
  private @Nullable BackupCoverage listedCoverage;
  private @Nullable BackupCoverage coverage;
  private long movesEpoch;
  private List<Move> moves = List.of();

  SegmentDownloads(LeaderContext context, Membership membership) {
    this.context = context;
    this.membership = membership;
  }

  /** Returns the backups of the replicated checkpoint that have their segments. */
  public BackupCoverage getCoverage() {
    BackupCoverage listed = context.getBackupCoverage();
    if (downloadedByHolder == null) {
      return listed;
    }
    if (coverage == null || !listed.equals(listedCoverage) || coverageVersion != version) {
      listedCoverage = listed;
      coverageVersion = version;
      coverage =
          new BackupCoverage(
              context.getMetadata(), holding -> selectDownloaded(holding.getBackupsList()));
    }
    return coverage;
  }

  /**
   * Like {@link #getCoverage()}, without the backups of which the holder or the owner has failed.
   */
  public BackupCoverage getCoverage(Set<Long> failedIncarnations) {
    return failedIncarnations.isEmpty()
        ? getCoverage()
        : new BackupCoverage(
            context.getMetadata(),
            holding ->
                selectDownloaded(holding.getBackupsList()).stream()
                    .filter(_ -> !failedIncarnations.contains(holding.getIncarnation()))
                    .filter(backup -> !failedIncarnations.contains(backup.getHolderIncarnation()))
                    .toList());
  }

  /** Returns the members that lack segments of their own key groups or of counted backups. */
  public List<WorkerSession> listDownloadingMembers() {
    return downloadedByHolder == null
        ? List.of()
        : membership.getMembers().stream()
            .filter(member -> member.getStatistics().getSegmentCache().getDownloading())
            .toList();
  }

  /** Returns a number that changes while any worker downloads missing segments. */
  public long getProgressCount() {
    return membership.getWorkers().stream()
        .mapToLong(worker -> worker.getStatistics().getSegmentCache().getRecoveredBytes())
        .sum();
  }

  /** Reads the workers' latest statistics. */
  void updateHolders() {
    ClusterMetadata metadata = context.getMetadata();
    Map<Long, KeyGroupSet> reported = null;
    if (metadata.getCheckpointsCount() > 0
        && MetadataQueries.getDurableCheckpoint(metadata).getHasSegments()) {
      reported = new HashMap<>();
      for (WorkerSession worker : membership.getWorkers()) {
        reported.put(
            worker.getIncarnation(),
            worker.getStatistics().getSegmentCache().getDownloadedKeyGroups());
      }
    }
    version += Objects.equals(reported, downloadedByHolder) ? 0 : 1;
    downloadedByHolder = reported;
  }

  /** Returns a number that changes whenever the result of {@link #selectDownloaded} may. */
  long getVersion() {
    return version;
  }

  /** Returns {@code backups} without the key groups whose holder still lacks segments. */
  List<Backup> selectDownloaded(List<Backup> backups) {
    return downloadedByHolder == null
        ? backups
        : backups.stream()
            .map(
                backup -> {
                  BitSet keyGroups = KeyGroupSets.decode(backup.getKeyGroups());
                  keyGroups.and(getDownloadedKeyGroups(backup.getHolderIncarnation()));
                  return backup.toBuilder().setKeyGroups(KeyGroupSets.encode(keyGroups)).build();
                })
            .toList();
  }

  /** Counts the key groups of the preparing handoff whose future owner still lacks segments. */
  int countKeyGroupsMissingOnFutureOwners() {
    if (downloadedByHolder == null) {
      return 0;
    }
    var handoff = context.getMetadata().getHandoff();
    if (movesEpoch != handoff.getEpoch()) {
      movesEpoch = handoff.getEpoch();
      moves = Move.listMoves(context.getAssignment(), handoff.getTarget());
    }
    int missingCount = 0;
    for (Move move : moves) {
      var missing = (BitSet) move.keyGroups().clone();
      missing.andNot(getDownloadedKeyGroups(move.receiver().getIncarnation()));
      missingCount += missing.cardinality();
    }
    return missingCount;
  }

  private BitSet getDownloadedKeyGroups(long holder) {
    KeyGroupSet keyGroups = downloadedByHolder == null ? null : downloadedByHolder.get(holder);
    return keyGroups == null ? new BitSet() : KeyGroupSets.decode(keyGroups);
  }
}
