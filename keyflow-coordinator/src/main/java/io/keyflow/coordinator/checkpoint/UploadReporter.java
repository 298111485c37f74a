package io.keyflow.coordinator.checkpoint;

import static java.util.Objects.requireNonNull;

import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.operation.OperationException;
import io.keyflow.coordinator.status.CheckpointStatus;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.control.CheckpointAcknowledgement;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reports the progress and the outcome of uploads to their requesters, the status and the leader's
 * other components. Confined to the control thread.
 */
final class UploadReporter {
  /** An upload without progress, or a store without an owner, for this long is stalled. */
  static final Duration STALL_THRESHOLD = Duration.ofSeconds(10);

  private final LeaderContext context;
  private final BarrierSchedule schedule;
  private final CheckpointHistory history;
  private final UploadTimeout timeout;
  private final Supplier<Optional<Upload>> currentUpload;
  private final FailingWorkerTracker failingWorkers = new FailingWorkerTracker();
  private @Nullable CompletableFuture<CompletedCheckpoint> request;
  private String lastFailure = "";
  private CheckpointId lastAbortedId = CheckpointId.NONE;
  private long lastStoreOwnershipNanos;

  UploadReporter(
      LeaderContext context,
      BarrierSchedule schedule,
      CheckpointHistory history,
      UploadTimeout timeout,
      Supplier<Optional<Upload>> currentUpload) {
    this.context = context;
    this.schedule = schedule;
    this.history = history;
    this.timeout = timeout;
    this.currentUpload = currentUpload;
    lastStoreOwnershipNanos = context.getNowNanos();
  }

  /** Returns a durable checkpoint that is triggered after this call, as soon as possible. */
  CompletableFuture<CompletedCheckpoint> requestCheckpoint() {
    if (request == null) {
      request = new CompletableFuture<>();
      context.getLoop().requestStep();
    }
    return request;
  }

  Optional<WorkerSession> findRepeatedlyFailingWorker() {
    return failingWorkers.findRepeatedlyFailingWorker(context, currentUpload.get().orElse(null));
  }

  /** Returns whether an upload from {@code firstId} on has been aborted, or uploads are stalled. */
  boolean isFailingSince(CheckpointId firstId) {
    return !firstId.isAfter(lastAbortedId)
        || context.getLoop().hasElapsed(lastStoreOwnershipNanos, STALL_THRESHOLD)
        || currentUpload.get().filter(upload -> isStalled(context, upload)).isPresent();
  }

  /** Returns the recent checkpoints that were uploaded, oldest first. */
  List<CheckpointStatus> getHistory() {
    List<CheckpointStatus> entries = new ArrayList<>(history.getEntries());
    currentUpload.get().ifPresent(upload -> entries.add(createStatus(upload, null)));
    return entries;
  }

  /** Returns the result of an upload that starts now. */
  CompletableFuture<CompletedCheckpoint> takeRequest() {
    CompletableFuture<CompletedCheckpoint> result =
        request == null ? new CompletableFuture<>() : request;
    request = null;
    return result;
  }

  boolean isRequested() {
    return request != null;
  }

  /** Call it in every step. */
  void observeStoreOwnership() {
    if (context.isStoreOwner()) {
      lastStoreOwnershipNanos = context.getNowNanos();
    }
  }

  void collectWaitReasons(List<WaitReason> reasons) {
    if (schedule.getUploadFailureCount() > 0) {
      reasons.add(describeFailures(lastFailure, schedule.getUploadFailureCount()));
    }
    currentUpload
        .get()
        .flatMap(upload -> describeDelay(context, timeout, upload, "Checkpoint"))
        .ifPresent(reasons::add);
  }

  static WaitReason describeFailures(String lastFailure, int failureCount) {
    return new WaitReason(
        WaitReason.Code.CHECKPOINT_FAILING,
        "%s (consecutive failures: %d)".formatted(lastFailure, failureCount));
  }

  void recordDurable(Upload upload, CompletedCheckpoint checkpoint) {
    schedule.recordDurable();
    timeout.recordCompletion(upload);
    failingWorkers.recordCompletion();
    history.recordDurable(upload.createDurableStatus(checkpoint));
    upload.getResult().complete(checkpoint);
  }

  void recordAborted(Upload upload, String cause) {
    lastFailure = "Checkpoint %d was aborted because %s".formatted(upload.getId().value(), cause);
    lastAbortedId = upload.getId();
    schedule.recordFailure(upload);
    if (!upload.hasReplacedWorkers()) {
      failingWorkers.recordFailure(upload);
    }
    history.recordAborted(createStatus(upload, cause));
    CompletableFuture<CompletedCheckpoint> result = upload.getResult();
    if (upload.hasReplacedWorkers()
        || upload.getId().value() < context.getMetadata().getHandoff().getCheckpointId()) {
      // Other writers or a handoff have superseded it. A later checkpoint satisfies the same
      // request.
      var _ =
          requestCheckpoint()
              .handle(
                  (checkpoint, failure) ->
                      failure == null
                          ? result.complete(requireNonNull(checkpoint))
                          : result.completeExceptionally(failure));
    } else {
      result.completeExceptionally(
          new OperationException(OperationException.Reason.REJECTED, lastFailure));
    }
  }

  /** Describes an upload that is stalled or overdue. {@code subject} precedes its ID. */
  static Optional<WaitReason> describeDelay(
      LeaderContext context, UploadTimeout timeout, Upload upload, String subject) {
    if (!isStalled(context, upload) && !timeout.isOverdue(upload)) {
      return Optional.empty();
    }
    Acknowledgements<CheckpointAcknowledgement> objects = upload.getObjects();
    return Optional.of(
        new WaitReason(
            WaitReason.Code.CHECKPOINT_DELAYED,
            objects.getMissingWorkers().stream()
                .map(WorkerSession::getName)
                .findFirst()
                .orElse(null),
            "%s %d has run for %d ms, last made progress %d ms ago and waits for %s."
                .formatted(
                    subject,
                    upload.getId().value(),
                    context.getMillisSince(upload.getStartNanos()),
                    context.getMillisSince(upload.getProgressNanos()),
                    objects.haveAllAnswered()
                        ? "its manifest to be written"
                        : objects.describeMissingWorkers())));
  }

  private static boolean isStalled(LeaderContext context, Upload upload) {
    return context.getLoop().hasElapsed(upload.getProgressNanos(), STALL_THRESHOLD);
  }

  private CheckpointStatus createStatus(Upload upload, @Nullable String failure) {
    return upload.createIncompleteStatus(context.getMillisSince(upload.getStartNanos()), failure);
  }
}
