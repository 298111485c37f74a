package io.keyflow.coordinator.checkpoint;

import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.store.StoredCheckpoints;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.runtime.config.CheckpointConfig;
import java.util.concurrent.TimeUnit;

/**
 * The lowest checkpoint ID and attempt number with which a cluster continues the state of another,
 * whose log it cannot read (C1, C9).
 */
public record CounterFloors(long checkpointId, long attempt) {
  public static final CounterFloors NONE = new CounterFloors(0, 0);

  /**
   * The other cluster can have used numbers that left no object: one for each failed or replicated
   * checkpoint, and for each attempt that completed none. Recording them would put the store on the
   * path of every recovery.
   */
  private static final long MARGIN = 1_000_000;

  /** Returns floors above all that the clusters of a store have used. */
  static CounterFloors exceedStore(StoredCheckpoints stored) {
    return stored.findMaxCheckpointId().isEmpty()
        ? NONE
        : new CounterFloors(
            stored.findMaxCheckpointId().getAsLong() + MARGIN,
            stored.findMaxAttempt().orElse(0) + MARGIN);
  }

  /**
   * Returns floors above all that the cluster of a savepoint has used. They rise with the age of
   * the savepoint, which also puts them above those of earlier clusters that started from it.
   */
  public static CounterFloors exceedSavepoint(Manifest manifest, long nowMillis) {
    long ageMillis = Math.max(0, nowMillis - manifest.getTriggerTimeMillis());
    long maxReplicatedCount = ageMillis / CheckpointConfig.MIN_REPLICATION_INTERVAL.toMillis();
    long offset = MARGIN + 10 * TimeUnit.MILLISECONDS.toSeconds(ageMillis);
    return new CounterFloors(
        manifest.getCheckpointId() + offset + maxReplicatedCount, manifest.getAttempt() + offset);
  }

  /**
   * Returns floors above all that the original of a copied log can have used since the copy. A
   * sink's {@code maxPublishedId} shows how far its own moves have raised both numbers.
   */
  public static CounterFloors exceedLog(
      ClusterMetadata metadata, long maxPublishedId, long nowMillis) {
    long missingIdCount = Math.max(0, maxPublishedId - metadata.getLastCheckpointId());
    return exceedSavepoint(
        Manifest.newBuilder()
            .setCheckpointId(metadata.getLastCheckpointId() + missingIdCount)
            .setAttempt(MetadataQueries.getNextAttempt(metadata).value() + missingIdCount)
            .setTriggerTimeMillis(
                MetadataQueries.getDurableCheckpoint(metadata).getTriggerTimeMillis())
            .build(),
        nowMillis);
  }

  CounterFloors raiseTo(CounterFloors other) {
    return new CounterFloors(
        Math.max(checkpointId, other.checkpointId), Math.max(attempt, other.attempt));
  }
}
