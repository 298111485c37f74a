package io.keyflow.coordinator.checkpoint;

import static java.util.Objects.requireNonNull;

import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.status.CheckpointStatus;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import io.keyflow.protocol.metadata.ReplicatedCheckpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Records checkpoint outcomes in the event log and keeps the recent ones. Confined to the control
 * thread.
 */
final class CheckpointHistory {
  private static final int MAX_ENTRY_COUNT = 500;

  private final LeaderContext context;
  private final List<CheckpointStatus> entries = new ArrayList<>();
  private long latestDurableId;
  private long skippedCount;

  CheckpointHistory(LeaderContext context) {
    this.context = context;
    this.latestDurableId = MetadataQueries.getDurableCheckpointId(context.getMetadata()).value();
    context
        .getMetadata()
        .getCheckpointsList()
        .forEach(checkpoint -> addEntry(createStatus(checkpoint, null)));
  }

  static CheckpointStatus createStatus(
      CompletedCheckpoint checkpoint, CheckpointStatus.@Nullable SlowestWorker slowestWorker) {
    return new CheckpointStatus(
        checkpoint.getCheckpointId(),
        checkpoint.getAttempt(),
        CheckpointStatus.Outcome.COMPLETED,
        checkpoint.getTriggerTimeMillis(),
        checkpoint.getDurationMillis(),
        checkpoint.getSizeBytes() + checkpoint.getSnapshotSizeBytes(),
        checkpoint.getStateBytes(),
        MetadataQueries.hasSnapshot(checkpoint),
        checkpoint.getManifestName(),
        slowestWorker,
        null);
  }

  List<CheckpointStatus> getEntries() {
    return List.copyOf(entries);
  }

  long getSkippedCount() {
    return skippedCount;
  }

  void recordReplicated(ReplicatedCheckpoint checkpoint) {
    context.recordEvent(
        "checkpoint_replicated",
        Map.of(
            "checkpoint_id", checkpoint.getCheckpointId(),
            "attempt", checkpoint.getAttempt(),
            "epoch", checkpoint.getEpoch(),
            "worker_count", checkpoint.getHoldingsCount(),
            "unprotected_key_group_count",
                context.getConfig().keyGroupCount() - context.getBackupCoverage().countKeyGroups(1),
            "duration_ms",
                Math.max(0, context.getWallMillis() - checkpoint.getTriggerTimeMillis())));
  }

  void recordSkipped(Barrier barrier, String cause) {
    skippedCount++;
    context.recordEvent(
        "replication_skipped",
        Map.of("checkpoint_id", barrier.getId(), "attempt", barrier.getAttempt(), "cause", cause));
  }

  void recordStarted(Upload upload, int workerCount) {
    context.recordEvent(
        upload.isAdopted() ? "checkpoint_adopted" : "checkpoint_triggered",
        Map.of(
            "checkpoint_id",
            upload.getId().value(),
            "attempt",
            upload.getAttempt().value(),
            "base_checkpoint_id",
            latestDurableId,
            "worker_count",
            workerCount));
  }

  void recordAcknowledged(Barrier barrier, WorkerSession worker) {
    context.recordEvent(
        "checkpoint_acknowledged",
        Map.of(
            "checkpoint_id", barrier.getId(),
            "attempt", barrier.getAttempt(),
            "worker", worker.getName(),
            "incarnation", worker.formatIncarnation()));
  }

  void recordDurable(CheckpointStatus status) {
    latestDurableId = status.id();
    addEntry(status);
    context.recordEvent(
        "checkpoint_completed",
        Map.of(
            "checkpoint_id",
            status.id(),
            "attempt",
            status.attempt(),
            "manifest",
            requireNonNull(status.manifestName()),
            "size_bytes",
            status.sizeBytes(),
            "snapshot",
            status.snapshot(),
            "duration_ms",
            status.durationMs()));
  }

  void recordAborted(CheckpointStatus status) {
    addEntry(status);
    context.recordEvent(
        "checkpoint_aborted",
        Map.of(
            "checkpoint_id",
            status.id(),
            "attempt",
            status.attempt(),
            "cause",
            requireNonNull(status.failure())));
  }

  /** Records the snapshot beside an entry of the checkpoint log. */
  void recordSnapshot(CompletedCheckpoint checkpoint, long durationMillis) {
    entries.replaceAll(
        status ->
            status.id() == checkpoint.getCheckpointId()
                ? createStatus(checkpoint, status.slowestWorker())
                : status);
    context.recordEvent(
        "snapshot_completed",
        Map.of(
            "checkpoint_id", checkpoint.getCheckpointId(),
            "attempt", checkpoint.getAttempt(),
            "manifest", checkpoint.getSnapshotManifestName(),
            "size_bytes", checkpoint.getSnapshotSizeBytes(),
            "duration_ms", durationMillis));
  }

  void recordAbortedSnapshot(Upload upload, String cause) {
    context.recordEvent(
        "snapshot_aborted",
        Map.of(
            "checkpoint_id", upload.getId().value(),
            "attempt", upload.getAttempt().value(),
            "cause", cause));
  }

  /**
   * Records the latest checkpoint if it committed without a trigger: checkpoint 0 or an operator's
   * restore.
   */
  void recordImportIfAny() {
    if (MetadataQueries.getDurableCheckpointId(context.getMetadata()).value() > latestDurableId) {
      CompletedCheckpoint imported = MetadataQueries.getDurableCheckpoint(context.getMetadata());
      latestDurableId = imported.getCheckpointId();
      addEntry(createStatus(imported, null));
      context.recordEvent(
          "checkpoint_imported",
          Map.of(
              "checkpoint_id",
              latestDurableId,
              "attempt",
              imported.getAttempt(),
              "manifest",
              imported.getManifestName()));
    }
  }

  private void addEntry(CheckpointStatus status) {
    entries.addLast(status);
    if (entries.size() > MAX_ENTRY_COUNT) {
      entries.removeFirst();
    }
  }
}
