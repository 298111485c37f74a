package io.keyflow.coordinator.checkpoint;

import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.metadata.ReplicaIndex;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.metadata.ClusterMetadata;
import java.time.Duration;

/**
 * A deployment's request for the last barrier of the running job. No other barrier starts while it
 * exists, so that the new job replays as little as possible.
 *
 * @param floorId the barrier must be a later one than this
 * @param isSaved the barrier must become durable, and not only replicated
 */
record FinalBarrier(AttemptId attempt, long floorId, boolean isSaved, long requestNanos) {
  /** The change of the job cancels an upload, so one that is in progress may end first. */
  static final Duration UPLOAD_WAIT = Duration.ofSeconds(1);

  /** Replicated checkpoints continue beside an upload that takes longer (D3). */
  static final Duration MAX_REPLICATION_PAUSE = Duration.ofSeconds(3);

  boolean isComplete(ClusterMetadata metadata) {
    long replicatedId = metadata.getReplicatedCheckpoint().getCheckpointId();
    long durableId = MetadataQueries.getDurableCheckpointId(metadata).value();
    return isSaved
        ? durableId > floorId && durableId >= replicatedId
        : replicatedId > floorId && ReplicaIndex.isCurrent(metadata);
  }
}
