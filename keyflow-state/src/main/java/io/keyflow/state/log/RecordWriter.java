package io.keyflow.state.log;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.state.memory.Memory;
import io.keyflow.state.table.Cell;
import io.keyflow.state.table.Entry;
import io.keyflow.state.table.TableSchema;

/** Encodes change records from stored entries. {@link ChangeRecord} decodes them. */
final class RecordWriter {
  private RecordWriter() {}

  /** Starts an update record, which continues with {@link #writeCell} and {@link #endUpdate}. */
  static void beginUpdate(ByteWriter output, TableSchema schema, long entry) {
    writeKey(output, schema, entry, 0);
    if (Entry.getKind(entry) == Entry.ROOT) {
      output.writeVarLong(Entry.getVersion(entry));
      output.writeVarLong(Entry.getTimestamp(entry));
    }
  }

  /** Writes a cell change that adds the {@code addedLength} bytes at {@code addedPosition}. */
  static void writeCell(
      ByteWriter output,
      Cell cell,
      long entry,
      int keptCount,
      int keptLength,
      int addedCount,
      int addedPosition,
      int addedLength) {
    output.writeVarInt(cell.getSlot() + 1);
    if (cell.isList()) {
      output.writeVarInt(keptCount);
      output.writeVarInt(keptLength);
      output.writeVarInt(addedCount);
    }
    output.writeVarInt(addedLength);
    int offset = output.reserve(addedLength);
    cell.copyTo(entry, addedPosition, addedLength, output.getArray(), offset);
  }

  static void endUpdate(ByteWriter output) {
    output.writeByte(ChangeRecord.END_OF_CELLS);
  }

  static void writeDeletion(ByteWriter output, TableSchema schema, long entry) {
    writeKey(output, schema, entry, ChangeRecord.DELETION_FLAG);
  }

  static void writeVersionFloor(ByteWriter output, long versionFloor) {
    output.writeByte(ChangeRecord.VERSION_FLOOR_TAG);
    output.writeVarLong(versionFloor);
  }

  private static void writeKey(ByteWriter output, TableSchema schema, long entry, int flags) {
    int kind = Entry.getKind(entry);
    int keyLength = Entry.getKeyLength(entry);
    output.writeByte(kind | flags);
    output.writeVarInt(keyLength);
    int offset = output.reserve(keyLength);
    Memory.getBytes(
        schema.getShape(kind).getKeyAddress(entry), output.getArray(), offset, keyLength);
  }
}
