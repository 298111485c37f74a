package io.keyflow.worker.shuffle;

import io.keyflow.protocol.id.CheckpointId;

/**
 * Separates the records that a checkpoint reflects from those that it does not.
 *
 * @param baseCheckpointId the durable checkpoint on which this one's stored deltas build, or NONE
 *     if it is only replicated
 * @param sourceTimeMillis all input that existed upstream at this job time precedes the barrier, so
 *     keys may expire up to it (K6). {@code Long.MIN_VALUE} if unknown, or {@link #NO_INPUT}
 * @param jobTimeMillis the least job time at which a source task has sent the barrier, with the
 *     same special values
 */
public record Barrier(
    CheckpointId checkpointId,
    CheckpointId baseCheckpointId,
    long sourceTimeMillis,
    long jobTimeMillis)
    implements StreamElement {
  /** The source time of a task without splits. */
  public static final long NO_INPUT = Long.MAX_VALUE;

  /** Creates the barrier of a task that does not limit the job time. */
  public Barrier(CheckpointId checkpointId, CheckpointId baseCheckpointId, long sourceTimeMillis) {
    this(checkpointId, baseCheckpointId, sourceTimeMillis, NO_INPUT);
  }

  /** Returns whether the checkpoint is uploaded, and not only replicated. */
  public boolean isUploaded() {
    return !baseCheckpointId.equals(CheckpointId.NONE);
  }

  /** Returns this barrier with a source time of at most {@code maxMillis}. */
  public Barrier limitSourceTime(long maxMillis) {
    return new Barrier(
        checkpointId, baseCheckpointId, Math.min(sourceTimeMillis, maxMillis), jobTimeMillis);
  }

  /** Combines two inputs' barriers of one checkpoint. */
  Barrier mergeWith(Barrier other) {
    return new Barrier(
        checkpointId,
        baseCheckpointId,
        Math.min(sourceTimeMillis, other.sourceTimeMillis),
        Math.min(jobTimeMillis, other.jobTimeMillis));
  }
}
