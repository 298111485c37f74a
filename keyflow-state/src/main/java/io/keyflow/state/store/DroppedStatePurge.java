package io.keyflow.state.store;

import io.keyflow.state.log.ChangeTracker;
import io.keyflow.state.memory.Memory;
import io.keyflow.state.table.CellChange;
import io.keyflow.state.table.Entry;
import io.keyflow.state.table.EntryChange;
import io.keyflow.state.table.EntryKey;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.MapField;
import io.keyflow.state.table.TableSchema;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Queue;

/**
 * Removes the contents of dropped states by logged writes, at a rate that keeps the undo log and
 * the deltas small. Reads already ignore them, so its timing affects memory only. A cold key loses
 * them when it is loaded or its segment is compacted.
 *
 * <p>Thread ownership: the store's writer.
 */
final class DroppedStatePurge {
  private static final long STEP_INTERVAL_MILLIS = 20;
  private static final long STEP_BUDGET_BYTES = 256 << 10;

  /** The cost of inspecting an entry, and of changing one, as a number of logged bytes. */
  private static final long SCAN_COST_BYTES = 32;

  private static final long CHANGE_COST_BYTES = 128;

  private final TableSchema schema;
  private final KeyGroupDirectory directory;
  private final ChangeTracker tracker;
  private final ListPrefixWriter prefixWriter;
  private final EntryChange rootChange;
  private final EntryChange mapChange;
  private final BitSet unscannedKeyGroups = new BitSet();

  /** The remaining keys of {@link #keyGroup} that had dropped state. */
  private final Queue<byte[]> keys = new ArrayDeque<>();

  private int keyGroup;
  private long lastStepMillis;
  private long budgetBytes;

  DroppedStatePurge(TableSchema schema, KeyGroupDirectory directory, ChangeTracker tracker) {
    this.schema = schema;
    this.directory = directory;
    this.tracker = tracker;
    prefixWriter = new ListPrefixWriter(schema, tracker);
    rootChange = new EntryChange(schema);
    mapChange = new EntryChange(schema);
  }

  /** Call it whenever the key group may have gained dropped state. */
  void scheduleKeyGroup(KeyGroup group) {
    if (schema.hasDroppedStates()) {
      unscannedKeyGroups.set(group.getId());
    }
  }

  void runStep(long nowMillis) {
    if (!hasWork() || Math.abs(nowMillis - lastStepMillis) < STEP_INTERVAL_MILLIS) {
      return;
    }
    lastStepMillis = nowMillis;
    budgetBytes = Math.min(0, budgetBytes) + STEP_BUDGET_BYTES;
    while (budgetBytes > 0 && hasWork()) {
      KeyGroup group = directory.findGroup(keyGroup);
      if (keys.isEmpty() || group == null) {
        scanNextKeyGroup();
      } else if (purgeKey(group, keys.element())) {
        keys.remove();
      }
    }
  }

  private boolean hasWork() {
    return !keys.isEmpty() || !unscannedKeyGroups.isEmpty();
  }

  private void scanNextKeyGroup() {
    keys.clear();
    keyGroup = Math.max(0, unscannedKeyGroups.nextSetBit(0));
    unscannedKeyGroups.clear(keyGroup);
    KeyGroup group = directory.findGroup(keyGroup);
    if (group == null) {
      return;
    }
    budgetBytes -= (group.getEntryCount() + 1) * SCAN_COST_BYTES;
    EntryKey key = rootChange.getKey();
    group.forEachHotEntry(
        entry -> {
          if (Entry.getKind(entry) == Entry.ROOT && schema.hasElements(entry, true)) {
            key.loadFromEntry(entry);
            keys.add(Arrays.copyOf(key.getArray(), key.getLength()));
          }
        });
  }

  /** Returns false if the budget has ended within a map of the key. */
  private boolean purgeKey(KeyGroup group, byte[] key) {
    budgetBytes -= CHANGE_COST_BYTES;
    rootChange.getKey().wrapBytes(Entry.ROOT, key, 0, key.length);
    long entry = group.findEntry(rootChange.getKey());
    if (entry == Memory.NULL || Entry.isStub(entry)) {
      return true;
    }
    group.getLock().beginWrite();
    entry = group.widenEntry(entry);
    boolean isDone = purgeMaps(group, entry);
    if (rootChange.getKey().isListPart()) {
      budgetBytes -= CHANGE_COST_BYTES * schema.countElements(ListPrefix.getSlot(key), entry);
      ListPrefix.selectOwner(key, rootChange.getKey());
      prefixWriter.trimPrefix(group, rootChange.getKey(), ListPrefix.getSlot(key), 0);
    } else if (isDone) {
      purgeCells(group, entry);
    }
    group.getLock().endWrite();
    Compaction.compactAfterWrite(group);
    return isDone;
  }

  private boolean purgeMaps(KeyGroup group, long rootEntry) {
    for (MapField map : schema.getShape(Entry.ROOT).getMapFields()) {
      while (isDropped(map.getSlot()) && map.getSize(rootEntry) > 0) {
        if (budgetBytes <= 0) {
          return false;
        }
        long entry = map.getFirstEntry(rootEntry);
        budgetBytes -= CHANGE_COST_BYTES + schema.getMapValueCell().getLength(entry);
        mapChange.getKey().loadFromEntry(entry);
        tracker.deleteEntry(group, entry, mapChange);
      }
    }
    return true;
  }

  private void purgeCells(KeyGroup group, long entry) {
    rootChange.clearCells();
    for (CellChange change : rootChange.getCells()) {
      int length = change.getCell().getLength(entry);
      if (isDropped(change.getCell().getSlot()) && length > 0) {
        budgetBytes -= length;
        change.setEmpty();
      }
    }
    if (schema.hasOnlyDroppedStates(entry)) {
      tracker.deleteEntry(group, entry, rootChange);
    } else if (rootChange.getFirstChangedCell() != null) {
      rootChange.keepVersionAndTimestamp();
      tracker.updateEntry(group, entry, rootChange);
    }
  }

  private boolean isDropped(int slot) {
    return schema.getLayout().slots().get(slot).isDropped();
  }
}
