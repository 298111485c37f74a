package io.keyflow.state.store;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.state.cold.ColdAddress;
import io.keyflow.state.cold.ColdRecord;
import io.keyflow.state.cold.CorruptSegmentException;
import io.keyflow.state.cold.SegmentFormat;
import io.keyflow.state.cold.SegmentId;
import io.keyflow.state.cold.SegmentWriter;
import io.keyflow.state.table.Cell;
import io.keyflow.state.table.Entry;
import io.keyflow.state.table.EntryKey;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.TableSchema;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * The first phase of a {@link SegmentBuild}: copies hot keys, and the live records of other
 * segments, into a new segment. It omits dropped states, and changes nothing.
 *
 * <p>Thread ownership: the store's writer.
 */
final class SegmentCopier {
  /**
   * One version of a key, and the range of its new record.
   *
   * @param isHot whether it was copied from memory
   * @param length 0 if the key has only dropped states, and so gets no record
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record CopiedKey(byte[] key, long version, boolean isHot, int offset, int length) {
    boolean hasRecord() {
      return length > 0;
    }
  }

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record InputSegment(SegmentId id, byte[] bytes) {}

  private final SegmentId id;
  private final KeyGroup group;
  private final TableSchema schema;
  private final OffloadCandidates candidates;
  private final Consumer<CopiedKey> listener;
  private final Consumer<ListSpill> spillListener;
  private final SegmentWriter writer;
  private final EntryCopier entryCopier;
  private final ColdRecordDecoder decoder;
  private final EntryKey key;
  private final ByteWriter contents = new ByteWriter();
  private final Queue<byte[]> hotKeys = new ArrayDeque<>();
  private final Queue<InputSegment> segments = new ArrayDeque<>();

  /** The next record of the first input segment. */
  private int inputOffset = SegmentFormat.HEADER_BYTES;

  SegmentCopier(
      SegmentId id,
      KeyGroup group,
      OffloadCandidates candidates,
      Consumer<CopiedKey> listener,
      Consumer<ListSpill> spillListener) {
    this.id = id;
    this.spillListener = spillListener;
    this.group = group;
    this.candidates = candidates;
    this.listener = listener;
    schema = group.getSchema();
    writer = new SegmentWriter(id, group.getId());
    entryCopier = new EntryCopier(schema, length -> length);
    decoder = new ColdRecordDecoder(schema);
    key = new EntryKey(schema);
  }

  void addHotKeys(List<byte[]> keys) {
    hotKeys.addAll(keys);
  }

  void addSegment(SegmentId inputId, byte[] bytes) {
    int keyGroup = SegmentFormat.readKeyGroup(inputId, bytes);
    if (keyGroup != group.getId()) {
      throw new CorruptSegmentException(
          inputId, 0, "it belongs to key group %d, expected %d".formatted(keyGroup, group.getId()));
    }
    segments.add(new InputSegment(inputId, bytes));
  }

  /** Copies about {@code budgetBytes}, and returns true if more remains. */
  boolean copyKeys(int budgetBytes) {
    for (long costBytes = 0; costBytes < budgetBytes && hasWork(); ) {
      costBytes += Maintenance.VISIT_COST_BYTES;
      costBytes += segments.isEmpty() ? copyHotKey(hotKeys.remove()) : copyNextRecord();
    }
    return hasWork();
  }

  int getSizeBytes() {
    return writer.getSizeBytes();
  }

  byte[] finishSegment(SegmentId finalId) {
    return writer.finishSegment(finalId);
  }

  private boolean hasWork() {
    return writer.hasCapacity() && !(segments.isEmpty() && hotKeys.isEmpty());
  }

  private int copyHotKey(byte[] keyBytes) {
    key.wrapBytes(Entry.ROOT, keyBytes, 0, keyBytes.length);
    long entry = group.findEntry(key);
    if (candidates.hasLongList(entry)) {
      return copyLongLists(keyBytes, entry);
    }
    if (candidates.measureOffloadableKey(entry) == 0) {
      return 0;
    }
    contents.reset();
    for (int slot = 0; slot < schema.getLayout().slots().size(); slot++) {
      int count = schema.countElements(slot, entry);
      if (count > 0 && !isDropped(slot)) {
        ColdRecord.beginState(
            contents, slot, schema.getLayout().isMapSlot(slot) ? 2 * count : count);
        entryCopier.copySlot(slot, entry, key, contents);
      }
    }
    addRecord(keyBytes, Entry.getVersion(entry), true);
    return contents.getPosition();
  }

  private int copyLongLists(byte[] keyBytes, long entry) {
    int copiedBytes = 0;
    for (Cell cell : schema.getShape(Entry.ROOT).getCells()) {
      if (candidates.isLongList(cell, entry) && writer.hasCapacity()) {
        var spill = new ListSpill(group, keyBytes, cell, entry);
        spill.writeChunks(id, writer, key, candidates.getMaxChunkBytes());
        spillListener.accept(spill);
        copiedBytes += spill.getSizeBytes();
      }
    }
    return copiedBytes;
  }

  private int copyNextRecord() {
    InputSegment input = segments.element();
    if (inputOffset == input.bytes().length) {
      segments.remove();
      inputOffset = SegmentFormat.HEADER_BYTES;
      return 0;
    }
    int length = SegmentFormat.verifyRecordAt(input.id(), input.bytes(), inputOffset);
    var address = new ColdAddress(group.getId(), input.id(), inputOffset, length);
    inputOffset += length;
    byte[] keyBytes = ColdRecord.parseKey(address, input.bytes(), address.offset());
    key.wrapBytes(Entry.ROOT, keyBytes, 0, keyBytes.length);
    long entry = group.findEntry(key);
    if (!address.equals(group.findColdAddress(entry))) {
      return 0;
    }
    long version = Entry.getVersion(entry);
    if (schema.hasDroppedStates()) {
      copyKeptStates(ColdRecord.parseVerified(address, input.bytes(), address.offset()), version);
    } else {
      listener.accept(new CopiedKey(keyBytes, version, false, writer.getSizeBytes(), length));
      writer.copyRecord(input.bytes(), address.offset(), length);
    }
    return length;
  }

  private void copyKeptStates(ColdRecord record, long stubVersion) {
    decoder.checkRecord(record, key, stubVersion);
    contents.reset();
    for (ColdRecord.State state : record.getStates()) {
      if (!isDropped(state.slot())) {
        ColdRecord.beginState(contents, state.slot(), state.elementCount());
        contents.writeBytes(record.getContents(), state.offset(), state.length());
      }
    }
    addRecord(record.getKey(), stubVersion, false);
  }

  private void addRecord(byte[] keyBytes, long version, boolean isHot) {
    int offset = writer.getSizeBytes();
    int length = contents.getPosition() == 0 ? 0 : writer.addRecord(keyBytes, version, contents);
    listener.accept(new CopiedKey(keyBytes, version, isHot, offset, length));
  }

  private boolean isDropped(int slot) {
    return schema.getLayout().slots().get(slot).isDropped();
  }
}
