package io.keyflow.worker.control;

import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.AttemptFailure;
import io.keyflow.protocol.control.PhaseTimes;
import io.keyflow.protocol.control.WorkerPhase;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** This worker's part in one attempt, and how far it has got. Confined to the control thread. */
final class AttemptProgress {
  final long attempt;
  final Assignment assignment;
  final long restoreCheckpointId;
  final long startNanos;

  /** This worker's index in {@link #assignment}, or -1 if it is not a member. */
  final int workerIndex;

  final BitSet ownedKeyGroups;
  final PhaseTimes.Builder phaseTimes = PhaseTimes.newBuilder();
  WorkerPhase phase;
  @Nullable AttemptFailure failure;

  AttemptProgress(
      long attempt,
      Assignment assignment,
      long incarnation,
      long restoreCheckpointId,
      long startNanos) {
    this.attempt = attempt;
    this.assignment = assignment;
    this.restoreCheckpointId = restoreCheckpointId;
    this.startNanos = startNanos;
    workerIndex =
        IntStream.range(0, assignment.getWorkersCount())
            .filter(
                index -> assignment.getWorkers(index).getWorker().getIncarnation() == incarnation)
            .findFirst()
            .orElse(-1);
    ownedKeyGroups =
        workerIndex < 0
            ? new BitSet()
            : KeyGroupSets.decode(assignment.getWorkers(workerIndex).getKeyGroups());
    phase = workerIndex < 0 ? WorkerPhase.WORKER_PHASE_STANDBY : WorkerPhase.WORKER_PHASE_RESTORING;
  }
}
