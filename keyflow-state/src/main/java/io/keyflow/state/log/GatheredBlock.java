package io.keyflow.state.log;

import io.keyflow.state.SnapshotBlock;
import java.util.List;
import java.util.Objects;

/**
 * A block that consists of one key group's records in a sequence of runs. The thread that reads the
 * block gathers them. Immutable.
 */
final class GatheredBlock implements SnapshotBlock {
  private final BlockHeader header;
  private final List<BlockRun> earlierRuns;
  private final BlockRun lastRun;
  private final int sizeBytes;

  /** {@code recordBytes} is the size of the key group's records in all runs. */
  GatheredBlock(
      BlockHeader header, List<BlockRun> earlierRuns, BlockRun lastRun, long recordBytes) {
    this.header = header;
    this.earlierRuns = earlierRuns;
    this.lastRun = lastRun;
    this.sizeBytes = Math.toIntExact(header.getSizeBytes() + recordBytes);
  }

  @Override
  public int getKeyGroup() {
    return header.keyGroup();
  }

  @Override
  public boolean isSelfContained() {
    return header.isSelfContained();
  }

  @Override
  public int getSizeBytes() {
    return sizeBytes;
  }

  @Override
  public void copyTo(int blockOffset, byte[] destination, int destinationOffset, int length) {
    Objects.checkFromToIndex(blockOffset, blockOffset + length, sizeBytes);
    int end = blockOffset + length;
    int sliceStart = header.getSizeBytes();
    if (blockOffset == 0 && length >= sliceStart) {
      header.writeTo(destination, destinationOffset);
    } else if (blockOffset < sliceStart) {
      System.arraycopy(
          header.toByteArray(),
          blockOffset,
          destination,
          destinationOffset,
          Math.min(end, sliceStart) - blockOffset);
    }
    for (int runIndex = 0; sliceStart < end; runIndex++) {
      BlockRun run = runIndex < earlierRuns.size() ? earlierRuns.get(runIndex) : lastRun;
      int sliceIndex = run.findSlice(header.keyGroup());
      int sliceEnd = sliceStart + (sliceIndex < 0 ? 0 : (int) run.getSliceBytes(sliceIndex));
      int from = Math.max(blockOffset, sliceStart);
      int to = Math.min(end, sliceEnd);
      if (from < to) {
        run.copyTo(
            sliceIndex,
            from - sliceStart,
            destination,
            destinationOffset + from - blockOffset,
            to - from);
      }
      sliceStart = sliceEnd;
    }
  }
}
