package io.keyflow.state.table;

import io.keyflow.state.memory.Memory;

/** Decides how much spare capacity each cell gets, and lays out an entry accordingly. */
final class EntryAllocation {
  /** A full list gets 1/14 spare, for the variation in the lengths of its elements. */
  private static final int LIST_SLACK_DIVISOR = 14;

  /**
   * A value gets up to 1/20 of its entry spare, because outgrowing its cell moves the whole entry.
   */
  private static final int VALUE_SLACK_DIVISOR = 20;

  private static final int MIN_RECLAIMED_BYTES = 256;

  private EntryAllocation() {}

  /** Returns true if every changed cell fits its capacity and leaves most of it in use. */
  static boolean fitsInPlace(long entry, EntryChange change) {
    for (CellChange cell = change.getFirstChangedCell(); cell != null; cell = cell.getNext()) {
      int length = cell.getResultLength();
      int spareBytes = cell.getCell().getCapacity(entry) - length;
      if (spareBytes < 0
          || (spareBytes > length + MIN_RECLAIMED_BYTES && spareBytes > Entry.getSize(entry) / 8)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Allocates an entry that {@code change} fits, with the contents of {@code oldEntry} that the
   * change keeps. {@code oldEntry} may be the null address.
   */
  static long allocateEntry(EntryArena arena, long oldEntry, EntryChange change) {
    EntryKey key = change.getKey();
    int keyOffset = key.getShape().getKeyOffset();
    int dataOffset = keyOffset + key.getLength();
    int contentBytes = sumContentBytes(oldEntry, change);
    int size = Math.toIntExact(computeEntrySize(oldEntry, change, contentBytes));

    long entry = arena.allocateEntry(size);
    if (oldEntry == Memory.NULL) {
      for (int offset = Entry.FIRST_WORD_OFFSET; offset < keyOffset; offset += Integer.BYTES) {
        Memory.putInt(entry + offset, 0);
      }
      Entry.writeKey(entry, key);
    } else {
      Memory.copyBytes(oldEntry + Integer.BYTES, entry + Integer.BYTES, dataOffset - Integer.BYTES);
    }
    for (CellChange cellChange : change.getCells()) {
      int capacity = chooseCapacity(oldEntry, cellChange, contentBytes);
      cellChange.getCell().setDataRange(entry, dataOffset, capacity);
      if (oldEntry != Memory.NULL) {
        cellChange.getCell().moveKeptBytes(oldEntry, entry, cellChange);
      }
      dataOffset += capacity;
    }
    return entry;
  }

  /**
   * Allocates a copy of a narrow root entry with all fields of {@code shape}. A stub's copy has no
   * location.
   */
  static long allocateWideCopy(EntryArena arena, long narrowEntry, EntryShape shape) {
    int narrowSize = Entry.getSize(narrowEntry) - (Entry.isStub(narrowEntry) ? Long.BYTES : 0);
    int narrowEnd = Entry.getFieldsEnd(narrowEntry);
    int addedBytes = shape.getKeyOffset() - narrowEnd;
    long entry = arena.allocateEntry(narrowSize + addedBytes);
    Memory.copyBytes(narrowEntry + Integer.BYTES, entry + Integer.BYTES, narrowEnd - Integer.BYTES);
    for (int offset = narrowEnd; offset < shape.getKeyOffset(); offset += Integer.BYTES) {
      Memory.putInt(entry + offset, 0);
    }
    Memory.copyBytes(narrowEntry + narrowEnd, entry + shape.getKeyOffset(), narrowSize - narrowEnd);
    for (Cell cell : shape.getCells()) {
      if (cell.existsIn(narrowEntry)) {
        cell.shiftData(entry, addedBytes);
      }
    }
    Entry.setFieldsEnd(entry, shape.getKeyOffset());
    return entry;
  }

  /** Returns the size of the result of {@link #allocateEntry}, without its alignment. */
  static long computeEntrySize(long oldEntry, EntryChange change) {
    return computeEntrySize(oldEntry, change, sumContentBytes(oldEntry, change));
  }

  private static long computeEntrySize(long oldEntry, EntryChange change, int contentBytes) {
    long size = change.getKey().getShape().getKeyOffset() + (long) change.getKey().getLength();
    for (CellChange cellChange : change.getCells()) {
      size += chooseCapacity(oldEntry, cellChange, contentBytes);
    }
    return size;
  }

  private static int sumContentBytes(long oldEntry, EntryChange change) {
    int contentBytes = 0;
    for (CellChange cellChange : change.getCells()) {
      contentBytes += cellChange.getLengthAfter(oldEntry);
    }
    return contentBytes;
  }

  private static int chooseCapacity(long oldEntry, CellChange change, int contentBytes) {
    Cell cell = change.getCell();
    int oldCapacity = oldEntry == Memory.NULL ? 0 : cell.getCapacity(oldEntry);
    if (!change.isPresent()) {
      return oldCapacity;
    }
    long length = change.getResultLength();
    if (length == 0) {
      return 0;
    }
    boolean isGrowing = oldCapacity > 0 && length > oldCapacity;
    long capacity;
    if (cell.isList()) {
      int count = change.getResultCount();
      long fullLength = length * cell.getMaxCount() / count;
      long nextElementLength = count > 1 ? length / count : 0;
      long growth = Math.max(nextElementLength, length / (isGrowing ? 2 : LIST_SLACK_DIVISOR));
      capacity = Math.min(length + growth, fullLength + fullLength / LIST_SLACK_DIVISOR);
    } else {
      capacity =
          length
              + Math.max(
                  Math.min(length, contentBytes / VALUE_SLACK_DIVISOR), isGrowing ? length / 8 : 0);
    }
    boolean isShrinking = oldCapacity - length > length + MIN_RECLAIMED_BYTES;
    return (int)
        Math.min(Integer.MAX_VALUE, isShrinking ? capacity : Math.max(capacity, oldCapacity));
  }
}
