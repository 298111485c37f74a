package io.keyflow.state.table;

/** The layout that follows the header in all entries of one kind. Immutable. */
public final class EntryShape {
  private final Cell[] cells;
  private final MapField[] mapFields;
  private final int keyOffset;

  EntryShape(Cell[] cells, MapField[] mapFields, int keyOffset) {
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
    return entry + keyOffset;
  }

  /** Marks an entry and its cells as unchanged since the last barrier. */
  public void markClean(long entry) {
    Entry.markClean(entry);
    for (Cell cell : cells) {
      cell.markClean(entry);
    }
  }

  int getKeyOffset() {
    return keyOffset;
  }
}
