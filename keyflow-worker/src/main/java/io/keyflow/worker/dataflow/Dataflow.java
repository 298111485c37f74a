package io.keyflow.worker.dataflow;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.evolution.JobSchema;
import io.keyflow.checkpoint.SegmentDirectory;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.HeldEventsRequest;
import io.keyflow.protocol.control.HeldEventsResponse;
import io.keyflow.protocol.control.WaitCondition;
import io.keyflow.protocol.control.WorkerStatistics;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.id.OwnershipEpoch;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.rejected.Resubmission;
import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.worker.backup.Backups;
import io.keyflow.worker.backup.LogParts;
import io.keyflow.worker.shuffle.SavePlan;
import io.keyflow.worker.task.WorkerJob;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * The source tasks, shuffle and keyed tasks of one worker. They outlive attempts.
 *
 * <p>Thread ownership: the control thread, on which {@link DataflowListener} is also called, unless
 * a method says otherwise. No method blocks. A call for an attempt other than the latest is
 * ignored.
 */
public interface Dataflow extends AutoCloseable {
  /**
   * Abandons the current attempt and starts a higher one. Tasks begin to roll back at once, so the
   * caller must stop serving queries first (L4).
   */
  void startAttempt(DataflowPlan plan);

  /**
   * Makes a later {@link #startAttempt} faster if it has {@code assignment}, of which this worker
   * must be a member, and {@code splits}. The present attempt continues.
   */
  void prepareAttempt(Assignment assignment, List<SplitPosition> splits);

  /**
   * Runs {@code plan}, whose only member is this worker, on empty state. The listener is not
   * called, and nothing leaves the worker. Requires that the worker is no member of the latest
   * attempt.
   */
  void startWarmUp(DataflowPlan plan);

  /** Returns some keys of the events that were processed since the previous sample. */
  List<String> drainKeySamples();

  /** Ends the warm-up and frees its state. A new attempt does so too. */
  void stopWarmUp(OwnershipEpoch epoch);

  /**
   * Reads some records of each of {@code splits} and discards the results, unless this process has
   * read that source before. It takes at most {@code duration} from the first record.
   */
  void warmUpSources(List<SplitPosition> splits, Duration duration);

  /**
   * Starts a handoff from {@code previous} to the assignment of {@code plan}. This worker must be
   * in one of them, and in no other handoff or warm-up.
   */
  Handoff startHandoff(Assignment previous, DataflowPlan plan, Handoff.Listener listener);

  /**
   * Hands over key groups that {@link DataflowListener#onRolledBack} asked for, in any number of
   * calls. Every one must arrive, empty ones too. Those of an old attempt are closed.
   */
  void adoptKeyGroups(AttemptId attempt, int stageIndex, List<DetachedKeyGroup> keyGroups);

  /** Makes the sources record their positions and send a barrier. Every member must be told. */
  void triggerCheckpoint(AttemptId attempt, CheckpointId checkpointId, SavePlan savePlan);

  /** Ends the alignment of a checkpoint that will never complete, and frees its snapshots. */
  void abortCheckpoint(AttemptId attempt, CheckpointId checkpointId);

  /** Frees the undo data and the buffered output up to a durable checkpoint (K2). Idempotent. */
  void completeCheckpoint(CheckpointId checkpointId);

  /** Frees the deltas that a completed snapshot contains (K3). Idempotent. */
  void completeSnapshot(CheckpointId checkpointId);

  /** Selects where the segments of the next attempt are. */
  void setSegmentDirectory(SegmentDirectory directory);

  LogParts getLogParts();

  Backups getBackups();

  /**
   * Supplies the pending resubmissions of rejected records, which the attempt's first worker reads.
   */
  void updateResubmissions(
      AttemptId attempt, List<Resubmission> resubmissions, CheckpointStore store);

  /** Returns the job of the latest attempt, or the one that this standby has changed to. */
  JobStages getJob();

  /**
   * Starts the tasks of {@code job} beside the present ones, loads its reference tables and warms
   * it up. No other job may be prepared. The dataflow unloads the job when it no longer needs it.
   *
   * @param job may be the present job, whose state then changes to {@code schema}
   */
  JobPreparation prepareJob(WorkerJob job, JobSchema schema, JobPreparation.Plan plan);

  /** Stops the prepared job. */
  void discardPreparedJob();

  /**
   * Replaces the present job with the prepared one. Requires that the worker is no member of {@code
   * attempt}, which is the latest, and in no handoff or warm-up.
   */
  void changeStandbyJob(AttemptId attempt);

  /**
   * Returns an upper bound on the age of the input that this worker's tasks have not processed
   * (Q3). Any thread may call this.
   */
  long getLagMillis();

  CatchUpSample sampleCatchUp();

  /**
   * Fails the attempt if its records in flight cost too much, and returns the limit that the queues
   * of all workers should have, or 0 for none (B3). Call it several times a second.
   */
  long checkQueues();

  /** Applies the least result of {@link #checkQueues} on any worker. */
  void setQueueLimit(long limitBytes);

  /** Limits the state in memory to what the other workers can back up; 0 means no limit. */
  void setMaxResidentBytes(long sizeBytes);

  /** Returns what the tasks are waiting for and retry by themselves. */
  List<WaitCondition> getWaitConditions(boolean isCatchingUp);

  /**
   * Applies an operator's request, and passes the response to {@code receiver} on the control
   * thread. Does nothing in another attempt, or before the state is restored.
   */
  void handleHeldEventsRequest(HeldEventsRequest request, Consumer<HeldEventsResponse> receiver);

  /** Returns whether an output buffer is filling, so that a checkpoint should start early. */
  boolean isCheckpointRequested();

  /** Returns whether only a snapshot satisfies that request, because memory is short. */
  boolean isSnapshotRequested();

  /** Returns whether there is output that no durable checkpoint contains. */
  boolean hasUnsavedOutput();

  /** Returns every statistic except the query counts. Call it about once a second. */
  WorkerStatistics sampleStatistics();

  /** Stops the tasks, which then close their readers and free their state. */
  @Override
  void close();
}
