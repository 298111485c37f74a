package io.keyflow.worker.dataflow;

import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.ReplicatedRestore;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.id.OwnershipEpoch;
import io.keyflow.protocol.manifest.InputPosition;
import java.util.List;

/**
 * One worker's view of an ownership epoch.
 *
 * @param assignment all members. A worker that is not among them frees its state and reports
 *     nothing
 * @param replicatedRestore the default instance, unless the epoch restores a replicated checkpoint
 * @param input this worker's splits and the stage clocks, as of the restored checkpoint (R1)
 * @param readUpToMillis the cluster time up to which the restored checkpoint had read all splits
 *     (Q3), or 0 if it is unknown
 */
public record DataflowPlan(
    AttemptId attempt,
    OwnershipEpoch epoch,
    Assignment assignment,
    CheckpointId durableCheckpointId,
    ReplicatedRestore replicatedRestore,
    InputPosition input,
    long readUpToMillis,
    JobChange jobChange) {
  /**
   * How the job of an attempt differs from earlier ones.
   *
   * @param startsPreparedJob whether the job of {@link Dataflow#prepareJob} replaces the present
   *     one
   * @param addedStages those that the restored checkpoint lacks
   * @param addedSources those whose data the previous attempt's job has not read
   */
  public record JobChange(
      boolean startsPreparedJob, List<String> addedStages, List<String> addedSources) {
    public static final JobChange NONE = new JobChange(false, List.of(), List.of());
  }

  /** Creates a plan that restores no replicated checkpoint. */
  public DataflowPlan(
      AttemptId attempt,
      OwnershipEpoch epoch,
      Assignment assignment,
      CheckpointId durableCheckpointId,
      InputPosition input,
      long readUpToMillis) {
    this(
        attempt,
        epoch,
        assignment,
        durableCheckpointId,
        ReplicatedRestore.getDefaultInstance(),
        input,
        readUpToMillis,
        JobChange.NONE);
  }

  boolean isWarmUp() {
    return durableCheckpointId.equals(CheckpointId.NONE);
  }

  public boolean restoresReplicatedCheckpoint() {
    return replicatedRestore.getCheckpointId() > 0;
  }

  public CheckpointId getRestoreCheckpointId() {
    return restoresReplicatedCheckpoint()
        ? new CheckpointId(replicatedRestore.getCheckpointId())
        : durableCheckpointId;
  }

  /** Returns the worker's index in the assignment, or -1 if it is no member. */
  int findWorkerIndex(long incarnation) {
    return AssignmentUpdates.findWorkerIndex(assignment, incarnation);
  }

  DataflowPlan withAssignment(Assignment newAssignment) {
    return new DataflowPlan(
        attempt,
        epoch,
        newAssignment,
        durableCheckpointId,
        replicatedRestore,
        input,
        readUpToMillis,
        jobChange);
  }
}
