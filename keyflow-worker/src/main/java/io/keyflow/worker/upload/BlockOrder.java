package io.keyflow.worker.upload;

import io.keyflow.checkpoint.CheckpointObjectWriter;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.state.SnapshotBlock;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Orders a stage's blocks in an object by the age of their key group's base, oldest first. That is
 * about the order in which later bases supersede them. So the blocks that a restore still needs are
 * adjacent, and it reads few others. The order affects only speed.
 *
 * <p>Thread ownership: one upload at a time.
 */
final class BlockOrder {
  private final Map<Integer, Long> baseIdsByKeyGroup = new HashMap<>();

  List<SnapshotBlock> sortBlocks(CheckpointId checkpointId, List<SnapshotBlock> blocks) {
    blocks.stream()
        .filter(SnapshotBlock::isSelfContained)
        .forEach(block -> baseIdsByKeyGroup.put(block.getKeyGroup(), checkpointId.value()));
    // A large share is restored in several ranges, each of which must stay contiguous.
    int rangeSize =
        blocks.size() > 2 * CheckpointObjectWriter.KEY_GROUPS_PER_RANGE
            ? CheckpointObjectWriter.KEY_GROUPS_PER_RANGE
            : Integer.MAX_VALUE;
    return blocks.stream()
        .sorted(
            Comparator.<SnapshotBlock>comparingInt(block -> block.getKeyGroup() / rangeSize)
                .thenComparingLong(block -> baseIdsByKeyGroup.getOrDefault(block.getKeyGroup(), 0L))
                .thenComparingInt(SnapshotBlock::getKeyGroup))
        .toList();
  }
}
