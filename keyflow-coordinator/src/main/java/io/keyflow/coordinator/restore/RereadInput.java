package io.keyflow.coordinator.restore;

import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Describes the offsets that the job had passed and that a restore makes it read again. */
final class RereadInput {
  private RereadInput() {}

  /**
   * Returns one range for each split that moves backwards.
   *
   * @param previous the positions before the restore
   * @param restored the positions after it, with any catch-up offsets
   */
  static List<String> listRanges(InputPosition previous, InputPosition restored) {
    Map<SplitId, SplitPosition> restoredById = MetadataQueries.indexBySplit(restored);
    List<String> ranges = new ArrayList<>();
    for (SplitPosition before : previous.getSplitsList()) {
      SplitPosition after = restoredById.get(before.getId());
      String prefix =
          "source %s, split %s: ".formatted(before.getId().getSource(), before.getId().getSplit());
      if (after == null && before.getNextOffset() > 0) {
        ranges.add(prefix + "all remaining offsets up to " + (before.getNextOffset() - 1));
      } else if (after != null) {
        long endOffset =
            after.getIdentity().equals(before.getIdentity())
                ? Math.max(before.getNextOffset(), after.getCatchUpOffset())
                : after.getCatchUpOffset();
        if (endOffset > after.getNextOffset()) {
          ranges.add(prefix + "offsets %d to %d".formatted(after.getNextOffset(), endOffset - 1));
        }
      }
    }
    return ranges;
  }
}
