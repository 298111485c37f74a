package io.keyflow.worker.backup;

import static java.util.Objects.requireNonNull;

import io.keyflow.protocol.backup.BlocksHeader;
import io.keyflow.routing.KeyGroups;
import io.keyflow.state.CopyLoader;
import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.worker.segment.HeldSegments;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Detached key groups by stage. Each list of sets that a method takes is indexed by stage.
 *
 * <p>Thread ownership: the transfer thread.
 */
final class KeyGroupCopies {
  /** One step of a round takes 1 to 4 ms, in proportion to the number of copies. */
  private static final long MAINTENANCE_BYTES_PER_COPY = 8 << 10;

  private static final long MIN_MAINTENANCE_BYTES = 2 << 20;
  private static final long MAX_MAINTENANCE_BYTES = 8 << 20;

  private static final int MAX_MAINTAINED_COPY_COUNT = 128;

  private static final class Stage {
    final CopyLoader loader;
    final BitSet keyGroups = new BitSet();
    private final @Nullable DetachedKeyGroup[] copies = new DetachedKeyGroup[KeyGroups.COUNT];
    private int nextCompactedKeyGroup;
    private int nextRelocatedKeyGroup;

    Stage(CopyLoader loader) {
      this.loader = loader;
    }

    DetachedKeyGroup getCopy(int keyGroup) {
      return requireNonNull(copies[keyGroup]);
    }

    /** Replaces an equal copy, which two sessions of one owner can both hold. */
    void addCopy(DetachedKeyGroup copy) {
      if (keyGroups.get(copy.getKeyGroup())) {
        getCopy(copy.getKeyGroup()).close();
      }
      keyGroups.set(copy.getKeyGroup());
      copies[copy.getKeyGroup()] = copy;
    }

    List<DetachedKeyGroup> takeCopies(BitSet selected) {
      var taken = (BitSet) selected.clone();
      taken.and(keyGroups);
      keyGroups.andNot(taken);
      List<DetachedKeyGroup> result = taken.stream().mapToObj(this::getCopy).toList();
      taken.stream().forEach(keyGroup -> copies[keyGroup] = null);
      return result;
    }

    void maintainCopies() {
      nextCompactedKeyGroup = continueRound(nextCompactedKeyGroup, loader::compactCopy);
      nextRelocatedKeyGroup = continueRound(nextRelocatedKeyGroup, loader::relocateCopy);
    }

    /** Runs {@code step} on the copies within a budget, and returns the next key group. */
    private int continueRound(int firstKeyGroup, ToLongFunction<DetachedKeyGroup> step) {
      int keyGroup = keyGroups.nextSetBit(firstKeyGroup);
      long budgetBytes =
          Math.clamp(
              keyGroups.cardinality() * MAINTENANCE_BYTES_PER_COPY,
              MIN_MAINTENANCE_BYTES,
              MAX_MAINTENANCE_BYTES);
      long costBytes = 0;
      for (int count = 0;
          keyGroup >= 0 && count < MAX_MAINTAINED_COPY_COUNT && costBytes < budgetBytes; ) {
        long stepBytes = step.applyAsLong(getCopy(keyGroup));
        costBytes += stepBytes;
        if (stepBytes == 0) {
          keyGroup = keyGroups.nextSetBit(keyGroup + 1);
          count++;
        }
      }
      return Math.max(0, keyGroup);
    }
  }

  private final List<Stage> stages;

  KeyGroupCopies(List<CopyLoader> loaders) {
    stages = loaders.stream().map(Stage::new).toList();
  }

  /** See {@link CopyLoader#applyBlocks}. */
  void applyBlocks(BlocksHeader header, InputStream blocks) {
    Stage stage = stages.get(header.getStageIndex());
    var sizesBytes = new int[header.getKeyGroupsCount()];
    var copies = new ArrayList<DetachedKeyGroup>(sizesBytes.length);
    for (int index = 0; index < sizesBytes.length; index++) {
      sizesBytes[index] = header.getSizesBytes(index);
      int keyGroup = header.getKeyGroups(index);
      if (!stage.keyGroups.get(keyGroup)) {
        stage.addCopy(stage.loader.createCopy(keyGroup));
      }
      copies.add(stage.getCopy(keyGroup));
    }
    stage.loader.applyBlocks(header.getCheckpointId(), copies, blocks, sizesBytes);
  }

  /** Does a bounded step of compaction and relocation. */
  void maintainCopies() {
    stages.forEach(Stage::maintainCopies);
  }

  /** Returns the number of copies, summed over the stages. */
  int countCopies() {
    return stages.stream().mapToInt(stage -> stage.keyGroups.cardinality()).sum();
  }

  /** Returns {@code keyGroups} once for each stage. */
  List<BitSet> repeatForStages(BitSet keyGroups) {
    return Collections.nCopies(stages.size(), keyGroups);
  }

  long computeSizeBytes() {
    return stages.stream()
        .flatMap(stage -> stage.keyGroups.stream().mapToObj(stage::getCopy))
        .mapToLong(DetachedKeyGroup::getSizeBytes)
        .sum();
  }

  void collectSegments(HeldSegments segments) {
    var complete = new BitSet();
    stages.forEach(stage -> complete.or(stage.keyGroups));
    for (Stage stage : stages) {
      complete.and(stage.keyGroups);
      stage.keyGroups.stream()
          .forEach(keyGroup -> segments.segments().addAll(stage.getCopy(keyGroup).listSegments()));
    }
    segments.keyGroups().or(complete);
  }

  boolean containsAll(List<BitSet> keyGroups) {
    for (int index = 0; index < stages.size(); index++) {
      if (!subtractKeyGroups(keyGroups.get(index), stages.get(index).keyGroups).isEmpty()) {
        return false;
      }
    }
    return true;
  }

  /** Removes and returns those of {@code keyGroups} that are present. */
  List<List<DetachedKeyGroup>> takeCopies(List<BitSet> keyGroups) {
    List<List<DetachedKeyGroup>> taken = new ArrayList<>();
    for (int index = 0; index < stages.size(); index++) {
      taken.add(stages.get(index).takeCopies(keyGroups.get(index)));
    }
    return taken;
  }

  void addCopies(List<List<DetachedKeyGroup>> copies) {
    for (int index = 0; index < stages.size(); index++) {
      copies.get(index).forEach(stages.get(index)::addCopy);
    }
  }

  void moveCopies(List<BitSet> keyGroups, KeyGroupCopies destination) {
    for (int index = 0; index < stages.size(); index++) {
      stages
          .get(index)
          .takeCopies(keyGroups.get(index))
          .forEach(destination.stages.get(index)::addCopy);
    }
  }

  /**
   * Gives a stage that the restored checkpoint lacks an empty copy of each of {@code keyGroups}.
   */
  void addEmptyCopies(int stageIndex, BitSet keyGroups) {
    Stage stage = stages.get(stageIndex);
    keyGroups.stream().forEach(keyGroup -> stage.addCopy(stage.loader.createCopy(keyGroup)));
  }

  /**
   * Returns the copies of the stages that {@code next} continues, by its stage indexes, and frees
   * the rest. This instance must have the stages of {@code present}, and is left empty.
   */
  KeyGroupCopies moveToJob(BackupStages present, BackupStages next) {
    var moved = new KeyGroupCopies(next.listLoaders());
    for (int index = 0; index < stages.size(); index++) {
      int nextIndex = next.findStageIndex(present.stages().get(index));
      if (nextIndex >= 0) {
        Stage stage = stages.get(index);
        stage.takeCopies(stage.keyGroups).forEach(moved.stages.get(nextIndex)::addCopy);
      }
    }
    close();
    return moved;
  }

  /** Frees the copies of all other key groups. */
  void retainCopies(List<BitSet> keyGroups) {
    for (int index = 0; index < stages.size(); index++) {
      Stage stage = stages.get(index);
      stage
          .takeCopies(subtractKeyGroups(stage.keyGroups, keyGroups.get(index)))
          .forEach(DetachedKeyGroup::close);
    }
  }

  /** Frees all copies. The instance stays usable. */
  void close() {
    stages.forEach(stage -> stage.takeCopies(stage.keyGroups).forEach(DetachedKeyGroup::close));
  }

  private static BitSet subtractKeyGroups(BitSet keyGroups, BitSet removed) {
    var difference = (BitSet) keyGroups.clone();
    difference.andNot(removed);
    return difference;
  }
}
