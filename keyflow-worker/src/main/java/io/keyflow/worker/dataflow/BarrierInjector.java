package io.keyflow.worker.dataflow;

import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.worker.shuffle.Exchange;
import io.keyflow.worker.shuffle.SavePlan;
import io.keyflow.worker.task.resubmit.ResubmissionTask;

/**
 * Starts barriers at a worker's sources, and tells its tasks and channels how checkpoints end.
 *
 * <p>Thread ownership: the control thread.
 */
final class BarrierInjector {
  private final Exchange exchange;
  private final Tasks tasks;
  private final ResubmissionTask resubmissionTask;
  private CheckpointId triggeredCheckpointId = CheckpointId.NONE;
  private CheckpointId durableCheckpointId = CheckpointId.NONE;
  private CheckpointId snapshotCheckpointId = CheckpointId.NONE;

  BarrierInjector(Exchange exchange, Tasks tasks, ResubmissionTask resubmissionTask) {
    this.exchange = exchange;
    this.tasks = tasks;
    this.resubmissionTask = resubmissionTask;
  }

  /** Sets the durable checkpoint with which the tasks start in an attempt. */
  void resetDurableCheckpoint(CheckpointId checkpointId) {
    snapshotCheckpointId = CheckpointId.NONE;
    durableCheckpointId = checkpointId;
  }

  /** Ignores a checkpoint that does not follow the latest one. */
  void sendBarrier(
      DataflowAttempt attempt, DataflowEpoch epoch, CheckpointId checkpointId, SavePlan savePlan) {
    if (checkpointId.isAfter(triggeredCheckpointId)) {
      beginCheckpoint(attempt, checkpointId, savePlan);
      tasks.listSourceTasks().forEach(task -> task.triggerCheckpoint(checkpointId, savePlan));
      if (epoch.readsResubmissions()) {
        resubmissionTask.triggerCheckpoint(checkpointId, savePlan);
      }
    }
  }

  /** Sends a handoff's barrier, which is the last element of the present epoch's channels (H1). */
  void sendLastBarrier(DataflowAttempt attempt, CheckpointId checkpointId, SavePlan savePlan) {
    beginCheckpoint(attempt, checkpointId, savePlan);
    tasks.listSourceTasks().forEach(task -> task.finishEpoch(checkpointId, savePlan));
    resubmissionTask.finishEpoch(checkpointId, savePlan);
  }

  void abortCheckpointsUpTo(DataflowAttempt attempt, CheckpointId checkpointId) {
    attempt.snapshots().abortCheckpointsUpTo(checkpointId);
    exchange.abortCheckpointsUpTo(checkpointId);
  }

  /** See {@link Dataflow#completeCheckpoint}. */
  void completeCheckpoint(DataflowAttempt attempt, CheckpointId checkpointId) {
    if (checkpointId.isAfter(durableCheckpointId)) {
      durableCheckpointId = checkpointId;
      attempt.snapshots().releaseOutput(checkpointId);
      tasks.listSourceTasks().forEach(task -> task.completeCheckpoint(checkpointId));
      tasks.listKeyedTasks().forEach(task -> task.completeCheckpoint(checkpointId));
    }
  }

  /** See {@link Dataflow#completeSnapshot}. */
  void completeSnapshot(CheckpointId checkpointId) {
    if (checkpointId.isAfter(snapshotCheckpointId)) {
      snapshotCheckpointId = checkpointId;
      tasks.listKeyedTasks().forEach(task -> task.completeSnapshot(checkpointId));
    }
  }

  private void beginCheckpoint(
      DataflowAttempt attempt, CheckpointId checkpointId, SavePlan savePlan) {
    triggeredCheckpointId = checkpointId;
    attempt.snapshots().beginCheckpoint(checkpointId);
    // The new barrier could be queued behind an input that an abandoned alignment still blocks.
    exchange.abortCheckpointsBeforeNextStep(checkpointId.previous());
    completeCheckpoint(attempt, savePlan.baseCheckpointId());
  }
}
