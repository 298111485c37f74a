package io.keyflow.state.store;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codec;
import io.keyflow.state.memory.Memory;
import io.keyflow.state.table.Cell;
import io.keyflow.state.table.CellChange;

/** The uncommitted writes of one transaction to a value or a list. */
final class PendingCell {
  private final Cell cell;
  private final ByteWriter added = new ByteWriter();
  private final ByteReader addedReader = new ByteReader();
  private int addedCount;
  private boolean isCleared;

  PendingCell(Cell cell) {
    this.cell = cell;
  }

  void reset() {
    added.reset();
    addedCount = 0;
    isCleared = false;
  }

  void clearElements() {
    reset();
    isCleared = true;
  }

  <T> void addElement(Codec<T> codec, T value) {
    Elements.encodeElement(added, codec, value);
    addedCount++;
  }

  void addEncodedElement(byte[] array, int offset, int length) {
    Elements.writeElement(added, array, offset, length);
    addedCount++;
  }

  int getResultCount(long entry) {
    return Math.min(getStoredCount(entry) + addedCount, cell.getMaxCount());
  }

  /** Points {@code result} at the elements that the cell would have after the commit. */
  ByteReader readResult(long entry, EntryCopier copier, ByteWriter scratch, ByteReader result) {
    scratch.reset();
    if (!isCleared) {
      copier.copyCell(cell, entry, scratch);
    }
    if (addedCount == 0) {
      return result.wrap(scratch.getArray(), 0, scratch.getPosition());
    }
    scratch.writeBytes(added.getArray(), 0, added.getPosition());
    result.wrap(scratch.getArray(), 0, scratch.getPosition());
    Elements.skipElements(result, getStoredCount(entry) + addedCount - cell.getMaxCount());
    return result;
  }

  /** Describes the writes as a change to the stored cell. */
  void fillChange(long entry, CellChange change) {
    if (addedCount == 0 && !isCleared) {
      change.clear();
      return;
    }
    int storedCount = getStoredCount(entry);
    int keptCount = Math.min(storedCount, cell.getMaxCount() - addedCount);
    if (keptCount > 0) {
      int keptLength = cell.getLength(entry) - cell.skipElements(entry, storedCount - keptCount);
      change.setKeptElements(false, keptCount, keptLength);
    } else {
      change.setKeptElements(false, 0, 0);
    }
    int start = 0;
    if (keptCount < 0) {
      Elements.skipElements(addedReader.wrap(added.getArray(), 0, added.getPosition()), -keptCount);
      start = addedReader.getPosition();
    }
    change.setAddedElements(
        Math.min(addedCount, cell.getMaxCount()),
        added.getArray(),
        start,
        added.getPosition() - start);
  }

  private int getStoredCount(long entry) {
    return isCleared || entry == Memory.NULL ? 0 : cell.getCount(entry);
  }
}
