package io.keyflow.state.log;

import static java.util.Objects.requireNonNull;

import io.keyflow.state.memory.Memory;
import io.keyflow.state.table.Cell;
import io.keyflow.state.table.Entry;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.Stub;
import io.keyflow.state.table.TableSchema;
import java.nio.ByteOrder;

/** Encodes change records from stored entries. {@link ChangeRecord} decodes them. */
final class RecordWriter {
  /** Room for the numbers of one call, each stored as a whole word, and for the slack of a copy. */
  private static final int MAX_OVERHEAD_BYTES = 48 + Memory.COPY_SLACK_BYTES;

  private static final int MAX_STUB_NUMBER_BYTES = 64;
  private static final int VARINT_BITS_PER_WORD = 56;
  private static final long CONTINUATION_BITS = 0x8080808080808080L;

  private RecordWriter() {}

  /** Starts an update record, which continues with its cells and {@link #endUpdate}. */
  static void beginUpdate(SegmentBuffer output, TableSchema schema, long entry) {
    long address = putKey(output, schema, entry, 0);
    if (Entry.getKind(entry) == Entry.ROOT) {
      address = putVarLong(address, Entry.getVersion(entry));
      address = putLongVarLong(address, Entry.getTimestamp(entry));
    }
    output.setPosition(address);
  }

  /** Starts an undo record without a version and a timestamp, which an earlier record restores. */
  static void beginCellUpdate(SegmentBuffer output, TableSchema schema, long entry) {
    output.setPosition(putKey(output, schema, entry, ChangeRecord.CELLS_ONLY_FLAG));
  }

  /** Writes a change that sets a value to what the entry holds. */
  static void writeValue(SegmentBuffer output, Cell cell, long entry) {
    int length = cell.getLength(entry);
    long address =
        putVarIntPair(
            output.ensureWritable(MAX_OVERHEAD_BYTES + length), cell.getSlot() + 1, length);
    output.setPosition(address + length);
    Memory.copyBytesWithSlack(cell.getDataAddress(entry), address, length);
  }

  /** Writes a list change that adds the {@code addedLength} bytes at {@code addedPosition}. */
  static void writeList(
      SegmentBuffer output,
      Cell cell,
      long entry,
      int keptCount,
      int keptLength,
      int addedCount,
      int addedPosition,
      int addedLength) {
    long address = output.ensureWritable(MAX_OVERHEAD_BYTES + addedLength);
    address = putVarIntPair(address, cell.getSlot() + 1, keptCount);
    address = putVarLong(address, keptLength);
    address = putVarIntPair(address, addedCount, addedLength);
    output.setPosition(address + addedLength);
    cell.copyWithSlack(entry, addedPosition, addedLength, address);
  }

  static void endUpdate(SegmentBuffer output) {
    long address = output.ensureWritable(Long.BYTES);
    putWord(address, ChangeRecord.END_OF_CELLS);
    output.setPosition(address + 1);
  }

  static void writeDeletion(SegmentBuffer output, TableSchema schema, long entry) {
    output.setPosition(putKey(output, schema, entry, ChangeRecord.DELETION_FLAG));
  }

  /** Writes a record that makes the key cold, whatever its root entry is. */
  static void writeStub(SegmentBuffer output, KeyGroup group, long stubEntry) {
    Stub stub = requireNonNull(group.getStubs()).getStub(stubEntry);
    output.setPosition(putKey(output, group.getSchema(), stubEntry, ChangeRecord.STUB_TAG));
    long address = output.ensureWritable(MAX_STUB_NUMBER_BYTES + Long.BYTES);
    address = putVarLong(address, stub.version());
    address = putLongVarLong(address, stub.timestamp());
    address = putLongVarLong(address, stub.segment().checkpointId());
    putWord(address, stub.segment().nonce());
    address += Long.BYTES;
    if (stub.segment().isPacked()) {
      address = putVarLong(address, ChangeRecord.PACKED_SEGMENT_MARK);
      address = putLongVarLong(address, stub.segment().packOffset());
      address = putLongVarLong(address, stub.segment().packBytes());
    }
    address = putLongVarLong(address, stub.segmentBytes());
    address = putLongVarLong(address, stub.offset());
    output.setPosition(putVarLong(address, stub.length()));
  }

  static void writeVersionFloor(SegmentBuffer output, long versionFloor) {
    writeNumber(output, ChangeRecord.VERSION_FLOOR_TAG);
    writeNumber(output, versionFloor);
  }

  /** Writes the prefix that a record has in an undo log. */
  static void writeKeyGroup(SegmentBuffer output, int keyGroup) {
    writeNumber(output, keyGroup);
  }

  private static void writeNumber(SegmentBuffer output, long value) {
    output.setPosition(putVarLong(output.ensureWritable(MAX_OVERHEAD_BYTES), value));
  }

  private static long putKey(SegmentBuffer output, TableSchema schema, long entry, int flags) {
    int kind = Entry.getKind(entry);
    int keyLength = Entry.getKeyLength(entry);
    long address = output.ensureWritable(MAX_OVERHEAD_BYTES + keyLength);
    address = putVarIntPair(address, ChangeRecord.getUpdateTag(kind) | flags, keyLength);
    Memory.copyBytesWithSlack(schema.getShape(kind).getKeyAddress(entry), address, keyLength);
    return address + keyLength;
  }

  private static long putVarIntPair(long address, int first, int second) {
    if ((first | second) > 0x7F) {
      return putLongVarLong(putLongVarLong(address, first), second);
    }
    putWord(address, first | (second << Byte.SIZE));
    return address + 2;
  }

  /** Stores an unsigned LEB128 number, and returns the address that follows it. */
  private static long putVarLong(long address, long value) {
    if (value >>> 14 != 0) {
      return putLongVarLong(address, value);
    }
    long extraByteCount = (0x7F - value) >>> 63;
    putWord(address, value + (value & 0x3F80) + (extraByteCount << 7));
    return address + 1 + extraByteCount;
  }

  private static long putLongVarLong(long address, long value) {
    long word = (value & 0xFFFFFFFL) | ((value & 0xFFFFFFF0000000L) << 4);
    word = (word & 0x3FFF00003FFFL) | ((word & 0xFFFC0000FFFC000L) << 2);
    word = (word & 0x7F007F007F007FL) | ((word & 0x3F803F803F803F80L) << 1);
    if (value >>> VARINT_BITS_PER_WORD != 0) {
      putWord(address, word | CONTINUATION_BITS);
      return putVarLong(address + Long.BYTES, value >>> VARINT_BITS_PER_WORD);
    }
    int lastByteShift = (Long.SIZE - 1 - Long.numberOfLeadingZeros(word | 1)) & -Byte.SIZE;
    putWord(address, word | (CONTINUATION_BITS & ((1L << lastByteShift) - 1)));
    return address + 1 + lastByteShift / Byte.SIZE;
  }

  private static void putWord(long address, long littleEndianWord) {
    Memory.putLong(
        address,
        ByteOrder.nativeOrder() == ByteOrder.LITTLE_ENDIAN
            ? littleEndianWord
            : Long.reverseBytes(littleEndianWord));
  }
}
