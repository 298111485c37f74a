package io.keyflow.state.store;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.state.StateLayout;
import io.keyflow.state.cold.ColdAddress;
import io.keyflow.state.cold.ColdRecord;
import io.keyflow.state.cold.CorruptSegmentException;
import io.keyflow.state.memory.Memory;
import io.keyflow.state.table.Cell;
import io.keyflow.state.table.CellChange;
import io.keyflow.state.table.Entry;
import io.keyflow.state.table.EntryChange;
import io.keyflow.state.table.EntryKey;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.TableSchema;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * Turns the record of a cold key into the changes that create its entries. It omits dropped states.
 * Elements keep their headers, so they are converted when they are read (J3).
 *
 * <p>Thread ownership: one thread.
 */
final class ColdRecordDecoder {
  private final TableSchema schema;
  private final EntryChange rootChange;
  private final EntryChange mapChange;

  ColdRecordDecoder(TableSchema schema) {
    this.schema = schema;
    rootChange = new EntryChange(schema);
    mapChange = new EntryChange(schema);
  }

  /**
   * Checks a record against the stub that has its address, and against the layout.
   *
   * @throws CorruptSegmentException if it does not fit them
   */
  void checkRecord(ColdRecord record, EntryKey key, long stubVersion) {
    byte[] recordKey = record.getKey();
    int keyEnd = key.getOffset() + key.getLength();
    if (record.getVersion() != stubVersion
        || !Arrays.equals(
            recordKey, 0, recordKey.length, key.getArray(), key.getOffset(), keyEnd)) {
      throw createFailure(record, "the record has another key or version than its stub");
    }
    for (ColdRecord.State state : record.getStates()) {
      if (!fitsLayout(state)) {
        throw createFailure(
            record,
            "the stage has no state %d for %d elements"
                .formatted(state.slot(), state.elementCount()));
      }
    }
  }

  /** Returns whether a checked record has elements outside of dropped states. */
  boolean hasState(ColdRecord record) {
    for (ColdRecord.State state : record.getStates()) {
      if (!getSlot(state).isDropped()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the change that fills an empty root entry, valid until the next call. */
  EntryChange decodeRoot(ColdRecord record, long timestamp) {
    rootChange.clearCells();
    rootChange.getKey().wrapBytes(Entry.ROOT, record.getKey(), 0, record.getKey().length);
    rootChange.setVersionAndTimestamp(record.getVersion(), timestamp);
    for (ColdRecord.State state : record.getStates()) {
      if (!getSlot(state).isDropped() && !schema.getLayout().isMapSlot(state.slot())) {
        CellChange cell = rootChange.getCells()[schema.getFieldIndex(state.slot())];
        cell.setKeptElements(false, 0, 0);
        cell.setAddedElements(
            state.elementCount(), record.getContents(), state.offset(), state.length());
      }
    }
    return rootChange;
  }

  /** Passes on the change that creates each map entry. Call it after {@link #decodeRoot}. */
  void decodeMapEntries(ColdRecord record, Consumer<EntryChange> consumer) {
    for (ColdRecord.State state : record.getStates()) {
      if (!getSlot(state).isDropped() && schema.getLayout().isMapSlot(state.slot())) {
        decodeMap(record.getContents(), state, consumer);
      }
    }
  }

  /** Adds the entries of a checked record to a key group that logs nothing and lacks the key. */
  long copyRecord(ColdRecord record, long timestamp, KeyGroup group) {
    long entry = group.applyChange(Memory.NULL, decodeRoot(record, timestamp));
    decodeMapEntries(record, change -> group.applyChange(group.findEntry(change.getKey()), change));
    setListOrigins(record, entry);
    return entry;
  }

  /** Derives the origins from the contents, so that a page cursor is valid in each copy of them. */
  void setListOrigins(ColdRecord record, long rootEntry) {
    var checksum = new CRC32C();
    checksum.update(record.getContents());
    for (Cell cell : schema.getShape(Entry.ROOT).getCells()) {
      if (cell.isList()) {
        cell.setOrigin(rootEntry, (int) checksum.getValue() + Long.hashCode(record.getVersion()));
      }
    }
  }

  private void decodeMap(byte[] contents, ColdRecord.State state, Consumer<EntryChange> consumer) {
    var elements = new ByteReader().wrap(contents, state.offset(), state.length());
    while (elements.hasRemaining()) {
      int keyLength = elements.readVarInt();
      int keyOffset = elements.skipBytes(keyLength);
      int valueOffset = elements.getPosition();
      elements.skipBytes(elements.readVarInt());
      mapChange
          .getKey()
          .setMapEntry(rootChange.getKey(), state.slot(), contents, keyOffset, keyLength);
      CellChange value = mapChange.getCells()[0];
      value.setKeptElements(false, 0, 0);
      value.setAddedElements(1, contents, valueOffset, elements.getPosition() - valueOffset);
      consumer.accept(mapChange);
    }
  }

  private boolean fitsLayout(ColdRecord.State state) {
    if (state.slot() >= schema.getLayout().slots().size()) {
      return false;
    }
    return schema.getLayout().isMapSlot(state.slot())
        ? state.elementCount() % 2 == 0
        : state.elementCount() <= getSlot(state).maxLength();
  }

  private StateLayout.Slot getSlot(ColdRecord.State state) {
    return schema.getLayout().slots().get(state.slot());
  }

  private static CorruptSegmentException createFailure(ColdRecord record, String reason) {
    ColdAddress address = record.getAddress();
    return new CorruptSegmentException(address.segment(), address.offset(), reason);
  }
}
