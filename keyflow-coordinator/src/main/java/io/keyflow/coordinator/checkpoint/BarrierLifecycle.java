package io.keyflow.coordinator.checkpoint;

import static java.util.Objects.requireNonNull;

import io.keyflow.coordinator.leader.CommandWriter;
import io.keyflow.coordinator.leader.LeaderComponent;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.StepPhase;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.MemoryPressure;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.metadata.CheckpointDifferences;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.protocol.control.AbortCheckpoint;
import io.keyflow.protocol.control.CheckpointAcknowledgement;
import io.keyflow.protocol.control.CheckpointDecline;
import io.keyflow.protocol.control.CheckpointProgress;
import io.keyflow.protocol.control.CoordinatorMessage;
import io.keyflow.protocol.control.ReplicationAcknowledgement;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.metadata.Attempt;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompleteCheckpoint;
import io.keyflow.protocol.metadata.Handoff;
import io.keyflow.protocol.metadata.MetadataCommand;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes every barrier through its {@link BarrierPhase}s: periodic ones, a handoff's and a
 * savepoint's.
 *
 * <p>Thread ownership: the control thread.
 *
 * <p>Invariants: at most one barrier is aligning, because a later one ends the alignment of an
 * earlier one (B2). At most one has an upload, which continues in an attempt that restores it or a
 * later checkpoint (M2). Only the log aborts a barrier whose completion any leader could propose,
 * so no checkpoint is announced as aborted and then completes (C5).
 */
final class BarrierLifecycle implements LeaderComponent {

  /** For an answer that should already have been sent, perhaps to the previous leader. */
  private static final Duration LATE_ANSWER_TIMEOUT = Duration.ofSeconds(5);

  /** A write that takes longer may never commit, so no recovery waits for it. */
  private static final Duration MAX_AWAITED_WRITE_DURATION = Duration.ofSeconds(1);

  private final LeaderContext context;
  private final Membership membership;
  private final BarrierSchedule schedule;
  private final CheckpointHistory history;
  private final UploadReporter uploads;
  private final ManifestWriter manifestWriter;
  private final CommandWriter writer;
  private final UploadTimeout uploadTimeout;
  private final LogWriters logWriters;
  private final LogCompactor compactor;

  /** The barriers that are not in a final phase, in ascending order of their IDs. */
  private final List<Barrier> barriers = new ArrayList<>();

  /** By the ID of an aborted barrier, the workers that have not been told yet. */
  private final Map<Long, List<WorkerSession>> unsentAborts = new LinkedHashMap<>();

  /** The log entry of the barrier in the phase COMMITTING. */
  private CompleteCheckpoint completion = CompleteCheckpoint.getDefaultInstance();

  private KeptParts keptParts = KeptParts.NONE;
  private long observedAttempt;
  private String observedFingerprint = "";

  /** 0 unless the latest write completes a replicated checkpoint. */
  private long replicationWriteDeadlineNanos;

  BarrierLifecycle(
      LeaderContext context,
      Membership membership,
      BarrierSchedule schedule,
      CheckpointHistory history) {
    this.context = context;
    this.membership = membership;
    this.schedule = schedule;
    this.history = history;
    this.uploadTimeout = new UploadTimeout(context);
    this.uploads = new UploadReporter(context, schedule, history, uploadTimeout, this::findUpload);
    this.manifestWriter = new ManifestWriter(context);
    this.writer = new CommandWriter(context);
    this.logWriters = new LogWriters(context);
    this.compactor =
        new LogCompactor(
            context, membership, schedule, history, manifestWriter, this::announceAbort);
  }

  UploadReporter getUploadReporter() {
    return uploads;
  }

  LogWriters getLogWriters() {
    return logWriters;
  }

  LogCompactor getCompactor() {
    return compactor;
  }

  /** Returns the parts of aborted entries on which the next one builds. */
  KeptParts getKeptParts() {
    return keptParts;
  }

  /** Returns the objects of aborted entries that a checkpoint may yet refer to (K4). */
  Set<String> listKeptObjectNames() {
    return Stream.concat(Stream.of(keptParts), findUpload().map(Upload::getKeptParts).stream())
        .flatMap(parts -> parts.objects().stream())
        .map(CheckpointObject::getName)
        .collect(Collectors.toSet());
  }

  /** Returns the latest barrier if it is in its first stage. */
  Optional<Barrier> findBarrierInFlight() {
    return barriers.isEmpty() || !barriers.getLast().getPhase().isFirstStage()
        ? Optional.empty()
        : Optional.of(barriers.getLast());
  }

  boolean isCommittingReplication() {
    return writer.isWriting() && !context.getLoop().hasReached(replicationWriteDeadlineNanos);
  }

  Optional<Upload> findUpload() {
    return barriers.stream().flatMap(barrier -> Stream.ofNullable(barrier.getUpload())).findFirst();
  }

  /** Returns whether the barrier of {@code upload} has passed, so that no later one ends it. */
  boolean isAligned(Upload upload) {
    Barrier barrier = findBarrier(upload.getAttempt().value(), upload.getId().value());
    return barrier != null
        && barrier.getPhase() != BarrierPhase.ALIGNING
        && barrier.getPhase() != BarrierPhase.CANCELLING;
  }

  /** Follows a barrier whose ID is in the log (C1). The caller triggers the workers. */
  void addBarrier(Barrier barrier) {
    findBarrierInFlight()
        .filter(earlier -> earlier.getPhase() == BarrierPhase.ALIGNING)
        .ifPresent(
            earlier -> failBarrier(earlier, "barrier %d superseded it".formatted(barrier.getId())));
    barriers.add(barrier);
  }

  /** Tells the members that a barrier, which they may be aligning or uploading, has no use. */
  void announceAbort(long checkpointId) {
    unsentAborts.put(checkpointId, new ArrayList<>(membership.getMembers()));
  }

  void recordSnapshot(WorkerSession worker, ReplicationAcknowledgement message) {
    Barrier barrier = findBarrier(message.getAttempt(), message.getCheckpointId());
    if (barrier == null
        || barrier.getPhase() != BarrierPhase.ALIGNING
        || !barrier.getSnapshots().getMissingWorkers().contains(worker)
        || !verifySplits(barrier, worker, message.getInput())) {
      return;
    }
    barrier.getSnapshots().addAcknowledgement(worker, message);
    if (barrier.getSnapshots().haveAllAnswered()) {
      schedule.recordAlignment(barrier);
      if (barrier.getUpload() != null) {
        barrier.getUpload().recordAlignment(context.getNowNanos());
      }
      barrier.changePhase(
          barrier.getUpload() == null || schedule.isReplicationEnabled()
              ? BarrierPhase.REPLICATING
              : BarrierPhase.UPLOADING);
      context.getLoop().requestStep();
    }
  }

  void recordObject(WorkerSession worker, CheckpointAcknowledgement message) {
    updateUpload(
        worker,
        findBarrier(message.getAttempt(), message.getCheckpointId()),
        (barrier, upload) -> {
          if (verifySplits(barrier, worker, message.getInput())) {
            upload.addAcknowledgement(worker, message);
            upload.recordProgress(worker, context.getNowNanos());
            history.recordAcknowledged(barrier, worker);
          }
        });
  }

  void recordProgress(WorkerSession worker, CheckpointProgress message) {
    updateUpload(
        worker,
        findBarrier(message.getAttempt(), message.getCheckpointId()),
        (_, upload) -> {
          if (message.getLargePart()) {
            upload.recordLargePart(worker);
          }
          upload.recordProgress(worker, context.getNowNanos());
        });
  }

  void recordDecline(WorkerSession worker, CheckpointDecline message) {
    updateUpload(
        worker,
        findBarrier(message.getAttempt(), message.getCheckpointId()),
        (_, upload) -> upload.addDecline(worker, message.getMessage()));
  }

  /** A checkpoint's event precedes that of an attempt that restores it. */
  @Override
  public StepPhase getStepPhase() {
    return StepPhase.OBSERVE;
  }

  /** Takes the transitions that follow from the log. */
  @Override
  public void advance() {
    for (Barrier barrier : List.copyOf(barriers)) {
      applyLog(barrier, context.getMetadata());
    }
    discardInvalidParts(context.getMetadata());
  }

  /** Kept parts are valid only while the live state descends from their barriers. */
  private void discardInvalidParts(ClusterMetadata metadata) {
    Attempt attempt = metadata.getAttempt();
    long lastId = keptParts.getLastCheckpointId();
    boolean continuesState =
        attempt.getNumber() == observedAttempt
            || (attempt.getNumber() == observedAttempt + 1
                && attempt.getReplicatedCheckpointId() >= lastId
                && metadata.getJob().getFingerprint().equals(observedFingerprint));
    if (!continuesState || MetadataQueries.getDurableCheckpointId(metadata).value() >= lastId) {
      keptParts = KeptParts.NONE;
    }
    observedAttempt = attempt.getNumber();
    observedFingerprint = metadata.getJob().getFingerprint();
  }

  /** Takes the transitions that follow from the members and the time. Call it in every step. */
  void continueBarriers() {
    for (Barrier barrier : List.copyOf(barriers)) {
      switch (barrier.getPhase()) {
        case ALIGNING -> continueAlignment(barrier);
        case UPLOADING, WRITING_MANIFEST ->
            continueUpload(barrier, requireNonNull(barrier.getUpload()));
        default -> {}
      }
      if (writer.isIdle()) {
        replicationWriteDeadlineNanos =
            barrier.getPhase() == BarrierPhase.REPLICATING
                ? context.getNowNanos() + MAX_AWAITED_WRITE_DURATION.toNanos()
                : 0;
        proposeEntry(barrier);
      }
    }
    compactor.continueSnapshot();
    sendAborts();
  }

  private void applyLog(Barrier barrier, ClusterMetadata metadata) {
    Upload upload = barrier.getUpload();
    if (barrier.getPhase() == BarrierPhase.REPLICATING
        && metadata.getReplicatedCheckpoint().getCheckpointId() == barrier.getId()) {
      history.recordReplicated(barrier.getReplicatedCheckpoint(metadata));
      changePhase(barrier, upload == null ? BarrierPhase.REPLICATED : BarrierPhase.UPLOADING);
    }
    boolean hasAttemptEnded = barrier.getAttempt() != context.getAttemptNumber().value();
    boolean cannotComplete =
        (upload == null || barrier.getPhase() == BarrierPhase.REPLICATING)
            ? hasAttemptEnded
            : metadata.getPendingCheckpointId() != barrier.getId();
    if (upload != null && MetadataQueries.getDurableCheckpointId(metadata).equals(upload.getId())) {
      changePhase(barrier, BarrierPhase.DURABLE);
      uploads.recordDurable(upload, MetadataQueries.getDurableCheckpoint(metadata));
    } else if (cannotComplete && !barrier.getPhase().isFinal()) {
      if (!hasAttemptEnded || barrier.getPhase() == BarrierPhase.CANCELLING) {
        announceAbort(barrier.getId());
      }
      abortBarrier(
          barrier,
          hasAttemptEnded
              ? "attempt %d started".formatted(context.getAttemptNumber().value())
              : "a handoff superseded its alignment");
    }
  }

  private void continueAlignment(Barrier barrier) {
    Upload upload = barrier.getUpload();
    // Only an attempt aborts a handoff's barrier (H3). The switch can precede the last
    // acknowledgement, so the time until then must not count towards the upload's timeout.
    if (isHandoffCommitted()) {
      if (upload != null) {
        upload.recordAlignment(context.getNowNanos());
      }
      return;
    }
    if (upload == null) {
      findSkipCause(barrier).ifPresent(cause -> failBarrier(barrier, cause));
    } else if (!upload.getObjects().haveAllAnswered()) {
      findUploadFailure(upload).ifPresent(cause -> failBarrier(barrier, cause));
    } else if (context.getLoop().hasElapsed(upload.getProgressNanos(), LATE_ANSWER_TIMEOUT)) {
      history.recordSkipped(barrier, describeTimeout(barrier, LATE_ANSWER_TIMEOUT));
      barrier.changePhase(BarrierPhase.UPLOADING);
    }
  }

  private Optional<String> findSkipCause(Barrier barrier) {
    if (!membership.getSuspects().isEmpty()) {
      return Optional.of(membership.getSuspects().iterator().next().getName() + " is suspected");
    }
    Duration timeout = schedule.getAlignmentTimeout();
    if (context.getLoop().hasElapsed(barrier.getTriggerNanos(), timeout)) {
      schedule.recordAlignment(barrier);
      return Optional.of(describeTimeout(barrier, timeout));
    }
    return barrier.getSnapshots().findUnavailableWorker(membership);
  }

  private static String describeTimeout(Barrier barrier, Duration timeout) {
    return "%s, did not acknowledge it within %d ms"
        .formatted(barrier.getSnapshots().describeMissingWorkers(), timeout.toMillis());
  }

  /**
   * A decline also waits for the other answers, which tell a fault of the store from a fault of one
   * worker.
   */
  private void continueUpload(Barrier barrier, Upload upload) {
    findUploadFailure(upload).ifPresent(cause -> failBarrier(barrier, cause));
    if (barrier.getPhase() == BarrierPhase.UPLOADING && logWriters.replaceFailedWorkers(upload)) {
      upload.recordReplacement();
      Optional<String> decline = upload.findDeclineCause();
      failBarrier(
          barrier,
          decline.isPresent()
              ? decline.get()
              : upload.getObjects().describeMissingWorkers() + ", were late with their parts");
    }
    if (barrier.getPhase() != BarrierPhase.UPLOADING || !upload.getObjects().haveAllAnswered()) {
      return;
    }
    Optional<String> declineCause = upload.findDeclineCause();
    if (declineCause.isPresent()) {
      failBarrier(barrier, declineCause.get());
    } else if (context.isStoreOwner()) {
      logWriters.recordWritten(upload);
      writeManifest(barrier, upload);
    }
  }

  private Optional<String> findUploadFailure(Upload upload) {
    Acknowledgements<CheckpointAcknowledgement> objects = upload.getObjects();
    Optional<String> timeout = uploadTimeout.checkTimeout(upload);
    if (timeout.isPresent()) {
      return timeout;
    }
    if (upload.isAdopted()
        && !objects.haveAllAnswered()
        && context.getLoop().hasElapsed(upload.getProgressNanos(), LATE_ANSWER_TIMEOUT)) {
      return Optional.of("it made no progress after the leader had changed");
    }
    return objects.findUnavailableWorker(membership).filter(_ -> !hasPartsToKeepInProgress(upload));
  }

  /** The workers that survive a loss finish their parts, so that the next entry is small (D5). */
  private boolean hasPartsToKeepInProgress(Upload upload) {
    long sinceNanos = context.getNowNanos() - UploadReporter.STALL_THRESHOLD.toNanos();
    return !upload.getRoutes().isEmpty()
        && isAligned(upload)
        && upload.getObjects().getMissingWorkers().stream()
            .anyMatch(
                worker ->
                    membership.isMember(worker) && upload.isProgressingSince(worker, sinceNanos));
  }

  private void writeManifest(Barrier barrier, Upload upload) {
    barrier.changePhase(BarrierPhase.WRITING_MANIFEST);
    manifestWriter.writeManifest(
        upload,
        manifest -> {
          if (barrier.getPhase() == BarrierPhase.WRITING_MANIFEST) {
            long durationMillis = context.getMillisSince(barrier.getTriggerNanos());
            var command =
                Manifests.createCompletion(
                    manifest, manifestWriter.getManifestName(upload), durationMillis);
            command
                .getCheckpointBuilder()
                .setHasNearlyFullMember(MemoryPressure.hasNearlyFullMember(membership.getMembers()))
                .setLogged(upload.isLogged())
                .setWorkerCount(upload.getObjects().listReceived().size());
            completion = command.build();
            barrier.changePhase(BarrierPhase.COMMITTING);
          }
        },
        failure -> {
          if (barrier.getPhase() == BarrierPhase.WRITING_MANIFEST) {
            failBarrier(barrier, "its manifest cannot be written: " + failure);
          }
        });
  }

  private void proposeEntry(Barrier barrier) {
    ClusterMetadata metadata = context.getMetadata();
    MetadataCommand.Builder command = MetadataCommand.newBuilder();
    switch (barrier.getPhase()) {
      case REPLICATING ->
          writer.proposeCommand(
              command.setCompleteReplication(
                  CheckpointDifferences.createCompletion(
                      metadata.getReplicatedCheckpoint(),
                      barrier.getReplicatedCheckpoint(metadata))));
      case COMMITTING -> writer.proposeCommand(command.setCompleteCheckpoint(completion));
      case CANCELLING -> writer.proposeCommand(command.setCancelCheckpoint(barrier.getId()));
      default -> {}
    }
  }

  private boolean verifySplits(Barrier barrier, WorkerSession worker, InputPosition input) {
    Optional<String> mismatch = barrier.findSplitMismatch(worker, input);
    mismatch.ifPresent(cause -> failBarrier(barrier, cause));
    return mismatch.isEmpty();
  }

  /** Runs {@code update} if the barrier waits for the worker's object. */
  private void updateUpload(
      WorkerSession worker, @Nullable Barrier barrier, BiConsumer<Barrier, Upload> update) {
    if (barrier == null || barrier.getPhase() == BarrierPhase.CANCELLING) {
      return;
    }
    Upload upload = barrier.getUpload();
    if (upload != null && upload.getObjects().getMissingWorkers().contains(worker)) {
      update.accept(barrier, upload);
      if (upload.getObjects().haveAllAnswered()) {
        context.getLoop().requestStep();
      }
    }
  }

  private void failBarrier(Barrier barrier, String cause) {
    Upload upload = barrier.getUpload();
    if (upload == null) {
      announceAbort(barrier.getId());
      abortBarrier(barrier, cause);
    } else {
      keptParts = barrier.collectKeptParts(upload);
      barrier.recordAbortCause(cause);
      recordSkipInFirstStage(barrier);
      barrier.changePhase(BarrierPhase.CANCELLING);
    }
    context.getLoop().requestStep();
  }

  private void abortBarrier(Barrier barrier, String cause) {
    barrier.recordAbortCause(cause);
    recordSkipInFirstStage(barrier);
    changePhase(barrier, BarrierPhase.ABORTED);
    Upload upload = barrier.getUpload();
    if (upload != null) {
      uploads.recordAborted(upload, barrier.getAbortCause());
    }
  }

  private void recordSkipInFirstStage(Barrier barrier) {
    if (barrier.getPhase().isFirstStage()
        && (barrier.getUpload() == null || schedule.isReplicationEnabled())) {
      history.recordSkipped(barrier, barrier.getAbortCause());
    }
  }

  private void changePhase(Barrier barrier, BarrierPhase phase) {
    barrier.changePhase(phase);
    if (phase.isFinal()) {
      barriers.remove(barrier);
    }
  }

  private void sendAborts() {
    if (isHandoffCommitted()) {
      unsentAborts.clear(); // An abort could end the alignment of the handoff's barrier (H3).
    }
    unsentAborts.forEach(
        (checkpointId, workers) -> {
          AbortCheckpoint abort =
              AbortCheckpoint.newBuilder()
                  .setAttempt(context.getAttemptNumber().value())
                  .setCheckpointId(checkpointId)
                  .build();
          for (WorkerSession worker : workers) {
            worker.sendMessage(CoordinatorMessage.newBuilder().setAbortCheckpoint(abort));
          }
          workers.removeIf(worker -> worker.isConnected() || !membership.isMember(worker));
        });
    unsentAborts.values().removeIf(List::isEmpty);
  }

  private boolean isHandoffCommitted() {
    return context.getMetadata().getHandoff().getPhase() == Handoff.Phase.PHASE_COMMITTED;
  }

  private @Nullable Barrier findBarrier(long attempt, long checkpointId) {
    for (Barrier barrier : barriers) {
      if (barrier.getId() == checkpointId && barrier.getAttempt() == attempt) {
        return barrier;
      }
    }
    return null;
  }
}
