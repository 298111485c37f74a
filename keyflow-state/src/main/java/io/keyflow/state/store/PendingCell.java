package io.keyflow.state.store;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codec;
import io.keyflow.state.memory.Memory;
import io.keyflow.state.table.Cell;
import io.keyflow.state.table.CellChange;

/**
 * The uncommitted writes of one transaction to a value or a list. Each write updates the cell's
 * change, whose added elements are always the end of the buffer. A key without an entry has the
 * null address, which reads as empty cells.
 */
final class PendingCell {
  /** Replaced and dropped elements are removed from the buffer once they take this much. */
  private static final int MAX_DEAD_BYTES = 1 << 20;

  private static final int MIN_APPENDS_PER_READ = 16;

  private final Cell cell;
  private final int version;
  private final CellChange change;
  private final ByteWriter added;
  private final Runnable accessCheck;
  private final ByteReader addedReader = new ByteReader();
  private long appendCount;
  private long readCount;

  PendingCell(CellChange change, int version, int maxBufferBytes, Runnable accessCheck) {
    this.accessCheck = accessCheck;
    this.added = new ByteWriter(256, maxBufferBytes);
    this.cell = change.getCell();
    this.change = change;
    this.version = version;
  }

  void clearElements() {
    added.reset();
    change.setEmpty();
  }

  <T> void addElement(long entry, Codec<T> codec, T value) {
    int start = beginElement();
    Elements.encodeElement(added, codec, value, version);
    // If the call was abandoned inside the codec, another thread may have freed the entry.
    accessCheck.run();
    endElement(entry, start);
  }

  void addEncodedElement(long entry, byte[] array, int offset, int length) {
    int start = beginElement();
    Elements.writeElement(added, array, offset, length, version);
    endElement(entry, start);
  }

  void countRead() {
    readCount++;
  }

  /** Returns whether transactions have read this list much less often than appended to it. */
  boolean isRarelyRead() {
    return readCount * MIN_APPENDS_PER_READ <= appendCount;
  }

  /** Returns the most elements that the list's prefix can have after the commit. */
  int getMaxPrefixCount(long entry) {
    boolean dropsFromTail = change.isPresent() && change.getKeptCount() < cell.getCount(entry);
    return dropsFromTail ? 0 : cell.getMaxCount() - getResultCount(entry);
  }

  int getResultCount(long entry) {
    return change.isPresent() ? change.getResultCount() : cell.getCount(entry);
  }

  /** Points {@code result} at the elements that the cell would have after the commit. */
  ByteReader readResult(long entry, ByteWriter scratch, ByteReader result) {
    int storedLength = cell.getLength(entry);
    scratch.reset();
    if (!cell.isList() && !change.isPresent()) {
      byte[] value = scratch.ensureWritable(storedLength);
      Memory.getBytes(cell.getDataAddress(entry), value, 0, storedLength);
      return result.wrap(value, 0, storedLength);
    }
    countRead();
    int keptLength = change.isPresent() ? change.getKeptLength() : storedLength;
    int addedLength = change.isPresent() ? change.getAddedLength() : 0;
    byte[] array = scratch.ensureWritable(keptLength + addedLength);
    cell.copyTo(entry, storedLength - keptLength, keptLength, array, 0);
    if (addedLength > 0) {
      System.arraycopy(
          added.getArray(), added.getPosition() - addedLength, array, keptLength, addedLength);
    }
    return result.wrap(array, 0, keptLength + addedLength);
  }

  private int beginElement() {
    if (!change.isPresent()) {
      added.reset();
    } else if (added.getPosition() > MAX_DEAD_BYTES + 2L * change.getAddedLength()) {
      removeDeadBytes();
    }
    return added.getPosition();
  }

  private void removeDeadBytes() {
    int length = change.getAddedLength();
    System.arraycopy(added.getArray(), added.getPosition() - length, added.getArray(), 0, length);
    added.setPosition(length);
    change.setAddedElements(change.getAddedCount(), added.getArray(), 0, length);
  }

  private void endElement(long entry, int start) {
    if (cell.isList()) {
      appendToList(entry, start);
    } else {
      change.setKeptElements(false, 0, 0);
      change.setAddedElements(1, added.getArray(), start, added.getPosition() - start);
    }
  }

  private void appendToList(long entry, int elementStart) {
    appendCount++;
    boolean isChanged = change.isPresent();
    int storedLength = cell.getLength(entry);
    int keptCount = isChanged ? change.getKeptCount() : cell.getCount(entry);
    int keptLength = isChanged ? change.getKeptLength() : storedLength;
    int addedCount = isChanged ? change.getAddedCount() : 0;
    int addedStart = isChanged ? elementStart - change.getAddedLength() : elementStart;
    if (keptCount + addedCount == cell.getMaxCount()) {
      if (keptCount > 0) {
        keptCount--;
        keptLength = storedLength - cell.skipElement(entry, storedLength - keptLength);
      } else {
        addedCount--;
        addedReader.wrap(added.getArray(), addedStart, elementStart - addedStart);
        addedReader.skipBytes(addedReader.readVarInt());
        addedStart = addedReader.getPosition();
      }
    }
    change.setKeptElements(false, keptCount, keptLength);
    change.setAddedElements(
        addedCount + 1, added.getArray(), addedStart, added.getPosition() - addedStart);
  }
}
