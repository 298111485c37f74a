package io.keyflow.state.store;

import io.keyflow.state.log.ChangeTracker;
import io.keyflow.state.memory.Memory;
import io.keyflow.state.table.CellChange;
import io.keyflow.state.table.EntryChange;
import io.keyflow.state.table.EntryKey;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.MapField;
import io.keyflow.state.table.TableSchema;
import java.nio.ByteBuffer;
import java.util.Map;

/**
 * Writes the map entries and timers of a key.
 *
 * <p>Thread ownership: the store's writer, inside a write section of the key group.
 */
final class ChildWriter {
  private final ChangeTracker tracker;
  private final EntryChange change;
  private final EntryKey childKey;

  ChildWriter(TableSchema schema, ChangeTracker tracker) {
    this.tracker = tracker;
    this.change = new EntryChange(schema);
    this.childKey = change.getKey();
  }

  @SuppressWarnings("ByteBufferBackingArray") // Each buffer wraps exactly one whole map key.
  void writeMap(KeyGroup group, long rootEntry, EntryKey rootKey, PendingMap map) {
    MapField field = map.getField();
    while (map.isCleared() && field.getSize(rootEntry) > 0) {
      long entry = field.getFirstEntry(rootEntry);
      childKey.loadFromEntry(entry);
      tracker.deleteEntry(group, entry, change);
    }
    for (Map.Entry<ByteBuffer, byte[]> write : map.getWrites().entrySet()) {
      childKey.setMapEntry(rootKey, field.getSlot(), write.getKey().array());
      long entry = group.findEntry(childKey);
      byte[] element = write.getValue();
      if (element.length > 0) {
        CellChange value = change.getCells()[0];
        value.setKeptElements(false, 0, 0);
        value.setAddedElements(1, element, 0, element.length);
        tracker.updateEntry(group, entry, change);
      } else if (entry != Memory.NULL) {
        tracker.deleteEntry(group, entry, change);
      }
    }
  }

  void writeTimer(
      KeyGroup group, EntryKey rootKey, int domain, long timestamp, boolean isRegistered) {
    change.clearCells();
    childKey.setTimer(rootKey, domain, timestamp);
    long entry = group.findEntry(childKey);
    if (isRegistered && entry == Memory.NULL) {
      tracker.updateEntry(group, entry, change);
    } else if (!isRegistered && entry != Memory.NULL) {
      tracker.deleteEntry(group, entry, change);
    }
  }
}
