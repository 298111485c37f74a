package io.keyflow.state.table;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A reusable description of the update of one entry, which is created if it does not exist. Events,
 * deltas and undo records all reach a {@link KeyGroup} in this form.
 */
public final class EntryChange {
  private final EntryKey key;
  private final CellChange[][] cellsByKind = new CellChange[Entry.HELD + 1][];
  private @Nullable CellChange firstChangedCell;
  private boolean hasVersionAndTimestamp;
  private long version;
  private long timestamp;

  public EntryChange(TableSchema schema) {
    key = new EntryKey(schema);
    for (int kind = 0; kind < cellsByKind.length; kind++) {
      cellsByKind[kind] =
          Arrays.stream(schema.getShape(kind).getCells())
              .map(cell -> new CellChange(cell, this))
              .toArray(CellChange[]::new);
    }
  }

  public EntryKey getKey() {
    return key;
  }

  /** Returns one change for each cell that an entry of the key's kind has. */
  public CellChange[] getCells() {
    return cellsByKind[key.getKind()];
  }

  /** Returns the head of the list of the cell changes that are present, in no particular order. */
  public @Nullable CellChange getFirstChangedCell() {
    return firstChangedCell;
  }

  /** Makes this change leave every cell as it is. Required before reuse for another kind of key. */
  public void clearCells() {
    for (CellChange cell = firstChangedCell; cell != null; cell = cell.getNext()) {
      cell.clear();
    }
    firstChangedCell = null;
  }

  /** Sets the header fields of a root entry. */
  public void setVersionAndTimestamp(long version, long timestamp) {
    this.version = version;
    this.timestamp = timestamp;
    hasVersionAndTimestamp = true;
  }

  public void keepVersionAndTimestamp() {
    hasVersionAndTimestamp = false;
  }

  public boolean keepsVersionOf(long rootEntry) {
    return !hasVersionAndTimestamp || version == Entry.getVersion(rootEntry);
  }

  boolean hasVersionAndTimestamp() {
    return hasVersionAndTimestamp;
  }

  long getVersion() {
    return version;
  }

  public long getTimestamp() {
    return timestamp;
  }

  /** Makes {@code cell} the head of the list, and returns the previous head. */
  @Nullable CellChange pushChangedCell(CellChange cell) {
    CellChange previous = firstChangedCell;
    firstChangedCell = cell;
    return previous;
  }
}
