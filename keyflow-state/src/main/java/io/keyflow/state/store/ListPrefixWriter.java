package io.keyflow.state.store;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.state.log.ChangeTracker;
import io.keyflow.state.memory.Memory;
import io.keyflow.state.table.CellChange;
import io.keyflow.state.table.Entry;
import io.keyflow.state.table.EntryChange;
import io.keyflow.state.table.EntryKey;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.Stub;
import io.keyflow.state.table.TableSchema;
import java.util.List;

/**
 * Makes the logged changes to the entries of a {@link ListPrefix}.
 *
 * <p>Thread ownership: the store's writer, inside a write section of the key group.
 */
final class ListPrefixWriter {
  private static final byte[] NO_BYTES = {};

  private final TableSchema schema;
  private final ChangeTracker tracker;
  private final ListPrefix prefix;
  private final EntryChange change;

  ListPrefixWriter(TableSchema schema, ChangeTracker tracker) {
    this.schema = schema;
    this.tracker = tracker;
    prefix = new ListPrefix(schema);
    change = new EntryChange(schema);
  }

  /**
   * Appends chunks to a prefix, or creates it.
   *
   * @param chunks their start indexes are relative to the end of the prefix
   * @param stubs has one for each chunk
   * @param droppedCount the leading elements that the list has already dropped; only a new prefix
   *     can have any, and fewer than its first chunk has
   */
  void appendChunks(
      KeyGroup group,
      EntryKey rootKey,
      int slot,
      List<ListChunk> chunks,
      List<Stub> stubs,
      int droppedCount) {
    boolean exists = prefix.locatePrefix(group, rootKey, slot);
    long baseIndex = exists ? prefix.getEndIndex() : 0;
    var descriptions = new ByteWriter();
    for (int index = 0; index < chunks.size(); index++) {
      ListChunk chunk = chunks.get(index);
      new ListChunk(
              chunk.id(), baseIndex + chunk.startIndex(), chunk.elementCount(), chunk.sizeBytes())
          .writeTo(descriptions);
      selectKey(prefix.selectChunk(chunk.id()));
      tracker.createStub(group, change, stubs.get(index));
    }
    CellChange cell =
        beginDirectoryChange(
            slot,
            exists ? prefix.getFirstIndex() : chunks.getFirst().startIndex() + droppedCount,
            exists ? prefix.getChunkCount() : 0);
    cell.setAddedElements(chunks.size(), descriptions.getArray(), 0, descriptions.getPosition());
    tracker.updateEntry(group, group.widenEntry(prefix.getDirectoryEntry()), change);
  }

  /** Drops the oldest elements of a prefix, if it exists, until at most {@code maxCount} remain. */
  void trimPrefix(KeyGroup group, EntryKey rootKey, int slot, int maxCount) {
    if (!prefix.locatePrefix(group, rootKey, slot) || prefix.getElementCount() <= maxCount) {
      return;
    }
    long firstIndex = prefix.getEndIndex() - maxCount;
    int chunkCount = prefix.getChunkCount();
    int deletedCount = 0;
    for (; deletedCount < chunkCount; deletedCount++) {
      ListChunk chunk = prefix.getChunk(deletedCount);
      if (chunk.getEndIndex() > firstIndex) {
        break;
      }
      selectKey(prefix.selectChunk(chunk.id()));
      long stubEntry = group.findEntry(change.getKey());
      if (stubEntry != Memory.NULL) { // A compaction removes the chunks of a dropped state.
        tracker.deleteEntry(group, stubEntry, change);
      }
    }
    long directoryEntry = group.widenEntry(prefix.getDirectoryEntry());
    beginDirectoryChange(slot, firstIndex, chunkCount - deletedCount)
        .setAddedElements(0, NO_BYTES, 0, 0);
    if (maxCount == 0) {
      tracker.deleteEntry(group, directoryEntry, change);
      return;
    }
    if (deletedCount == 0) {
      change.clearCells();
    }
    tracker.updateEntry(group, directoryEntry, change);
  }

  private CellChange beginDirectoryChange(int slot, long firstIndex, int keptChunkCount) {
    selectKey(prefix.getDirectoryKey());
    change.setVersionAndTimestamp(firstIndex, ListPrefix.TIMESTAMP);
    CellChange cell = change.getCells()[schema.getFieldIndex(slot)];
    cell.setKeptElements(false, keptChunkCount, keptChunkCount * ListChunk.ELEMENT_BYTES);
    return cell;
  }

  private void selectKey(EntryKey key) {
    change.clearCells();
    change
        .getKey()
        .wrapHashedBytes(
            Entry.ROOT, key.getArray(), key.getOffset(), key.getLength(), key.getHash());
  }
}
