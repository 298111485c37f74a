package io.keyflow.coordinator.savepoint;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.CheckpointCopier;
import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.checkpoint.ObjectNames;
import io.keyflow.checkpoint.Savepoints;
import io.keyflow.coordinator.checkpoint.CounterFloors;
import io.keyflow.coordinator.config.JobDeployment;
import io.keyflow.coordinator.metadata.InputPositions;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.metadata.OutputQueries;
import io.keyflow.coordinator.operation.CheckpointImporter;
import io.keyflow.coordinator.operation.CoordinatorOperations;
import io.keyflow.coordinator.operation.PinnedCheckpoint;
import io.keyflow.coordinator.output.SinkWriter;
import io.keyflow.coordinator.rejected.PredecessorRecords;
import io.keyflow.coordinator.store.TakeoverCheck;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.runtime.SafeText;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Replaces the job's state with a savepoint, a checkpoint or nothing. The result always gets a new
 * checkpoint ID (C1). State that is incompatible or corrupt, or whose input is gone, is rejected
 * before the running job is stopped.
 */
public final class RestoreProcedure {
  /**
   * A committed restore.
   *
   * @param skippedInput every position that was moved, with the input that is lost
   * @param rereadInput the offsets that the replaced state reflected and the restored one does not
   * @param keptRecordCount the held records of dropped splits, and the rejected records of a
   *     cluster whose log is lost, that are now rejected records of this cluster
   */
  public record Result(
      long checkpointId,
      long sourceCheckpointId,
      List<String> skippedInput,
      List<String> rereadInput,
      long keptRecordCount) {
    private Result withRereadInput(List<String> ranges) {
      return new Result(checkpointId, sourceCheckpointId, skippedInput, ranges, keptRecordCount);
    }
  }

  /** A {@link CheckpointImporter} that also tells how it has changed the input. */
  @FunctionalInterface
  private interface RepairImporter {
    InputRepair importObjects(String clusterId, long attempt, long checkpointId) throws IOException;
  }

  private final CoordinatorOperations operations;
  private final JobDeployment deployment;
  private final TakeoverCheck takeoverCheck;
  private final Function<String, CheckpointStore> storeFactory;
  private final NodeEnvironment environment;
  private final ManifestStore manifests;

  public RestoreProcedure(
      CoordinatorOperations operations,
      JobDeployment deployment,
      Duration checkpointInterval,
      Function<String, CheckpointStore> storeFactory,
      NodeEnvironment environment) {
    this.operations = operations;
    this.deployment = deployment;
    this.takeoverCheck =
        new TakeoverCheck(
            deployment.store(), deployment.location(), checkpointInterval, RestoreProcedure::sleep);
    this.storeFactory = storeFactory;
    this.environment = environment;
    this.manifests = new ManifestStore(deployment.store());
  }

  /** Blocks until the restored state is the latest completed checkpoint. */
  public Result restoreState(RestoreRequest request, OperationProgress progress)
      throws IOException {
    ClusterMetadata metadata = operations.getMetadata();
    Optional<String> predecessorId = takeoverCheck.selectPredecessor(metadata, request.takeOver());
    if (predecessorId.isPresent()) {
      progress.startPhase("checking that cluster " + predecessorId.get() + " has stopped");
      takeoverCheck.checkStopped(metadata.getClusterId(), predecessorId.get());
    }
    InputPosition previous =
        metadata.getCheckpointsCount() == 0 && predecessorId.isPresent()
            ? readLastInput(predecessorId.get())
            : metadata.getInput();
    Result result = selectAndRestore(request, predecessorId, previous, progress);
    if (request.uri() != null || request.checkpointId() != null) {
      result =
          result.withRereadInput(
              RereadInput.listRanges(previous, operations.getMetadata().getInput()));
    }
    if (request.discardUnpublishedOutput()) {
      // The imported checkpoint's own output is the held records that the restore keeps.
      operations.markPublished(result.checkpointId() - 1).join();
    }
    environment
        .getEventLog()
        .recordEvent(
            "state_restored",
            Map.of(
                "checkpoint_id",
                result.checkpointId(),
                "source_checkpoint_id",
                result.sourceCheckpointId(),
                "skipped_input",
                result.skippedInput(),
                "reread_input",
                result.rereadInput(),
                "discarded_unpublished_output",
                request.discardUnpublishedOutput()));
    return result;
  }

  /** Returns how far a cluster without a log had read, or no positions if the store cannot tell. */
  private InputPosition readLastInput(String clusterId) {
    try {
      return manifests
          .readManifest(manifests.findManifestName(ObjectNames.getClusterPrefix(clusterId), null))
          .getInput();
    } catch (IOException _) {
      return InputPosition.getDefaultInstance(); // Older state may be restored for that reason.
    }
  }

  private Result selectAndRestore(
      RestoreRequest request,
      Optional<String> predecessorId,
      InputPosition previous,
      OperationProgress progress)
      throws IOException {
    // Each kind of restore claims the store after its checks, so that a refusal changes nothing.
    Runnable claimStore = () -> operations.claimStore(predecessorId.isPresent()).join();
    if (request.empty()) {
      return restoreEmptyState(previous, claimStore);
    }
    if (request.uri() != null) {
      return restoreSavepoint(request.uri(), request, claimStore, progress);
    }
    if (operations.getMetadata().getCheckpointsCount() == 0) {
      String prefix =
          predecessorId.map(ObjectNames::getClusterPrefix).orElse(ObjectNames.ROOT_PREFIX);
      return restoreWithoutLog(
          manifests.findManifestName(prefix, request.checkpointId()),
          request,
          claimStore,
          progress);
    }
    return request.checkpointId() == null
        ? restoreLatestCheckpoint(request, claimStore)
        : restoreRetainedCheckpoint(request.checkpointId(), request, claimStore, progress);
  }

  private Result restoreEmptyState(InputPosition previous, Runnable claimStore) throws IOException {
    List<SplitPosition> starts = InputMigration.discoverSplits(deployment.sources());
    claimStore.run();
    Manifest empty = Manifest.newBuilder().setJob(deployment.describeJob()).build();
    long checkpointId =
        importRepair(1, (_, _, _) -> new InputRepair(empty, List.of(), List.of())).checkpointId();
    List<String> skippedInput =
        starts.stream()
            .filter(start -> start.getNextOffset() > 0)
            .map(
                start ->
                    "source %s, split %s: offsets 0 to %d are no longer available"
                        .formatted(
                            start.getId().getSource(),
                            start.getId().getSplit(),
                            start.getNextOffset() - 1))
            .toList();
    return new Result(
        checkpointId,
        0,
        skippedInput,
        RereadInput.listRanges(previous, InputPosition.newBuilder().addAllSplits(starts).build()),
        0);
  }

  private Result restoreSavepoint(
      String uri, RestoreRequest request, Runnable claimStore, OperationProgress progress)
      throws IOException {
    try (CheckpointStore source = storeFactory.apply(uri)) {
      if (!Savepoints.isSavepoint(source)) {
        throw new IOException(
            "%s is not a complete savepoint: the coordinator finds no %s there"
                .formatted(uri, Savepoints.MANIFEST_NAME));
      }
      Manifest manifest = new ManifestStore(source).readManifest(Savepoints.MANIFEST_NAME);
      checkState(source, manifest, progress);
      InputRepair repair = checkInput(manifest, request);
      claimStore.run();
      return importCopy(source, repair, progress);
    }
  }

  /**
   * Continues from the store of coordinators that lost their log (C7). The highest manifest may not
   * have committed, but it is consistent, durable and at least as recent as any that did.
   */
  private Result restoreWithoutLog(
      String manifestName, RestoreRequest request, Runnable claimStore, OperationProgress progress)
      throws IOException {
    Manifest manifest = manifests.readManifest(manifestName);
    checkState(deployment.store(), manifest, progress);
    InputRepair repair = checkInput(manifest, request);
    claimStore.run();
    if (!request.discardUnpublishedOutput()) {
      progress.startPhase("publishing output");
      publishRemainingOutput(manifest);
    }
    return importCopy(deployment.store(), repair, progress);
  }

  private Result restoreRetainedCheckpoint(
      long checkpointId, RestoreRequest request, Runnable claimStore, OperationProgress progress)
      throws IOException {
    try (PinnedCheckpoint pin = operations.pinCheckpoint(checkpointId).join()) {
      Manifest manifest = manifests.readManifest(pin.checkpoint().getManifestName());
      checkState(deployment.store(), manifest, progress);
      InputRepair repair = checkInput(manifest, request);
      claimStore.run();
      return importRepair(1, (_, _, _) -> repair);
    }
  }

  /**
   * Keeps the state and changes only positions. Checkpoints continue while a split is unavailable,
   * and returning to an earlier one would repeat output, so the latest is read again after the job
   * has stopped.
   */
  private Result restoreLatestCheckpoint(RestoreRequest request, Runnable claimStore)
      throws IOException {
    checkInput(readLatestManifest(), request);
    claimStore.run();
    return importRepair(1, (_, _, _) -> checkInput(readLatestManifest(), request));
  }

  private void checkState(CheckpointStore source, Manifest manifest, OperationProgress progress)
      throws IOException {
    Optional<String> incompatibility = deployment.findIncompatibility(manifest.getJob());
    if (incompatibility.isPresent()) {
      throw new IOException(incompatibility.get());
    }
    progress.startPhase("verifying state");
    new CheckpointCopier(source, manifest, progress::addBytes).verifyObjects();
  }

  private InputRepair checkInput(Manifest manifest, RestoreRequest request) throws IOException {
    InputRepair repair = InputMigration.planInput(manifest, deployment.sources());
    if (OutputQueries.hasExpiredReplays(operations.getMetadata(), manifest)
        && !request.skipMissingInput()) {
      throw new IOException(
          "Rejected records were replayed after checkpoint %d, and their copies have expired. `keyflow restore --skip-missing-input` continues without them."
              .formatted(manifest.getCheckpointId()));
    }
    if (!repair.skippedInput().isEmpty() && !request.skipMissingInput()) {
      throw new IOException(
          "Input after checkpoint %d is missing. `keyflow restore --skip-missing-input` continues without it:\n  %s"
              .formatted(
                  manifest.getCheckpointId(),
                  repair.skippedInput().stream()
                      .map(SafeText::escapeLine)
                      .collect(Collectors.joining("\n  "))));
    }
    return repair;
  }

  private Result importCopy(
      CheckpointStore source, InputRepair repair, OperationProgress progress) {
    progress.startPhase("copying state");
    var copier = new CheckpointCopier(source, repair.manifest(), progress::addBytes);
    RepairImporter importer =
        (clusterId, attempt, checkpointId) ->
            new InputRepair(
                copier.copyObjects(
                    deployment.store(),
                    index -> ObjectNames.getObjectName(clusterId, checkpointId, attempt, index)),
                repair.skippedInput(),
                repair.droppedSplits());
    Manifest manifest = repair.manifest();
    long minimumId =
        manifest.getClusterId().equals(operations.getMetadata().getClusterId())
            ? manifest.getCheckpointId() + 1
            : CounterFloors.exceedSavepoint(manifest, environment.getClock().getWallMillis())
                .checkpointId();
    return importRepair(minimumId, importer);
  }

  /** Imports a checkpoint together with the records that would otherwise be lost with it. */
  private Result importRepair(long minimumId, RepairImporter importer) {
    CheckpointStore store = deployment.store();
    var result = new CompletableFuture<Result>();
    CheckpointImporter recordImporter =
        (clusterId, attempt, checkpointId) -> {
          InputRepair repair = importer.importObjects(clusterId, attempt, checkpointId);
          Manifest.Builder manifest = repair.manifest().toBuilder();
          long keptCount = OrphanedRecords.countRecords(repair.droppedSplits());
          if (keptCount > 0) {
            String name =
                ObjectNames.getObjectName(
                    clusterId, checkpointId, attempt, manifest.getObjectsCount());
            manifest
                .addObjects(
                    OrphanedRecords.writeRecords(repair.droppedSplits(), store, name, checkpointId))
                .setRejectedRecordCount(manifest.getRejectedRecordCount() + keptCount);
          }
          if (operations.getMetadata().getCheckpointsCount() == 0
              && !manifest.getClusterId().equals(clusterId)) {
            keptCount +=
                new PredecessorRecords(store, environment.getRandom(), repair.manifest(), clusterId)
                    .copyRecords();
          }
          result.complete(
              new Result(
                  checkpointId,
                  manifest.getCheckpointId(),
                  repair.skippedInput(),
                  List.of(),
                  keptCount));
          return manifest.build();
        };
    var _ = operations.importCheckpoint(minimumId, recordImporter).join();
    return result.join();
  }

  /** Publishes under the former cluster ID, by which sinks recognize what they already have. */
  private void publishRemainingOutput(Manifest manifest) throws IOException {

    for (String name : manifest.getUnpublishedManifestNamesList()) {
      Manifest earlier;
      try {
        earlier = manifests.readManifest(name);
      } catch (NoSuchFileException _) {
        continue; // Retention deletes a checkpoint only after its output is published.
      }
      SinkWriter.publishCheckpoint(deployment.store(), deployment.sinks(), earlier);
    }
    SinkWriter.publishCheckpoint(deployment.store(), deployment.sinks(), manifest);
  }

  /** Includes the splits that were added since the durable checkpoint, at their start offsets. */
  private Manifest readLatestManifest() throws IOException {
    ClusterMetadata metadata = operations.getMetadata();
    Manifest manifest =
        manifests.readManifest(MetadataQueries.getDurableCheckpoint(metadata).getManifestName());
    return manifest.toBuilder()
        .setInput(InputPositions.addDiscoveredSplits(manifest.getInput(), metadata.getInput()))
        .build();
  }

  private static void sleep(Duration duration) throws IOException {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("The restore was interrupted", e);
    }
  }
}
