package io.keyflow.coordinator.restore;

import io.keyflow.api.connector.Source;
import io.keyflow.coordinator.metadata.InputPositions;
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

/** Finds the positions that older state must reach before it answers (R2). Every method blocks. */
final class ReplacedPositions {
  private ReplacedPositions() {}

  /**
   * Moves {@code replaced} to the splits' present names, and to offsets that still exist. A split
   * that was read and deleted is dropped, unless a {@code restored} position is at its end too.
   */
  static InputRepair repairPositions(
      InputPosition replaced, List<SplitPosition> restored, Map<String, Source> sources)
      throws IOException {
    Manifest manifest = Manifest.newBuilder().setInput(replaced).build();
    if (replaced.getSplitsCount() == 0) {
      return new InputRepair(manifest, List.of(), List.of(), List.of());
    }
    Set<SplitPosition> originals =
        replaced.getSplitsList().stream()
            .map(ReplacedPositions::reduceToOffset)
            .collect(Collectors.toSet());
    Set<SplitPosition> restoredOffsets =
        restored.stream().map(ReplacedPositions::reduceToOffset).collect(Collectors.toSet());
    InputRepair repair =
        InputMigration.planInput(
            manifest,
            InputPosition.getDefaultInstance(),
            sources,
            ended -> restoredOffsets.contains(reduceToOffset(ended)));
    Manifest.Builder repaired = repair.manifest().toBuilder();
    for (SplitPosition.Builder position : repaired.getInputBuilder().getSplitsBuilderList()) {
      if (!originals.contains(reduceToOffset(position.build()))) {
        position.clearCatchUpOffset().clearCatchUpFingerprint();
      }
    }
    return repair.withManifest(repaired.build());
  }

  /**
   * Returns the offsets that {@code reachable} has for each split of {@code restored}, in its
   * order. A split that must be read again also gets its fingerprint, unless it was edited.
   */
  static List<SplitPosition> listOffsets(List<SplitPosition> reachable, InputPosition restored) {
    Map<SplitId, SplitPosition> reachableById =
        MetadataQueries.indexBySplit(InputPosition.newBuilder().addAllSplits(reachable).build());
    List<SplitPosition> offsets = new ArrayList<>();
    long fingerprintBytes = 0;
    for (SplitPosition position : restored.getSplitsList()) {
      SplitPosition replaced = reachableById.get(position.getId());
      SplitPosition.Builder offset = SplitPosition.newBuilder();
      if (replaced != null && replaced.getIdentity().equals(position.getIdentity())) {
        offset
            .setNextOffset(replaced.getNextOffset())
            .setCatchUpOffset(replaced.getCatchUpOffset());
        if (replaced.getNextOffset() > position.getNextOffset()) {
          fingerprintBytes += replaced.getFingerprintBytes().size();
          if (fingerprintBytes <= InputPositions.MAX_CATCH_UP_FINGERPRINT_BYTES) {
            offset.setFingerprint(replaced.getFingerprint());
          }
        }
      }
      offsets.add(offset.build());
    }
    return offsets;
  }

  /**
   * Returns the start of each split of {@code reachable} that {@code restored} lacks. A later
   * discovery would add it without a catch-up offset.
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
              < Math.max(position.getNextOffset(), position.getCatchUpOffset())) {
        missing.add(start.toBuilder().setIdentity(position.getIdentity()).build());
      }
    }
    return missing;
  }

  /**
   * Files with the same first line share an identity, so only their content tells which is gone.
   */
  static Set<SplitId> listDroppedIds(
      InputPosition replaced, List<SplitPosition> restored, Map<String, Source> sources)
      throws IOException {
    return repairPositions(replaced, restored, sources).droppedSplits().stream()
        .map(SplitPosition::getId)
        .filter(id -> sources.containsKey(id.getSource()))
        .collect(Collectors.toSet());
  }

  /** Describes the input that a fallback has to read again, and that its source no longer has. */
  static List<String> describeUnsavedInput(InputPosition replaced, Map<String, Source> sources)
      throws IOException {
    if (replaced.getSplitsList().stream().noneMatch(SplitPosition::hasCatchUpOffset)) {
      return List.of();
    }
    InputPosition.Builder awaited = InputPosition.newBuilder();
    for (SplitPosition split : InputMigration.movePositions(replaced, sources).getSplitsList()) {
      if (split.getCatchUpOffset() > split.getNextOffset()) {
        awaited.addSplits(
            split.toBuilder()
                .setNextOffset(split.getCatchUpOffset())
                .setFingerprint(split.getCatchUpFingerprint()));
      }
    }
    return InputRepair.planRepair(Manifest.newBuilder().setInput(awaited).build(), sources)
        .manifest()
        .getInput()
        .getSplitsList()
        .stream()
        .filter(split -> split.getNextOffset() < split.getCatchUpOffset())
        .map(
            split ->
                "source %s, split %s: it was read up to offset %d without being saved, and no longer reaches that offset"
                    .formatted(
                        split.getId().getSource(),
                        split.getId().getSplit(),
                        split.getCatchUpOffset()))
        .toList();
  }

  private static SplitPosition reduceToOffset(SplitPosition position) {
    return SplitPosition.newBuilder()
        .setIdentity(position.getIdentity())
        .setNextOffset(position.getNextOffset())
        .build();
  }
}
