package io.keyflow.state.log;

import io.keyflow.state.memory.SharedBytes;
import io.keyflow.state.table.Cell;
import io.keyflow.state.table.Entry;
import io.keyflow.state.table.EntryShape;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.Prefetcher;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Builds the block of one key group as it was at a barrier, while events continue to change it.
 *
 * <p>Invariant (B2): an entry is captured before its first change after the barrier, and is dirty
 * from then on. {@link #buildBlock} skips dirty entries, so each is encoded once, as it was.
 *
 * <p>Thread ownership: the store's writer. Readers ignore the dirty marks, so it needs no lock.
 */
final class BlockBuilder {
  private final KeyGroup group;
  private final boolean encodesAllEntries;
  private final BlockHeader header;
  private final long versionFloor;
  private final List<SharedBytes> segments;
  private final SegmentBuffer capturedRecords = new SegmentBuffer();

  /**
   * Marks the barrier in {@code group}.
   *
   * @param leadingSegments the records that precede the entries; the block takes them over
   */
  BlockBuilder(
      KeyGroup group,
      boolean encodesAllEntries,
      boolean isSelfContained,
      List<SharedBytes> leadingSegments) {
    this.group = group;
    this.encodesAllEntries = encodesAllEntries;
    header = new BlockHeader(group.getId(), isSelfContained, group.getEntryCount());
    versionFloor = group.getVersionFloor();
    segments = new ArrayList<>(leadingSegments);
    group.beginSnapshot();
  }

  /** Encodes an entry, if the block needs it, before its first change since the barrier. */
  void captureEntry(long entry) {
    if (encodesAllEntries || Entry.hasAnyDirtyMark(entry)) {
      encodeEntry(entry, capturedRecords);
    }
  }

  /** Encodes the remaining entries through the empty {@code buffer}. */
  SegmentedBlock buildBlock(SegmentBuffer buffer, Prefetcher prefetcher) {
    segments.addAll(capturedRecords.takeLastSegments());
    RecordWriter.writeVersionFloor(buffer, versionFloor);
    buffer.endRecord();
    LongConsumer encoder =
        entry -> {
          if (group.isDirty(entry)) {
            group.restoreDirtyIndex(entry);
          } else {
            encodeEntry(entry, buffer);
          }
        };
    if (encodesAllEntries) {
      group.clearDirtyIndex();
      group.forEachEntry(encoder);
    } else {
      prefetcher.drainDirtyIndex(group, encoder);
    }
    group.endSnapshot();
    segments.addAll(buffer.takeSegments());
    return new SegmentedBlock(header, segments);
  }

  private void encodeEntry(long entry, SegmentBuffer output) {
    EntryShape shape = group.getSchema().getShape(Entry.getKind(entry));
    RecordWriter.beginUpdate(output, group.getSchema(), entry);
    for (Cell cell : shape.getCells()) {
      int length = cell.getLength(entry);
      boolean isIncluded = encodesAllEntries ? length > 0 : cell.isDirty(entry);
      if (isIncluded && !cell.isList()) {
        RecordWriter.writeValue(output, cell, entry);
      } else if (isIncluded) {
        int keptCount = encodesAllEntries ? 0 : cell.getBaseCount(entry);
        int keptLength = encodesAllEntries ? 0 : cell.getBaseLength(entry);
        int addedCount = cell.getCount(entry) - keptCount;
        RecordWriter.writeList(
            output,
            cell,
            entry,
            keptCount,
            keptLength,
            addedCount,
            keptLength,
            length - keptLength);
      }
    }
    RecordWriter.endUpdate(output);
    output.endRecord();
    if (Entry.hasAnyDirtyMark(entry)) {
      shape.markClean(entry);
    }
  }
}
