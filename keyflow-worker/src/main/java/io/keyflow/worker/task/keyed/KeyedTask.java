package io.keyflow.worker.task.keyed;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.connector.Source;
import io.keyflow.api.graph.StageNode;
import io.keyflow.operators.KeyedOperator;
import io.keyflow.operators.KeyedOperatorFactory;
import io.keyflow.operators.call.CallTimeoutException;
import io.keyflow.operators.held.HeldEvents;
import io.keyflow.operators.view.ViewReader;
import io.keyflow.protocol.control.HeldEvent;
import io.keyflow.protocol.control.HeldEventsRequest;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.manifest.StageWatermark;
import io.keyflow.runtime.Clock;
import io.keyflow.state.CopyLoader;
import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.worker.segment.SegmentStore;
import io.keyflow.worker.shuffle.Barrier;
import io.keyflow.worker.shuffle.ShuffleConfig;
import io.keyflow.worker.table.ReferenceTables;
import io.keyflow.worker.task.FailureSettings;
import io.keyflow.worker.task.HeldEventHandler;
import io.keyflow.worker.task.HeldEventMessages;
import io.keyflow.worker.task.MailboxTask;
import io.keyflow.worker.task.TaskActivity;
import io.keyflow.worker.task.TaskOutput;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Owns the operator of one stage for some key groups. Its thread and its state outlive attempts.
 *
 * <p>Invariant (R1): no input of an attempt is processed until every key group of the task holds
 * that attempt's restore checkpoint.
 */
public final class KeyedTask<O> extends MailboxTask implements HeldEventHandler {
  /** What the tasks of one stage share. */
  public record Definition<O>(
      StageNode<O> stage,
      int stageIndex,
      StageEventTime eventTime,
      KeyedOperatorFactory<O> operators,
      int taskCount,
      ShuffleConfig shuffle,
      FailureSettings failures,
      Duration maxTimerDelay,
      Clock clock,
      Map<String, Source> sources,
      ReferenceTables tables,
      SegmentStore segments,
      LongSupplier segmentNonces,
      Executor blockingExecutor) {}

  /** Each may occupy a core until the process ends. */
  public static final int MAX_ABANDONED_THREAD_COUNT = 4;

  private static final long MAINTENANCE_INTERVAL_NANOS = 2_000_000_000;

  private final Definition<O> definition;
  private volatile KeyedOperator operator;
  private BackupCapture backupCapture;
  private SegmentDriver segmentDriver;
  private volatile ReplayTracker replayTracker;
  private boolean isOperatorReleased;

  /** The predecessor's operator, until this task has taken it over. */
  private volatile @Nullable CompletableFuture<KeyedOperator> inheritedOperator;

  private final KeyedTaskStatistics statistics = new KeyedTaskStatistics();
  private final AppliedOffsets appliedOffsets;
  private final RepeatedCalls repeatedCalls = new RepeatedCalls();
  private final BitSet missingKeyGroups = new BitSet();

  /** All that the operator may have, also after a handoff that has not ended. */
  private final BitSet possibleKeyGroups = new BitSet();

  private @Nullable KeyedHandoff handoff;
  private StageOutput<O> output;
  private @Nullable KeyedTaskPlan plan;
  private @Nullable KeyedEpoch<O> current;
  private @Nullable AttemptSchedules schedules;

  @SuppressWarnings("this-escape") // Only a step starts the I/O that wakes the task up.
  public KeyedTask(Definition<O> definition) {
    this.definition = definition;
    appliedOffsets = new AppliedOffsets(definition.clock(), this::wakeUp);
    output =
        new StageOutput<>(
            definition.stage().name(),
            definition.sources(),
            definition.clock(),
            successor -> output = successor);
    operator =
        definition
            .operators()
            .createOperator(output, getCallGuard(), definition.failures().jobFingerprint());
    backupCapture = new BackupCapture(definition, operator);
    segmentDriver = new SegmentDriver(definition, operator, statistics, this::wakeUp);
    replayTracker = new ReplayTracker(operator);
  }

  public Definition<O> getDefinition() {
    return definition;
  }

  public KeyedTaskStatistics getStatistics() {
    return statistics;
  }

  /** Any thread may call this. */
  public AppliedOffsets getAppliedOffsets() {
    return appliedOffsets;
  }

  public RepeatedCalls getRepeatedCalls() {
    return repeatedCalls;
  }

  public ReplayTracker getReplayTracker() {
    return replayTracker;
  }

  SegmentDriver getSegmentDriver() {
    return segmentDriver;
  }

  /** Returns the schedules of {@code attempt}, and discards any others. */
  AttemptSchedules selectSchedules(AttemptId attempt) {
    if (schedules == null || !schedules.attempt().equals(attempt)) {
      schedules =
          new AttemptSchedules(
              attempt,
              new WatermarkGate(),
              new HeldEventDriver(
                  operator.getHeldEvents(),
                  definition.clock(),
                  requireNonNull(plan)
                      .epoch()
                      .readUpToMillisByStage()
                      .get(definition.stageIndex())));
    }
    return schedules;
  }

  /** Returns whether the task holds so much that input must pause. Any thread may call this. */
  public boolean isAtHeldLimit(long heldBytes) {
    return heldBytes >= definition.failures().maxHeldBytes()
        || getAbandonedThreadCount() >= MAX_ABANDONED_THREAD_COUNT;
  }

  /** Creates a reader for one query thread. Any thread may call this. */
  public ViewReader createViewReader() {
    return operator.createViewReader();
  }

  /** Returns whether the task's thread is blocked while it excludes the readers of a key group. */
  public boolean isBlockedInWrite() {
    return createViewReader().hasOpenWriteSection() && getCallGuard().isThreadBlocked();
  }

  /**
   * Stops the previous job's task of this stage, and continues with its state. This task's own
   * state is freed. {@code onTakenOver} runs on this task's thread.
   */
  public void takeOverState(KeyedTask<?> predecessor, Runnable onTakenOver) {
    var released = new CompletableFuture<KeyedOperator>();
    inheritedOperator = released;
    predecessor.postCommand(() -> released.complete(predecessor.releaseOperator()));
    postCommand(
        released,
        previous -> {
          inheritedOperator = null;
          operator.close();
          operator =
              definition
                  .operators()
                  .takeOver(
                      previous, output, getCallGuard(), definition.failures().jobFingerprint());
          backupCapture = new BackupCapture(definition, operator);
          segmentDriver = new SegmentDriver(definition, operator, statistics, this::wakeUp);
          replayTracker =
              predecessor.replayTracker.createSuccessor(
                  operator, predecessor.statistics.getWatermarkMillis());
          possibleKeyGroups.or(predecessor.possibleKeyGroups);
          statistics.continueFrom(predecessor.statistics);
          onTakenOver.run();
        });
  }

  private KeyedOperator releaseOperator() {
    discardHandoff();
    current = null;
    isOperatorReleased = true;
    stopThread();
    return operator;
  }

  /** Abandons the current attempt and rolls back. */
  public void startAttempt(KeyedTaskPlan newPlan) {
    postCommand(() -> rollBack(newPlan));
  }

  /** Abandons the current attempt and frees all state. */
  public void stopAttempt() {
    postCommand(
        () -> {
          operator.freeRetiredKeyGroups();
          retainKeyGroups(new BitSet());
          current = null;
          plan = null;
          schedules = null;
          replayTracker.clear();
          statistics.resetReadUpTo();
          discardHandoff();
        });
  }

  /** Hands over key groups that the latest attempt lacks. */
  public void adoptKeyGroups(List<DetachedKeyGroup> keyGroups) {
    postCommand(() -> addKeyGroups(keyGroups, false));
  }

  /** Like {@link #adoptKeyGroups}, for key groups that this worker has held as a backup. */
  public void adoptBackups(List<DetachedKeyGroup> keyGroups) {
    postCommand(() -> addKeyGroups(keyGroups, true));
  }

  /**
   * Makes the task change to {@code nextPlan} at the handoff's barrier.
   *
   * @param barrierCheckpointId returns 0 until the handoff's barrier can arrive
   */
  public void prepareHandoff(KeyedTaskPlan nextPlan, LongSupplier barrierCheckpointId) {
    postCommand(
        () ->
            handoff =
                new KeyedHandoff(
                    operator,
                    plan == null ? new BitSet() : plan.keyGroups(),
                    nextPlan,
                    barrierCheckpointId));
  }

  /** Replaces the handoff's barrier on a worker that joins. */
  public void skipHandoffBarrier() {
    postCommand(
        () -> {
          requireNonNull(handoff).skipBarrier();
          continueIfHandedOver();
        });
  }

  /** Hands over incoming key groups, as of the handoff's barrier. */
  public void receiveKeyGroups(List<DetachedKeyGroup> keyGroups, StageWatermark clocks) {
    postCommand(
        () -> {
          requireNonNull(handoff).addKeyGroups(keyGroups, clocks);
          continueIfHandedOver();
        });
  }

  /** Cancels a handoff before its barrier, or frees the retired key groups after its checkpoint. */
  public void endHandoff() {
    postCommand(
        () -> {
          discardHandoff();
          operator.freeRetiredKeyGroups();
        });
  }

  public void completeCheckpoint(CheckpointId checkpointId) {
    postCommand(() -> operator.commit(checkpointId.value()));
  }

  public void completeSnapshot(CheckpointId checkpointId) {
    postCommand(() -> operator.completeSnapshot(checkpointId.value()));
  }

  /**
   * Makes the task update {@link KeyedTaskStatistics#getStateStatistics} and {@link
   * KeyedTaskStatistics#getHeldSummary}.
   */
  public void refreshStatistics() {
    postCommand(
        () -> {
          segmentDriver.measureState();
          if (current != null) {
            segmentDriver.listSegmentsIfDue();
          }
          statistics.setHeldSummary(
              current == null ? HeldEvents.Summary.NONE : operator.getHeldEvents().getSummary());
        });
  }

  /** Measures each key group since the previous call. Empty unless the task is running. */
  public CompletableFuture<Optional<List<KeyGroupLoad>>> sampleLoad() {
    var result = new CompletableFuture<Optional<List<KeyGroupLoad>>>();
    postCommand(() -> result.complete(Optional.ofNullable(current).map(_ -> measureKeyGroups())));
    return result;
  }

  private List<KeyGroupLoad> measureKeyGroups() {
    return requireNonNull(plan).keyGroups().stream()
        .mapToObj(
            keyGroup ->
                new KeyGroupLoad(
                    keyGroup,
                    statistics.takeRecordCount(keyGroup),
                    operator.getStateBytes(keyGroup)))
        .toList();
  }

  @Override
  public boolean canShareThread() {
    return current != null;
  }

  @Override
  protected long processInput() {
    if (current == null) {
      getActivity().setState(TaskActivity.State.IDLE, definition.clock());
      // Between two epochs, the snapshot of the barrier is still being encoded.
      return operator.isSnapshotInProgress() && operator.runMaintenance()
          ? RUN_AGAIN
          : WAIT_FOR_WAKE_UP;
    }
    markBusy(definition.clock().getElapsedNanos());
    KeyedEpoch<O> epoch = current; // A handoff's barrier clears the field.
    long waitNanos = epoch.processInput();
    boolean hasMaintenance = operator.runMaintenance();
    epoch.recordActivity(current != null && waitNanos != RUN_AGAIN);
    return hasMaintenance ? RUN_AGAIN : Math.min(waitNanos, MAINTENANCE_INTERVAL_NANOS);
  }

  BackupCapture.Capture prepareSnapshot(Barrier barrier) {

    KeyedTaskPlan currentPlan = requireNonNull(plan);
    return backupCapture.planCapture(
        barrier,
        currentPlan.epoch().backups(),
        currentPlan.epoch().memoryQuota(),
        currentPlan.keyGroups());
  }

  void afterSnapshot(CheckpointId checkpointId, StageWatermark clocks) {
    if (handoff != null && handoff.isBarrier(checkpointId)) {
      current = null;
      statistics.setReadUpToFrozen(handoff.hasOutgoingKeyGroups());
      handoff.passBarrier(clocks);
      continueIfHandedOver();
    }
  }

  @Override
  public CompletableFuture<Optional<List<HeldEvent>>> submitHeldEventsRequest(
      HeldEventsRequest request) {
    var result = new CompletableFuture<Optional<List<HeldEvent>>>();
    postCommand(
        () ->
            result.complete(
                current == null
                    ? Optional.empty()
                    : Optional.of(
                        HeldEventMessages.handleRequest(
                            operator.getHeldEvents(), request, getAbandonedThreadCount()))));
    return result;
  }

  @Override
  protected void recoverFromAbandonedCall(CallTimeoutException failure) {
    int batchPosition = operator.recoverFromAbandonedCall(failure, getCallGuard());
    requireNonNull(current).continueAfterAbandonedCall(output.getEdges(), batchPosition);
  }

  @Override
  public void onStop() {
    discardHandoff();
    if (inheritedOperator != null) {
      var _ = inheritedOperator.thenAccept(KeyedOperator::close);
    }
    if (!isOperatorReleased) {
      operator.close();
    }
  }

  /** The restored state lacks what earlier stages hold, which the splits' times omit (Q3). */
  private void limitRestoredReadUpTo(List<Long> readUpToMillisByStage) {
    long limitMillis = readUpToMillisByStage.get(definition.stageIndex());
    if (limitMillis < readUpToMillisByStage.getFirst()) {
      statistics.setRestoredLimit(
          definition.clock().convertToElapsedNanos(limitMillis), limitMillis != 0);
    }
  }

  private void rollBack(KeyedTaskPlan newPlan) {
    AttemptId previousAttempt = plan == null ? AttemptId.NONE : plan.epoch().attempt();
    if (plan != null) {
      replayTracker.recordUndoneProgress(
          Math.min(statistics.getReadUpToNanos(), definition.clock().getElapsedNanos()),
          statistics.getWatermarkMillis());
    }
    if (current == null || current.isInputDelayed()) {
      replayTracker.recordLateInput();
    }
    replayTracker.startReplay(newPlan.epoch().splits(), definition.clock().getClusterMillis());
    statistics.resetReadUpTo();
    limitRestoredReadUpTo(newPlan.epoch().readUpToMillisByStage());
    discardHandoff();
    operator.rollBack(newPlan.restoreCheckpointId().value(), newPlan.durableCheckpointId().value());
    retainKeyGroups(newPlan.keyGroups());
    current = null;
    plan = newPlan;
    possibleKeyGroups.or(newPlan.keyGroups());
    missingKeyGroups.clear();
    newPlan.keyGroups().stream()
        .filter(keyGroup -> !operator.hasKeyGroup(keyGroup))
        .forEach(missingKeyGroups::set);
    if (newPlan.startsEmpty()) {
      CopyLoader loader = definition.operators().createCopyLoader();
      missingKeyGroups.stream()
          .forEach(
              keyGroup ->
                  operator.adoptCopy(
                      loader.createCopy(keyGroup), newPlan.restoreCheckpointId().value()));
      missingKeyGroups.clear();
    }
    definition.tables().requireCommittedRows(); // For the views of unchanged keys (K9).
    replayTracker.finishRollback(previousAttempt, newPlan.epoch().attempt());
    newPlan
        .epoch()
        .listener()
        .onRolledBack(definition.stageIndex(), (BitSet) missingKeyGroups.clone());
    startIfRestored(newPlan);
  }

  private void retainKeyGroups(BitSet retained) {
    possibleKeyGroups.stream()
        .filter(keyGroup -> !retained.get(keyGroup))
        .forEach(operator::dropKeyGroup);
    possibleKeyGroups.and(retained);
  }

  private void continueIfHandedOver() {
    if (handoff != null && handoff.isReady()) {
      BitSet previousKeyGroups = plan == null ? new BitSet() : plan.keyGroups();
      plan = handoff.adoptKeyGroups();
      replayTracker.startReplay(plan.epoch().splits(), definition.clock().getClusterMillis());
      backupCapture.recordHandoff(previousKeyGroups, plan.keyGroups());
      handoff = null;
      possibleKeyGroups.or(plan.keyGroups());
      missingKeyGroups.clear();
      startIfRestored(plan);
    }
  }

  private void discardHandoff() {
    if (handoff != null) {
      handoff.close();
      handoff = null;
    }
  }

  private void addKeyGroups(List<DetachedKeyGroup> keyGroups, boolean areBackups) {
    for (DetachedKeyGroup keyGroup : keyGroups) {
      adoptKeyGroup(keyGroup, areBackups);
    }
  }

  private void adoptKeyGroup(DetachedKeyGroup keyGroup, boolean isBackup) {
    if (plan == null || !missingKeyGroups.get(keyGroup.getKeyGroup())) {
      throw new IllegalStateException(
          "Stage '%s' did not ask for key group %d"
              .formatted(definition.stage().name(), keyGroup.getKeyGroup()));
    }
    missingKeyGroups.clear(keyGroup.getKeyGroup());
    if (isBackup) {
      operator.adoptCopy(keyGroup, plan.restoreCheckpointId().value());
    } else {
      operator.adoptKeyGroup(keyGroup);
    }
    startIfRestored(plan);
  }

  private void startIfRestored(KeyedTaskPlan currentPlan) {
    if (missingKeyGroups.isEmpty()) {
      output.connectEdges(
          new TaskOutput<>(
              definition.stage().outputs(),
              currentPlan.channelsByStage(),
              currentPlan.epoch().outputQuota()),
          currentPlan.epoch().splits());
      repeatedCalls.startEpoch(currentPlan);
      current = new KeyedEpoch<>(this, operator, output.getEdges(), currentPlan);
      currentPlan.epoch().listener().onRestored();
    }
  }
}
