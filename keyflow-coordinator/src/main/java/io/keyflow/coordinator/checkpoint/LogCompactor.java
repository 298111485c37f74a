package io.keyflow.coordinator.checkpoint;

import io.keyflow.coordinator.leader.CommandWriter;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.control.CheckpointAcknowledgement;
import io.keyflow.protocol.control.CheckpointDecline;
import io.keyflow.protocol.control.CheckpointProgress;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompleteSnapshot;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import io.keyflow.protocol.metadata.MetadataCommand;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Completes the snapshot that is taken at the barrier of an entry of the checkpoint log. Later
 * entries are saved meanwhile, and those after its completion name it as their parent (D2).
 *
 * <p>Nothing depends on a snapshot before the log has it. So a failed one is only repeated, and a
 * new leader starts another.
 *
 * <p>Thread ownership: the control thread.
 */
final class LogCompactor {
  private final LeaderContext context;
  private final Membership membership;
  private final BarrierSchedule schedule;
  private final CheckpointHistory history;
  private final ManifestWriter manifestWriter;
  private final LongConsumer abortAnnouncer;
  private final CommandWriter writer;
  private final UploadTimeout timeout;
  private final FailingWorkerTracker failingWorkers = new FailingWorkerTracker();
  private @Nullable Upload upload;
  private boolean isManifestStarted;
  private @Nullable CompleteSnapshot completion;
  private int failureCount;
  private String lastFailure = "";

  LogCompactor(
      LeaderContext context,
      Membership membership,
      BarrierSchedule schedule,
      CheckpointHistory history,
      ManifestWriter manifestWriter,
      LongConsumer abortAnnouncer) {
    this.context = context;
    this.membership = membership;
    this.schedule = schedule;
    this.history = history;
    this.manifestWriter = manifestWriter;
    this.abortAnnouncer = abortAnnouncer;
    writer = new CommandWriter(context);
    timeout = new UploadTimeout(context);
  }

  boolean isCompacting() {
    return upload != null;
  }

  /** Follows the snapshot beside {@code entry}. The caller triggers the workers. */
  void startSnapshot(Upload entry, Set<WorkerSession> participants) {
    upload =
        new Upload(
            entry.getHeader(),
            entry.getStartNanos(),
            participants,
            new CompletableFuture<>(),
            false,
            false);
    isManifestStarted = false;
    completion = null;
  }

  void recordObject(WorkerSession worker, CheckpointAcknowledgement message) {
    updateUpload(
        worker,
        message.getCheckpointId(),
        current -> {
          current.addAcknowledgement(worker, message);
          current.recordProgress(worker, context.getNowNanos());
        });
  }

  void recordProgress(WorkerSession worker, CheckpointProgress message) {
    updateUpload(
        worker,
        message.getCheckpointId(),
        current -> current.recordProgress(worker, context.getNowNanos()));
  }

  void recordDecline(WorkerSession worker, CheckpointDecline message) {
    updateUpload(
        worker,
        message.getCheckpointId(),
        current -> current.addDecline(worker, message.getMessage()));
  }

  Optional<WorkerSession> findRepeatedlyFailingWorker() {
    return failingWorkers.findRepeatedlyFailingWorker(context, upload);
  }

  void collectWaitReasons(List<WaitReason> reasons) {
    if (failureCount > 0) {
      reasons.add(UploadReporter.describeFailures(lastFailure, failureCount));
    }
    Upload current = upload;
    if (current != null && findEntry(current).isPresent()) {
      UploadReporter.describeDelay(context, timeout, current, "The snapshot of checkpoint")
          .ifPresent(reasons::add);
    }
  }

  /** Call it in every step. */
  void continueSnapshot() {
    Upload current = upload;
    if (current == null) {
      return;
    }
    ClusterMetadata metadata = context.getMetadata();
    long checkpointId = current.getId().value();
    Optional<CompletedCheckpoint> entry = findEntry(current);
    if (entry.filter(MetadataQueries::hasSnapshot).isPresent()) {
      recordCompletion(current, entry.get());
    } else if (metadata.getPendingSnapshotId() != checkpointId) {
      abortSnapshot(current, "a later snapshot superseded it");
    } else if (entry.isEmpty()) {
      if (metadata.getPendingCheckpointId() != checkpointId) {
        abortSnapshot(current, "its checkpoint was aborted");
      }
    } else if (completion != null) {
      writer.proposeCommand(MetadataCommand.newBuilder().setCompleteSnapshot(completion));
    } else {
      continueUpload(current, entry.get());
    }
  }

  private void continueUpload(Upload current, CompletedCheckpoint entry) {
    Optional<String> departure = current.getObjects().findUnavailableWorker(membership);
    Optional<String> failure =
        timeout
            .checkTimeout(current)
            .or(
                () ->
                    current.findDeclineCause().filter(_ -> current.getObjects().haveAllAnswered()));
    if (departure.isPresent()) {
      abortSnapshot(current, departure.get());
    } else if (failure.isPresent()) {
      failSnapshot(current, failure.get());
    } else if (current.getObjects().haveAllAnswered()
        && !isManifestStarted
        && context.isStoreOwner()) {
      isManifestStarted = true;
      manifestWriter.writeSnapshotManifest(
          current,
          entry,
          command -> completion = current.equals(upload) ? command : completion,
          exception -> {
            if (current.equals(upload)) {
              failSnapshot(current, "its manifest cannot be written: " + exception);
            }
          });
    }
  }

  private void recordCompletion(Upload current, CompletedCheckpoint entry) {
    upload = null;
    failureCount = 0;
    timeout.recordCompletion(current);
    failingWorkers.recordCompletion();
    history.recordSnapshot(entry, context.getMillisSince(current.getStartNanos()));
  }

  private void failSnapshot(Upload current, String cause) {
    failureCount++;
    lastFailure =
        "The snapshot of checkpoint %d was aborted because %s"
            .formatted(current.getId().value(), cause);
    failingWorkers.recordFailure(current);
    abortSnapshot(current, cause);
  }

  private void abortSnapshot(Upload current, String cause) {
    upload = null;
    abortAnnouncer.accept(current.getId().value());
    schedule.recordAbortedSnapshot(failureCount);
    history.recordAbortedSnapshot(current, cause);
  }

  private Optional<CompletedCheckpoint> findEntry(Upload current) {
    return MetadataQueries.findCheckpoint(context.getMetadata(), current.getId().value());
  }

  /** Runs {@code update} if the snapshot waits for the worker's object. */
  private void updateUpload(WorkerSession worker, long checkpointId, Consumer<Upload> update) {
    Upload current = upload;
    if (current != null
        && current.getId().value() == checkpointId
        && current.getObjects().getMissingWorkers().contains(worker)) {
      update.accept(current);
      if (current.getObjects().haveAllAnswered()) {
        context.getLoop().requestStep();
      }
    }
  }
}
