package io.keyflow.coordinator.restore;

import io.keyflow.api.connector.PositionVerifier;
import io.keyflow.api.connector.ResumePosition;
import io.keyflow.api.connector.Source;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;

/**
 * The origins of held and rejected records that compaction has removed, and the splits in which it
 * can remove more. Immutable.
 */
final class CompactedInput {
  static final CompactedInput NONE = new CompactedInput(Set.of(), Map.of());

  @FunctionalInterface
  interface OriginReader {
    /** Passes the split name and the offset of each record to {@code visitor}. */
    void visitOrigins(ObjLongConsumer<String> visitor) throws IOException;
  }

  private final Set<SplitId> compactableSplits;

  /** Each array is ascending and not empty. */
  private final Map<SplitId, long[]> offsetsBySplit;

  private CompactedInput(Set<SplitId> compactableSplits, Map<SplitId, long[]> offsetsBySplit) {
    this.compactableSplits = compactableSplits;
    this.offsetsBySplit = offsetsBySplit;
  }

  /**
   * Looks {@code origins} up in all splits, because a topic that is no longer compacted keeps its
   * gaps. Blocks.
   *
   * @param starts the positions at which reading continues. The first of a split counts
   */
  static CompactedInput inspectSources(
      Map<String, Source> sources, List<SplitPosition> starts, OriginReader origins)
      throws IOException {
    Map<String, long[]> originsBySplitName = collectOrigins(origins);
    Set<SplitId> seenIds = new HashSet<>();
    Set<SplitId> compactableSplits = new HashSet<>();
    Map<SplitId, long[]> offsetsBySplit = new HashMap<>();
    for (var source : sources.entrySet()) {
      try (PositionVerifier verifier = source.getValue().createPositionVerifier()) {
        for (SplitPosition start : starts) {
          SplitId id = start.getId();
          if (verifier == null || !id.getSource().equals(source.getKey()) || !seenIds.add(id)) {
            continue;
          }
          ResumePosition position = InputRepair.convertPosition(start);
          if (verifier.mayBeCompacted(position)) {
            compactableSplits.add(id);
          }
          long[] offsets =
              Arrays.stream(originsBySplitName.getOrDefault(id.getSplit(), new long[0]))
                  .filter(offset -> offset >= start.getNextOffset())
                  .toArray();
          long[] missingOffsets =
              offsets.length == 0 ? offsets : verifier.findCompactedOffsets(position, offsets);
          if (missingOffsets.length > 0) {
            offsetsBySplit.put(id, missingOffsets);
          }
        }
      }
    }
    return new CompactedInput(compactableSplits, offsetsBySplit);
  }

  /** Returns whether compaction can have removed any input that the job reads again. */
  boolean mayLackInput() {
    return !compactableSplits.isEmpty() || !offsetsBySplit.isEmpty();
  }

  boolean containsOffset(SplitId split, long offset) {
    long[] offsets = offsetsBySplit.get(split);
    return offsets != null && Arrays.binarySearch(offsets, offset) >= 0;
  }

  /** Returns whether {@code offset} still has a record, which compaction can remove at any time. */
  boolean mayRemoveOffset(SplitId split, long offset) {
    return compactableSplits.contains(split) && !containsOffset(split, offset);
  }

  /** Returns ascending offsets by split name. */
  private static Map<String, long[]> collectOrigins(OriginReader origins) throws IOException {
    Map<String, LongStream.Builder> builders = new HashMap<>();
    origins.visitOrigins(
        (name, offset) -> builders.computeIfAbsent(name, _ -> LongStream.builder()).add(offset));
    Map<String, long[]> offsetsByName = new HashMap<>();
    builders.forEach(
        (name, offsets) -> offsetsByName.put(name, offsets.build().sorted().toArray()));
    return offsetsByName;
  }
}
