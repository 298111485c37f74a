package io.keyflow.worker.upload;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.state.SnapshotBlock;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BlockOrderTest {
  private record Block(int getKeyGroup, boolean isSelfContained) implements SnapshotBlock {
    @Override
    public int getSizeBytes() {
      return 0;
    }

    @Override
    public void copyTo(int blockOffset, byte[] destination, int destinationOffset, int length) {}
  }

  private final BlockOrder order = new BlockOrder();

  @Test
  void placesTheKeyGroupsWithTheOldestBasesFirst() {
    sortKeyGroups(1, 6, keyGroup -> keyGroup % 3 == 1);

    assertThat(sortKeyGroups(2, 6, keyGroup -> keyGroup % 3 == 0))
        .containsExactly(2, 5, 1, 4, 0, 3);
  }

  @Test
  void keepsEachRangeOfALargeShareContiguous() {
    assertThat(sortKeyGroups(1, 1000, keyGroup -> keyGroup % 2 == 0))
        .extracting(keyGroup -> keyGroup / 128)
        .isSorted();
  }

  private List<Integer> sortKeyGroups(long checkpointId, int count, IntPredicate hasBase) {
    List<SnapshotBlock> blocks =
        IntStream.range(0, count)
            .<SnapshotBlock>mapToObj(keyGroup -> new Block(keyGroup, hasBase.test(keyGroup)))
            .toList();
    return order.sortBlocks(new CheckpointId(checkpointId), blocks).stream()
        .map(SnapshotBlock::getKeyGroup)
        .toList();
  }
}
