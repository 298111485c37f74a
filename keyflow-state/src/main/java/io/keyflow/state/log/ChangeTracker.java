package io.keyflow.state.log;

import io.keyflow.state.memory.Memory;
import io.keyflow.state.table.Cell;
import io.keyflow.state.table.CellChange;
import io.keyflow.state.table.Entry;
import io.keyflow.state.table.EntryChange;
import io.keyflow.state.table.EntryKey;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.Stub;
import io.keyflow.state.table.TableSchema;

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

  /** The approximate size of a stub's record without its key. */
  private static final int STUB_RECORD_BYTES = 30;

  private final TableSchema schema;
  private final UndoLog undoLog;
  private final Snapshotter snapshotter;
  private final SaveTracker saves;
  private boolean isUndoRecordOpen;

  /** Keeps the compiler from removing the loads of {@link #prefetchDeletions}. */
  @SuppressWarnings("unused")
  private long loadedSum;

  public ChangeTracker(
      TableSchema schema, UndoLog undoLog, Snapshotter snapshotter, SaveTracker saves) {
    this.schema = schema;
    this.undoLog = undoLog;
    this.snapshotter = snapshotter;
    this.saves = saves;
  }

  /** Announces a change that readers can observe, and that gives its key {@code timestamp}. */
  public void announceChange(long timestamp) {
    saves.recordChange(timestamp);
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

  /**
   * Like {@link KeyGroup#putStub}, for the existing root entry whose key {@code change} has. The
   * change's cells are overwritten.
   */
  public void putStub(KeyGroup group, long entry, EntryChange change, Stub stub) {
    trackRemovalOfContents(group, entry, change);
    group.addDirtyBytes(STUB_RECORD_BYTES - RECORD_OVERHEAD_BYTES);
    group.putStub(entry, change.getKey(), stub);
  }

  /** Creates a stub for the key of {@code change}, which has no entry and changes no cell. */
  public void createStub(KeyGroup group, EntryChange change, Stub stub) {
    trackCreation(group, group.putStub(Memory.NULL, change.getKey(), stub), change);
    group.addDirtyBytes(STUB_RECORD_BYTES - RECORD_OVERHEAD_BYTES);
  }

  /**
   * Replaces a stub by the root entry that {@code change} fills, and returns that entry. Every cell
   * is dirty with an empty base, so the next delta has the whole key, and later changes before the
   * barrier need no undo record.
   */
  public long replaceStub(KeyGroup group, long stubEntry, EntryChange change) {
    trackStub(group, stubEntry, change.getKey());
    long entry = group.applyChange(group.clearStub(stubEntry), change);
    for (CellChange cell : change.getCells()) {
      cell.getCell().markDirty(entry, 0, 0);
      group.addDirtyBytes(cell.getCell().getLength(entry));
    }
    return entry;
  }

  /** Loads the memory in which {@link #deleteEntry} records a deletion in {@code group}. */
  public void prefetchDeletions(KeyGroup group) {
    loadedSum += Memory.getByte(snapshotter.predictDeletionAddress(group));
  }

  /** Deletes the entry whose key {@code change} has. The change's cells are overwritten. */
  public void deleteEntry(KeyGroup group, long entry, EntryChange change) {
    trackRemovalOfContents(group, entry, change);
    if (Entry.isCreatedSinceBarrier(entry)) {
      group.addDirtyBytes(-change.getKey().getLength() - RECORD_OVERHEAD_BYTES);
    } else {
      snapshotter.recordDeletion(group, entry);
    }
    if (Entry.isKey(entry) && Entry.getVersion(entry) >= group.getVersionFloor()) {
      if (undoLog.isRecording()) {
        RecordWriter.writeVersionFloor(undoLog.beginRecord(group), group.getVersionFloor());
        undoLog.endRecord();
      }
      group.setVersionFloor(Entry.getVersion(entry) + 1);
    }
    if (Entry.isKey(entry)) {
      saves.recordRemoval(group);
    }
    group.removeEntry(entry, change.getKey());
  }

  private void trackRemovalOfContents(KeyGroup group, long entry, EntryChange change) {
    if (Entry.isStub(entry)) {
      trackStub(group, entry, change.getKey());
      return;
    }
    change.clearCells();
    for (CellChange cellChange : change.getCells()) {
      cellChange.setEmpty();
    }
    trackUpdate(group, entry, change);
  }

  private void trackStub(KeyGroup group, long stubEntry, EntryKey key) {
    if (!group.isDirty(stubEntry)) {
      if (group.isSnapshotInProgress()) {
        snapshotter.captureEntry(group, stubEntry);
      }
      group.markDirty(stubEntry, key, false);
      group.addDirtyBytes(key.getLength() + RECORD_OVERHEAD_BYTES);
    }
    if (undoLog.isRecording() && !Entry.isCreatedSinceBarrier(stubEntry)) {
      RecordWriter.writeStub(undoLog.beginRecord(group), group, stubEntry);
      undoLog.endRecord();
    }
  }

  private void trackCreation(KeyGroup group, long entry, EntryChange change) {
    group.markDirty(entry, change.getKey(), true);
    int dirtyBytes = change.getKey().getLength() + RECORD_OVERHEAD_BYTES;
    for (CellChange cell = change.getFirstChangedCell(); cell != null; cell = cell.getNext()) {
      cell.getCell().markDirty(entry, 0, 0);
      dirtyBytes += cell.getAddedLength();
    }
    group.addDirtyBytes(dirtyBytes);
    if (undoLog.isRecording()) {
      RecordWriter.writeDeletion(undoLog.beginRecord(group), schema, entry);
      undoLog.endRecord();
    }
  }

  private void trackUpdate(KeyGroup group, long entry, EntryChange change) {
    int dirtyBytes = 0;
    if (!group.isDirty(entry)) {
      if (group.isSnapshotInProgress()) {
        snapshotter.captureEntry(group, entry);
      }
      group.markDirty(entry, change.getKey(), false);
      dirtyBytes = change.getKey().getLength() + RECORD_OVERHEAD_BYTES;
      isUndoRecordOpen = undoLog.isRecording();
      if (isUndoRecordOpen) {
        RecordWriter.beginUpdate(undoLog.beginRecord(group), schema, entry);
      }
    }
    for (CellChange cell = change.getFirstChangedCell(); cell != null; cell = cell.getNext()) {
      dirtyBytes +=
          cell.getCell().isList() ? trackList(group, entry, cell) : trackValue(group, entry, cell);
    }
    group.addDirtyBytes(dirtyBytes);
    if (isUndoRecordOpen) {
      isUndoRecordOpen = false;
      RecordWriter.endUpdate(undoLog.getBuffer());
      undoLog.endRecord();
    }
  }

  /** Starts the update's undo record, once. Returns false if the entry needs none. */
  private boolean openUndoRecord(KeyGroup group, long entry) {
    if (!isUndoRecordOpen && undoLog.isRecording() && !Entry.isCreatedSinceBarrier(entry)) {
      isUndoRecordOpen = true;
      RecordWriter.beginCellUpdate(undoLog.beginRecord(group), schema, entry);
    }
    return isUndoRecordOpen;
  }

  /** Logs the value on its first change, and returns the growth of its delta. */
  private int trackValue(KeyGroup group, long entry, CellChange change) {
    Cell cell = change.getCell();
    int length = cell.getLength(entry);
    if (cell.isDirty(entry)) {
      return change.getAddedLength() - length;
    }
    cell.markDirty(entry, 0, 0);
    if (openUndoRecord(group, entry)) {
      RecordWriter.writeValue(undoLog.getBuffer(), cell, entry);
    }
    return change.getAddedLength();
  }

  /** Shrinks the list's base by what the change drops, and returns the growth of its delta. */
  private int trackList(KeyGroup group, long entry, CellChange change) {
    Cell cell = change.getCell();
    int length = cell.getLength(entry);
    boolean isDirty = cell.isDirty(entry);
    int count = cell.getCount(entry);
    int baseCount = isDirty ? cell.getBaseCount(entry) : count;
    int baseLength = isDirty ? cell.getBaseLength(entry) : length;
    int droppedLength = length - change.getKeptLength();
    int droppedBaseCount = Math.min(count - change.getKeptCount(), baseCount);
    int droppedBaseLength = Math.min(droppedLength, baseLength);
    baseCount -= droppedBaseCount;
    baseLength -= droppedBaseLength;
    cell.markDirty(entry, baseCount, baseLength);
    if ((!isDirty || droppedBaseCount > 0) && openUndoRecord(group, entry)) {
      RecordWriter.writeList(
          undoLog.getBuffer(),
          cell,
          entry,
          baseCount,
          baseLength,
          droppedBaseCount,
          0,
          droppedBaseLength);
    }
    return change.getAddedLength() - (droppedLength - droppedBaseLength);
  }
}
