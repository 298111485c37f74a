package io.keyflow.coordinator.restore;

import io.keyflow.api.connector.Source;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the input that a restored state lacks, and that no source of the job reads again. */
final class RemovedSources {
  private RemovedSources() {}

  /**
   * Describes that input of the splits whose IDs {@code restored} lacks, because their source was
   * added or renamed after the restored checkpoint. Blocks.
   *
   * @param previous the positions that the restore replaces
   * @param restored the positions of the restored state, with the present names of their splits
   */
  static List<String> describeLaterInput(
      InputPosition previous, InputPosition restored, Map<String, Source> sources)
      throws IOException {
    Set<SplitId> restoredIds = MetadataQueries.indexBySplit(restored).keySet();
    if (previous.getSplitsList().stream()
        .allMatch(split -> isRead(split, sources) || restoredIds.contains(split.getId()))) {
      return List.of();
    }
    InputPosition replaced = InputMigration.movePositions(previous, sources);
    Set<SplitId> replacedIds = MetadataQueries.indexBySplit(replaced).keySet();
    Map<List<String>, Long> renamedOffsets = new HashMap<>();
    for (SplitPosition split : restored.getSplitsList()) {
      if (!isRead(split, sources) && !replacedIds.contains(split.getId())) {
        renamedOffsets.merge(identifySplit(split), split.getNextOffset(), Math::min);
      }
    }
    List<String> descriptions = new ArrayList<>();
    for (SplitPosition split : replaced.getSplitsList()) {
      long startOffset = renamedOffsets.getOrDefault(identifySplit(split), split.getStartOffset());
      if (!isRead(split, sources)
          && !restoredIds.contains(split.getId())
          && split.getNextOffset() > startOffset) {
        descriptions.add(describeRange(split.getId(), startOffset, split.getNextOffset()));
      }
    }
    return descriptions;
  }

  /** {@code endOffset} is exclusive. */
  static String describeRange(SplitId split, long startOffset, long endOffset) {
    return "source %s, split %s: offsets %d to %d are not read again, because the job no longer has that source"
        .formatted(split.getSource(), split.getSplit(), startOffset, endOffset - 1);
  }

  private static boolean isRead(SplitPosition split, Map<String, Source> sources) {
    return sources.containsKey(split.getId().getSource());
  }

  private static List<String> identifySplit(SplitPosition split) {
    return List.of(split.getId().getSplit(), split.getIdentity());
  }
}
