package io.keyflow.coordinator.checkpoint;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.JobJars;
import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.checkpoint.SegmentSets;
import io.keyflow.coordinator.config.JobDeployment;
import io.keyflow.coordinator.config.StateContinuation;
import io.keyflow.coordinator.leader.CommandWriter;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.metadata.OutputQueries;
import io.keyflow.coordinator.operation.CheckpointImporter;
import io.keyflow.coordinator.operation.OperationException;
import io.keyflow.coordinator.store.OwnerCheck;
import io.keyflow.coordinator.store.StoredCheckpoints;
import io.keyflow.protocol.manifest.JobDescriptor;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.metadata.AllocateCheckpoint;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompleteCheckpoint;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import io.keyflow.protocol.metadata.MetadataCommand;
import io.keyflow.runtime.Failures;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * One restore by an operator. The imported state gets a new checkpoint ID (C1), so no worker
 * mistakes state that it holds in memory for it. The owner keeps the job stopped and calls {@link
 * #advance} until the result is done.
 *
 * <p>Thread ownership: confined to the control thread, except for the two methods that block.
 */
public final class CheckpointImport {
  private final LeaderContext context;

  private final CheckpointImporter importer;
  private final CommandWriter writer;
  private final CompletableFuture<CompletedCheckpoint> result = new CompletableFuture<>();
  private Runnable currentPhase;
  private CounterFloors floors = CounterFloors.NONE;

  public CheckpointImport(
      LeaderContext context, long minimumCheckpointId, CheckpointImporter importer) {
    this.context = context;

    this.importer = importer;
    this.writer = new CommandWriter(context);
    this.currentPhase = () -> selectId(minimumCheckpointId);
  }

  public CompletableFuture<CompletedCheckpoint> getResult() {
    return result;
  }

  /** Continues the import, without blocking. */
  public void advance() {
    currentPhase.run();
  }

  private void selectId(long minimumId) {
    ClusterMetadata metadata = context.getMetadata();
    if (!context.isStoreOwner() || context.getAssignment().getWorkersCount() > 0) {
      return;
    }
    runBlockingPhase(
        () ->
            metadata.getCheckpointsCount() == 0
                ? CounterFloors.exceedStore(StoredCheckpoints.listStore(context.getStore()))
                : CounterFloors.NONE,
        storeFloors -> {
          floors = storeFloors;
          long unusedId = Math.max(metadata.getLastCheckpointId() + 1, floors.checkpointId());
          allocateId(
              AllocateCheckpoint.newBuilder()
                  .setAttempt(metadata.getAttempt().getNumber())
                  .setCheckpointId(Math.max(minimumId, unusedId))
                  .build());
        });
  }

  private void allocateId(AllocateCheckpoint allocation) {
    if (allocation.getAttempt() != context.getAttemptNumber().value()
        || context.getMetadata().getLastCheckpointId() > allocation.getCheckpointId()) {
      failAsSuperseded();
    } else if (context.getMetadata().getPendingCheckpointId() == allocation.getCheckpointId()) {
      Manifest header =
          Manifests.createHeader(
                  context.getMetadata(), allocation.getCheckpointId(), context.getWallMillis())
              .build();
      ClusterMetadata metadata = context.getMetadata();
      CounterFloors knownFloors = floors.raiseTo(new CounterFloors(0, metadata.getMinAttempt()));
      runBlockingPhase(() -> writeManifest(header, metadata, knownFloors), this::commitCheckpoint);
    } else {
      writer.proposeCommand(MetadataCommand.newBuilder().setAllocateCheckpoint(allocation));
    }
  }

  private void commitCheckpoint(CompleteCheckpoint completion) {
    long checkpointId = completion.getCheckpoint().getCheckpointId();
    if (MetadataQueries.getDurableCheckpointId(context.getMetadata()).value() == checkpointId) {
      result.complete(completion.getCheckpoint());
    } else if (context.getMetadata().getPendingCheckpointId() == checkpointId) {
      writer.proposeCommand(MetadataCommand.newBuilder().setCompleteCheckpoint(completion));
    } else {
      failAsSuperseded();
    }
  }

  private <T> void runBlockingPhase(Callable<T> call, Consumer<T> nextPhase) {
    currentPhase = () -> {};
    context.callBlocking(
        call,
        value -> currentPhase = () -> nextPhase.accept(value),
        failure -> failImport(Failures.describeFailure(failure)));
  }

  private CompleteCheckpoint writeManifest(
      Manifest header, ClusterMetadata metadata, CounterFloors knownFloors) throws IOException {
    Manifest imported =
        importer.importObjects(
            header.getClusterId(), header.getAttempt(), header.getCheckpointId());
    JobDeployment deployment =
        importer.findJob().isPresent()
            ? importer.findJob().get()
            : context.getJobs().loadJob(metadata.getJob());
    JobDescriptor job =
        switch (deployment.continueState(
            imported.getJob(),
            metadata.getJob(),
            importer.getRemovals(),
            importer.findRemovedStagesWithEvents(imported))) {
          case StateContinuation.Accepted accepted ->
              adoptJar(accepted.job(), header.getClusterId());
          case StateContinuation.Refused(String cause) -> throw new IOException(cause);
        };
    boolean isForeign =
        !imported.getClusterId().isEmpty()
            && !imported.getClusterId().equals(header.getClusterId());
    long minAttempt =
        knownFloors
            .raiseTo(
                isForeign
                    ? CounterFloors.exceedSavepoint(imported, header.getTriggerTimeMillis())
                    : CounterFloors.NONE)
            .attempt();
    // The store shows the floor before any attempt uses it, in case the log is lost again (C9).
    Manifest manifest =
        SegmentSets.setSegments(header.toBuilder(), imported.getSegments())
            .setSegmentGeneration(imported.getSegmentGeneration())
            .setAttempt(Math.max(header.getAttempt(), minAttempt))
            .putAllSinkUris(deployment.sinks().getUris())
            .setJob(replaceCode(imported.getJob(), job))
            .addAllObjects(
                imported.getObjectsList().stream()
                    .map(
                        object ->
                            object.getCheckpointId() == header.getCheckpointId()
                                ? object
                                : object.toBuilder().clearOutputs().build())
                    .toList())
            .setInput(
                imported.getInput().toBuilder()
                    .setResubmission(
                        importer.amendResubmissionPosition(
                            OutputQueries.computeRestoredPosition(
                                metadata, imported, header.getCheckpointId()))))
            .setStateBytes(imported.getStateBytes())
            .setRejectedRecordCount(imported.getRejectedRecordCount())
            .build();
    new ManifestStore(deployment.store()).writeManifest(Manifests.getName(manifest), manifest);
    OwnerCheck.checkOwner(deployment.store(), metadata);
    CompleteCheckpoint.Builder completion =
        Manifests.createCompletion(manifest, Manifests.getName(manifest), 0);
    completion
        .getCheckpointBuilder()
        .setAttempt(header.getAttempt())
        .setSourceCheckpointId(imported.getCheckpointId());
    importer.amendCompletion(completion);
    return completion.setImportedJob(job).setMinAttempt(minAttempt).build();
  }

  /** Copies the jar of a cluster that has lost its log, so that its objects can be deleted. */
  private JobDescriptor adoptJar(JobDescriptor job, String clusterId) throws IOException {
    String formerName = job.getCode().getJarName();
    if (!job.hasCode() || formerName.startsWith(JobJars.getClusterPrefix(clusterId))) {
      return job;
    }
    CheckpointStore store = context.getStore();
    String name =
        JobJars.getName(
            clusterId, context.getTerm(), context.getEnvironment().getRandom().nextLong());
    try (InputStream jar = store.openRange(formerName, 0, store.getObjectSize(formerName))) {
      if (!JobJars.writeJar(store, name, jar).equals(job.getCode().getJarSha256())) {
        throw new IOException("the jar %s has changed in the store".formatted(formerName));
      }
    }
    return job.toBuilder().setCode(job.getCode().toBuilder().setJarName(name)).build();
  }

  /** A restore without the log runs the manifest's code, which must not be that of a savepoint. */
  private static JobDescriptor replaceCode(JobDescriptor stored, JobDescriptor running) {
    return running.hasCode()
        ? stored.toBuilder()
            .setCode(running.getCode())
            .setFingerprint(running.getFingerprint())
            .build()
        : stored.toBuilder().clearCode().build();
  }

  private void failAsSuperseded() {
    failImport("another attempt or restore started meanwhile; repeat the command");
  }

  private void failImport(String cause) {
    result.completeExceptionally(
        new OperationException(
            OperationException.Reason.REJECTED,
            "The restore failed and the job's state is unchanged: " + cause));
  }
}
