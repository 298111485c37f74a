package io.keyflow.coordinator.restore;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.connector.Source;
import io.keyflow.api.evolution.Removals;
import io.keyflow.checkpoint.CheckpointReader;
import io.keyflow.checkpoint.ObjectNames;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.checkpoint.SegmentDirectory;
import io.keyflow.coordinator.config.JobDeployment;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.metadata.OutputQueries;
import io.keyflow.coordinator.operation.CheckpointImporter;
import io.keyflow.coordinator.operation.MetadataWaiter;
import io.keyflow.coordinator.rejected.InheritedResubmission;
import io.keyflow.coordinator.rejected.KeptRecords;
import io.keyflow.coordinator.rejected.PredecessorRecords;
import io.keyflow.coordinator.rejected.RejectedRecordEditor;
import io.keyflow.coordinator.rejected.RepeatedRejections;
import io.keyflow.coordinator.rejected.ReplacedState;
import io.keyflow.coordinator.rejected.StoredRecords;
import io.keyflow.protocol.level.FeatureLevels;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompleteCheckpoint;
import io.keyflow.protocol.rejected.RemoveRecords;
import io.keyflow.protocol.rejected.Resubmission;
import io.keyflow.protocol.rejected.ResubmissionPosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Imports a restored state as a new checkpoint, together with the held and rejected records that
 * would otherwise be lost with the state that it replaces.
 *
 * <p>Thread ownership: see {@link CheckpointImporter}. The job is stopped during {@link
 * #importObjects}, which completes before the other results are read.
 */
final class StateImport implements CheckpointImporter {
  /** Supplies the restored state, with its objects in this cluster's store. */
  @FunctionalInterface
  interface StateSupplier {
    InputPlan supplyState(IntFunction<String> objectNames, SegmentDirectory segmentDirectory)
        throws IOException;
  }

  private final RestoreContext context;
  private final RestorePlan restore;
  private final CheckpointStore source;
  private final StateSupplier supplier;
  private final CheckpointStore store;
  private final Map<String, Source> sources;
  private final CompletableFuture<RestoreResult> result = new CompletableFuture<>();
  private final List<String> damageDescriptions = new ArrayList<>();
  private Optional<RemoveRecords> removal = Optional.empty();
  private ResubmissionPosition resubmissionPosition = ResubmissionPosition.getDefaultInstance();
  private List<SplitPosition> replacedSplits = List.of();
  private boolean isCatalogDropped;
  private boolean dropsReflectedInput;

  /** {@code source} is the store from which the state is restored. */
  StateImport(
      RestoreContext context, RestorePlan restore, CheckpointStore source, StateSupplier supplier) {
    this.context = context;
    this.restore = restore;
    this.source = source;
    this.supplier = supplier;
    this.store = context.deployment().store();
    this.sources = context.deployment().sources();
  }

  /** Stops the job, and blocks until the import is committed. */
  RestoreResult importCheckpoint(long minCheckpointId) {
    var _ = context.operations().importCheckpoint(minCheckpointId, this).join();
    return result.join();
  }

  @Override
  public Optional<JobDeployment> findJob() {
    return Optional.of(context.deployment());
  }

  @Override
  public Removals getRemovals() {
    return restore.request().getRemovals();
  }

  /** The job may have saved further checkpoints between the restore's checks and its stop. */
  @Override
  public Set<String> findRemovedStagesWithEvents(Manifest imported) throws IOException {
    return context.findStagesWithHeldEvents(store, imported, getRemovals().stageNames());
  }

  /**
   * A pin ends with its term, the checks hold for one job, and a first restore must not replace a
   * running one.
   */
  @Override
  public boolean isStillValid(long term, ClusterMetadata metadata) {
    return term == restore.metadata().getTerm()
        && metadata.getJob().getCode().equals(restore.metadata().getJob().getCode())
        && (metadata.getCheckpointsCount() == 0 || restore.hasCheckpoints());
  }

  @Override
  public ResubmissionPosition amendResubmissionPosition(ResubmissionPosition position) {
    return resubmissionPosition;
  }

  @Override
  public void amendCompletion(CompleteCheckpoint.Builder completion) {
    removal.ifPresent(completion::setRemoveRecords);
    completion
        .setDiscardsUnpublishedOutput(
            restore.request().discardUnpublishedOutput()
                && FeatureLevels.hasLevel(restore.metadata(), FeatureLevels.SECOND_LEVEL))
        .setDropsReflectedInput(dropsReflectedInput)
        .addAllReplacedOffsets(
            ReplacedPositions.listOffsets(replacedSplits, completion.getInput()));
  }

  @Override
  public Manifest importObjects(String clusterId, long attempt, long checkpointId)
      throws IOException {
    IntFunction<String> objectNames =
        index -> ObjectNames.getObjectName(clusterId, checkpointId, attempt, index);
    InputPlan input =
        supplier.supplyState(objectNames, new SegmentDirectory(clusterId, checkpointId));
    ImportPlan plan = planImport(input, clusterId, checkpointId);
    Manifest continued = plan.getContinuedCheckpoint();
    Manifest.Builder manifest = input.getManifest().toBuilder();
    resubmissionPosition =
        OutputQueries.computeRestoredPosition(context.getMetadata(), continued, checkpointId);
    long keptCount = keepOrphanedRecords(plan, manifest, objectNames);
    dropDamagedCatalog();
    boolean isOfThisCluster = manifest.getClusterId().equals(clusterId);
    if (!restore.hasCheckpoints() && !isOfThisCluster) {
      var predecessor = new PredecessorRecords(store, context.getRandom(), continued, checkpointId);
      keptCount +=
          addRecords(
              manifest, predecessor.copyRecords(objectNames.apply(manifest.getObjectsCount())));
      checkDamage(predecessor.describeDamage());
    }
    if (!plan.isOwn()
        || !isOfThisCluster
        || manifest.getCheckpointId() != context.getDurableCheckpointId()) {
      keptCount +=
          addRecords(
              manifest, keepSupersededRecords(plan, objectNames.apply(manifest.getObjectsCount())));
    }
    dropsReflectedInput = !plan.listDroppedIdentities().isEmpty();
    plan.listAllDrops().writeObject(store, DroppedSplits.getClusterPrefix(clusterId));
    if (!restore.hasCheckpoints()) {
      removal =
          new RejectedRecordEditor(store, context.environment())
              .prepareFirstCatalog(
                  restore.metadata(),
                  checkpointId,
                  inheritResubmissions(continued, clusterId, checkpointId));
    }
    if (restore.request().selectsOlderState()) {
      replacedSplits = plan.reachable().manifest().getInput().getSplitsList();
      boolean isLatestCheckpoint =
          isOfThisCluster && manifest.getCheckpointId() == context.getDurableCheckpointId();
      if (!isLatestCheckpoint
          && ReplacedPositions.describeUnsavedInput(plan.replacedInput(), sources).isEmpty()) {
        replacedSplits = replacedSplits.stream().map(StateImport::advanceToCatchUpOffset).toList();
      }
      List<SplitPosition> starts =
          ReplacedPositions.listMissingStarts(replacedSplits, manifest.getInput(), sources);
      manifest.getInputBuilder().addAllSplits(starts);
    }
    result.complete(
        new RestoreResult(
            checkpointId,
            manifest.getCheckpointId(),
            describeSkippedInput(plan),
            input.movedPositions(),
            List.of(),
            keptCount,
            List.of()));
    return manifest.build();
  }

  /** Returns the position that {@code split} must reach before queries are answered (R2). */
  private static SplitPosition advanceToCatchUpOffset(SplitPosition split) {
    return split.getCatchUpOffset() > split.getNextOffset()
        ? split.toBuilder()
            .setNextOffset(split.getCatchUpOffset())
            .setFingerprint(split.getCatchUpFingerprint())
            .build()
        : split;
  }

  /** Returns the number of rejected records in {@code object}. */
  private static long addRecords(Manifest.Builder manifest, CheckpointObject object) {
    if (object.getOutputsCount() == 0) {
      return 0;
    }
    manifest.addObjects(object);
    return object.getOutputs(0).getRecordCount();
  }

  private ImportPlan planImport(InputPlan input, String clusterId, long checkpointId)
      throws IOException {
    Manifest restored = input.getManifest();
    InputPosition replacedInput =
        restore.findLostCluster().isPresent()
            ? restore.previous()
            : context.getMetadata().getInput();
    return new ImportPlan(
        restore,
        sources,
        input,
        checkpointId,
        restored.getClusterId().equals(restore.findLostCluster().orElse(clusterId))
            && !SavepointMarkers.isMarkerMissing(store, restored),
        replacedInput,
        // Only the sources tell whether a given position follows a truncation.
        restore.rereadsInput() || restore.request().replacesPositions()
            ? ReplacedPositions.repairPositions(
                replacedInput, input.repair().manifest().getInput().getSplitsList(), sources)
            : input.repair(),
        restore
            .droppedSplits()
            .mergeWith(
                restore.getOrigin() == RestorePlan.Origin.SAVEPOINT
                    ? DroppedSplits.readObjects(source, DroppedSplits.SAVEPOINT_PREFIX)
                    : DroppedSplits.NONE));
  }

  /** Returns the number of records that it adds to {@code manifest}. */
  private long keepOrphanedRecords(
      ImportPlan plan, Manifest.Builder manifest, IntFunction<String> objectNames)
      throws IOException {
    List<SplitPosition> droppedSplits = plan.input().repair().droppedSplits();
    long recordCount = OrphanedRecords.countRecords(droppedSplits);
    if (recordCount > 0) {
      String objectName = objectNames.apply(manifest.getObjectsCount());
      manifest
          .addObjects(
              OrphanedRecords.writeRecords(droppedSplits, store, objectName, plan.checkpointId()))
          .setRejectedRecordCount(manifest.getRejectedRecordCount() + recordCount);
    }
    return recordCount;
  }

  /** Sweeps have blanked the lines that the catalog has removed, so the files suffice. */
  private void dropDamagedCatalog() throws IOException {
    ClusterMetadata metadata = context.getMetadata();
    isCatalogDropped = StoredRecords.isCatalogDamaged(store, context.getRandom(), metadata);
    if (isCatalogDropped) {
      long version = metadata.getOutput().getCatalogVersion();
      removal =
          Optional.of(
              RemoveRecords.newBuilder()
                  .setBaseVersion(version)
                  .setCatalogVersion(version)
                  .build());
    }
  }

  private CheckpointObject keepSupersededRecords(ImportPlan plan, String objectName)
      throws IOException {
    Manifest restored = plan.input().getManifest();
    long durableId = context.getDurableCheckpointId();
    boolean hasUnstoredRecords =
        !restore.request().discardUnpublishedOutput()
            && !MetadataWaiter.waitUntilPublished(
                context.operations(), OutputRecords.REJECTED_SINK, durableId);
    ClusterMetadata.Builder log = context.getMetadata().toBuilder();
    if (isCatalogDropped) {
      log.getOutputBuilder().clearCatalogName();
    }
    ClusterMetadata metadata = log.build();
    Optional<String> lostClusterId = restore.findLostCluster();
    // Checkpoints can have completed between the restore's start and the stop of the job.
    ReplacedCheckpoint checkpoint =
        metadata.getCheckpointsCount() > 0
            ? context.openCheckpoint(MetadataQueries.getDurableCheckpoint(metadata))
            : context.openLastCheckpoint(lostClusterId);
    var replaced =
        new ReplacedState(
            lostClusterId.isPresent() ? checkpoint.manifest().getInput() : metadata.getInput(),
            checkpoint.heldEvents(),
            context.heldEventReaderFactory().apply(new CheckpointReader(store, restored)));
    StoredRecords stored =
        lostClusterId.isPresent()
            ? StoredRecords.openWithoutLog(store, context.getRandom(), lostClusterId.get())
            : StoredRecords.openWithLog(store, context.getRandom(), metadata);
    List<SplitPosition> starts = new ArrayList<>(restored.getInput().getSplitsList());
    starts.removeIf(split -> !sources.containsKey(split.getId().getSource()));
    starts.addAll(InputMigration.discoverSplits(sources));
    long continuedId = plan.getContinuedCheckpoint().getCheckpointId();
    CompactedInput compacted =
        metadata.getCheckpointsCount() == 0 && lostClusterId.isEmpty()
            ? CompactedInput.NONE
            : CompactedInput.inspectSources(
                sources, starts, visitor -> replaced.visitOrigins(stored, continuedId, visitor));
    if (hasUnstoredRecords && (plan.input().mayOmitInput() || compacted.mayLackInput())) {
      throw new IOException(
          "the rejected records up to checkpoint %d are not stored yet. `keyflow status` shows the cause, and --discard-unpublished-output drops them"
              .formatted(durableId));
    }
    SkippedInput skipped = plan.selectSkippedInput(replaced.input(), starts, compacted);
    if (skipped.mayLackInput()) {
      checkDamage(checkpoint.describeDamage());
    }
    var records =
        new KeptRecords(
            stored,
            source,
            restored,
            plan.isOwn(),
            replaced,
            skipped,
            new RepeatedRejections(
                context.deployment().graph(), replaced.input().getResubmission(), skipped));
    CheckpointObject object = records.writeRecords(store, objectName, plan.checkpointId());
    removal =
        records
            .prepareRemoval(new RejectedRecordEditor(store, context.environment()), metadata)
            .or(() -> removal);
    return object;
  }

  private Optional<Resubmission> inheritResubmissions(
      Manifest continued, String clusterId, long checkpointId) throws IOException {
    Optional<String> lostClusterId = restore.findLostCluster();
    if (lostClusterId.isEmpty()) {
      return Optional.empty();
    }
    StoredRecords predecessor =
        StoredRecords.openWithoutLog(store, context.getRandom(), lostClusterId.get());
    Optional<InheritedResubmission> inherited =
        InheritedResubmission.copyResubmissions(
            predecessor, continued, store, context.environment(), clusterId, checkpointId);
    inherited.ifPresent(resubmission -> resubmissionPosition = resubmission.position());
    return inherited.map(InheritedResubmission::resubmission);
  }

  private void checkDamage(List<String> descriptions) throws IOException {
    damageDescriptions.addAll(descriptions);
    if (!damageDescriptions.isEmpty() && !restore.request().skipMissingInput()) {
      throw new IOException(
          "some input is not read again, and --skip-missing-input is needed to continue without "
              + String.join("; ", damageDescriptions));
    }
  }

  private List<String> describeSkippedInput(ImportPlan plan) throws IOException {
    return Stream.of(
            plan.input().repair().skippedInput(),
            plan.describeTruncations(),
            damageDescriptions,
            ReplacedPositions.describeUnsavedInput(plan.replacedInput(), sources))
        .flatMap(List::stream)
        .distinct()
        .toList();
  }
}
