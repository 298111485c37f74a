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

  /** Creates the schema. A random {@code hashSeed} keeps input from provoking collisions. */
  public TableSchema(StateLayout layout, long hashSeed) {
    this.layout = layout;
    this.hashSeed = hashSeed;
    fieldIndexBySlot = new int[layout.slots().size()];
    var cells = new ArrayList<Cell>();
    var mapFields = new ArrayList<MapField>();
    int offset = Entry.HEADER_BYTES;
    for (int index = 0; index < fieldIndexBySlot.length; index++) {
      StateLayout.Slot slot = layout.slots().get(index);
      if (slot.kind() == SlotKind.MAP) {
        fieldIndexBySlot[index] = mapFields.size();
        mapFields.add(new MapField(index, offset));
        offset += MapField.FIELD_BYTES;
      } else {
        fieldIndexBySlot[index] = cells.size();
        cells.add(new Cell(index, offset, slot));
        offset += cells.getLast().getFieldBytes();
      }
    }
    var mapValue = new Cell(0, Entry.HEADER_BYTES, StateLayout.Slot.ofValue());
    int mapKeyOffset = Entry.HEADER_BYTES + mapValue.getFieldBytes();
    shapesByKind =
        new EntryShape[] {
          new EntryShape(cells.toArray(Cell[]::new), mapFields.toArray(MapField[]::new), offset),
          new EntryShape(new Cell[] {mapValue}, new MapField[0], mapKeyOffset),
          new EntryShape(new Cell[0], new MapField[0], Entry.SECOND_WORD_OFFSET),
          new EntryShape(new Cell[] {mapValue}, new MapField[0], mapKeyOffset)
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
}
