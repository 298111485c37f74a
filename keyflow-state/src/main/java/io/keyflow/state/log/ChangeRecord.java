package io.keyflow.state.log;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.DecodeException;
import io.keyflow.state.memory.Memory;
import io.keyflow.state.table.Cell;
import io.keyflow.state.table.CellChange;
import io.keyflow.state.table.Entry;
import io.keyflow.state.table.EntryChange;
import io.keyflow.state.table.EntryKey;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.TableSchema;

/**
 * A reusable, decoded record of a block or an undo log. It refers to its {@link RecordInput}.
 * Decoding and applying check everything that determines where bytes are written.
 */
final class ChangeRecord {
  static final int VERSION_FLOOR_TAG = 3;
  static final int DELETION_FLAG = 4;

  /** In undo logs only: the update leaves the version and the timestamp as they are. */
  static final int CELLS_ONLY_FLAG = 8;

  /** The tag of a held entry, whose kind is the tag of the version floor. */
  private static final int HELD_TAG = 16;

  static final int END_OF_CELLS = 0;

  private final EntryChange change;
  private int tag;
  private long versionFloor;

  ChangeRecord(TableSchema schema) {
    change = new EntryChange(schema);
  }

  static int getUpdateTag(int kind) {
    return kind == Entry.HELD ? HELD_TAG : kind;
  }

  /**
   * Reads the next record.
   *
   * @param isUndo whether the record's lists prepend their added elements
   * @throws DecodeException if it is malformed
   */
  void readFrom(RecordInput records, boolean isUndo) {
    records.bufferBytes(0);
    ByteReader input = records.getReader();
    tag = input.readByte();
    if (tag == VERSION_FLOOR_TAG) {
      versionFloor = input.readVarLong();
      return;
    }
    boolean hasOnlyCells = isUndo && (tag & CELLS_ONLY_FLAG) != 0;
    if (hasOnlyCells) {
      tag &= ~CELLS_ONLY_FLAG;
    }
    int updateTag = tag & ~DELETION_FLAG;
    int kind = updateTag == HELD_TAG ? Entry.HELD : updateTag;
    if (kind < Entry.ROOT || kind > Entry.HELD || getUpdateTag(kind) != updateTag) {
      throw new DecodeException("Unknown record tag " + tag);
    }
    int keyLength = input.readVarInt();
    if (keyLength < 0 || keyLength > EntryKey.MAX_BYTES) {
      throw createKeyFailure(keyLength);
    }
    records.bufferBytes(keyLength);
    change.getKey().wrapBytes(kind, input.getArray(), input.skipBytes(keyLength), keyLength);
    if (!change.getKey().isWellFormed()) {
      throw createKeyFailure(keyLength);
    }
    if (hasOnlyCells) {
      change.keepVersionAndTimestamp();
    } else if (tag == Entry.ROOT) {
      change.setVersionAndTimestamp(input.readVarLong(), input.readVarLong());
    }
    if (tag == updateTag) {
      readCells(records, isUndo);
    }
  }

  /** Returns the time domain of a timer's record, and -1 for any other record. */
  int getTimerDomain() {
    return (tag & ~DELETION_FLAG) == Entry.TIMER ? change.getKey().getNamespace() : -1;
  }

  boolean isVersionFloor() {
    return tag == VERSION_FLOOR_TAG;
  }

  int getKeyHash() {
    return change.getKey().getHash();
  }

  /**
   * Omits map entries, which change only with their root entry, and timers, which no view reads.
   */
  void reportKey(KeyGroup group, UndoLog.KeyListener listener) {
    int updateTag = tag & ~DELETION_FLAG;
    if (updateTag == Entry.ROOT) {
      listener.onKeyUndone(group, getKeyHash());
    } else if (updateTag == HELD_TAG) {
      listener.onKeyUndone(group, change.getKey().getRootKey().getHash());
    }
  }

  /** Applies the record, and returns the updated entry or the null address. */
  long applyTo(KeyGroup group, long probeHint) {
    if (tag == VERSION_FLOOR_TAG) {
      group.setVersionFloor(versionFloor);
      return Memory.NULL;
    }
    change.getKey().setProbeHint(probeHint);
    long entry = group.findEntry(change.getKey());
    if ((tag & DELETION_FLAG) != 0) {
      if (entry != Memory.NULL) {
        group.removeEntry(entry, change.getKey());
      }
      return Memory.NULL;
    }
    if (tag == Entry.ROOT) {
      entry = group.widenEntry(entry);
    }
    checkKeptElements(entry);
    if (entry == Memory.NULL && tag == Entry.MAP_ENTRY) {
      ensureRootEntry(group, change.getKey().getRootKey());
    }
    return group.applyChange(entry, change);
  }

  private DecodeException createKeyFailure(int keyLength) {
    return new DecodeException("Malformed key of %d bytes with tag %d".formatted(keyLength, tag));
  }

  private void readCells(RecordInput records, boolean isUndo) {
    ByteReader input = records.getReader();
    change.clearCells();
    for (int slotTag = input.readVarInt(); slotTag != END_OF_CELLS; slotTag = input.readVarInt()) {
      readCell(records, getUnchangedCell(slotTag - 1), isUndo);
    }
  }

  private CellChange getUnchangedCell(int slot) {
    for (CellChange cellChange : change.getCells()) {
      if (cellChange.getCell().getSlot() == slot && !cellChange.isPresent()) {
        return cellChange;
      }
    }
    throw new DecodeException(
        "The stage has no value or list state %d, or a record repeats it".formatted(slot));
  }

  private static void readCell(RecordInput records, CellChange cellChange, boolean isUndo) {
    ByteReader input = records.getReader();
    Cell cell = cellChange.getCell();
    int keptCount = 0;
    int keptLength = 0;
    int addedCount;
    int addedLength;
    if (cell.isList()) {
      keptCount = input.readVarInt();
      keptLength = input.readVarInt();
      addedCount = input.readVarInt();
      addedLength = input.readVarInt();
    } else {
      addedLength = input.readVarInt();
      addedCount = Math.min(addedLength, 1);
    }
    if (!isValidLength(keptCount, keptLength)
        || !isValidLength(addedCount, addedLength)
        || addedCount > cell.getMaxCount() - keptCount) {
      throw new DecodeException(
          "State %d cannot keep %d elements (%d bytes) and add %d (%d bytes)"
              .formatted(cell.getSlot(), keptCount, keptLength, addedCount, addedLength));
    }
    cellChange.setKeptElements(isUndo, keptCount, keptLength);
    if (addedLength > RecordInput.READ_BYTES) {
      cellChange.setAddedElements(addedCount, records.readOffHeap(addedLength), addedLength);
    } else {
      records.bufferBytes(addedLength);
      cellChange.setAddedElements(
          addedCount, input.getArray(), input.skipBytes(addedLength), addedLength);
    }
  }

  private static boolean isValidLength(int elementCount, int length) {
    return elementCount == 0 ? length == 0 : elementCount > 0 && length >= elementCount;
  }

  private void checkKeptElements(long entry) {
    for (CellChange cellChange : change.getCells()) {
      Cell cell = cellChange.getCell();
      if (cellChange.isPresent()
          && cellChange.getKeptCount() > 0
          && (entry == Memory.NULL
              || cellChange.getKeptCount() > cell.getCount(entry)
              || cellChange.getKeptLength() > cell.getLength(entry))) {
        throw new DecodeException(
            "State %d lacks the %d elements (%d bytes) that a delta keeps"
                .formatted(cell.getSlot(), cellChange.getKeptCount(), cellChange.getKeptLength()));
      }
    }
  }

  /** A block may list a map entry before its root entry, which is then created empty. */
  private static void ensureRootEntry(KeyGroup group, EntryKey rootKey) {
    if (group.findEntry(rootKey) == Memory.NULL) {
      var creation = new EntryChange(group.getSchema());
      creation
          .getKey()
          .wrapBytes(Entry.ROOT, rootKey.getArray(), rootKey.getOffset(), rootKey.getLength());
      group.applyChange(Memory.NULL, creation);
    }
  }
}
