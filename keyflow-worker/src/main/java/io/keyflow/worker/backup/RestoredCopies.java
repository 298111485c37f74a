package io.keyflow.worker.backup;

import static java.util.Objects.requireNonNull;

import io.keyflow.protocol.id.CheckpointId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The copies and the output that a holder has of the checkpoint that its attempt restores. The
 * sessions of earlier attempts apply their deferred blocks only once their content is asked for, so
 * a promotion waits for no other owner's.
 *
 * <p>Thread ownership: the transfer thread.
 */
final class RestoredCopies {
  private final List<BackupSession> sessions = new ArrayList<>();
  private final Map<Long, List<OutputCopy>> outputsByOrigin = new HashMap<>();
  private KeyGroupCopies copies;
  private CheckpointId checkpointId = CheckpointId.NONE;

  RestoredCopies(BackupStages job) {
    copies = new KeyGroupCopies(job.listLoaders());
  }

  CheckpointId getCheckpointId() {
    return checkpointId;
  }

  /** Takes over {@code endedSessions}, and frees all that cannot return to {@code restoredId}. */
  void selectCheckpoint(CheckpointId restoredId, List<BackupSession> endedSessions) {
    if (!restoredId.equals(checkpointId)) {
      freeContents();
    }
    checkpointId = restoredId;
    sessions.addAll(endedSessions);
    for (Iterator<BackupSession> iterator = sessions.iterator(); iterator.hasNext(); ) {
      BackupSession session = iterator.next();
      if (!session.hasCheckpoint(restoredId)) {
        session.close();
        iterator.remove();
      }
    }
  }

  /** Returns copies among which are all of {@code keyGroups} that the holder has. */
  KeyGroupCopies prepareCopies(BitSet keyGroups) {
    for (BackupSession session : List.copyOf(sessions)) {
      if (session.holdsAny(checkpointId, keyGroups)) {
        restoreSession(session);
      }
    }
    return copies;
  }

  /** Returns the unpublished output of {@code origins}, or empty if that of one is missing. */
  Optional<List<OutputCopy>> findOutputs(List<Long> origins) {
    for (BackupSession session : List.copyOf(sessions)) {
      if (origins.contains(session.getOwner())) {
        restoreSession(session);
      }
    }
    if (!outputsByOrigin.keySet().containsAll(origins)) {
      return Optional.empty();
    }
    List<OutputCopy> outputs = new ArrayList<>();
    for (long origin : origins) {
      outputs.addAll(requireNonNull(outputsByOrigin.get(origin)));
    }
    return Optional.of(outputs);
  }

  /** Prepares the copies of all owners outside {@code members}, which a promotion will ask for. */
  void prepareCopiesOfLostOwners(Set<Long> members) {
    for (BackupSession session : List.copyOf(sessions)) {
      if (!members.contains(session.getOwner())) {
        restoreSession(session);
      }
    }
  }

  void collectCopies(List<KeyGroupCopies> result) {
    result.add(copies);
    sessions.forEach(session -> result.add(session.getCopies()));
  }

  void returnCopies(PromotedCopies unused) {
    copies.addCopies(unused.keyGroupsByStage());
  }

  void moveToJob(BackupStages present, BackupStages next) {
    List.copyOf(sessions).forEach(this::restoreSession);
    copies = copies.moveToJob(present, next);
  }

  /** Frees everything. The instance stays usable. */
  void close() {
    sessions.forEach(BackupSession::close);
    sessions.clear();
    freeContents();
  }

  private void restoreSession(BackupSession session) {
    Optional<List<OutputCopy>> outputs = session.restoreCheckpoint(checkpointId, copies);
    if (outputs.isPresent()) {
      // Two sessions of one owner can both hold an equal copy.
      outputsByOrigin.getOrDefault(session.getOwner(), List.of()).forEach(OutputCopy::close);
      outputsByOrigin.put(session.getOwner(), outputs.get());
    }
    session.close();
    sessions.remove(session);
  }

  private void freeContents() {
    copies.close();
    outputsByOrigin.values().forEach(outputs -> outputs.forEach(OutputCopy::close));
    outputsByOrigin.clear();
  }
}
