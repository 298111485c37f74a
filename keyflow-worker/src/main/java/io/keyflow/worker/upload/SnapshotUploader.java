package io.keyflow.worker.upload;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.ObjectNames;
import io.keyflow.checkpoint.ObjectPart;
import io.keyflow.checkpoint.SegmentSets;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.backup.LogPart;
import io.keyflow.protocol.control.CheckpointAcknowledgement;
import io.keyflow.protocol.control.CheckpointDecline;
import io.keyflow.protocol.control.CheckpointPart;
import io.keyflow.protocol.control.CheckpointProgress;
import io.keyflow.protocol.control.TriggerCheckpoint;
import io.keyflow.protocol.control.WorkerMessage;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.runtime.Scheduler;
import io.keyflow.worker.cache.CheckpointCache;
import io.keyflow.worker.dataflow.WorkerSnapshot;
import io.keyflow.worker.shuffle.SavePlan;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Uploads snapshots in the background, and acknowledges each once it is durable (C2). A storage
 * error declines the checkpoint and has no other effect.
 *
 * <p>An upload starts at a random time in the first half of its spread, and takes the other half.
 * So neither the store nor a machine's queries meet all uploads at once.
 *
 * <p>Thread ownership: the control thread.
 *
 * <p>Invariant: at most two snapshots are held, one uploading and one waiting, however slow the
 * store is.
 */
public final class SnapshotUploader {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotUploader.class);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(1);

  private final NodeEnvironment environment;
  private final Scheduler controlExecutor;
  private final CheckpointStore store;
  private final CheckpointCache cache;
  private final Map<String, BlockOrder> blockOrdersByStage = new HashMap<>();
  private final LongSupplier stateBytes;
  private final Consumer<WorkerMessage> leader;
  private final boolean isCompaction;
  private final Timer uploadTimer;
  private final Counter uploadedBytes;
  private final Counter failureCount;
  private @Nullable SnapshotUpload running;
  private @Nullable SnapshotUpload waiting;
  private Scheduler.Cancellable progressTimer = () -> {};
  private Duration waitingDelay = Duration.ZERO;
  private Duration waitingSpread = Duration.ZERO;
  private @Nullable Runnable delayedStep;
  private Scheduler.Cancellable stepTimer = () -> {};
  private @Nullable WorkerMessage latestAcknowledgement;
  private TriggerCheckpoint latestTrigger = TriggerCheckpoint.getDefaultInstance();

  /** {@code isCompaction} is for the snapshots beside the entries of the checkpoint log. */
  public SnapshotUploader(
      NodeEnvironment environment,
      Scheduler controlExecutor,
      CheckpointStore store,
      CheckpointCache cache,
      LongSupplier stateBytes,
      Consumer<WorkerMessage> leader,
      boolean isCompaction) {
    this.isCompaction = isCompaction;
    this.environment = environment;
    this.controlExecutor = controlExecutor;
    this.store = store;
    this.cache = cache;
    this.stateBytes = stateBytes;
    this.leader = leader;
    MeterRegistry meters = environment.getMeterRegistry();
    uploadTimer =
        Timer.builder("keyflow.worker.checkpoint.upload")
            .description("Time to compress and write a checkpoint object")
            .register(meters);
    uploadedBytes =
        Counter.builder("keyflow.worker.checkpoint.uploaded")
            .baseUnit("bytes")
            .description("Size of the checkpoint objects written")
            .register(meters);
    failureCount =
        Counter.builder("keyflow.worker.checkpoint.upload.failures")
            .description("Checkpoints declined after a storage error")
            .register(meters);
  }

  /** Must precede the snapshot of the trigger's barrier. */
  public void recordTrigger(TriggerCheckpoint trigger) {
    latestTrigger = trigger;
  }

  /**
   * Takes ownership of {@code snapshot}. It supersedes every earlier one. Its spread starts after
   * {@code delay}.
   */
  public void uploadSnapshot(
      WorkerSnapshot snapshot, String objectName, Duration delay, Duration spread) {
    queueUpload(
        new SnapshotUpload(
            snapshot,
            new LinkedHashMap<>(),
            objectName,
            createCopy(snapshot, objectName),
            selectBlockOrders(snapshot)),
        delay,
        spread);
  }

  /** Like {@link #uploadSnapshot}, at once and with the blocks of other workers. */
  void uploadEntry(WorkerSnapshot entry, SequencedMap<Long, ObjectPart> parts, String objectName) {
    queueUpload(
        new SnapshotUpload(
            entry, parts, objectName, createCopy(entry, objectName), selectBlockOrders(entry)),
        Duration.ZERO,
        Duration.ZERO);
  }

  /**
   * Takes ownership of {@code entry}, and passes it to {@code receiver} as an object in memory,
   * which is for the writer with the incarnation {@code writer}.
   */
  void encodePart(
      WorkerSnapshot entry, String objectName, long writer, Consumer<LogPart> receiver) {
    SnapshotUpload.Copy copy =
        createCopy(
            entry,
            ObjectNames.getLogObjectName(
                ObjectNames.parseClusterId(objectName),
                entry.checkpointId().value(),
                entry.attempt().value(),
                writer));
    environment.callBlocking(
        () -> {
          // The orders of this uploader can be in use by an upload that hangs.
          var upload =
              new SnapshotUpload(
                  entry,
                  new LinkedHashMap<>(),
                  objectName,
                  copy,
                  entry.stageNames().stream().map(_ -> new BlockOrder()).toList());
          var buffer = new ObjectPart.Buffer();
          boolean isFinished = false;
          while (!isFinished) {
            isFinished = upload.writeNextBlocks(_ -> buffer);
          }
          LogPart.Builder part = LogPart.newBuilder().setCheckpointId(entry.checkpointId().value());
          upload.getObject().ifPresent(part::setObject);
          return part.setContent(buffer.getContent()).build();
        },
        controlExecutor,
        receiver,
        failure -> declineCheckpoint(entry, failure));
  }

  private SnapshotUpload.Copy createCopy(WorkerSnapshot snapshot, String objectName) {
    return new SnapshotUpload.Copy(
        cache.createCopy(objectName, snapshot.checkpointId().value()), objectName);
  }

  private List<BlockOrder> selectBlockOrders(WorkerSnapshot snapshot) {
    blockOrdersByStage.keySet().retainAll(snapshot.stageNames());
    return snapshot.stageNames().stream()
        .map(stage -> blockOrdersByStage.computeIfAbsent(stage, _ -> new BlockOrder()))
        .toList();
  }

  private void queueUpload(SnapshotUpload upload, Duration delay, Duration spread) {
    cancelUploads(_ -> true);
    waitingDelay = delay;
    waitingSpread = spread;
    waiting = upload;
    startNextUpload();
  }

  /** Lets a new leader finish the checkpoint (M2). It ignores one that has ended. */
  public void repeatAcknowledgement() {
    if (latestAcknowledgement != null) {
      leader.accept(latestAcknowledgement);
    }
  }

  /** Abandons the snapshots whose checkpoint IDs match. */
  public void cancelUploads(Predicate<CheckpointId> isCancelled) {
    if (running != null && isCancelled.test(running.snapshot.checkpointId())) {
      running.cancel();
      runDelayedStep();
    }
    if (waiting != null && isCancelled.test(waiting.snapshot.checkpointId())) {
      environment.getBlockingExecutor().execute(waiting.snapshot::close);
      waiting = null;
    }
  }

  private void startNextUpload() {
    SnapshotUpload upload = waiting;
    if (running != null || upload == null) {
      return;
    }
    running = upload;
    waiting = null;
    scheduleProgressReport(upload);
    long durationNanos = waitingSpread.toNanos() / 2;
    long delayNanos =
        waitingDelay.toNanos()
            + (durationNanos == 0 ? 0 : environment.getRandom().nextLong(durationNanos));
    scheduleStep(upload, environment.getClock().getElapsedNanos() + delayNanos, durationNanos, 0);
  }

  private void scheduleStep(
      SnapshotUpload upload, long startNanos, long durationNanos, double writtenFraction) {
    delayedStep =
        () ->
            environment.callBlocking(
                () -> upload.writeNextBlocks(store::createObject),
                controlExecutor,
                isFinished -> {
                  if (isFinished) {
                    finishUpload(
                        upload,
                        () ->
                            acknowledgeCheckpoint(
                                upload.snapshot,
                                upload.getObject(),
                                CheckpointPart.newBuilder()
                                    .addAllIncludedIncarnations(upload.includedIncarnations),
                                startNanos));
                  } else {
                    scheduleStep(upload, startNanos, durationNanos, upload.getWrittenFraction());
                  }
                },
                failure -> finishUpload(upload, () -> declineCheckpoint(upload.snapshot, failure)));
    long delayNanos =
        startNanos
            + (long) (durationNanos * writtenFraction)
            - environment.getClock().getElapsedNanos();
    if (delayNanos > 0 && !upload.isCancelled()) {
      stepTimer = controlExecutor.schedule(Duration.ofNanos(delayNanos), this::runDelayedStep);
    } else {
      runDelayedStep();
    }
  }

  private void runDelayedStep() {
    Runnable step = delayedStep;
    if (step != null) {
      delayedStep = null;
      stepTimer.cancel();
      step.run();
    }
  }

  /** Keeps the leader from aborting a checkpoint whose upload is slow but progresses. */
  private void scheduleProgressReport(SnapshotUpload upload) {
    long writtenBytes = store.getWrittenBytes();
    progressTimer =
        controlExecutor.schedule(
            PROGRESS_INTERVAL,
            () -> {
              if (store.getWrittenBytes() > writtenBytes) {
                sendProgress((waiting == null ? upload : waiting).snapshot, false);
              }
              scheduleProgressReport(upload);
            });
  }

  /** Tells the leader that no other writer could take {@code entry} over (D5). */
  void reportLargePart(WorkerSnapshot entry) {
    sendProgress(entry, true);
  }

  private void sendProgress(WorkerSnapshot snapshot, boolean isLargePart) {
    leader.accept(
        WorkerMessage.newBuilder()
            .setCheckpointProgress(
                CheckpointProgress.newBuilder()
                    .setCompaction(isCompaction)
                    .setLargePart(isLargePart)
                    .setAttempt(snapshot.attempt().value())
                    .setCheckpointId(snapshot.checkpointId().value()))
            .build());
  }

  private void finishUpload(SnapshotUpload upload, Runnable reportOutcome) {
    progressTimer.cancel();
    running = null;
    if (!upload.isCancelled()) {
      reportOutcome.run();
    }
    startNextUpload();
  }

  /**
   * Without {@code object}, the worker has no blocks or {@code part} names the writer that has
   * them.
   */
  void acknowledgeCheckpoint(
      WorkerSnapshot snapshot,
      Optional<CheckpointObject> object,
      CheckpointPart.Builder part,
      long startNanos) {
    long uploadNanos = environment.getClock().getElapsedNanos() - startNanos;
    CheckpointAcknowledgement.Builder acknowledgement =
        CheckpointAcknowledgement.newBuilder()
            .setCompaction(isCompaction)
            .setAttempt(snapshot.attempt().value())
            .setCheckpointId(snapshot.checkpointId().value())
            .setInput(snapshot.input())
            .setPart(completePart(snapshot, part))
            .setStateBytes(stateBytes.getAsLong())
            .setRejectedRecordCount(snapshot.countRejectedRecords())
            .setAlignmentMicros(NANOSECONDS.toMicros(snapshot.alignmentNanos()))
            .setSnapshotMicros(NANOSECONDS.toMicros(snapshot.snapshotNanos()))
            .setUploadMicros(NANOSECONDS.toMicros(uploadNanos));
    object.ifPresent(acknowledgement::setObject);
    if (!isCompaction && !snapshot.segments().isEmpty()) {
      acknowledgement.setSegments(SegmentSets.encodeReferenced(snapshot.segments()));
      SegmentSets.findMinPendingCheckpointId(snapshot.segments())
          .ifPresent(acknowledgement::setMinPendingSegmentCheckpointId);
    }
    long sizeBytes = acknowledgement.getObject().getSizeBytes();
    uploadTimer.record(uploadNanos, NANOSECONDS);
    uploadedBytes.increment((double) sizeBytes);
    environment
        .getEventLog()
        .recordEvent(
            isCompaction ? "snapshot_acknowledged" : "checkpoint_acknowledged",
            Map.of(
                "attempt", snapshot.attempt().value(),
                "checkpoint_id", snapshot.checkpointId().value(),
                "base_checkpoint_id", snapshot.savePlan().baseCheckpointId().value(),
                "object_name", acknowledgement.getObject().getName(),
                "size_bytes", sizeBytes));
    latestAcknowledgement =
        WorkerMessage.newBuilder().setCheckpointAcknowledgement(acknowledgement).build();
    leader.accept(latestAcknowledgement);
  }

  private CheckpointPart.Builder completePart(
      WorkerSnapshot snapshot, CheckpointPart.Builder part) {
    SavePlan plan = snapshot.savePlan();
    CheckpointId baseId =
        plan.isLogged() && !isCompaction ? plan.baseCheckpointId() : plan.snapshotBaseId();
    if (latestTrigger.getCheckpointId() == snapshot.checkpointId().value()) {
      part.setParticipantCount(latestTrigger.getParticipantCount());
    }
    return part.setKeyGroups(KeyGroupSets.encode(snapshot.keyGroups()))
        .setBaseCheckpointId(baseId.value());
  }

  private void declineCheckpoint(WorkerSnapshot snapshot, Exception failure) {
    String message =
        "Cannot write checkpoint %d to checkpoint.uri: %s"
            .formatted(snapshot.checkpointId().value(), failure);
    LOG.warn("{}", message);
    failureCount.increment();
    environment
        .getEventLog()
        .recordEvent(
            isCompaction ? "snapshot_declined" : "checkpoint_declined",
            Map.of(
                "attempt",
                snapshot.attempt().value(),
                "checkpoint_id",
                snapshot.checkpointId().value(),
                "cause",
                message));
    leader.accept(
        WorkerMessage.newBuilder()
            .setCheckpointDecline(
                CheckpointDecline.newBuilder()
                    .setCompaction(isCompaction)
                    .setAttempt(snapshot.attempt().value())
                    .setCheckpointId(snapshot.checkpointId().value())
                    .setMessage(message))
            .build());
  }
}
