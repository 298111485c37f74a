package io.keyflow.state.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.state.log.ChangeTracker;
import io.keyflow.state.memory.Memory;
import io.keyflow.state.table.CellChange;
import io.keyflow.state.table.Entry;
import io.keyflow.state.table.EntryChange;
import io.keyflow.state.table.EntryKey;
import io.keyflow.state.table.HeldIndex;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import org.jspecify.annotations.Nullable;

/**
 * The headers, events and timers of a store's held keys. They are entries of their key's key group,
 * so snapshots, rollbacks and moves include them. The store does not interpret their values.
 *
 * <p>A key is held while it has a header. It does not expire then, and readers get the header
 * instead of its state.
 *
 * <p>Thread ownership: the store's writer, outside of transactions.
 */
public final class HeldEntries {
  private static final byte[] NO_BYTES = new byte[0];

  private final TableSchema schema;
  private final KeyGroupDirectory directory;
  private final ChangeTracker tracker;
  private final KeyWatches watches;
  private final EntryChange change;
  private final EntryKey rootKey;
  private long sizeBytes;

  HeldEntries(
      TableSchema schema, KeyGroupDirectory directory, ChangeTracker tracker, KeyWatches watches) {
    this.watches = watches;
    this.schema = schema;
    this.directory = directory;
    this.tracker = tracker;
    change = new EntryChange(schema);
    rootKey = new EntryKey(schema);
  }

  /** Lists the held keys and recomputes {@link #getSizeBytes}, after key groups have changed. */
  public List<GroupedKey> scanKeys() {
    List<GroupedKey> keys = new ArrayList<>();
    sizeBytes = 0;
    for (KeyGroup group : directory.listGroups()) {
      HeldIndex index = group.getHeldIndex();
      if (index != null) {
        index.getKeys().forEach(key -> keys.add(new GroupedKey(group.getId(), key)));
        sizeBytes += index.getSizeBytes();
      }
    }
    return keys;
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns null if the key is not held. */
  public byte @Nullable [] readHeader(GroupedKey key) {
    return readValue(key, HeldIndex.HEADER_NAMESPACE, 0);
  }

  public void writeHeader(GroupedKey key, byte[] header) {
    writeValue(key, HeldIndex.HEADER_NAMESPACE, 0, header);
    watches.reportChange(rootKey);
  }

  public void deleteHeader(GroupedKey key) {
    deleteValue(key, HeldIndex.HEADER_NAMESPACE, 0);
    watches.reportChange(rootKey);
  }

  public byte @Nullable [] readEvent(GroupedKey key, long sequence) {
    return readValue(key, HeldIndex.EVENT_NAMESPACE, sequence);
  }

  public void writeEvent(GroupedKey key, long sequence, byte[] event) {
    writeValue(key, HeldIndex.EVENT_NAMESPACE, sequence, event);
  }

  public void deleteEvent(GroupedKey key, long sequence) {
    deleteValue(key, HeldIndex.EVENT_NAMESPACE, sequence);
  }

  /** Returns the timestamps of a key's held timers, valid until the next write. */
  public NavigableSet<Long> getTimers(GroupedKey key, int domain) {
    HeldIndex index = directory.getGroup(key.keyGroup()).getHeldIndex();
    return (index == null ? new HeldIndex() : index).getTimestamps(key.text(), domain);
  }

  /** Holds a timer that is no longer registered. A transaction that deletes it removes it. */
  public void writeTimer(GroupedKey key, int domain, long timestamp) {
    writeValue(key, domain, timestamp, NO_BYTES);
  }

  /** Removes the held timer that has the key of a registered one, if there is any. */
  void deleteTimer(KeyGroup group, EntryKey timerKey) {
    change
        .getKey()
        .setHeldEntry(timerKey.getRootKey(), timerKey.getNamespace(), timerKey.getTimerTimestamp());
    deleteSelectedEntry(group);
  }

  /** Copies the value of an entry, as one of the {@link Elements}. */
  static byte[] copyElement(TableSchema schema, EntryCopier copier, long entry) {
    var element = new ByteWriter(0);
    copier.copyCell(schema.getMapValueCell(), entry, element);
    return element.toByteArray();
  }

  /** Sets the value of the entry that {@code change} selects. */
  static void setValue(EntryChange change, byte[] element) {
    change.clearCells();
    CellChange cell = change.getCells()[0];
    cell.setKeptElements(false, 0, 0);
    cell.setAddedElements(1, element, 0, element.length);
  }

  private byte @Nullable [] readValue(GroupedKey key, int namespace, long id) {
    long entry = selectEntry(key, namespace, id).findEntry(change.getKey());
    if (entry == Memory.NULL) {
      return null;
    }
    return Elements.readElement(
        new ByteReader(copyElement(schema, new EntryCopier(schema, length -> length), entry)));
  }

  private void writeValue(GroupedKey key, int namespace, long id, byte[] value) {
    var element = new ByteWriter(value.length + Long.BYTES + Long.BYTES);
    Elements.writeElement(element, value, 0, value.length);
    KeyGroup group = selectEntry(key, namespace, id);
    setValue(change, element.toByteArray());
    group.reserveEntries(1);
    applyWrite(group, () -> tracker.updateEntry(group, group.findEntry(change.getKey()), change));
  }

  private void deleteValue(GroupedKey key, int namespace, long id) {
    deleteSelectedEntry(selectEntry(key, namespace, id));
  }

  private void deleteSelectedEntry(KeyGroup group) {
    long entry = group.findEntry(change.getKey());
    if (entry != Memory.NULL) {
      applyWrite(group, () -> tracker.deleteEntry(group, entry, change));
    }
  }

  private void applyWrite(KeyGroup group, Runnable write) {
    sizeBytes -= group.getHeldBytes();
    group.getLock().beginWrite();
    write.run();
    group.getLock().endWrite();
    sizeBytes += group.getHeldBytes();
    Compaction.compactAfterWrite(group);
  }

  private KeyGroup selectEntry(GroupedKey key, int namespace, long id) {
    byte[] bytes = key.text().getBytes(UTF_8);
    rootKey.wrapBytes(Entry.ROOT, bytes, 0, bytes.length);
    change.getKey().setHeldEntry(rootKey, namespace, id);
    return directory.getGroup(key.keyGroup());
  }
}
