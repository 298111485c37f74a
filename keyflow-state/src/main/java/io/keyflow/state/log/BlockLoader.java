package io.keyflow.state.log;

import io.keyflow.api.codec.DecodeException;
import io.keyflow.state.CorruptBlockException;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.Prefetcher;
import io.keyflow.state.table.TableSchema;
import java.io.InputStream;
import java.util.Arrays;

/**
 * Applies snapshot blocks to key groups that no reader can see. Records are applied in prefetched
 * batches, which span blocks: a backup's deltas have only a few records each.
 *
 * <p>Thread ownership: one thread at a time. An instance that has thrown must not be used again.
 */
public final class BlockLoader {

  private final Prefetcher prefetcher;
  private final RecordInput input = new RecordInput();
  private final TableSchema schema;
  private final ChangeRecord[] records = new ChangeRecord[Prefetcher.BATCH_SIZE];
  private final KeyGroup[] recordGroups = new KeyGroup[Prefetcher.BATCH_SIZE];

  private int recordCount;
  private long checkpointId;

  public BlockLoader(TableSchema schema) {
    this.schema = schema;
    prefetcher = new Prefetcher(schema);
    Arrays.setAll(records, _ -> new ChangeRecord(schema));
  }

  /**
   * Applies one block of one checkpoint to each of {@code groups}, which must be distinct.
   *
   * @param blocks has the blocks in the order of {@code groups} and {@code sizesBytes}
   * @return whether the last block is self-contained
   * @throws CorruptBlockException if a block is malformed or does not fit its key group
   */
  public boolean applyBlocks(
      long blockCheckpointId, KeyGroup[] groups, InputStream blocks, int[] sizesBytes) {
    checkpointId = blockCheckpointId;
    long totalBytes = 0;
    for (int sizeBytes : sizesBytes) {
      totalBytes += sizeBytes;
    }
    var entryCounts = new int[groups.length];
    boolean isSelfContained = false;
    try (input) {
      input.openStream(blocks, totalBytes);
      for (int index = 0; index < groups.length; index++) {
        if (index % Prefetcher.BATCH_SIZE == 0) {
          prefetcher.prefetchKeyGroups(
              groups, index, Math.min(groups.length, index + Prefetcher.BATCH_SIZE));
        }
        BlockHeader header = readBlock(groups[index], sizesBytes[index]);
        entryCounts[index] = header.entryCount();
        isSelfContained = header.isSelfContained();
      }
      applyRecords(true);
    }
    for (int index = 0; index < groups.length; index++) {
      checkEntryCount(groups[index], entryCounts[index]);
    }
    return isSelfContained;
  }

  /** The last records of a delta may remain in the batch. */
  private BlockHeader readBlock(KeyGroup group, int sizeBytes) {
    try {
      input.startBlock(sizeBytes);
      if (input.isRefillDue()) {
        refillInput(true);
      }
      BlockHeader header = BlockHeader.readFrom(input.getReader());
      if (header.keyGroup() != group.getId()) {
        throw new DecodeException("The block belongs to key group " + header.keyGroup());
      }
      if (header.isSelfContained()) {
        applyRecords(true);
        group.clear();
        group.setExpectedBytes(sizeBytes);
      }
      // A delta lists entries in hash order, which would form one long cluster in a smaller index.
      group.reserveEntries(Math.clamp(header.entryCount() - group.getEntryCount(), 0, sizeBytes));
      readRecords(group, !header.isSelfContained());
      if (header.isSelfContained()) {
        applyRecords(false);
        group.setExpectedBytes(0);
      }
      return header;
    } catch (DecodeException | IllegalStateException e) {
      throw createFailure(group, e);
    }
  }

  private void checkEntryCount(KeyGroup group, int expectedCount) {
    if (group.getEntryCount() != expectedCount) {
      throw createFailure(
          group,
          new DecodeException(
              "The result has %d entries, expected %d"
                  .formatted(group.getEntryCount(), expectedCount)));
    }
  }

  private void readRecords(KeyGroup group, boolean isDelta) {
    while (input.hasRemaining()) {
      if (input.isRefillDue()) {
        refillInput(isDelta);
      }
      int index = recordCount;
      records[index].readFrom(input, false);
      if (records[index].isVersionFloor()) {
        records[index].applyTo(group, 0);
        continue;
      }
      recordGroups[recordCount++] = group;
      if (input.isInOverflowArray()) {
        // Neither the batch nor an idle loader may accumulate such arrays.
        applyRecords(isDelta);
        records[index] = new ChangeRecord(schema);
      } else if (recordCount == records.length) {
        applyRecords(isDelta);
      }
    }
  }

  private void refillInput(boolean isDelta) {
    applyRecords(isDelta);
    input.refillBuffer();
  }

  private void applyRecords(boolean isDelta) {
    if (isDelta) {
      for (int index = 0; index < recordCount; index++) {
        prefetcher.addKey(recordGroups[index], records[index].getKeyHash());
      }
      prefetcher.prefetchKeys();
    }
    for (int index = 0; index < recordCount; index++) {
      try {
        records[index].applyTo(recordGroups[index], isDelta ? prefetcher.getProbeHint(index) : 0);
      } catch (DecodeException | IllegalStateException e) {
        throw createFailure(recordGroups[index], e);
      }
    }
    recordCount = 0;
  }

  private CorruptBlockException createFailure(KeyGroup group, RuntimeException cause) {
    return new CorruptBlockException(
        "Cannot restore key group %d from checkpoint %d: %s"
            .formatted(group.getId(), checkpointId, cause.getMessage()),
        cause);
  }
}
