package io.keyflow.worker.task.keyed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.keyflow.checkpoint.DeferredInputs;
import io.keyflow.operators.HeldEvents;
import io.keyflow.operators.KeyedOperator;
import io.keyflow.operators.ProcessingTimeUsage;
import io.keyflow.operators.RecordLayout;
import io.keyflow.protocol.control.AttemptFailure;
import io.keyflow.protocol.manifest.SnapshotTimes;
import io.keyflow.protocol.manifest.StageWatermark;
import io.keyflow.runtime.Clock;
import io.keyflow.runtime.Tasklet;
import io.keyflow.worker.memory.MemoryQuota;
import io.keyflow.worker.shuffle.Barrier;
import io.keyflow.worker.shuffle.ChannelReader;
import io.keyflow.worker.shuffle.PauseRequest;
import io.keyflow.worker.shuffle.Progress;
import io.keyflow.worker.shuffle.RecordBatch;
import io.keyflow.worker.shuffle.Watermark;
import io.keyflow.worker.table.ReferenceTables;
import io.keyflow.worker.task.JobClock;
import io.keyflow.worker.task.OutputQuota;
import io.keyflow.worker.task.TaskEpoch;
import io.keyflow.worker.task.TaskOutput;
import io.keyflow.worker.task.TaskSnapshot;
import io.keyflow.worker.task.source.SplitLag;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

  /** The wall clock can jump, so a wait for a processing-time timer is limited. */
  private static final long MAX_TIMER_WAIT_MILLIS = 1000;

  /** A recovery's lag drops by over 500 ms when its last split is confirmed; see CatchUpTracker. */
  private static final long MIN_REPORTED_LAG_DROP_NANOS = 400_000_000;

  /** Omitting shorter periods without events keeps the barrier history small. */
  private static final long MIN_RECORDED_IDLE_MILLIS = 500;

  private final KeyedTask<O> task;
  private final KeyedTask.Definition<O> definition;
  private final Clock clock;
  private final KeyedOperator operator;
  private final KeyedTaskStatistics statistics;
  private final TaskEpoch epoch;
  private final ChannelReader input;
  private final HeldEvents heldEvents;
  private final HeldEventDriver heldEventDriver;
  private final StageWatermark.Builder clocks;
  private final MemoryQuota.Account memoryAccount;
  private final WatermarkGate watermarkGate;
  private final TimerDriver timerDriver;
  private final TimerWaits timerWaits;
  private final ExpiryRounding expiryRounding;
  private final int maxOrderedKeyCount;
  private @Nullable RegainTracker regainTracker;
  private Watermark inputWatermark = Progress.INITIAL.eventTime();
  private boolean isOutputIdle;
  private long readUpToNanos = Progress.UNKNOWN_TIME;
  private boolean isProgressPending = true;
  private boolean isInputCaughtUp;
  private boolean isCaughtUp;
  private boolean hasOverrunMemory;
  private boolean hadDueTimers;
  private boolean hasPostponedOutput;

  /** Whether input after the catch-up marker can be output that a fallback waits for. */
  private boolean hasAwaitedInput;

  private long previousSnapshotMillis;
  private long firstEventMillis = Long.MAX_VALUE;
  private long forwardedWatermarkMillis = Long.MIN_VALUE;
  private long forwardedTimerLimitMillis = Watermark.NO_TIMER_LIMIT;
  private long forwardedHeldLimitMillis = Long.MAX_VALUE;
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
    if (epoch.isRecovery()) {
      definition.tables().requireCommittedRows();
    }
    heldEvents = operator.getHeldEvents();
    AttemptSchedules schedules = task.selectSchedules(epoch.attempt());
    if (plan.clocks().hasJobTimeMillis()) {
      epoch.jobClock().startOnce(plan.clocks().getJobTimeMillis(), clock.getElapsedNanos());
    }
    timerDriver = new TimerDriver(operator, clock);
    heldEventDriver = schedules.heldEventDriver();
    watermarkGate = schedules.watermarkGate();
    expiryRounding = new ExpiryRounding(definition.stage().timeToLive());
    maxOrderedKeyCount = plan.maxOrderedKeyCount();
    regainTracker = plan.clocks().hasRegainTimes() ? new RegainTracker(operator, plan) : null;
    operator.setReplayClock(regainTracker == null ? null : regainTracker.getReplayClock());
    heldEvents.setLostRejections(
        regainTracker == null ? List.of() : ReplayTimelines.listRejectedItemHashes(plan));
    advanceMonotonicTimes();
    if (epoch.isRecovery()) {
      heldEvents.retryExceptions();
    }
    this.clocks = plan.clocks().toBuilder();
    hadDueTimers = clocks.getSnapshotTimes().getHasDelayedCalls();
    timerWaits = new TimerWaits(definition.stage().name());
    statistics.setTimerWaits(timerWaits);
    statistics.setStateStatistics(operator.getStatistics());
    this.memoryAccount = epoch.memoryQuota().openAccount(statistics.getStateStatistics());
    operator.advanceWatermark(clocks.getEventTimeMillis());
    statistics.setWatermarkMillis(clocks.getEventTimeMillis());
    if (clocks.hasMaxExpiredTimeMillis()) {
      operator.expireKeysUpTo(clocks.getMaxExpiredTimeMillis());
    }
    operator.advanceSourceTime(clocks.getSourceTimeMillis());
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
    long waitNanos = runOperator();
    output.flush();
    return waitNanos;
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

  private void advanceMonotonicTimes() {
    long nowNanos = clock.getElapsedNanos();
    operator.advanceJobTime(
        expiryRounding.selectWriteMillis(epoch.jobClock().convertToJobMillis(nowNanos)));
    heldEvents.advanceTime(nowNanos);
  }

  private boolean isFull() {
    return !output.hasCredit();
  }

  private long runOperator() {
    long wallMillis = clock.getWallMillis();
    operator.advanceProcessingTime(wallMillis);
    advanceMonotonicTimes();
    boolean isMemoryFull = checkMemory();
    if (hasOverrunMemory) {
      return Tasklet.WAIT_FOR_WAKE_UP;
    }
    PauseRequest pauseRequest = output.getPauseRequest();
    boolean areTimersPaused = pauseRequest.includesRequest(PauseRequest.TIMERS);
    // A recovery must regain its input before it serves, so the limit does not apply until then.
    boolean isAtHeldLimit = isCaughtUp && task.isAtHeldLimit(heldEvents.getSizeBytes());
    input.setPauseRequest(
        pauseRequest
            .mergeWith(isAtHeldLimit ? PauseRequest.TIMERS : PauseRequest.NONE)
            .mergeWith(
                !isInputCaughtUp && epoch.memoryQuota().isExhausted(false)
                    ? PauseRequest.NEW_INPUT
                    : PauseRequest.NONE)
            .mergeWith(isMemoryFull ? PauseRequest.SOURCES : PauseRequest.NONE));
    if (regainTracker != null) {
      regainTracker.advanceTime(
          wallMillis, isInputCaughtUp, !isMemoryFull && pauseRequest != PauseRequest.SOURCES);
      // Ordering must end before the limits at which all calls would get the present time.
      if (task.isAtHeldLimit(2 * heldEvents.getSizeBytes())
          || heldEvents.getDeferredKeyCount() >= maxOrderedKeyCount
          || epoch.memoryQuota().isExhausted(false)) {
        regainTracker.getReplayClock().setOrderingEnabled(false);
      }
      heldEvents.releaseDeferredKeys(false);
      // Released keys precede further input, and may free enough.
      if (task.isAtHeldLimit(heldEvents.getSizeBytes()) && !heldEvents.hasReleasedDeferredKeys()) {
        heldEvents.releaseDeferredKeys(true);
      }
    }
    boolean areTablesCurrent = definition.tables().areCurrent();
    boolean areRetriesPaused = pauseRequest.includesRequest(PauseRequest.RETRIES);
    if (!areRetriesPaused && areTablesCurrent) {
      heldEventDriver.applyDueItems(task.getAbandonedThreadCount());
    }
    if (!areTimersPaused && areTablesCurrent) {
      if (!timerDriver.fireDueTimers(input.peekElement() != null)) {
        return isFull() ? Tasklet.WAIT_FOR_WAKE_UP : Tasklet.RUN_AGAIN;
      }
    }
    forwardProgress();
    switch (input.peekElement()) {
      case null -> {
        if (!areTablesCurrent) {
          return ReferenceTables.RETRY_NANOS;
        }
        return areTimersPaused || isMemoryFull
            ? OutputQuota.RETRY_NANOS
            : Math.min(
                computeTimerWaitNanos(wallMillis),
                isFull() ? Tasklet.WAIT_FOR_WAKE_UP : heldEventDriver.computeWaitNanos());
      }
      case RecordBatch batch when !areTablesCurrent || !definition.tables().hasRowsOf(batch) -> {
        return ReferenceTables.RETRY_NANOS;
      }
      case RecordBatch _ when isFull() -> {
        return Tasklet.WAIT_FOR_WAKE_UP;
      }
      case RecordBatch _ when !areRetriesPaused && heldEvents.hasReleasedDeferredKeys() -> {
        return Tasklet.RUN_AGAIN; // More input could keep those keys held indefinitely.
      }
      case RecordBatch _ -> {
        firstEventMillis = Math.min(firstEventMillis, wallMillis);
        processBatches();
      }
      case Barrier barrier -> takeSnapshot(barrier, wallMillis);
      case Progress progress -> applyProgress(progress);
    }
    return Tasklet.RUN_AGAIN;
  }

  /** Updates this task's part of the memory quota, and returns whether the quota is exhausted. */
  private boolean checkMemory() {
    if (memoryAccount.isMeasurementDue()) {
      statistics.setStateStatistics(operator.getStatistics());
    }
    memoryAccount.setStatistics(statistics.getStateStatistics());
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

  private long computeTimerWaitNanos(long wallMillis) {
    long timerMillis = operator.getNextProcessingTimerMillis();
    if (timerMillis <= wallMillis
        && regainTracker != null
        && regainTracker.getReplayClock().areTimersSuspended()) {
      return MILLISECONDS.toNanos(MAX_TIMER_WAIT_MILLIS);
    }
    return timerMillis == Long.MAX_VALUE
        ? Tasklet.WAIT_FOR_WAKE_UP
        : MILLISECONDS.toNanos(Math.clamp(timerMillis - wallMillis, 1, MAX_TIMER_WAIT_MILLIS));
  }

  /**
   * Processes several small batches in one step. With one each, they would queue up while the
   * maintenance between steps is writing a snapshot.
   */
  private void processBatches() {
    double remainingBytes = Math.min(MAX_STEP_BYTES, statistics.getBytesPerNano() * STEP_NANOS);
    long endProcessingNanos = statistics.getProcessingNanos() + (long) STEP_NANOS;
    int callBytes = FIRST_CALL_BYTES;
    while (remainingBytes > 0
        && statistics.getProcessingNanos() < endProcessingNanos
        && !isFull()
        && input.peekElement() instanceof RecordBatch batch
        && definition.tables().hasRowsOf(batch)) {
      int processedBytes = processRecords(batch, Math.min(callBytes, remainingBytes));
      remainingBytes -= processedBytes;
      callBytes += processedBytes;
    }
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

  private void takeSnapshot(Barrier barrier, long wallMillis) {

    input.consumeElement();
    long startNanos = clock.getElapsedNanos();
    if (barrier.jobTimeMillis()
        > (clocks.hasJobTimeMillis() ? clocks.getJobTimeMillis() : JobClock.UNKNOWN_TIME)) {
      clocks.setJobTimeMillis(barrier.jobTimeMillis());
    }
    // The replay may still renew keys of this stage and of later ones.
    Barrier forwarded =
        barrier.limitSourceTime(
            regainTracker != null
                ? Long.MIN_VALUE
                : timerDriver.admitSourceTime(
                    barrier.sourceTimeMillis(), clocks.getEventTimeMillis(), wallMillis));
    clocks.setSourceTimeMillis(
        Math.max(
            clocks.getSourceTimeMillis(),
            expiryRounding.roundSourceTime(forwarded.sourceTimeMillis())));
    recordSnapshotTimes(barrier, wallMillis, epoch.jobClock().convertToJobMillis(startNanos));
    if (barrier.sourceTimeMillis() != Long.MIN_VALUE) {
      // Source time trails the time up to which the input has been read by the validity of an end.
      statistics.setBarrierLagMillis(
          epoch.jobClock().convertToJobMillis(startNanos)
              - barrier.sourceTimeMillis()
              - SplitLag.END_VALIDITY_NANOS / 1_000_000);
    }
    recordExpiredTime();
    clocks.clearDeferredInputs();
    if (heldEvents.hasDeferredKeys()) {
      clocks.addAllDeferredInputs(DeferredInputs.describeInputs(definition.stage()));
    }
    if (regainTracker != null) {
      clocks.setRegainTimes(regainTracker.createRemainingTimes());
    }
    var outputs = output.writeBarrier(forwarded);
    StageWatermark barrierClocks = clocks.build();
    BackupCapture.Capture capture = task.prepareSnapshot(barrier);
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
                      barrierClocks,
                      durationNanos));
        });
    operator.advanceSourceTime(clocks.getSourceTimeMillis());
    task.afterSnapshot(barrier.checkpointId(), barrierClocks);
  }

  private void recordSnapshotTimes(Barrier barrier, long wallMillis, long jobMillis) {
    boolean hasDueTimers =
        getTimerLimitMillis() < clocks.getEventTimeMillis()
            || operator.getNextProcessingTimerMillis() <= wallMillis;
    boolean hasRunDelayedCalls =
        heldEventDriver.takeAppliedItemsFlag() || hadDueTimers || hasDueTimers;
    hadDueTimers = hasDueTimers;
    // The usage accumulates, because the history can omit any barrier.
    SnapshotTimes.Builder times = clocks.getSnapshotTimes().toBuilder();
    times.clearHeldReadUpToMillis();
    if (heldEvents.getReadUpToLimitMillis() != Long.MAX_VALUE) {
      times.setHeldReadUpToMillis(heldEvents.getReadUpToLimitMillis());
    }
    ProcessingTimeUsage usage = operator.getProcessingTimeUsage();
    if (usage.isUsed() || operator.getNextProcessingTimerMillis() != Long.MAX_VALUE) {
      times.setUsesProcessingTime(true);
    }
    if (usage.getMinTimerDelayMillis()
        < (times.hasMinTimerDelayMillis() ? times.getMinTimerDelayMillis() : Long.MAX_VALUE)) {
      times.setMinTimerDelayMillis(usage.getMinTimerDelayMillis());
    }
    times.setMaxTimerDelayMillis(
        Math.max(times.getMaxTimerDelayMillis(), usage.getMaxTimerDelayMillis()));
    recordIdlePeriod(times, wallMillis);
    times.clearOutputWatermarkMillis();
    if (definition.eventTime().forwardsIdleness() && !isOutputIdle) {
      times.setOutputWatermarkMillis(forwardedWatermarkMillis);
    }
    clocks.setSnapshotTimes(
        times
            .clearRejectedItemHashes()
            .addAllRejectedItemHashes(heldEvents.takeRejectedItemHashes())
            .setMinProcessingTimeMillis(wallMillis)
            .setMaxProcessingTimeMillis(wallMillis)
            .setMaxJobTimeMillis(expiryRounding.addSnapshot(barrier, jobMillis))
            .setMinEventTimeMillis(clocks.getEventTimeMillis())
            .setHasDelayedCalls(hasDueTimers || heldEvents.getSizeBytes() > 0)
            .setDelayedCallJobTimeMillis(
                hasRunDelayedCalls
                    ? jobMillis
                    : clocks.getSnapshotTimes().getDelayedCallJobTimeMillis()));
  }

  /** An idle job takes no checkpoints, so the barriers around its next event are far apart (R2). */
  private void recordIdlePeriod(SnapshotTimes.Builder times, long wallMillis) {
    long endMillis = Math.min(firstEventMillis, wallMillis);
    boolean wasIdle =
        previousSnapshotMillis > 0
            && endMillis - previousSnapshotMillis >= MIN_RECORDED_IDLE_MILLIS;
    times
        .setFirstEventMillis(wasIdle ? endMillis : 0)
        .setPreviousSnapshotMillis(wasIdle ? previousSnapshotMillis : 0);
    previousSnapshotMillis = wallMillis;
    firstEventMillis = Long.MAX_VALUE;
  }

  /**
   * A snapshot has expired keys that no sweep has removed yet. A longer TTL must not revive them.
   */
  private void recordExpiredTime() {
    Duration timeToLive = definition.stage().timeToLive();
    if (timeToLive != null && clocks.getSourceTimeMillis() >= MILLISECONDS.convert(timeToLive)) {
      clocks.setMaxExpiredTimeMillis(
          Math.max(
              clocks.getMaxExpiredTimeMillis(),
              clocks.getSourceTimeMillis() - MILLISECONDS.convert(timeToLive)));
    }
  }

  private void applyProgress(Progress progress) {

    input.consumeElement();
    if (progress.isCaughtUp() && !isInputCaughtUp) {
      memoryAccount.finishReplay();
    }
    if (progress.isCaughtUp() && clocks.hasRegainTimes()) {
      // The lost checkpoint had this watermark with no more input (R2).
      // An earlier stage may now hold an event, whose output must not become late.
      long maxMillis = progress.eventTime().heldLimitMillis();
      advanceEventTime(Math.min(clocks.getRegainTimes().getEventTimeMillis(), maxMillis));
    }
    if (regainTracker != null && progress.hasPostponedOutput()) {
      regainTracker.getReplayClock().markInputAsPostponed();
    }
    isInputCaughtUp = progress.isCaughtUp();
    hasAwaitedInput |= isInputCaughtUp && progress.eventTime().heldLimitMillis() != Long.MAX_VALUE;
    boolean hasLagDropped =
        readUpToNanos != Progress.NO_INPUT
            && progress.readUpToNanos() > readUpToNanos + MIN_REPORTED_LAG_DROP_NANOS;
    readUpToNanos = progress.readUpToNanos();
    statistics.advanceReadUpTo(readUpToNanos);
    if (hasLagDropped) {
      epoch.listener().onLagDropped();
    }
    heldEventDriver.setReadUpToNanos(readUpToNanos);
    isProgressPending = true;
    timerWaits.recordWatermark(progress.eventTime().applyFirstJumps(), clock.getElapsedNanos());
    inputWatermark =
        definition
            .eventTime()
            .limitIdleAdvance(progress.eventTime().applyTimerLimit(), clock)
            .applyFirstJumps();
    advanceEventTime(watermarkGate.admitWatermark(inputWatermark, clock.getElapsedNanos()));
  }

  private void advanceEventTime(long watermarkMillis) {
    if (watermarkMillis > clocks.getEventTimeMillis()) {
      clocks.setEventTimeMillis(watermarkMillis);
      operator.advanceWatermark(watermarkMillis);
      statistics.setWatermarkMillis(watermarkMillis);
    }
  }

  /** Returns whether the task has all input and has fired all timers of a lost checkpoint (R2). */
  private boolean checkRegained() {
    if (isInputCaughtUp && regainTracker != null) {
      if (regainTracker.haveTimersFired(clock.getWallMillis())) {
        heldEvents.raiseWatermarkLimits();
        // Only now has the replay renewed every key whose next write was in time.
        long expiredMillis = clocks.getRegainTimes().getMaxExpiredTimeMillis();
        if (expiredMillis > clocks.getMaxExpiredTimeMillis()
            && clocks.getEventTimeMillis() >= clocks.getRegainTimes().getEventTimeMillis()) {
          clocks.setMaxExpiredTimeMillis(expiredMillis);
          operator.expireKeysUpTo(expiredMillis);
        }
        hasPostponedOutput = regainTracker.getReplayClock().hasPostponedOutput();
        regainTracker = null;
        operator.finishReplay();
        clocks.clearRegainTimes();
        isProgressPending = true;
      }
      timerWaits.setAwaitedTimerMillis(
          regainTracker == null || regainTracker.getAwaitedTimerMillis() < clock.getWallMillis()
              ? 0
              : regainTracker.getAwaitedTimerMillis());
      timerWaits.setAwaitsHeldEvent(
          regainTracker != null
              && regainTracker.awaitsEventTimer()
              && operator.getNextEventTimerMillis() > clocks.getEventTimeMillis());
    }
    // Deferred keys outlast a fallback that a restore or an upgrade has ended.
    return isInputCaughtUp && !clocks.hasRegainTimes() && !heldEvents.hasDeferredKeys();
  }

  private void forwardProgress() {
    boolean hasRegained = checkRegained();
    long watermarkMillis = getOutputWatermarkMillis();
    // Tasks resume one by one. The next stage's WatermarkGate waits for those that still seem idle.
    boolean isIdle =
        definition.eventTime().forwardsIdleness()
            && inputWatermark.isIdle()
            && watermarkMillis >= inputWatermark.millis()
            && heldEvents.getWatermarkLimit() == Long.MAX_VALUE;
    long timerLimitMillis =
        isIdle
            ? Math.min(inputWatermark.timerLimitMillis(), getTimerLimitMillis())
            : Watermark.NO_TIMER_LIMIT;
    long heldLimitMillis =
        definition.eventTime().isDeclared()
            ? Math.max(
                watermarkMillis, Math.min(inputWatermark.heldLimitMillis(), getHeldLimitMillis()))
            : Long.MAX_VALUE;
    if (!isProgressPending
        && (isCaughtUp || !hasRegained)
        && heldLimitMillis == forwardedHeldLimitMillis
        && isIdle == isOutputIdle
        && timerLimitMillis == forwardedTimerLimitMillis
        && watermarkMillis == forwardedWatermarkMillis) {
      return;
    }
    forwardedWatermarkMillis = watermarkMillis;
    forwardedTimerLimitMillis = timerLimitMillis;
    forwardedHeldLimitMillis = heldLimitMillis;
    isProgressPending = false;
    isOutputIdle = isIdle;
    operator.setOutputIdle(isIdle);
    output.writeProgress(
        new Progress(
            new Watermark(
                watermarkMillis,
                isIdle || !definition.eventTime().isDeclared(),
                isIdle ? inputWatermark.idleReadUpToNanos() : Watermark.NO_IDLE_SPLIT,
                timerLimitMillis,
                heldLimitMillis,
                Watermark.NO_FIRST_JUMP,
                Math.min(watermarkMillis, inputWatermark.eventMillis())),
            hasRegained,
            heldEventDriver.limitReadUpToNanos(readUpToNanos),
            hasPostponedOutput));
    if (hasRegained && !isCaughtUp) {
      isCaughtUp = true;
      epoch.listener().onCaughtUp();
    }
  }

  /** A later stage can have passed this one while it was idle, before an event was held. */
  private long getHeldLimitMillis() {
    return definition.eventTime().forwardsIdleness() && !hasAwaitedInput
        ? heldEvents.getAwaitedWatermarkLimit()
        : heldEvents.getWatermarkLimit();
  }

  /**
   * Output of held events and due timers must not be late for the next stage, whose event time
   * therefore waits.
   */
  private long getOutputWatermarkMillis() {
    long firedMillis = Math.min(clocks.getEventTimeMillis(), getTimerLimitMillis());
    return Math.max(
        forwardedWatermarkMillis, Math.min(firedMillis, heldEvents.getWatermarkLimit()));
  }

  /** Returns the greatest watermark at which the output of no event-time timer is late. */
  private long getTimerLimitMillis() {
    long timerMillis = operator.getNextEventTimerMillis();
    return timerMillis == Long.MAX_VALUE
        ? Watermark.NO_TIMER_LIMIT
        : Math.max(timerMillis, Long.MIN_VALUE + 1) - 1;
  }
}
