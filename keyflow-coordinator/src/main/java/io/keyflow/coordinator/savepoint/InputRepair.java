package io.keyflow.coordinator.savepoint;

import io.keyflow.api.connector.Source;
import io.keyflow.api.connector.SourceReader;
import io.keyflow.api.connector.SplitEnumerator;
import io.keyflow.api.connector.SplitPosition;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.manifest.SplitId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A manifest whose positions the sources can serve, and a description of each change that was
 * needed.
 *
 * @param skippedInput empty if {@code manifest} is the original
 */
record InputRepair(Manifest manifest, List<String> skippedInput) {
  /** Compares {@code original} with what the sources have now. Blocks. */
  static InputRepair planRepair(Manifest original, Map<String, Source> sources) throws IOException {
    Map<SplitId, AvailableRange> ranges = new HashMap<>();
    for (var source : sources.entrySet()) {
      ranges.putAll(fetchRanges(source.getKey(), source.getValue()));
    }
    InputPosition.Builder repaired = original.getInput().toBuilder().clearSplits();
    List<String> changes = new ArrayList<>();
    for (var position : original.getInput().getSplitsList()) {
      SplitId id = position.getId();
      String prefix = "source %s, split %s: ".formatted(id.getSource(), id.getSplit());
      long offset = position.getNextOffset();
      AvailableRange range = ranges.get(id);
      if (range == null) {
        changes.add(prefix + "it no longer exists; any input from offset " + offset + " is lost");
        continue;
      }
      long newOffset = Math.clamp(offset, range.startOffset(), range.endOffset());
      if (!range.identity().equals(position.getIdentity())) {
        newOffset = range.startOffset();
        changes.add(
            prefix
                + "it was recreated; any old input from offset %d is lost, and the new input starts at offset %d"
                    .formatted(offset, newOffset));
      } else if (offset < newOffset) {
        changes.add(prefix + "offsets %d to %d were deleted".formatted(offset, newOffset - 1));
      } else if (offset > newOffset) {
        changes.add(prefix + "it was truncated from offset %d to %d".formatted(offset, newOffset));
      }
      repaired.addSplits(
          position.toBuilder().setIdentity(range.identity()).setNextOffset(newOffset));
    }
    return new InputRepair(original.toBuilder().setInput(repaired).build(), changes);
  }

  private record AvailableRange(String identity, long startOffset, long endOffset) {}

  private static Map<SplitId, AvailableRange> fetchRanges(String sourceName, Source source)
      throws IOException {
    try (SplitEnumerator enumerator = source.createEnumerator();
        SourceReader reader = source.createReader()) {
      List<SplitPosition> starts = enumerator.discoverSplits();
      reader.assignSplits(starts);
      long[] endOffsets = reader.fetchEndOffsets();
      Map<SplitId, AvailableRange> ranges = new HashMap<>();
      for (int index = 0; index < endOffsets.length; index++) {
        SplitPosition start = starts.get(index);
        ranges.put(
            SplitId.newBuilder().setSource(sourceName).setSplit(start.splitId()).build(),
            new AvailableRange(start.identity(), start.offset(), endOffsets[index]));
      }
      return ranges;
    }
  }
}
