package io.keyflow.worker.dataflow;

import io.keyflow.protocol.assignment.BarrierHistories;
import io.keyflow.protocol.assignment.BarrierHistories.Checkpoint;
import io.keyflow.protocol.assignment.JobTime;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.manifest.BarrierHistory;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.StageWatermark;
import java.util.Map;
import java.util.TreeMap;

/** Takes replicated checkpoints in a {@link TestCluster}, and loses them in a fallback. */
final class LostCheckpoints {
  private final TestCluster cluster;
  private final int maxHistoryBytes;
  private BarrierHistory history = BarrierHistory.getDefaultInstance();
  private Checkpoint durable;
  private Checkpoint latest;

  LostCheckpoints(TestCluster cluster, int maxHistoryBytes) {
    this.cluster = cluster;
    this.maxHistoryBytes = maxHistoryBytes;
  }

  void saveCheckpoint() {
    long triggerMillis = cluster.events.getWallMillis();
    cluster.takeCheckpoint();
    recordCheckpoint(triggerMillis);
    durable = latest;
  }

  void replicateCheckpoint() {
    long triggerMillis = cluster.events.getWallMillis();
    cluster.waitForSnapshots(cluster.triggerCheckpoint(cluster.members, CheckpointId.NONE));
    recordCheckpoint(triggerMillis);
  }

  /** Takes {@code count} checkpoints at the default interval. */
  void replicateCheckpoints(int count) {
    for (int index = 0; index < count; index++) {
      cluster.advanceMillis(250);
      replicateCheckpoint();
    }
  }

  void startFallback() {
    cluster.saved.addLostCheckpoint(
        latest, latest.triggerTimeMillis() - durable.triggerTimeMillis() + 1000, history);
    cluster.startAttempt(cluster.members.reversed());
  }

  void waitUntilRegained() {
    cluster.waitUntil(
        () ->
            cluster.members.stream().allMatch(worker -> worker.caughtUpAttempt == cluster.attempt));
  }

  private void recordCheckpoint(long triggerMillis) {
    InputPosition.Builder input = InputPosition.newBuilder();
    Map<String, StageWatermark> stages = new TreeMap<>();
    for (TestWorker worker : cluster.members) {
      InputPosition part = worker.snapshots.get(cluster.checkpointId).input();
      input.addAllSplits(part.getSplitsList());
      part.getWatermarksList()
          .forEach(stage -> stages.merge(stage.getStage(), stage, JobTime::mergeClocks));
    }
    latest =
        new Checkpoint(
            cluster.checkpointId, triggerMillis, input.addAllWatermarks(stages.values()).build());
    if (durable != null) {
      history = BarrierHistories.addCheckpoint(history, durable, latest, maxHistoryBytes);
    }
  }
}
