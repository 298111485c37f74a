package io.keyflow.worker.dataflow;

import static java.util.Objects.requireNonNull;

import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.assignment.Move;
import io.keyflow.protocol.backup.PlannedPromotion;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.AttemptFailure;
import io.keyflow.protocol.control.BackupTarget;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.id.OwnershipEpoch;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.manifest.StageWatermark;
import io.keyflow.worker.backup.HandoffStreams;
import io.keyflow.worker.backup.PromotedCopies;
import io.keyflow.worker.shuffle.SavePlan;
import io.keyflow.worker.task.TaskSnapshot;
import io.keyflow.worker.task.keyed.KeyedTask;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Carries out a {@link Handoff}. The next epoch gets a whole new set of channels beside the present
 * ones, and each task changes to them at the barrier, which is the last element of the old ones. So
 * the routes and relays of a channel never change (H1).
 *
 * <p>A worker that leaves runs the next epoch alone, without key groups or splits. It thereby takes
 * part in checkpoints until one has its output.
 *
 * <p>Thread ownership: the control thread.
 */
final class HandoffRun implements Handoff {
  /** The dataflow in which the handoff runs. */
  interface Host {
    /** Creates an epoch's channels and connects them to the other workers. */
    DataflowEpoch createEpoch(
        DataflowPlan plan,
        boolean readsResubmissions,
        DataflowListener listener,
        Runnable onConnected);

    HandoffStreams startStreams(
        OwnershipEpoch epoch, List<Move> moves, HandoffStreams.Listener listener);

    /** Sends the last barrier of the present epoch, if any, and makes {@code next} the present. */
    void enterEpoch(DataflowEpoch next, CheckpointId checkpointId, SavePlan savePlan);

    /** Removes an epoch's channels. {@code isLeaving} also ends the worker's part in the job. */
    void removeEpoch(DataflowEpoch epoch, boolean isLeaving);
  }

  /** The results that the two reports to the listener wait for. Each pair arrives in any order. */
  private enum Condition {
    SEEDED,
    CONNECTED,
    SOURCES_CONTINUED,
    STAGES_CONTINUED
  }

  private final Host host;
  private final Tasks tasks;
  private final Executor controlExecutor;
  private final DataflowListener attemptListener;
  private final Listener listener;
  private final DataflowEpoch next;
  private final HandoffStreams streams;
  private final WorkerAssignment share;
  private final boolean isLeaving;

  /** This worker's positions at the barrier, those that it has received, and new splits. */
  private final InputPosition.Builder input;

  private final InputPosition.Builder barrierInput = InputPosition.newBuilder();
  private final Map<Integer, StageWatermark> barrierClocksByStage = new TreeMap<>();
  private final List<BackupTarget> inheritedBackups = new ArrayList<>();
  private final Set<Condition> conditions = EnumSet.noneOf(Condition.class);

  /** Cleared by {@link #close}: the next epoch's listener would keep all earlier ones reachable. */
  private @Nullable DataflowEpoch previous;

  private volatile CheckpointId barrierCheckpointId = CheckpointId.INITIAL;
  private int missingLocalInputCount;
  private int missingSnapshotCount;
  private long missingRemoteInputCount;
  private boolean isClosed;

  /**
   * Starts to copy and to connect.
   *
   * @param plan the next epoch; its input has the splits that nobody has read yet
   * @param previous null for a worker that joins
   */
  HandoffRun(
      Host host,
      Tasks tasks,
      Executor controlExecutor,
      long incarnation,
      Assignment previousAssignment,
      @Nullable DataflowEpoch previous,
      DataflowPlan plan,
      DataflowListener attemptListener,
      Listener listener) {
    this.host = host;
    this.tasks = tasks;
    this.controlExecutor = controlExecutor;
    this.attemptListener = attemptListener;
    this.listener = listener;
    this.previous = previous;
    int workerIndex = plan.findWorkerIndex(incarnation);
    isLeaving = workerIndex < 0;
    share =
        isLeaving
            ? WorkerAssignment.newBuilder()
                .setWorker(WorkerDescriptor.newBuilder().setIncarnation(incarnation))
                .build()
            : plan.assignment().getWorkers(workerIndex);
    input = plan.input().toBuilder();
    List<Move> moves = Move.listMoves(previousAssignment, plan.assignment());
    missingRemoteInputCount =
        moves.stream()
            .filter(move -> move.receiver().getIncarnation() == incarnation)
            .filter(Move::hasInput)
            .count();
    next =
        host.createEpoch(
            isLeaving
                ? plan.withAssignment(Assignment.newBuilder().addWorkers(share).build())
                : plan,
            workerIndex == 0,
            new NextEpochListener(),
            () -> runIfOpen(() -> reportIfPrepared(Condition.CONNECTED)));
    streams = host.startStreams(plan.epoch(), moves, new StreamListener());
    next.launcher()
        .planStages(
            (task, taskPlan) -> task.prepareHandoff(taskPlan, () -> barrierCheckpointId.value()));
  }

  @Override
  public long getCopiedCount() {
    return streams.getCopiedCount();
  }

  @Override
  public void sendBarrier(CheckpointId checkpointId, SavePlan savePlan) {
    // No keyed task can get the barrier before this worker's own sources have sent it.
    barrierCheckpointId = checkpointId;
    if (previous == null) {
      tasks.listKeyedTasks().forEach(KeyedTask::skipHandoffBarrier);
    } else {
      missingLocalInputCount =
          tasks.listSourceTasks().size() + (previous.readsResubmissions() ? 1 : 0);
      missingSnapshotCount = missingLocalInputCount + tasks.listKeyedTasks().size();
      previous.tracker().setSnapshotObserver(this::addSnapshot);
    }
    host.enterEpoch(next, checkpointId, savePlan);
    continueSourcesIfReady();
  }

  @Override
  public void releaseKeyGroups() {
    streams.sendRelease();
    tasks.listKeyedTasks().forEach(task -> task.getStatistics().setReadUpToFrozen(false));
  }

  @Override
  public void close() {
    if (isClosed) {
      return;
    }
    abandon();
    tasks.listKeyedTasks().forEach(KeyedTask::endHandoff);
    if (!hasSentBarrier()) {
      host.removeEpoch(next, previous == null);
      return;
    }
    if (previous != null) {
      host.removeEpoch(previous, false);
      previous = null;
    }
    if (isLeaving) {
      host.removeEpoch(next, true);
    }
  }

  /** Ends the streams and the reports. What the tasks hold, their next plan replaces. */
  void abandon() {
    isClosed = true;
    tasks.getTables().endHandoff();
    streams.close();
    if (!hasSentBarrier()) {
      next.tracker().ignoreProgress();
    } else if (previous != null) {
      previous.tracker().ignoreProgress();
    }
  }

  private boolean hasSentBarrier() {
    return barrierCheckpointId.isAfter(CheckpointId.INITIAL);
  }

  private void reportIfPrepared(Condition condition) {
    conditions.add(condition);
    if (conditions.contains(Condition.SEEDED) && conditions.contains(Condition.CONNECTED)) {
      Optional<String> tableFailure = tasks.getTables().findLocalFailure();
      if (previous == null && tableFailure.isPresent()) {
        // Its tasks would stop the input of the whole job (K9).
        listener.onFailure(share.getWorker().getIncarnation(), tableFailure.get());
      } else {
        listener.onCopied();
      }
    }
  }

  private void addSnapshot(TaskSnapshot snapshot) {
    if (isClosed || !snapshot.barrier().checkpointId().equals(barrierCheckpointId)) {
      return;
    }
    switch (snapshot) {
      case TaskSnapshot.OfSource source -> barrierInput.addAllSplits(source.splits());
      case TaskSnapshot.OfResubmission resubmission ->
          barrierInput.setResubmission(resubmission.position());
      case TaskSnapshot.OfStage stage ->
          barrierClocksByStage.merge(
              stage.stageIndex(), stage.clocks(), SnapshotCollector::selectLaterClocks);
    }
    if (!(snapshot instanceof TaskSnapshot.OfStage) && --missingLocalInputCount == 0) {
      input.mergeFrom(barrierInput.build());
      continueSourcesIfReady();
    }
    if (--missingSnapshotCount == 0) {
      long lagMillis =
          tasks.listKeyedTasks().stream()
              .mapToLong(task -> listener.computeLagMillis(task.getStatistics().getReadUpToNanos()))
              .max()
              .orElse(0);
      barrierInput
          .addAllWatermarks(barrierClocksByStage.values())
          .getWatermarksBuilderList()
          .forEach(clocks -> clocks.getSnapshotTimesBuilder().setSenderLagMillis(lagMillis));
      streams.sendPromotions(
          barrierInput.build(),
          tasks.getTables().startHandoff(KeyGroupSets.decode(share.getKeyGroups())));
    }
  }

  private void adoptPromotion(PromotedCopies copies, PlannedPromotion promotion) {
    if (isClosed) {
      copies.close();
      return;
    }
    inheritedBackups.addAll(promotion.getBackupsList());
    tasks.getTables().requireVersions(promotion.getTableVersions());
    for (int stageIndex = 0; stageIndex < tasks.stages().size(); stageIndex++) {
      StageWatermark clocks = promotion.getClocks(stageIndex);
      if (clocks.getSnapshotTimes().hasSenderLagMillis()) {
        listener.onSenderLag(clocks.getSnapshotTimes().getSenderLagMillis());
      }
      tasks.distributeKeyGroups(
          stageIndex,
          copies.keyGroupsByStage().get(stageIndex),
          (task, keyGroups) -> task.receiveKeyGroups(keyGroups, clocks));
    }
    if (promotion.getInput().getSplitsCount() > 0 || promotion.getInput().hasResubmission()) {
      input.mergeFrom(promotion.getInput());
      missingRemoteInputCount--;
      continueSourcesIfReady();
    }
  }

  /** Until then the sources send no progress, which holds back the watermarks (H1). */
  private void continueSourcesIfReady() {
    if (!hasSentBarrier() || missingLocalInputCount > 0 || missingRemoteInputCount > 0) {
      return;
    }
    Map<SplitId, SplitPosition> positions =
        input.getSplitsList().stream()
            .collect(Collectors.toMap(SplitPosition::getId, Function.identity()));
    input.clearSplits();
    share.getSplitsList().forEach(split -> input.addSplits(requireNonNull(positions.get(split))));
    next.launcher().launchSources(input.build());
    reportIfTransferred(Condition.SOURCES_CONTINUED);
  }

  private void reportIfTransferred(Condition condition) {
    conditions.add(condition);
    if (conditions.contains(Condition.SOURCES_CONTINUED)
        && conditions.contains(Condition.STAGES_CONTINUED)
        && !isClosed) {
      streams.inheritBackups(barrierCheckpointId, List.copyOf(inheritedBackups));
      if (previous != null) {
        // This worker has had all that the old channels carry, and their peers may now close them.
        previous.tracker().ignoreProgress();
      }
      listener.onTransferred();
    }
  }

  private void runIfOpen(Runnable action) {
    controlExecutor.execute(
        () -> {
          if (!isClosed) {
            action.run();
          }
        });
  }

  private final class StreamListener implements HandoffStreams.Listener {
    @Override
    public void onSeeded() {
      runIfOpen(() -> reportIfPrepared(Condition.SEEDED));
    }

    @Override
    public void onPromoted(PromotedCopies copies, PlannedPromotion promotion) {
      controlExecutor.execute(() -> adoptPromotion(copies, promotion));
    }

    @Override
    public void onReleased(BitSet keyGroups) {
      runIfOpen(() -> listener.onReleased(keyGroups));
    }

    @Override
    public void onFailure(long peerIncarnation, String cause) {
      runIfOpen(() -> listener.onFailure(peerIncarnation, cause));
    }
  }

  /** Stays the next epoch's listener after the handoff has ended. */
  private final class NextEpochListener implements DataflowListener {
    @Override
    public void onRolledBack(AttemptId attempt, List<BitSet> missingKeyGroups) {}

    @Override
    public void onRestored(AttemptId attempt) {
      reportIfTransferred(Condition.STAGES_CONTINUED);
    }

    @Override
    public void onSourcesPositioned(AttemptId attempt) {}

    @Override
    public void onCaughtUp(AttemptId attempt) {}

    @Override
    public void onSnapshot(WorkerSnapshot snapshot) {
      // The clocks of a worker that runs alone say nothing about the job.
      boolean isAlone = isLeaving && snapshot.checkpointId().isAfter(barrierCheckpointId);
      attemptListener.onSnapshot(isAlone ? snapshot.withoutInput() : snapshot);
    }

    @Override
    public void onFailure(AttemptId attempt, AttemptFailure failure) {
      if (!hasSentBarrier()) {
        listener.onFailure(failure.getPeerIncarnation(), failure.getMessage());
      } else {
        attemptListener.onFailure(attempt, failure);
      }
    }
  }
}
