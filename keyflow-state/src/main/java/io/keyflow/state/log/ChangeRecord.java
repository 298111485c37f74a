package io.keyflow.state.log;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.DecodeException;
import io.keyflow.state.cold.SegmentFormat;
import io.keyflow.state.cold.SegmentId;
import io.keyflow.state.memory.Memory;
import io.keyflow.state.table.Cell;
import io.keyflow.state.table.CellChange;
import io.keyflow.state.table.Entry;
import io.keyflow.state.table.EntryChange;
import io.keyflow.state.table.EntryKey;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.Stub;
import io.keyflow.state.table.TableSchema;
import org.jspecify.annotations.Nullable;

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

  /** The record replaces the key's root entry, if it has one, by a stub. */
  static final int STUB_TAG = 32;

  /** In the position of a stub's segment size: a position in a pack precedes that size. */
  static final int PACKED_SEGMENT_MARK = 0;

  static final int END_OF_CELLS = 0;

  private final EntryChange change;
  private int tag;
  private long versionFloor;
  private @Nullable Stub stub;

  /** Whether the last {@link #applyTo} of a root entry's record found the key at its version. */
  private boolean keepsVersion;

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
    int updateTag = tag == STUB_TAG ? Entry.ROOT : tag & ~DELETION_FLAG;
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
    } else if (tag == STUB_TAG) {
      stub = readStub(input);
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
   * Reports the key of the record that has just been undone. It omits map entries, which change
   * only with their root entry, timers, which no view reads, and changes that keep the version,
   * such as a load or an offload (R4).
   */
  void reportKey(KeyGroup group, UndoLog.KeyListener listener) {
    int updateTag = tag & ~DELETION_FLAG;
    if ((updateTag == Entry.ROOT || tag == STUB_TAG) && !keepsVersion) {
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
    keepsVersion = false;
    if ((tag & DELETION_FLAG) != 0) {
      if (entry != Memory.NULL) {
        group.removeEntry(entry, change.getKey());
      }
      return Memory.NULL;
    }
    if (tag == STUB_TAG) {
      Stub newStub = requireNonNull(stub);
      keepsVersion = entry != Memory.NULL && Entry.getVersion(entry) == newStub.version();
      return group.putStub(entry, change.getKey(), newStub);
    }
    if (tag == Entry.ROOT) {
      keepsVersion = entry != Memory.NULL && change.keepsVersionOf(entry);
      entry = Entry.isStub(entry) ? group.clearStub(entry) : group.widenEntry(entry);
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

  private static Stub readStub(ByteReader input) {
    long version = input.readVarLong();
    long timestamp = input.readVarLong();
    var id = new SegmentId(input.readVarLong(), input.readLong());
    int segmentBytes = input.readVarInt();
    if (segmentBytes == PACKED_SEGMENT_MARK) {
      id = new SegmentId(id.checkpointId(), id.nonce(), input.readVarInt(), input.readVarInt());
      segmentBytes = input.readVarInt();
      if (id.packOffset() < 0 || (long) id.packOffset() + segmentBytes > id.packBytes()) {
        throw new DecodeException(
            "A pack of %d bytes cannot have a segment of %d bytes at offset %d"
                .formatted(id.packBytes(), segmentBytes, id.packOffset()));
      }
    }
    var stub =
        new Stub(version, timestamp, id, segmentBytes, input.readVarInt(), input.readVarInt());
    if (stub.segmentBytes() > SegmentFormat.MAX_SEGMENT_BYTES
        || stub.offset() < SegmentFormat.HEADER_BYTES
        || stub.length() <= 0
        || stub.length() > SegmentFormat.MAX_RECORD_BYTES
        || (long) stub.offset() + stub.length() > stub.segmentBytes()) {
      throw new DecodeException(
          "A segment of %d bytes cannot have a record of %d bytes at offset %d"
              .formatted(stub.segmentBytes(), stub.length(), stub.offset()));
    }
    return stub;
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

  /** A block may list a map entry before its root entry, which is then created or made empty. */
  private static void ensureRootEntry(KeyGroup group, EntryKey rootKey) {
    long rootEntry = group.findEntry(rootKey);
    if (Entry.isStub(rootEntry)) {
      group.clearStub(rootEntry);
    } else if (rootEntry == Memory.NULL) {
      var creation = new EntryChange(group.getSchema());
      creation
          .getKey()
          .wrapBytes(Entry.ROOT, rootKey.getArray(), rootKey.getOffset(), rootKey.getLength());
      group.applyChange(Memory.NULL, creation);
    }
  }
}
