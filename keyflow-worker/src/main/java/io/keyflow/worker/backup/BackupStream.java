package io.keyflow.worker.backup;

import io.keyflow.checkpoint.BlockContent;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.backup.BlocksHeader;
import io.keyflow.protocol.backup.CheckpointEnd;
import io.keyflow.protocol.backup.InheritedCopies;
import io.keyflow.protocol.backup.OutputHeader;
import io.keyflow.protocol.backup.OwnerItem;
import io.keyflow.protocol.backup.SessionStart;
import io.keyflow.protocol.control.BackupTarget;
import io.keyflow.protocol.control.ReplicationAcknowledgement;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.id.OwnershipEpoch;
import io.keyflow.runtime.Backoff;
import io.keyflow.state.SnapshotBlock;
import io.keyflow.worker.task.BackupFeed.TaskChanges;
import io.keyflow.worker.task.OutputBlock;
import io.keyflow.worker.task.TaggedOutput;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides what one holder gets, and knows what it has. After a failure, the stream to a backup
 * connects again and starts with new seeds.
 *
 * <p>Invariant (M1): for a key group that is seeded in a stage, the holder's session has been sent
 * a seed, or has continued or inherited a copy, and every change since.
 *
 * <p>Thread ownership: the transfer thread.
 */
final class BackupStream implements BackupLink.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(BackupStream.class);
  private static final Backoff RECONNECT_BACKOFF =
      new Backoff(BackupLink.CHECK_INTERVAL, Duration.ofSeconds(30));

  private final BackupLink.Context context;
  private final WorkerDescriptor holder;
  private final OwnershipEpoch handoffEpoch;
  private final Runnable changeListener;
  private List<BitSet> seededByStage;

  /** How the session starts on the present connection, or on the next one if there is none. */
  private SessionStart session = SessionStart.getDefaultInstance();

  private BitSet keyGroups = new BitSet();
  private boolean isFullySeeded;
  private boolean holdsOutput;
  private CheckpointId outputCheckpointId = CheckpointId.NONE;
  private @Nullable BackupLink link;
  private int failureCount;
  private boolean hasTimedOut;
  private @Nullable String failureCause;
  private long checkCountUntilReconnect;

  /** The copies that the holder has from previous owners, as of the latest handoff's barrier. */
  private final BitSet inheritedKeyGroups = new BitSet();

  /** That barrier, until the holder has been told. */
  private CheckpointId inheritanceBarrierId = CheckpointId.NONE;

  /** The latest barrier at which the link had no backlog, and whose seeds it therefore takes. */
  private CheckpointId seedBarrierId = CheckpointId.NONE;

  /** What the holder has once it confirms {@link #endedCheckpointId}. */
  private ReplicationAcknowledgement.Backup backup =
      ReplicationAcknowledgement.Backup.getDefaultInstance();

  /** Whether {@link #backup} has every key group of the target that this worker owns. */
  private boolean isBackupComplete;

  private CheckpointId endedCheckpointId = CheckpointId.NONE;
  private CheckpointId confirmedCheckpointId = CheckpointId.NONE;

  /**
   * Creates a stream without a connection.
   *
   * @param handoffEpoch the handoff that promotes the holder, or NONE for a backup
   * @param changeListener runs after each event of the connection
   */
  BackupStream(
      BackupLink.Context context,
      WorkerDescriptor holder,
      OwnershipEpoch handoffEpoch,
      int stageCount,
      Runnable changeListener) {
    this.context = context;
    this.holder = holder;
    this.handoffEpoch = handoffEpoch;
    this.changeListener = changeListener;
    seededByStage = Stream.generate(BitSet::new).limit(stageCount).toList();
  }

  /**
   * Sets the job of the next {@link #startSession}. {@code jobSession} has only the job's fields.
   */
  void setJob(SessionStart jobSession, int stageCount) {
    session = jobSession;
    seededByStage = Stream.generate(BitSet::new).limit(stageCount).toList();
  }

  /** {@code continuedKeyGroups} are the target until {@link #setTarget}. */
  void startSession(AttemptId attempt, CheckpointId checkpointId, BitSet continuedKeyGroups) {
    keyGroups = continuedKeyGroups;
    holdsOutput = false;
    forgetCopies();
    seededByStage.forEach(seeded -> seeded.or(continuedKeyGroups));
    session =
        session.toBuilder()
            .setAttempt(attempt.value())
            .setCheckpointId(checkpointId.value())
            .setKeyGroups(KeyGroupSets.encode(continuedKeyGroups))
            .build();
    if (link != null) {
      link.startSession(session);
    }
  }

  long getHolderIncarnation() {
    return holder.getIncarnation();
  }

  boolean isLinkDue() {
    return link == null && checkCountUntilReconnect <= 0;
  }

  void openLink() {
    link = new BackupLink(context, holder, handoffEpoch, this);
    if (!isToFutureOwner()) {
      link.startSession(session);
    }
  }

  /** Returns those of {@code candidates} that the holder should have. */
  BitSet selectTargetKeyGroups(BitSet candidates) {
    var selected = (BitSet) candidates.clone();
    selected.and(keyGroups);
    return selected;
  }

  /** Returns the holder with those of {@code candidates} that are seeded in every stage. */
  BackupTarget describeCopies(BitSet candidates) {
    BitSet selected = selectTargetKeyGroups(candidates);
    seededByStage.forEach(selected::and);
    return BackupTarget.newBuilder()
        .setHolder(holder)
        .setKeyGroups(KeyGroupSets.encode(selected))
        .build();
  }

  /** Forgets the copies of earlier handoffs. */
  void clearInheritedCopies() {
    inheritedKeyGroups.clear();
  }

  /** Continues the holder's copies of key groups that this worker has adopted at a barrier (M7). */
  void inheritCopies(CheckpointId barrierId, BitSet inherited) {
    inheritanceBarrierId = barrierId;
    inheritedKeyGroups.or(inherited);
    keyGroups.or(inherited);
    if (link == null) {
      openLink();
    }
  }

  /** Sends {@code item} behind the blocks so far, unless the connection has failed. */
  void sendItem(OwnerItem item) {
    if (link != null) {
      link.sendContent(item, List.of(), () -> {});
      link.sendFrames();
    }
  }

  void sendKeepalive() {
    if (link != null) {
      link.sendKeepalive();
    }
  }

  /** Returns the cause of the latest failure of the connection. */
  Optional<String> findFailureCause() {
    return Optional.ofNullable(failureCause);
  }

  /** Returns whether the holder should be replaced (M9). One closed connection is no reason. */
  boolean isHolderFailing() {
    return failureCount > 1 || hasTimedOut;
  }

  /** A holder of the output stays one for the session, which then has no gap in it. */
  void setTarget(BitSet newKeyGroups, boolean newHoldsOutput) {
    isFullySeeded &= keyGroups.equals(newKeyGroups);
    keyGroups = newKeyGroups;
    seededByStage.forEach(seeded -> seeded.and(keyGroups));
    holdsOutput |= newHoldsOutput;
  }

  /** Adds the key groups that need a seed, if the holder keeps up. */
  void collectUnseeded(List<BitSet> unseededByStage) {
    if (isFullySeeded || link == null || !link.hasCapacityForSeeds()) {
      return;
    }
    isFullySeeded = true;
    for (int stageIndex = 0; stageIndex < seededByStage.size(); stageIndex++) {
      var unseeded = (BitSet) keyGroups.clone();
      unseeded.andNot(seededByStage.get(stageIndex));
      unseededByStage.get(stageIndex).or(unseeded);
      isFullySeeded &= unseeded.isEmpty();
    }
  }

  /** {@code previousDeltaIds} has the barrier that each block of {@code task} follows. */
  void sendChanges(TaskChanges task, SharedChanges changes, long[] previousDeltaIds) {
    BitSet seeded = seededByStage.get(task.stageIndex());
    if (seeded.intersects(task.interruptedKeyGroups())) {
      seeded.andNot(task.interruptedKeyGroups());
      isFullySeeded = false;
    }
    if (link == null && continuesCopies()) {
      openLink(); // The other backup of a promoted key group (M10).
    }
    if (link == null || !canSend(link)) {
      return;
    }
    if (inheritedKeyGroups.intersects(task.adoptedKeyGroups())) {
      announceInheritedCopies();
      BitSet continued = selectTargetKeyGroups(task.adoptedKeyGroups());
      continued.and(inheritedKeyGroups);
      seeded.or(continued);
    }
    // Seeds come at the pace of the fastest holder, and must not accumulate for a slower one.
    seedBarrierId = link.hasBacklog() ? seedBarrierId : task.checkpointId();
    boolean takesSeeds = seedBarrierId.equals(task.checkpointId());
    BlocksHeader.Builder header =
        BlocksHeader.newBuilder()
            .setCheckpointId(task.checkpointId().value())
            .setStageIndex(task.stageIndex());
    List<BackupLink.Part> parts = new ArrayList<>();
    int blockIndex = 0;
    for (SnapshotBlock block : task.changes().getBlocks()) {
      long previousDeltaId = previousDeltaIds[blockIndex++];
      boolean isSeeded = seeded.get(block.getKeyGroup());
      if (block.isSelfContained()
          ? takesSeeds && !isSeeded && keyGroups.get(block.getKeyGroup())
          : isSeeded) {
        seeded.set(block.getKeyGroup());
        if (block.isSelfContained()) {
          header.addSeedIndexes(parts.size());
        }
        header
            .addKeyGroups(block.getKeyGroup())
            .addSizesBytes(block.getSizeBytes())
            .addPreviousDeltaIds(previousDeltaId);
        parts.add(new BackupLink.Part(block::copyTo, block.getSizeBytes()));
      }
    }
    if (!parts.isEmpty()) {
      changes.retain();
      link.sendContent(
          OwnerItem.newBuilder().setBlocksHeader(header).build(), parts, changes::close);
    }
    if (isToFutureOwner()) {
      link.sendFrames(); // No CheckpointEnd follows, which would send the blocks.
    }
  }

  void sendCheckpointEnd(Backups.Checkpoint checkpoint, List<DeltaIds> deltaIdsByStage) {
    var covered = (BitSet) keyGroups.clone();
    covered.and(checkpoint.keyGroups());
    isFullySeeded &= covered.equals(keyGroups);
    seededByStage.forEach(seeded -> seeded.and(covered));
    if (link == null || !canSend(link) || (keyGroups.isEmpty() && !holdsOutput)) {
      return;
    }
    if (holdsOutput) {
      sendOutput(link, checkpoint);
    }
    CheckpointEnd.Builder end =
        CheckpointEnd.newBuilder()
            .setCheckpointId(checkpoint.checkpointId().value())
            .setHasOutput(holdsOutput);
    if (holdsOutput && !checkpoint.outputs().isEmpty()) {
      end.setFirstOutputCheckpointId(checkpoint.outputs().getFirst().checkpointId().value())
          .setOutputBlockCount(checkpoint.outputs().size());
    }
    for (int stageIndex = 0; stageIndex < seededByStage.size(); stageIndex++) {
      BitSet seeded = seededByStage.get(stageIndex);
      end.addKeyGroupsByStage(KeyGroupSets.encode(seeded))
          .addDeltaIdSums(deltaIdsByStage.get(stageIndex).sumIds(seeded));
      covered.and(seeded);
    }
    endedCheckpointId = checkpoint.checkpointId();
    isBackupComplete = covered.equals(selectTargetKeyGroups(checkpoint.keyGroups()));
    backup =
        ReplicationAcknowledgement.Backup.newBuilder()
            .setHolderIncarnation(holder.getIncarnation())
            .setKeyGroups(KeyGroupSets.encode(covered))
            .setHoldsOutput(holdsOutput)
            .build();
    link.sendCheckpointEnd(end.build());
  }

  boolean hasSentCheckpoint() {
    return !endedCheckpointId.equals(CheckpointId.NONE);
  }

  boolean isAwaitingConfirmation() {
    return link != null && !link.isLate() && endedCheckpointId.isAfter(confirmedCheckpointId);
  }

  Optional<ReplicationAcknowledgement.Backup> findConfirmedBackup(CheckpointId checkpointId) {
    return confirmedCheckpointId.equals(checkpointId) ? Optional.of(backup) : Optional.empty();
  }

  /** Call it once per {@link BackupLink#CHECK_INTERVAL}. */
  void checkLink() {
    if (link != null) {
      boolean wasLate = link.isLate();
      Optional<String> timeout = link.checkProgress();
      if (timeout.isPresent()) {
        close();
        hasTimedOut = true;
        onFailure(timeout.get());
      } else if (link.isLate() && !wasLate) {
        recordInterruption("its confirmation is late");
      }
    } else {
      checkCountUntilReconnect--;
    }
  }

  void close() {
    if (link != null) {
      link.close();
      link = null;
    }
  }

  @Override
  public void onProgress(CheckpointId confirmedId) {
    confirmedCheckpointId = CheckpointId.max(confirmedCheckpointId, confirmedId);
    if (isBackupComplete && confirmedCheckpointId.equals(endedCheckpointId)) {
      failureCount = 0;
      hasTimedOut = false;
    }
    changeListener.run();
  }

  @Override
  public void onFailure(String cause) {
    failureCause = cause;
    recordInterruption(cause);
    if (failureCount == 0 && !isToFutureOwner()) {
      LOG.info("The backup on worker '{}' has stopped: {}", holder.getName(), cause);
    }
    link = null;
    failureCount++;
    checkCountUntilReconnect =
        RECONNECT_BACKOFF.getDelay(failureCount).dividedBy(BackupLink.CHECK_INTERVAL);
    forgetCopies();
    changeListener.run();
  }

  private void recordInterruption(String cause) {
    if (!isToFutureOwner()) {
      context.eventLog.recordEvent(
          "backup_interrupted", Map.of("holder", holder.getName(), "cause", cause));
    }
  }

  private boolean isToFutureOwner() {
    return !handoffEpoch.equals(OwnershipEpoch.NONE);
  }

  /**
   * A continued or inherited copy needs every delta, so these do not wait until the holder has
   * answered. So no delta of a seeded key group is ever omitted on an open link.
   */
  private boolean canSend(BackupLink openLink) {
    return openLink.isAccepted()
        || continuesCopies()
        || !inheritedKeyGroups.isEmpty()
        || seededByStage.stream().anyMatch(seeded -> !seeded.isEmpty());
  }

  private boolean continuesCopies() {
    return session.getKeyGroups().getRunsCount() > 0;
  }

  /** Waits for the next barrier, by which the holder has the previous owners' last blocks. */
  private void announceInheritedCopies() {
    if (!inheritanceBarrierId.equals(CheckpointId.NONE)) {
      sendItem(
          OwnerItem.newBuilder()
              .setInheritedCopies(
                  InheritedCopies.newBuilder()
                      .setCheckpointId(inheritanceBarrierId.value())
                      .setKeyGroups(KeyGroupSets.encode(inheritedKeyGroups)))
              .build());
      inheritanceBarrierId = CheckpointId.NONE;
    }
  }

  private void forgetCopies() {
    if (continuesCopies()) {
      session = session.toBuilder().clearKeyGroups().build();
    }
    clearInheritedCopies();
    isBackupComplete = false;
    seededByStage.forEach(BitSet::clear);
    isFullySeeded = false;
    outputCheckpointId = CheckpointId.NONE;
    endedCheckpointId = CheckpointId.NONE;
  }

  private void sendOutput(BackupLink openLink, Backups.Checkpoint checkpoint) {
    for (TaggedOutput output : checkpoint.outputs()) {
      if (output.checkpointId().isAfter(outputCheckpointId)) {
        OutputBlock block = output.block();
        openLink.sendContent(
            OwnerItem.newBuilder()
                .setOutputHeader(
                    OutputHeader.newBuilder()
                        .setCheckpointId(output.checkpointId().value())
                        .setSink(output.sink())
                        .setSinkIndex(block.sinkIndex())
                        .setRecordCount(block.recordCount())
                        .setSizeBytes(block.records().length))
                .build(),
            List.of(
                new BackupLink.Part(
                    BlockContent.wrapArray(block.records()), block.records().length)),
            () -> {});
      }
    }
    outputCheckpointId = checkpoint.checkpointId();
  }
}
