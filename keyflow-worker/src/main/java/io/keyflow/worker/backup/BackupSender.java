package io.keyflow.worker.backup;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.assignment.Move;
import io.keyflow.protocol.backup.SessionStart;
import io.keyflow.protocol.control.BackupPlan;
import io.keyflow.protocol.control.BackupTarget;
import io.keyflow.protocol.control.ReplicationAcknowledgement;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.id.OwnershipEpoch;
import io.keyflow.runtime.events.EventLog;
import io.keyflow.runtime.transport.Transport;
import io.keyflow.state.SnapshotBlock;
import io.keyflow.worker.task.BackupFeed.TaskChanges;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An owner's side of its backups: one {@link BackupStream} for each holder of the leader's plan,
 * and for each future owner in a handoff.
 *
 * <p>Thread ownership: the transfer thread, except for the getters.
 */
final class BackupSender {
  private record AwaitedCheckpoint(
      CheckpointId checkpointId,
      List<BackupStream> streams,
      Consumer<List<ReplicationAcknowledgement.Backup>> receiver) {}

  /** Links open at barriers, so that no TLS handshake competes with a recovery. */
  private static final int MAX_NEW_LINK_COUNT_PER_BARRIER = 2;

  /** Covers the interval at which the leader repeats its state, and the first replies of a peer. */
  private static final int SKIPPED_CHECK_COUNT = 3;

  private final Map<Long, Integer> skippedCheckCountByPeer = new HashMap<>();
  private final BackupLink.Context linkContext;

  private final Map<Long, BackupStream> streamsByHolder = new LinkedHashMap<>();
  private List<BackupStream> futureOwnerStreams = List.of();
  private int stageCount;

  /** Of all that the tasks have captured in the attempt, whether or not a stream has sent it. */
  private List<DeltaIds> deltaIdsByStage = List.of();

  private CheckpointId handoffBarrierId = CheckpointId.NONE;

  /** What the sessions of the attempt say about its job. */
  private SessionStart jobSession = SessionStart.getDefaultInstance();

  private AttemptId attempt = AttemptId.NONE;
  private CheckpointId restoreCheckpointId = CheckpointId.NONE;
  private CheckpointId latestBarrierId = CheckpointId.NONE;
  private @Nullable AwaitedCheckpoint awaited;
  private volatile boolean hasBackups;
  private volatile boolean isInHandoff;
  private volatile List<Long> failedHolders = List.of();
  private volatile List<BitSet> unseededByStage = List.of();

  BackupSender(Transport transport, EventLog eventLog, long incarnation, BackupStages job) {
    this.linkContext = new BackupLink.Context(transport, incarnation, eventLog);
    setJob(job, List.of());
    transport.getScheduler().scheduleRepeatedly(BackupLink.CHECK_INTERVAL, this::checkLinks);
  }

  boolean hasBackups() {
    return hasBackups;
  }

  boolean isInHandoff() {
    return isInHandoff;
  }

  List<Long> getFailedHolders() {
    return failedHolders;
  }

  BitSet getUnseededKeyGroups(int stageIndex) {
    // The tasks of a new job can ask before this thread has changed to it.
    List<BitSet> unseeded = unseededByStage;
    return stageIndex < unseeded.size() ? unseeded.get(stageIndex) : new BitSet();
  }

  /** Must precede {@link #startAttempt}, unless there are no streams. */
  void setJob(BackupStages job, List<Integer> addedStageIndexes) {
    stageCount = job.stages().size();
    resetDeltaIds();
    jobSession =
        SessionStart.newBuilder()
            .setJobFingerprint(job.jobFingerprint())
            .addAllAddedStageIndexes(addedStageIndexes)
            .build();
    streamsByHolder.values().forEach(stream -> stream.setJob(jobSession, stageCount));
  }

  /** Keeps every connection until the attempt's first plan. */
  void startAttempt(AttemptId newAttempt, CheckpointId checkpointId, List<BackupTarget> continued) {
    attempt = newAttempt;
    restoreCheckpointId = checkpointId;
    latestBarrierId = checkpointId;
    awaited = null;
    resetDeltaIds();
    continued.forEach(backup -> getOrCreateStream(backup.getHolder()));
    Map<Long, BitSet> keyGroupsByHolder =
        continued.stream()
            .collect(
                toMap(
                    backup -> backup.getHolder().getIncarnation(),
                    backup -> KeyGroupSets.decode(backup.getKeyGroups())));
    streamsByHolder.forEach(
        (holder, stream) ->
            stream.startSession(
                attempt, checkpointId, keyGroupsByHolder.getOrDefault(holder, new BitSet())));
    onStreamsChanged();
  }

  void applyPlan(BackupPlan plan) {
    if (plan.getAttempt() != attempt.value()) {
      return;
    }
    Set<Long> holders =
        plan.getTargetsList().stream()
            .map(target -> target.getHolder().getIncarnation())
            .collect(toSet());
    for (long holder : List.copyOf(streamsByHolder.keySet())) {
      if (!holders.contains(holder)) {
        requireNonNull(streamsByHolder.remove(holder)).close();
      }
    }
    for (BackupTarget target : plan.getTargetsList()) {
      getOrCreateStream(target.getHolder())
          .setTarget(KeyGroupSets.decode(target.getKeyGroups()), target.getHoldsOutput());
    }
    onStreamsChanged();
  }

  /** Creates a stream that {@link #enterHandoff} then supplies with changes. */
  BackupStream createFutureOwnerStream(OwnershipEpoch epoch, Move move, Runnable changeListener) {
    var stream =
        new BackupStream(
            linkContext,
            move.receiver(),
            epoch,
            stageCount,
            () -> {
              onStreamsChanged();
              changeListener.run();
            });
    stream.setTarget(move.keyGroups(), false);
    stream.openLink();
    return stream;
  }

  /** A handoff can also wait for the seeds of a worker that has no future owner (M7). */
  void enterHandoff(List<BackupStream> streams) {
    isInHandoff = true;
    futureOwnerStreams = streams;
    onStreamsChanged();
  }

  void leaveHandoff() {
    isInHandoff = false;
    futureOwnerStreams = List.of();
    onStreamsChanged();
  }

  /**
   * Opens links and keeps them open without barriers, which a worker does not have while it joins.
   * A holder closes a silent link, and the copies that it was to inherit would need seeds (M7).
   */
  void maintainLinks() {
    openDueLinks();
    streamsByHolder.values().stream()
        .filter(stream -> !stream.hasSentCheckpoint())
        .forEach(BackupStream::sendKeepalive);
  }

  private void openDueLinks() {
    streamsByHolder.values().stream()
        .filter(BackupStream::isLinkDue)
        .limit(MAX_NEW_LINK_COUNT_PER_BARRIER)
        .forEach(BackupStream::openLink);
  }

  /**
   * Continues the backups of the key groups that this worker has adopted at a handoff's barrier
   * (M7). A holder outside the plan is continued only for key groups that no planned holder has.
   */
  void inheritBackups(CheckpointId barrierId, List<BackupTarget> backups) {
    handoffBarrierId = barrierId;
    streamsByHolder.values().forEach(BackupStream::clearInheritedCopies);
    var inherited = new BitSet();
    for (BackupTarget backup : backups) {
      BackupStream stream = streamsByHolder.get(backup.getHolder().getIncarnation());
      if (stream != null) {
        BitSet planned = stream.selectTargetKeyGroups(KeyGroupSets.decode(backup.getKeyGroups()));
        stream.inheritCopies(barrierId, planned);
        inherited.or(planned);
      }
    }
    for (BackupTarget backup : backups) {
      BitSet unplanned = KeyGroupSets.decode(backup.getKeyGroups());
      unplanned.andNot(inherited);
      if (!unplanned.isEmpty()) {
        getOrCreateStream(backup.getHolder()).inheritCopies(barrierId, unplanned);
      }
    }
    onStreamsChanged();
  }

  void sendChanges(AttemptId taskAttempt, TaskChanges task) {
    try (var changes = new SharedChanges(task.changes())) {
      if (taskAttempt.equals(attempt)) {
        latestBarrierId = CheckpointId.max(latestBarrierId, task.checkpointId());
        long[] previousDeltaIds = recordDeltas(task);
        streamsByHolder
            .values()
            .forEach(stream -> stream.sendChanges(task, changes, previousDeltaIds));
        futureOwnerStreams.forEach(stream -> stream.sendChanges(task, changes, previousDeltaIds));
        onStreamsChanged();
      }
    }
  }

  void replicateCheckpoint(
      Backups.Checkpoint checkpoint, Consumer<List<ReplicationAcknowledgement.Backup>> receiver) {
    // The streams know what is seeded as of the latest barrier only.
    if (checkpoint.attempt().equals(attempt)
        && !latestBarrierId.isAfter(checkpoint.checkpointId())) {
      List<BackupStream> streams = List.copyOf(streamsByHolder.values());
      streams.forEach(stream -> stream.sendCheckpointEnd(checkpoint, deltaIdsByStage));
      openDueLinks();
      awaited = new AwaitedCheckpoint(checkpoint.checkpointId(), streams, receiver);
      onStreamsChanged();
    }
  }

  /** Returns, by stage, what complete copies of {@code keyGroups} sum to (M12). */
  List<Long> sumDeltaIds(BitSet keyGroups) {
    return deltaIdsByStage.stream().map(deltaIds -> deltaIds.sumIds(keyGroups)).toList();
  }

  /** Returns the backups that have been sent some of {@code keyGroups} up to the latest barrier. */
  List<BackupTarget> describeBackups(BitSet keyGroups) {
    return streamsByHolder.values().stream()
        .map(stream -> stream.describeCopies(keyGroups))
        .filter(backup -> backup.getKeyGroups().getRunsCount() > 0)
        .toList();
  }

  /** Returns which of {@code keyGroups} each backup and each future owner has been sent. */
  Map<WorkerDescriptor, BitSet> listHolders(BitSet keyGroups) {
    Map<WorkerDescriptor, BitSet> keyGroupsByHolder = new LinkedHashMap<>();
    Stream.concat(streamsByHolder.values().stream(), futureOwnerStreams.stream())
        .map(stream -> stream.describeCopies(keyGroups))
        .filter(backup -> backup.getKeyGroups().getRunsCount() > 0)
        .forEach(
            backup ->
                keyGroupsByHolder
                    .computeIfAbsent(backup.getHolder(), _ -> new BitSet())
                    .or(KeyGroupSets.decode(backup.getKeyGroups())));
    return keyGroupsByHolder;
  }

  void closeStreams() {
    streamsByHolder.values().forEach(BackupStream::close);
    streamsByHolder.clear();
    onStreamsChanged();
  }

  private void resetDeltaIds() {
    deltaIdsByStage = Stream.generate(DeltaIds::new).limit(stageCount).toList();
  }

  /** Returns the barrier that each block of {@code task} follows. */
  private long[] recordDeltas(TaskChanges task) {
    DeltaIds deltaIds = deltaIdsByStage.get(task.stageIndex());
    deltaIds.setIds(task.interruptedKeyGroups(), task.checkpointId());
    deltaIds.setIds(task.adoptedKeyGroups(), handoffBarrierId);
    List<SnapshotBlock> blocks = task.changes().getBlocks();
    var previousIds = new long[blocks.size()];
    int index = 0;
    for (SnapshotBlock block : blocks) {
      previousIds[index++] = deltaIds.getId(block.getKeyGroup());
      if (!block.isSelfContained()) {
        deltaIds.setId(block.getKeyGroup(), task.checkpointId().value());
      }
    }
    return previousIds;
  }

  private BackupStream getOrCreateStream(WorkerDescriptor holder) {
    return streamsByHolder.computeIfAbsent(
        holder.getIncarnation(),
        _ -> {
          var stream =
              new BackupStream(
                  linkContext, holder, OwnershipEpoch.NONE, stageCount, this::onStreamsChanged);
          stream.setJob(jobSession, stageCount);
          stream.startSession(attempt, restoreCheckpointId, new BitSet());
          return stream;
        });
  }

  void recordPausedPeers(List<Long> incarnations) {
    incarnations.forEach(peer -> skippedCheckCountByPeer.put(peer, SKIPPED_CHECK_COUNT));
  }

  boolean isPeerPaused(long incarnation) {
    return skippedCheckCountByPeer.containsKey(incarnation);
  }

  private void checkLinks() {
    Stream.concat(streamsByHolder.values().stream(), futureOwnerStreams.stream())
        .filter(stream -> !isPeerPaused(stream.getHolderIncarnation()))
        .forEach(BackupStream::checkLink);
    skippedCheckCountByPeer.replaceAll((_, count) -> count - 1);
    skippedCheckCountByPeer.values().removeIf(count -> count == 0);
    failedHolders =
        streamsByHolder.entrySet().stream()
            .filter(entry -> entry.getValue().isHolderFailing())
            .map(Map.Entry::getKey)
            .toList();
    acknowledgeIfConfirmed();
  }

  private void onStreamsChanged() {
    hasBackups = !futureOwnerStreams.isEmpty() || !streamsByHolder.isEmpty();
    List<BitSet> unseeded = Stream.generate(BitSet::new).limit(stageCount).toList();
    streamsByHolder.values().forEach(stream -> stream.collectUnseeded(unseeded));
    futureOwnerStreams.forEach(stream -> stream.collectUnseeded(unseeded));
    unseededByStage = unseeded;
    acknowledgeIfConfirmed();
  }

  private void acknowledgeIfConfirmed() {

    AwaitedCheckpoint checkpoint = awaited;
    if (checkpoint != null
        && checkpoint.streams().stream().noneMatch(BackupStream::isAwaitingConfirmation)) {
      awaited = null;
      List<ReplicationAcknowledgement.Backup> backups = new ArrayList<>();
      for (BackupStream stream : checkpoint.streams()) {
        stream.findConfirmedBackup(checkpoint.checkpointId()).ifPresent(backups::add);
      }
      checkpoint.receiver().accept(backups);
    }
  }
}
