package io.keyflow.state.store;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.keyflow.state.CopyLoader;
import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.state.store.TestStore.Block;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The changes that a backup of all key groups has been sent. */
final class BackupLog {
  private final List<Block> blocks = new ArrayList<>();

  /** The barriers whose changes were not requested. */
  private final TreeSet<Long> gapCheckpointIds = new TreeSet<>(List.of(0L));

  void addBlocks(List<Block> changes) {
    blocks.addAll(changes);
  }

  void addGap(long checkpointId) {
    gapCheckpointIds.add(checkpointId);
  }

  IntStream listSeededKeyGroups(long checkpointId) {
    long gapId = gapCheckpointIds.headSet(checkpointId, true).last();
    return blocks.stream()
        .filter(block -> block.isSelfContained() && block.checkpointId() > gapId)
        .mapToInt(Block::keyGroup)
        .distinct();
  }

  void discardAfter(long checkpointId) {
    blocks.removeIf(block -> block.checkpointId() > checkpointId);
    gapCheckpointIds.removeIf(id -> id > checkpointId);
  }

  /**
   * Returns the copies of the key groups that are seeded at a checkpoint. The caller must adopt or
   * close them.
   */
  Map<Integer, DetachedKeyGroup> loadCopies(CopyLoader loader, long checkpointId) {
    long gapId = gapCheckpointIds.headSet(checkpointId, true).last();

    var copies = new HashMap<Integer, DetachedKeyGroup>();
    blocks.stream()
        .filter(block -> block.checkpointId() > gapId && block.checkpointId() <= checkpointId)
        .collect(groupingBy(Block::checkpointId, TreeMap::new, toList()))
        .forEach((id, barrierBlocks) -> applyBlocks(loader, id, barrierBlocks, copies));
    return copies;
  }

  private static void applyBlocks(
      CopyLoader loader,
      long checkpointId,
      List<Block> blocks,
      Map<Integer, DetachedKeyGroup> copies) {
    var bytes = new ByteArrayOutputStream();
    IntStream.Builder sizes = IntStream.builder();
    var targets = new ArrayList<DetachedKeyGroup>();
    // A holder that has a copy takes the delta, or the seed if its owner has given up that copy.
    Set<Integer> seeds =
        blocks.stream()
            .filter(Block::isSelfContained)
            .map(Block::keyGroup)
            .filter(keyGroup -> !copies.containsKey(keyGroup) || checkpointId % 2 == 0)
            .collect(Collectors.toSet());
    for (Block block : blocks) {
      if (seeds.contains(block.keyGroup())
          ? block.isSelfContained()
          : !block.isSelfContained() && copies.containsKey(block.keyGroup())) {
        targets.add(copies.computeIfAbsent(block.keyGroup(), loader::createCopy));
        bytes.writeBytes(block.bytes());
        sizes.add(block.bytes().length);
      }
    }
    loader.applyBlocks(
        checkpointId,
        targets,
        new ByteArrayInputStream(bytes.toByteArray()),
        sizes.build().toArray());
    targets.forEach(loader::compactCopy);
    targets.forEach(loader::relocateCopy);
  }
}
