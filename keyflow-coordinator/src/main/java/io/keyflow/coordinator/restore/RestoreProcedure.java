package io.keyflow.coordinator.restore;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.connector.Source;
import io.keyflow.checkpoint.CheckpointCopier;
import io.keyflow.checkpoint.CheckpointReader;
import io.keyflow.checkpoint.CorruptCheckpointException;
import io.keyflow.checkpoint.HeldEventReader;
import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.checkpoint.ObjectNames;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.checkpoint.Savepoints;
import io.keyflow.coordinator.attempt.MissingSink;
import io.keyflow.coordinator.checkpoint.CounterFloors;
import io.keyflow.coordinator.config.JobDeployment;
import io.keyflow.coordinator.metadata.InputPositions;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.metadata.OutputQueries;
import io.keyflow.coordinator.operation.CheckpointImporter;
import io.keyflow.coordinator.operation.CoordinatorOperations;
import io.keyflow.coordinator.operation.MetadataWaiter;
import io.keyflow.coordinator.operation.OperationProgress;
import io.keyflow.coordinator.operation.PinnedCheckpoint;
import io.keyflow.coordinator.operation.Takeover;
import io.keyflow.coordinator.output.PublishedIds;
import io.keyflow.coordinator.output.RemainingOutput;
import io.keyflow.coordinator.rejected.InheritedReplay;
import io.keyflow.coordinator.rejected.KeptRecords;
import io.keyflow.coordinator.rejected.PredecessorRecords;
import io.keyflow.coordinator.rejected.RejectedRecordEditor;
import io.keyflow.coordinator.rejected.RepeatedRejections;
import io.keyflow.coordinator.rejected.ReplacedState;
import io.keyflow.coordinator.rejected.StoredRecords;
import io.keyflow.coordinator.store.TakeoverCheck;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompleteCheckpoint;
import io.keyflow.protocol.rejected.RemoveRecords;
import io.keyflow.protocol.rejected.ReplayPosition;
import io.keyflow.runtime.Failures;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.runtime.SafeText;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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
   * @param keptRecordCount what was held of dropped splits and skipped input, and the rejected
   *     records of a savepoint, of skipped input and of a cluster whose log is lost, that the
   *     restore has stored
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

  /**
   * What one restore has found at its start.
   *
   * @param activity present if {@code predecessorId} is
   * @param previous the positions that the restore replaces
   * @param droppedSplits those of the earlier restores of the cluster that has {@code previous}
   */
  private record Start(
      RestoreRequest request,
      ClusterMetadata metadata,
      Optional<String> predecessorId,
      Optional<TakeoverCheck.Activity> activity,
      InputPosition previous,
      DroppedSplits droppedSplits) {
    boolean isOlderState() {
      return request.uri() != null || request.checkpointId() != null;
    }

    /** Returns the cluster that is replaced without its log. */
    Optional<String> findLostCluster() {
      return predecessorId.filter(_ -> metadata.getCheckpointsCount() == 0);
    }
  }

  private static final Duration CHECKPOINT_TIMEOUT = Duration.ofMinutes(1);

  private final CoordinatorOperations operations;
  private final JobDeployment deployment;
  private final TakeoverCheck takeoverCheck;
  private final Function<String, CheckpointStore> storeFactory;
  private final Function<CheckpointReader, HeldEventReader> heldEventReaderFactory;
  private final NodeEnvironment environment;
  private final ManifestStore manifests;

  public RestoreProcedure(
      CoordinatorOperations operations,
      JobDeployment deployment,
      Duration checkpointInterval,
      Function<String, CheckpointStore> storeFactory,
      Function<CheckpointReader, HeldEventReader> heldEventReaderFactory,
      NodeEnvironment environment) {
    this(
        operations,
        deployment,
        checkpointInterval,
        storeFactory,
        heldEventReaderFactory,
        environment,
        RestoreProcedure::sleep);
  }

  RestoreProcedure(
      CoordinatorOperations operations,
      JobDeployment deployment,
      Duration checkpointInterval,
      Function<String, CheckpointStore> storeFactory,
      Function<CheckpointReader, HeldEventReader> heldEventReaderFactory,
      NodeEnvironment environment,
      TakeoverCheck.Sleeper sleeper) {
    this.operations = operations;
    this.deployment = deployment;
    this.takeoverCheck =
        new TakeoverCheck(deployment.store(), deployment.location(), checkpointInterval, sleeper);
    this.storeFactory = storeFactory;
    this.heldEventReaderFactory = heldEventReaderFactory;
    this.environment = environment;
    this.manifests = new ManifestStore(deployment.store());
  }

  /** Blocks until the restored state is the latest completed checkpoint. */
  public Result restoreState(RestoreRequest request, OperationProgress progress)
      throws IOException {
    return restoreState(operations.getMetadata(), request, progress);
  }

  /** Changes nothing if an election or a first checkpoint has followed {@code metadata}. */
  Result restoreState(ClusterMetadata metadata, RestoreRequest request, OperationProgress progress)
      throws IOException {
    Optional<TakeoverCheck.Activity> activity = Optional.empty();
    Optional<String> predecessorId = takeoverCheck.selectPredecessor(metadata, request.takeOver());
    if (predecessorId.isPresent()) {
      progress.startPhase("checking that cluster " + predecessorId.get() + " has stopped");
      activity =
          Optional.of(takeoverCheck.checkStopped(metadata.getClusterId(), predecessorId.get()));
    }
    Optional<String> lostClusterId = predecessorId.filter(_ -> metadata.getCheckpointsCount() == 0);
    DroppedSplits droppedSplits =
        DroppedSplits.readObjects(
                deployment.store(),
                DroppedSplits.getClusterPrefix(lostClusterId.orElse(metadata.getClusterId())))
            .mergeWith(new DroppedSplits(metadata.getDroppedInputCheckpointId(), Set.of()));
    InputPosition previous =
        lostClusterId.isPresent()
            ? openCheckpoint(findLastManifestName(predecessorId)).manifest().getInput()
            : metadata.getInput();
    boolean isOlderState = request.uri() != null || request.checkpointId() != null;
    List<SplitPosition> discovered =
        isOlderState && previous.getSplitsCount() > 0
            ? InputMigration.discoverSplits(deployment.sources())
            : List.of();
    Result result =
        selectAndRestore(
            new Start(request, metadata, predecessorId, activity, previous, droppedSplits),
            progress);
    if (isOlderState) {
      result =
          result.withRereadInput(
              RereadInput.listRanges(
                  selectReadSplits(previous, discovered), operations.getMetadata().getInput()));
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
    if (result.keptRecordCount() > 0) {
      MetadataWaiter.waitUntilPublished(
          operations, OutputRecords.REJECTED_SINK, result.checkpointId());
    }
    return result;
  }

  private static InputPosition selectReadSplits(
      InputPosition input, List<SplitPosition> discovered) {
    var splitIds = discovered.stream().map(SplitPosition::getId).collect(Collectors.toSet());
    return InputPosition.newBuilder()
        .addAllSplits(
            input.getSplitsList().stream()
                .filter(split -> splitIds.contains(split.getId()))
                .toList())
        .build();
  }

  /** Returns the highest manifest of a cluster without a log. */
  private Optional<String> findLastManifestName(Optional<String> clusterId) throws IOException {
    Optional<String> prefix = clusterId.map(ObjectNames::getClusterPrefix);
    return prefix.isPresent() && hasManifest(prefix.get())
        ? Optional.of(manifests.findManifestName(prefix.get(), null))
        : Optional.empty();
  }

  private ReplacedCheckpoint openCheckpoint(Optional<String> manifestName) throws IOException {
    return ReplacedCheckpoint.openCheckpoint(
        deployment.store(), manifestName, heldEventReaderFactory);
  }

  private boolean hasManifest(String prefix) throws IOException {
    return deployment.store().listAllObjects(prefix).stream()
        .anyMatch(object -> ObjectNames.parseManifestId(object.name()).isPresent());
  }

  /** Each kind of restore claims the store after its checks, so that a refusal changes nothing. */
  private Result selectAndRestore(Start start, OperationProgress progress) throws IOException {
    RestoreRequest request = start.request();
    checkSinks(start);
    if (request.empty()) {
      return restoreEmptyState(start, progress);
    }
    if (request.uri() != null) {
      return restoreSavepoint(request.uri(), start, progress);
    }
    if (start.metadata().getCheckpointsCount() == 0) {
      String prefix =
          start.predecessorId().map(ObjectNames::getClusterPrefix).orElse(ObjectNames.ROOT_PREFIX);
      return restoreWithoutLog(
          manifests.findManifestName(prefix, request.checkpointId()), start, progress);
    }
    return request.checkpointId() == null
        ? restoreLatestCheckpoint(start, progress)
        : restoreRetainedCheckpoint(request.checkpointId(), start, progress);
  }

  /** A restore also installs a new job, which must be able to publish the previous one's output. */
  private void checkSinks(Start start) throws IOException {
    if (start.request().discardUnpublishedOutput()) {
      return;
    }
    Optional<MissingSink> sink;
    try {
      sink =
          MissingSink.findMissingSink(
              deployment, MetadataQueries.getUnpublishedCheckpoints(start.metadata()));
    } catch (IOException e) {
      if (CorruptCheckpointException.isDataFailure(e)) {
        return; // A damaged manifest can be the reason for the restore.
      }
      throw e;
    }
    if (sink.isPresent()) {
      throw new IOException(
          "The job has no sink '%s', whose output of checkpoint %d is unpublished. Run the previous job until it is published, or drop it with --discard-unpublished-output."
              .formatted(sink.get().name(), sink.get().checkpoint().getCheckpointId()));
    }
  }

  private void claimStore(Start start) throws IOException {
    if (start.predecessorId().isPresent()) {
      Takeover takeover = prepareTakeover(start);
      takeoverCheck.fenceOwner(
          start.metadata().getClusterId(),
          start.predecessorId().get(),
          start.activity().orElseThrow(),
          () -> operations.takeOverStore(takeover).join());
    } else {
      operations.claimStore(false).join();
    }
  }

  /** A cluster that has its log publishes as soon as it owns the store. */
  private Takeover prepareTakeover(Start start) {
    ClusterMetadata metadata = start.metadata();
    if (metadata.getCheckpointsCount() == 0) {
      return Takeover.NO_CHANGES;
    }
    return new Takeover(
        start.request().discardUnpublishedOutput()
            ? MetadataQueries.getDurableCheckpointId(metadata).value()
            : 0,
        PublishedIds.readIds(deployment.sinks(), metadata.getClusterId()));
  }

  private Result restoreEmptyState(Start restore, OperationProgress progress) throws IOException {
    List<SplitPosition> starts = InputMigration.discoverSplits(deployment.sources());
    Set<SplitId> droppedIds =
        ReplacedPositions.listDroppedIds(restore.previous(), deployment.sources());
    claimStore(restore);
    publishAllOutput(restore, progress);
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
            .collect(Collectors.toCollection(ArrayList::new));
    Set<String> identities =
        starts.stream().map(SplitPosition::getIdentity).collect(Collectors.toSet());
    for (SplitPosition split : restore.previous().getSplitsList()) {
      if (split.getNextOffset() > 0
          && (!identities.contains(split.getIdentity()) || droppedIds.contains(split.getId()))) {
        skippedInput.add(
            "source %s, split %s: it was read, and is no longer among the job's input"
                .formatted(split.getId().getSource(), split.getId().getSplit()));
      }
    }
    if (restore.droppedSplits().lastCheckpointId() > 0) {
      skippedInput.add(
          "the splits that the restore of checkpoint %d dropped: they no longer exist"
              .formatted(restore.droppedSplits().lastCheckpointId()));
    }
    Manifest empty = Manifest.newBuilder().setJob(deployment.describeJob()).build();
    return importRepair(
            1,
            new RecordImporter(
                restore,
                deployment.store(),
                empty.getInput(),
                (_, _, _) -> new InputRepair(empty, skippedInput, List.of())))
        .withRereadInput(
            RereadInput.listRanges(
                selectReadSplits(restore.previous(), starts),
                InputPosition.newBuilder().addAllSplits(starts).build()));
  }

  private Result restoreSavepoint(String uri, Start start, OperationProgress progress)
      throws IOException {
    try (CheckpointStore source = storeFactory.apply(uri)) {
      if (!Savepoints.isSavepoint(source)) {
        throw new IOException(
            "%s is not a complete savepoint: the coordinator finds no %s there"
                .formatted(uri, Savepoints.MANIFEST_NAME));
      }
      Manifest manifest = new ManifestStore(source).readManifest(Savepoints.MANIFEST_NAME);
      checkState(source, manifest, progress);
      InputRepair repair = checkInput(manifest, start);
      claimStore(start);
      if (!repair.skippedInput().isEmpty()
          || !start.predecessorId().equals(Optional.of(manifest.getClusterId()))) {
        publishAllOutput(start, progress);
      }
      return importCopy(start, source, manifest.getInput(), repair, progress);
    }
  }

  /**
   * Continues from the store of coordinators that lost their log (C7). The highest manifest may not
   * have committed, but it is consistent, durable and at least as recent as any that did.
   */
  private Result restoreWithoutLog(String manifestName, Start start, OperationProgress progress)
      throws IOException {
    Manifest manifest = manifests.readManifest(manifestName);
    checkState(deployment.store(), manifest, progress);
    InputRepair repair = checkInput(manifest, start);
    claimStore(start);
    if (repair.skippedInput().isEmpty() || start.predecessorId().isEmpty()) {
      publishRemainingOutput(manifestName, start, progress);
    } else {
      publishAllOutput(start, progress);
    }
    return importCopy(start, deployment.store(), manifest.getInput(), repair, progress);
  }

  private Result restoreRetainedCheckpoint(
      long checkpointId, Start start, OperationProgress progress) throws IOException {
    try (PinnedCheckpoint pin = operations.pinCheckpoint(checkpointId).join()) {
      Manifest manifest = manifests.readManifest(pin.checkpoint().getManifestName());
      checkState(deployment.store(), manifest, progress);
      InputRepair repair = checkInput(manifest, start);
      claimStore(start);
      return importRepair(
          1,
          new RecordImporter(start, deployment.store(), manifest.getInput(), (_, _, _) -> repair));
    }
  }

  /**
   * Keeps the state and changes only positions. Checkpoints continue while a split is unavailable,
   * and returning to an earlier one would repeat output, so the latest is read again after the job
   * has stopped.
   */
  private Result restoreLatestCheckpoint(Start start, OperationProgress progress)
      throws IOException {
    checkInput(readLatestManifest(), start);
    long durableId = MetadataQueries.getDurableCheckpointId(operations.getMetadata()).value();
    try (PinnedCheckpoint pin = operations.pinCheckpoint(durableId).join()) {
      checkState(
          deployment.store(), manifests.readManifest(pin.checkpoint().getManifestName()), progress);
    }
    claimStore(start);
    if (start.request().skipMissingInput() && MetadataQueries.isServing(operations.getMetadata())) {
      saveLiveState(progress);
    }
    return importRepair(
        1,
        new RecordImporter(
            start,
            deployment.store(),
            start.previous(),
            (_, _, _) -> checkInput(readLatestManifest(), start)));
  }

  /**
   * The workers may have read input that is gone now. A job that cannot save it is still restored.
   */
  private void saveLiveState(OperationProgress progress) throws IOException {
    progress.startPhase("taking a checkpoint");
    CompletableFuture<?> checkpoint =
        operations.takeCheckpoint().thenAccept(PinnedCheckpoint::close);
    MetadataWaiter.waitUntil(operations, CHECKPOINT_TIMEOUT, _ -> checkpoint.isDone());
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

  private InputRepair checkInput(Manifest manifest, Start start) throws IOException {
    RestoreRequest request = start.request();
    InputRepair repair = InputMigration.planInput(manifest, start.previous(), deployment.sources());
    if (start.isOlderState()) {
      repair = addTruncations(repair, start.previous());
    }
    long droppingId = start.droppedSplits().lastCheckpointId();
    // IDs also rise from a cluster to the one that restores its state.
    if (repair.skippedInput().isEmpty()
        && start.isOlderState()
        && manifest.getCheckpointId() < droppingId) {
      repair =
          new InputRepair(
              repair.manifest(),
              List.of(
                  "the splits that the restore of checkpoint %d dropped: they were read after checkpoint %d, and no longer exist"
                      .formatted(droppingId, manifest.getCheckpointId())),
              repair.droppedSplits());
    }
    boolean repeatsReplays =
        manifest.getClusterId().equals(start.metadata().getClusterId())
            && !SavepointMarkers.isMarkerMissing(deployment.store(), manifest);
    if (repeatsReplays) {
      repair =
          DamagedReplays.skipReplays(
              repair, operations.getMetadata().getOutput().getReplaysList(), deployment.store());
    }
    if (repeatsReplays
        && OutputQueries.hasExpiredReplays(operations.getMetadata(), manifest)
        && !request.skipMissingInput()) {
      throw new IOException(
          "Rejected records were replayed after checkpoint %d, and their copies have expired. `keyflow restore --skip-missing-input` continues without them."
              .formatted(manifest.getCheckpointId()));
    }
    if (!repair.skippedInput().isEmpty() && !request.skipMissingInput()) {
      List<String> losses = new ArrayList<>(repair.skippedInput());
      if (start.isOlderState()) {
        losses.addAll(inspectReplacedState(start));
      }
      throw new IOException(
          "Input after checkpoint %d is missing. `keyflow restore --skip-missing-input` continues without it:\n  %s"
              .formatted(
                  manifest.getCheckpointId(),
                  losses.stream().map(SafeText::escapeLine).collect(Collectors.joining("\n  "))));
    }
    return repair;
  }

  /** A file is exempt: removing a wrong line is a usual reason to restore older state. */
  private InputRepair addTruncations(InputRepair repair, InputPosition previous)
      throws IOException {
    InputPosition.Builder partitions = InputPosition.newBuilder();
    for (SplitPosition split : previous.getSplitsList()) {
      Source source = deployment.sources().get(split.getId().getSource());
      if (source != null
          && !source
              .identifyData(split.getId().getSplit(), split.getIdentity())
              .equals(Optional.of(split.getIdentity()))) {
        partitions.addSplits(split);
      }
    }
    List<String> descriptions = new ArrayList<>(repair.skippedInput());
    Truncation.listTruncations(
            previous, ReplacedPositions.repairPositions(partitions.build(), deployment.sources()))
        .forEach(truncation -> descriptions.add(truncation.describeLoss()));
    return new InputRepair(repair.manifest(), descriptions, repair.droppedSplits());
  }

  /** The job may be running, so a pin keeps its objects from being deleted. */
  private List<String> inspectReplacedState(Start start) throws IOException {
    if (start.metadata().getCheckpointsCount() == 0) {
      return openCheckpoint(findLastManifestName(start.findLostCluster())).describeDamage();
    }
    long durableId = MetadataQueries.getDurableCheckpointId(operations.getMetadata()).value();
    try (PinnedCheckpoint pin = operations.pinCheckpoint(durableId).join()) {
      return openCheckpoint(Optional.of(pin.checkpoint().getManifestName())).describeDamage();
    }
  }

  private Result importCopy(
      Start start,
      CheckpointStore source,
      InputPosition originalInput,
      InputRepair repair,
      OperationProgress progress) {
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
    return importRepair(minimumId, new RecordImporter(start, source, originalInput, importer));
  }

  private Result importRepair(long minimumId, RecordImporter importer) {
    var _ = operations.importCheckpoint(minimumId, importer).join();
    return importer.result.join();
  }

  /**
   * Publishes all that a cluster without a log has saved, which the restored state may not repeat.
   */
  private void publishAllOutput(Start start, OperationProgress progress) throws IOException {
    Optional<String> prefix = start.findLostCluster().map(ObjectNames::getClusterPrefix);
    if (prefix.isPresent() && hasManifest(prefix.get())) {
      publishRemainingOutput(manifests.findManifestName(prefix.get(), null), start, progress);
    }
  }

  private void publishRemainingOutput(String manifestName, Start start, OperationProgress progress)
      throws IOException {
    if (start.request().discardUnpublishedOutput()) {
      return;
    }
    progress.startPhase("publishing output");
    try {
      new RemainingOutput(deployment.store(), deployment.sinks(), environment.getRandom())
          .publishOutput(manifests.readManifest(manifestName));
    } catch (IOException e) {
      throw new IOException(
          "Cannot publish the remaining output of %s: %s. Repeat the command once that is repaired, or drop the output with --discard-unpublished-output."
              .formatted(manifestName, Failures.describeFailure(e)),
          e);
    }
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

  /** Imports a checkpoint together with the records that would otherwise be lost with it. */
  private final class RecordImporter implements CheckpointImporter {
    private final Start start;
    private final CheckpointStore source;
    private final InputPosition originalInput;
    private final RepairImporter importer;
    private final CheckpointStore store = deployment.store();
    private final CompletableFuture<Result> result = new CompletableFuture<>();
    private Optional<RemoveRecords> removal = Optional.empty();
    private Optional<ReplayPosition> replayPosition = Optional.empty();
    private List<SplitPosition> replacedSplits = List.of();
    private final List<String> damageDescriptions = new ArrayList<>();
    private boolean isCatalogDropped;
    private boolean dropsReflectedInput;

    /**
     * {@code originalInput} has the positions of the state in {@code source}, before any repair.
     */
    RecordImporter(
        Start start, CheckpointStore source, InputPosition originalInput, RepairImporter importer) {
      this.start = start;
      this.source = source;
      this.originalInput = originalInput;
      this.importer = importer;
    }

    /** A pin ends with its term, and a first restore must not replace a running job. */
    @Override
    public boolean isStillValid(long term, ClusterMetadata metadata) {
      return term == start.metadata().getTerm()
          && (metadata.getCheckpointsCount() == 0 || start.metadata().getCheckpointsCount() > 0);
    }

    @Override
    public ReplayPosition amendReplayPosition(ReplayPosition position) {
      return replayPosition.orElse(position);
    }

    @Override
    public void amendCompletion(CompleteCheckpoint.Builder completion) {
      removal.ifPresent(completion::setRemoveRecords);
      completion
          .setDropsReflectedInput(dropsReflectedInput)
          .addAllReplacedOffsets(
              ReplacedPositions.listOffsets(replacedSplits, completion.getInput()));
    }

    @Override
    public Manifest importObjects(String clusterId, long attempt, long checkpointId)
        throws IOException {
      InputRepair repair = importer.importObjects(clusterId, attempt, checkpointId);
      Manifest.Builder manifest = repair.manifest().toBuilder();
      Supplier<String> nextName =
          () ->
              ObjectNames.getObjectName(
                  clusterId, checkpointId, attempt, manifest.getObjectsCount());
      long keptCount = OrphanedRecords.countRecords(repair.droppedSplits());
      if (keptCount > 0) {
        manifest
            .addObjects(
                OrphanedRecords.writeRecords(
                    repair.droppedSplits(), store, nextName.get(), checkpointId))
            .setRejectedRecordCount(manifest.getRejectedRecordCount() + keptCount);
      }
      boolean isOwn =
          manifest.getClusterId().equals(start.findLostCluster().orElse(clusterId))
              && !SavepointMarkers.isMarkerMissing(store, repair.manifest());
      Manifest continued = isOwn ? repair.manifest() : Manifest.getDefaultInstance();
      replayPosition =
          Optional.of(
              OutputQueries.computeRestoredPosition(
                  operations.getMetadata(), continued, checkpointId));
      if (StoredRecords.isCatalogDamaged(
          store, environment.getRandom(), operations.getMetadata())) {
        // Sweeps have blanked the lines that it removed, so the files suffice.
        long version = operations.getMetadata().getOutput().getCatalogVersion();
        removal =
            Optional.of(
                RemoveRecords.newBuilder()
                    .setBaseVersion(version)
                    .setCatalogVersion(version)
                    .build());
        isCatalogDropped = true;
      }
      if (start.metadata().getCheckpointsCount() == 0
          && !manifest.getClusterId().equals(clusterId)) {
        var predecessor =
            new PredecessorRecords(store, environment.getRandom(), continued, clusterId);
        keptCount += predecessor.copyRecords();
        checkDamage(predecessor.describeDamage());
      }
      boolean keepsState =
          manifest.getClusterId().equals(clusterId)
              && manifest.getCheckpointId()
                  == MetadataQueries.getDurableCheckpointId(operations.getMetadata()).value();
      dropsReflectedInput =
          keepsState
              && !repair.skippedInput().isEmpty()
              && repair.droppedSplits().stream().anyMatch(split -> split.getNextOffset() > 0);
      Set<String> identities =
          manifest.getInput().getSplitsList().stream()
              .map(SplitPosition::getIdentity)
              .collect(Collectors.toSet());
      // A recreated split keeps its position's name, but its data is dropped too.
      dropsReflectedInput |=
          !start.request().empty()
              && !repair.skippedInput().isEmpty()
              && originalInput.getSplitsList().stream()
                  .anyMatch(
                      split ->
                          split.getNextOffset() > 0
                              && !identities.contains(split.getIdentity())
                              && !repair.droppedSplits().contains(split));
      DroppedSplits earlierDrops = start.droppedSplits();
      if (start.request().uri() != null) {
        earlierDrops =
            earlierDrops.mergeWith(
                DroppedSplits.readObjects(source, DroppedSplits.SAVEPOINT_PREFIX));
      }
      InputPosition replacedInput =
          start.findLostCluster().isPresent()
              ? start.previous()
              : operations.getMetadata().getInput();
      InputRepair reachable =
          start.isOlderState() || start.request().empty()
              ? ReplacedPositions.repairPositions(replacedInput, deployment.sources())
              : repair;
      Set<String> droppedIdentities = new HashSet<>(reachable.listDroppedIdentities(replacedInput));
      droppedIdentities.addAll(repair.listDroppedIdentities(originalInput));
      // A truncated split reuses its offsets, so even this restore cannot tell old records from new
      // ones.
      List<Truncation> truncations = Truncation.listTruncations(replacedInput, reachable);
      for (Truncation truncation : truncations) {
        earlierDrops =
            earlierDrops.mergeWith(
                new DroppedSplits(
                    checkpointId,
                    Set.of(Truncation.identifyLostEnd(truncation.position().getIdentity()))));
      }
      List<String> truncatedInput =
          start.isOlderState() || start.request().empty()
              ? truncations.stream().map(Truncation::describeLoss).toList()
              : List.of();
      CheckpointObject kept =
          keepsState && isOwn
              ? CheckpointObject.getDefaultInstance()
              : keepRecords(
                  repair,
                  isOwn,
                  earlierDrops,
                  !droppedIdentities.isEmpty(),
                  nextName.get(),
                  checkpointId);
      earlierDrops
          .mergeWith(
              droppedIdentities.isEmpty()
                  ? DroppedSplits.NONE
                  : new DroppedSplits(checkpointId, droppedIdentities))
          .writeObject(store, DroppedSplits.getClusterPrefix(clusterId));
      if (kept.getOutputsCount() > 0) {
        manifest.addObjects(kept);
        keptCount += kept.getOutputs(0).getRecordCount();
      }
      if (start.findLostCluster().isPresent()) {
        inheritReplays(continued, clusterId, checkpointId);
      }
      if (start.isOlderState()) {
        replacedSplits = reachable.manifest().getInput().getSplitsList();
        List<SplitPosition> starts =
            ReplacedPositions.listMissingStarts(
                replacedSplits, manifest.getInput(), deployment.sources());
        manifest.getInputBuilder().addAllSplits(starts);
      }
      result.complete(
          new Result(
              checkpointId,
              manifest.getCheckpointId(),
              Stream.of(
                      repair.skippedInput(),
                      truncatedInput,
                      damageDescriptions,
                      ReplacedPositions.describeUnsavedInput(replacedInput, deployment.sources()))
                  .flatMap(List::stream)
                  .distinct()
                  .toList(),
              List.of(),
              keptCount));
      return manifest.build();
    }

    private void inheritReplays(Manifest continued, String clusterId, long checkpointId)
        throws IOException {
      StoredRecords predecessor =
          StoredRecords.openWithoutLog(
              store, environment.getRandom(), start.findLostCluster().orElseThrow());
      Optional<InheritedReplay> replay =
          InheritedReplay.copyReplays(
              predecessor, continued, store, environment, clusterId, checkpointId);
      if (replay.isPresent()) {
        removal = Optional.of(replay.get().command());
        replayPosition = Optional.of(replay.get().position());
      }
    }

    private void checkDamage(List<String> descriptions) throws IOException {
      damageDescriptions.addAll(descriptions);
      if (!damageDescriptions.isEmpty() && !start.request().skipMissingInput()) {
        throw new IOException(
            "some input is not read again, and --skip-missing-input is needed to continue without "
                + String.join("; ", damageDescriptions));
      }
    }

    private CheckpointObject keepRecords(
        InputRepair repair,
        boolean isOwn,
        DroppedSplits earlierDrops,
        boolean dropsSplit,
        String objectName,
        long checkpointId)
        throws IOException {
      Manifest restored = repair.manifest();
      long durableId = MetadataQueries.getDurableCheckpointId(operations.getMetadata()).value();

      boolean hasUnstoredRecords =
          !start.request().discardUnpublishedOutput()
              && !MetadataWaiter.waitUntilPublished(
                  operations, OutputRecords.REJECTED_SINK, durableId);
      ClusterMetadata metadata = operations.getMetadata();
      if (isCatalogDropped) {
        metadata =
            metadata.toBuilder()
                .setOutput(metadata.getOutput().toBuilder().clearCatalogName())
                .build();
      }
      // Checkpoints can have completed between the restore's start and the stop of the job.
      ReplacedCheckpoint checkpoint =
          openCheckpoint(
              metadata.getCheckpointsCount() > 0
                  ? Optional.of(MetadataQueries.getDurableCheckpoint(metadata).getManifestName())
                  : findLastManifestName(start.findLostCluster()));
      var replaced =
          new ReplacedState(
              start.findLostCluster().isPresent()
                  ? checkpoint.manifest().getInput()
                  : metadata.getInput(),
              checkpoint.heldEvents(),
              heldEventReaderFactory.apply(new CheckpointReader(store, restored)));
      StoredRecords stored =
          start.findLostCluster().isPresent()
              ? StoredRecords.openWithoutLog(
                  store, environment.getRandom(), start.findLostCluster().get())
              : StoredRecords.openWithLog(store, environment.getRandom(), metadata);
      List<SplitPosition> starts = new ArrayList<>(restored.getInput().getSplitsList());
      starts.removeIf(split -> !deployment.sources().containsKey(split.getId().getSource()));
      starts.addAll(InputMigration.discoverSplits(deployment.sources()));
      CompactedInput compacted =
          metadata.getCheckpointsCount() == 0 && start.findLostCluster().isEmpty()
              ? CompactedInput.NONE
              : CompactedInput.inspectSources(
                  deployment.sources(),
                  starts,
                  visitor ->
                      replaced.visitOrigins(
                          stored, isOwn ? restored.getCheckpointId() : 0, visitor));
      if (hasUnstoredRecords && (!repair.skippedInput().isEmpty() || compacted.mayLackInput())) {
        throw new IOException(
            "the rejected records up to checkpoint %d are not stored yet. `keyflow status` shows the cause, and --discard-unpublished-output drops them"
                .formatted(durableId));
      }
      // Another cluster's savepoint of release 0.2.0 does not tell which records its state lacks.
      boolean areRecordsKnown = isOwn || restored.hasRejectedRecords() || start.request().empty();
      boolean isAnySkipped = !areRecordsKnown || dropsSplit || !repair.skippedInput().isEmpty();
      boolean areDropsUnknown =
          !areRecordsKnown
              || (start.findLostCluster().isPresent() && (isAnySkipped || start.request().empty()));
      long lastDropId = earlierDrops.lastCheckpointId();
      long droppingId = isOwn && lastDropId <= restored.getCheckpointId() ? 0 : lastDropId;
      var skipped =
          new SkippedInput(
              deployment.sources(),
              replaced.input(),
              areRecordsKnown ? originalInput : InputPosition.getDefaultInstance(),
              starts,
              isAnySkipped,
              areDropsUnknown && droppingId == 0 ? Long.MAX_VALUE : droppingId,
              lastDropId > 0,
              earlierDrops.identities(),
              compacted);
      if (skipped.mayLackInput()) {
        checkDamage(checkpoint.describeDamage());
      }
      var records =
          new KeptRecords(
              stored,
              source,
              restored,
              isOwn,
              replaced,
              skipped,
              new RepeatedRejections(deployment.graph(), replaced.input().getReplay(), skipped));
      CheckpointObject object = records.writeRecords(store, objectName, checkpointId);
      removal =
          records
              .prepareRemoval(new RejectedRecordEditor(store, environment), metadata)
              .or(() -> removal);
      return object;
    }
  }
}
