package io.keyflow.worker.backup;

import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.backup.InheritedCopies;
import io.keyflow.protocol.id.CheckpointId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;

/**
 * Moves a backup's copies from the session of their old owner to that of their new one, so that a
 * handoff needs no new seed (M7).
 *
 * <p>Invariant (M5): a copy stays in the old owner's session until a checkpoint after the handoff's
 * barrier completes, because each earlier checkpoint lists it there.
 *
 * <p>Thread ownership: the transfer thread.
 */
final class CopyInheritances {
  private record Inheritance(
      CheckpointId barrierId, BackupSession source, BackupSession destination, BitSet keyGroups) {
    void moveCopies() {
      source.applyBlocksUpTo(barrierId);
      destination.applyBlocksUpTo(barrierId);
      List<BitSet> keyGroupsByStage = source.getCopies().repeatForStages(keyGroups);
      if (!destination.isObsolete() && source.getCopies().containsAll(keyGroupsByStage)) {
        source.getCopies().moveCopies(keyGroupsByStage, destination.getCopies());
      } else {
        // The destination's deltas must not be applied to empty copies.
        destination.close();
      }
    }
  }

  /** Those of one key group are in the order of their barriers. */
  private final List<Inheritance> inheritances = new ArrayList<>();

  /**
   * Records that {@code destination} continues copies that some of {@code sessions} hold.
   *
   * @throws IOException if no session holds one of the key groups at the barrier
   */
  void addInheritance(
      List<BackupSession> sessions, BackupSession destination, InheritedCopies inherited)
      throws IOException {
    var barrierId = new CheckpointId(inherited.getCheckpointId());
    BitSet missing = KeyGroupSets.decode(inherited.getKeyGroups());
    for (BackupSession source : sessions) {
      BitSet covered = source.selectCoveredKeyGroups(barrierId, missing);
      if (!covered.isEmpty()) {
        inheritances.add(new Inheritance(barrierId, source, destination, covered));
        destination.getGapDetector().recordInheritance(barrierId, covered);
        missing.andNot(covered);
      }
    }
    if (!missing.isEmpty()) {
      throw new IOException(
          "There is no copy of key groups %s at handoff barrier %d"
              .formatted(KeyGroupSets.formatRanges(missing), barrierId.value()));
    }
  }

  /**
   * Must precede any session's advance to {@code completedId}. Returns whether copies have moved,
   * after which the sessions can no longer stay at an earlier checkpoint.
   */
  boolean moveCopiesBefore(CheckpointId completedId) {
    int previousCount = inheritances.size();
    for (Iterator<Inheritance> iterator = inheritances.iterator(); iterator.hasNext(); ) {
      Inheritance inheritance = iterator.next();
      if (inheritance.barrierId().isBefore(completedId)) {
        inheritance.moveCopies();
        iterator.remove();
      }
    }
    return inheritances.size() < previousCount;
  }

  void clear() {
    inheritances.clear();
  }
}
