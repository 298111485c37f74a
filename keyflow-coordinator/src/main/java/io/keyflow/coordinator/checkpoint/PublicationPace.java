package io.keyflow.coordinator.checkpoint;

import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.metadata.OutputQueries;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import java.util.List;

/**
 * Spaces the entries of the checkpoint log for a sink that needs longer to publish one than the
 * save interval. A sink that publishes nothing delays no entry.
 *
 * <p>Thread ownership: the control thread.
 */
final class PublicationPace {
  private static final int MIN_WAITING_COUNT = 3;

  private ClusterMetadata examinedMetadata = ClusterMetadata.getDefaultInstance();
  private int waitingCount;
  private long firstWaitingId;
  private long publicationStartNanos;
  private long lastDurationNanos;
  private long durationNanos;

  void observeOutput(ClusterMetadata metadata, long nowNanos) {
    if (OutputQueries.hasSameOutput(examinedMetadata, metadata)) {
      return;
    }
    examinedMetadata = metadata;
    List<CompletedCheckpoint> waiting = MetadataQueries.getUnpublishedCheckpoints(metadata);
    long firstId = waiting.isEmpty() ? 0 : waiting.getFirst().getCheckpointId();
    if (firstId != firstWaitingId) {
      if (waitingCount > 0) {
        // One long publication is the end of an outage.
        durationNanos = Math.min(lastDurationNanos, nowNanos - publicationStartNanos);
        lastDurationNanos = nowNanos - publicationStartNanos;
      }
      firstWaitingId = firstId;
      publicationStartNanos = nowNanos;
    }
    waitingCount = waiting.size();
  }

  /** Returns the least time between entries, in which the sink publishes two that wait. */
  long getPauseNanos() {
    return waitingCount < MIN_WAITING_COUNT ? 0 : 2 * durationNanos;
  }
}
