package io.keyflow.state.log;

import io.keyflow.state.memory.Memory;
import io.keyflow.state.table.KeyGroup;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Keeps the deltas that the backup copies of one stage have applied, until a durable checkpoint has
 * them. A promoted copy so continues its chain without a self-contained block (D2). Behind a slow
 * store, or if memory is short, the oldest are discarded (D3). Thread-safe.
 */
public final class DeltaRecorder {
  private static final long MAX_SIZE_BYTES = 128 << 20;

  private final ChangeHistory history = new ChangeHistory();
  private volatile long releasedCheckpointId = Long.MAX_VALUE;

  /** See {@link io.keyflow.state.CopyLoader#releaseDeltasUpTo}. */
  public synchronized void releaseDeltasUpTo(long checkpointId) {
    releasedCheckpointId = checkpointId;
    history.discardUpTo(checkpointId);
  }

  /**
   * Records the deltas in {@code blocks} while {@code applier} reads them.
   *
   * @param groups has the key group of each block, and {@code copies} its deltas
   */
  public void recordBlocks(
      long checkpointId,
      KeyGroup[] groups,
      CopyDeltas[] copies,
      InputStream blocks,
      int[] sizesBytes,
      Consumer<InputStream> applier) {
    boolean isMemoryShort = SpillFile.isMemoryShort();
    if (isMemoryShort) {
      discardRuns();
    }
    if (checkpointId <= releasedCheckpointId || isMemoryShort || !isAscending(groups)) {
      applier.accept(blocks);
      Arrays.stream(copies).forEach(copy -> copy.restartAt(checkpointId));
      return;
    }
    var input = new RecordingInput(blocks, groups, sizesBytes);
    try {
      applier.accept(input);
    } catch (RuntimeException e) {
      input.builder.discardRecords();
      throw e;
    }
    BlockRun run = input.builder.build(checkpointId);
    for (int index = 0; index < copies.length; index++) {
      if (input.seedIndexes.get(index)) {
        copies[index].restartAt(checkpointId);
      } else {
        copies[index].addRun(run);
      }
    }
    addRun(run);
    run.release();
  }

  private synchronized void discardRuns() {
    history.discardUpTo(Long.MAX_VALUE);
  }

  private synchronized void addRun(BlockRun run) {
    history.addRun(run);
    history.enforceLimit(MAX_SIZE_BYTES, _ -> {});
  }

  private static boolean isAscending(KeyGroup[] groups) {
    return IntStream.range(1, groups.length)
        .allMatch(index -> groups[index - 1].getId() < groups[index].getId());
  }

  /** Copies the records of each delta that passes, without its {@link BlockHeader}. */
  private static final class RecordingInput extends InputStream {
    private static final int HEADER_FIELD_COUNT = 4;
    private static final int SELF_CONTAINED_FIELD_INDEX = 2;
    private static final int MAX_COPY_BYTES = 4 << 10;

    final BlockRun.Builder builder;
    final BitSet seedIndexes = new BitSet();
    private final InputStream source;
    private final KeyGroup[] groups;
    private final int[] sizesBytes;
    private int blockIndex;
    private int blockOffset;
    private int headerFieldIndex;

    RecordingInput(InputStream source, KeyGroup[] groups, int[] sizesBytes) {
      this.source = source;
      this.groups = groups;
      this.sizesBytes = sizesBytes;
      builder = new BlockRun.Builder(groups.length);
    }

    @Override
    public int read() throws IOException {
      var bytes = new byte[1];
      return read(bytes, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      int readBytes = source.read(bytes, offset, length);
      for (int position = offset; position < offset + readBytes; ) {
        int count = Math.min(offset + readBytes - position, sizesBytes[blockIndex] - blockOffset);
        recordBlockPart(bytes, position, position + count);
        position += count;
        blockOffset += count;
        if (blockOffset == sizesBytes[blockIndex]) {
          builder.endSlice(groups[blockIndex++].getId());
          blockOffset = 0;
          headerFieldIndex = 0;
        }
      }
      return readBytes;
    }

    private void recordBlockPart(byte[] bytes, int start, int end) {
      int position = start;
      // Each field of a header ends with the first byte whose high bit is clear.
      for (; position < end && headerFieldIndex < HEADER_FIELD_COUNT; position++) {
        if (headerFieldIndex == SELF_CONTAINED_FIELD_INDEX && bytes[position] != 0) {
          seedIndexes.set(blockIndex);
        }
        headerFieldIndex += bytes[position] >= 0 ? 1 : 0;
      }
      SegmentBuffer buffer = builder.getBuffer();
      while (position < end && !seedIndexes.get(blockIndex)) {
        int count = Math.min(end - position, MAX_COPY_BYTES);
        long address = buffer.ensureWritable(count);
        Memory.putBytes(address, bytes, position, count);
        buffer.setPosition(address + count);
        buffer.endRecord();
        position += count;
      }
    }
  }
}
