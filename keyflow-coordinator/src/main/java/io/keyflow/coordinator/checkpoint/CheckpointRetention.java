package io.keyflow.coordinator.checkpoint;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.coordinator.leader.BlockingCaller;
import io.keyflow.coordinator.leader.CommandWriter;
import io.keyflow.coordinator.leader.LeaderComponent;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.StepPhase;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.metadata.OutputQueries;
import io.keyflow.coordinator.operation.OperationException;
import io.keyflow.coordinator.operation.PinnedCheckpoint;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.coordinator.store.OwnerCheck;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import io.keyflow.protocol.metadata.DiscardCheckpoints;
import io.keyflow.protocol.metadata.MetadataCommand;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Removes old checkpoints from the replicated state, and only then deletes the objects that nothing
 * references (K4). It counts snapshots, and keeps the entries of the checkpoint log after the
 * oldest (D2). Periodic listings also find what aborted checkpoints and deposed nodes wrote.
 */
public final class CheckpointRetention implements LeaderComponent {
  /**
   * 1,000 workers create 100 objects per second, and compactions several times as many segments.
   */
  private static final int MAX_CONCURRENT_DELETIONS = 32;

  private static final int MIN_DELETIONS_PER_CALLER = 32;
  private static final int MIN_CALLER_COUNT = 8;

  private final LeaderContext context;
  private final Supplier<Set<String>> keptObjectNames;
  private final UnreferencedObjectFinder finder;
  private final CommandWriter writer;
  private final BlockingCaller listingCaller;
  private final List<BlockingCaller> deletionCallers;
  private final Map<Long, CompletedCheckpoint> checkpointsByPinId = new LinkedHashMap<>();
  private long lastPinId;
  private List<CompletedCheckpoint> sweptCheckpoints = List.of();
  private long observedUploadId;

  /** No upload up to this ID can complete any more. */
  private long endedUploadId;

  private long sweptUploadId;
  private long sweptPendingSnapshotId;
  private ClusterMetadata examinedMetadata = ClusterMetadata.getDefaultInstance();
  private List<CompletedCheckpoint> expiredCheckpoints = List.of();

  /** {@code keptObjectNames} supplies the objects of aborted entries that are still needed. */
  public CheckpointRetention(LeaderContext context, Supplier<Set<String>> keptObjectNames) {
    this.context = context;
    this.keptObjectNames = keptObjectNames;
    this.finder = new UnreferencedObjectFinder(context.getStore());
    this.writer = new CommandWriter(context);
    this.observedUploadId = context.getMetadata().getLastUploadCheckpointId();
    // The previous leader's last manifest may refer to the objects of earlier uploads.
    this.endedUploadId =
        context.getMetadata().getPendingCheckpointHasKeptParts() ? 0 : observedUploadId - 1;
    this.listingCaller = new BlockingCaller(context);
    this.deletionCallers =
        Stream.generate(() -> new BlockingCaller(context)).limit(MAX_CONCURRENT_DELETIONS).toList();
  }

  /** Keeps a retained checkpoint's objects until the result is closed or the term ends. */
  public PinnedCheckpoint pinCheckpoint(CheckpointId checkpointId) {
    List<CompletedCheckpoint> retained = context.getMetadata().getCheckpointsList();
    CompletedCheckpoint checkpoint =
        retained.stream()
            .filter(candidate -> candidate.getCheckpointId() == checkpointId.value())
            .findFirst()
            .orElseThrow(
                () ->
                    new OperationException(
                        OperationException.Reason.NOT_FOUND,
                        "Checkpoint %d is not retained, expected one of %s"
                            .formatted(
                                checkpointId.value(),
                                retained.stream()
                                    .map(CompletedCheckpoint::getCheckpointId)
                                    .toList())));
    long pinId = ++lastPinId;
    checkpointsByPinId.put(pinId, checkpoint);
    return new PinnedCheckpoint(
        checkpoint, () -> context.getLoop().execute(() -> checkpointsByPinId.remove(pinId)));
  }

  @Override
  public StepPhase getStepPhase() {
    return StepPhase.MAINTAIN;
  }

  @Override
  public void advance() {
    if (!context.isStoreOwner()) {
      return;
    }
    ClusterMetadata metadata = context.getMetadata();
    List<CompletedCheckpoint> checkpoints = metadata.getCheckpointsList();
    if (observedUploadId != metadata.getPendingCheckpointId()) {
      endedUploadId = observedUploadId;
    }
    observedUploadId = metadata.getLastUploadCheckpointId();
    long endedId = endedUploadId;
    // A further entry of the checkpoint log frees nothing.
    List<CompletedCheckpoint> compacted =
        checkpoints.subList(0, checkpoints.size() - MetadataQueries.getLogLength(metadata));
    boolean hasGarbage =
        !compacted.equals(sweptCheckpoints)
            || metadata.getPendingSnapshotId() != sweptPendingSnapshotId
            || endedId
                > Math.max(sweptUploadId, MetadataQueries.getDurableCheckpointId(metadata).value());
    List<Long> expiredIds =
        listExpiredCheckpoints(metadata).stream()
            .map(CompletedCheckpoint::getCheckpointId)
            .filter(
                id ->
                    checkpointsByPinId.values().stream()
                        .noneMatch(pinned -> pinned.getCheckpointId() == id))
            .toList();
    if (!expiredIds.isEmpty()) {
      writer.proposeCommand(
          MetadataCommand.newBuilder()
              .setDiscardCheckpoints(
                  DiscardCheckpoints.newBuilder().addAllCheckpointIds(expiredIds)));
    } else if (hasGarbage && deletionCallers.stream().allMatch(BlockingCaller::isIdle)) {
      // A checkpoint can be pinned while the command that discards it is in flight.
      List<CompletedCheckpoint> retained =
          Stream.concat(checkpoints.stream(), checkpointsByPinId.values().stream()).toList();
      Set<String> keptNames = keptObjectNames.get();
      listingCaller.startCall(
          () -> findDeletableObjects(metadata, retained, endedId),
          names -> {
            sweptCheckpoints = compacted;
            sweptPendingSnapshotId = metadata.getPendingSnapshotId();
            sweptUploadId = endedId;
            startDeletions(names.stream().filter(name -> !keptNames.contains(name)).toList());
          });
    }
  }

  @Override
  public void collectWaitReasons(List<WaitReason> reasons) {
    Stream.concat(Stream.of(listingCaller), deletionCallers.stream())
        .flatMap(caller -> caller.getFailure().stream())
        .findFirst()
        .ifPresent(
            failure ->
                reasons.add(
                    new WaitReason(
                        WaitReason.Code.STORE_UNAVAILABLE,
                        "Cannot delete old checkpoints: " + failure)));
  }

  private List<CompletedCheckpoint> listExpiredCheckpoints(ClusterMetadata metadata) {
    if (!OutputQueries.hasSameOutput(examinedMetadata, metadata)) {
      long oldestRetainedId =
          metadata.getCheckpointsList().reversed().stream()
              .filter(MetadataQueries::hasSnapshot)
              .skip(context.getConfig().checkpoint().retainedCount() - 1)
              .mapToLong(CompletedCheckpoint::getCheckpointId)
              .findFirst()
              .orElse(0);
      expiredCheckpoints =
          metadata.getCheckpointsList().stream()
              .takeWhile(checkpoint -> checkpoint.getCheckpointId() < oldestRetainedId)
              .filter(checkpoint -> !MetadataQueries.hasUnpublishedOutput(metadata, checkpoint))
              .toList();
    }
    examinedMetadata = metadata;
    return expiredCheckpoints;
  }

  /** Blocks. Aborted uploads cannot wait for the next checkpoint, which can need their space. */
  private List<String> findDeletableObjects(
      ClusterMetadata metadata, List<CompletedCheckpoint> retained, long endedId)
      throws IOException {
    OwnerCheck.checkOwner(context.getStore(), metadata);
    List<String> names =
        new ArrayList<>(
            finder.findUnreferencedObjects(
                metadata.getClusterId(), retained, metadata.getPendingSnapshotId()));
    long durableId = MetadataQueries.getDurableCheckpointId(metadata).value();
    if (endedId > durableId) {
      names.addAll(finder.discardAbortedCheckpoints(metadata.getClusterId(), durableId, endedId));
    }
    names.addAll(
        finder.findUnreferencedSegments(metadata.getClusterId(), metadata.getLastCheckpointId()));
    return names;
  }

  private void startDeletions(List<String> names) {
    CheckpointStore store = context.getStore();
    Queue<String> remainingNames = new ConcurrentLinkedQueue<>(names);
    int callerCount =
        Math.clamp(
            names.size() / MIN_DELETIONS_PER_CALLER, MIN_CALLER_COUNT, MAX_CONCURRENT_DELETIONS);
    for (int index = 0; index < deletionCallers.size(); index++) {
      BlockingCaller caller = deletionCallers.get(index);
      // Only another call clears a caller's failure.
      if (index < callerCount || caller.getFailure().isPresent()) {
        caller.startCall(() -> deleteObjects(store, remainingNames), _ -> {});
      }
    }
  }

  private static int deleteObjects(CheckpointStore store, Queue<String> names) throws IOException {
    int deletedCount = 0;
    for (String name = names.poll(); name != null; name = names.poll()) {
      store.deleteObject(name);
      deletedCount++;
    }
    return deletedCount;
  }
}
