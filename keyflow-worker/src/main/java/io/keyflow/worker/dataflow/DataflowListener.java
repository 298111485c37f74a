package io.keyflow.worker.dataflow;

import io.keyflow.protocol.control.AttemptFailure;
import io.keyflow.protocol.id.AttemptId;
import java.util.BitSet;
import java.util.List;

/**
 * Receives the progress of the latest attempt, combined over all tasks of the worker.
 *
 * <p>Thread ownership: the control thread; never called from within a call to {@link Dataflow}.
 * {@link #onRolledBack}, {@link #onRestored} and {@link #onCaughtUp} occur once each, in this
 * order.
 */
public interface DataflowListener {
  /**
   * Every keyed task has returned to the restore checkpoint.
   *
   * @param missingKeyGroups by stage index, the owned key groups that must be read from the
   *     checkpoint and passed to {@link Dataflow#adoptKeyGroups}; possibly none
   */
  void onRolledBack(AttemptId attempt, List<BitSet> missingKeyGroups);

  /**
   * The tasks of a new job have the state of the previous one, so that its views can be read. It
   * precedes {@link #onRolledBack} of the job's first attempt.
   */
  default void onJobChanged(JobStages job) {}

  /** Every keyed task has all its key groups. */
  void onRestored(AttemptId attempt);

  /** Every source task has sought its restored offsets. */
  void onSourcesPositioned(AttemptId attempt);

  /**
   * Every keyed task has the catch-up marker of every source: the logged positions are reached
   * (R2).
   */
  void onCaughtUp(AttemptId attempt);

  /** {@link Dataflow#getLagMillis} may have dropped sharply. A gradual decrease is not reported. */
  default void onLagDropped(AttemptId attempt) {}

  /** Every task has passed a barrier. The listener must close {@code snapshot}. */
  void onSnapshot(WorkerSnapshot snapshot);

  /** The attempt cannot continue on this worker. Called at most once per attempt. */
  void onFailure(AttemptId attempt, AttemptFailure failure);
}
