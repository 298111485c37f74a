package io.keyflow.coordinator.metadata;

import io.keyflow.protocol.assignment.BarrierHistories;
import io.keyflow.protocol.assignment.JobTime;
import io.keyflow.protocol.metadata.Attempt;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompleteReplication;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import io.keyflow.protocol.metadata.Handoff;
import io.keyflow.protocol.metadata.ReplicatedCheckpoint;
import io.keyflow.protocol.metadata.StartAttempt;

/** Completes replicated checkpoints (M1), and selects the one that an attempt restores (M4, C3). */
record ReplicationTransitions(ClusterMetadata current, ClusterMetadata.Builder next) {
  /** Timers fire between a checkpoint's trigger and its snapshots. */
  private static final long ALIGNMENT_MARGIN_MILLIS = 1000;

  private static final int MAX_HISTORY_BYTES = 256 << 10;

  /** In a fallback, the leader sends the barrier history to every member. */
  private static final int MAX_SENT_HISTORY_BYTES = 64 << 20;

  /** Returns whether the command has an effect. */
  boolean completeReplication(CompleteReplication command) {
    ReplicatedCheckpoint base = current.getReplicatedCheckpoint();
    if (command.getAttempt() != current.getAttempt().getNumber()
        || command.getBaseCheckpointId() != base.getCheckpointId()
        || command.getCheckpointId() <= base.getCheckpointId()
        || command.getCheckpointId() > current.getLastCheckpointId()
        || command.getCheckpointId() < MetadataQueries.getDurableCheckpointId(current).value()) {
      return false;
    }
    next.setReplicatedCheckpoint(CheckpointDifferences.applyCompletion(base, command));
    recordBarrier(next.getReplicatedCheckpoint());
    if (command.getCheckpointId() == current.getLastCheckpointId()
        && current.getHandoff().getPhase() != Handoff.Phase.PHASE_COMMITTED) {
      next.setLastCheckpointId(command.getCheckpointId() + 1)
          .setReservedCheckpointId(command.getCheckpointId() + 1);
    }
    return true;
  }

  private void recordBarrier(ReplicatedCheckpoint replicated) {
    CompletedCheckpoint durable = MetadataQueries.getDurableCheckpoint(current);
    int memberCount = Math.max(1, current.getAttempt().getAssignment().getWorkersCount());
    next.setBarrierHistory(
        BarrierHistories.addCheckpoint(
            current.getBarrierHistory(),
            new BarrierHistories.Checkpoint(
                durable.getCheckpointId(), durable.getTriggerTimeMillis(), current.getInput()),
            new BarrierHistories.Checkpoint(
                replicated.getCheckpointId(),
                replicated.getTriggerTimeMillis(),
                replicated.getInput()),
            Math.min(MAX_HISTORY_BYTES, MAX_SENT_HISTORY_BYTES / memberCount)));
    if (next.getBarrierHistory().getBarriersCount() == 0) {
      next.clearBarrierHistory();
    }
  }

  /** Selects the checkpoint of the attempt that {@code next} has, and cancels all later ones. */
  void selectRestoredCheckpoint(StartAttempt command) {
    Attempt attempt = next.getAttempt();
    var replicas = new ReplicaIndex(current);
    long restoredId = 0;
    if (!command.getDiscardsReplicatedCheckpoint()
        && !command.hasJob()
        && replicas.canRestore(attempt.getAssignment())) {
      restoredId = current.getReplicatedCheckpoint().getCheckpointId();
      next.setReplicatedCheckpoint(
              replicas.applyRestore(attempt.getAssignment(), attempt.getEpoch()))
          .setAttempt(
              attempt.toBuilder()
                  .setReplicatedCheckpointId(restoredId)
                  .setDurableRestoreTimeMillis(getDurableRestoreTimeMillis()));
    } else if (current.hasReplicatedCheckpoint()) {
      next.clearReplicatedCheckpoint()
          .setInput(
              InputPositions.applyFallback(
                  current.getInput(), current.getReplicatedCheckpoint().getInput()));
      ReplicatedCheckpoint lost = current.getReplicatedCheckpoint();
      next.setInput(
          ReplayPositions.addRegainPosition(
              next.getInput(), lost.getInput(), current.getOutput().getReplaysList()));
      if (lost.getCheckpointId() > MetadataQueries.getDurableCheckpointId(current).value()) {
        next.setInput(
            InputPositions.addRegainTimes(
                next.getInput(),
                lost.getInput(),
                lost.getTriggerTimeMillis(),
                computeLostDurationMillis(lost)));
      }
    }
    if (command.hasJob()) {
      // Another job may compute other watermarks from the same input.
      next.setInput(InputPositions.clearRegainTimes(next.getInput()));
    }
    if (command.hasJob()) {
      next.clearBarrierHistory();
    } else if (command.hasSplitChanges() && current.hasBarrierHistory()) {
      next.setBarrierHistory(
          BarrierHistories.moveSplits(
              current.getBarrierHistory(), command.getSplitChanges().getMovesList()));
    }
    next.clearReservedCheckpointId();
    if (current.getPendingCheckpointId() > 0 && current.getPendingCheckpointId() <= restoredId) {
      next.setPendingCheckpointAttempt(MetadataQueries.getPendingAttempt(current).value());
    } else {
      next.clearPendingCheckpointId().clearPendingCheckpointAttempt();
    }
  }

  /**
   * Returns for how long the job had run from the durable checkpoint to {@code lost}. The job time
   * omits recoveries, and the wall clock can have been set back.
   */
  private long computeLostDurationMillis(ReplicatedCheckpoint lost) {
    long durableMillis = MetadataQueries.getDurableCheckpoint(current).getTriggerTimeMillis();
    long wallDurationMillis =
        lost.getTriggerTimeMillis() - Math.max(durableMillis, getDurableRestoreTimeMillis());
    long jobDurationMillis =
        JobTime.selectStartMillis(lost.getInput(), lost.getTriggerTimeMillis())
            - JobTime.selectStartMillis(current.getInput(), durableMillis);
    return Math.max(wallDurationMillis, jobDurationMillis) + ALIGNMENT_MARGIN_MILLIS;
  }

  private long getDurableRestoreTimeMillis() {
    Attempt attempt = current.getAttempt();
    return attempt.getReplicatedCheckpointId() == 0
        ? attempt.getStartTimeMillis()
        : attempt.getDurableRestoreTimeMillis();
  }
}
