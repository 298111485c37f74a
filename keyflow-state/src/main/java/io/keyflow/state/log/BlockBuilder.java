package io.keyflow.state.log;

import io.keyflow.state.SharedBytes;
import io.keyflow.state.table.Cell;
import io.keyflow.state.table.ChangedEntries;
import io.keyflow.state.table.Entry;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.Prefetcher;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one key group as it was at a barrier, while events continue to change it: its delta, all
 * of its entries (a base), or both in one pass.
 *
 * <p>Invariant (B2): an entry is captured before its first change after the barrier, and is dirty
 * from then on. {@link #continueBlock} skips dirty entries, so each is encoded once, as it was. A
 * block that takes several steps finds its remaining entries in the key group's dirty index.
 *
 * <p>Thread ownership: the store's writer. Readers ignore the dirty marks, so it needs no lock.
 */
final class BlockBuilder {
  /** The cost of scanning one part of an index, as a number of encoded bytes. */
  private static final int INDEX_PART_COST_BYTES = 256;

  private static final int MAX_SMALL_DELTA_BYTES = 64 << 10;

  private final KeyGroup group;
  private final boolean encodesDelta;
  private final boolean encodesBase;
  private final boolean isSmallDelta;
  private final long versionFloor;
  private List<SharedBytes> leadingSegments;
  private @Nullable SegmentBuffer capturedDelta;
  private @Nullable SegmentBuffer capturedBase;
  private boolean hasStarted;

  /**
   * Marks the barrier in {@code group}.
   *
   * @param leadingSegments the records that precede the delta's entries; the builder releases them
   */
  BlockBuilder(
      KeyGroup group,
      boolean encodesDelta,
      boolean encodesBase,
      List<SharedBytes> leadingSegments) {
    this.group = group;
    this.encodesDelta = encodesDelta;
    this.encodesBase = encodesBase;
    this.leadingSegments = leadingSegments;
    isSmallDelta = !encodesBase && group.getDirtyBytes() <= MAX_SMALL_DELTA_BYTES;
    versionFloor = group.getVersionFloor();
    group.beginSnapshot();
  }

  /** Encodes an entry, if a block needs it, before its first change since the barrier. */
  void captureEntry(long entry) {
    if (encodesBase ? !hasStarted || group.isInDirtyIndex(entry) : Entry.hasAnyDirtyMark(entry)) {
      if (capturedDelta == null || capturedBase == null) {
        capturedDelta = new SegmentBuffer();
        capturedBase = new SegmentBuffer();
      }
      encodeEntry(entry, capturedDelta, capturedBase);
    }
  }

  /**
   * Encodes about {@code budgetBytes} of the remaining entries. No other key group may write to the
   * two runs until this returns false.
   *
   * @return true if entries remain
   */
  boolean continueBlock(
      BlockRun.Builder deltas, BlockRun.Builder bases, Prefetcher prefetcher, long budgetBytes) {
    SegmentBuffer delta = deltas.getBuffer();
    SegmentBuffer base = bases.getBuffer();
    LongConsumer encoder = entry -> visitEntry(entry, delta, base);
    boolean isStartOfBase = encodesBase && !hasStarted;
    if (!hasStarted) {
      startBlocks(delta, base);
    }
    if (isStartOfBase && group.getEntryBytes() <= budgetBytes) {
      // Allocation order reads memory sequentially, but compaction would invalidate a position in
      // it.
      group.clearDirtyIndex();
      group.forEachEntry(encoder);
    } else {
      if (isStartOfBase) {
        group.fillDirtyIndex();
      }
      long startBytes = delta.getSizeBytes() + base.getSizeBytes();
      for (long partCount = 1; prefetcher.drainDirtyIndex(group, encoder); partCount++) {
        long encodedBytes = delta.getSizeBytes() + base.getSizeBytes() - startBytes;
        if (encodedBytes + partCount * INDEX_PART_COST_BYTES >= budgetBytes) {
          return true;
        }
      }
    }
    finishBlocks(deltas, bases);
    return false;
  }

  /**
   * Adds the key group to {@code batch} and returns true, if {@link #finishDelta} can encode it.
   */
  boolean tryJoinBatch(ChangedEntries batch) {
    return isSmallDelta && !hasStarted && batch.tryAddKeyGroup(group);
  }

  /** Encodes the whole delta, whose entries {@code batch} has drained. */
  void finishDelta(
      BlockRun.Builder deltas, BlockRun.Builder bases, ChangedEntries batch, int groupIndex) {
    startBlocks(deltas.getBuffer(), bases.getBuffer());
    int startIndex = groupIndex == 0 ? 0 : batch.getEndIndex(groupIndex - 1);
    for (int index = startIndex; index < batch.getEndIndex(groupIndex); index++) {
      visitEntry(batch.getEntry(index), deltas.getBuffer(), bases.getBuffer());
    }
    finishBlocks(deltas, bases);
  }

  /** Abandons the blocks. A rollback must follow, which removes the remaining dirty marks. */
  void discardBlock() {
    group.endSnapshot();
    group.clearDirtyIndex();
    leadingSegments.forEach(SharedBytes::release);
    if (capturedDelta != null && capturedBase != null) {
      capturedDelta.clear();
      capturedBase.clear();
    }
  }

  private void startBlocks(SegmentBuffer delta, SegmentBuffer base) {
    hasStarted = true;
    delta.moveSegments(leadingSegments);
    leadingSegments = List.of();
    if (encodesDelta) {
      RecordWriter.writeVersionFloor(delta, versionFloor);
      delta.endRecord();
    }
    if (encodesBase) {
      RecordWriter.writeVersionFloor(base, versionFloor);
      base.endRecord();
    }
  }

  private void finishBlocks(BlockRun.Builder deltas, BlockRun.Builder bases) {
    group.endSnapshot();
    if (capturedDelta != null && capturedBase != null) {
      deltas.getBuffer().moveSegments(capturedDelta.takeLastSegments());
      bases.getBuffer().moveSegments(capturedBase.takeLastSegments());
    }
    deltas.endSlice(group.getId());
    bases.endSlice(group.getId());
  }

  private void visitEntry(long entry, SegmentBuffer delta, SegmentBuffer base) {
    if (group.isDirty(entry)) {
      group.restoreDirtyIndex(entry);
    } else {
      encodeEntry(entry, delta, base);
    }
  }

  private void encodeEntry(long entry, SegmentBuffer delta, SegmentBuffer base) {
    if (encodesBase) {
      writeRecord(entry, base, true);
    }
    if (Entry.hasAnyDirtyMark(entry)) {
      if (encodesDelta) {
        writeRecord(entry, delta, false);
      }
      group.getSchema().getShape(Entry.getKind(entry)).markClean(entry);
    }
  }

  private void writeRecord(long entry, SegmentBuffer output, boolean isBase) {
    if (Entry.isStub(entry)) {
      RecordWriter.writeStub(output, group, entry);
      output.endRecord();
      return;
    }
    RecordWriter.beginUpdate(output, group.getSchema(), entry);
    for (Cell cell : group.getSchema().getShape(Entry.getKind(entry)).getCells()) {
      if (!cell.existsIn(entry)) {
        break;
      }
      int length = cell.getLength(entry);
      boolean isIncluded = isBase ? length > 0 : cell.isDirty(entry);
      if (isIncluded && !cell.isList()) {
        RecordWriter.writeValue(output, cell, entry);
      } else if (isIncluded) {
        int keptCount = isBase ? 0 : cell.getBaseCount(entry);
        int keptLength = isBase ? 0 : cell.getBaseLength(entry);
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
      output.endRecord(); // A block's segments may end here, so a large cell is not moved again.
    }
    RecordWriter.endUpdate(output);
    output.endRecord();
  }
}
