package io.keyflow.coordinator.checkpoint;

import io.keyflow.api.evolution.JobSchema;
import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.checkpoint.SegmentSets;
import io.keyflow.coordinator.leader.CommandWriter;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.coordinator.store.OwnerCheck;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.metadata.AllocateCheckpoint;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompleteCheckpoint;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import io.keyflow.protocol.metadata.MetadataCommand;
import io.keyflow.runtime.Failures;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gets a deployment into the store (J5), where savepoints, restores and a cluster that has lost its
 * log find the job and its state. A running job takes a checkpoint. For a stopped one, the leader
 * writes a checkpoint that has the durable one's objects, without the dropped stages.
 *
 * <p>Thread ownership: the control thread, except for the methods that block.
 */
public final class DeploymentSaver {
  /** The job's next entry of the checkpoint log normally comes earlier. */
  private static final Duration REQUEST_DELAY = Duration.ofSeconds(1);

  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final LeaderContext context;
  private final Membership membership;
  private final Supplier<CompletableFuture<?>> checkpointRequester;
  private final CommandWriter writer;

  /** The durable checkpoint whose manifest was read last, and the job that it names. */
  private long examinedId = -1;

  private String savedFingerprint = "";
  private long lastInactiveNanos;
  private CompletableFuture<?> request = CompletableFuture.completedFuture(true);
  private @Nullable AllocateCheckpoint allocation;
  private @Nullable CompleteCheckpoint completion;
  private boolean isManifestStarted;
  private boolean isCalling;
  private long retryNanos;
  private @Nullable String failure;

  DeploymentSaver(
      LeaderContext context,
      Membership membership,
      Supplier<CompletableFuture<?>> checkpointRequester) {
    this.context = context;
    this.membership = membership;
    this.checkpointRequester = checkpointRequester;
    writer = new CommandWriter(context);
    lastInactiveNanos = context.getNowNanos();
  }

  /** Returns whether the job is a configured one, or a durable checkpoint is known to name it. */
  public boolean isJobSaved() {
    ClusterMetadata metadata = context.getMetadata();
    return !metadata.getJob().hasCode()
        || metadata.getJob().getFingerprint().equals(savedFingerprint);
  }

  /**
   * Returns whether a restore may allocate its ID and read the durable checkpoint. It does not wait
   * after a failure, because a damaged manifest can be its reason.
   */
  public boolean admitsImport() {
    return !writer.isWriting() && allocation == null && (isJobSaved() || failure != null);
  }

  /** Call it in every step in which no restore has been admitted. */
  public void advance(boolean isImportWaiting) {
    ClusterMetadata metadata = context.getMetadata();
    if (isJobSaved() || !MetadataQueries.isServing(metadata)) {
      lastInactiveNanos = context.getNowNanos();
    }
    if (allocation != null) {
      continueCheckpoint(allocation, metadata);
    }
    if (allocation != null
        || isJobSaved()
        || !canCall()
        || !context.isStoreOwner()
        || (isImportWaiting && admitsImport())) {
      return;
    }
    CompletedCheckpoint durable = MetadataQueries.getDurableCheckpoint(metadata);
    if (durable.getCheckpointId() != examinedId) {
      startCall(
          () ->
              new ManifestStore(context.getStore())
                  .readStoredManifest(durable.getManifestName())
                  .getJob()
                  .getFingerprint(),
          fingerprint -> {
            examinedId = durable.getCheckpointId();
            savedFingerprint = fingerprint;
          });
    } else if (!membership.getMembers().isEmpty()) {
      if (request.isDone() && context.getLoop().hasElapsed(lastInactiveNanos, REQUEST_DELAY)) {
        request = checkpointRequester.get();
      }
    } else if ((metadata.getSuspended() || isImportWaiting) && writer.isIdle()) {
      completion = null;
      isManifestStarted = false;
      allocation =
          AllocateCheckpoint.newBuilder()
              .setAttempt(context.getAttemptNumber().value())
              .setCheckpointId(metadata.getLastCheckpointId() + 1)
              .setTimeMillis(context.getWallMillis())
              .build();
      context.getLoop().requestStep();
    }
  }

  public void collectWaitReasons(List<WaitReason> reasons) {
    if (!isJobSaved() && failure != null) {
      reasons.add(
          new WaitReason(
              WaitReason.Code.CHECKPOINT_FAILING,
              "The deployed job is not saved in the checkpoint store yet: " + failure));
    }
  }

  private void continueCheckpoint(AllocateCheckpoint current, ClusterMetadata metadata) {
    long checkpointId = current.getCheckpointId();
    if (current.getAttempt() == context.getAttemptNumber().value()
        && metadata.getLastCheckpointId() < checkpointId) {
      writer.proposeCommand(MetadataCommand.newBuilder().setAllocateCheckpoint(current));
    } else if (current.getAttempt() != context.getAttemptNumber().value()
        || metadata.getPendingCheckpointId() != checkpointId) {
      allocation = null;
    } else if (completion != null) {
      writer.proposeCommand(MetadataCommand.newBuilder().setCompleteCheckpoint(completion));
    } else if (!isManifestStarted) {
      isManifestStarted = true;
      startCall(
          () -> writeManifest(metadata),
          command -> completion = Objects.equals(current, allocation) ? command : completion);
    }
  }

  /** A failed write can still land, so the next one gets another ID. */
  private <T> void startCall(Callable<T> call, Consumer<T> onResult) {
    isCalling = true;
    context.callBlocking(
        call,
        result -> {
          isCalling = false;
          failure = null;
          onResult.accept(result);
        },
        exception -> {
          isCalling = false;
          failure = Failures.describeFailure(exception);
          retryNanos = context.getNowNanos() + RETRY_DELAY.toNanos();
          allocation = null;
        });
  }

  private boolean canCall() {
    return !isCalling && context.getLoop().hasReached(retryNanos);
  }

  /** Blocks. Writes the pending checkpoint of {@code metadata}. */
  private CompleteCheckpoint writeManifest(ClusterMetadata metadata) throws IOException {
    var manifests = new ManifestStore(context.getStore());
    CompletedCheckpoint durable = MetadataQueries.getDurableCheckpoint(metadata);
    Manifest base = manifests.readManifest(durable.getManifestName());
    // The state is as old as before, which lag_ms must show.
    Manifest.Builder builder =
        Manifests.createHeader(
                metadata, metadata.getPendingCheckpointId(), base.getTriggerTimeMillis())
            .putAllSinkUris(context.getJobs().getSinkUris(metadata.getJob()))
            .setInput(removeDroppedClocks(metadata, base))
            .setSegmentGeneration(base.getSegmentGeneration())
            .setStateBytes(base.getStateBytes())
            .setRejectedRecordCount(base.getRejectedRecordCount());
    Manifests.appendObjects(builder, base, List.of(), base.getCheckpointId());
    Manifest manifest = SegmentSets.setSegments(builder, base.getSegments()).build();
    String name = Manifests.getName(manifest);
    manifests.writeManifest(name, manifest);
    OwnerCheck.checkOwner(context.getStore(), metadata);
    CompleteCheckpoint.Builder command = Manifests.createCompletion(manifest, name, 0);
    command
        .getCheckpointBuilder()
        .setHasNearlyFullMember(durable.getHasNearlyFullMember())
        .setWorkerCount(MetadataQueries.getLatestSnapshot(metadata).getWorkerCount());
    return command.build();
  }

  /** A stage that was dropped and added again has another generation. */
  private static InputPosition.Builder removeDroppedClocks(
      ClusterMetadata metadata, Manifest base) {
    JobSchema schema = JobSchema.fromBytes(metadata.getJob().getSchema().toByteArray());
    List<String> addedStages =
        schema.listStagesAbsentFrom(JobSchema.fromBytes(base.getJob().getSchema().toByteArray()));
    InputPosition.Builder input = metadata.getInput().toBuilder().clearWatermarks();
    metadata.getInput().getWatermarksList().stream()
        .filter(
            clocks ->
                schema.findStage(clocks.getStage()).isPresent()
                    && !addedStages.contains(clocks.getStage()))
        .forEach(input::addWatermarks);
    return input;
  }
}
