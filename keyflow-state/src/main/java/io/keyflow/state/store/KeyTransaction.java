package io.keyflow.state.store;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codec;
import io.keyflow.state.StateLimitException;
import io.keyflow.state.log.ChangeTracker;
import io.keyflow.state.memory.Memory;
import io.keyflow.state.table.CellChange;
import io.keyflow.state.table.Entry;
import io.keyflow.state.table.EntryChange;
import io.keyflow.state.table.EntryKey;
import io.keyflow.state.table.EntryShape;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.SequenceLock;
import io.keyflow.state.table.TableSchema;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The reads and writes of one event on one key. Writes are buffered until {@link #commit}, so user
 * code never runs inside a write section, and an event that throws changes nothing (K1). A key
 * whose states all become empty is removed.
 *
 * <p>Thread ownership: the store's writer, which reuses one instance.
 */
public final class KeyTransaction implements KeyState {
  private final TableSchema schema;
  private final ChangeTracker tracker;
  private final ExpiryClock clock;
  private final TimerWriter timerWriter;
  private final EntryCopier copier;
  private final EntryChange change;
  private final EntryKey key;
  private final PendingCell[] cellsBySlot;
  private final PendingMap[] maps;
  private final ByteWriter scratch = new ByteWriter();
  private final ByteReader result = new ByteReader();
  private KeyGroup group;
  private long entry;
  private boolean hasStateWrites;
  private long childWriteBytes;

  KeyTransaction(
      TableSchema schema, ChangeTracker tracker, ExpiryClock clock, TimerWriter timerWriter) {
    this.schema = schema;
    this.tracker = tracker;
    this.clock = clock;
    this.timerWriter = timerWriter;
    copier = new EntryCopier(schema, length -> length);
    change = new EntryChange(schema);
    key = change.getKey();
    EntryShape shape = schema.getShape(Entry.ROOT);
    cellsBySlot = new PendingCell[schema.getLayout().slots().size()];
    for (CellChange cell : change.getCells()) {
      cellsBySlot[cell.getCell().getSlot()] = new PendingCell(cell);
    }
    maps =
        Arrays.stream(shape.getMapFields())
            .map(field -> new PendingMap(schema, field, key))
            .toArray(PendingMap[]::new);
    group = new KeyGroup(0, schema);
  }

  @Override
  public String getKey() {
    return key.decodeText();
  }

  @Override
  public ByteReader readElements(int slot) {
    return getCell(slot).readResult(entry, scratch, result);
  }

  @Override
  public int getElementCount(int slot) {
    return getCell(slot).getResultCount(entry);
  }

  @Override
  public ByteReader readMapValue(int slot, byte[] mapKey) {
    byte[] element = getMap(slot).findWrittenElement(mapKey);
    if (element != null) {
      return result.wrap(element, 0, element.length);
    }
    scratch.reset();
    copier.copyCell(schema.getMapValueCell(), getMap(slot).findStoredEntry(group, mapKey), scratch);
    return result.wrap(scratch.getArray(), 0, scratch.getPosition());
  }

  @Override
  public int getMapSize(int slot) {
    return getMap(slot).getResultSize(entry);
  }

  @Override
  public ByteReader readMapEntries(int slot) {
    var output = new ByteWriter();
    getMap(slot).copyResult(entry, copier, output);
    return new ByteReader().wrap(output.getArray(), 0, output.getPosition());
  }

  /** Returns the last map key that this transaction looked up in {@code slot}, if any. */
  public byte @Nullable [] getLastMapKey(int slot) {
    return getMap(slot).getLastMapKey();
  }

  /** Appends to a list, or replaces a value. */
  public <T> void addElement(int slot, Codec<T> codec, T value) {
    getCell(slot).addElement(entry, codec, value);
    hasStateWrites = true;
  }

  /**
   * Like {@link #addElement}, for a value that is already in the binary form of the state's codec.
   */
  public void addEncodedElement(int slot, byte[] array, int offset, int length) {
    getCell(slot).addEncodedElement(entry, array, offset, length);
    hasStateWrites = true;
  }

  public void clearElements(int slot) {
    getCell(slot).clearElements();
    hasStateWrites = true;
  }

  /** Sets a map entry. The transaction keeps {@code mapKey}. */
  public <V> void putMapEntry(int slot, byte[] mapKey, Codec<V> codec, V value) {
    scratch.reset();
    Elements.encodeElement(scratch, codec, value);
    writeMapEntry(slot, mapKey, scratch.toByteArray());
    childWriteBytes += mapKey.length + scratch.getPosition();
  }

  public void removeMapEntry(int slot, byte[] mapKey) {
    writeMapEntry(slot, mapKey, PendingMap.REMOVED);
  }

  public void clearMap(int slot) {
    getMap(slot).clearEntries();
    hasStateWrites = true;
  }

  /** Adds a timer in time domain 0 or 1, unless the key already has it. */
  public void registerTimer(int domain, long timestamp) {
    timerWriter.addWrite(group, key, domain, timestamp, true);
    childWriteBytes += Long.BYTES;
  }

  public void deleteTimer(int domain, long timestamp) {
    timerWriter.addWrite(group, key, domain, timestamp, false);
  }

  /**
   * Applies the state writes in one write section, queues the timer writes, and ends the
   * transaction.
   *
   * @param sourceTimestamp the source time of the event, from which the key's TTL runs
   * @throws StateLimitException if the key group would exceed its size limit; nothing is applied
   */
  public void commit(long sourceTimestamp) {
    if (!hasStateWrites && !timerWriter.hasUncommittedWrites()) {
      return;
    }
    boolean hasState = prepareChange(sourceTimestamp);
    long oldEntry = entry;
    SequenceLock lock = group.getLock();
    lock.beginWrite();
    if (hasStateWrites) {
      writeState(hasState);
    }
    lock.endWrite();
    if (entry != oldEntry || maps.length > 0) {
      Compaction.compactAfterWrite(group);
    }
    timerWriter.commitWrites();
  }

  /** Starts a transaction, and discards the uncommitted writes of the previous one. */
  void begin(KeyGroup keyGroup, byte[] array, int offset, int length, int hash, long probeHint) {
    discardWrites();
    group = keyGroup;
    key.wrapHashedBytes(Entry.ROOT, array, offset, length, hash);
    key.setProbeHint(probeHint);
    entry = keyGroup.findEntry(key);
    if (entry != Memory.NULL && clock.isExpired(Entry.getTimestamp(entry))) {
      removeExpiredKey();
    }
  }

  private void removeExpiredKey() {
    for (PendingMap map : maps) {
      map.clearEntries();
    }
    group.getLock().beginWrite();
    writeState(false);
    group.getLock().endWrite();
    discardWrites();
  }

  private void discardWrites() {
    change.clearCells();
    for (PendingMap map : maps) {
      map.reset();
    }
    timerWriter.discardUncommittedWrites();
    hasStateWrites = false;
    childWriteBytes = 0;
  }

  /** Does the work that needs no write section. Returns true if the key will have any state. */
  private boolean prepareChange(long sourceTimestamp) {

    long addedBytes = childWriteBytes;
    for (CellChange cell = change.getFirstChangedCell(); cell != null; cell = cell.getNext()) {
      addedBytes += cell.getAddedLength();
    }
    boolean hasState = addedBytes > childWriteBytes || keepsAnyElement();
    int maxCreatedCount = 0;
    for (PendingMap map : maps) {
      hasState |= map.getResultSize(entry) > 0;
      maxCreatedCount += map.getWriteCount();
    }
    if (addedBytes > 0 && group.getEntryBytes() + addedBytes > KeyGroup.MAX_LIVE_BYTES) {
      throw new StateLimitException(group.getId(), KeyGroup.MAX_LIVE_BYTES);
    }
    if (entry == Memory.NULL) {
      maxCreatedCount++;
      change.setVersionAndTimestamp(
          group.getVersionFloor() + 1, clock.getChangeTimestamp(0, sourceTimestamp));
    } else {
      change.setVersionAndTimestamp(
          Entry.getVersion(entry) + 1,
          clock.getChangeTimestamp(Entry.getTimestamp(entry), sourceTimestamp));
    }
    group.reserveEntries(maxCreatedCount);
    return hasState;
  }

  private boolean keepsAnyElement() {
    for (CellChange cell : change.getCells()) {
      if (cell.getLengthAfter(entry) > 0) {
        return true;
      }
    }
    return false;
  }

  /** The root entry is created before its map entries and removed after them. */
  private void writeState(boolean hasState) {
    if (hasState) {
      entry = tracker.updateEntry(group, entry, change);
    } else if (entry == Memory.NULL) {
      return;
    }
    for (PendingMap map : maps) {
      map.applyWrites(group, entry, tracker);
    }
    if (!hasState) {
      tracker.deleteEntry(group, entry, change);
      entry = Memory.NULL;
    }
  }

  private void writeMapEntry(int slot, byte[] mapKey, byte[] element) {
    if (mapKey.length > EntryKey.MAX_SUFFIX_BYTES) {
      throw new IllegalArgumentException(
          "The map key has %d bytes; the limit is %d"
              .formatted(mapKey.length, EntryKey.MAX_SUFFIX_BYTES));
    }
    getMap(slot).putWrite(group, mapKey, element);
    hasStateWrites = true;
  }

  private PendingCell getCell(int slot) {
    return cellsBySlot[slot];
  }

  private PendingMap getMap(int slot) {
    return maps[schema.getFieldIndex(slot)];
  }
}
