package io.keyflow.worker.dataflow;

import io.keyflow.api.evolution.StageSchema;
import io.keyflow.operators.view.ViewReader;
import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.worker.task.WorkerJob;
import io.keyflow.worker.task.keyed.AppliedOffsets;

/**
 * The keyed stages of one job on this worker. A deployment replaces the instance, and the indexes
 * of one instance never change. Thread-safe.
 */
public interface JobStages {
  WorkerJob getCode();

  /** Returns the number of keyed tasks per stage. */
  int getKeyedTaskCount();

  /** Creates a reader of one task's state for one query thread. */
  ViewReader createViewReader(int stageIndex, int taskIndex);

  ColdRecordCache getColdRecords();

  /**
   * Returns a time such that one keyed task's state reflects all input that existed then. Requires
   * that the task has rolled back.
   */
  long getReadUpToNanos(int stageIndex, int taskIndex);

  AppliedOffsets getAppliedOffsets(int stageIndex, int taskIndex);

  /** See {@link io.keyflow.worker.task.keyed.RepeatedCalls#isAwaitingResults}. */
  boolean isAwaitingCallResults(int stageIndex, int taskIndex);

  /** See {@link io.keyflow.worker.task.keyed.ReplayTracker#hasRolledBack}. */
  boolean hasRolledBack(int stageIndex, int taskIndex, long attempt);

  /** See {@link io.keyflow.worker.task.keyed.ReplayTracker#getUnchangedReadUpToNanos}. */
  long getUnchangedReadUpToNanos(int stageIndex, int taskIndex);

  /** Creates an empty key group to restore into. */
  DetachedKeyGroup createDetachedKeyGroup(int stageIndex, int keyGroup);

  StageSchema getSchema(int stageIndex);
}
