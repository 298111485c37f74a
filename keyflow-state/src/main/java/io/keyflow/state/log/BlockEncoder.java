package io.keyflow.state.log;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.state.memory.SharedBytes;
import io.keyflow.state.table.Cell;
import io.keyflow.state.table.Entry;
import io.keyflow.state.table.EntryShape;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.Prefetcher;
import io.keyflow.state.table.TableSchema;
import java.util.List;

/**
 * Encodes the records of a key group's block and marks the key group clean.
 *
 * <p>Thread ownership: the store's writer. Readers ignore the dirty marks, so it needs no lock.
 */
final class BlockEncoder {
  private final TableSchema schema;
  private final Prefetcher prefetcher;
  private final SegmentBuffer buffer = new SegmentBuffer();
  private final long[] batch = new long[Prefetcher.BATCH_SIZE];
  private int batchSize;

  BlockEncoder(TableSchema schema) {
    this.schema = schema;
    this.prefetcher = new Prefetcher(schema);
  }

  List<SharedBytes> encodeAllEntries(KeyGroup group) {
    RecordWriter.writeVersionFloor(buffer.getOutput(), group);
    group.forEachEntry(entry -> encodeEntry(entry, true));
    group.resetDirtyIndex();
    return buffer.takeSegments();
  }

  List<SharedBytes> encodeDirtyEntries(KeyGroup group) {
    RecordWriter.writeVersionFloor(buffer.getOutput(), group);
    group.drainDirtyEntries(this::addToBatch);
    encodeBatch();
    return buffer.takeSegments();
  }

  private void addToBatch(long entry) {
    batch[batchSize++] = entry;
    if (batchSize == batch.length) {
      encodeBatch();
    }
  }

  private void encodeBatch() {
    prefetcher.prefetchChanges(batch, batchSize);
    for (int index = 0; index < batchSize; index++) {
      encodeEntry(batch[index], false);
    }
    batchSize = 0;
  }

  private void encodeEntry(long entry, boolean isSelfContained) {
    ByteWriter output = buffer.getOutput();
    EntryShape shape = schema.getShape(Entry.getKind(entry));
    RecordWriter.beginUpdate(output, schema, entry);
    for (Cell cell : shape.getCells()) {
      int length = cell.getLength(entry);
      if (isSelfContained ? length > 0 : cell.isDirty(entry)) {
        int keptCount = isSelfContained ? 0 : cell.getBaseCount(entry);
        int keptLength = isSelfContained ? 0 : cell.getBaseLength(entry);
        int addedCount = cell.getCount(entry) - keptCount;
        RecordWriter.writeCell(
            output,
            cell,
            entry,
            keptCount,
            keptLength,
            addedCount,
            keptLength,
            length - keptLength);
      }
    }
    RecordWriter.endUpdate(output);
    buffer.endRecord();
    if (Entry.isDirty(entry)) {
      shape.markClean(entry);
    }
  }
}
