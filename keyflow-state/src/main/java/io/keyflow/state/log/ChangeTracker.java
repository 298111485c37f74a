package io.keyflow.state.log;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.state.memory.Memory;
import io.keyflow.state.table.Cell;
import io.keyflow.state.table.CellChange;
import io.keyflow.state.table.Entry;
import io.keyflow.state.table.EntryChange;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.TableSchema;
import org.jspecify.annotations.Nullable;

/**
 * Applies the changes of events so that they can be undone and checkpointed. It marks what changed,
 * and logs a byte only when a change destroys it and it existed at the last barrier. A hot key
 * therefore logs at most its own size in each checkpoint interval.
 *
 * <p>Thread ownership: the store's writer, inside a write section of the key group.
 */
public final class ChangeTracker {
  /** The approximate size of a record without its key and elements. */
  private static final int RECORD_OVERHEAD_BYTES = 12;

  private final TableSchema schema;
  private final UndoLog undoLog;
  private final Snapshotter snapshotter;

  public ChangeTracker(TableSchema schema, UndoLog undoLog, Snapshotter snapshotter) {
    this.schema = schema;
    this.undoLog = undoLog;
    this.snapshotter = snapshotter;
  }

  /** Like {@link KeyGroup#applyChange}, for a change that only appends. */
  public long updateEntry(KeyGroup group, long oldEntry, EntryChange change) {
    if (oldEntry != Memory.NULL) {
      trackUpdate(group, oldEntry, change);
    }
    long entry = group.applyChange(oldEntry, change);
    if (oldEntry == Memory.NULL) {
      trackCreation(group, entry, change);
    }
    return entry;
  }

  /** Deletes the entry whose key {@code change} has. The change's cells are overwritten. */
  public void deleteEntry(KeyGroup group, long entry, EntryChange change) {
    for (CellChange cellChange : change.getCells()) {
      cellChange.setEmpty();
    }
    trackUpdate(group, entry, change);
    if (Entry.isCreatedSinceBarrier(entry)) {
      group.addDirtyBytes(-change.getKey().getLength() - RECORD_OVERHEAD_BYTES);
    } else {
      snapshotter.recordDeletion(group, entry);
    }
    if (change.getKey().getKind() == Entry.ROOT
        && Entry.getVersion(entry) >= group.getVersionFloor()) {
      if (undoLog.isRecording()) {
        RecordWriter.writeVersionFloor(undoLog.beginRecord(group), group.getVersionFloor());
        undoLog.endRecord();
      }
      group.setVersionFloor(Entry.getVersion(entry) + 1);
    }
    group.removeEntry(entry, change.getKey());
  }

  private void trackCreation(KeyGroup group, long entry, EntryChange change) {
    group.markDirty(entry, true);
    int dirtyBytes = change.getKey().getLength() + RECORD_OVERHEAD_BYTES;
    for (CellChange cellChange : change.getCells()) {
      if (cellChange.isPresent()) {
        cellChange.getCell().markDirty(entry, 0, 0);
        dirtyBytes += cellChange.getAddedLength();
      }
    }
    group.addDirtyBytes(dirtyBytes);
    if (undoLog.isRecording()) {
      RecordWriter.writeDeletion(undoLog.beginRecord(group), schema, entry);
      undoLog.endRecord();
    }
  }

  private void trackUpdate(KeyGroup group, long entry, EntryChange change) {
    boolean isFirstChange = !group.isDirty(entry);
    if (isFirstChange && group.isSnapshotInProgress()) {
      snapshotter.captureEntry(group, entry);
    }
    boolean needsUndo = undoLog.isRecording() && !Entry.isCreatedSinceBarrier(entry);

    ByteWriter undo = null;
    if (needsUndo && (isFirstChange || destroysBase(entry, change))) {
      undo = undoLog.beginRecord(group);
      RecordWriter.beginUpdate(undo, schema, entry);
    }
    int dirtyBytes = 0;
    if (isFirstChange) {
      group.markDirty(entry, false);
      dirtyBytes = change.getKey().getLength() + RECORD_OVERHEAD_BYTES;
    }
    for (CellChange cellChange : change.getCells()) {
      if (cellChange.isPresent()) {
        dirtyBytes += trackCell(entry, cellChange, undo);
      }
    }
    group.addDirtyBytes(dirtyBytes);
    if (undo != null) {
      RecordWriter.endUpdate(undo);
      undoLog.endRecord();
    }
  }

  /** Returns true if the change is the first to a cell, or drops elements of a cell's base. */
  private static boolean destroysBase(long entry, EntryChange change) {
    for (CellChange cellChange : change.getCells()) {
      Cell cell = cellChange.getCell();
      if (cellChange.isPresent()
          && (!cell.isDirty(entry)
              || (cell.getBaseCount(entry) > 0
                  && cellChange.getKeptCount() < cell.getCount(entry)))) {
        return true;
      }
    }
    return false;
  }

  /** Shrinks the cell's base by what the change drops, and returns the growth of its delta. */
  private static int trackCell(long entry, CellChange change, @Nullable ByteWriter undo) {
    Cell cell = change.getCell();
    int count = cell.getCount(entry);
    int length = cell.getLength(entry);
    boolean isDirty = cell.isDirty(entry);
    int baseCount = isDirty ? cell.getBaseCount(entry) : count;
    int baseLength = isDirty ? cell.getBaseLength(entry) : length;
    int droppedLength = length - change.getKeptLength();
    int droppedBaseCount = Math.min(count - change.getKeptCount(), baseCount);
    int droppedBaseLength = Math.min(droppedLength, baseLength);
    baseCount -= droppedBaseCount;
    baseLength -= droppedBaseLength;
    cell.markDirty(entry, baseCount, baseLength);
    if (undo != null && (!isDirty || droppedBaseCount > 0)) {
      RecordWriter.writeCell(
          undo, cell, entry, baseCount, baseLength, droppedBaseCount, 0, droppedBaseLength);
    }
    return change.getAddedLength() - (droppedLength - droppedBaseLength);
  }
}
