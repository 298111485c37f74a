package io.keyflow.worker.shuffle;

import io.keyflow.protocol.id.CheckpointId;

/**
 * Separates the records that a checkpoint reflects from those that it does not.
 *
 * @param baseCheckpointId the durable checkpoint on which this one's stored deltas build, or NONE
 *     if it is only replicated
 * @param sourceTimeMillis all input that existed upstream at this job time precedes the barrier, so
 *     keys may expire up to it (K6). {@code Long.MIN_VALUE} if unknown, or {@link #NO_INPUT}
 */
public record Barrier(
    CheckpointId checkpointId, CheckpointId baseCheckpointId, long sourceTimeMillis)
    implements StreamElement {
  /** The source time of a task without splits. */
  public static final long NO_INPUT = Long.MAX_VALUE;

  /** Returns whether the checkpoint is uploaded, and not only replicated. */
  public boolean isUploaded() {
    return !baseCheckpointId.equals(CheckpointId.NONE);
  }

  /** Returns this barrier with a source time of at most {@code maxMillis}. */
  public Barrier limitSourceTime(long maxMillis) {
    return new Barrier(checkpointId, baseCheckpointId, Math.min(sourceTimeMillis, maxMillis));
  }
}
