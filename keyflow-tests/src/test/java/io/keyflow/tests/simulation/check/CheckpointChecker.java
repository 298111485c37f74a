package io.keyflow.tests.simulation.check;

import static java.util.stream.Collectors.toCollection;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.graph.IndexNode;
import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.checkpoint.Savepoints;
import io.keyflow.checkpoint.SegmentDirectory;
import io.keyflow.checkpoint.SegmentSets;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.manifest.StageWatermark;
import io.keyflow.protocol.metadata.Attempt;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import io.keyflow.protocol.metadata.Handoff;
import io.keyflow.protocol.metadata.ReplicatedCheckpoint;
import io.keyflow.protocol.metadata.RetainedWorker;
import io.keyflow.tests.simulation.workload.AuditStage;
import io.keyflow.tests.simulation.workload.InputProducer;
import io.keyflow.testsupport.runtime.EventQueue;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Checks the leaders' checkpoint events, the committed metadata and deletions against each other.
 */
public final class CheckpointChecker {
  private final EventQueue events;
  private final CheckpointContentChecker contentChecker;
  private final TimeChecker timeChecker;
  private final Set<Long> triggeredIds = new HashSet<>();
  private final Map<Long, Set<Object>> acknowledgedWorkers = new HashMap<>();

  private final Map<Long, Set<String>> participants = new HashMap<>();
  private final Set<Long> abortedIds = new HashSet<>();
  private final Map<Long, Set<String>> objectNamesByCompletedId = new HashMap<>();

  /** By ended attempt, the lowest checkpoint that a later one has restored. */
  private final Map<Long, Long> survivingIdLimits = new HashMap<>();

  private CheckpointContent latestContent = CheckpointContent.EMPTY;
  private int requestedSavepointCount;
  private int savepointCount;

  /** A deployment can remove the audit stage, or remove it and add it again. */
  private boolean hasJobChangedSinceCheckpoint;

  private ClusterMetadata committed = ClusterMetadata.getDefaultInstance();

  public CheckpointChecker(
      EventQueue events,
      CheckpointStore store,
      InputProducer producer,
      TimeChecker timeChecker,
      DeploymentChecker deployments,
      IndexChecker indexes) {
    this.events = events;
    this.timeChecker = timeChecker;
    this.contentChecker =
        new CheckpointContentChecker(events, store, producer, deployments, indexes);
  }

  public int getCompletedCount() {
    return objectNamesByCompletedId.size();
  }

  public boolean isDurable(long checkpointId) {
    return objectNamesByCompletedId.containsKey(checkpointId);
  }

  public void recordSavepointRequest() {
    requestedSavepointCount++;
  }

  public int getRequestedSavepointCount() {
    return requestedSavepointCount;
  }

  public int getSavepointCount() {
    return savepointCount;
  }

  public CheckpointContent getLatestContent() {
    return latestContent;
  }

  /** Compares the savepoint in {@code location} with the input, without the cluster's store. */
  public void checkSavepoint(CheckpointStore location, long checkpointId) {
    var _ =
        new CheckpointContentChecker(
                events,
                location,
                contentChecker.producer(),
                contentChecker.deployments(),
                new IndexChecker(events, contentChecker.deployments()))
            .checkContent(Savepoints.MANIFEST_NAME, checkpointId);
    savepointCount++;
  }

  public void checkEvent(String type, Map<String, ?> fields) {
    if (!(fields.get("checkpoint_id") instanceof Long id)) {
      return;
    }
    switch (type) {
      case "checkpoint_triggered" -> {
        events.checkInvariant(
            id <= committed.getLastCheckpointId(),
            () -> "C1: checkpoint " + id + " was triggered before its ID committed");
        events.checkInvariant(
            triggeredIds.add(id), () -> "P2: checkpoint " + id + " was triggered twice");
      }
      case "checkpoint_acknowledged" ->
          acknowledgedWorkers
              .computeIfAbsent(id, _ -> new HashSet<>())
              .add(fields.get("incarnation"));
      case "checkpoint_completed" ->
          events.checkInvariant(
              objectNamesByCompletedId.containsKey(id),
              () -> "P1: checkpoint " + id + " was reported before it committed");
      case "checkpoint_aborted" -> {
        abortedIds.add(id);
        events.checkInvariant(
            !objectNamesByCompletedId.containsKey(id),
            () -> "C5: completed checkpoint " + id + " was aborted");
      }
      default -> {}
    }
  }

  public void checkCommit(ClusterMetadata next) {
    events.checkInvariant(
        next.getLastCheckpointId() >= committed.getLastCheckpointId(),
        () -> "C1: the checkpoint ID counter decreased");
    checkHandoff(next);
    if (next.getLastCheckpointId() > committed.getLastCheckpointId()) {
      participants.put(next.getLastCheckpointId(), listParticipants(next));
    }
    if (committed.hasHandoff()
        && !next.hasHandoff()
        && next.getAttempt().getNumber() == committed.getAttempt().getNumber()
        && next.getPendingCheckpointId() > committed.getHandoff().getCheckpointId()) {
      // The ID may have been allocated before the handoff's end, and triggered after it.
      participants.get(next.getPendingCheckpointId()).retainAll(listParticipants(next));
    }
    long previousId = MetadataQueries.getDurableCheckpointId(committed).value();
    if (MetadataQueries.getDurableCheckpointId(next).value() != previousId
        || next.getCheckpointsCount() > committed.getCheckpointsCount()) {
      checkCompletion(MetadataQueries.getDurableCheckpoint(next), previousId);
      checkWatermarks(next.getInput().getWatermarksList());
      hasJobChangedSinceCheckpoint = false;
    }
    hasJobChangedSinceCheckpoint |= !next.getJob().equals(committed.getJob());
    if (next.getCheckpointsCount() > 0
        && MetadataQueries.getLatestSnapshotId(next)
            .isAfter(MetadataQueries.getLatestSnapshotId(committed))
        && MetadataQueries.getLatestSnapshot(next).getLogged()) {
      CompletedCheckpoint entry = MetadataQueries.getLatestSnapshot(next);
      objectNamesByCompletedId
          .get(entry.getCheckpointId())
          .addAll(
              listObjectNames(
                  entry.getSnapshotManifestName(),
                  contentChecker.checkContent(
                      entry.getSnapshotManifestName(), entry.getCheckpointId())));
    }
    if (next.getAttempt().getNumber() != committed.getAttempt().getNumber()) {
      long restoredId = next.getAttempt().getRestoreCheckpoint().getCheckpointId();
      events.checkInvariant(
          restoredId == previousId,
          () ->
              "C3: an attempt starts from durable checkpoint %d, expected %d"
                  .formatted(restoredId, previousId));
      long limit = Math.max(restoredId, next.getAttempt().getReplicatedCheckpointId());
      timeChecker.recordAttemptStart();
      survivingIdLimits.put(committed.getAttempt().getNumber(), limit);
      survivingIdLimits.replaceAll((_, earlierLimit) -> Math.min(earlierLimit, limit));
    }
    committed = next;
  }

  public void checkDeletion(String name) {
    for (CompletedCheckpoint retained : committed.getCheckpointsList()) {
      events.checkInvariant(
          !objectNamesByCompletedId.get(retained.getCheckpointId()).contains(name),
          () ->
              "K4: %s was deleted, but retained checkpoint %d needs it"
                  .formatted(name, retained.getCheckpointId()));
    }
  }

  /** A worker that has left must acknowledge until a checkpoint has its output (H4). */
  private static Set<String> listParticipants(ClusterMetadata metadata) {
    Handoff handoff = metadata.getHandoff();
    boolean hasOutputOfLeavingWorkers =
        MetadataQueries.getDurableCheckpointId(metadata).value() >= handoff.getCheckpointId();
    return Stream.concat(
            metadata.getAttempt().getAssignment().getWorkersList().stream()
                .map(WorkerAssignment::getWorker),
            MetadataQueries.listLeavingWorkers(metadata).stream()
                .filter(
                    worker ->
                        !hasOutputOfLeavingWorkers
                            || !handoff.getLeavingWorkersList().contains(worker)))
        .map(worker -> "%016x".formatted(worker.getIncarnation()))
        .collect(toCollection(HashSet::new));
  }

  private void checkHandoff(ClusterMetadata next) {
    Handoff handoff = committed.getHandoff();
    if (next.getAttempt().getNumber() != committed.getAttempt().getNumber()) {
      return;
    }
    events.checkInvariant(
        handoff.getPhase() != Handoff.Phase.PHASE_COMMITTED
            || (next.hasHandoff() && next.getLastCheckpointId() == handoff.getCheckpointId()),
        () -> "H3: the barrier of handoff " + handoff.getEpoch() + " was superseded");
    events.checkInvariant(
        next.hasHandoff()
            || MetadataQueries.getDurableCheckpointId(next).value() >= handoff.getCheckpointId()
            || handoff.getCheckpointId() == 0
            || isReplicatedWithoutLeavingWorkers(handoff, next),
        () -> "H4: handoff " + handoff.getEpoch() + " ended without a checkpoint");
    for (RetainedWorker retained : committed.getRetainedWorkersList()) {
      events.checkInvariant(
          next.getRetainedWorkersList().contains(retained)
              || MetadataQueries.getDurableCheckpointId(next).value() >= retained.getCheckpointId(),
          () -> "H4: %s left with unsaved output".formatted(retained.getWorker().getName()));
    }
  }

  /**
   * The new owners have passed a later barrier, and each worker with unsaved output is retained
   * until the handoff's barrier is durable.
   */
  private boolean isReplicatedWithoutLeavingWorkers(Handoff handoff, ClusterMetadata next) {
    ReplicatedCheckpoint replicated = committed.getReplicatedCheckpoint();
    List<Long> leaving =
        handoff.getLeavingWorkersList().stream()
            .map(WorkerDescriptor::getIncarnation)
            .filter(
                incarnation ->
                    MetadataQueries.findRetainedWorker(next, incarnation)
                        .filter(retained -> retained.getCheckpointId() >= handoff.getCheckpointId())
                        .isEmpty())
            .toList();
    return replicated.getCheckpointId() > handoff.getCheckpointId()
        && replicated.getHoldingsList().stream()
            .filter(holding -> leaving.contains(holding.getIncarnation()))
            .allMatch(
                holding ->
                    holding.getLastOutputCheckpointId()
                        <= MetadataQueries.getDurableCheckpointId(committed).value());
  }

  private void checkWatermarks(List<StageWatermark> watermarks) {
    for (StageWatermark next : watermarks) {
      events.checkInvariant(
          next.getEventTimeMillis() <= events.getWallMillis(),
          () -> "K7: the watermark of %s has passed the true time".formatted(next));
    }
    for (StageWatermark previous : committed.getInput().getWatermarksList()) {
      // A stage without an entry has these initial times.
      boolean isInitial =
          previous.getEventTimeMillis() == Long.MIN_VALUE
              && previous.getSourceTimeMillis() == Long.MIN_VALUE;
      events.checkInvariant(
          isInitial
              || (isRemovableStage(previous.getStage()) && hasJobChangedSinceCheckpoint)
              || watermarks.stream()
                  .anyMatch(
                      next ->
                          next.getStage().equals(previous.getStage())
                              && next.getEventTimeMillis() >= previous.getEventTimeMillis()
                              && next.getSourceTimeMillis() >= previous.getSourceTimeMillis()),
          () -> "K6: the watermarks %s followed %s".formatted(watermarks, previous));
    }
  }

  private static boolean isRemovableStage(String name) {
    return name.equals(AuditStage.NAME) || IndexNode.isGeneratedName(name);
  }

  private void checkCompletion(CompletedCheckpoint checkpoint, long previousId) {
    long id = checkpoint.getCheckpointId();
    Attempt attempt = committed.getAttempt();
    events.checkInvariant(
        id > previousId, () -> "P2: checkpoint %d completed after %d".formatted(id, previousId));
    events.checkInvariant(
        !abortedIds.contains(id), () -> "C5: aborted checkpoint " + id + " completed");
    events.checkInvariant(
        checkpoint.getAttempt() == attempt.getNumber()
            || id <= survivingIdLimits.get(checkpoint.getAttempt()),
        () -> "C2, M2: checkpoint " + id + " completed after an attempt had rolled it back");
    events.checkInvariant(
        acknowledgedWorkers
            .getOrDefault(id, Set.of())
            .containsAll(participants.getOrDefault(id, Set.of())),
        () -> "C2: checkpoint " + id + " completed without every acknowledgement");

    CheckpointContentChecker.Result result =
        contentChecker.checkContent(checkpoint.getManifestName(), id);
    contentChecker.checkOutputBarriers(result.manifest(), previousId);
    latestContent = result.content();
    timeChecker.checkCheckpoint(result.manifest(), result.timeoutEntries());
    objectNamesByCompletedId.put(id, listObjectNames(checkpoint.getManifestName(), result));
  }

  private Set<String> listObjectNames(String manifestName, CheckpointContentChecker.Result result) {
    Set<String> names = new HashSet<>(Set.of(manifestName));
    result.manifest().getObjectsList().forEach(object -> names.add(object.getName()));
    SegmentDirectory directory = SegmentDirectory.of(result.manifest());
    SegmentSets.decode(result.manifest().getSegments())
        .forEach(segment -> names.add(directory.getObjectName(segment.id())));
    try {
      Manifest stored = new ManifestStore(contentChecker.store()).readStoredManifest(manifestName);
      names.add(stored.getParent().getName());
    } catch (IOException e) {
      throw new AssertionError("C2: %s is unreadable".formatted(manifestName), e);
    }
    return names;
  }
}
