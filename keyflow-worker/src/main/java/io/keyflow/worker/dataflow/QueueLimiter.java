package io.keyflow.worker.dataflow;

import io.keyflow.protocol.control.AttemptFailure;
import io.keyflow.worker.memory.WorkerMemory;
import io.keyflow.worker.shuffle.ShuffleConfig;
import io.keyflow.worker.task.OutputQuota;
import io.keyflow.worker.task.keyed.KeyedTaskStatistics;
import java.util.List;
import java.util.Optional;

/**
 * Requests shorter queues when records turn out to be slow or to have large output (B3). Credit is
 * granted before that is known, and no barrier can pass a queued record. So if the records in
 * flight would exhaust the heap or stop checkpoints, it also fails the attempt, which returns them
 * to the source. The leader gives the least request to all workers, because each one queues records
 * for this one.
 *
 * <p>Thread ownership: the control thread.
 */
final class QueueLimiter {
  private static final long SAMPLE_INTERVAL_NANOS = 500_000_000;
  private static final long MIN_LIMIT_BYTES = 256;

  /** A request doubles in this time, unless a sample renews it. */
  private static final double DOUBLING_NANOS = 10e9;

  /** A sample can include cheap records, so a rollback requests this much less than it shows. */
  private static final int ROLLBACK_DIVISOR = 8;

  /** The steps of the shuffle and the sources' polls, which share one output buffer. */
  private static final int QUEUE_COUNT = 4;

  private static final double MIN_BUSY_SHARE = 0.8;

  /** The processing time before one barrier at which queues are limited, and then discarded. */
  private static final long LIMITING_DELAY_NANOS = 8_000_000_000L;

  private static final long ROLLBACK_DELAY_NANOS = 15_000_000_000L;

  /** A pause of the process inside a call adds at most this to that time. */
  private static final long MAX_DELAY_PER_SAMPLE_NANOS = 2_000_000_000;

  /** One keyed task's counters at the latest sample. */
  private static final class TaskSample {
    final KeyedTaskStatistics statistics;
    long inputBytes;
    long outputBytes;
    long processingNanos;

    TaskSample(KeyedTaskStatistics statistics) {
      this.statistics = statistics;
      inputBytes = statistics.getInputBytes();
      outputBytes = statistics.getOutputBytes();
      processingNanos = statistics.getProcessingNanos();
    }
  }

  private final ShuffleConfig config;
  private final WorkerMemory memory;
  private List<TaskSample> samples = List.of();
  private long sampleNanos;
  private double requestedBytes = Double.POSITIVE_INFINITY;
  private long appliedBytes = Long.MAX_VALUE;

  /** The greatest limit under which the attempt has filled its queues. */
  private long maxAppliedBytes = Long.MAX_VALUE;

  private long delayedCheckpointId;
  private long delayNanos;
  private boolean hasFailedAttempt;
  private boolean isOverrunLimited;

  QueueLimiter(ShuffleConfig config, WorkerMemory memory, Tasks tasks) {
    this.config = config;
    this.memory = memory;
    setTasks(tasks);
  }

  void setTasks(Tasks tasks) {
    samples =
        tasks.listKeyedTasks().stream().map(task -> new TaskSample(task.getStatistics())).toList();
  }

  void startAttempt(OutputQuota quota) {
    maxAppliedBytes = appliedBytes;
    hasFailedAttempt = false;
    delayNanos = 0;
    // With the shortest queues, a rollback would only be repeated.
    isOverrunLimited = appliedBytes > MIN_LIMIT_BYTES;
    if (isOverrunLimited) {
      quota.limitOverrun(memory.getMaxOutputBytes());
    }
  }

  /** Returns the limit that every worker's queues should have, or 0 for none. */
  long getRequestedBytes() {
    return requestedBytes >= config.bufferSize().bytes()
        ? 0
        : Long.highestOneBit((long) requestedBytes);
  }

  void recordAppliedLimit(long limitBytes) {
    appliedBytes = limitBytes;
    maxAppliedBytes = Math.max(maxAppliedBytes, limitBytes);
  }

  /** Updates the request, and returns the failure with which the attempt must end, if any. */
  Optional<AttemptFailure> checkQueues(DataflowAttempt attempt, long nowNanos) {
    OutputQuota quota = attempt.outputQuota();
    // The output of the shortest queues must reach a checkpoint first, or rollbacks could repeat.
    if (!isOverrunLimited && appliedBytes > MIN_LIMIT_BYTES && !quota.isExhausted()) {
      isOverrunLimited = true;
      quota.limitOverrun(memory.getMaxOutputBytes());
    }
    boolean isOverrun = quota.isOverrun();
    if (hasFailedAttempt || (!isOverrun && nowNanos - sampleNanos < SAMPLE_INTERVAL_NANOS)) {
      return Optional.empty();
    }
    boolean isBusy = sampleTasks(attempt, nowNanos);
    long filledBytes = Math.min(maxAppliedBytes, config.bufferSize().bytes());
    boolean isDelayed =
        isBusy
            && delayNanos >= ROLLBACK_DELAY_NANOS
            && requestedBytes * ROLLBACK_DIVISOR <= filledBytes;
    if (!isOverrun && !isDelayed) {
      return Optional.empty();
    }
    hasFailedAttempt = true;
    requestedBytes =
        Math.max(
            MIN_LIMIT_BYTES, Math.min(requestedBytes, (double) filledBytes) / ROLLBACK_DIVISOR);
    String effect =
        isOverrun
            ? "have more output than fits on the heap"
            : "have become so slow that they delay checkpoint " + delayedCheckpointId;
    return Optional.of(
        AttemptFailure.newBuilder()
            .setKind(AttemptFailure.Kind.KIND_QUEUE_OVERRUN)
            .setMessage(
                "The records in flight %s. The next attempt keeps fewer in flight"
                    .formatted(effect))
            .build());
  }

  /** Returns whether a task has spent most of the time since the previous sample on records. */
  private boolean sampleTasks(DataflowAttempt attempt, long nowNanos) {
    long elapsedNanos = nowNanos - sampleNanos;
    sampleNanos = nowNanos;
    requestedBytes *= Math.pow(2, elapsedNanos / DOUBLING_NANOS);
    boolean isLimited = getRequestedBytes() > 0;
    double maxQueueOutputBytes = (double) config.outputBufferSize().bytes() / QUEUE_COUNT;
    long busyNanos = 0;
    for (TaskSample sample : samples) {
      long processingNanos = sample.statistics.getProcessingNanos() - sample.processingNanos;
      long outputBytes = sample.statistics.getOutputBytes() - sample.outputBytes;
      long inputBytes = sample.statistics.getInputBytes() - sample.inputBytes;
      sample.processingNanos += processingNanos;
      sample.outputBytes += outputBytes;
      sample.inputBytes += inputBytes;
      if (processingNanos > MIN_BUSY_SHARE * elapsedNanos) {
        busyNanos = Math.max(busyNanos, processingNanos);
        if (isLimited || delayNanos >= LIMITING_DELAY_NANOS) {
          lowerRequest((double) inputBytes / processingNanos * config.bufferTime().toNanos());
        }
      }
      if (outputBytes * samples.size() >= maxQueueOutputBytes
          && (isLimited || attempt.outputQuota().isExhausted())) {
        lowerRequest((double) inputBytes / outputBytes * maxQueueOutputBytes);
      }
    }
    long checkpointId = attempt.snapshots().getAwaitedCheckpointId().value();
    delayNanos =
        checkpointId > 0 && checkpointId == delayedCheckpointId
            ? delayNanos + Math.min(busyNanos, MAX_DELAY_PER_SAMPLE_NANOS)
            : 0;
    delayedCheckpointId = checkpointId;
    return busyNanos > 0;
  }

  private void lowerRequest(double limitBytes) {
    requestedBytes = Math.clamp(limitBytes, MIN_LIMIT_BYTES, requestedBytes);
  }
}
