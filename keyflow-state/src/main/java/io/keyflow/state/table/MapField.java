package io.keyflow.state.table;

import io.keyflow.state.memory.Memory;

/**
 * Accesses one map state in any root entry: its size, and the head of a doubly linked list of its
 * entries, which serves iteration only. A sorted map also has the root of its {@link SortedIndex}
 * tree. All are derived from the entries and never logged.
 *
 * <p>Thread ownership: immutable.
 */
public final class MapField {
  private static final int SIZE = 8;
  private static final int TREE = 12;
  private static final int NEXT_OFFSET = Entry.FIRST_WORD_OFFSET;
  private static final int BACK_POINTER_OFFSET = Entry.SECOND_WORD_OFFSET;

  private final int slot;
  private final int fieldOffset;
  private final boolean isSorted;

  MapField(int slot, int fieldOffset, boolean isSorted) {
    this.isSorted = isSorted;
    this.slot = slot;
    this.fieldOffset = fieldOffset;
  }

  public int getSlot() {
    return slot;
  }

  public int getSize(long rootEntry) {
    return existsIn(rootEntry) ? Memory.getInt(rootEntry + fieldOffset + SIZE) : 0;
  }

  public long getFirstEntry(long rootEntry) {
    return existsIn(rootEntry) ? Memory.getLong(rootEntry + fieldOffset) : Memory.NULL;
  }

  public static long getNextEntry(long mapEntry) {
    return Memory.getLong(mapEntry + NEXT_OFFSET);
  }

  /** Returns the length of the map key, which follows the root key in the entry's key. */
  public static int getMapKeyLength(long mapEntry, int rootKeyLength) {
    return Entry.getKeyLength(mapEntry) - rootKeyLength - EntryKey.CHILD_TRAILER_BYTES;
  }

  boolean isSorted() {
    return isSorted;
  }

  int getFieldBytes() {
    return isSorted ? TREE + Long.BYTES : TREE;
  }

  /** Returns the null address unless the map is sorted and has a tree. */
  long getTree(long rootEntry) {
    return isSorted && existsIn(rootEntry)
        ? Memory.getLong(rootEntry + fieldOffset + TREE)
        : Memory.NULL;
  }

  void setTree(long rootEntry, long node) {
    Memory.putLong(rootEntry + fieldOffset + TREE, node);
  }

  void linkEntry(long rootEntry, long mapEntry) {
    setPointer(mapEntry + NEXT_OFFSET, getFirstEntry(rootEntry));
    setPointer(rootEntry + fieldOffset, mapEntry);
    Memory.putInt(rootEntry + fieldOffset + SIZE, getSize(rootEntry) + 1);
  }

  void unlinkEntry(long rootEntry, long mapEntry) {
    setPointer(Memory.getLong(mapEntry + BACK_POINTER_OFFSET), getNextEntry(mapEntry));
    Memory.putInt(rootEntry + fieldOffset + SIZE, getSize(rootEntry) - 1);
  }

  void relinkMovedRoot(long rootEntry) {
    if (existsIn(rootEntry)) {
      setPointer(rootEntry + fieldOffset, getFirstEntry(rootEntry));
    }
  }

  static void relinkMovedEntry(long mapEntry) {
    setPointer(Memory.getLong(mapEntry + BACK_POINTER_OFFSET), mapEntry);
    setPointer(mapEntry + NEXT_OFFSET, getNextEntry(mapEntry));
  }

  private boolean existsIn(long rootEntry) {
    return fieldOffset < Entry.getFieldsEnd(rootEntry);
  }

  private static void setPointer(long pointerAddress, long mapEntry) {
    Memory.putLong(pointerAddress, mapEntry);
    if (mapEntry != Memory.NULL) {
      Memory.putLong(mapEntry + BACK_POINTER_OFFSET, pointerAddress);
    }
  }
}
