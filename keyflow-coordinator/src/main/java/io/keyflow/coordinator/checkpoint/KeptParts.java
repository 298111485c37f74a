package io.keyflow.coordinator.checkpoint;

import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.KeptKeyGroups;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.protocol.manifest.KeyGroupSet;
import io.keyflow.protocol.manifest.StageBlocks;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The state blocks that aborted entries of the checkpoint log have stored since the durable
 * checkpoint. The next entry lists them, and has only the later changes of their key groups (D5).
 * It has all unsaved output, so the output in these objects is never read.
 *
 * @param objects in ascending order of checkpoint ID
 * @param keyGroups disjoint sets, each with the latest entry that has stored it, in the same order
 */
record KeptParts(List<CheckpointObject> objects, List<KeptKeyGroups> keyGroups) {
  static final KeptParts NONE = new KeptParts(List.of(), List.of());

  /** Bounds a manifest and a barrier while one worker fails entry after entry. */
  private static final int MAX_ENTRY_COUNT = 16;

  boolean isEmpty() {
    return objects.isEmpty();
  }

  /** Returns the latest entry that has parts here, or 0. */
  long getLastCheckpointId() {
    return isEmpty() ? 0 : objects.getLast().getCheckpointId();
  }

  /**
   * Adds an entry that was built on these parts. {@code entryObjects} must have all of its blocks
   * of {@code storedKeyGroups}. Their other blocks are omitted.
   */
  KeptParts withEntry(List<CheckpointObject> entryObjects, BitSet storedKeyGroups) {
    List<CheckpointObject> allObjects = new ArrayList<>(objects);
    entryObjects.stream()
        .map(object -> retainKeyGroups(object, storedKeyGroups))
        .filter(object -> object.getStagesCount() > 0)
        .forEach(allObjects::add);
    if (allObjects.size() == objects.size()
        || objects.stream().mapToLong(CheckpointObject::getCheckpointId).distinct().count()
            >= MAX_ENTRY_COUNT) {
      return this;
    }
    List<KeptKeyGroups> allKeyGroups = new ArrayList<>();
    for (KeptKeyGroups earlier : keyGroups) {
      BitSet remaining = KeyGroupSets.decode(earlier.getKeyGroups());
      remaining.andNot(storedKeyGroups);
      if (!remaining.isEmpty()) {
        allKeyGroups.add(earlier.toBuilder().setKeyGroups(KeyGroupSets.encode(remaining)).build());
      }
    }
    allKeyGroups.add(
        KeptKeyGroups.newBuilder()
            .setCheckpointId(allObjects.getLast().getCheckpointId())
            .setKeyGroups(KeyGroupSets.encode(storedKeyGroups))
            .build());
    return new KeptParts(List.copyOf(allObjects), List.copyOf(allKeyGroups));
  }

  private static CheckpointObject retainKeyGroups(CheckpointObject object, BitSet retained) {
    CheckpointObject.Builder result = object.toBuilder().clearOutputs().clearStages();
    for (StageBlocks blocks : object.getStagesList()) {
      StageBlocks remaining =
          blocks.toBuilder()
              .setKeyGroups(intersectSets(blocks.getKeyGroups(), retained))
              .setSelfContained(intersectSets(blocks.getSelfContained(), retained))
              .build();
      if (remaining.getKeyGroups().getRunsCount() + remaining.getSelfContained().getRunsCount()
          > 0) {
        result.addStages(remaining);
      }
    }
    return result.build();
  }

  private static KeyGroupSet intersectSets(KeyGroupSet first, BitSet second) {
    BitSet intersection = KeyGroupSets.decode(first);
    intersection.and(second);
    return KeyGroupSets.encode(intersection);
  }
}
