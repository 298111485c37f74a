package io.keyflow.coordinator.operation;

import io.keyflow.api.evolution.Removals;
import io.keyflow.coordinator.config.JobDeployment;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompleteCheckpoint;
import io.keyflow.protocol.rejected.ResubmissionPosition;
import java.io.IOException;
import java.util.Optional;
import java.util.Set;

/** Supplies the content of an operator's restore. Runs on the blocking executor. */
@FunctionalInterface
public interface CheckpointImporter {
  /**
   * Returns a manifest whose objects are durable in this cluster's store: either pinned, or copied
   * under names that carry the given IDs. The coordinator sets the manifest's three IDs, clears the
   * outputs of earlier checkpoints, checks that its job is compatible and writes it. A split that
   * it omits starts at the source's start offset.
   */
  Manifest importObjects(String clusterId, long attempt, long checkpointId) throws IOException;

  /**
   * Returns whether the checks that have preceded the import still hold for the leader of {@code
   * term}. Runs on the control thread, before the job is stopped.
   */
  default boolean isStillValid(long term, ClusterMetadata metadata) {
    return true;
  }

  /**
   * Returns the resubmission position of the imported checkpoint, which is normally {@code
   * position}.
   */
  default ResubmissionPosition amendResubmissionPosition(ResubmissionPosition position) {
    return position;
  }

  /** Returns the job that continues the imported state. If empty, it is the job of the log. */
  default Optional<JobDeployment> findJob() {
    return Optional.empty();
  }

  /** Returns the stages and states of the imported checkpoint that the job may lack. */
  default Removals getRemovals() {
    return Removals.NONE;
  }

  /** Returns the stages of {@link #getRemovals} that have held or pending events. Blocks. */
  default Set<String> findRemovedStagesWithEvents(Manifest imported) throws IOException {
    return Set.of();
  }

  /** Adds the effects of {@link #importObjects} on the log, which commit with the checkpoint. */
  default void amendCompletion(CompleteCheckpoint.Builder completion) {}
}
