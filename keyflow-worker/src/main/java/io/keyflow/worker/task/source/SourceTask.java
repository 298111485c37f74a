package io.keyflow.worker.task.source;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.connector.Source;
import io.keyflow.api.connector.SourceReader;
import io.keyflow.api.graph.SourceNode;
import io.keyflow.operators.call.CallTimeoutException;
import io.keyflow.protocol.control.AttemptFailure;
import io.keyflow.protocol.control.HeldEvent;
import io.keyflow.protocol.control.HeldEventsRequest;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.runtime.Clock;
import io.keyflow.worker.shuffle.ChannelWriter;
import io.keyflow.worker.shuffle.Progress;
import io.keyflow.worker.shuffle.SavePlan;
import io.keyflow.worker.table.ReferenceTables;
import io.keyflow.worker.task.HeldEventHandler;
import io.keyflow.worker.task.MailboxTask;
import io.keyflow.worker.task.SourceConfig;
import io.keyflow.worker.task.TaskActivity;
import io.keyflow.worker.task.TaskEpoch;
import io.keyflow.worker.task.TaskListener;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads some splits of one source. Its thread and its reader outlive attempts. It retries an
 * unavailable source indefinitely and reports the cause meanwhile.
 */
public final class SourceTask<T> extends MailboxTask implements HeldEventHandler {
  private static final Logger LOG = LoggerFactory.getLogger(SourceTask.class);
  private static final long RETRY_DELAY_NANOS = 200_000_000;
  private static final long MAINTENANCE_INTERVAL_NANOS = 200_000_000;

  /** Covers the time from the preview of a machine's loss until the end of the replay. */
  private static final long MAX_INPUT_PAUSE_NANOS = 350_000_000;

  /** A little more than the Kafka connector's request timeout. */
  private static final long MAX_CONNECTOR_CALL_NANOS = 6_000_000_000L;

  /**
   * What the tasks of one source share.
   *
   * @param hasTimeToLive whether a stage downstream of the source has a TTL
   * @param decodeThreadCount the threads that the tasks with a backlog divide among themselves
   */
  public record Definition<T>(
      SourceNode<T> node,
      boolean hasTimeToLive,
      Source connector,
      SourceConfig config,
      String jobFingerprint,
      Clock clock,
      Executor decodeExecutor,
      int taskCount,
      int decodeThreadCount,
      AtomicInteger backloggedTaskCount,
      AtomicLong replayBufferBytes,
      ReferenceTables tables) {}

  private final Definition<T> definition;
  private final SourceStatus status;
  private final UnassignedSplits unassignedSplits;
  private final RetainedBatches retainedBatches;
  private final RetainedBatches prefetchedBatches;

  /** The decodes in progress, including those of earlier attempts. */
  private final Queue<DecodeJob<T>> supervisedJobs = new ConcurrentLinkedQueue<>();

  private final AtomicLong supervisionCount = new AtomicLong();

  /** Confined to the control thread. */
  private List<SplitId> assignedSplits = List.of();

  /** Counts the starts and ends of epochs that were requested. Confined to the control thread. */
  private long epochChangeCount;

  /** The value of {@code epochChangeCount} that started the task's latest epoch. */
  private volatile long startedEpochChangeCount;

  private volatile @Nullable SourceReader reader;
  private @Nullable SourceEpoch<T> current;
  private @Nullable TaskListener listener;
  private @Nullable SourceWarmUp<T> warmUp;
  private @Nullable SplitPrefetch<T> prefetch;
  private boolean isWarmUpNeeded = true;
  private boolean isBacklogged;
  private volatile long inputPauseEndNanos = Long.MIN_VALUE;
  private volatile @Nullable DecodeJob<T> oldestJob;

  public SourceTask(Definition<T> definition) {
    this.definition = definition;
    this.unassignedSplits = new UnassignedSplits(definition);
    this.retainedBatches =
        new RetainedBatches(
            definition.config().replayBufferSize().bytes(), definition.replayBufferBytes());
    this.prefetchedBatches =
        new RetainedBatches(
            definition.config().replayBufferSize().bytes(), definition.replayBufferBytes());
    this.status = new SourceStatus(definition.node().name());
  }

  public Definition<T> getDefinition() {
    return definition;
  }

  public SourceStatus getStatus() {
    return status;
  }

  /** Abandons the current attempt, seeks to {@code splits} and writes to the new channels. */
  public void startAttempt(
      TaskEpoch epoch, List<SplitPosition> splits, Map<Integer, ChannelWriter> channelsByStage) {
    assignedSplits = splits.stream().map(SplitPosition::getId).toList();
    long changeCount = ++epochChangeCount;
    postCommand(
        () -> {
          Map<SplitId, SentPosition> earlierPositions =
              current == null ? Map.of() : current.endRecording(epoch);
          clearAttempt();
          listener = epoch.listener();
          isWarmUpNeeded &= splits.isEmpty();
          current = new SourceEpoch<>(this, epoch, splits, earlierPositions, channelsByStage);
          startedEpochChangeCount = changeCount;
        });
  }

  /**
   * Lets the replays of a deployed job end where the previous job has stopped, and those of {@code
   * addedSources} at once. Call it before {@code predecessors} are stopped, and start {@code
   * attempt} on {@code successors} before {@code controlExecutor} runs another task.
   */
  public static void passSentPositions(
      List<SourceTask<?>> predecessors,
      List<SourceTask<?>> successors,
      List<String> addedSources,
      AttemptId attempt,
      Executor controlExecutor) {
    BiConsumer<SourceTask<?>, Consumer<SourceEpoch<?>>> updateEpoch =
        (task, update) -> controlExecutor.execute(() -> task.updateRecovery(attempt, update));
    for (SourceTask<?> successor : successors) {
      if (addedSources.contains(successor.definition.node().name())) {
        updateEpoch.accept(successor, SourceEpoch::skipReplay);
      }
    }
    // No successor waits for these commands, since a call of the previous job can hang.
    for (SourceTask<?> predecessor : predecessors) {
      predecessor.postCommand(
          () -> {
            Map<SplitId, SentPosition> positions = predecessor.listSentPositions(attempt);
            predecessor.clearAttempt();
            successors.forEach(
                task -> updateEpoch.accept(task, epoch -> epoch.setEarlierPositions(positions)));
          });
    }
  }

  private Map<SplitId, SentPosition> listSentPositions(AttemptId nextAttempt) {
    return current == null ? Map.of() : current.listSentPositions(nextAttempt);
  }

  private void updateRecovery(AttemptId attempt, Consumer<SourceEpoch<?>> update) {
    postCommand(
        () -> {
          if (current != null && current.isRecoveryOf(attempt)) {
            update.accept(current);
          }
        });
  }

  /** Starts a {@link SourceWarmUp}, unless this task has finished one or has had a split. */
  public void startWarmUp(SplitPosition start, Duration duration) {
    postCommand(
        () -> {
          if (isWarmUpNeeded && current != null) {
            warmUp = current.createWarmUp(start, duration);
          }
        });
  }

  /** Starts a {@link SplitPrefetch} of those of {@code futureSplits} that this task lacks. */
  public void startPrefetch(List<SplitPosition> futureSplits) {
    postCommand(
        () -> {
          prefetch = current == null ? null : current.createPrefetch(futureSplits);
          if (prefetch != null) {
            warmUp = null;
          }
        });
  }

  /**
   * Reads no input that a replay does not need, until {@link #resumeInput}, the next barrier or a
   * short timeout. A rollback would undo such input, and a replay would have to share the cores
   * with it.
   */
  public void pauseInput() {
    inputPauseEndNanos = definition.clock().getElapsedNanos() + MAX_INPUT_PAUSE_NANOS;
  }

  /** Any thread may call this. */
  public void resumeInput() {
    if (inputPauseEndNanos != Long.MIN_VALUE) {
      inputPauseEndNanos = Long.MIN_VALUE;
      wakeUp();
    }
  }

  /** Returns the rest of a {@link #pauseInput pause}, or 0. */
  long getInputPauseNanos() {
    long endNanos = inputPauseEndNanos;
    return endNanos == Long.MIN_VALUE
        ? 0
        : Math.max(0, endNanos - definition.clock().getElapsedNanos());
  }

  /** Abandons the current attempt without starting another. */
  public void stopAttempt() {
    epochChangeCount++;
    postCommand(this::clearAttempt);
    postCommand(retainedBatches::clear);
    postCommand(this::discardPrefetch);
  }

  /** Returns whether a call of the job's code is taking long, on any of the task's threads. */
  public boolean isInLongCall() {
    return getCallGuard().isInLongCall()
        || supervisedJobs.stream().anyMatch(DecodeJob::isInLongCall);
  }

  /** Returns the splits of the latest attempt. Only the control thread may call this. */
  public List<SplitId> getAssignedSplits() {
    return assignedSplits;
  }

  /** Returns whether the status has the number of unread records of all assigned splits. */
  public boolean isLagCurrent() {
    return startedEpochChangeCount == epochChangeCount
        && status.getLag().recordCountNanos() != Progress.UNKNOWN_TIME;
  }

  public void completeCheckpoint(CheckpointId checkpointId) {
    postCommand(() -> retainedBatches.completeCheckpoint(checkpointId));
  }

  public void triggerCheckpoint(CheckpointId checkpointId, SavePlan savePlan) {
    resumeInput();
    postCommand(
        () -> {
          discardPrefetch(); // The leader starts no barrier while it has suspects.
          if (current != null) {
            current.takeSnapshot(checkpointId, savePlan, () -> {});
          }
        });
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
                    : Optional.of(current.getFailedRecords().handleRequest(request))));
    return result;
  }

  /** Returns how far the task has read. Empty unless it is running. */
  public CompletableFuture<Optional<SourceProgress>> sampleProgress() {
    var result = new CompletableFuture<Optional<SourceProgress>>();
    postCommand(() -> result.complete(Optional.ofNullable(current).map(SourceEpoch::getProgress)));
    return result;
  }

  /** Sends a handoff's barrier, and reads no more until the next {@link #startAttempt}. */
  public void finishEpoch(CheckpointId checkpointId, SavePlan savePlan) {
    epochChangeCount++;
    postCommand(
        () -> {
          discardPrefetch();
          if (current != null) {
            current.takeSnapshot(
                checkpointId,
                savePlan,
                () -> {
                  current = null;
                  oldestJob = null;
                });
          }
        });
  }

  @Override
  public long getStallNanos(long nowNanos) {
    DecodeJob<T> job = oldestJob;
    return job == null || job.isDone()
        ? super.getStallNanos(nowNanos)
        : Math.max(0, nowNanos - job.getStartNanos());
  }

  /**
   * A retry of one record, or a dependency that hangs, makes successive calls time out. A poll of
   * many slow calls is no stall either.
   */
  @Override
  protected boolean isInputSuspected(Duration callTimeout) {
    return getCallGuard().isInLongCall() || getCallGuard().hasProgressed();
  }

  @Override
  public synchronized void superviseCalls(long nowNanos, Duration callTimeout) {
    supervisionCount.incrementAndGet();
    super.superviseCalls(nowNanos, callTimeout);
    if (supervisedJobs.removeIf(job -> job.superviseCall(nowNanos, callTimeout))) {
      wakeUp();
    }
  }

  @Override
  protected void recoverFromAbandonedCall(CallTimeoutException failure) {
    if (requireNonNull(current).recoverFromAbandonedCall(failure)) {
      closeReader();
    }
  }

  void startDecoding(DecodeJob<T> job) {
    supervisedJobs.add(job);
    job.startDecoding(
        definition.decodeExecutor(),
        definition.clock().getElapsedNanos(),
        () -> {
          supervisedJobs.remove(job);
          wakeUp();
        });
  }

  /** Returns a coarse time that is cheap to read for each record, and omits process pauses. */
  long getSupervisionCount() {
    return supervisionCount.get();
  }

  UnassignedSplits getUnassignedSplits() {
    return unassignedSplits;
  }

  RetainedBatches getReplayBuffer() {
    return retainedBatches;
  }

  RetainedBatches getPrefetchedBatches() {
    return prefetchedBatches;
  }

  void setOldestJob(@Nullable DecodeJob<T> job) {
    oldestJob = job;
  }

  void setBacklogged(boolean hasBacklog) {
    if (hasBacklog != isBacklogged) {
      isBacklogged = hasBacklog;
      definition.backloggedTaskCount().addAndGet(hasBacklog ? 1 : -1);
    }
  }

  /** Returns this task's share of the threads, which the tasks with a backlog divide evenly. */
  int getDecodeThreadCount() {
    return isBacklogged
        ? definition.decodeThreadCount() / definition.backloggedTaskCount().get()
        : 1;
  }

  @Override
  public boolean canShareThread() {
    return current != null && current.isPollingOnSchedule();
  }

  @Override
  protected long processInput() {
    String sourceName = definition.node().name();
    if (current != null) {
      current.reportStalls();
    } else {
      getActivity().setState(TaskActivity.State.IDLE, definition.clock());
    }
    try {
      // The reader is created before the first attempt, because that can take a second.
      SourceReader openReader = openReader();
      if (prefetch != null) {
        return continuePrefetch(prefetch, openReader);
      }
      long waitNanos = current == null ? WAIT_FOR_WAKE_UP : current.readRecords(openReader);
      if (current != null) {
        current.recordBackpressure();
      }
      if (warmUp != null && current != null) {
        return Math.min(waitNanos, continueWarmUp(warmUp, openReader));
      }
      return (current == null || !current.hasSplits()) && openReader.maintainConnections()
          ? Math.min(waitNanos, MAINTENANCE_INTERVAL_NANOS)
          : waitNanos;
    } catch (IOException e) {
      if (!status.hasReadFailure()) {
        LOG.warn("Cannot read source '{}'; retrying: {}", sourceName, e.getMessage());
      }
      status.setReadFailure(e);
      if (current != null) {
        current.recordBackpressure();
      }
      return RETRY_DELAY_NANOS;
    } catch (RuntimeException e) {
      String message = "The connector of source '%s' failed: %s".formatted(sourceName, e);
      LOG.error("{}", message, e);
      if (listener != null) {
        listener.onFailure(
            AttemptFailure.newBuilder()
                .setKind(AttemptFailure.Kind.KIND_SOURCE)
                .setMessage(message)
                .build());
      }
      clearAttempt();
      closeReader();
      return WAIT_FOR_WAKE_UP;
    }
  }

  @Override
  protected long getMaxBlockingNanos() {
    return MAX_CONNECTOR_CALL_NANOS;
  }

  @Override
  protected void interruptWait() {
    SourceReader openReader = reader;
    if (openReader != null) {
      openReader.wakeUp();
    }
  }

  @Override
  public void onStop() {
    unassignedSplits.releaseEnumerator();
    retainedBatches.clear();
    discardPrefetch();
    closeReader();
  }

  /** A failure only ends the prefetch. The attempt that gets the split reports it. */
  private long continuePrefetch(SplitPrefetch<T> running, SourceReader openReader) {
    try {
      if (!running.isFinished()) {
        return running.readRecords(openReader);
      }
    } catch (IOException e) {
      LOG.debug("The prefetch of source '{}' has ended early", definition.node().name(), e);
    }
    prefetch = null;
    return RUN_AGAIN;
  }

  private void discardPrefetch() {
    prefetch = null;
    prefetchedBatches.clear();
  }

  /** A failure only ends the warm-up. The split's own reader reports it. */
  private long continueWarmUp(SourceWarmUp<T> running, SourceReader openReader) {
    try {
      if (!running.isFinished()) {
        return running.readRecords(openReader);
      }
    } catch (IOException e) {
      LOG.info(
          "The warm-up of source '{}' has ended early: {}",
          definition.node().name(),
          e.getMessage());
    }
    warmUp = null;
    isWarmUpNeeded = false;
    return RUN_AGAIN;
  }

  private void clearAttempt() {
    prefetch = null;
    warmUp = null;
    current = null;
    listener = null;
    setBacklogged(false);
    oldestJob = null;
    status.setLag(SourceLag.NONE);
    status.setRecordFailure(null);
    status.setEventTimeWaitCause(null);
    status.setReadFailure(null);
  }

  private SourceReader openReader() throws IOException {
    SourceReader openReader = reader;
    if (openReader == null) {
      openReader = definition.connector().createReader();
      reader = openReader;
    }
    return openReader;
  }

  private void closeReader() {
    try (SourceReader _ = reader) {
      reader = null;
    } catch (IOException | RuntimeException e) {
      LOG.warn("Cannot close the reader of source '{}'", definition.node().name(), e);
    }
  }
}
