package io.keyflow.coordinator.restore;

import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A split that no longer has what was read from {@code position} up to {@code endOffset}. */
record Truncation(SplitPosition position, long endOffset) {
  /** Returns the positions of {@code original} that {@code repair} has moved back. */
  static List<Truncation> listTruncations(InputPosition original, InputRepair repair) {
    Map<SplitId, SplitPosition> originalsById = MetadataQueries.indexBySplit(original);
    List<Truncation> truncations = new ArrayList<>();
    for (SplitPosition repaired : repair.manifest().getInput().getSplitsList()) {
      SplitPosition read = originalsById.getOrDefault(repaired.getId(), repaired);
      // A position that has only taken another's name keeps its fingerprint.
      if (repaired.getNextOffset() < read.getNextOffset()
          && repaired.getIdentity().equals(read.getIdentity())
          && repaired.getFingerprint().isEmpty()) {
        truncations.add(new Truncation(repaired, read.getNextOffset()));
      }
    }
    return truncations;
  }

  String describeLoss() {
    return "source %s, split %s: it no longer has what was read at offsets %d to %d"
        .formatted(
            position.getId().getSource(),
            position.getId().getSplit(),
            position.getNextOffset(),
            endOffset - 1);
  }
}
