package io.keyflow.coordinator.restore;

import io.keyflow.api.connector.Source;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The positions that an operator gives, as their sources have verified them. Performs no I/O.
 *
 * @param skippedInput the input that a given time selects, and that may have been deleted
 */
record GivenPositions(List<SplitPosition> positions, List<String> skippedInput) {
  static final GivenPositions NONE = new GivenPositions(List.of(), List.of());

  private static final int MAX_LISTED_PROBLEM_COUNT = 20;

  /**
   * The positions of a state after the replacement.
   *
   * @param droppedSplits those of a topic that another one replaces
   * @param replacedIdentities those of the splits that were read, and that other splits replace
   */
  record Replacement(
      List<SplitPosition> positions,
      List<SplitPosition> droppedSplits,
      List<String> descriptions,
      Set<String> replacedIdentities) {}

  static void refuseProblems(List<String> problems) throws RestoreException {
    if (!problems.isEmpty()) {
      throw new RestoreException(
          WaitReason.Code.SOURCE_DATA_LOST,
          "The positions are invalid, and nothing was changed",
          problems.size() <= MAX_LISTED_PROBLEM_COUNT
              ? problems
              : Stream.concat(
                      problems.stream().limit(MAX_LISTED_PROBLEM_COUNT),
                      Stream.of(
                          "and %d more".formatted(problems.size() - MAX_LISTED_PROBLEM_COUNT)))
                  .toList());
    }
  }

  /**
   * Replaces the positions in {@code stored}, whose splits have their present names. A split keeps
   * its held records and its times.
   *
   * @param isOlderState whether the stored positions are fixed, so that an operator can list all
   * @throws RestoreException if some partitions of a topic are missing
   */
  Replacement replacePositions(
      List<SplitPosition> stored,
      List<SplitPosition> discovered,
      Map<String, Source> sources,
      boolean isOlderState)
      throws RestoreException {
    Set<String> givenSources = collectSourceNames(positions);
    List<SplitPosition> dropped =
        ChangedTopics.listReboundSplits(stored, discovered, sources).stream()
            .filter(split -> givenSources.contains(split.getId().getSource()))
            .toList();
    Map<SplitId, SplitPosition> positionsById = new LinkedHashMap<>();
    stored.forEach(split -> positionsById.put(split.getId(), split));
    dropped.forEach(split -> positionsById.remove(split.getId()));
    List<SplitPosition> replaced = new ArrayList<>(dropped);
    List<String> descriptions = new ArrayList<>();
    for (SplitPosition given : positions) {
      SplitPosition own = positionsById.get(given.getId());
      String start = InputRepair.describeSplit(given) + "offset " + given.getNextOffset();
      if (own == null) {
        descriptions.add(start + ", instead of no position");
      } else if (!own.getIdentity().equals(given.getIdentity())) {
        replaced.add(own);
        descriptions.add(
            start + ", instead of %d of its predecessor".formatted(own.getNextOffset()));
      } else if (own.getNextOffset() != given.getNextOffset()) {
        descriptions.add(start + ", instead of " + own.getNextOffset());
      }
      positionsById.put(given.getId(), own == null ? given : movePosition(own, given));
    }
    checkCompleteness(
        isOlderState ? givenSources : collectSourceNames(replaced), discovered, sources);
    return new Replacement(
        List.copyOf(positionsById.values()),
        dropped,
        descriptions,
        replaced.stream()
            .filter(split -> split.getNextOffset() > 0)
            .map(SplitPosition::getIdentity)
            .collect(Collectors.toSet()));
  }

  /** A partition that moves back is no longer read up to its stored time (Q3). */
  private static SplitPosition movePosition(SplitPosition own, SplitPosition given) {
    SplitPosition moved =
        InputRepair.movePosition(
            own, given.getIdentity(), given.getNextOffset(), given.getFingerprint());
    boolean movesBack =
        own.getIdentity().equals(given.getIdentity())
            && given.getNextOffset() < own.getNextOffset();
    return movesBack && given.hasUnreadSinceMillis()
        ? moved.toBuilder()
            .clearReadUpToMillis()
            .setUnreadSinceMillis(given.getUnreadSinceMillis())
            .build()
        : moved;
  }

  /** A file is exempt, because its content shows whether a stored position still applies. */
  private void checkCompleteness(
      Set<String> sourceNames, List<SplitPosition> discovered, Map<String, Source> sources)
      throws RestoreException {
    Set<SplitId> givenIds =
        positions.stream().map(SplitPosition::getId).collect(Collectors.toSet());
    refuseProblems(
        discovered.stream()
            .filter(split -> sourceNames.contains(split.getId().getSource()))
            .filter(split -> !givenIds.contains(split.getId()))
            .filter(split -> ChangedTopics.isPartition(split, sources))
            .map(
                split ->
                    InputRepair.describeSplit(split)
                        + "it is missing, expected a position for each partition of that source")
            .toList());
  }

  private static Set<String> collectSourceNames(List<SplitPosition> splits) {
    return splits.stream().map(split -> split.getId().getSource()).collect(Collectors.toSet());
  }
}
