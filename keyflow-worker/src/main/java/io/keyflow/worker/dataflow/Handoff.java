package io.keyflow.worker.dataflow;

import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.worker.shuffle.SavePlan;
import java.util.BitSet;

/**
 * The data plane of one worker in one handoff. The methods are called in the order of their
 * declaration. A new attempt ends the handoff at any point.
 *
 * <p>Thread ownership: the control thread, on which the {@link Listener} is also called.
 */
public interface Handoff {
  /** Receives the progress of a handoff until it ends. */
  interface Listener {
    /** The worker has a copy of each incoming key group, and reaches its future peers (H5). */
    void onCopied();

    /** Returns the {@code lag_ms} of an answer of this worker that reflects that time (Q3). */
    long computeLagMillis(long readUpToNanos);

    /** Key groups have arrived, which had at most this lag at a moment after the barrier. */
    void onSenderLag(long lagMillis);

    /** Every task has passed the barrier, and continues with its new key groups and splits. */
    void onTransferred();

    /** Their previous owner no longer answers for these key groups (H2). */
    void onReleased(BitSet keyGroups);

    /** A connection of the handoff has failed. */
    void onFailure(long peerIncarnation, String cause);
  }

  /** Returns the number of incoming key groups that have a copy, summed over the stages. */
  long getCopiedCount();

  /** Sends the barrier, behind which the tasks use the next epoch's channels (H1). */
  void sendBarrier(CheckpointId checkpointId, SavePlan savePlan);

  /** Lets the new owners answer. This worker must have stopped answering for their key groups. */
  void releaseKeyGroups();

  /**
   * Before the barrier, discards the handoff. After the release, frees the previous epoch's state
   * and channels, which requires a completed checkpoint from the barrier on (H4).
   */
  void close();
}
