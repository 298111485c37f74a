package io.keyflow.coordinator.savepoint;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.connector.PositionVerifier;
import io.keyflow.api.connector.Source;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;

/** The origins of held and rejected records that compaction has removed. Immutable. */
final class CompactedInput {
  static final CompactedInput NONE = new CompactedInput(Map.of());

  @FunctionalInterface
  interface OriginReader {
    /** Passes the split name and the offset of each record to {@code visitor}. */
    void visitOrigins(ObjLongConsumer<String> visitor) throws IOException;
  }

  /** Has ascending offsets, possibly none, for each split that can have been compacted. */
  private final Map<SplitId, long[]> offsetsBySplit;

  private CompactedInput(Map<SplitId, long[]> offsetsBySplit) {
    this.offsetsBySplit = offsetsBySplit;
  }

  /**
   * Looks {@code origins} up in the splits that can have been compacted. Blocks.
   *
   * @param starts the positions at which reading continues. The first of a split counts
   * @param origins called only if there is such a split, because it reads a whole checkpoint
   */
  static CompactedInput inspectSources(
      Map<String, Source> sources, List<SplitPosition> starts, OriginReader origins)
      throws IOException {
    Map<String, List<SplitPosition>> startsBySource = new LinkedHashMap<>();
    Map<String, LongStream.Builder> originsBySplitName = new HashMap<>();
    for (var source : sources.entrySet()) {
      for (SplitPosition start :
          selectCompactedSplits(source.getKey(), source.getValue(), starts)) {
        startsBySource.computeIfAbsent(source.getKey(), _ -> new ArrayList<>()).add(start);
        originsBySplitName.put(start.getId().getSplit(), LongStream.builder());
      }
    }
    if (startsBySource.isEmpty()) {
      return NONE;
    }
    origins.visitOrigins(
        (name, offset) ->
            originsBySplitName.computeIfPresent(name, (_, offsets) -> offsets.add(offset)));
    Map<String, long[]> sortedOrigins = new HashMap<>();
    originsBySplitName.forEach(
        (name, offsets) -> sortedOrigins.put(name, offsets.build().sorted().toArray()));
    Map<SplitId, long[]> offsetsBySplit = new HashMap<>();
    for (var entry : startsBySource.entrySet()) {
      Source source = requireNonNull(sources.get(entry.getKey()));
      try (PositionVerifier verifier = requireNonNull(source.createPositionVerifier())) {
        for (SplitPosition start : entry.getValue()) {
          long[] offsets =
              Arrays.stream(requireNonNull(sortedOrigins.get(start.getId().getSplit())))
                  .filter(offset -> offset >= start.getNextOffset())
                  .toArray();
          offsetsBySplit.put(
              start.getId(),
              offsets.length == 0
                  ? offsets
                  : verifier.findCompactedOffsets(InputRepair.convertPosition(start), offsets));
        }
      }
    }
    return new CompactedInput(offsetsBySplit);
  }

  /** Returns whether compaction can have removed any input that the job reads again. */
  boolean mayLackInput() {
    return !offsetsBySplit.isEmpty();
  }

  boolean containsOffset(SplitId split, long offset) {
    long[] offsets = offsetsBySplit.get(split);
    return offsets != null && Arrays.binarySearch(offsets, offset) >= 0;
  }

  private static List<SplitPosition> selectCompactedSplits(
      String sourceName, Source source, List<SplitPosition> starts) throws IOException {
    List<SplitPosition> selected = new ArrayList<>();
    Set<SplitId> seenIds = new HashSet<>();
    try (PositionVerifier verifier = source.createPositionVerifier()) {
      for (SplitPosition start : starts) {
        if (verifier != null
            && start.getId().getSource().equals(sourceName)
            && seenIds.add(start.getId())
            && verifier.mayBeCompacted(InputRepair.convertPosition(start))) {
          selected.add(start);
        }
      }
    }
    return selected;
  }
}
