package io.keyflow.state.store;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.state.cold.ColdRecord;
import io.keyflow.state.cold.SegmentId;
import io.keyflow.state.cold.SegmentWriter;
import io.keyflow.state.log.ChangeTracker;
import io.keyflow.state.memory.Memory;
import io.keyflow.state.table.Cell;
import io.keyflow.state.table.CellChange;
import io.keyflow.state.table.Entry;
import io.keyflow.state.table.EntryChange;
import io.keyflow.state.table.EntryKey;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.Stub;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The move of a tail's oldest elements to its {@link ListPrefix}, in the two phases of a {@link
 * SegmentBuild}. Appends between them do not prevent it, so the list of a busy key moves too.
 *
 * <p>Invariant: the installation removes only elements whose bytes equal the copied ones.
 *
 * <p>Thread ownership: the store's writer.
 */
final class ListSpill {
  /** A longer tail takes several builds. */
  private static final int MAX_SPILL_BYTES = 2 << 20;

  private record RecordRange(int offset, int length) {}

  private final KeyGroup group;
  private final byte[] key;
  private final Cell cell;
  private final int origin;
  private final byte[] elements;
  private final List<ListChunk> chunks = new ArrayList<>();
  private final List<RecordRange> ranges = new ArrayList<>();

  /** Copies the oldest elements of a tail, but never its newest one. */
  ListSpill(KeyGroup group, byte[] key, Cell cell, long rootEntry) {
    this.group = group;
    this.key = key;
    this.cell = cell;
    origin = cell.getOrigin(rootEntry);
    int length = 0;
    for (int count = 1; count < cell.getCount(rootEntry) && length < MAX_SPILL_BYTES; count++) {
      int end = cell.skipElement(rootEntry, length);
      if (!fitsRecord(end)) {
        break;
      }
      length = end;
    }
    elements = new byte[length];
    cell.copyTo(rootEntry, 0, length, elements, 0);
  }

  /** Returns whether one spill can move {@code sizeBytes} of elements. */
  static boolean fitsRecord(int sizeBytes) {
    return sizeBytes <= ColdRecord.MAX_CONTENT_BYTES - 2 * Long.BYTES;
  }

  int getSizeBytes() {
    return elements.length;
  }

  /** Writes the copy as chunks that end with the element that reaches {@code maxChunkBytes}. */
  void writeChunks(SegmentId segment, SegmentWriter writer, EntryKey rootKey, int maxChunkBytes) {
    var prefix = new ListPrefix(group.getSchema());
    prefix.locatePrefix(group, rootKey, cell.getSlot());
    var contents = new ByteWriter();
    for (var input = new ByteReader(elements); input.hasRemaining() && writer.hasCapacity(); ) {
      int start = input.getPosition();
      int count = 0;
      for (; input.hasRemaining() && input.getPosition() - start < maxChunkBytes; count++) {
        input.skipBytes(input.readVarInt());
      }
      int offset = writer.getSizeBytes();
      long startIndex = chunks.isEmpty() ? 0 : chunks.getLast().getEndIndex();
      var chunk =
          new ListChunk(segment.nonce() + offset, startIndex, count, input.getPosition() - start);
      contents.reset();
      ColdRecord.beginState(contents, cell.getSlot(), count);
      contents.writeBytes(elements, start, chunk.sizeBytes());
      EntryKey chunkKey = prefix.selectChunk(chunk.id());
      byte[] chunkKeyBytes = Arrays.copyOf(chunkKey.getArray(), chunkKey.getLength());
      chunks.add(chunk);
      ranges.add(new RecordRange(offset, writer.addRecord(chunkKeyBytes, 0, contents)));
    }
  }

  /** Moves the copied elements that are still the oldest of the tail. */
  void installChunks(SegmentId segment, int segmentBytes, ChangeTracker tracker, ColdKeys owner) {
    var change = new EntryChange(group.getSchema());
    EntryKey rootKey = change.getKey();
    rootKey.wrapBytes(Entry.ROOT, key, 0, key.length);
    long entry = group.findEntry(rootKey);
    if (entry == Memory.NULL || !cell.existsIn(entry) || owner.isListAwaited(group, rootKey)) {
      return;
    }
    int endBytes = chunks.stream().mapToInt(ListChunk::sizeBytes).sum();
    int droppedBytes = cell.getOrigin(entry) - origin;
    int droppedCount = droppedBytes < endBytes ? countElements(droppedBytes) : -1;
    if (droppedCount < 0
        || !startsTail(entry, droppedBytes, endBytes)
        || (droppedCount > 0
            && new ListPrefix(group.getSchema()).locatePrefix(group, rootKey, cell.getSlot()))) {
      return;
    }
    var keptChunks = new ArrayList<ListChunk>();
    var stubs = new ArrayList<Stub>();
    for (int index = 0; index < chunks.size(); index++) {
      if (chunks.get(index).getEndIndex() > droppedCount) {
        RecordRange range = ranges.get(index);
        keptChunks.add(chunks.get(index));
        stubs.add(
            new Stub(0, ListPrefix.TIMESTAMP, segment, segmentBytes, range.offset, range.length));
      }
    }
    CellChange tail = change.getCells()[group.getSchema().getFieldIndex(cell.getSlot())];
    tail.setKeptElements(
        false,
        cell.getCount(entry) - (int) (chunks.getLast().getEndIndex() - droppedCount),
        cell.getLength(entry) - (endBytes - droppedBytes));
    owner.recordHiddenWrite(group, rootKey);
    group.getLock().beginWrite();
    tracker.updateEntry(group, group.widenEntry(entry), change);
    owner
        .getPrefixWriter()
        .appendChunks(
            group,
            rootKey,
            cell.getSlot(),
            keptChunks,
            stubs,
            droppedCount - (int) keptChunks.getFirst().startIndex());
    group.getLock().endWrite();
    Compaction.compactAfterWrite(group);
  }

  /** Returns the number of copied elements before {@code position}, or -1 if none starts there. */
  private int countElements(int position) {
    var input = new ByteReader(elements);
    int count = 0;
    for (; input.getPosition() < position; count++) {
      input.skipBytes(input.readVarInt());
    }
    return input.getPosition() == position ? count : -1;
  }

  /** Returns whether the tail has this range of the copy, and then at least one more element. */
  private boolean startsTail(long entry, int start, int end) {
    if (end - start >= cell.getLength(entry)) {
      return false;
    }
    var stored = new byte[end - start];
    cell.copyTo(entry, 0, stored.length, stored, 0);
    return Arrays.equals(elements, start, end, stored, 0, stored.length);
  }
}
