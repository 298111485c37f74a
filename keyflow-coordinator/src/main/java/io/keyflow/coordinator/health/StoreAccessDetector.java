package io.keyflow.coordinator.health;

import io.keyflow.coordinator.checkpoint.CheckpointController;
import io.keyflow.coordinator.membership.Membership;
import java.util.Optional;

/**
 * Finds workers that cannot use the checkpoint store although others can. Confined to the control
 * thread.
 */
final class StoreAccessDetector {
  private final Membership membership;
  private final CheckpointController checkpoints;
  private Optional<WorkerFault> checkpointFailure = Optional.empty();

  StoreAccessDetector(Membership membership, CheckpointController checkpoints) {
    this.membership = membership;
    this.checkpoints = checkpoints;
  }

  /** Returns the member that alone keeps consecutive checkpoints from completing. */
  Optional<WorkerFault> findFault(long nowNanos) {
    checkpointFailure =
        checkpoints
            .findRepeatedlyFailingWorker()
            .filter(membership::isMember)
            .map(
                worker ->
                    checkpointFailure
                        .filter(known -> known.workers().contains(worker))
                        .orElse(
                            new WorkerFault(
                                worker,
                                WorkerFault.Kind.STORE_ACCESS,
                                "is the only worker that does not acknowledge checkpoints",
                                nowNanos)));
    return checkpointFailure;
  }
}
