package io.keyflow.worker.task.source;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.connector.ResumePosition;
import io.keyflow.api.connector.SourceReader;
import io.keyflow.api.time.EventTime;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.runtime.Clock;
import io.keyflow.runtime.Tasklet;
import io.keyflow.worker.shuffle.Barrier;
import io.keyflow.worker.shuffle.ChannelWriter;
import io.keyflow.worker.shuffle.PauseRequest;
import io.keyflow.worker.shuffle.PollSchedule;
import io.keyflow.worker.shuffle.Progress;
import io.keyflow.worker.shuffle.Rounds;
import io.keyflow.worker.shuffle.SavePlan;
import io.keyflow.worker.shuffle.Watermark;
import io.keyflow.worker.table.ReferenceTables;
import io.keyflow.worker.task.OutputQuota;
import io.keyflow.worker.task.TaskActivity;
import io.keyflow.worker.task.TaskEpoch;
import io.keyflow.worker.task.TaskOutput;
import io.keyflow.worker.task.TaskSnapshot;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One ownership epoch of a source task: it polls while it has credit, and sends barriers,
 * watermarks and the catch-up marker. Without credit the backlog stays in the source (B3).
 *
 * <p>Thread ownership: the source task's thread.
 */
final class SourceEpoch<T> {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final long LAG_SAMPLE_INTERVAL_NANOS = 20_000_000;
  private static final long LAG_REFRESH_INTERVAL_NANOS = 100_000_000;

  /** Keeps a reader that returns early without records from occupying a core. */
  private static final long MIN_EMPTY_POLL_INTERVAL_NANOS = 10_000_000;

  /** A task whose splits are all blocked polls only to find records for probes. */
  private static final long BLOCKED_POLL_INTERVAL_NANOS = 50_000_000;

  /** A seek discards fetched records, so a replay that ends within this time causes none. */
  private static final long MAX_SHARED_REPLAY_NANOS = 1_000_000_000;

  /** Longer than the input of an ordinary recovery or fallback has waited. */
  private static final long MIN_OUTAGE_BACKLOG_NANOS = 10_000_000_000L;

  private static final long MAX_PROGRESS_INTERVAL_NANOS = 500_000_000;

  private final SourceTask<T> task;
  private final SourceTask.Definition<T> definition;
  private final Clock clock;
  private final SourceStatus status;
  private final TaskEpoch epoch;
  private final List<SplitState> splits = new ArrayList<>();
  private final FailedRecords<T> failures;
  private final Map<SplitId, SplitState> splitsById = new HashMap<>();
  private final Map<Integer, ChannelWriter> channelsByStage;
  private final @Nullable PollSchedule pollSchedule;
  private final RetainedBatches retainedBatches;
  private final CatchUpTracker catchUp;
  private final SplitStalls stalls;
  private final SplitFailures splitFailures;
  private final SplitOffsets offsets;

  /** One task of an unbounded source does, or all if it has no split. */
  private final boolean checksSplitList;

  /** Whether event time or expiry waits for that list, and not only the lag. */
  private final boolean awaitsSplitList;

  private Watermark eventTime;
  private TaskOutput<T> output;
  private SourcePoller<T> poller;
  private @Nullable Runnable deferredSnapshot;

  /** The view of the reader, if the latest seek has omitted splits that wait for the replay. */
  private @Nullable SubsetReader subsetReader;

  /** The view through which a bounded source is read. */
  private @Nullable BoundedReader boundedReader;

  private int activeSplitCount;

  /** Whether a split has reached its catch-up offset, or has none. */
  private boolean readsNewInput;

  /** The keyed records sent since {@link #readsNewInput} holds. */
  private long newInputBytes;

  private boolean isPositioned;
  private boolean needsSeek;
  private boolean isCaughtUp;
  private boolean isReplayed;
  private boolean isBacklogRead;
  private boolean wasLastPollEmpty;
  private boolean isPollingOnSchedule;
  private long positionedNanos;
  private long nextLagSampleNanos;
  private long nextWatermarkNanos;
  private long lastProgressNanos;

  SourceEpoch(
      SourceTask<T> task,
      TaskEpoch epoch,
      List<SplitPosition> positions,
      Map<SplitId, SentPosition> earlierPositions,
      Map<Integer, ChannelWriter> channelsByStage) {
    this.task = task;
    this.definition = task.getDefinition();
    this.clock = definition.clock();
    this.status = task.getStatus();
    this.epoch = epoch;
    positions.forEach(position -> splits.add(createSplit(position, epoch.isRecovery())));
    output = new TaskOutput<>(definition.node().outputs(), channelsByStage, epoch.outputQuota());
    var caller = new SourceCaller<>(definition, output, task.getCallGuard());
    poller = new SourcePoller<>(task, epoch, splits, caller);
    failures = new FailedRecords<>(task, epoch, splits, caller);
    if (epoch.isRecovery()) {
      definition.tables().requireCommittedRows();
    }
    splitFailures = new SplitFailures(definition.node().name(), splits.size());
    offsets =
        new SplitOffsets(
            splits, definition.connector().canReuseSplitIds() && !definition.node().isBounded());
    splits.forEach(split -> splitsById.put(split.getId(), split));
    checksSplitList =
        !definition.node().isBounded()
            && (splits.stream().anyMatch(split -> epoch.splits().isFirstOfSource(split.getNumber()))
                || epoch.splits().lacksSource(definition.node().name()));
    awaitsSplitList =
        checksSplitList && (definition.node().eventTime() != null || definition.hasTimeToLive());
    if (!checksSplitList) {
      task.getUnassignedSplits().releaseEnumerator();
    }
    this.channelsByStage = channelsByStage;
    Rounds rounds =
        channelsByStage.isEmpty() ? null : channelsByStage.values().iterator().next().getRounds();
    pollSchedule = rounds == null ? null : new PollSchedule(rounds);
    retainedBatches = task.getReplayBuffer();
    if (epoch.memoryQuota().getQueueLimitBytes() < RetainedBatches.FULL_SEGMENT_BYTES) {
      // A replay sends whole segments, which would exceed the limit.
      retainedBatches.clear();
      task.getPrefetchedBatches().clear();
    }
    retainedBatches.startAttempt(positions, epoch.splits());
    task.getPrefetchedBatches().startAttempt(positions, epoch.splits());
    retainedBatches.takePendingReplay(task.getPrefetchedBatches());
    channelsByStage.forEach(
        (stageIndex, channel) ->
            channel.setBatchObserver(
                batch -> {
                  retainedBatches.recordBatch(stageIndex, batch);
                  newInputBytes += readsNewInput ? batch.getSizeBytes() : 0;
                }));
    activeSplitCount = splits.size();
    stalls =
        new SplitStalls(
            positions,
            epoch.isRecovery(),
            definition.config().resolveMaxTimerDelay(),
            clock.getElapsedNanos());
    catchUp =
        new CatchUpTracker(
            positions,
            splits,
            clock,
            epoch.isRecovery()
                ? definition.config().catchUpLag().plusNanos(SplitLag.END_VALIDITY_NANOS)
                : Duration.ZERO,
            stalls);
    catchUp.setEarlierPositions(earlierPositions);
    eventTime = computeEventTime();
    // Before the reader is used, so that an unreachable source cannot delay the catch-up marker.
    writeProgress();
  }

  /**
   * Precedes each step. It sends the progress of a task that is paused or cannot read, so that
   * timers stop waiting for its splits (T1).
   */
  void reportStalls() {
    long nowNanos = clock.getElapsedNanos();
    stalls.beginStep(nowNanos);
    PauseRequest pause = output.getPauseRequest();
    if ((pause == PauseRequest.NEW_INPUT || pause == PauseRequest.SOURCES)
        && definition.node().eventTime() != null) {
      splits.forEach(split -> split.addMemoryPause(nowNanos));
      eventTime = computeEventTime();
    }
    recordActivity();
    if (nowNanos - lastProgressNanos >= MAX_PROGRESS_INTERVAL_NANOS) {
      writeProgress();
      output.flush();
    }
  }

  /** Follows each step, also a failed one. No split stalls while the task waits for the job. */
  void recordBackpressure() {
    stalls.endStep(
        !output.hasCredit()
            || output.getPauseRequest() != PauseRequest.NONE
            || !poller.canPoll()
            || !definition.tables().areCurrent(),
        clock.getElapsedNanos());
    recordActivity();
  }

  /** A poll waits for input until its first record, which marks the task as busy. */
  private void recordActivity() {
    TaskActivity.State state = TaskActivity.State.IDLE;
    if (!output.hasCredit() || output.getPauseRequest() != PauseRequest.NONE) {
      state = TaskActivity.State.BACKPRESSURED;
    } else if (poller.hasRunningJobs()) {
      state = TaskActivity.State.BUSY;
    }
    task.getActivity().setState(state, clock);
    task.getActivity().addOutputRecords(output.takeWrittenRecordCount());
  }

  /** Reads one batch, and returns the result of {@link Tasklet#runStep}. */
  long readRecords(SourceReader connectorReader) throws IOException {
    SourceReader taskReader = applyEndOffsets(connectorReader);
    SourceReader reader = subsetReader == null ? taskReader : subsetReader;
    if (poller.commitFinishedJobs() && !catchUp.isConfirmed()) {
      // The next poll can wait for records.
      catchUp.sampleReader(reader, false, clock.getElapsedNanos());
      writeProgress();
    }
    if (deferredSnapshot != null) {
      deferredSnapshot.run();
      if (deferredSnapshot == null) {
        return Tasklet.RUN_AGAIN; // The barrier may have ended this epoch.
      }
    }
    if (!isPositioned) {
      reader.resumeSplits(listReaderPositions());
      status.setReadFailure(null);
      isPositioned = true;
      positionedNanos = clock.getElapsedNanos();
      epoch.listener().onPositioned();
    }

    if (offsets.isReportDue(output.areOffsetsRequested())) {
      writeProgress();
    }
    flushOutput();
    retainedBatches.limitSize(epoch.memoryQuota().getMaxReplayBytes());
    retainedBatches.offerSegmentEnd(this::listPositions);
    if (isRetryDueInPause()) {
      return retryDueRecords();
    }
    int[] activeIndexes = selectReplayingSplits();
    if (activeIndexes != null && activeIndexes.length == 0) {
      writeProgress();
      return Math.min(OutputQuota.RETRY_NANOS, refreshLag(reader));
    }
    if (retainedBatches.hasPendingReplay()) {
      if (output.isQuotaExhausted()) {
        return OutputQuota.RETRY_NANOS;
      }
      return output.hasCredit() ? replaySegment() : Tasklet.WAIT_FOR_WAKE_UP;
    }
    if (splits.isEmpty() && checksSplitList) {
      writeProgress();
      output.flush();
      return LAG_REFRESH_INTERVAL_NANOS;
    }
    if (splits.isEmpty() || !poller.canPoll()) {
      return Tasklet.WAIT_FOR_WAKE_UP;
    }
    if (!output.hasCredit()) {
      return refreshLag(reader);
    }
    if (output.isQuotaExhausted() && deferredSnapshot == null) {
      return Math.min(OutputQuota.RETRY_NANOS, refreshLag(reader));
    }
    long pauseNanos = isReplayed ? task.getInputPauseNanos() : 0;
    if (pauseNanos > 0) {
      return pauseNanos;
    }
    if (!definition.tables().areCurrent()) {
      return Math.min(ReferenceTables.RETRY_NANOS, refreshLag(reader));
    }
    int newActiveSplitCount = activeIndexes == null ? splits.size() : activeIndexes.length;
    needsSeek |= poller.needsSeek() || newActiveSplitCount != activeSplitCount;
    boolean isRetryDue = failures.isRetryDue(clock.getElapsedNanos());
    if ((needsSeek || isRetryDue) && poller.hasRunningJobs()) {
      return Tasklet.WAIT_FOR_WAKE_UP;
    }
    if (isRetryDue) {
      return retryDueRecords();
    }
    if (needsSeek) {
      activeSplitCount = newActiveSplitCount;
      subsetReader = activeIndexes == null ? null : new SubsetReader(taskReader, activeIndexes);
      reader = subsetReader == null ? taskReader : subsetReader;
      reader.resumeSplits(listReaderPositions());
      poller.onSeek();
      needsSeek = false;
    }
    return pollReader(reader);
  }

  /** Timers and the TTL wait for failed records, and may be what ends the pause (L9). */
  private boolean isRetryDueInPause() {
    PauseRequest pause = output.getPauseRequest();
    return pause != PauseRequest.NONE
        && !pause.includesRequest(PauseRequest.RETRIES)
        && failures.isRetryDue(clock.getElapsedNanos())
        && output.hasCredit()
        && !retainedBatches.hasPendingReplay()
        && !poller.hasRunningJobs()
        && definition.tables().areCurrent();
  }

  private long retryDueRecords() {
    task.markBusy(clock.getElapsedNanos());
    failures.retryDueRecords();
    return Tasklet.RUN_AGAIN;
  }

  private SourceReader applyEndOffsets(SourceReader reader) {
    if (!definition.node().isBounded()) {
      return reader;
    }
    if (boundedReader == null || !boundedReader.isViewOf(reader)) {
      Map<String, Long> endOffsets = new HashMap<>();
      splits.forEach(
          split -> endOffsets.put(split.getName(), split.getStartPosition().getEndOffset()));
      boundedReader = new BoundedReader(reader, endOffsets);
    }
    return boundedReader;
  }

  /**
   * Returns the indexes of the only splits that may be read, or null for all. Until the whole job
   * has reached its positions, new input is limited to that of one queue, because its state would
   * take the memory that the replay needs (R2, L9). A backlog of new input also waits for this
   * task's own replay, because a reader may deliver all of it before another split's next record.
   * The backlog of a long outage waits for the whole job's replay, whose markers it would delay.
   */
  private int @Nullable [] selectReplayingSplits() {
    if (output.getPauseRequest() == PauseRequest.NEW_INPUT && deferredSnapshot == null) {
      return catchUp.listSplitsInCatchUp();
    }
    if (!epoch.isRecovery() || !epoch.memoryQuota().isReplaying() || deferredSnapshot != null) {
      return null;
    }
    int[] catchUpIndexes = catchUp.listSplitsInCatchUp();
    readsNewInput = catchUpIndexes.length < splits.size();
    long cutoffNanos = clock.getElapsedNanos() - MAX_SHARED_REPLAY_NANOS;
    boolean isReplayDelayed =
        (catchUpIndexes.length > 0
                && positionedNanos < cutoffNanos
                && catchUp.hasNewInputBacklog(cutoffNanos))
            || catchUp.hasNewInputBacklog(clock.getElapsedNanos() - MIN_OUTAGE_BACKLOG_NANOS);
    return isReplayDelayed
            || newInputBytes > epoch.memoryQuota().getMaxQueueBytes() / definition.taskCount()
        ? catchUpIndexes
        : null;
  }

  SourceWarmUp<T> createWarmUp(SplitPosition start, Duration duration) {
    return new SourceWarmUp<>(
        clock,
        new DetachedPoller<>(task, epoch, channelsByStage, List.of(createSplit(start, true))),
        duration);
  }

  /**
   * Returns null if there is nothing to prefetch, or this epoch needs its reader. Otherwise {@link
   * #readRecords} must not be called until the prefetch has ended.
   */
  @Nullable SplitPrefetch<T> createPrefetch(List<SplitPosition> positions) {
    List<SplitState> futureSplits = new ArrayList<>();
    for (SplitPosition position : positions) {
      SplitState split = createSplit(position, true);
      if (!splitsById.containsKey(split.getId()) && !split.isInterrupted()) {
        futureSplits.add(split);
      }
    }
    // The lost worker may have seen rows that this worker's tables still lack (K9).
    if (futureSplits.isEmpty()
        || definition.node().isBounded()
        || !definition.tables().isEmpty()
        || definition.config().replayBufferSize().bytes() == 0
        || !catchUp.isConfirmed()
        || splits.stream().anyMatch(SplitState::isInterrupted)) {
      return null;
    }
    needsSeek = true;
    isPollingOnSchedule = false;
    return new SplitPrefetch<>(
        clock,
        epoch,
        futureSplits,
        new DetachedPoller<>(task, epoch, channelsByStage, futureSplits),
        task.getPrefetchedBatches(),
        /* delaysOwnSplits= */ !splits.isEmpty());
  }

  /** Returns whether the next poll does not wait for records. */
  boolean isPollingOnSchedule() {
    return isPollingOnSchedule;
  }

  boolean hasSplits() {
    return !splits.isEmpty();
  }

  SourceProgress getProgress() {
    Map<SplitId, Long> offsets = new LinkedHashMap<>();
    splits.forEach(split -> offsets.put(split.getId(), split.getReaderOffset()));
    return new SourceProgress(status.getRecordCount(), offsets);
  }

  FailedRecords<T> getFailedRecords() {
    return failures;
  }

  /** Continues on a new thread, and returns whether the previous one was inside the reader. */
  boolean recoverFromAbandonedCall(Throwable failure) {
    retainedBatches.stopRecording();
    output = output.createSuccessor();
    var caller = new SourceCaller<>(definition, output, task.getCallGuard());
    boolean wasPolling = poller.recoverFromAbandonedCall(failure);
    poller = new SourcePoller<>(task, epoch, splits, caller);
    failures.recoverFromAbandonedCall(caller, failure);
    needsSeek |= wasPolling;
    subsetReader = wasPolling ? null : subsetReader;
    return wasPolling;
  }

  /**
   * Records the positions and sends the barrier. It needs neither credit nor a reachable source,
   * but waits for the {@link Redelivery} after an abandoned call. {@code onSent} follows the
   * barrier.
   */
  void takeSnapshot(CheckpointId checkpointId, SavePlan savePlan, Runnable onSent) {
    deferredSnapshot = null;
    if (splits.stream().anyMatch(split -> split.getRedelivery().hasProcessedRecords())) {
      deferredSnapshot = () -> takeSnapshot(checkpointId, savePlan, onSent);
      return;
    }
    List<SplitPosition> positions = listPositions();
    long jobTime = epoch.jobClock().convertToJobMillis(clock.getElapsedNanos());
    long sourceTime =
        awaitsSplitList
            ? Math.min(jobTime, task.getUnassignedSplits().getSourceTimeMillis(epoch.jobClock()))
            : jobTime;
    for (SplitState split : splits) {
      sourceTime = Math.min(sourceTime, split.getSourceTimeMillis(epoch.jobClock()));
    }
    eventTime = computeEventTime();
    writeProgress();
    flushOutput();
    var barrier = new Barrier(checkpointId, savePlan, sourceTime, jobTime);
    epoch
        .listener()
        .onSnapshot(new TaskSnapshot.OfSource(barrier, output.writeBarrier(barrier), positions));
    retainedBatches.startInterval(checkpointId, positions);
    onSent.run();
  }

  /**
   * Lets the epoch {@code next} replay all output of this one, and returns the positions at which
   * its replay may end.
   */
  Map<SplitId, SentPosition> endRecording(TaskEpoch next) {
    flushOutput();
    retainedBatches.endSegment(listPositions());
    return listSentPositions(next.attempt());
  }

  Map<SplitId, SentPosition> listSentPositions(AttemptId nextAttempt) {
    // In an attempt between the two, another worker may have read the splits.
    return definition.config().serveWhileBehind()
            && nextAttempt.value() == epoch.attempt().value() + 1
        ? catchUp.listSentPositions()
        : Map.of();
  }

  boolean isRecoveryOf(AttemptId attempt) {
    return epoch.isRecovery() && epoch.attempt().equals(attempt);
  }

  /** Lets the replay end at the positions that another task has sent in the previous attempt. */
  void setEarlierPositions(Map<SplitId, SentPosition> positions) {
    catchUp.setEarlierPositions(positions);
    if (!isReplayed && catchUp.checkReplay()) {
      writeProgress();
      output.flush();
    }
  }

  /** Ends the replay of splits that the previous attempt has not read. */
  void skipReplay() {
    Map<SplitId, SentPosition> positions = new HashMap<>();
    for (SplitState split : splits) {
      positions.put(
          split.getId(), new SentPosition(split.getIdentity(), Long.MIN_VALUE, Long.MIN_VALUE));
    }
    setEarlierPositions(positions);
  }

  private SplitState createSplit(SplitPosition position, boolean isRecovery) {
    EventTime<T> declaration = definition.node().eventTime();
    SplitPosition.Builder start = position.toBuilder().clearEndOffset();
    if (definition.node().isBounded()) {
      // A split without an end offset did not exist when the ends were fixed.
      start.setEndOffset(
          position.hasEndOffset() ? position.getEndOffset() : position.getNextOffset());
    }
    return new SplitState(
        start.build(),
        epoch.splits().getNumber(position.getId()),
        declaration == null
            ? null
            : new SplitWatermark(
                declaration, definition.config().timeJumpDelay(), clock.getElapsedNanos()),
        new SplitRetrySchedule(clock, definition.jobFingerprint(), isRecovery));
  }

  private void flushOutput() {
    output.flush();
    if (output.hasSinkRecords()) {
      retainedBatches.stopRecording(); // It holds keyed records only.
    }
  }

  private List<SplitPosition> listPositions() {
    return catchUp.createPositions();
  }

  /** The reader starts where the replay from memory ends. */
  private List<ResumePosition> listReaderPositions() {
    Map<SplitId, SplitPosition> replayEnds = retainedBatches.getReplayEndPositions();
    return splits.stream()
        .map(
            split ->
                replayEnds.getOrDefault(split.getId(), split.prepareSeek()).toBuilder()
                    .setCatchUpFingerprint(split.getStartPosition().getCatchUpFingerprint())
                    .build())
        .map(SplitState::toResumePosition)
        .toList();
  }

  private long replaySegment() {
    for (SplitPosition end : retainedBatches.replaySegment(channelsByStage)) {
      requireNonNull(splitsById.get(end.getId())).advanceTo(end);
    }
    status.setLag(catchUp.measureLag());
    if (!isReplayed
        && catchUp.hasReachedCatchUpOffsets()
        && (!isCaughtUp || catchUp.checkReplay())) {
      writeProgress(); // A marker must not wait for a poll, which can fail.
    }
    return Tasklet.RUN_AGAIN;
  }

  /**
   * Measures the backlog of a task that may not poll, and returns when to do so again. A paused
   * task also confirms its empty splits, because the timers that end the pause may wait for them
   * (L9).
   */
  private long refreshLag(SourceReader reader) {
    long nowNanos = clock.getElapsedNanos();
    if (nowNanos - nextLagSampleNanos >= LAG_REFRESH_INTERVAL_NANOS
        && !needsSeek
        && !poller.needsSeek()) {
      reader.refreshLag();
      if (isCaughtUp && output.getPauseRequest() != PauseRequest.NONE) {
        catchUp.sampleReader(reader, false, nowNanos);
        eventTime = computeEventTime();
        writeProgress();
        output.flush();
      } else {
        catchUp.countUnreadRecords(reader, nowNanos);
        status.setLag(catchUp.measureLag());
      }
      nextLagSampleNanos = nowNanos;
    }
    return LAG_REFRESH_INTERVAL_NANOS;
  }

  private long pollReader(SourceReader reader) throws IOException {
    long pollStartNanos = clock.getElapsedNanos();
    if (pollSchedule != null) {
      pollSchedule.alignDeliveries(reader, pollStartNanos);
    }
    Duration timeout = isPollingOnSchedule ? Duration.ZERO : POLL_TIMEOUT;
    isPollingOnSchedule = false;
    int recordCount = splitFailures.pollRecords(poller, reader, timeout);
    status.addRecords(recordCount);
    status.setReadFailure(splitFailures.getFailure());
    long nowNanos = clock.getElapsedNanos();
    // A recovery ends with the sample that confirms the last split.
    boolean isLagSampleDue = nowNanos >= nextLagSampleNanos || !catchUp.isConfirmed();
    boolean isWatermarkDue =
        definition.node().eventTime() != null && nowNanos >= nextWatermarkNanos;
    if (isLagSampleDue) {
      catchUp.sampleReader(reader, recordCount == 0, nowNanos);
      nextLagSampleNanos = nowNanos + LAG_SAMPLE_INTERVAL_NANOS;
    }
    if (isWatermarkDue) {
      eventTime = computeEventTime();
      nextWatermarkNanos = nowNanos + definition.config().watermarkInterval().toNanos();
    }
    if (isLagSampleDue || isWatermarkDue || offsets.isReportDue(output.areOffsetsRequested())) {
      writeProgress();
    }
    output.flush();
    if (areAllSplitsDropping() || (boundedReader != null && boundedReader.isExhausted())) {
      return BLOCKED_POLL_INTERVAL_NANOS;
    }
    if (pollSchedule != null && reader.isDeliveringOnSchedule()) {
      isPollingOnSchedule = true;
      wasLastPollEmpty = false;
      return pollSchedule.recordPoll(nowNanos, recordCount > 0);
    }
    boolean isRepeatedlyEmpty = wasLastPollEmpty && recordCount == 0;
    wasLastPollEmpty = recordCount == 0;
    return isRepeatedlyEmpty
        ? Math.max(0, pollStartNanos + MIN_EMPTY_POLL_INTERVAL_NANOS - nowNanos)
        : Tasklet.RUN_AGAIN;
  }

  private boolean areAllSplitsDropping() {
    for (int index = 0; index < splits.size(); index++) {
      if (!splits.get(index).getBlockedRecords().isDropping()) {
        return false;
      }
    }
    return true;
  }

  private void writeProgress() {
    if (!isReplayed
        && catchUp.checkReplay()
        && (isCaughtUp || catchUp.hasReachedCatchUpOffsets())) {
      isReplayed = true;
      eventTime = computeEventTime(); // The replay ends only with its event-time timers.
    }
    SourceLag lag = catchUp.measureLag();
    status.setLag(lag);
    if (!isBacklogRead && catchUp.isConfirmed()) {
      isBacklogRead = true;
      status.setBacklogReadNanos(clock.getElapsedNanos());
    }
    status.setEventTimeWaitCause(
        awaitsSplitList ? task.getUnassignedSplits().findWaitCause() : null);
    boolean wasCaughtUp = isCaughtUp;
    isCaughtUp |= catchUp.hasReachedCatchUpOffsets();
    output.writeProgress(
        new Progress(
            checksSplitList
                ? eventTime.mergeWith(task.getUnassignedSplits().pollWatermark(epoch.splits()))
                : eventTime,
            isCaughtUp,
            isReplayed,
            Math.min(lag.readUpToNanos(), computeOmittedNanos()),
            catchUp.computeDueMillis(),
            0,
            offsets.createReport(output.areOffsetsRequested())));
    lastProgressNanos = clock.getElapsedNanos();
    if (isCaughtUp && !wasCaughtUp) {
      epoch.listener().onCaughtUp();
    }
  }

  /**
   * Returns the time of the held records and the unassigned splits (Q3). They are left out where a
   * recovery waits for a small lag without a timeout, because they can wait for an operator.
   */
  private long computeOmittedNanos() {
    if (!definition.config().serveWhileBehind()) {
      return Progress.NO_INPUT;
    }
    return Math.min(
        catchUp.computeHeldNanos(),
        checksSplitList ? task.getUnassignedSplits().getReadUpToNanos() : Progress.NO_INPUT);
  }

  private Watermark computeEventTime() {
    Watermark watermark = Watermark.NONE;
    for (SplitState split : splits) {
      watermark = watermark.mergeWith(split.getWatermark());
    }
    EventTime<T> declaration = definition.node().eventTime();
    // Splits that have never had an event may be waiting for a backfill.
    if (declaration == null
        || !declaration.advancesWhileIdle()
        || !watermark.isIdle()
        || watermark.hasFirstJump()
        || watermark.millis() == Long.MIN_VALUE) {
      return watermark;
    }
    // It stays idle, so it counts only while all other input of a stage is idle too.
    long idleUntilMillis =
        clock.getClusterMillis()
            - Progress.computeLagMillis(watermark.idleReadUpToNanos(), clock.getElapsedNanos());
    return watermark.advanceWhileIdle(
        declaration.advanceWatermark(watermark.millis(), idleUntilMillis, idleUntilMillis));
  }
}
