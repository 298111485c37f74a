package io.keyflow.coordinator.savepoint;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.CheckpointCopier;
import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.checkpoint.SavepointWriter;
import io.keyflow.checkpoint.SegmentCopier;
import io.keyflow.checkpoint.SegmentSets;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.operation.CoordinatorOperations;
import io.keyflow.coordinator.operation.OperationProgress;
import io.keyflow.coordinator.operation.PinnedCheckpoint;
import io.keyflow.coordinator.rejected.StoredRecords;
import io.keyflow.coordinator.restore.DroppedSplits;
import io.keyflow.coordinator.restore.SavepointMarkers;
import io.keyflow.coordinator.status.CheckpointStatus;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.runtime.NodeEnvironment;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Copies a new checkpoint to a location of its own, where it depends on no other object. */
public final class SavepointProcedure {
  /**
   * A job that takes longer without progress is waiting for something that an operator has to
   * resolve.
   */
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(2);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** A complete savepoint. */
  public record Result(String uri, long checkpointId, long sizeBytes, boolean stopped) {}

  private final CoordinatorOperations operations;
  private final CheckpointStore store;
  private final Function<String, CheckpointStore> storeFactory;
  private final NodeEnvironment environment;

  public SavepointProcedure(
      CoordinatorOperations operations,
      CheckpointStore store,
      Function<String, CheckpointStore> storeFactory,
      NodeEnvironment environment) {
    this.operations = operations;
    this.store = store;
    this.storeFactory = storeFactory;
    this.environment = environment;
  }

  /** Blocks until the savepoint is durable. A job that it has stopped stays so if it fails. */
  public Result writeSavepoint(SavepointRequest request, OperationProgress progress)
      throws IOException, InterruptedException {
    try (CheckpointStore target = storeFactory.apply(request.uri())) {
      // Precedes the stop of the job, so that a wrong URI changes nothing.
      new SavepointTarget(store, storeFactory).checkTarget(target, request.uri());
      if (request.stop() && MetadataQueries.isServing(operations.getMetadata())) {
        verifyStoredState(progress);
      }
      progress.startPhase("taking a checkpoint");
      try (PinnedCheckpoint pin = takeCheckpoint(request.stop())) {
        progress.startPhase("copying state");
        Manifest original =
            new ManifestStore(store).readManifest(pin.checkpoint().getManifestName());
        var writer = new SavepointWriter(target, environment.getRandom().nextLong());
        Manifest copy =
            createObjectCopier(original, progress)
                .copyObjects(target, index -> writer.getObjectName(original, index));
        createSegmentCopier(original, progress).copySegments(target);
        progress.startPhase("publishing output");
        waitUntilPublished(copy.getCheckpointId());
        progress.startPhase("copying rejected records");
        CheckpointObject records =
            StoredRecords.openWithLog(store, environment.getRandom(), operations.getMetadata())
                .copyToSavepoint(copy, target, writer.getObjectName(copy, copy.getObjectsCount()));
        SavepointMarkers.writeMarker(store, copy);
        DroppedSplits.readObjects(store, DroppedSplits.getClusterPrefix(copy.getClusterId()))
            .writeObject(target, DroppedSplits.SAVEPOINT_PREFIX);
        writer.commitManifest(copy.toBuilder().setRejectedRecords(records).build());

        environment
            .getEventLog()
            .recordEvent(
                "savepoint_written",
                Map.of("checkpoint_id", copy.getCheckpointId(), "uri", request.uri()));
        long sizeBytes =
            records.getSizeBytes()
                + SegmentSets.sumSizeBytes(copy.getSegments())
                + copy.getObjectsList().stream().mapToLong(CheckpointObject::getSizeBytes).sum();
        return new Result(request.uri(), copy.getCheckpointId(), sizeBytes, request.stop());
      }
    }
  }

  /** If a stored object is corrupt, the workers have the last intact copy and must not stop. */
  private void verifyStoredState(OperationProgress progress) throws IOException {
    progress.startPhase("verifying state");
    long durableId = MetadataQueries.getDurableCheckpointId(operations.getMetadata()).value();
    try (PinnedCheckpoint pin = operations.pinCheckpoint(durableId).join()) {
      Manifest manifest = new ManifestStore(store).readManifest(pin.checkpoint().getManifestName());
      createObjectCopier(manifest, progress).verifyObjects();
      createSegmentCopier(manifest, progress).verifySegments();
    }
  }

  private CheckpointCopier createObjectCopier(Manifest manifest, OperationProgress progress) {
    return new CheckpointCopier(
        store, manifest, environment.getBlockingExecutor(), progress::addBytes);
  }

  private SegmentCopier createSegmentCopier(Manifest manifest, OperationProgress progress) {
    return new SegmentCopier(
        store, manifest, environment.getBlockingExecutor(), progress::addBytes);
  }

  private PinnedCheckpoint takeCheckpoint(boolean stop) throws IOException, InterruptedException {
    CompletableFuture<PinnedCheckpoint> pin =
        stop ? operations.suspendJob() : operations.takeCheckpoint();
    try {
      // A running checkpoint has its own timeout, which allows for a slow store.
      waitUntil(
          pin::isDone,
          () ->
              operations.getCheckpoints().join().stream()
                  .anyMatch(
                      checkpoint -> checkpoint.status() == CheckpointStatus.Outcome.IN_PROGRESS),
          "No checkpoint completed");
      return pin.join();
    } catch (IOException | InterruptedException | RuntimeException e) {
      if (!pin.cancel(false) && !pin.isCompletedExceptionally()) {
        pin.join().close();
      }
      throw e;
    }
  }

  /** A savepoint has no output, so a cluster that restores it could not publish this output. */
  private void waitUntilPublished(long checkpointId) throws IOException, InterruptedException {
    waitUntil(
        () ->
            MetadataQueries.getUnpublishedCheckpoints(operations.getMetadata()).stream()
                .noneMatch(checkpoint -> checkpoint.getCheckpointId() <= checkpointId),
        () ->
            operations.getStatus().join().waitReasons().stream()
                .map(WaitReason::code)
                .allMatch(
                    Set.of(
                            WaitReason.Code.CHECKPOINT_DELAYED,
                            WaitReason.Code.DISK_FILLING,
                            WaitReason.Code.DISK_FAILING,
                            WaitReason.Code.CERTIFICATE_EXPIRING,
                            WaitReason.Code.CREDENTIALS_INVALID)
                        ::contains),
        "The output of checkpoint " + checkpointId + " was not published");
  }

  /**
   * Waits for {@code condition}, and extends the timeout whenever {@code isProgressing} holds at
   * its end.
   */
  private void waitUntil(BooleanSupplier condition, BooleanSupplier isProgressing, String outcome)
      throws IOException, InterruptedException {
    long startNanos = environment.getClock().getElapsedNanos();
    while (!condition.getAsBoolean()) {
      if (environment.getClock().getElapsedNanos() - startNanos > STEP_TIMEOUT.toNanos()) {
        if (!isProgressing.getAsBoolean() && !condition.getAsBoolean()) {
          throw new IOException(
              "%s within %d s. `keyflow status` shows the cause."
                  .formatted(outcome, STEP_TIMEOUT.toSeconds()));
        }
        startNanos = environment.getClock().getElapsedNanos();
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
