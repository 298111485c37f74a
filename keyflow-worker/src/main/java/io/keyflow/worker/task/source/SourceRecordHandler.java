package io.keyflow.worker.task.source;

import io.keyflow.api.connector.RecordAttributes;
import io.keyflow.api.connector.ResumePosition;
import io.keyflow.api.connector.SourceReader;
import io.keyflow.operators.call.CallAbandonedError;
import io.keyflow.protocol.manifest.HeldRecord;
import io.keyflow.runtime.Clock;
import io.keyflow.worker.task.RejectedRecord;
import io.keyflow.worker.task.TaskEpoch;
import io.keyflow.worker.task.TaskOutput;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes the records of a source task's polls to the job's code. On the task's thread, a record
 * that fails goes to its split's {@link BlockedRecords}, and so do all later ones. In a {@link
 * DecodeJob} it ends the job, whose records are then read again.
 *
 * <p>Thread ownership: the source task's thread, or that of a running {@link DecodeJob}.
 */
final class SourceRecordHandler<T> implements AttributedRecordHandler {
  private static final long NO_OFFSET = Long.MIN_VALUE;

  /** Credit is checked only between polls, so the records after this much output are read again. */
  private static final long MAX_POLL_OUTPUT_BYTES = 16 << 20;

  /**
   * No barrier or rollback passes during a poll, so the reader is asked to end it after 0.2 to 0.4
   * s.
   */
  private static final int POLL_END_SUPERVISION_COUNT = 2;

  /** If the reader continues, the records after 3 s are read again. */
  private static final int MAX_POLL_SUPERVISION_COUNT = 15;

  private final SourceTask<T> task;
  private final SourceCaller<T> caller;
  private final boolean isParallel;
  private final boolean rejectsFailures;
  private final boolean hasEventTime;
  private final Clock clock;
  private final TaskEpoch epoch;
  private final SplitState[] splits;
  private final LongConsumer batchStart;
  private final long[] positions;
  private final @Nullable ResumePosition[] resumePositions;
  private final long[] recordTimes;

  /** By split: the latest record of this poll that need not be read again. */
  private final long[] handledOffsets;

  private final PolledEventTimes eventTimes = new PolledEventTimes();
  private boolean isInBatch;
  private long startSupervisionCount;
  private long outputLimitBytes;
  private boolean hasExceededOutputLimit;
  private long wallMillis;
  private long jobMillis;
  private int callSplitIndex;
  private long callOffset;
  private @Nullable Throwable parallelFailure;
  private @Nullable CallAbandonedError abandonment;

  /**
   * Creates a handler.
   *
   * @param isParallel whether it belongs to a {@link DecodeJob}
   * @param batchStart called at the first record of each poll, with the monotonic time
   */
  SourceRecordHandler(
      SourceTask<T> task,
      TaskEpoch epoch,
      List<SplitState> splits,
      SourceCaller<T> caller,
      boolean isParallel,
      LongConsumer batchStart) {
    SourceTask.Definition<T> definition = task.getDefinition();
    this.task = task;
    this.caller = caller;
    this.isParallel = isParallel;
    this.rejectsFailures = definition.node().failurePolicy().rejectsAfter(1);
    this.hasEventTime = definition.node().eventTime() != null;
    this.clock = definition.clock();
    this.epoch = epoch;
    this.splits = splits.toArray(SplitState[]::new);
    this.batchStart = batchStart;
    positions = new long[splits.size()];
    resumePositions = new ResumePosition[splits.size()];
    recordTimes = new long[splits.size()];
    Arrays.fill(recordTimes, Long.MIN_VALUE);
    handledOffsets = new long[splits.size()];
    Arrays.fill(handledOffsets, NO_OFFSET);
  }

  /** Returns the failure that ended a {@link DecodeJob}, or null. */
  @Nullable Throwable getParallelFailure() {
    return parallelFailure;
  }

  TaskOutput<T> getOutput() {
    return caller.getOutput();
  }

  /** Keeps the record of the latest call from being passed to the job's code when it returns. */
  void markCallFailed(Throwable failure) {
    if (!hasExceededOutputLimit) {
      splits[callSplitIndex].getRedelivery().markFailed(callOffset, failure);
    }
  }

  /**
   * Accounts for a poll whose thread was abandoned in a call. The reader's positions are unknown,
   * so the other splits read the poll's records again, and skip them.
   */
  void recoverFromAbandonedPoll(Throwable failure) {
    for (int index = 0; index < splits.length; index++) {
      splits[index].getRedelivery().markProcessed(handledOffsets[index]);
    }
    splits[callSplitIndex].advanceTo(callOffset, recordTimes[callSplitIndex]);
    markCallFailed(failure);
    eventTimes.drainTo(splits, wallMillis);
  }

  /** Records the reader's positions. Must be called after each poll. */
  void endPoll(SourceReader reader) {
    if (abandonment != null) {
      throw abandonment; // Also if the reader has replaced it with another exception.
    }
    isInBatch = false;
    Arrays.fill(handledOffsets, NO_OFFSET);
    Arrays.setAll(positions, reader::getPosition);
    for (int index = 0; index < splits.length; index++) {
      resumePositions[index] = reader.getResumePosition(index);
    }
  }

  /** Advances the splits past the last poll, once its records are in the task's output. */
  void advanceSplits() {
    for (int index = 0; index < splits.length; index++) {
      splits[index].advanceTo(positions[index], recordTimes[index]);
      splits[index].recordResumePosition(resumePositions[index]);
    }
    eventTimes.drainTo(splits, wallMillis);
  }

  @Override
  public void onRecord(
      int splitIndex,
      long recordOffset,
      long timestampMillis,
      byte @Nullable [] array,
      int arrayOffset,
      int length,
      RecordAttributes attributes) {
    long timestamp = resolveTimestamp(timestampMillis);
    decodeRecord(splitIndex, recordOffset, timestamp, array, arrayOffset, length, attributes);
  }

  @Override
  public boolean shouldEndPoll() {
    return isInBatch && isPollSlow();
  }

  boolean isPollSlow() {
    return countPollSupervisions() >= POLL_END_SUPERVISION_COUNT;
  }

  /** Returns the number of supervisions since the first record of the latest poll with records. */
  long countPollSupervisions() {
    return task.getSupervisionCount() - startSupervisionCount;
  }

  /** Replaces a missing timestamp by the wall clock. Called during the poll. */
  long resolveTimestamp(long timestampMillis) {
    if (!isInBatch) {
      isInBatch = true;
      startSupervisionCount = task.getSupervisionCount();
      outputLimitBytes = getOutput().sumWrittenBytes() + MAX_POLL_OUTPUT_BYTES;
      long nowNanos = clock.getElapsedNanos();
      batchStart.accept(nowNanos);
      // After a stop of the clocks, the cluster time is behind until a coordinator replies.
      wallMillis = clock.getWallMillis();
      jobMillis = epoch.jobClock().convertToJobMillis(nowNanos);
    }
    return timestampMillis < 0 ? wallMillis : timestampMillis;
  }

  void decodeRecord(
      int splitIndex,
      long recordOffset,
      long timestamp,
      byte @Nullable [] array,
      int arrayOffset,
      int length,
      RecordAttributes attributes) {
    SplitState split = splits[splitIndex];
    Throwable failure = null;
    if (isParallel) {
      if (parallelFailure != null) {
        return;
      }
    } else if (split.isInterrupted()) {
      if (split.getRedelivery().isProcessed(recordOffset)) {
        return;
      }
      failure = split.getRedelivery().getFailure(recordOffset);
      BlockedRecords blocked = split.getBlockedRecords();
      if (blocked.blocksRecord(recordOffset)) {
        if (blocked.needsCopy()) {
          blockRecord(
              splitIndex,
              RecordCopies.copyRecord(
                  recordOffset, timestamp, array, arrayOffset, length, attributes),
              failure);
        } else {
          blocked.dropRecord(recordOffset);
        }
        return;
      }
    }
    if (getOutput().sumWrittenBytes() > outputLimitBytes
        || (!isParallel && countPollSupervisions() >= MAX_POLL_SUPERVISION_COUNT)) {
      if (isParallel) {
        hasExceededOutputLimit = true;
        parallelFailure = new IllegalStateException("The output of the poll exceeds its limit");
      } else {
        split.getBlockedRecords().dropRecord(recordOffset);
      }
      return;
    }
    long pastTimestamp = Math.min(timestamp, wallMillis);
    recordTimes[splitIndex] = Math.max(recordTimes[splitIndex], pastTimestamp);
    if (failure == null) {
      callSplitIndex = splitIndex;
      callOffset = recordOffset;
      try {
        failure =
            caller.processRecord(
                split,
                recordOffset,
                timestamp,
                wallMillis,
                jobMillis,
                array,
                arrayOffset,
                length,
                attributes);
      } catch (CallAbandonedError e) {
        abandonment = e;
        throw e;
      }
    }
    handledOffsets[splitIndex] = recordOffset;
    if (failure != null) {
      handleFailure(
          splitIndex,
          RecordCopies.copyRecord(recordOffset, timestamp, array, arrayOffset, length, attributes),
          failure);
    } else if (hasEventTime && caller.wasEmitted()) {
      eventTimes.addEvent(splitIndex, caller.getEventTimestamp(), pastTimestamp);
    }
  }

  private void handleFailure(int splitIndex, HeldRecord record, Throwable failure) {
    if (rejectsFailures) {
      caller.rejectRecord(splits[splitIndex], RecordCopies.addFailure(record, failure));
    } else if (isParallel) {
      parallelFailure = failure;
    } else {
      blockRecord(splitIndex, record, failure);
    }
  }

  /** {@code failure} is null for a record that only follows a failed one. */
  private void blockRecord(int splitIndex, HeldRecord record, @Nullable Throwable failure) {
    BlockedRecords blocked = splits[splitIndex].getBlockedRecords();
    blocked.addRecord(failure == null ? record : RecordCopies.addFailure(record, failure));
    if (!blocked.isDropping()) {
      handledOffsets[splitIndex] = record.getOffset();
    }
  }

  @Override
  public void onInvalidRecord(
      int splitIndex,
      long recordOffset,
      long timestampMillis,
      byte[] prefix,
      String cause,
      RecordAttributes attributes) {
    SplitState split = splits[splitIndex];
    if (!isParallel && split.getRedelivery().isProcessed(recordOffset)) {
      return;
    }
    if (!isParallel && !split.getBlockedRecords().isEmpty()) {
      split.getBlockedRecords().dropRecord(recordOffset);
      return;
    }
    handledOffsets[splitIndex] = recordOffset;
    var rejection = new RejectedRecord(split.getId(), recordOffset, cause);
    rejection
        .addSourceMetadata(timestampMillis, attributes)
        .addContent(prefix)
        .getJson()
        .markTruncated();
    getOutput().rejectRecord(rejection);
  }
}
