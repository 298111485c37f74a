package io.keyflow.coordinator.savepoint;

import io.keyflow.api.connector.Source;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds the positions that older state must regain before it answers (R2). Every method blocks. */
final class ReplacedPositions {
  private ReplacedPositions() {}

  /** Returns the positions of {@code replaced} that still exist, under their present names. */
  static List<SplitPosition> listReachablePositions(
      InputPosition replaced, Map<String, Source> sources) throws IOException {
    if (replaced.getSplitsCount() == 0) {
      return List.of();
    }
    Set<SplitPosition> originals =
        replaced.getSplitsList().stream()
            .map(ReplacedPositions::reduceToOffset)
            .collect(Collectors.toSet());
    InputRepair repair =
        InputMigration.planInput(
            Manifest.newBuilder().setInput(replaced).build(), replaced, sources);
    return repair.manifest().getInput().getSplitsList().stream()
        .filter(position -> originals.contains(reduceToOffset(position)))
        .toList();
  }

  /**
   * Returns the start of each split of {@code reachable} that {@code restored} lacks. A later
   * discovery would add it without a regain offset.
   */
  static List<SplitPosition> listMissingStarts(
      List<SplitPosition> reachable, InputPosition restored, Map<String, Source> sources)
      throws IOException {
    Map<SplitId, SplitPosition> starts =
        MetadataQueries.indexBySplit(
            InputPosition.newBuilder()
                .addAllSplits(InputMigration.discoverSplits(sources))
                .build());
    restored.getSplitsList().forEach(position -> starts.remove(position.getId()));
    List<SplitPosition> missing = new ArrayList<>();
    for (SplitPosition position : reachable) {
      SplitPosition start = starts.get(position.getId());
      if (start != null
          && start.getNextOffset()
              < Math.max(position.getNextOffset(), position.getRegainOffset())) {
        missing.add(start.toBuilder().setIdentity(position.getIdentity()).build());
      }
    }
    return missing;
  }

  private static SplitPosition reduceToOffset(SplitPosition position) {
    return SplitPosition.newBuilder()
        .setIdentity(position.getIdentity())
        .setNextOffset(position.getNextOffset())
        .build();
  }
}
