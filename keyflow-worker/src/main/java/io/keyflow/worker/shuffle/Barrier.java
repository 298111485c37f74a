package io.keyflow.worker.shuffle;

import io.keyflow.protocol.id.CheckpointId;

/**
 * Separates the records that a checkpoint reflects from those that it does not.
 *
 * @param sourceTimeMillis all input that existed upstream at this job time precedes the barrier, so
 *     keys may expire up to it (K6). {@code Long.MIN_VALUE} if unknown, or {@link #NO_INPUT}
 * @param jobTimeMillis the least job time at which a source task has sent the barrier, with the
 *     same special values
 */
public record Barrier(
    CheckpointId checkpointId, SavePlan savePlan, long sourceTimeMillis, long jobTimeMillis)
    implements StreamElement {
  /** The source time of a task without splits. */
  public static final long NO_INPUT = Long.MAX_VALUE;

  /** Creates the barrier of a task that does not limit the job time. */
  public Barrier(CheckpointId checkpointId, SavePlan savePlan, long sourceTimeMillis) {
    this(checkpointId, savePlan, sourceTimeMillis, NO_INPUT);
  }

  /** Returns this barrier with a source time of at most {@code maxMillis}. */
  public Barrier limitSourceTime(long maxMillis) {
    return new Barrier(
        checkpointId, savePlan, Math.min(sourceTimeMillis, maxMillis), jobTimeMillis);
  }

  /** Combines two inputs' barriers of one checkpoint. */
  Barrier mergeWith(Barrier other) {
    return new Barrier(
        checkpointId,
        savePlan,
        Math.min(sourceTimeMillis, other.sourceTimeMillis),
        Math.min(jobTimeMillis, other.jobTimeMillis));
  }
}
