package io.keyflow.worker.task.keyed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.keyflow.api.graph.AsyncMapping;
import io.keyflow.api.graph.StageInput;
import io.keyflow.operators.KeyedOperator;
import io.keyflow.operators.async.AsyncCalls;
import io.keyflow.operators.held.HeldEvents;
import io.keyflow.operators.record.RecordLayout;
import io.keyflow.protocol.control.AttemptFailure;
import io.keyflow.protocol.manifest.StageWatermark;
import io.keyflow.runtime.Clock;
import io.keyflow.runtime.Tasklet;
import io.keyflow.state.cold.SegmentUsage;
import io.keyflow.worker.memory.MemoryQuota;
import io.keyflow.worker.shuffle.Barrier;
import io.keyflow.worker.shuffle.ChannelReader;
import io.keyflow.worker.shuffle.PauseRequest;
import io.keyflow.worker.shuffle.Progress;
import io.keyflow.worker.shuffle.RecordBatch;
import io.keyflow.worker.shuffle.Watermark;
import io.keyflow.worker.table.ReferenceTables;
import io.keyflow.worker.task.OutputQuota;
import io.keyflow.worker.task.TaskActivity;
import io.keyflow.worker.task.TaskEpoch;
import io.keyflow.worker.task.TaskOutput;
import io.keyflow.worker.task.TaskSnapshot;
import io.keyflow.worker.task.index.IndexDriver;
import io.keyflow.worker.task.source.SplitLag;
import java.util.List;

/**
 * One ownership epoch of a keyed task that has its key groups: it feeds the aligned input to the
 * operator, and forwards output, barriers and progress.
 *
 * <p>Invariant: a watermark is forwarded only after the output of every timer at or below it, and
 * of every event that was held while it was lower.
 *
 * <p>Thread ownership: the keyed task's thread.
 */
final class KeyedEpoch<O> {
  /**
   * The expected duration of the records of one step, so that slow functions do not delay commands.
   */
  private static final double STEP_NANOS = 5e6;

  private static final int MAX_STEP_BYTES = 128 << 10;

  /** A step's calls start at this size and double, so it ends early if records have become slow. */
  private static final int FIRST_CALL_BYTES = 2 << 10;

  /** Processing time can jump, so a wait for a processing-time timer is limited. */
  private static final long MAX_TIMER_WAIT_MILLIS = 1000;

  /** A recovery's lag drops by over 500 ms when its last split is confirmed; see CatchUpTracker. */
  private static final long MIN_REPORTED_LAG_DROP_NANOS = 400_000_000;

  private final KeyedTask<O> task;
  private final KeyedTask.Definition<O> definition;
  private final Clock clock;
  private final KeyedOperator operator;
  private final KeyedTaskStatistics statistics;
  private final TaskEpoch epoch;
  private final ChannelReader input;
  private final HeldEvents heldEvents;
  private final HeldEventDriver heldEventDriver;
  private final AsyncCalls asyncCalls;
  private final StageClocks clocks;
  private final TimerGate timerGate;
  private final MemoryQuota.Account memoryAccount;
  private final WatermarkGate watermarkGate;
  private final ColdKeyLoader coldKeyLoader;
  private final SegmentDriver segmentDriver;
  private final TimerDriver timerDriver;
  private final TimerWaits timerWaits;
  private final ReplayTracker replayTracker;
  private final IndexDriver indexDriver;
  private final OffsetRelay offsetRelay;
  private final boolean followsStage;
  private final UnfinishedWork unfinishedWork;
  private final RepeatedCalls repeatedCalls;
  private final InputDelay inputDelay = new InputDelay();
  private Watermark inputWatermark = Progress.INITIAL.eventTime();
  private boolean isOutputIdle;
  private boolean isOutputAwaitingCalls;
  private long readUpToNanos = Progress.UNKNOWN_TIME;
  private boolean isProgressPending = true;
  private boolean isInputCaughtUp;
  private boolean isInputReplayed;
  private boolean isCaughtUp;
  private boolean hasOverrunMemory;

  private long forwardedDueMillis = Progress.UNKNOWN_TIME;
  private long forwardedWatermarkMillis = Long.MIN_VALUE;
  private long forwardedTimerLimitMillis = Watermark.NO_TIMER_LIMIT;
  private long forwardedEndMillis = Watermark.NOT_ENDED;
  private TaskOutput<O> output;

  KeyedEpoch(KeyedTask<O> task, KeyedOperator operator, TaskOutput<O> output, KeyedTaskPlan plan) {
    this.task = task;
    this.definition = task.getDefinition();
    this.clock = definition.clock();
    this.operator = operator;
    this.statistics = task.getStatistics();
    this.epoch = plan.epoch();
    this.input = plan.input();
    this.output = output;
    followsStage =
        definition.stage().servedIndex() != null
            || definition.stage().inputs().stream()
                .map(StageInput::origins)
                .anyMatch(origins -> !origins.sourceNames().containsAll(origins.nodeNames()));
    if (epoch.isRecovery()) {
      definition.tables().requireCommittedRows();
    }
    heldEvents = operator.getHeldEvents();
    AttemptSchedules schedules = task.selectSchedules(epoch.attempt());
    coldKeyLoader = new ColdKeyLoader(task, operator, input);
    operator.setColdKeyListener(coldKeyLoader::awaitKey);
    segmentDriver = task.getSegmentDriver();
    timerDriver = new TimerDriver(operator, coldKeyLoader, clock);
    heldEventDriver = schedules.heldEventDriver();
    watermarkGate = schedules.watermarkGate();
    timerGate = new TimerGate();
    clocks = new StageClocks(definition, operator, plan, timerGate);
    replayTracker = task.getReplayTracker();
    offsetRelay = new OffsetRelay(plan, task.getAppliedOffsets(), heldEvents, clock);
    unfinishedWork = new UnfinishedWork(definition, operator, plan);
    repeatedCalls = task.getRepeatedCalls();
    indexDriver = new IndexDriver(operator.getIndexes(), plan.clocks(), plan.keyGroups(), clock);
    if (epoch.isRecovery()) {
      heldEvents.retryExceptions();
    }
    asyncCalls = heldEvents.getAsyncCalls();
    asyncCalls.setHost(
        new AsyncCalls.Host(
            definition.taskCount(), task::wakeUp, definition.blockingExecutor(), plan.isWarmUp()));
    asyncCalls.setInputDueMillis(Progress.UNKNOWN_TIME);
    if (epoch.isRecovery()
        && plan.clocks().hasJobTimeMillis()
        && !plan.clocks().hasSnapshotTimes()) {
      // Release 0.2.0 did not record what this stage holds, so later stages learn their lag only
      // from it.
      readUpToNanos = heldEventDriver.getInitialReadUpToNanos();
    }
    timerWaits = new TimerWaits(definition.stage().name(), definition.maxTimerDelay());
    statistics.setTimerWaits(timerWaits);
    statistics.setIndexWait(null);
    segmentDriver.startEpoch(epoch.offloadPolicy());
    this.memoryAccount = epoch.memoryQuota().openAccount(statistics.getStateStatistics());

    statistics.setWatermarkMillis(clocks.getEventTimeMillis());
  }

  /** Fires due timers or handles one element, and returns the result of {@link Tasklet#runStep}. */
  long processInput() {
    input.adaptWindow(
        definition
            .shuffle()
            .computeWindowBytes(
                epoch
                    .memoryQuota()
                    .limitRate(
                        statistics.getBytesPerNano() * definition.taskCount(),
                        definition.shuffle().bufferTime()),
                definition.taskCount()),
        clock.getElapsedNanos());
    inputDelay.recordStep(input.peekElement() != null, clock.getElapsedNanos());
    coldKeyLoader.applyRecords();
    input.setOffsetsRequested(offsetRelay.isRequestedByReader() || output.areOffsetsRequested());
    boolean hasIndexWork = indexDriver.isPrimary() && runIndexWork();
    long waitNanos = Math.min(runOperator(), coldKeyLoader.finishStep());
    output.flush();
    // Offloads do not compete with the replay that queries wait for, unless it needs their memory.
    boolean mayOffload =
        isInputCaughtUp
            || epoch.memoryQuota().isExhausted(false)
            || epoch.offloadPolicy().isInputTooFast();
    waitNanos = Math.min(waitNanos, segmentDriver.runStep(mayOffload));
    return hasIndexWork ? Tasklet.RUN_AGAIN : waitNanos;
  }

  /** Follows each step. {@code isWaiting} tells whether the next one waits for a wake-up. */
  void recordActivity(boolean isWaiting) {
    TaskActivity.State state = TaskActivity.State.IDLE;
    if (isWaiting && isFull()) {
      state = TaskActivity.State.BACKPRESSURED;
    } else if (isWaiting
        && (input.peekElement() instanceof RecordBatch || asyncCalls.isSaturated())) {
      state = TaskActivity.State.BUSY;
    }
    task.getActivity().setState(state, clock);
    task.getActivity().addOutputRecords(output.takeWrittenRecordCount());
  }

  /** A fill adds state, so it pauses with the sources. A sweep frees state, and never pauses. */
  private boolean runIndexWork() {
    int unfilledIndexes = indexDriver.getUnfilledIndexes();
    boolean hasMoreWork = indexDriver.runSweepSlice();
    if (unfilledIndexes != 0
        && !hasOverrunMemory
        && !checkMemory()
        && !epoch.offloadPolicy().isInputTooFast()
        && !output.getPauseRequest().includesRequest(PauseRequest.SOURCES)) {
      hasMoreWork |= indexDriver.runFillSlice();
      statistics.setIndexWait(indexDriver.findWaitCondition());
    }
    isProgressPending |= indexDriver.getUnfilledIndexes() != unfilledIndexes;
    return hasMoreWork;
  }

  /**
   * Skips the record of an abandoned call, which ends at {@code batchPosition} unless that is -1.
   */
  void continueAfterAbandonedCall(TaskOutput<O> newOutput, int batchPosition) {
    output = newOutput;
    if (batchPosition >= 0) {
      input.consumeUpTo(batchPosition);
    }
  }

  /** See {@link InputDelay}. */
  boolean isInputDelayed() {
    return inputDelay.isDelayed(input.peekElement() != null, clock.getElapsedNanos());
  }

  private boolean isFull() {
    return !output.hasCredit();
  }

  private long runOperator() {
    boolean isAwaitingOffload = segmentDriver.updateInputPause();
    boolean isMemoryFull = checkMemory() || isAwaitingOffload;
    clocks.advanceToPresent(isMemoryFull && epoch.memoryQuota().isStateFull());
    if (hasOverrunMemory) {
      return Tasklet.WAIT_FOR_WAKE_UP;
    }
    PauseRequest pauseRequest = output.getPauseRequest();
    boolean areTimersPaused = pauseRequest.includesRequest(PauseRequest.TIMERS);
    // A recovery must replay its input before it serves, so the limit does not apply until then.
    boolean isAtHeldLimit = isCaughtUp && task.isAtHeldLimit(heldEvents.getCountedBytes());
    input.setPauseRequest(
        pauseRequest
            .mergeWith(isAtHeldLimit ? PauseRequest.TIMERS : PauseRequest.NONE)
            .mergeWith(isAwaitingOffload ? PauseRequest.SOURCES : selectMemoryPause(isMemoryFull)));
    boolean areTablesCurrent = definition.tables().areCurrent();
    boolean areRetriesPaused = pauseRequest.includesRequest(PauseRequest.RETRIES);
    asyncCalls.setPaused(pauseRequest.includesRequest(PauseRequest.SOURCES));
    if (!areRetriesPaused && areTablesCurrent) {
      heldEventDriver.applyDueItems(task.getAbandonedThreadCount());
    }
    if (!areTimersPaused && areTablesCurrent) {
      if (!timerDriver.fireDueTimers(input.peekElement() != null)) {
        return isFull() ? Tasklet.WAIT_FOR_WAKE_UP : Tasklet.RUN_AGAIN;
      }
    }
    timerWaits.recordInputWait(clocks.isTimerWaitingForInput(), clock.getElapsedNanos());
    forwardProgress();
    switch (input.peekElement()) {
      case null -> {
        if (!areTablesCurrent) {
          return ReferenceTables.RETRY_NANOS;
        }
        return areTimersPaused || isMemoryFull
            ? OutputQuota.RETRY_NANOS
            : Math.min(
                computeTimerWaitNanos(),
                isFull() ? Tasklet.WAIT_FOR_WAKE_UP : heldEventDriver.computeWaitNanos());
      }
      case RecordBatch batch when !areTablesCurrent || !definition.tables().hasRowsOf(batch) -> {
        return ReferenceTables.RETRY_NANOS;
      }
      case RecordBatch _ when isFull() -> {
        return Tasklet.WAIT_FOR_WAKE_UP;
      }
      case RecordBatch _ when !areRetriesPaused && heldEvents.hasDeferredKeys() -> {
        return Tasklet.RUN_AGAIN; // More input could keep those keys held indefinitely.
      }
      case RecordBatch _ -> {
        if (!processBatches()) {
          return isMemoryFull
              ? OutputQuota.RETRY_NANOS
              : Math.min(computeTimerWaitNanos(), heldEventDriver.computeWaitNanos());
        }
      }
      case Barrier barrier -> takeSnapshot(barrier);
      case Progress progress -> applyProgress(progress);
    }
    return Tasklet.RUN_AGAIN;
  }

  /** A replay, and calls that remove pending events, may use the reserve beyond the limit (L9). */
  private PauseRequest selectMemoryPause(boolean isMemoryFull) {
    if (isMemoryFull) {
      return isInputCaughtUp && epoch.memoryQuota().hasRoomForResults()
          ? PauseRequest.NEW_INPUT
          : PauseRequest.SOURCES;
    }
    return !isInputCaughtUp && epoch.memoryQuota().isExhausted(false)
        ? PauseRequest.NEW_INPUT
        : PauseRequest.NONE;
  }

  /** Updates this task's part of the memory quota, and returns whether the quota is exhausted. */
  private boolean checkMemory() {
    if (memoryAccount.isMeasurementDue()) {
      segmentDriver.measureState();
    }
    memoryAccount.setStatistics(statistics.getStateStatistics());
    memoryAccount.setHeldBytes(heldEvents.getCountedBytes());
    if (!hasOverrunMemory && memoryAccount.isOverrun()) {
      hasOverrunMemory = true;
      epoch
          .listener()
          .onFailure(
              AttemptFailure.newBuilder()
                  .setKind(AttemptFailure.Kind.KIND_OUT_OF_MEMORY)
                  .setMessage(
                      "The records in flight add more state than fits in memory. The next attempt keeps fewer in flight")
                  .build());
    }
    return epoch.memoryQuota().isExhausted(!isInputCaughtUp);
  }

  private long computeTimerWaitNanos() {
    long timerMillis = operator.getNextProcessingTimerMillis();
    if (timerMillis == Long.MAX_VALUE || timerDriver.isAwaitingKey()) {
      return Tasklet.WAIT_FOR_WAKE_UP;
    }
    return MILLISECONDS.toNanos(
        clocks.isTimerWaitingForInput()
            ? MAX_TIMER_WAIT_MILLIS
            : Math.clamp(timerMillis - clocks.getProcessingMillis(), 1, MAX_TIMER_WAIT_MILLIS));
  }

  /**
   * Processes several small batches in one step. With one each, they would queue up while the
   * maintenance between steps is writing a snapshot. Returns false if the next record's key is
   * being loaded.
   */
  private boolean processBatches() {
    long stopCount = coldKeyLoader.getStopCount();
    double remainingBytes = Math.min(MAX_STEP_BYTES, statistics.getBytesPerNano() * STEP_NANOS);
    long endProcessingNanos = statistics.getProcessingNanos() + (long) STEP_NANOS;
    int callBytes = FIRST_CALL_BYTES;
    while (remainingBytes > 0
        && coldKeyLoader.getStopCount() == stopCount
        && statistics.getProcessingNanos() < endProcessingNanos
        && !isFull()
        && input.peekElement() instanceof RecordBatch batch
        && definition.tables().hasRowsOf(batch)) {
      int processedBytes = processRecords(batch, Math.min(callBytes, remainingBytes));
      remainingBytes -= processedBytes;
      callBytes += processedBytes;
    }
    return coldKeyLoader.getStopCount() == stopCount;
  }

  /** Processes records until {@code stepBytes} is exceeded, and returns their size. */
  private int processRecords(RecordBatch batch, double stepBytes) {
    byte[] records = batch.getArray();
    int start = input.getPosition();
    int end = batch.getSizeBytes();

    if (end - start > stepBytes) {
      end = start;
      while (end - start <= stepBytes) {
        end += RecordLayout.getRecordSize(records, end);
      }
    }
    long startNanos = clock.getElapsedNanos();
    long previousSinkBytes = output.sumSinkBytes();
    int processedEnd = operator.processBatch(records, start, end);
    memoryAccount.addInputBytes(processedEnd - start);
    statistics.addRecords(records, start, processedEnd, clock.getElapsedNanos() - startNanos);
    statistics.addOutputBytes(output.sumSinkBytes() - previousSinkBytes);
    input.consumeUpTo(processedEnd);
    return processedEnd - start;
  }

  private void takeSnapshot(Barrier barrier) {

    input.consumeElement();
    long startNanos = clock.getElapsedNanos();
    Barrier forwarded = clocks.recordBarrier(barrier);
    recordBarrierLag(barrier, epoch.jobClock().convertToJobMillis(startNanos));
    var outputs = output.writeBarrier(forwarded);
    StageWatermark barrierClocks =
        repeatedCalls.recordWait(
            unfinishedWork.recordFinishedTime(indexDriver.recordFills(clocks.getSavedClocks())));
    BackupCapture.Capture capture = task.prepareSnapshot(barrier);
    List<SegmentUsage> segments =
        capture.request().isUploaded() || capture.request().isStored()
            ? operator.getColdKeys().listSegments()
            : List.of();
    operator.startSnapshot(
        capture.request(),
        snapshot -> {
          capture.changesReceiver().accept(snapshot.changes());
          long durationNanos = clock.getElapsedNanos() - startNanos;
          epoch
              .listener()
              .onSnapshot(
                  new TaskSnapshot.OfStage(
                      barrier,
                      outputs,
                      definition.stageIndex(),
                      snapshot.stored(),
                      snapshot.logged(),
                      segments,
                      barrierClocks,
                      durationNanos));
        });
    clocks.applySourceTime();
    replayTracker.recordSourceTime(barrierClocks.getSourceTimeMillis());
    task.afterSnapshot(barrier.checkpointId(), barrierClocks);
  }

  /**
   * A recovery does not wait for held keys, which hold back the source time of later stages. There,
   * only the barrier's own delay counts, once the input from before the epoch has arrived. The
   * replay marker cannot tell that, because it follows the timers that wait for a held key.
   */
  private void recordBarrierLag(Barrier barrier, long jobMillis) {
    if (asyncCalls.hasMarkedEvents()) {
      return;
    }
    if (!followsStage && barrier.sourceTimeMillis() != Long.MIN_VALUE) {
      // Source time trails the time up to which the input has been read by the validity of an end.
      statistics.setBarrierLagMillis(
          jobMillis - barrier.sourceTimeMillis() - SplitLag.END_VALIDITY_NANOS / 1_000_000);
    } else if (followsStage
        && timerGate.isInputConfirmed()
        && barrier.jobTimeMillis() != Long.MIN_VALUE) {
      statistics.setBarrierLagMillis(jobMillis - barrier.jobTimeMillis());
    }
  }

  private void applyProgress(Progress progress) {

    input.consumeElement();
    if (progress.isCaughtUp() && !isInputCaughtUp) {
      memoryAccount.finishReplay();
    }
    isInputCaughtUp = progress.isCaughtUp();
    indexDriver.applyProgress(progress);
    offsetRelay.applyOffsets(progress.offsets());
    boolean hasLagDropped =
        readUpToNanos != Progress.NO_INPUT
            && progress.readUpToNanos() > readUpToNanos + MIN_REPORTED_LAG_DROP_NANOS;
    readUpToNanos = progress.readUpToNanos();
    statistics.advanceReadUpTo(readUpToNanos);
    if (hasLagDropped) {
      epoch.listener().onLagDropped();
    }
    heldEventDriver.setReadUpToNanos(
        readUpToNanos,
        definition.stage().timerFunction() instanceof AsyncMapping
            && progress.dueMillis() == Progress.UNKNOWN_TIME);
    isProgressPending = true;
    timerWaits.recordWatermark(progress.eventTime().applyFirstJumps(), clock.getElapsedNanos());
    inputWatermark =
        definition
            .eventTime()
            .limitIdleAdvance(progress.eventTime().applyTimerLimit(), clock)
            .applyFirstJumps();
    clocks.advanceEventTime(watermarkGate.admitWatermark(inputWatermark, clock.getElapsedNanos()));
    clocks.applyInputEnd(inputWatermark.endMillis());
    if (progress.isReplayed()) {
      // An earlier attempt has admitted this watermark, and its input has been applied again.
      clocks.advanceEventTime(
          Math.min(inputWatermark.millis(), replayTracker.getMaxWatermarkMillis()));
    }
    statistics.setWatermarkMillis(clocks.getEventTimeMillis());
    timerGate.advanceInput(progress.dueMillis(), clocks.getProcessingMillis());
    asyncCalls.setInputDueMillis(progress.dueMillis());
    repeatedCalls.applyProgress(progress, asyncCalls);
    replayTracker.limitWatermark(inputWatermark.millis());
    if (progress.isReplayed() && !isInputReplayed) {
      isInputReplayed = true;
      asyncCalls.markPendingEvents(); // An earlier attempt may have emitted their results (R4).
      replayTracker.recordMarker(clocks.getDueEventMillis());
      replayTracker.awaitWatermark(inputWatermark.millis());
      epoch.listener().onReplayMarker();
    }
  }

  private void forwardProgress() {
    boolean hasCaughtUp = isInputCaughtUp && !heldEvents.hasDeferredKeys();
    if (hasCaughtUp && !asyncCalls.hasMarkedEvents() && replayTracker.tryFinishReplay(clocks)) {
      isProgressPending = true;
      epoch.listener().onLagDropped();
    }
    isProgressPending |= offsetRelay.updateOutputOffsets();
    isProgressPending |=
        unfinishedWork.recordInput(
            heldEventDriver.limitReadUpToNanos(readUpToNanos),
            offsetRelay.getOutputOffsets(),
            clocks.getDueEventMillis(),
            clocks.getDueMillis());
    boolean awaitsCalls = repeatedCalls.checkOutput(asyncCalls);
    isProgressPending |= awaitsCalls != isOutputAwaitingCalls;
    isOutputAwaitingCalls = awaitsCalls;
    long watermarkMillis = getOutputWatermarkMillis();
    // Tasks resume one by one. The next stage's WatermarkGate waits for those that still seem idle.
    boolean isIdle =
        definition.eventTime().forwardsIdleness()
            && inputWatermark.isIdle()
            && watermarkMillis >= inputWatermark.millis()
            && heldEvents.getWatermarkLimit() == Long.MAX_VALUE;
    long timerLimitMillis =
        isIdle
            ? Math.min(inputWatermark.timerLimitMillis(), clocks.getTimerLimitMillis())
            : Watermark.NO_TIMER_LIMIT;
    long dueMillis = computeOutputDueMillis();
    long endMillis = getOutputEndMillis();
    if (!isProgressPending
        && endMillis == forwardedEndMillis
        && dueMillis == forwardedDueMillis
        && (isCaughtUp || !hasCaughtUp)
        && isIdle == isOutputIdle
        && timerLimitMillis == forwardedTimerLimitMillis
        && watermarkMillis == forwardedWatermarkMillis) {
      return;
    }
    forwardedWatermarkMillis = watermarkMillis;
    forwardedTimerLimitMillis = timerLimitMillis;
    forwardedDueMillis = dueMillis;
    forwardedEndMillis = endMillis;
    isProgressPending = false;
    isOutputIdle = isIdle;
    clocks.setOutputIdle(isIdle);
    output.writeProgress(
        new Progress(
            new Watermark(
                watermarkMillis,
                isIdle || !definition.eventTime().isDeclared(),
                isIdle ? inputWatermark.idleReadUpToNanos() : Watermark.NO_IDLE_SPLIT,
                timerLimitMillis,
                Watermark.NO_FIRST_JUMP,
                Math.min(watermarkMillis, inputWatermark.eventMillis()),
                endMillis),
            hasCaughtUp,
            replayTracker.isFinished(),
            unfinishedWork.getReadUpToNanos(),
            dueMillis,
            indexDriver.getUnfilledIndexes(),
            unfinishedWork.getOffsets(),
            awaitsCalls));
    if (hasCaughtUp && !isCaughtUp) {
      isCaughtUp = true;
      epoch.listener().onCaughtUp();
    }
  }

  /**
   * Output of held events and due timers must not be late for the next stage, whose event time
   * therefore waits.
   */
  private long getOutputWatermarkMillis() {
    long firedMillis = Math.min(clocks.getEventTimeMillis(), clocks.getTimerLimitMillis());
    return Math.max(
        forwardedWatermarkMillis, Math.min(firedMillis, heldEvents.getWatermarkLimit()));
  }

  /**
   * The output ends after the input, the event-time timers, the windows and the held events (K15).
   */
  private long getOutputEndMillis() {
    if (!definition.eventTime().isDeclared()) {
      return Watermark.NONE.endMillis();
    }
    return inputWatermark.endMillis() != Watermark.NOT_ENDED
            && clocks.getTimerLimitMillis() == Watermark.NO_TIMER_LIMIT
            && !operator.hasOpenProcessingWindows()
            && heldEvents.getWatermarkLimit() == Long.MAX_VALUE
        ? inputWatermark.endMillis()
        : Watermark.NOT_ENDED;
  }

  /**
   * Later stages' processing-time timers wait for this task's timers, pending calls and held keys.
   * Only {@code source.max-timer-delay} ends the wait for a key that keeps failing (T1).
   */
  private long computeOutputDueMillis() {
    return Math.min(
        timerGate.computeOutputMillis(
            operator.getNextProcessingTimerMillis(),
            clocks.getTimerLimitMillis(),
            clocks.getDueEventMillis()),
        heldEvents.getDueLimitMillis(
            Math.max(0, clocks.getProcessingMillis())
                - MILLISECONDS.convert(definition.maxTimerDelay())));
  }
}
