package io.keyflow.worker.backup;

import io.keyflow.protocol.assignment.Move;
import io.keyflow.protocol.control.BackupPlan;
import io.keyflow.protocol.control.BackupTarget;
import io.keyflow.protocol.control.ReplicationAcknowledgement;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.id.OwnershipEpoch;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.runtime.Scheduler;
import io.keyflow.runtime.transport.Transport;
import io.keyflow.state.CopyLoader;
import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.state.cold.SegmentUsage;
import io.keyflow.worker.memory.BackupMemory;
import io.keyflow.worker.segment.HeldSegments;
import io.keyflow.worker.segment.SegmentService;
import io.keyflow.worker.task.BackupFeed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Hands the calls of the control plane and of the tasks over to the transfer thread, on which the
 * {@link BackupSender} and the {@link BackupHolder} run. Thread-safe.
 */
public final class BackupService implements Backups {
  private static final Duration MEMORY_CHECK_INTERVAL = Duration.ofMillis(200);
  private static final int CHECKS_PER_SEGMENT_REPORT = 5;

  private record Completion(AttemptId attempt, CheckpointId completedId, CheckpointId durableId) {
    static final Completion NONE =
        new Completion(AttemptId.NONE, CheckpointId.NONE, CheckpointId.NONE);
  }

  private final Scheduler scheduler;
  private final BackupSender sender;
  private final BackupHolder holder;
  private final OwnerAcceptor acceptor;
  private final LogPartExchange logParts;
  private final SegmentAnnouncements announcements;
  private final long incarnation;

  /** Confined to the control thread. */
  private BackupStages job;

  /** Confined to the control thread. */
  private @Nullable BackupStages preparedJob;

  /** Confined to the control thread. */
  private Completion lastCompletion = Completion.NONE;

  /** Confined to the control thread. */
  private CheckpointId releasedCheckpointId = CheckpointId.MAX;

  /** Confined to the transfer thread. */
  private long checkCount;

  /** Confined to the transfer thread. */
  private int reportedCopyCount;

  /** Listens for owners on {@code port}. */
  public BackupService(
      NodeEnvironment environment,
      long incarnation,
      int port,
      BackupStages job,
      BackupMemory memory,
      SegmentService segments) {
    this.incarnation = incarnation;
    this.job = job;
    // A transport of its own, so that state never waits behind records or delays them (B3).
    Transport transport = environment.createTransport("transfer");
    scheduler = transport.getScheduler();
    sender = new BackupSender(transport, environment.getEventLog(), incarnation, job);
    holder = new BackupHolder(job, memory, environment.getEventLog());
    logParts = new LogPartExchange(transport, incarnation);
    announcements = new SegmentAnnouncements(transport, incarnation, segments);
    segments.setAnnouncer(this::announceSegments);
    acceptor = new OwnerAcceptor(incarnation, holder, logParts, announcements);
    transport.listen(port, acceptor::acceptConnection);
    scheduler.scheduleRepeatedly(MEMORY_CHECK_INTERVAL, () -> checkCopies(segments));
  }

  /** Starts this worker's part of {@code moves}. The previous handoff's streams must be closed. */
  public HandoffStreams startHandoff(
      OwnershipEpoch epoch, List<Move> moves, HandoffStreams.Listener listener) {
    var streams = new HandoffStreams(scheduler, sender, epoch, listener);
    List<CopyLoader> loaders = job.listLoaders();
    scheduler.execute(
        () -> {
          streams.startMoves(incarnation, moves, loaders);
          acceptor.setHandoff(streams);
        });
    return streams;
  }

  /** Returns the holders that are unreachable or too slow, or refuse this worker's backup (M9). */
  public List<Long> getFailedHolders() {
    return sender.getFailedHolders();
  }

  /** Lets owners start sessions of the job that the next attempt may run. */
  public void setPreparedJob(@Nullable BackupStages stages) {
    preparedJob = stages;
    scheduler.execute(() -> holder.setPreparedJob(stages));
    releaseDeltas();
  }

  /**
   * Selects the job of the next {@link #startAttempt}. A worker that is no member of {@code
   * standbyAttempt} changes its job at once, because it may join that attempt.
   */
  public void changeJob(BackupStages stages, @Nullable AttemptId standbyAttempt) {
    job = stages;
    preparedJob = null;
    if (standbyAttempt != null) {
      scheduler.execute(
          () -> {
            holder.changeJob(standbyAttempt, stages);
            sender.setJob(stages, List.of());
          });
    }
  }

  /**
   * Returns the held copies to the checkpoint that an attempt restores.
   *
   * @param continuedBackups those that hold this worker's key groups at that checkpoint
   * @param addedStageIndexes the stages that the checkpoint lacks
   */
  public void startAttempt(
      AttemptId attempt,
      CheckpointId checkpointId,
      Set<Long> memberIncarnations,
      List<BackupTarget> continuedBackups,
      List<Integer> addedStageIndexes) {
    lastCompletion = Completion.NONE;
    BackupStages stages = job;
    scheduler.execute(
        () -> {
          holder.enterAttempt(attempt, checkpointId);
          holder.changeJob(attempt, stages);
          holder.retainOwners(memberIncarnations);
          logParts.retainSenders(memberIncarnations);
          announcements.retainPeers(memberIncarnations);
          sender.setJob(stages, addedStageIndexes);
          sender.startAttempt(attempt, checkpointId, continuedBackups);
          holder.preparePromotions(memberIncarnations);
        });
  }

  /**
   * Passes the copies of these key groups, and of these workers' output, to {@code receiver} on the
   * transfer thread. The result is empty unless all are held at the attempt's checkpoint.
   */
  public void takeCopies(
      AttemptId attempt,
      List<BitSet> keyGroupsByStage,
      List<Long> outputOrigins,
      Consumer<Optional<PromotedCopies>> receiver) {
    scheduler.execute(
        () -> receiver.accept(holder.takeCopies(attempt, keyGroupsByStage, outputOrigins)));
  }

  @Override
  public void takeDurableCopies(
      AttemptId attempt, BitSet keyGroups, Consumer<List<List<DetachedKeyGroup>>> receiver) {
    scheduler.execute(() -> receiver.accept(holder.takeDurableCopies(attempt, keyGroups)));
  }

  /** Takes back copies that were not adopted, because a further attempt may restore them (M5). */
  public void returnCopies(CheckpointId checkpointId, BackupStages stages, PromotedCopies copies) {
    scheduler.execute(() -> holder.returnCopies(checkpointId, stages, copies));
  }

  public BackupFeed createFeed(AttemptId attempt) {
    return new BackupFeed() {
      @Override
      public boolean hasBackups() {
        return sender.hasBackups();
      }

      @Override
      public boolean isInHandoff() {
        return sender.isInHandoff();
      }

      @Override
      public BitSet getUnseededKeyGroups(int stageIndex) {
        return sender.getUnseededKeyGroups(stageIndex);
      }

      @Override
      public void sendChanges(TaskChanges changes) {
        scheduler.execute(() -> sender.sendChanges(attempt, changes));
      }
    };
  }

  @Override
  public void applyPlan(BackupPlan plan) {
    scheduler.execute(() -> sender.applyPlan(plan));
  }

  @Override
  public void recordPausedPeers(List<Long> incarnations) {
    if (!incarnations.isEmpty()) {
      scheduler.execute(() -> sender.recordPausedPeers(incarnations));
    }
  }

  @Override
  public void replicateCheckpoint(
      Checkpoint checkpoint, Consumer<List<ReplicationAcknowledgement.Backup>> receiver) {
    scheduler.execute(() -> sender.replicateCheckpoint(checkpoint, receiver));
  }

  @Override
  public void completeCheckpoints(
      AttemptId attempt, CheckpointId replicatedId, CheckpointId durableId) {
    var completion = new Completion(attempt, CheckpointId.max(replicatedId, durableId), durableId);
    // Triggers and cluster states repeat what is known, and the transfer thread need not wake.
    if (attempt.equals(lastCompletion.attempt())) {
      if (!completion.completedId().isAfter(lastCompletion.completedId())
          && !durableId.isAfter(lastCompletion.durableId())) {
        return;
      }
      completion =
          new Completion(
              attempt,
              CheckpointId.max(completion.completedId(), lastCompletion.completedId()),
              CheckpointId.max(durableId, lastCompletion.durableId()));
    }
    lastCompletion = completion;
    Completion latest = completion;
    scheduler.execute(
        () -> holder.advanceCopies(attempt, latest.completedId(), latest.durableId()));
  }

  @Override
  public void releaseDeltasUpTo(CheckpointId checkpointId) {
    if (!checkpointId.equals(releasedCheckpointId)) {
      releasedCheckpointId = checkpointId;
      releaseDeltas();
    }
  }

  private void releaseDeltas() {
    List<CopyLoader> loaders = new ArrayList<>(job.listLoaders());
    if (preparedJob != null) {
      loaders.addAll(preparedJob.listLoaders());
    }
    long checkpointId = releasedCheckpointId.value();
    boolean isLogEnabled = !releasedCheckpointId.equals(CheckpointId.MAX);
    scheduler.execute(
        () -> {
          loaders.forEach(loader -> loader.releaseDeltasUpTo(checkpointId));
          holder.setLogEnabled(isLogEnabled);
        });
  }

  private void checkCopies(SegmentService segments) {
    holder.checkMemory();
    List<KeyGroupCopies> copies = new ArrayList<>();
    holder.collectCopies(copies);
    acceptor.collectHandoffCopies(copies);
    int copyCount = copies.stream().mapToInt(KeyGroupCopies::countCopies).sum();
    if (++checkCount % CHECKS_PER_SEGMENT_REPORT == 0 || copyCount != reportedCopyCount) {
      reportedCopyCount = copyCount;
      var held = new HeldSegments();
      copies.forEach(part -> part.collectSegments(held));
      segments.setHeldSegments(held);
    }
  }

  private void announceSegments(List<SegmentUsage> segments, Runnable listener) {
    var keyGroups = new BitSet();
    segments.forEach(segment -> keyGroups.set(segment.keyGroup()));
    scheduler.execute(
        () -> announcements.announceSegments(sender.listHolders(keyGroups), segments, listener));
  }

  public LogParts getLogParts() {
    return logParts;
  }

  /** Ends this worker's own backups, when it has left the job. */
  public void stopSending() {
    scheduler.execute(sender::closeStreams);
  }

  /** Also frees the copies that this worker holds. */
  public void close() {
    stopSending();
    scheduler.execute(holder::close);
    scheduler.execute(logParts::closeLink);
    scheduler.execute(() -> announcements.retainPeers(Set.of()));
    releaseDeltasUpTo(CheckpointId.MAX);
  }
}
