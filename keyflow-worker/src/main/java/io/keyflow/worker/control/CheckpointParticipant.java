package io.keyflow.worker.control;

import io.keyflow.checkpoint.ObjectNames;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.AbortCheckpoint;
import io.keyflow.protocol.control.ClusterState;
import io.keyflow.protocol.control.ReplicationAcknowledgement;
import io.keyflow.protocol.control.TriggerCheckpoint;
import io.keyflow.protocol.control.WorkerMessage;
import io.keyflow.protocol.control.WorkerReport;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.worker.backup.Backups;
import io.keyflow.worker.dataflow.WorkerSnapshot;
import io.keyflow.worker.upload.SnapshotUploader;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * This worker's part in checkpoints: it starts and ends the barriers, has the snapshots replicated,
 * and uploads those that are to become durable.
 *
 * <p>Thread ownership: the control thread.
 */
final class CheckpointParticipant {
  private final ControlContext context;
  private final SnapshotUploader uploader;
  private final OwnershipController ownership;
  private Duration uploadDelay = Duration.ZERO;
  private Duration uploadSpread = Duration.ZERO;
  private long highestTriggerId;
  private long highestTriggerIdAtAnnouncement;
  private @Nullable WorkerMessage latestAcknowledgement;

  CheckpointParticipant(
      ControlContext context, SnapshotUploader uploader, OwnershipController ownership) {
    this.context = context;
    this.uploader = uploader;
    this.ownership = ownership;
  }

  void triggerCheckpoint(TriggerCheckpoint trigger) {
    var checkpointId = new CheckpointId(trigger.getCheckpointId());
    highestTriggerId = Math.max(highestTriggerId, checkpointId.value());
    CheckpointId baseCheckpointId = CheckpointId.NONE;
    if (trigger.hasBaseCheckpointId()) {
      baseCheckpointId = new CheckpointId(trigger.getBaseCheckpointId());
      uploader.cancelUploads(checkpointId::isAfter);
      uploadSpread = Duration.ofMillis(trigger.getUploadSpreadMillis());
      // Queries wait for a handoff's switch, so its upload must not compete with it.
      uploadDelay = trigger.getHandoffEpoch() == 0 ? Duration.ZERO : uploadSpread.dividedBy(2);
    }
    context
        .dataflow()
        .getBackups()
        .completeCheckpoints(
            new AttemptId(trigger.getAttempt()),
            new CheckpointId(trigger.getReplicatedCheckpointId()),
            baseCheckpointId);
    if (trigger.getHandoffEpoch() == 0) {
      context
          .dataflow()
          .triggerCheckpoint(new AttemptId(trigger.getAttempt()), checkpointId, baseCheckpointId);
    } else {
      ownership.sendBarrier(trigger);
    }
  }

  void abortCheckpoint(AbortCheckpoint abort) {
    uploader.cancelUploads(new CheckpointId(abort.getCheckpointId())::equals);
    context
        .dataflow()
        .abortCheckpoint(
            new AttemptId(abort.getAttempt()), new CheckpointId(abort.getCheckpointId()));
  }

  void completeCheckpoints(ClusterState state) {
    var durableCheckpointId = new CheckpointId(state.getDurableCheckpointId());
    context.dataflow().completeCheckpoint(durableCheckpointId);
    context
        .dataflow()
        .getBackups()
        .completeCheckpoints(
            new AttemptId(state.getAttempt()),
            new CheckpointId(state.getReplicatedCheckpointId()),
            durableCheckpointId);
  }

  /** Takes ownership of {@code snapshot}. */
  void processSnapshot(WorkerSnapshot snapshot) {
    replicateSnapshot(snapshot);
    if (snapshot.isUploaded()) {
      uploadSnapshot(snapshot);
    } else {
      snapshot.close();
    }
  }

  /** An upload continues if the attempt has restored a checkpoint that contains it (M2). */
  void onAttemptStarted() {
    AttemptProgress progress = context.lifecycle().getProgress();
    uploader.cancelUploads(
        id -> progress.workerIndex < 0 || id.isAfter(progress.restoreCheckpointId));
  }

  /** Lets a new leader finish an upload (M2) and a handoff's barrier (H3). */
  void onLeaderAnnounced() {
    highestTriggerIdAtAnnouncement = highestTriggerId;
    if (latestAcknowledgement != null) {
      context.link().sendToLeader(latestAcknowledgement);
    }
    uploader.repeatAcknowledgement();
  }

  void addReport(WorkerReport.Builder report) {
    report.setEarlierCheckpointId(highestTriggerIdAtAnnouncement);
  }

  void cancelUploads() {
    uploader.cancelUploads(_ -> true);
  }

  private void replicateSnapshot(WorkerSnapshot snapshot) {
    ReplicationAcknowledgement acknowledgement =
        ReplicationAcknowledgement.newBuilder()
            .setAttempt(snapshot.attempt().value())
            .setCheckpointId(snapshot.checkpointId().value())
            .setInput(snapshot.input())
            .setKeyGroups(KeyGroupSets.encode(snapshot.keyGroups()))
            .setLastOutputCheckpointId(
                snapshot.outputs().isEmpty()
                    ? 0
                    : snapshot.outputs().getLast().checkpointId().value())
            .build();
    context
        .dataflow()
        .getBackups()
        .replicateCheckpoint(
            new Backups.Checkpoint(
                snapshot.attempt(),
                snapshot.checkpointId(),
                snapshot.keyGroups(),
                snapshot.outputs()),
            backups ->
                context
                    .scheduler()
                    .execute(
                        () ->
                            sendAcknowledgement(
                                acknowledgement.toBuilder().addAllBackups(backups))));
  }

  private void sendAcknowledgement(ReplicationAcknowledgement.Builder acknowledgement) {
    latestAcknowledgement =
        WorkerMessage.newBuilder().setReplicationAcknowledgement(acknowledgement).build();
    context.link().sendToLeader(latestAcknowledgement);
  }

  private void uploadSnapshot(WorkerSnapshot snapshot) {
    uploader.uploadSnapshot(
        snapshot,
        ObjectNames.getObjectName(
            context.link().getClusterId(),
            snapshot.checkpointId().value(),
            snapshot.attempt().value(),
            context.settings().descriptor().getIncarnation()),
        uploadDelay,
        uploadSpread);
  }
}
