package io.keyflow.worker.restore;

import io.keyflow.checkpoint.BlockEntry;
import io.keyflow.checkpoint.BlockStreamConsumer;
import io.keyflow.checkpoint.CheckpointObjectReader;
import io.keyflow.protocol.id.CheckpointId;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The blocks that a {@link LoadBatch} needs from one object. Used by one thread at a time. */
final class ObjectRead {
  private final CheckpointObjectReader reader;
  private final String stage;
  private final BitSet keyGroups;
  private final List<byte[]> bufferedBlocks = new ArrayList<>();
  private List<BlockEntry> entries = List.of();
  private CheckpointId checkpointId = CheckpointId.INITIAL;

  ObjectRead(CheckpointObjectReader reader, String stage, BitSet keyGroups) {
    this.reader = reader;
    this.stage = stage;
    this.keyGroups = keyGroups;
  }

  /** Reads the index, and the blocks too if they fit in {@code maxBytes}. */
  void readAhead(long maxBytes) {
    try {
      entries = reader.findStateBlocks(stage, keyGroups);
      if (entries.stream().mapToLong(BlockEntry::rawSizeBytes).sum() <= maxBytes) {
        reader.streamBlocks(
            entries,
            (blockCheckpointId, entry, content) -> {
              checkpointId = new CheckpointId(blockCheckpointId);
              var block = new byte[entry.rawSizeBytes()];
              content.readNBytes(block, 0, block.length);
              bufferedBlocks.add(block);
            });
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Passes every block to {@code consumer}. Requires {@link #readAhead}. */
  void deliverBlocks(BlockStreamConsumer consumer) {
    try {
      for (int index = 0; index < bufferedBlocks.size(); index++) {
        consumer.acceptBlock(
            checkpointId.value(),
            entries.get(index),
            new ByteArrayInputStream(bufferedBlocks.get(index)));
      }
      reader.streamBlocks(entries.subList(bufferedBlocks.size(), entries.size()), consumer);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
