package io.keyflow.coordinator.restore;

import io.keyflow.api.connector.Source;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.source.ComparedSplits;
import io.keyflow.coordinator.source.SourceEnumerator;
import io.keyflow.coordinator.source.SplitMatch;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.metadata.SplitChanges;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Gives a restored manifest's positions to the sources that read their data now (R3). */
final class InputMigration {
  private InputMigration() {}

  /**
   * Moves the positions, and then repairs those of the job's sources. Blocks.
   *
   * @param previous the positions that the restore replaces
   */
  static InputRepair planInput(
      Manifest manifest, InputPosition previous, Map<String, Source> sources) throws IOException {
    return planInput(manifest, previous, sources, _ -> true);
  }

  /** {@code keepsEnded} selects the splits that were read and deleted, but count as no loss. */
  static InputRepair planInput(
      Manifest manifest,
      InputPosition previous,
      Map<String, Source> sources,
      Predicate<SplitPosition> keepsEnded)
      throws IOException {
    List<SplitPosition> stored = manifest.getInput().getSplitsList();
    List<ComparedSplits> comparisons = compareSources(stored, sources);
    List<SplitPosition> discovered =
        comparisons.stream().flatMap(compared -> compared.getDiscoveredSplits().stream()).toList();
    SplitMatch match = matchSplits(stored, comparisons, sources);
    Set<SplitId> conflictingIds = match.getConflictingIds();
    List<SplitPosition> kept =
        stored.stream().filter(position -> !conflictingIds.contains(position.getId())).toList();
    SplitChanges changes = match.getChanges();
    InputPosition moved =
        MetadataQueries.applySplitChanges(
            replaceSplits(manifest, kept).getInput(),
            changes.toBuilder()
                .clearAdded()
                .addAllAdded(listIncompleteSplits(match, previous, sources))
                .build());
    Map<Boolean, List<SplitPosition>> positionsByIsRead =
        moved.getSplitsList().stream()
            .collect(
                Collectors.partitioningBy(
                    position -> sources.containsKey(position.getId().getSource())));

    Set<SplitId> endedIds = match.getEndedIds();
    Map<Boolean, List<SplitPosition>> positionsByHasEnded =
        positionsByIsRead.getOrDefault(true, List.of()).stream()
            .collect(
                Collectors.partitioningBy(
                    position -> endedIds.contains(position.getId()) && keepsEnded.test(position)));

    InputRepair repair =
        InputRepair.planRepair(
            replaceSplits(manifest, positionsByHasEnded.getOrDefault(false, List.of())), sources);
    List<SplitPosition> positions =
        new ArrayList<>(positionsByHasEnded.getOrDefault(true, List.of()));
    positions.addAll(repair.manifest().getInput().getSplitsList());

    List<String> descriptions = new ArrayList<>(match.getConflicts());
    List<SplitPosition> droppedSplits = new ArrayList<>(repair.droppedSplits());
    stored.stream()
        .filter(position -> conflictingIds.contains(position.getId()))
        .forEach(droppedSplits::add);
    descriptions.addAll(repair.skippedInput());
    Map<SplitId, SplitPosition> previousById = MetadataQueries.indexBySplit(previous);
    for (SplitPosition unread : positionsByIsRead.getOrDefault(false, List.of())) {
      positions.add(unread.toBuilder().clearHeldRecords().clearRetryProgress().build());
      if (unread.getHeldRecordsCount() > 0) {
        droppedSplits.add(unread);
      }
      long endOffset = previousById.getOrDefault(unread.getId(), unread).getNextOffset();
      if (endOffset > unread.getNextOffset()) {
        descriptions.add(
            RemovedSources.describeRange(unread.getId(), unread.getNextOffset(), endOffset));
      }
    }
    descriptions.addAll(RemovedSources.describeLaterInput(previous, moved, sources));
    descriptions.addAll(
        describeDeletedSplits(previous, moved.getSplitsList(), discovered, sources));
    boolean isRebound = !match.describeReboundSources().isEmpty();
    if (isRebound) {
      changes.getAddedList().forEach(split -> descriptions.add(describeStart(split)));
    }
    List<String> changedInput = new ArrayList<>(repair.changedInput());
    changedInput.addAll(
        ChangedTopics.describeReboundSplits(moved.getSplitsList(), discovered, sources));
    if (!repair.droppedSplits().isEmpty()) {
      Set<SplitId> restorableIds = collectIds(comparisons, ComparedSplits::listRestorableSplits);
      for (SplitPosition split : listReleasedSplits(comparisons, positions, previous, sources)) {
        if (!restorableIds.contains(split.getId())) {
          changedInput.add(
              InputRepair.describeSplit(split)
                  + "it may have records of a split that no longer exists");
        } else if (!isRebound) {
          descriptions.add(describeStart(split));
        }
      }
    }
    return new InputRepair(
        replaceSplits(repair.manifest(), positions), descriptions, droppedSplits, changedInput);
  }

  /** Gives the positions of {@code input} the present names of their splits. Blocks. */
  static InputPosition movePositions(InputPosition input, Map<String, Source> sources)
      throws IOException {
    List<SplitPosition> stored = input.getSplitsList();
    SplitMatch match = matchSplits(stored, compareSources(stored, sources), sources);
    return MetadataQueries.applySplitChanges(
        input, match.getChanges().toBuilder().clearAdded().build());
  }

  /**
   * Returns the unread splits that only a dropped position has kept from being read. They can have
   * its records.
   */
  private static List<SplitPosition> listReleasedSplits(
      List<ComparedSplits> comparisons,
      List<SplitPosition> remaining,
      InputPosition previous,
      Map<String, Source> sources)
      throws IOException {
    Set<SplitId> readIds =
        new HashSet<>(collectIds(comparisons, ComparedSplits::listReadableSplits));
    Stream.concat(remaining.stream(), previous.getSplitsList().stream())
        .forEach(position -> readIds.add(position.getId()));
    return compareSources(remaining, sources).stream()
        .flatMap(compared -> compared.listRestorableSplits().stream())
        .filter(split -> !readIds.contains(split.getId()))
        .toList();
  }

  private static Set<SplitId> collectIds(
      List<ComparedSplits> comparisons, Function<ComparedSplits, List<SplitPosition>> selector) {
    return comparisons.stream()
        .flatMap(compared -> selector.apply(compared).stream())
        .map(SplitPosition::getId)
        .collect(Collectors.toSet());
  }

  private static List<ComparedSplits> compareSources(
      List<SplitPosition> stored, Map<String, Source> sources) throws IOException {
    List<ComparedSplits> comparisons = new ArrayList<>();
    for (String sourceName : sources.keySet()) {
      comparisons.add(ComparedSplits.listSplits(sources, sourceName, stored));
    }
    return comparisons;
  }

  private static SplitMatch matchSplits(
      List<SplitPosition> stored, List<ComparedSplits> comparisons, Map<String, Source> sources) {
    List<SplitPosition> restorable =
        comparisons.stream().flatMap(compared -> compared.listRestorableSplits().stream()).toList();
    return new SplitMatch(stored, sources, restorable, comparisons);
  }

  /** Returns the splits of all sources, with their start offsets. Blocks. */
  static List<SplitPosition> discoverSplits(Map<String, Source> sources) throws IOException {
    List<SplitPosition> discovered = new ArrayList<>();
    for (var source : sources.entrySet()) {
      try (var enumerator = source.getValue().createEnumerator()) {
        discovered.addAll(SourceEnumerator.discoverSplits(source.getKey(), enumerator));
      }
    }
    return discovered;
  }

  /**
   * Returns, at its first offset, each split that was added after the checkpoint and has lost
   * records. A source that the job has never read starts at its earliest offsets instead.
   */
  private static List<SplitPosition> listIncompleteSplits(
      SplitMatch match, InputPosition previous, Map<String, Source> sources) throws IOException {
    List<SplitPosition> added = match.getChanges().getAddedList();
    Map<SplitId, Long> firstOffsets = new HashMap<>();
    for (var source : sources.entrySet()) {
      try (var enumerator = source.getValue().createEnumerator()) {
        firstOffsets.putAll(
            SourceEnumerator.getFirstOffsets(
                SourceEnumerator.discoverSplits(source.getKey(), enumerator), enumerator));
      }
    }
    Set<SplitPosition> unaffected = Set.copyOf(match.getChanges(firstOffsets).getAddedList());
    Map<SplitId, SplitPosition> previousById = MetadataQueries.indexBySplit(previous);
    List<SplitPosition> incomplete = new ArrayList<>();
    for (SplitPosition split : added) {
      long firstOffset = firstOffsets.getOrDefault(split.getId(), split.getNextOffset());
      SplitPosition read = previousById.get(split.getId());
      boolean wasRead = read != null && read.getIdentity().equals(split.getIdentity());
      SplitPosition.Builder start = split.toBuilder();
      if (read != null && wasRead && read.hasStartOffset()) {
        firstOffset = read.getStartOffset();
        start.setStartOffset(firstOffset);
      }
      if (firstOffset < split.getNextOffset() && (wasRead || !unaffected.contains(split))) {
        incomplete.add(start.setNextOffset(firstOffset).build());
      }
    }
    return incomplete;
  }

  /**
   * Describes the splits of a continued source that were added, read and deleted after the
   * checkpoint.
   */
  private static List<String> describeDeletedSplits(
      InputPosition previous,
      List<SplitPosition> stored,
      List<SplitPosition> discovered,
      Map<String, Source> sources)
      throws IOException {
    Set<String> identities =
        Stream.concat(stored.stream(), discovered.stream())
            .map(SplitPosition::getIdentity)
            .collect(Collectors.toSet());
    Set<String> continuedSources =
        previous.getSplitsList().stream()
            .filter(split -> identities.contains(split.getIdentity()))
            .map(split -> split.getId().getSource())
            .collect(Collectors.toSet());
    Set<SplitId> storedIds = stored.stream().map(SplitPosition::getId).collect(Collectors.toSet());
    if (previous.getSplitsList().stream()
        .allMatch(
            split ->
                storedIds.contains(split.getId()) && identities.contains(split.getIdentity()))) {
      return List.of();
    }
    Set<String> storedSources =
        storedIds.stream().map(SplitId::getSource).collect(Collectors.toSet());
    Set<SplitId> droppedIds =
        new HashSet<>(ReplacedPositions.listDroppedIds(previous, stored, sources));
    droppedIds.removeAll(storedIds);
    return previous.getSplitsList().stream()
        .filter(
            split ->
                split.getNextOffset() > 0
                    && (!identities.contains(split.getIdentity())
                        || droppedIds.contains(split.getId())))
        .filter(
            split ->
                continuedSources.contains(split.getId().getSource())
                    || (droppedIds.contains(split.getId())
                        && !storedSources.contains(split.getId().getSource())))
        .map(
            split ->
                "source %s, split %s: it was read after the checkpoint, and no longer exists"
                    .formatted(split.getId().getSource(), split.getId().getSplit()))
        .toList();
  }

  private static String describeStart(SplitPosition split) {
    return "source %s, split %s: it is new, and is read from offset %d"
        .formatted(split.getId().getSource(), split.getId().getSplit(), split.getNextOffset());
  }

  static Manifest replaceSplits(Manifest manifest, List<SplitPosition> positions) {
    return manifest.toBuilder()
        .setInput(manifest.getInput().toBuilder().clearSplits().addAllSplits(positions))
        .build();
  }
}
