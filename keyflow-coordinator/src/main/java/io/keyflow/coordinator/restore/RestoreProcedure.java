package io.keyflow.coordinator.restore;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.evolution.Removals;
import io.keyflow.checkpoint.CheckpointCopier;
import io.keyflow.checkpoint.CheckpointReader;
import io.keyflow.checkpoint.CorruptCheckpointException;
import io.keyflow.checkpoint.HeldEventReader;
import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.checkpoint.ObjectNames;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.checkpoint.Savepoints;
import io.keyflow.checkpoint.SegmentCopier;
import io.keyflow.checkpoint.SegmentDirectory;
import io.keyflow.coordinator.attempt.MissingSink;
import io.keyflow.coordinator.config.JobDeployment;
import io.keyflow.coordinator.config.LoadedJobs;
import io.keyflow.coordinator.config.StateContinuation;
import io.keyflow.coordinator.metadata.InputPositions;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.metadata.OutputQueries;
import io.keyflow.coordinator.operation.CoordinatorOperations;
import io.keyflow.coordinator.operation.MetadataWaiter;
import io.keyflow.coordinator.operation.OperationProgress;
import io.keyflow.coordinator.operation.PinnedCheckpoint;
import io.keyflow.coordinator.operation.Takeover;
import io.keyflow.coordinator.output.PublishedIds;
import io.keyflow.coordinator.output.RemainingOutput;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.coordinator.store.StoredCheckpoints;
import io.keyflow.coordinator.store.TakeoverCheck;
import io.keyflow.protocol.manifest.JobDescriptor;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.runtime.Failures;
import io.keyflow.runtime.NodeEnvironment;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;

/**
 * Replaces the job's state with a savepoint, a checkpoint or nothing, by executing a {@link
 * RestorePlan}. The result always gets a new checkpoint ID (C1). All checks of the state and its
 * input precede the claim of the store and the stop of the job, so their refusal changes nothing.
 *
 * <p>Thread ownership: thread-safe. Every method blocks.
 */
public final class RestoreProcedure {
  private static final Duration CHECKPOINT_TIMEOUT = Duration.ofMinutes(1);

  private final RestoreContext context;
  private final CoordinatorOperations operations;
  private final JobDeployment deployment;
  private final TakeoverCheck takeoverCheck;
  private final Function<String, CheckpointStore> storeFactory;
  private final ManifestStore manifests;

  public RestoreProcedure(
      CoordinatorOperations operations,
      LoadedJobs jobs,
      Duration checkpointInterval,
      Function<String, CheckpointStore> storeFactory,
      Function<CheckpointReader, HeldEventReader> heldEventReaderFactory,
      NodeEnvironment environment) {
    this(
        new RestoreContext(operations, jobs, heldEventReaderFactory, environment),
        checkpointInterval,
        storeFactory,
        RestoreProcedure::sleep);
  }

  RestoreProcedure(
      RestoreContext context,
      Duration checkpointInterval,
      Function<String, CheckpointStore> storeFactory,
      TakeoverCheck.Sleeper sleeper) {
    this(
        context,
        new TakeoverCheck(
            context.deployment().store(),
            context.deployment().location(),
            checkpointInterval,
            sleeper),
        storeFactory);
  }

  private RestoreProcedure(
      RestoreContext context,
      TakeoverCheck takeoverCheck,
      Function<String, CheckpointStore> storeFactory) {
    this.context = context;
    this.operations = context.operations();
    this.deployment = context.deployment();
    this.takeoverCheck = takeoverCheck;
    this.storeFactory = storeFactory;
    this.manifests = new ManifestStore(deployment.store());
  }

  /** Returns once the restored state is the latest completed checkpoint. */
  public RestoreResult restoreState(RestoreRequest request, OperationProgress progress)
      throws IOException {
    return restoreState(operations.getMetadata(), request, progress);
  }

  /** Changes nothing if an election or a first checkpoint has followed {@code metadata}. */
  RestoreResult restoreState(
      ClusterMetadata metadata, RestoreRequest request, OperationProgress progress)
      throws IOException {
    Optional<TakeoverCheck.Activity> activity = Optional.empty();
    Optional<String> predecessorId = takeoverCheck.selectPredecessor(metadata, request.takeOver());
    if (predecessorId.isPresent()) {
      progress.startPhase("checking that cluster " + predecessorId.get() + " has stopped");
      activity =
          Optional.of(takeoverCheck.checkStopped(metadata.getClusterId(), predecessorId.get()));
    }
    // The takeover fails unless the store still has this listing after the owner is fenced.
    StoredCheckpoints listing =
        activity.isPresent()
            ? activity.get().checkpoints()
            : metadata.getCheckpointsCount() == 0
                ? StoredCheckpoints.listStore(deployment.store())
                : new StoredCheckpoints(List.of());
    return new RestoreProcedure(context.withStoredCheckpoints(listing), takeoverCheck, storeFactory)
        .restoreListedState(metadata, request, predecessorId, activity, progress);
  }

  private RestoreResult restoreListedState(
      ClusterMetadata metadata,
      RestoreRequest request,
      Optional<String> predecessorId,
      Optional<TakeoverCheck.Activity> activity,
      OperationProgress progress)
      throws IOException {
    RestorePlan plan =
        createPlan(
            request.addImportedPositions(readImportedPositions(request)), metadata, predecessorId);
    JobDescriptor job = RestoredJob.selectJob(context, plan);
    RestoreResult result;
    try (var _ = context.jobs().pinJar(job.getCode().getJarName())) {
      result =
          new RestoreProcedure(context.loadJob(job), takeoverCheck, storeFactory)
              .executePlan(plan, activity, progress);
    }
    if (request.discardUnpublishedOutput()) {
      // The imported checkpoint's own output is the held records that the restore keeps.
      operations.markPublished(result.checkpointId() - 1).join();
    }
    context
        .environment()
        .getEventLog()
        .recordEvent(
            "state_restored",
            Map.of(
                "checkpoint_id", result.checkpointId(),
                "source_checkpoint_id", result.sourceCheckpointId(),
                "skipped_input", result.skippedInput(),
                "moved_positions", result.movedPositions(),
                "reread_input", result.rereadInput(),
                "discarded_unpublished_output", request.discardUnpublishedOutput()));
    if (result.keptRecordCount() > 0) {
      MetadataWaiter.waitUntilPublished(
          operations, OutputRecords.REJECTED_SINK, result.checkpointId());
    }
    return result;
  }

  private List<SplitOffset> readImportedPositions(RestoreRequest request) throws IOException {
    if (request.uri() == null) {
      return List.of();
    }
    try (CheckpointStore source = storeFactory.apply(request.uri())) {
      return Savepoints.isSavepoint(source)
          ? new ManifestStore(source)
              .readManifest(Savepoints.findManifestName(source)).getImportedOffsetsList().stream()
                  .map(SplitOffset::fromMessage)
                  .toList()
          : List.of();
    }
  }

  private RestoreResult executePlan(
      RestorePlan plan, Optional<TakeoverCheck.Activity> activity, OperationProgress progress)
      throws IOException {
    checkSinks(plan);
    return new Execution(plan, activity, progress).restoreState();
  }

  private String findManifestWithoutLog(RestorePlan plan) throws IOException {
    String prefix =
        plan.predecessorId().map(ObjectNames::getClusterPrefix).orElse(ObjectNames.ROOT_PREFIX);
    return manifests.selectManifestName(
        context.storedCheckpoints().selectNames(prefix), plan.request().checkpointId());
  }

  private RestorePlan createPlan(
      RestoreRequest request, ClusterMetadata metadata, Optional<String> predecessorId)
      throws IOException {
    Optional<String> lostClusterId = RestorePlan.findLostCluster(metadata, predecessorId);
    String dropPrefix =
        DroppedSplits.getClusterPrefix(lostClusterId.orElse(metadata.getClusterId()));
    return new RestorePlan(
        request,
        metadata,
        predecessorId,
        lostClusterId.isPresent()
            ? context.openLastCheckpoint(lostClusterId).manifest().getInput()
            : metadata.getInput(),
        DroppedSplits.readObjects(deployment.store(), dropPrefix)
            .mergeWith(new DroppedSplits(metadata.getDroppedInputCheckpointId(), Set.of())));
  }

  /** A restore also installs a new job, which must be able to publish the previous one's output. */
  private void checkSinks(RestorePlan plan) throws IOException {
    if (plan.request().discardUnpublishedOutput()) {
      return;
    }
    Optional<MissingSink> sink;
    try {
      sink =
          MissingSink.findMissingSink(
              deployment, MetadataQueries.getUnpublishedCheckpoints(plan.metadata()));
    } catch (IOException e) {
      if (CorruptCheckpointException.isDataFailure(e)) {
        return; // A damaged manifest can be the reason for the restore.
      }
      throw e;
    }
    if (sink.isPresent()) {
      throw new RestoreException(
          WaitReason.Code.JOB_INCOMPATIBLE,
          "The job has no sink '%s', whose output of checkpoint %d is unpublished. Run the previous job until it is published, or drop it with --discard-unpublished-output."
              .formatted(sink.get().name(), sink.get().checkpoint().getCheckpointId()));
    }
  }

  private static void sleep(Duration duration) throws IOException {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("The restore was interrupted", e);
    }
  }

  /** The steps of one restore. */
  private final class Execution {
    private final RestorePlan plan;
    private final RestoreRequest request;
    private final Optional<TakeoverCheck.Activity> activity;
    private final OperationProgress progress;
    private final InputPlanner planner;

    /** {@code activity} is present if the plan has a predecessor. */
    Execution(
        RestorePlan plan, Optional<TakeoverCheck.Activity> activity, OperationProgress progress)
        throws IOException {
      this.plan = plan;
      this.request = plan.request();
      this.activity = activity;
      this.progress = progress;
      this.planner = new InputPlanner(plan, deployment, Instant.ofEpochMilli(getWallMillis()));
    }

    RestoreResult restoreState() throws IOException {
      boolean listsRereadInput = plan.rereadsInput() && plan.previous().getSplitsCount() > 0;
      List<SplitPosition> discovered = listsRereadInput ? planner.discoverSplits() : List.of();
      RestoreResult result =
          switch (plan.getOrigin()) {
            case EMPTY ->
                importState(
                    deployment.store(),
                    planner.planEmptyInput(
                        Manifest.newBuilder().setJob(deployment.describeJob()).build()));
            case SAVEPOINT -> restoreSavepoint(requireNonNull(request.uri()));
            case LOST_LOG -> restoreManifest(deployment.store(), findManifestWithoutLog(plan));
            case RETAINED_CHECKPOINT -> restoreCheckpoint(requireNonNull(request.checkpointId()));
            case LATEST_CHECKPOINT -> restoreCheckpoint(context.getDurableCheckpointId());
          };
      return result.withRereadInput(
          plan.listRereadInput(discovered, operations.getMetadata().getInput()));
    }

    private RestoreResult restoreSavepoint(String uri) throws IOException {
      try (CheckpointStore source = storeFactory.apply(uri)) {
        if (!Savepoints.isSavepoint(source)) {
          throw new RestoreException(
              WaitReason.Code.CHECKPOINT_UNREADABLE,
              "%s is not a complete savepoint: the coordinator finds no %s there"
                  .formatted(uri, Savepoints.MANIFEST_NAME));
        }
        return restoreManifest(source, Savepoints.findManifestName(source));
      }
    }

    private RestoreResult restoreCheckpoint(long checkpointId) throws IOException {
      try (PinnedCheckpoint pin = operations.pinCheckpoint(checkpointId).join()) {
        return restoreManifest(deployment.store(), pin.checkpoint().getManifestName());
      }
    }

    private RestoreResult restoreManifest(CheckpointStore source, String manifestName)
        throws IOException {
      Manifest manifest = new ManifestStore(source).readManifest(manifestName);
      List<String> changes = checkState(source, manifest);
      InputPlan input = checkInput(isLatestCheckpoint() ? readLatestManifest() : manifest);
      progress.startPhase("verifying state");
      createObjectCopier(source, manifest).verifyObjects();
      // The copy verifies them too, and without checkpoints its failure stops no job.
      boolean isCopyCheckSufficient =
          plan.getOrigin() == RestorePlan.Origin.SAVEPOINT
              && !plan.hasCheckpoints()
              && plan.predecessorId().isEmpty();
      if (!isLatestCheckpoint() && !isCopyCheckSufficient) {
        createSegmentCopier(source, manifest).verifySegments();
      }
      return importState(source, input).withStateChanges(changes);
    }

    private List<String> checkState(CheckpointStore source, Manifest manifest) throws IOException {
      Removals removals = request.getRemovals();
      Set<String> heldStages =
          context.findStagesWithHeldEvents(source, manifest, removals.stageNames());
      return switch (deployment.continueState(
          manifest.getJob(), plan.metadata().getJob(), removals, heldStages)) {
        case StateContinuation.Accepted accepted -> accepted.changes();
        case StateContinuation.Refused(String cause) ->
            throw new RestoreException(WaitReason.Code.JOB_INCOMPATIBLE, cause);
      };
    }

    private InputPlan checkInput(Manifest manifest) throws IOException {
      InputPlan input = planner.planInput(manifest);
      boolean hasExpiredResubmissions = false;
      if (manifest.getClusterId().equals(plan.metadata().getClusterId())
          && !SavepointMarkers.isMarkerMissing(deployment.store(), manifest)) {
        ClusterMetadata metadata = operations.getMetadata();
        input =
            input.withRepair(
                DamagedResubmissions.skipResubmissions(
                    input.repair(),
                    metadata.getOutput().getResubmissionsList(),
                    deployment.store()));
        hasExpiredResubmissions = OutputQueries.hasExpiredResubmissions(metadata, manifest);
      }
      boolean reportsDamage = plan.hasUnconfirmedLoss(input) && request.selectsOlderState();
      plan.checkInput(input, hasExpiredResubmissions, reportsDamage ? describeDamage() : List.of());
      return input;
    }

    /** The job may be running, so a pin keeps the replaced objects from being deleted. */
    private List<String> describeDamage() throws IOException {
      if (!plan.hasCheckpoints()) {
        return context.openLastCheckpoint(plan.findLostCluster()).describeDamage();
      }
      try (var pin = operations.pinCheckpoint(context.getDurableCheckpointId()).join()) {
        return context.openCheckpoint(pin.checkpoint()).describeDamage();
      }
    }

    /** Performs all steps that change something. */
    private RestoreResult importState(CheckpointStore source, InputPlan input) throws IOException {
      claimStore();
      publishRemainingOutput(plan.selectPublication(input));
      if (plan.savesLiveState() && mayHaveLiveState()) {
        // A job that cannot take the checkpoint is still restored.
        progress.startPhase("taking a checkpoint");
        CompletableFuture<?> checkpoint =
            operations.takeCheckpoint().thenAccept(PinnedCheckpoint::close);
        MetadataWaiter.waitUntil(operations, CHECKPOINT_TIMEOUT, _ -> checkpoint.isDone());
      }
      StateImport.StateSupplier supplier;
      if (plan.copiesObjects()) {
        progress.startPhase("copying state");
        supplier =
            (names, directory) ->
                input.withRepair(
                    input
                        .repair()
                        .withManifest(copyState(source, input.getManifest(), names, directory)));
      } else {
        supplier = (_, _) -> isLatestCheckpoint() ? checkInput(readLatestManifest()) : input;
      }
      String clusterId = operations.getMetadata().getClusterId();
      return new StateImport(context, plan, source, supplier)
          .importCheckpoint(
              plan.computeMinCheckpointId(input.getManifest(), clusterId, getWallMillis()));
    }

    private Manifest copyState(
        CheckpointStore source,
        Manifest manifest,
        IntFunction<String> objectNames,
        SegmentDirectory directory)
        throws IOException {
      createSegmentCopier(source, manifest).importSegments(deployment.store(), directory);
      return createObjectCopier(source, manifest)
          .copyObjects(deployment.store(), objectNames)
          .toBuilder()
          .setSegmentGeneration(directory.generation())
          .build();
    }

    private CheckpointCopier createObjectCopier(CheckpointStore source, Manifest manifest) {
      return new CheckpointCopier(
          source, manifest, context.environment().getBlockingExecutor(), progress::addBytes);
    }

    private SegmentCopier createSegmentCopier(CheckpointStore source, Manifest manifest) {
      return new SegmentCopier(
          source, manifest, context.environment().getBlockingExecutor(), progress::addBytes);
    }

    /** After a refused upgrade, the log still shows the last attempt, whose workers have ended. */
    private boolean mayHaveLiveState() {
      return MetadataQueries.isServing(operations.getMetadata())
          && operations.getStatus().join().waitReasons().stream()
              .noneMatch(reason -> reason.code() == WaitReason.Code.JOB_INCOMPATIBLE);
    }

    private void claimStore() throws IOException {
      if (plan.predecessorId().isEmpty()) {
        operations.claimStore(false).join();
        return;
      }
      ClusterMetadata metadata = plan.metadata();
      // A cluster that has its log publishes as soon as it owns the store.
      Takeover takeover =
          plan.hasCheckpoints()
              ? new Takeover(
                  request.discardUnpublishedOutput()
                      ? MetadataQueries.getDurableCheckpointId(metadata).value()
                      : 0,
                  PublishedIds.readIds(deployment.sinks(), metadata.getClusterId()))
              : Takeover.NO_CHANGES;
      takeoverCheck.fenceOwner(
          metadata.getClusterId(),
          plan.predecessorId().get(),
          activity.orElseThrow(),
          () -> operations.takeOverStore(takeover).join());
    }

    private void publishRemainingOutput(RestorePlan.Publication publication) throws IOException {
      Optional<String> manifestName =
          switch (publication) {
            case NONE -> Optional.empty();
            case UP_TO_RESTORED_CHECKPOINT -> Optional.of(findManifestWithoutLog(plan));
            case ALL -> context.findLastManifestName(plan.findLostCluster());
          };
      if (manifestName.isEmpty()) {
        return;
      }
      progress.startPhase("publishing output");
      try {
        new RemainingOutput(
                deployment.store(),
                context.jobs().createSinkLookup(deployment::describeJob),
                context.getRandom())
            .publishOutput(manifests.readManifest(manifestName.get()));
      } catch (IOException e) {
        throw new IOException(
            "Cannot publish the remaining output of %s: %s. Repeat the command once that is repaired, or drop the output with --discard-unpublished-output."
                .formatted(manifestName.get(), Failures.describeFailure(e)),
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

    private boolean isLatestCheckpoint() {
      return plan.getOrigin() == RestorePlan.Origin.LATEST_CHECKPOINT;
    }

    private long getWallMillis() {
      return context.environment().getClock().getWallMillis();
    }
  }
}
