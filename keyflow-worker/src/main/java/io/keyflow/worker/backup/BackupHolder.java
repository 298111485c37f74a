package io.keyflow.worker.backup;

import static java.util.Objects.requireNonNull;

import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.backup.BackupRequest;
import io.keyflow.protocol.backup.InheritedCopies;
import io.keyflow.protocol.backup.SessionStart;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.runtime.events.EventLog;
import io.keyflow.runtime.transport.Connection;
import io.keyflow.runtime.transport.ConnectionHandler;
import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.worker.memory.BackupMemory;
import io.keyflow.worker.task.TaggedOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The copies that this worker holds for other owners. Within an attempt each belongs to a {@link
 * BackupSession}. A new attempt returns them to its checkpoint, where they wait to be promoted or
 * continued.
 *
 * <p>Invariant (M5): a copy that was confirmed for a checkpoint stays, and can return to it, until
 * a later checkpoint completes or an attempt restores another one. Only a critical shortage of
 * memory frees it earlier (L9).
 *
 * <p>Thread ownership: the transfer thread.
 */
final class BackupHolder {
  private static final Logger LOG = LoggerFactory.getLogger(BackupHolder.class);

  /** About a minute. The leader may since have given that owner's backup fewer key groups. */
  private static final int DROPPED_SIZE_CHECK_COUNT = 300;

  private final BackupMemory memory;
  private final EventLog eventLog;

  private final Map<Long, OwnerConnection> connectionsByOwner = new LinkedHashMap<>();
  private final List<BackupSession> sessions = new ArrayList<>();
  private final CopyInheritances inheritances = new CopyInheritances();

  private final RestoredCopies restored;

  /** The stages of all sessions and of {@link #restored}. */
  private BackupStages job;

  /** An owner's session can name the next job before the leader's plan does. */
  private @Nullable BackupStages preparedJob;

  /** The size of each backup that this attempt has recently dropped for lack of memory. */
  private final Map<Long, Long> droppedBytesByOwner = new HashMap<>();

  private int checkCountSinceDrop;
  private AttemptId attempt = AttemptId.NONE;
  private boolean isLogEnabled;
  private CheckpointId replicatedCheckpointId = CheckpointId.NONE;

  BackupHolder(BackupStages job, BackupMemory memory, EventLog eventLog) {
    this.eventLog = eventLog;

    this.memory = memory;
    this.job = job;
    restored = new RestoredCopies(job);
  }

  ConnectionHandler acceptOwner(Connection connection, BackupRequest request) {
    var accepted = new OwnerConnection(this, request.getOwnerIncarnation(), connection);
    if (!memory.canAcceptBackup(droppedBytesByOwner.getOrDefault(accepted.getOwner(), 0L))) {
      accepted.close();
      return accepted;
    }
    OwnerConnection previous = connectionsByOwner.put(request.getOwnerIncarnation(), accepted);
    if (previous != null) {
      previous.close();
    }
    accepted.reportProgress();
    return accepted;
  }

  /** The first of the leader's plan and an owner's session tells of an attempt. */
  void enterAttempt(AttemptId newAttempt, CheckpointId checkpointId) {
    if (!newAttempt.isAfter(attempt)) {
      return;
    }
    attempt = newAttempt;
    droppedBytesByOwner.clear();
    replicatedCheckpointId = checkpointId;
    connectionsByOwner.values().forEach(OwnerConnection::detachSession);
    inheritances.moveCopiesBefore(checkpointId);
    inheritances.clear();
    restored.selectCheckpoint(checkpointId, sessions);
    sessions.clear();
    measureBackups();
  }

  /** Without the checkpoint log, the durable checkpoint is too old for copies to wait for it. */
  void setLogEnabled(boolean isEnabled) {
    isLogEnabled = isEnabled;
  }

  void setPreparedJob(@Nullable BackupStages stages) {
    preparedJob = stages;
  }

  /** Passes the restored copies to the stages of {@code next}, unless a later attempt is known. */
  void changeJob(AttemptId changingAttempt, BackupStages next) {
    if (!attempt.isAfter(changingAttempt) && !job.equals(next)) {
      sessions.forEach(BackupSession::close); // A new attempt has already ended them all.
      sessions.clear();
      restored.moveToJob(job, next);
      job = next;
    }
    if (job.equals(preparedJob)) {
      preparedJob = null;
    }
  }

  /** Applies the deferred blocks of lost owners while the tasks still roll back. */
  void preparePromotions(Set<Long> members) {
    restored.prepareCopiesOfLostOwners(members);
  }

  /** A lost machine does not close its connections. */
  void retainOwners(Set<Long> owners) {
    for (OwnerConnection connection : List.copyOf(connectionsByOwner.values())) {
      if (!owners.contains(connection.getOwner())) {
        connection.close();
      }
    }
  }

  /**
   * Returns null if the attempt has ended.
   *
   * @throws IOException if a copy that the session continues is missing
   */
  @Nullable BackupSession startSession(long owner, SessionStart start) throws IOException {
    enterAttempt(new AttemptId(start.getAttempt()), new CheckpointId(start.getCheckpointId()));
    if (start.getAttempt() != attempt.value()) {
      return null;
    }
    if (!start.getJobFingerprint().equals(job.jobFingerprint())) {
      if (preparedJob == null || !start.getJobFingerprint().equals(preparedJob.jobFingerprint())) {
        throw new IOException("Job %s is not loaded".formatted(start.getJobFingerprint()));
      }
      changeJob(attempt, preparedJob);
    }
    BitSet keyGroups = KeyGroupSets.decode(start.getKeyGroups());
    KeyGroupCopies restoredCopies = restored.prepareCopies(keyGroups);
    for (int stageIndex : start.getAddedStageIndexesList()) {
      restoredCopies.addEmptyCopies(stageIndex, keyGroups);
    }
    List<BitSet> keyGroupsByStage = restoredCopies.repeatForStages(keyGroups);
    if (!restoredCopies.containsAll(keyGroupsByStage)) {
      throw new IOException(
          "There is no copy of key groups %s at checkpoint %d"
              .formatted(KeyGroupSets.formatRanges(keyGroups), start.getCheckpointId()));
    }
    var copies = new KeyGroupCopies(job.listLoaders());
    restoredCopies.moveCopies(keyGroupsByStage, copies);
    var session = new BackupSession(owner, copies, restored.getCheckpointId(), keyGroupsByStage);
    sessions.add(session);
    return session;
  }

  void inheritCopies(BackupSession session, InheritedCopies inherited) throws IOException {
    inheritances.addInheritance(sessions, session, inherited);
  }

  /** The caller closes the connection, after which the owner sends new seeds. */
  void reportGap(long owner, GapDetector.GapException gap) {
    String incarnation = Long.toHexString(owner);
    LOG.error(
        "Dropping the incomplete backup of incarnation {}: {}", incarnation, gap.getMessage());
    eventLog.recordEvent(
        "backup_gap_detected",
        Map.of("owner", incarnation, "cause", String.valueOf(gap.getMessage())));
  }

  void removeConnection(OwnerConnection connection) {
    connectionsByOwner.remove(connection.getOwner(), connection);
  }

  /** The output stays, because a further attempt from the same checkpoint adopts it again. */
  Optional<PromotedCopies> takeCopies(
      AttemptId takingAttempt, List<BitSet> keyGroupsByStage, List<Long> outputOrigins) {
    if (!takingAttempt.equals(attempt)) {
      return Optional.empty();
    }
    var keyGroups = new BitSet();
    for (BitSet stageKeyGroups : keyGroupsByStage) {
      keyGroups.or(stageKeyGroups);
    }
    KeyGroupCopies restoredCopies = restored.prepareCopies(keyGroups);
    Optional<List<OutputCopy>> outputCopies = restored.findOutputs(outputOrigins);
    if (!restoredCopies.containsAll(keyGroupsByStage) || outputCopies.isEmpty()) {
      return Optional.empty();
    }
    long outputBytes = 0;
    for (OutputCopy output : outputCopies.get()) {
      outputBytes += output.getSizeBytes();
    }
    if (!memory.canAdoptOutput(outputBytes)) {
      LOG.warn(
          "The {} MiB of output of the lost workers do not fit on the heap, so the job returns to its durable checkpoint",
          outputBytes >> 20);
      return Optional.empty();
    }
    List<TaggedOutput> outputs = new ArrayList<>();
    for (OutputCopy output : outputCopies.get()) {
      outputs.add(output.copyToHeap());
    }
    return Optional.of(new PromotedCopies(restoredCopies.takeCopies(keyGroupsByStage), outputs));
  }

  /**
   * Returns, by stage, those of {@code keyGroups} that are held at the durable checkpoint that
   * {@code takingAttempt} restores (M11). The others' memory is freed for what the store supplies.
   */
  List<List<DetachedKeyGroup>> takeDurableCopies(AttemptId takingAttempt, BitSet keyGroups) {
    if (!takingAttempt.equals(attempt)) {
      return List.of();
    }
    KeyGroupCopies restoredCopies = restored.prepareCopies(keyGroups);
    List<List<DetachedKeyGroup>> taken =
        restoredCopies.takeCopies(restoredCopies.repeatForStages(keyGroups));
    restored.close();
    return taken;
  }

  void returnCopies(CheckpointId checkpointId, BackupStages stages, PromotedCopies copies) {
    if (checkpointId.equals(replicatedCheckpointId) && stages.equals(job)) {
      restored.returnCopies(copies);
    } else {
      copies.close();
    }
  }

  /** From now on, an attempt restores {@code completedId}, {@code durableId} or a later one. */
  void advanceCopies(AttemptId reportedAttempt, CheckpointId completedId, CheckpointId durableId) {
    if (!reportedAttempt.equals(attempt)) {
      return;
    }
    sessions.forEach(session -> session.releaseOutput(durableId));
    boolean hasCompleted = completedId.isAfter(replicatedCheckpointId);
    if (hasCompleted) {
      replicatedCheckpointId = completedId;
      restored.close();
    }
    boolean defersBlocks =
        !inheritances.moveCopiesBefore(completedId) && isLogEnabled && memory.canAcceptBackup(0);
    for (BackupSession session : sessions) {
      if (defersBlocks && !session.isEnded()) {
        session.advanceToDurable(durableId, completedId);
      } else {
        session.advanceTo(completedId);
      }
    }
    if (!hasCompleted) {
      return;
    }
    List.copyOf(connectionsByOwner.values()).forEach(OwnerConnection::checkSession);
    for (BackupSession session : List.copyOf(sessions)) {
      if (session.isObsolete()) {
        sessions.remove(session);
        session.close();
        measureBackups();
      } else {
        session.maintainCopies();
      }
    }
  }

  /** Measures the backups if memory is tight, and enforces the limit. Call it regularly. */
  void checkMemory() {
    if (!droppedBytesByOwner.isEmpty() && ++checkCountSinceDrop > DROPPED_SIZE_CHECK_COUNT) {
      droppedBytesByOwner.clear();
    }
    enforceMemoryLimit();
    measureBackups();
    memory.setDroppedBackupBytes(droppedBytesByOwner.values().stream().reduce(0L, Math::max));
  }

  void collectCopies(List<KeyGroupCopies> result) {
    sessions.forEach(session -> result.add(session.getCopies()));
    restored.collectCopies(result);
  }

  private void measureBackups() {
    memory.setBackupBytes(
        memory.isMeasurementNeeded()
            ? sessions.stream().mapToLong(BackupSession::computeSizeBytes).sum()
            : 0);
  }

  /**
   * Ends the newest sessions until the rest fit. Their copies are freed when a checkpoint completes
   * without them, or at once if memory is critical.
   */
  void enforceMemoryLimit() {
    long excessBytes = memory.getExcessBytes();
    if (excessBytes <= 0) {
      return;
    }
    for (BackupSession session : sessions) {
      excessBytes -= session.isEnded() ? session.computeSizeBytes() : 0;
    }
    for (BackupSession session : sessions.reversed()) {
      if (excessBytes > 0 && !session.isEnded()) {
        excessBytes -= dropSession(session);
      }
    }
    if (memory.isCritical()) {
      sessions.stream().filter(BackupSession::isEnded).forEach(BackupSession::close);
      measureBackups();
    }
    if (memory.isCritical()) {
      restored.close();
    }
  }

  void close() {
    retainOwners(Set.of());
    enterAttempt(new AttemptId(Long.MAX_VALUE), CheckpointId.NONE);
  }

  /** Closes the connection of a session that holds memory, and returns the session's size. */
  private long dropSession(BackupSession session) {
    long sizeBytes = session.computeSizeBytes();
    if (sizeBytes > 0) {
      LOG.warn(
          "Dropping a backup of {} MiB, because memory is short. Add a worker with memory of its own, or raise {}",
          sizeBytes >> 20,
          memory.getLimitOrigin());
      droppedBytesByOwner.put(session.getOwner(), sizeBytes);
      checkCountSinceDrop = 0;
      requireNonNull(connectionsByOwner.get(session.getOwner())).close();
    }
    return sizeBytes;
  }
}
