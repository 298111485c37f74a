package io.keyflow.checkpoint;

import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.protocol.manifest.KeyGroupSet;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.manifest.StageBlocks;
import io.keyflow.routing.KeyGroupRange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Derives the objects of a manifest from those of an earlier one. All functions are pure. */
public final class BlockChains {
  private BlockChains() {}

  /** Returns an entry of the checkpoint log with the blocks of its parent that it still needs. */
  public static Manifest resolveEntry(Manifest parent, Manifest entry) {
    Map<String, BitSet> supersededByStage = new HashMap<>();
    List<CheckpointObject> objects = new ArrayList<>();
    for (CheckpointObject object : entry.getObjectsList().reversed()) {
      objects.add(removeBlocks(object, supersededByStage));
      addKeyGroups(object, StageBlocks::getSelfContained, supersededByStage);
    }
    for (CheckpointObject object : parent.getObjectsList().reversed()) {
      objects.add(removeBlocks(removeOutput(object), supersededByStage));
    }
    objects.removeIf(object -> object.getStagesCount() + object.getOutputsCount() == 0);
    return SegmentSets.addParent(entry.toBuilder(), parent)
        .clearParent()
        .clearObjects()
        .addAllObjects(objects.reversed())
        .build();
  }

  /**
   * Returns the state blocks of {@code base} that are still needed, followed by {@code newObjects}.
   *
   * @param deltaBaseId the checkpoint to which the new deltas apply. Each replaces the blocks of
   *     its key group in later entries of the checkpoint log
   * @param stages those of the job. A stage that an upgrade has removed needs none of its blocks
   */
  public static List<CheckpointObject> appendObjects(
      List<CheckpointObject> base,
      List<CheckpointObject> newObjects,
      long deltaBaseId,
      Set<String> stages) {
    Map<String, BitSet> selfContainedByStage = new HashMap<>();
    Map<String, BitSet> writtenByStage = new HashMap<>();
    for (CheckpointObject object : newObjects) {
      addKeyGroups(object, StageBlocks::getSelfContained, selfContainedByStage);
      addKeyGroups(object, StageBlocks::getKeyGroups, writtenByStage);
    }
    List<CheckpointObject> objects = new ArrayList<>();
    for (CheckpointObject object : base) {
      CheckpointObject remaining =
          removeBlocks(
              retainStages(removeOutput(object), stages),
              object.getCheckpointId() > deltaBaseId && ObjectNames.isLogObject(object.getName())
                  ? writtenByStage
                  : selfContainedByStage);
      if (remaining.getStagesCount() > 0) {
        objects.add(remaining);
      }
    }
    objects.addAll(newObjects);
    return objects;
  }

  /** Returns {@code objects} without the blocks that a later one of them supersedes. */
  public static List<CheckpointObject> removeSupersededBlocks(List<CheckpointObject> objects) {
    Map<String, BitSet> supersededByStage = new HashMap<>();
    List<CheckpointObject> result = new ArrayList<>();
    for (CheckpointObject object : objects.reversed()) {
      CheckpointObject remaining = removeBlocks(object, supersededByStage);
      if (remaining.getStagesCount() + remaining.getOutputsCount() > 0) {
        result.add(remaining);
      }
      addKeyGroups(object, StageBlocks::getSelfContained, supersededByStage);
    }
    return result.reversed();
  }

  /** Output is listed only in the manifest of the checkpoint that wrote it. */
  public static CheckpointObject removeOutput(CheckpointObject object) {
    return object.getOutputsCount() == 0 ? object : object.toBuilder().clearOutputs().build();
  }

  private static CheckpointObject retainStages(CheckpointObject object, Set<String> stages) {
    List<StageBlocks> retained =
        object.getStagesList().stream()
            .filter(blocks -> stages.contains(blocks.getStage()))
            .toList();
    return retained.size() == object.getStagesCount()
        ? object
        : object.toBuilder().clearStages().addAllStages(retained).build();
  }

  private static void addKeyGroups(
      CheckpointObject object,
      Function<StageBlocks, KeyGroupSet> selector,
      Map<String, BitSet> keyGroupsByStage) {
    for (StageBlocks blocks : object.getStagesList()) {
      for (KeyGroupRange range : KeyGroupSets.listRanges(selector.apply(blocks))) {
        keyGroupsByStage
            .computeIfAbsent(blocks.getStage(), _ -> new BitSet())
            .set(range.start(), range.end());
      }
    }
  }

  private static CheckpointObject removeBlocks(
      CheckpointObject object, Map<String, BitSet> removedByStage) {
    if (removedByStage.isEmpty()) {
      return object;
    }
    CheckpointObject.Builder remaining = object.toBuilder().clearStages();
    for (StageBlocks blocks : object.getStagesList()) {
      BitSet needed = KeyGroupSets.decode(blocks.getKeyGroups());
      needed.andNot(removedByStage.getOrDefault(blocks.getStage(), new BitSet()));
      if (!needed.isEmpty()) {
        BitSet selfContained = KeyGroupSets.decode(blocks.getSelfContained());
        selfContained.and(needed);
        remaining.addStages(
            blocks.toBuilder()
                .setKeyGroups(KeyGroupSets.encode(needed))
                .setSelfContained(KeyGroupSets.encode(selfContained)));
      }
    }
    return remaining.build();
  }
}
