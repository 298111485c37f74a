package io.keyflow.worker.task.source;

import static java.util.Objects.requireNonNull;

import io.keyflow.protocol.manifest.HeldRecord;
import io.keyflow.protocol.manifest.HeldRecord.FailureKind;
import io.keyflow.runtime.Clock;
import io.keyflow.worker.task.TaskEpoch;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Retries the records of one split for which the job's code has failed.
 *
 * <p>A failed record first <em>blocks</em> its split, because a failing dependency must not change
 * the order. It is <em>held</em>, which lets the later records pass, once it has failed for {@code
 * source.hold-delay}, and again just after a later record has succeeded in a probe. Held records
 * are part of the split's position.
 *
 * <p>Thread ownership: the source task's thread.
 */
final class SourceRetrier<T> {
  private static final long STEP_NANOS = 5_000_000;
  private static final long FIRST_DELAY_NANOS = 50_000_000;
  private static final long MAX_BLOCKED_DELAY_NANOS = 2_000_000_000;

  /** While queries wait for the blocked split (R2). */
  private static final long MAX_REPLAY_DELAY_NANOS = 200_000_000;

  private static final long MAX_HELD_DELAY_NANOS = 60_000_000_000L;
  private static final int MAX_PROBE_COUNT = 32;

  private static final long LATER_TIMEOUT_DELAY_NANOS = 3_600_000_000_000L;

  /** A cache can serve other records through an outage, so their success proves less. */
  private static final int NETWORK_HOLD_DELAY_FACTOR = 30;

  /** Failing calls leave this multiple of their duration to the task's other splits. */
  private static final int IDLE_TIME_PER_FAILED_TIME = 4;

  /** A probe of a dependency that hangs costs a thread. */
  private static final int MAX_ABANDONED_THREAD_COUNT = 3;

  private final SourceTask<T> task;
  private final TaskEpoch epoch;
  private final Clock clock;
  private final SplitState split;
  private final BlockedRecords blocked;
  private final List<HeldRecord> held;
  private final SplitRetrySchedule schedule;
  private final long maxHeldBytes;
  private final Runnable heldChangeListener;
  private SourceCaller<T> caller;

  /** Completes the call in progress, on this thread or on the one that replaces it. */
  private @Nullable Consumer<@Nullable Throwable> callCompletion;

  /** {@code heldChangeListener} runs when a record is added to the held ones or removed. */
  SourceRetrier(
      SourceTask<T> task,
      TaskEpoch epoch,
      SplitState split,
      SourceCaller<T> caller,
      Runnable heldChangeListener) {
    this.task = task;
    this.epoch = epoch;
    this.clock = task.getDefinition().clock();
    this.split = split;
    this.blocked = split.getBlockedRecords();
    this.held = split.getHeldRecords();
    this.caller = caller;
    this.heldChangeListener = heldChangeListener;
    this.schedule = split.getRetrySchedule();
    maxHeldBytes =
        task.getDefinition().config().maxHeldSize().bytes() / epoch.splits().getSplitCount();
  }

  SplitState getSplit() {
    return split;
  }

  boolean isDue(long nowNanos) {
    return isHeldDue(nowNanos) || isHeadDue(nowNanos);
  }

  /** Processes due records, for one step or until the output has no credit. */
  void retryDueRecords() {
    long endNanos = clock.getElapsedNanos() + STEP_NANOS;
    for (long nowNanos = clock.getElapsedNanos();
        nowNanos < endNanos && isDue(nowNanos) && caller.getOutput().hasCredit();
        nowNanos = clock.getElapsedNanos()) {
      if (isHeldDue(nowNanos)) {
        retryHeldRecord(nowNanos);
      } else {
        retryHead(nowNanos);
      }
    }
  }

  /** Continues with {@code newCaller}, and completes the abandoned call if this object made it. */
  void recoverFromAbandonedCall(SourceCaller<T> newCaller, Throwable failure) {
    caller = newCaller;
    if (callCompletion != null) {
      completeCall(failure);
    }
  }

  /** Returns the record that blocks the split, or null. */
  @Nullable HeldRecord getFailedHead() {
    return blocked.findFailedHead();
  }

  boolean hasCapacityFor(HeldRecord record) {
    return held.stream().mapToLong(HeldRecord::getSerializedSize).sum() + record.getSerializedSize()
        <= maxHeldBytes;
  }

  /** Retries a held or blocking record at once, also if its call has timed out. */
  void requestRetry(HeldRecord record) {
    int index = held.indexOf(record);
    if (index >= 0) {
      held.set(index, record.toBuilder().clearJobFingerprint().build());
      schedule.heldIndex = 0;
      schedule.heldDueNanos = Long.MIN_VALUE;
    } else {
      schedule.isHeadRetryRequested = true;
      schedule.headDueNanos = Long.MIN_VALUE;
    }
  }

  /** Makes the records that have been delivered so far be rejected if they fail. */
  void rejectLaterFailures() {
    schedule.rejectionEndOffset = split.getReaderOffset();
  }

  /** Returns how many offsets of {@link #rejectLaterFailures} have not been processed. */
  long countUnresolvedOffsets() {
    return Math.max(schedule.rejectionEndOffset, split.getNextOffset()) - split.getNextOffset();
  }

  /** Moves a held or blocking record to the rejected records. */
  void rejectRecord(HeldRecord record) {
    caller.rejectRecord(split, record);
    int index = held.indexOf(record);
    if (index >= 0) {
      removeHeldRecord(index);
    } else {
      removeHead();
    }
  }

  private boolean isHeldDue(long nowNanos) {
    return !held.isEmpty() && nowNanos >= schedule.heldDueNanos;
  }

  private boolean isHeadDue(long nowNanos) {
    return blocked.hasHead() && nowNanos >= schedule.headDueNanos;
  }

  private void retryHead(long startNanos) {
    if (blocked.getHead().getOffset() != schedule.blockedOffset) {
      schedule.blockedOffset = blocked.getHead().getOffset();
      schedule.blockedSinceNanos = startNanos;
      blocked.replaceHead(
          blocked.getHead().toBuilder().setFirstFailureMillis(clock.getClusterMillis()).build());
    }
    HeldRecord head = blocked.getHead();
    boolean doOthersSucceed = mayHold(head, startNanos) && probeLaterRecords(startNanos);
    if (head.getFailureKind() == FailureKind.FAILURE_KIND_ABANDONED_CALL
        && task.getAbandonedThreadCount() > 0
        && !schedule.isHeadRetryRequested) {
      holdOrDeferHead(doOthersSucceed, startNanos);
      return;
    }
    schedule.isHeadRetryRequested = false;
    processRecord(
        head,
        failure -> {
          if (failure == null) {
            if (caller.wasEmitted()) {
              split.addEvent(
                  caller.getEventTimestamp(), head.getTimestampMillis(), clock.getWallMillis());
            }
            removeHead();
            return;
          }
          blocked.replaceHead(addFailure(head, failure));
          if (head.getOffset() < schedule.rejectionEndOffset
              || isRejectedByPolicy(blocked.getHead())) {
            rejectRecord(blocked.getHead());
          } else if (head.getFailureCount() > 0) { // The first retry is immediate.
            holdOrDeferHead(doOthersSucceed, startNanos);
          }
        });
  }

  private boolean mayHold(HeldRecord head, long nowNanos) {
    if (head.getFailureCount() == 0 || !hasCapacityFor(head)) {
      return false;
    }
    long delayNanos = task.getDefinition().config().holdDelay().toNanos();
    return nowNanos - schedule.blockedSinceNanos
        >= switch (head.getFailureKind()) {
          case FAILURE_KIND_NETWORK -> NETWORK_HOLD_DELAY_FACTOR * delayNanos;
          case FAILURE_KIND_TIMEOUT, FAILURE_KIND_ABANDONED_CALL -> 0;
          case FAILURE_KIND_EXCEPTION, UNRECOGNIZED -> hasKnownCause(head) ? 0 : delayNanos;
        };
  }

  /** One bug can affect many records, and each would otherwise cost the whole delay. */
  private boolean hasKnownCause(HeldRecord head) {
    return held.stream()
        .anyMatch(record -> record.getExceptionClass().equals(head.getExceptionClass()));
  }

  private boolean probeLaterRecords(long startNanos) {
    if (task.getAbandonedThreadCount() >= MAX_ABANDONED_THREAD_COUNT) {
      return false;
    }
    for (HeldRecord probe : blocked.takeProbes(MAX_PROBE_COUNT)) {
      callCompletion = _ -> holdOrDeferHead(false, startNanos);
      boolean hasSucceeded = caller.probeRecord(split, probe);
      callCompletion = null;
      if (hasSucceeded || clock.getElapsedNanos() - startNanos > FIRST_DELAY_NANOS) {
        return hasSucceeded;
      }
    }
    return false;
  }

  private void holdOrDeferHead(boolean doOthersSucceed, long startNanos) {
    HeldRecord head = blocked.getHead();
    long nowNanos = clock.getElapsedNanos();
    if (doOthersSucceed) {
      if (held.isEmpty()) {
        schedule.heldIndex = 0;
        schedule.heldPassCount = 0;
        schedule.timeoutDueNanos = nowNanos + SplitRetrySchedule.FIRST_TIMEOUT_DELAY_NANOS;
        schedule.heldDueNanos = nowNanos + MAX_BLOCKED_DELAY_NANOS;
      }
      held.add(head.toBuilder().setJobFingerprint(task.getDefinition().jobFingerprint()).build());
      heldChangeListener.run();
      removeHead();
    } else {
      schedule.headDueNanos =
          nowNanos
              + Math.max(
                  computeDelayNanos(
                      head.getFailureCount() - 2,
                      epoch.memoryQuota().isReplaying()
                          ? MAX_REPLAY_DELAY_NANOS
                          : MAX_BLOCKED_DELAY_NANOS),
                  IDLE_TIME_PER_FAILED_TIME * (nowNanos - startNanos));
    }
  }

  private void removeHead() {
    blocked.removeHead();
    schedule.headDueNanos = Long.MIN_VALUE;
    schedule.isHeadRetryRequested = false;
  }

  /** Retries the next record of a pass over all held ones, which keeps their order. */
  private void retryHeldRecord(long startNanos) {
    if (schedule.heldIndex >= held.size()) {
      schedule.heldIndex = 0;
      schedule.heldDueNanos =
          startNanos
              + Math.max(
                  MAX_BLOCKED_DELAY_NANOS,
                  computeDelayNanos(schedule.heldPassCount++, MAX_HELD_DELAY_NANOS));
      return;
    }
    HeldRecord record = held.get(schedule.heldIndex);
    String fingerprint = task.getDefinition().jobFingerprint();
    if (RecordCopies.isTimeout(record)
        && record.getJobFingerprint().equals(fingerprint)
        && (startNanos < schedule.timeoutDueNanos || task.getAbandonedThreadCount() > 0)) {
      schedule.heldIndex++;
      return;
    }
    processRecord(
        record,
        failure -> {
          if (failure == null) {
            removeHeldRecord(schedule.heldIndex);
            return;
          }
          HeldRecord failed =
              addFailure(record, failure).toBuilder().setJobFingerprint(fingerprint).build();
          held.set(schedule.heldIndex++, failed);
          long nowNanos = clock.getElapsedNanos();
          if (RecordCopies.isTimeout(failed)) {
            schedule.timeoutDueNanos = nowNanos + LATER_TIMEOUT_DELAY_NANOS;
          }
          if (nowNanos - startNanos > STEP_NANOS) {
            schedule.heldDueNanos = nowNanos + IDLE_TIME_PER_FAILED_TIME * (nowNanos - startNanos);
          }
          if (isRejectedByPolicy(failed)) {
            rejectRecord(failed);
          }
        });
  }

  private void removeHeldRecord(int index) {
    held.remove(index);
    schedule.heldIndex -= index < schedule.heldIndex ? 1 : 0;
    heldChangeListener.run();
  }

  private void processRecord(HeldRecord record, Consumer<@Nullable Throwable> completion) {
    callCompletion = completion;
    long jobMillis = epoch.jobClock().convertToJobMillis(clock.getElapsedNanos());
    completeCall(caller.processRecord(split, record, jobMillis));
  }

  private void completeCall(@Nullable Throwable failure) {
    Consumer<@Nullable Throwable> completion = requireNonNull(callCompletion);
    callCompletion = null;
    completion.accept(failure);
  }

  private HeldRecord addFailure(HeldRecord record, Throwable failure) {
    task.getStatus().logFailure(split, record.getOffset(), failure, clock.getElapsedNanos());
    return RecordCopies.addFailure(record, failure);
  }

  private boolean isRejectedByPolicy(HeldRecord record) {
    return task.getDefinition().node().failurePolicy().rejectsAfter(record.getFailureCount());
  }

  private static long computeDelayNanos(int previousDelayCount, long maxNanos) {
    return Math.min(maxNanos, FIRST_DELAY_NANOS << Math.clamp(previousDelayCount, 0, 16));
  }
}
