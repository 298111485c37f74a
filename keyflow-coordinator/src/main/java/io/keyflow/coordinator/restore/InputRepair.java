package io.keyflow.coordinator.restore;

import static java.util.stream.Collectors.toSet;

import io.keyflow.api.connector.PositionVerifier;
import io.keyflow.api.connector.PositionVerifier.Repair;
import io.keyflow.api.connector.ResumePosition;
import io.keyflow.api.connector.Source;
import io.keyflow.api.connector.SplitEnumerator;
import io.keyflow.api.connector.SplitPosition;
import io.keyflow.coordinator.source.OffsetRangeVerifier;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.manifest.SplitId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A manifest whose positions the sources can serve, and a description of each change that was
 * needed.
 *
 * @param skippedInput empty if {@code manifest} is the original
 * @param droppedSplits the positions that {@code manifest} no longer has
 * @param changedInput the splits that need a position from an operator, because they can have
 *     records that the state reflects at other offsets
 */
record InputRepair(
    Manifest manifest,
    List<String> skippedInput,
    List<io.keyflow.protocol.manifest.SplitPosition> droppedSplits,
    List<String> changedInput) {
  /** Compares {@code original} with what the sources have now. Blocks. */
  static InputRepair planRepair(Manifest original, Map<String, Source> sources) throws IOException {
    Map<SplitId, Optional<Repair>> repairs = new HashMap<>();
    for (var source : sources.entrySet()) {
      repairs.putAll(verifySplits(original.getInput(), source.getKey(), source.getValue()));
    }
    InputPosition.Builder repaired = original.getInput().toBuilder().clearSplits();
    List<String> changes = new ArrayList<>();
    List<String> changedInput = new ArrayList<>();
    List<io.keyflow.protocol.manifest.SplitPosition> droppedSplits = new ArrayList<>();
    for (var position : original.getInput().getSplitsList()) {
      String prefix = describeSplit(position);
      Optional<Repair> repair = repairs.get(position.getId());
      if (repair == null) {
        changes.add(
            prefix
                + "it no longer exists; any input from offset %d is lost"
                    .formatted(position.getNextOffset()));
        droppedSplits.add(position);
      } else if (repair.isEmpty()) {
        repaired.addSplits(position);
      } else {
        changes.add(prefix + repair.get().description());
        SplitPosition target = repair.get().position();
        repaired.addSplits(movePosition(position, target.identity(), target.offset(), ""));
        boolean isOtherTopic =
            !target.identity().equals(position.getIdentity())
                && ChangedTopics.isPartition(position, sources);
        if (position.getNextOffset() > 0 && (repair.get().requiresPosition() || isOtherTopic)) {
          changedInput.add(changes.getLast());
        }
      }
    }
    return new InputRepair(
        original.toBuilder().setInput(repaired).build(), changes, droppedSplits, changedInput);
  }

  /** Returns {@code position} at another offset, with its held records and its times. */
  static io.keyflow.protocol.manifest.SplitPosition movePosition(
      io.keyflow.protocol.manifest.SplitPosition position,
      String identity,
      long offset,
      String fingerprint) {
    var moved = position.toBuilder();
    if (!identity.equals(position.getIdentity())) {
      moved.clearStartOffset().clearEndOffset(); // They are offsets of other data.
    }
    return moved
        .setIdentity(identity)
        .setNextOffset(offset)
        .setFingerprint(fingerprint)
        .clearRetryProgress()
        .clearUnreadEnds()
        .build();
  }

  /** Returns the start of a description that concerns {@code split}. */
  static String describeSplit(io.keyflow.protocol.manifest.SplitPosition split) {
    return "source %s, split %s: ".formatted(split.getId().getSource(), split.getId().getSplit());
  }

  InputRepair withManifest(Manifest newManifest) {
    return new InputRepair(newManifest, skippedInput, droppedSplits, changedInput);
  }

  InputRepair addSkippedInput(List<String> descriptions) {
    return new InputRepair(
        manifest,
        Stream.concat(skippedInput.stream(), descriptions.stream()).toList(),
        droppedSplits,
        changedInput);
  }

  InputRepair addDroppedSplits(List<io.keyflow.protocol.manifest.SplitPosition> splits) {
    return new InputRepair(
        manifest,
        skippedInput,
        Stream.concat(droppedSplits.stream(), splits.stream()).toList(),
        changedInput);
  }

  /**
   * Returns the identities of the splits that {@code original} has read, and that are dropped or
   * recreated.
   */
  Set<String> listDroppedIdentities(InputPosition original) {
    Set<String> remaining =
        manifest.getInput().getSplitsList().stream()
            .map(split -> split.getIdentity())
            .collect(toSet());
    return Stream.concat(
            droppedSplits.stream(),
            original.getSplitsList().stream()
                .filter(
                    split -> !skippedInput.isEmpty() && !remaining.contains(split.getIdentity())))
        .filter(split -> split.getNextOffset() > 0)
        .map(split -> split.getIdentity())
        .collect(toSet());
  }

  static ResumePosition convertPosition(io.keyflow.protocol.manifest.SplitPosition stored) {
    return new ResumePosition(
        new SplitPosition(stored.getId().getSplit(), stored.getIdentity(), stored.getNextOffset()),
        stored.getFingerprint());
  }

  /** Returns an entry for each split of {@code input} that {@code source} still has. */
  private static Map<SplitId, Optional<Repair>> verifySplits(
      InputPosition input, String sourceName, Source source) throws IOException {
    List<SplitPosition> starts;
    try (SplitEnumerator enumerator = source.createEnumerator()) {
      starts = enumerator.discoverSplits();
    }
    Set<String> existingSplitIds = starts.stream().map(SplitPosition::splitId).collect(toSet());
    Map<SplitId, Optional<Repair>> repairs = new HashMap<>();
    try (PositionVerifier verifier = OffsetRangeVerifier.openVerifier(source, starts)) {
      for (var stored : input.getSplitsList()) {
        SplitId id = stored.getId();
        if (id.getSource().equals(sourceName) && existingSplitIds.contains(id.getSplit())) {
          repairs.put(id, verifier.verifyPosition(convertPosition(stored)));
        }
      }
    }
    return repairs;
  }
}
