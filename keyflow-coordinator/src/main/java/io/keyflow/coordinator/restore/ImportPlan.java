package io.keyflow.coordinator.restore;

import io.keyflow.api.connector.Source;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.manifest.SplitPosition;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What an imported checkpoint replaces, as a function of the cluster after its job has stopped.
 * Performs no I/O. {@link StateImport} collects the facts and writes the objects.
 *
 * @param isOwn whether the cluster that has the stored rejected records wrote the restored state
 * @param replacedInput the positions of the replaced state
 * @param reachable those positions, moved to what the sources still have
 * @param knownDrops those of the cluster's earlier restores, and of the savepoint's
 */
record ImportPlan(
    RestorePlan restore,
    Map<String, Source> sources,
    InputPlan input,
    long checkpointId,
    boolean isOwn,
    InputPosition replacedInput,
    InputRepair reachable,
    DroppedSplits knownDrops) {
  /**
   * Returns the checkpoint whose rejected records and resubmissions continue, or the default
   * instance.
   */
  Manifest getContinuedCheckpoint() {
    return isOwn ? input.getManifest() : Manifest.getDefaultInstance();
  }

  /** Returns the identities of the splits that were read, and that this restore drops. */
  Set<String> listDroppedIdentities() {
    Set<String> identities = input.listDroppedIdentities(input.original());
    identities.addAll(reachable.listDroppedIdentities(replacedInput));
    return identities;
  }

  /** Returns what later restores must know of this one and the earlier ones. */
  DroppedSplits listAllDrops() {
    Set<String> identities = listDroppedIdentities();
    listCopiedIdentities()
        .forEach(identity -> identities.add(DroppedSplits.identifyCopy(identity)));
    return listEarlierDrops().addIdentities(checkpointId, identities);
  }

  /** Describes the input that the replaced state has read, and that a truncation has removed. */
  List<String> describeTruncations() {
    return restore.rereadsInput()
        ? listTruncations().stream().map(Truncation::describeLoss).toList()
        : List.of();
  }

  /**
   * Returns the input that the restored state lacks and does not read again.
   *
   * @param replacedPositions those of the checkpoint whose held records are replaced
   * @param starts the positions at which reading continues. The first of a split counts
   */
  SkippedInput selectSkippedInput(
      InputPosition replacedPositions, List<SplitPosition> starts, CompactedInput compacted) {
    Manifest restored = input.getManifest();
    boolean isEmpty = restore.request().empty();
    // Another cluster's savepoint of release 0.2.0 does not tell which records its state lacks.
    boolean areRecordsKnown = isOwn || restored.hasRejectedRecords() || isEmpty;
    boolean isAnySkipped =
        !areRecordsKnown || !listDroppedIdentities().isEmpty() || input.mayOmitInput();
    boolean areDropsUnknown =
        !areRecordsKnown || (restore.findLostCluster().isPresent() && (isAnySkipped || isEmpty));
    DroppedSplits earlierDrops = listEarlierDrops();
    long lastDropId = earlierDrops.lastCheckpointId();
    long droppingId = isOwn && lastDropId <= restored.getCheckpointId() ? 0 : lastDropId;
    return new SkippedInput(
        sources,
        replacedPositions,
        areRecordsKnown ? input.original() : InputPosition.getDefaultInstance(),
        starts,
        isAnySkipped,
        areDropsUnknown && droppingId == 0 ? Long.MAX_VALUE : droppingId,
        earlierDrops,
        !listCopiedIdentities().isEmpty() || (!isInputNew() && !input.movedPositions().isEmpty()),
        compacted);
  }

  /**
   * A truncated split reuses its offsets, so even this restore cannot tell old records from new.
   */
  private DroppedSplits listEarlierDrops() {
    return knownDrops.addIdentities(
        checkpointId,
        listTruncations().stream()
            .map(truncation -> DroppedSplits.identifyLostEnd(truncation.position().getIdentity()))
            .collect(Collectors.toSet()));
  }

  /** Returns the identities of the replaced splits of which the job may read a copy from now on. */
  private Set<String> listCopiedIdentities() {
    if (isInputNew()) {
      return Set.of();
    }
    Set<String> identities = new HashSet<>(input.replacedIdentities());
    Set<String> droppedIdentities = reachable.listDroppedIdentities(replacedInput);
    replacedInput.getSplitsList().stream()
        .filter(split -> ChangedTopics.isPartition(split, sources))
        .map(SplitPosition::getIdentity)
        .filter(droppedIdentities::contains)
        .forEach(identities::add);
    return identities;
  }

  private boolean isInputNew() {
    return RestoreRequest.EARLIEST.equals(restore.request().positionsAt());
  }

  private List<Truncation> listTruncations() {
    return Truncation.listTruncations(replacedInput, reachable);
  }
}
