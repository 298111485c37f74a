package io.keyflow.state.log;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.DecodeException;
import io.keyflow.state.CorruptBlockException;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.Prefetcher;
import io.keyflow.state.table.TableSchema;
import java.util.Arrays;

/**
 * Applies snapshot blocks to key groups that no reader can see.
 *
 * <p>Thread ownership: one thread at a time.
 */
public final class BlockLoader {
  private final Prefetcher prefetcher;
  private final ChangeRecord[] batch = new ChangeRecord[Prefetcher.BATCH_SIZE];

  public BlockLoader(TableSchema schema) {
    prefetcher = new Prefetcher(schema);
    Arrays.setAll(batch, _ -> new ChangeRecord(schema));
  }

  /**
   * Applies the block of {@code checkpointId}, and returns {@code chain} extended by it.
   *
   * @throws CorruptBlockException if the block is malformed or does not fit the key group
   */
  public ChainSummary loadBlock(
      KeyGroup group, ChainSummary chain, long checkpointId, ByteReader block) {
    int sizeBytes = block.getRemaining();
    try {
      BlockHeader header = BlockHeader.readFrom(block);
      if (header.keyGroup() != group.getId()) {
        throw new DecodeException("The block belongs to key group " + header.keyGroup());
      }
      if (header.isSelfContained()) {
        group.clear();
        group.setExpectedBytes(sizeBytes);
      }
      // A delta lists entries in hash order, which would form one long cluster in a smaller index.
      group.reserveEntries(Math.clamp(header.entryCount() - group.getEntryCount(), 0, sizeBytes));
      while (block.hasRemaining()) {
        applyBatch(group, block, !header.isSelfContained());
      }
      group.setExpectedBytes(0);
      if (group.getEntryCount() != header.entryCount()) {
        throw new DecodeException(
            "The result has %d entries, expected %d"
                .formatted(group.getEntryCount(), header.entryCount()));
      }
      return chain.withBlock(checkpointId, header.isSelfContained(), sizeBytes);
    } catch (DecodeException | IllegalStateException e) {
      throw new CorruptBlockException(
          "Cannot restore key group %d from checkpoint %d: %s"
              .formatted(group.getId(), checkpointId, e.getMessage()),
          e);
    }
  }

  private void applyBatch(KeyGroup group, ByteReader block, boolean isDelta) {
    int count = 0;
    while (count < batch.length && block.hasRemaining()) {
      batch[count++].readFrom(block, false);
    }
    if (isDelta) {
      for (int index = 0; index < count; index++) {
        prefetcher.addKey(group, batch[index].getKeyHash());
      }
      prefetcher.prefetchKeys();
    }
    for (int index = 0; index < count; index++) {
      batch[index].applyTo(group, isDelta ? prefetcher.getProbeHint(index) : 0);
    }
  }
}
