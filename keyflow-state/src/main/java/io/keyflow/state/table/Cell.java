package io.keyflow.state.table;

import io.keyflow.state.StateLayout;
import io.keyflow.state.memory.Allocator;
import io.keyflow.state.memory.Memory;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Accesses one value or list state in any entry of one shape. A list is a ring of bytes in which
 * each element has a varint length prefix. A value is a list of at most one element.
 *
 * <p>The <em>base</em> of a dirty cell is what remains of its contents at the last barrier. It is a
 * prefix of the ring, so a delta is "keep the base, append the rest", and an undo is "keep the
 * base, prepend what was dropped".
 *
 * <p>Thread ownership: immutable. A position is a byte offset from the start of the oldest element.
 */
public final class Cell {
  private static final int DATA_OFFSET = 0;
  private static final int CAPACITY = 4;
  private static final int LENGTH = 8;
  private static final int VALUE_FIELD_BYTES = 12;
  private static final int HEAD = 12;
  private static final int COUNT = 16;
  private static final int BASE_LENGTH = 20;
  private static final int BASE_COUNT = 24;
  private static final int ORIGIN = 28;
  private static final int LIST_FIELD_BYTES = 32;

  /** Set in the {@code DATA_OFFSET} field. */
  private static final int DIRTY_FLAG = Integer.MIN_VALUE;

  private final int slot;
  private final int fieldOffset;
  private final boolean isList;
  private final boolean isInRoot;
  private final int maxCount;

  Cell(int slot, int fieldOffset, StateLayout.Slot state, boolean isInRoot) {
    this.slot = slot;
    this.fieldOffset = fieldOffset;
    this.isList = state.kind() == StateLayout.SlotKind.LIST;
    this.isInRoot = isInRoot;
    this.maxCount = state.maxLength();
  }

  public int getSlot() {
    return slot;
  }

  public boolean isList() {
    return isList;
  }

  public int getMaxCount() {
    return maxCount;
  }

  /** Returns false if the entry is narrow and lacks this cell. No other method may then be used. */
  public boolean existsIn(long entry) {
    return !isInRoot || fieldOffset < Entry.getFieldsEnd(entry);
  }

  /** Returns the size of the elements in bytes, with their length prefixes. */
  public int getLength(long entry) {
    return getField(entry, LENGTH);
  }

  public int getCount(long entry) {
    return isList ? getField(entry, COUNT) : Math.min(getLength(entry), 1);
  }

  /**
   * Returns what must be added to a position in a list, modulo 2^32, to get a number that stays the
   * same while older elements are dropped. It is not stored in checkpoints, and takes a new random
   * value when the list is created, replaced or rolled back. A cold list's follows from its record.
   */
  public int getOrigin(long entry) {
    return getField(entry, ORIGIN);
  }

  public void setOrigin(long entry, int origin) {
    setField(entry, ORIGIN, origin);
  }

  public boolean isDirty(long entry) {
    return (getField(entry, DATA_OFFSET) & DIRTY_FLAG) != 0;
  }

  public int getBaseLength(long entry) {
    return isList ? getField(entry, BASE_LENGTH) : 0;
  }

  public int getBaseCount(long entry) {
    return isList ? getField(entry, BASE_COUNT) : 0;
  }

  public void markDirty(long entry, int baseCount, int baseLength) {
    setField(entry, DATA_OFFSET, getField(entry, DATA_OFFSET) | DIRTY_FLAG);
    if (isList) {
      setField(entry, BASE_COUNT, baseCount);
      setField(entry, BASE_LENGTH, baseLength);
    }
  }

  void markClean(long entry) {
    setField(entry, DATA_OFFSET, getField(entry, DATA_OFFSET) & ~DIRTY_FLAG);
  }

  /** Copies {@code length} bytes from {@code position}. */
  public void copyTo(long entry, int position, int length, byte[] destination, int offset) {
    long data = getDataAddress(entry);
    int capacity = getCapacity(entry);
    int start = wrapIndex(getHead(entry), position, capacity);
    int firstLength = Math.min(length, capacity - start);
    Memory.getBytes(data + start, destination, offset, firstLength);
    if (firstLength < length) {
      Memory.getBytes(data, destination, offset + firstLength, length - firstLength);
    }
  }

  /** Copies {@code length} bytes from {@code position} to an address. */
  public void copyTo(long entry, int position, int length, long destination) {
    long data = getDataAddress(entry);
    int capacity = getCapacity(entry);
    int start = wrapIndex(getHead(entry), position, capacity);
    int firstLength = Math.min(length, capacity - start);
    Memory.copyBytes(data + start, destination, firstLength);
    if (firstLength < length) {
      Memory.copyBytes(data, destination + firstLength, length - firstLength);
    }
  }

  /** Like {@link #copyTo(long, int, int, long)}, with {@link Memory#copyBytesWithSlack}. */
  public void copyWithSlack(long entry, int position, int length, long destination) {
    int capacity = getCapacity(entry);
    int start = wrapIndex(getHead(entry), position, capacity);
    if (length <= capacity - start) {
      Memory.copyBytesWithSlack(getDataAddress(entry) + start, destination, length);
    } else {
      copyTo(entry, position, length, destination);
    }
  }

  /** Returns the position that follows the element at {@code start}. */
  public int skipElement(long entry, int start) {
    int length = getLength(entry);
    int position = start;
    int next = Memory.getByte(getAddress(entry, position++));
    int elementLength = next & 0x7F;
    for (int shift = 7; next < 0 && position < length; shift += 7) {
      next = Memory.getByte(getAddress(entry, position++));
      elementLength |= (next & 0x7F) << shift;
    }
    if (elementLength < 0 || elementLength > length - position) {
      throw new IllegalStateException(
          "The element at %d of state %d ends beyond the list's %d bytes"
              .formatted(start, slot, length));
    }
    return position + elementLength;
  }

  /** Returns the address of a value, or of the ring of a list. */
  public long getDataAddress(long entry) {
    return entry + (getField(entry, DATA_OFFSET) & ~DIRTY_FLAG);
  }

  long getAddress(long entry, int position) {
    return getDataAddress(entry) + wrapIndex(getHead(entry), position, getCapacity(entry));
  }

  int getFieldBytes() {
    return isList ? LIST_FIELD_BYTES : VALUE_FIELD_BYTES;
  }

  int getCapacity(long entry) {
    return getField(entry, CAPACITY);
  }

  /** Applies a change whose result fits the capacity. */
  void applyChange(long entry, CellChange change) {
    if (isList) {
      applyListChange(entry, change);
    } else {
      setField(entry, LENGTH, change.getAddedLength());
      change.writeAddedBytes(0, getDataAddress(entry), change.getAddedLength());
    }
  }

  /** Gives the cell its space in a new entry. */
  void setDataRange(long entry, int dataOffset, int capacity) {
    setField(entry, DATA_OFFSET, dataOffset | (getField(entry, DATA_OFFSET) & DIRTY_FLAG));
    setField(entry, CAPACITY, capacity);
  }

  /** Accounts for {@code byteCount} bytes that were inserted before the cell's data. */
  void shiftData(long entry, int byteCount) {
    setField(entry, DATA_OFFSET, getField(entry, DATA_OFFSET) + byteCount);
  }

  /** Moves the bytes of {@code source} that the change keeps to the cell of {@code target}. */
  void moveKeptBytes(long source, long target, CellChange change) {
    int sourceLength = getLength(source);
    int length = change.isPresent() ? change.getKeptLength() : sourceLength;
    int position = change.isPrepend() ? 0 : sourceLength - length;
    if (length < Allocator.MIN_HUGE_BYTES) {
      copyTo(source, position, length, getDataAddress(target));
    } else {
      long start = getAddress(source, position);
      long firstLength = Math.min(length, getDataAddress(source) + getCapacity(source) - start);
      Memory.moveBytes(start, getDataAddress(target), firstLength);
      Memory.moveBytes(
          getDataAddress(source), getDataAddress(target) + firstLength, length - firstLength);
    }
    setField(target, LENGTH, length);
    if (isList) {
      setField(target, HEAD, 0);
      setField(target, ORIGIN, getOrigin(source) + position);
    }
  }

  private void applyListChange(long entry, CellChange change) {
    int capacity = getCapacity(entry);
    int addedLength = change.getAddedLength();
    int head = getField(entry, HEAD);
    int droppedLength = getLength(entry) - change.getKeptLength();
    boolean keepsOrigin = change.getKeptLength() > 0 && !change.isPrepend();
    setField(
        entry,
        ORIGIN,
        keepsOrigin ? getOrigin(entry) + droppedLength : ThreadLocalRandom.current().nextInt());
    int start;
    if (change.isPrepend()) {
      head = wrapIndex(head, capacity - addedLength, capacity);
      start = head;
    } else {
      head = wrapIndex(head, droppedLength, capacity);
      start = wrapIndex(head, change.getKeptLength(), capacity);
    }
    long data = getDataAddress(entry);
    setField(entry, HEAD, head);
    setField(entry, COUNT, change.getResultCount());
    setField(entry, LENGTH, change.getResultLength());
    int firstLength = Math.min(addedLength, capacity - start);
    change.writeAddedBytes(0, data + start, firstLength);
    if (firstLength < addedLength) {
      change.writeAddedBytes(firstLength, data, addedLength - firstLength);
    }
  }

  private int getHead(long entry) {
    return isList ? getField(entry, HEAD) : 0;
  }

  private int getField(long entry, int field) {
    return Memory.getInt(entry + fieldOffset, field);
  }

  private void setField(long entry, int field, int value) {
    Memory.putInt(entry + fieldOffset, field, value);
  }

  private static int wrapIndex(int index, int distance, int capacity) {
    int wrapped = index - capacity + distance;
    return wrapped + (capacity & (wrapped >> 31));
  }
}
