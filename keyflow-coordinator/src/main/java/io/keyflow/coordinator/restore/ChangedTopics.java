package io.keyflow.coordinator.restore;

import io.keyflow.api.connector.Source;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the sources whose topic is not the one that a state has read. The new topic can be a copy,
 * whose offsets only an operator knows (R3). Performs no I/O.
 */
final class ChangedTopics {
  private ChangedTopics() {}

  /** Returns false for a split that its content identifies under any name, as a file does. */
  static boolean isPartition(SplitPosition split, Map<String, Source> sources) {
    Source source = sources.get(split.getId().getSource());
    return source != null
        && !source
            .identifyData(split.getId().getSplit(), split.getIdentity())
            .equals(Optional.of(split.getIdentity()));
  }

  /** Returns the {@code stored} positions of each source that has only other partitions now. */
  static List<SplitPosition> listReboundSplits(
      List<SplitPosition> stored, List<SplitPosition> discovered, Map<String, Source> sources) {
    Set<SplitId> storedIds = stored.stream().map(SplitPosition::getId).collect(Collectors.toSet());
    Set<String> identities =
        stored.stream().map(SplitPosition::getIdentity).collect(Collectors.toSet());
    Set<String> reboundSources = new HashSet<>();
    Set<String> continuedSources = new HashSet<>();
    for (SplitPosition split : discovered) {
      // Splits that come and go, as the shards of a stream do, keep their identity.
      boolean isKnown =
          storedIds.contains(split.getId())
              || (identities.contains(split.getIdentity()) && !hasDataName(split, sources));
      (isKnown ? continuedSources : reboundSources).add(split.getId().getSource());
    }
    reboundSources.removeAll(continuedSources);
    return stored.stream()
        .filter(split -> reboundSources.contains(split.getId().getSource()))
        .filter(split -> isPartition(split, sources))
        .toList();
  }

  /** Describes those {@linkplain #listReboundSplits rebound splits} that were read. */
  static List<String> describeReboundSplits(
      List<SplitPosition> stored, List<SplitPosition> discovered, Map<String, Source> sources) {
    return listReboundSplits(stored, discovered, sources).stream()
        .filter(split -> split.getNextOffset() > 0)
        .map(
            split ->
                InputRepair.describeSplit(split)
                    + "it was read up to offset %d, and the source has only other partitions now"
                        .formatted(split.getNextOffset()))
        .toList();
  }

  private static boolean hasDataName(SplitPosition split, Map<String, Source> sources) {
    return Optional.ofNullable(sources.get(split.getId().getSource()))
        .flatMap(source -> source.identifyData(split.getId().getSplit(), split.getIdentity()))
        .isPresent();
  }
}
