package io.keyflow.state.store;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.state.memory.Memory;
import io.keyflow.state.table.Cell;
import io.keyflow.state.table.Entry;
import io.keyflow.state.table.EntryKey;
import io.keyflow.state.table.MapField;
import io.keyflow.state.table.TableSchema;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.function.IntUnaryOperator;

/** Copies parts of stored entries to the heap, as {@link Elements}. */
final class EntryCopier {
  private final TableSchema schema;
  private final IntUnaryOperator lengthValidator;

  /**
   * Creates a copier.
   *
   * @param lengthValidator returns each length before memory is allocated for it, or throws if the
   *     length was read in a race with the writer
   */
  EntryCopier(TableSchema schema, IntUnaryOperator lengthValidator) {
    this.schema = schema;
    this.lengthValidator = lengthValidator;
  }

  /** Appends the elements of a cell, or nothing if {@code entry} is the null address. */
  void copyCell(Cell cell, long entry, ByteWriter output) {
    if (entry != Memory.NULL && cell.existsIn(entry)) {
      copyCellRange(cell, entry, 0, cell.getLength(entry), output);
    }
  }

  /** Appends {@code length} bytes of a cell, from the byte offset {@code position}. */
  void copyCellRange(Cell cell, long entry, int position, int length, ByteWriter output) {
    int offset = output.reserve(lengthValidator.applyAsInt(length));
    cell.copyTo(entry, position, length, output.getArray(), offset);
  }

  /** Appends the elements of a value or a list, or the keys and values of a map. */
  void copySlot(int slot, long rootEntry, EntryKey rootKey, ByteWriter output) {
    if (schema.getLayout().isMapSlot(slot)) {
      copyMap(slot, rootEntry, rootKey, Set.of(), output);
    } else {
      copyCell(schema.getCell(slot), rootEntry, output);
    }
  }

  byte[] copyMapKey(long mapEntry, EntryKey rootKey) {
    int length =
        lengthValidator.applyAsInt(MapField.getMapKeyLength(mapEntry, rootKey.getLength()));
    long address = schema.getShape(Entry.MAP_ENTRY).getKeyAddress(mapEntry) + rootKey.getLength();
    var mapKey = new byte[length];
    Memory.getBytes(address, mapKey, 0, length);
    return mapKey;
  }

  /** Appends the key and the value of one map entry. */
  void copyMapEntry(long mapEntry, EntryKey rootKey, ByteWriter output) {
    byte[] mapKey = copyMapKey(mapEntry, rootKey);
    Elements.writeElement(output, mapKey, 0, mapKey.length);
    copyCell(schema.getMapValueCell(), mapEntry, output);
  }

  /** Appends the key and the value of each entry of a map, except for {@code excludedKeys}. */
  void copyMap(
      int slot, long rootEntry, EntryKey rootKey, Set<ByteBuffer> excludedKeys, ByteWriter output) {
    if (rootEntry == Memory.NULL) {
      return;
    }
    for (long entry = schema.getMapField(slot).getFirstEntry(rootEntry);
        entry != Memory.NULL;
        entry = MapField.getNextEntry(entry)) {
      byte[] mapKey = copyMapKey(entry, rootKey);
      if (excludedKeys.isEmpty() || !excludedKeys.contains(ByteBuffer.wrap(mapKey))) {
        Elements.writeElement(output, mapKey, 0, mapKey.length);
        copyCell(schema.getMapValueCell(), entry, output);
      }
    }
  }
}
