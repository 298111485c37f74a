package io.keyflow.worker.control;

import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.AttemptFailure;
import io.keyflow.protocol.control.PhaseTimes;
import io.keyflow.protocol.control.WorkerPhase;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.id.OwnershipEpoch;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** This worker's part in one attempt, and how far it has got. Confined to the control thread. */
final class AttemptProgress {
  final AttemptId attempt;
  final long incarnation;
  final CheckpointId restoreCheckpointId;
  final long startNanos;

  /** This worker's index in {@link #assignment}, or -1 if it is not a member. */
  int workerIndex;

  OwnershipEpoch epoch = OwnershipEpoch.NONE;
  Assignment assignment;

  /** Those that this worker answers for once it has caught up. */
  final BitSet ownedKeyGroups;

  final PhaseTimes.Builder phaseTimes = PhaseTimes.newBuilder();

  /** From {@link #startNanos} until the tasks had their plans. */
  long launchMicros;

  /** From {@link #startNanos} until all tasks had the catch-up markers. */
  long markerMicros;

  WorkerPhase phase;

  @Nullable AttemptFailure failure;

  AttemptProgress(
      AttemptId attempt,
      OwnershipEpoch epoch,
      Assignment assignment,
      long incarnation,
      CheckpointId restoreCheckpointId,
      long startNanos) {
    this.attempt = attempt;
    this.incarnation = incarnation;
    this.assignment = assignment;
    this.epoch = epoch;
    this.restoreCheckpointId = restoreCheckpointId;
    this.startNanos = startNanos;
    workerIndex = AssignmentUpdates.findWorkerIndex(assignment, incarnation);
    ownedKeyGroups =
        workerIndex < 0
            ? new BitSet()
            : KeyGroupSets.decode(assignment.getWorkers(workerIndex).getKeyGroups());
    phase = workerIndex < 0 ? WorkerPhase.WORKER_PHASE_STANDBY : WorkerPhase.WORKER_PHASE_RESTORING;
  }

  void setAssignment(OwnershipEpoch newEpoch, Assignment newAssignment) {
    epoch = newEpoch;
    assignment = newAssignment;
    workerIndex = AssignmentUpdates.findWorkerIndex(newAssignment, incarnation);
  }
}
