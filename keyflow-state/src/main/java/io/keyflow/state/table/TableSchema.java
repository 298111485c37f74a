package io.keyflow.state.table;

import io.keyflow.state.StateLayout;
import io.keyflow.state.StateLayout.SlotKind;
import java.util.ArrayList;

/** The entry shapes and the hash seed that a store and its restored key groups share. Immutable. */
public final class TableSchema {
  private final StateLayout layout;
  private final long hashSeed;
  private final EntryShape[] shapesByKind;
  private final int[] fieldIndexBySlot;
  private final boolean hasDroppedStates;

  /** Creates the schema. A random {@code hashSeed} keeps input from provoking collisions. */
  public TableSchema(StateLayout layout, long hashSeed) {
    this.layout = layout;
    this.hashSeed = hashSeed;
    hasDroppedStates = layout.slots().stream().anyMatch(StateLayout.Slot::isDropped);
    fieldIndexBySlot = new int[layout.slots().size()];
    var cells = new ArrayList<Cell>();
    var mapFields = new ArrayList<MapField>();
    int offset = Entry.HEADER_BYTES;
    for (int index = 0; index < fieldIndexBySlot.length; index++) {
      StateLayout.Slot slot = layout.slots().get(index);
      if (slot.kind() == SlotKind.MAP) {
        fieldIndexBySlot[index] = mapFields.size();
        mapFields.add(new MapField(index, offset, slot.isSorted()));
        offset += mapFields.getLast().getFieldBytes();
      } else {
        fieldIndexBySlot[index] = cells.size();
        cells.add(new Cell(index, offset, slot, true));
        offset += cells.getLast().getFieldBytes();
      }
    }
    var mapValue = new Cell(0, Entry.HEADER_BYTES, StateLayout.Slot.ofValue(), false);
    int mapKeyOffset = Entry.HEADER_BYTES + mapValue.getFieldBytes();
    shapesByKind =
        new EntryShape[] {
          new EntryShape(
              Entry.ROOT, cells.toArray(Cell[]::new), mapFields.toArray(MapField[]::new), offset),
          new EntryShape(Entry.MAP_ENTRY, new Cell[] {mapValue}, new MapField[0], mapKeyOffset),
          new EntryShape(Entry.TIMER, new Cell[0], new MapField[0], Entry.SECOND_WORD_OFFSET),
          new EntryShape(Entry.HELD, new Cell[] {mapValue}, new MapField[0], mapKeyOffset)
        };
  }

  public StateLayout getLayout() {
    return layout;
  }

  public EntryShape getShape(int kind) {
    return shapesByKind[kind];
  }

  /** Returns the index of a slot among the root shape's cells, or among its map fields. */
  public int getFieldIndex(int slot) {
    return fieldIndexBySlot[slot];
  }

  public Cell getCell(int slot) {
    return getShape(Entry.ROOT).getCells()[fieldIndexBySlot[slot]];
  }

  public MapField getMapField(int slot) {
    return getShape(Entry.ROOT).getMapFields()[fieldIndexBySlot[slot]];
  }

  /** Returns the only cell of a map entry or a held entry. */
  public Cell getMapValueCell() {
    return getShape(Entry.MAP_ENTRY).getCells()[0];
  }

  public long getHashSeed() {
    return hashSeed;
  }

  /** Returns whether the key groups of {@code earlier} are valid with this schema as they are. */
  public boolean extendsSchema(TableSchema earlier) {
    return equals(earlier)
        || (hashSeed == earlier.hashSeed && layout.extendsLayout(earlier.layout));
  }

  /** Returns the number of elements or map entries of a state, also in a narrow entry. */
  public int countElements(int slot, long rootEntry) {
    if (layout.isMapSlot(slot)) {
      return getMapField(slot).getSize(rootEntry);
    }
    Cell cell = getCell(slot);
    return cell.existsIn(rootEntry) ? cell.getCount(rootEntry) : 0;
  }

  public boolean hasDroppedStates() {
    return hasDroppedStates;
  }

  /** Returns whether a key has only the remains of dropped states, and so counts as absent. */
  public boolean hasOnlyDroppedStates(long rootEntry) {
    return hasDroppedStates && !hasElements(rootEntry, false);
  }

  /** Returns whether any dropped state has elements, or else whether any other state has. */
  public boolean hasElements(long rootEntry, boolean inDroppedState) {
    for (int slot = 0; slot < fieldIndexBySlot.length; slot++) {
      if (layout.slots().get(slot).isDropped() == inDroppedState
          && countElements(slot, rootEntry) > 0) {
        return true;
      }
    }
    return false;
  }
}
