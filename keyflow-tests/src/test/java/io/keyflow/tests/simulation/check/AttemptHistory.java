package io.keyflow.tests.simulation.check;

import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.Handoff;
import io.keyflow.tests.simulation.workload.CountingJob;
import io.keyflow.tests.simulation.workload.InputEvent;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What one attempt must have read, and what it may hold. */
final class AttemptHistory {
  private final long[] requiredOffsets;
  private final long startNanos;

  /** When each split was assigned in a handoff, or {@code Long.MIN_VALUE} if from the start. */
  private final Map<Integer, Long> splitStartMillis = new HashMap<>();

  /** The splits whose restored position says up to which time they had been read. */
  private final Set<Integer> datedSplits = new HashSet<>();

  private final Map<Integer, Long> restoredOffsets = new HashMap<>();

  /** The attempt from which this one took over held keys, and their stages and keys. */
  private @Nullable AttemptHistory predecessor;

  private Set<List<String>> restoredHeldKeys = Set.of();

  private final Set<InputEvent> failedRecords;
  private final Set<List<String>> failedKeys = new HashSet<>();
  private CheckpointContent latestCheckpoint;
  private CheckpointContent latestCheckpointOfOldOwners;

  /** The attempt may answer once it has read its splits up to {@code requiredOffsets} (R2). */
  AttemptHistory(
      ClusterMetadata metadata,
      CheckpointContent restored,
      long[] requiredOffsets,
      long startNanos) {
    this.startNanos = startNanos;
    latestCheckpoint = restored;
    latestCheckpointOfOldOwners = restored;
    addSplits(metadata, Long.MIN_VALUE);
    this.requiredOffsets = new long[requiredOffsets.length];
    splitStartMillis
        .keySet()
        .forEach(split -> this.requiredOffsets[split] = requiredOffsets[split]);
    listInputSplits(MetadataQueries.getRestorableInput(metadata)).stream()
        .filter(SplitPosition::hasReadUpToMillis)
        .forEach(position -> datedSplits.add(parseSplit(position.getId())));
    listInputSplits(MetadataQueries.getRestorableInput(metadata))
        .forEach(
            position ->
                restoredOffsets.put(parseSplit(position.getId()), position.getNextOffset()));
    failedRecords = new HashSet<>(restored.heldRecords());
    restored
        .heldEventsByStage()
        .forEach((stage, heldEvents) -> heldEvents.forEach(event -> addFailedCall(stage, event)));
  }

  static int parseSplit(SplitId id) {
    return Integer.parseInt(id.getSplit());
  }

  /** Omits {@link CountingJob#HISTORY_SOURCE}, whose events reach no stage. */
  static List<SplitPosition> listInputSplits(InputPosition input) {
    return input.getSplitsList().stream()
        .filter(split -> split.getId().getSource().equals(CountingJob.SOURCE))
        .toList();
  }

  void recordCommit(ClusterMetadata metadata, CheckpointContent checkpoint, long wallMillis) {
    addSplits(metadata, wallMillis);
    latestCheckpoint = checkpoint;
    if (metadata.getHandoff().getPhase() != Handoff.Phase.PHASE_SWITCHED
        || MetadataQueries.getDurableCheckpointId(metadata).value()
            <= metadata.getHandoff().getCheckpointId()) {
      latestCheckpointOfOldOwners = checkpoint;
    }
  }

  /** Until it hears of the switch, an old owner answers with the state at the barrier. */
  CheckpointContent getLatestCheckpoint(boolean isOwner) {
    return isOwner ? latestCheckpoint : latestCheckpointOfOldOwners;
  }

  /** A replicated checkpoint may hold whatever the previous attempt held. */
  void inheritFailures(AttemptHistory previous) {
    failedRecords.addAll(previous.failedRecords);
    failedKeys.addAll(previous.failedKeys);
  }

  /**
   * An event that is still held became input when it did in {@code previous}. Call it before any
   * call fails.
   */
  void inheritInputTimes(AttemptHistory previous) {
    // The attempt of a stopped job has no splits.
    predecessor = previous.splitStartMillis.isEmpty() ? previous.predecessor : previous;
    restoredHeldKeys = Set.copyOf(failedKeys);
  }

  void addFailedRecord(InputEvent event) {
    failedRecords.add(event);
  }

  void addFailedCall(String stage, InputEvent event) {
    failedKeys.add(
        List.of(stage, stage.equals(CountingJob.KEY_STAGE) ? event.key() : event.group()));
  }

  /** Returns whether later records may have passed {@code event} in its source. */
  boolean mayHoldRecord(InputEvent event) {
    return failedRecords.contains(event);
  }

  boolean mayHoldKey(String stage, String key) {
    return failedKeys.contains(List.of(stage, key));
  }

  boolean isRequired(InputEvent event) {
    return event.split() < requiredOffsets.length
        && event.offset() < requiredOffsets[event.split()];
  }

  boolean isDated(int split) {
    return datedSplits.contains(split);
  }

  long getStartNanos() {
    return startNanos;
  }

  /** Returns whether input after the restored checkpoint is required. */
  boolean hasCatchUpOffsets() {
    return restoredOffsets.entrySet().stream()
        .anyMatch(
            split ->
                split.getKey() < requiredOffsets.length
                    && requiredOffsets[split.getKey()] > split.getValue());
  }

  /** Returns when {@code event} became input of the job, or {@code Long.MAX_VALUE}. */
  long getInputMillis(InputEvent event, boolean mayAwaitCall) {
    if (predecessor != null
        && predecessor.splitStartMillis.containsKey(event.split())
        && event.offset() < restoredOffsets.getOrDefault(event.split(), 0L)
        && (mayAwaitCall
            || mayHoldRecord(event)
            || restoredHeldKeys.contains(List.of(CountingJob.KEY_STAGE, event.key())))) {
      return predecessor.getInputMillis(event, mayAwaitCall);
    }
    return Math.max(
        event.timeMillis(), splitStartMillis.getOrDefault(event.split(), Long.MAX_VALUE));
  }

  private void addSplits(ClusterMetadata metadata, long startMillis) {
    metadata.getAttempt().getAssignment().getWorkersList().stream()
        .flatMap(worker -> worker.getSplitsList().stream())
        .filter(split -> split.getSource().equals(CountingJob.SOURCE))
        .forEach(split -> splitStartMillis.putIfAbsent(parseSplit(split), startMillis));
  }
}
