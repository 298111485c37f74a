package io.keyflow.state.table;

import io.keyflow.state.memory.Memory;

/** The layout that follows the header in all entries of one kind. Immutable. */
public final class EntryShape {
  private final Cell[] cells;
  private final MapField[] mapFields;
  private final int keyOffset;
  private final boolean isRoot;

  EntryShape(int kind, Cell[] cells, MapField[] mapFields, int keyOffset) {
    isRoot = kind == Entry.ROOT;
    this.cells = cells;
    this.mapFields = mapFields;
    this.keyOffset = keyOffset;
  }

  /** Returns the values and lists in slot order. Callers must not modify the array. */
  public Cell[] getCells() {
    return cells;
  }

  /** Returns the maps in slot order. Callers must not modify the array. */
  public MapField[] getMapFields() {
    return mapFields;
  }

  public long getKeyAddress(long entry) {
    return entry + (isRoot ? Entry.getFieldsEnd(entry) : keyOffset);
  }

  /** Returns whether {@code entry}, which may be the null address, is a narrow root entry. */
  public boolean isNarrow(long entry) {
    return isRoot && Entry.getFieldsEnd(entry) < keyOffset && entry != Memory.NULL;
  }

  /** Marks an entry and its cells as unchanged since the last barrier. */
  public void markClean(long entry) {
    Entry.markClean(entry);
    for (Cell cell : cells) {
      if (cell.existsIn(entry)) {
        cell.markClean(entry);
      }
    }
  }

  int getKeyOffset() {
    return keyOffset;
  }
}
