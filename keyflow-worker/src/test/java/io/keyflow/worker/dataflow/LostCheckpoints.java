package io.keyflow.worker.dataflow;

import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.manifest.InputPosition;
import java.util.List;

/** Takes replicated checkpoints in a {@link TestCluster}, and loses them in a fallback. */
final class LostCheckpoints {
  private final TestCluster cluster;
  private List<InputPosition> latestParts = List.of();

  LostCheckpoints(TestCluster cluster) {
    this.cluster = cluster;
  }

  void saveCheckpoint() {
    cluster.takeCheckpoint();
    latestParts = List.of();
  }

  void replicateCheckpoint() {
    long id = cluster.triggerCheckpoint(cluster.members, CheckpointId.NONE);
    cluster.waitForSnapshots(id);
    latestParts = cluster.members.stream().map(worker -> worker.snapshots.get(id).input()).toList();
  }

  /** Takes {@code count} checkpoints at the default interval. */
  void replicateCheckpoints(int count) {
    for (int index = 0; index < count; index++) {
      cluster.advanceMillis(250);
      replicateCheckpoint();
    }
  }

  void startFallback() {
    latestParts.forEach(cluster.saved::addLostPositions);
    cluster.startAttempt(cluster.members.reversed());
  }

  void waitForCatchUpMarkers() {
    cluster.waitUntil(
        () ->
            cluster.members.stream().allMatch(worker -> worker.caughtUpAttempt == cluster.attempt));
  }
}
