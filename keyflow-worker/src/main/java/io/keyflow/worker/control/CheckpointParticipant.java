package io.keyflow.worker.control;

import io.keyflow.checkpoint.ObjectNames;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.AbortCheckpoint;
import io.keyflow.protocol.control.ClusterState;
import io.keyflow.protocol.control.LogRoute;
import io.keyflow.protocol.control.ReplicationAcknowledgement;
import io.keyflow.protocol.control.TriggerCheckpoint;
import io.keyflow.protocol.control.WorkerMessage;
import io.keyflow.protocol.control.WorkerReport;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.worker.backup.Backups;
import io.keyflow.worker.dataflow.WorkerSnapshot;
import io.keyflow.worker.shuffle.SavePlan;
import io.keyflow.worker.upload.LogEntryRouter;
import io.keyflow.worker.upload.SnapshotUploader;
import java.time.Duration;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * This worker's part in checkpoints: it starts and ends the barriers, has the snapshots replicated,
 * and uploads those that are to become durable.
 *
 * <p>Thread ownership: the control thread.
 */
final class CheckpointParticipant {
  /** While entries follow each other, a report of unsaved output would only load the leader. */
  private static final Duration LOG_IDLE_DELAY = Duration.ofSeconds(2);

  private final ControlContext context;
  private final SnapshotUploader uploader;
  private final LogEntryRouter logEntries;
  private final SnapshotUploader compactionUploader;
  private final OwnershipController ownership;
  private Duration uploadDelay = Duration.ZERO;
  private Duration uploadSpread = Duration.ZERO;
  private long logIdleNanos = Long.MIN_VALUE;
  private long highestTriggerId;
  private long highestTriggerIdAtAnnouncement;
  private @Nullable WorkerMessage latestAcknowledgement;

  CheckpointParticipant(
      ControlContext context,
      SnapshotUploader uploader,
      SnapshotUploader compactionUploader,
      OwnershipController ownership) {
    this.context = context;
    this.uploader = uploader;
    this.compactionUploader = compactionUploader;
    logEntries =
        new LogEntryRouter(
            context.environment().getClock(),
            context.scheduler(),
            uploader,
            context.dataflow().getLogParts());
    this.ownership = ownership;
  }

  void triggerCheckpoint(TriggerCheckpoint trigger) {
    var checkpointId = new CheckpointId(trigger.getCheckpointId());
    highestTriggerId = Math.max(highestTriggerId, checkpointId.value());
    SavePlan savePlan = SavePlan.fromTrigger(trigger);
    if (savePlan.isUploaded()) {
      uploader.recordTrigger(trigger);
      logEntries.cancelEntries(checkpointId::isAfter);
      logIdleNanos = savePlan.isLogged() ? getNowNanos() + LOG_IDLE_DELAY.toNanos() : logIdleNanos;
    }
    if (savePlan.hasSnapshot()) {
      compactionUploader.recordTrigger(trigger);
      compactionUploader.cancelUploads(checkpointId::isAfter);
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
            savePlan.baseCheckpointId());
    if (trigger.getHandoffEpoch() == 0) {
      context
          .dataflow()
          .triggerCheckpoint(new AttemptId(trigger.getAttempt()), checkpointId, savePlan);
    } else {
      ownership.sendBarrier(trigger);
    }
  }

  void applyLogRoute(LogRoute route) {
    logEntries.applyRoute(route);
  }

  void abortCheckpoint(AbortCheckpoint abort) {
    cancelUploads(new CheckpointId(abort.getCheckpointId())::equals);
    context
        .dataflow()
        .abortCheckpoint(
            new AttemptId(abort.getAttempt()), new CheckpointId(abort.getCheckpointId()));
  }

  void completeCheckpoints(ClusterState state) {
    var durableCheckpointId = new CheckpointId(state.getDurableCheckpointId());
    context.dataflow().completeCheckpoint(durableCheckpointId);
    context.dataflow().completeSnapshot(new CheckpointId(state.getSnapshotCheckpointId()));
    context
        .dataflow()
        .getBackups()
        .releaseDeltasUpTo(state.getLogEnabled() ? durableCheckpointId : CheckpointId.MAX);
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
    if (snapshot.savePlan().isLogged()) {
      logEntries.addEntry(
          snapshot.toLogEntry(),
          ObjectNames.getLogObjectName(
              context.link().getClusterId(),
              snapshot.checkpointId().value(),
              snapshot.attempt().value(),
              context.settings().descriptor().getIncarnation()));
      if (snapshot.savePlan().hasSnapshot()) {
        uploadSnapshot(compactionUploader, snapshot.toCompaction());
      } else {
        snapshot.toCompaction().close();
      }
    } else if (snapshot.savePlan().isUploaded()) {
      uploadSnapshot(uploader, snapshot);
    } else {
      snapshot.close();
    }
  }

  /** An upload continues if the attempt has restored a checkpoint that contains it (M2). */
  void onAttemptStarted() {
    AttemptProgress progress = context.lifecycle().getProgress();
    cancelUploads(id -> progress.workerIndex < 0 || id.isAfter(progress.restoreCheckpointId));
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
    report
        .setEarlierCheckpointId(highestTriggerIdAtAnnouncement)
        .setSnapshotRequested(context.dataflow().isSnapshotRequested())
        .setHasUnsavedOutput(
            getNowNanos() >= logIdleNanos
                && (context.dataflow().hasUnsavedOutput() || context.serving().isSaveRequested()));
  }

  void cancelUploads() {
    cancelUploads(_ -> true);
  }

  private void cancelUploads(Predicate<CheckpointId> isCancelled) {
    logEntries.cancelEntries(isCancelled);
    compactionUploader.cancelUploads(isCancelled);
  }

  private long getNowNanos() {
    return context.environment().getClock().getElapsedNanos();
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

  private void uploadSnapshot(SnapshotUploader destination, WorkerSnapshot snapshot) {
    destination.uploadSnapshot(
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
