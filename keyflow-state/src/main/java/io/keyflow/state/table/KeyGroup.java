package io.keyflow.state.table;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import io.keyflow.state.cold.ColdAddress;
import io.keyflow.state.cold.SegmentUsage;
import io.keyflow.state.memory.Memory;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one key group, with their index, map links and timer heaps. It logs nothing.
 *
 * <p>Thread ownership: one writer, which opens a section of {@link #getLock} around each set of
 * changes that readers must see together. Readers call {@link #findEntry}, {@link #findHeldHeader},
 * {@link #findColdAddress} and {@link #getVersionFloor} only. An entry's address is valid until
 * that entry changes or is compacted.
 *
 * <p>Invariant: every map entry has a root entry, which is not a stub.
 */
public final class KeyGroup {
  private final int id;
  private final SequenceLock lock = new SequenceLock();
  private final HashIndex index = new HashIndex();
  private final EntryArena arena = new EntryArena();
  private final TimerHeap[] timerHeaps = {new TimerHeap(), new TimerHeap()};

  private TableSchema schema;

  /** The arenas' live bytes, copied so that an update in place need not load an arena. */
  private long entryBytes;

  private @Nullable HeldIndex heldIndex;

  /** Null until a sorted map has had an entry. */
  private @Nullable SortedIndex sortedIndex;

  private @Nullable StubTable stubs;
  private volatile List<MapEntryListener> mapListeners = List.of();
  private int keyCount;
  private int listPartCount;
  private long versionFloor;
  private long oldestTimestamp = Long.MAX_VALUE;
  private volatile long maxExpiredTimestamp = Long.MAX_VALUE;
  private volatile long removalCheckpointId;
  private long adoptionCheckpointId;
  private long dirtyBytes;
  private long previousDirtyBytes;
  private int intervalParity;
  private boolean isSnapshotInProgress;

  public KeyGroup(int id, TableSchema schema) {
    this.id = id;
    this.schema = schema;
  }

  public int getId() {
    return id;
  }

  public TableSchema getSchema() {
    return schema;
  }

  /** Replaces the schema with one that extends it. No entry changes. */
  public void setSchema(TableSchema extendedSchema) {
    schema = extendedSchema;
  }

  public SequenceLock getLock() {
    return lock;
  }

  /** Returns the time after which no key's last change counts as expired. Readers may call this. */
  public long getMaxExpiredTimestamp() {
    return maxExpiredTimestamp;
  }

  public void setMaxExpiredTimestamp(long timestamp) {
    maxExpiredTimestamp = timestamp;
  }

  /** Returns the least checkpoint that has all removals of keys so far. Readers may call this. */
  public long getRemovalCheckpointId() {
    return removalCheckpointId;
  }

  public void setRemovalCheckpointId(long checkpointId) {
    if (checkpointId != removalCheckpointId) {
      removalCheckpointId = checkpointId;
    }
  }

  /** Returns the checkpoint as of which its store has adopted it. Readers may call this. */
  public long getAdoptionCheckpointId() {
    return adoptionCheckpointId;
  }

  /** Must precede the key group's publication to readers. */
  public void setAdoptionCheckpointId(long checkpointId) {
    adoptionCheckpointId = checkpointId;
  }

  /** Any thread may call this. A concurrent write may be unreported. */
  public synchronized void addMapListener(MapEntryListener listener) {
    mapListeners = Stream.concat(mapListeners.stream(), Stream.of(listener)).toList();
  }

  /** Any thread may call this. */
  public synchronized void removeMapListener(MapEntryListener listener) {
    // An empty result is the shared empty list, which a write finds in the cache.
    mapListeners =
        List.copyOf(
            mapListeners.stream()
                .filter(other -> !other.equals(listener))
                .collect(Collectors.toList()));
  }

  /** Returns the address of the entry, or the null address. */
  public long findEntry(EntryKey key) {
    return index.findEntry(key);
  }

  /**
   * Moves a root entry if it is narrow, so that it has all fields, and returns its address. Like a
   * compaction, that changes no contents. The entry must not be a stub.
   */
  public long widenEntry(long rootEntry) {
    if (Entry.isStub(rootEntry)) {
      throw new IllegalStateException("Cannot write to a cold key of key group " + id);
    }
    EntryShape shape = schema.getShape(Entry.ROOT);
    if (!shape.isNarrow(rootEntry)) {
      return rootEntry;
    }
    long entry = EntryAllocation.allocateWideCopy(arena, rootEntry, shape);
    replaceEntry(rootEntry, entry);
    return entry;
  }

  /**
   * Applies a change and returns the entry's address afterwards.
   *
   * @param oldEntry the entry of the change's key, which must not be narrow, or the null address
   */
  public long applyChange(long oldEntry, EntryChange change) {
    long entry = oldEntry;
    if (oldEntry == Memory.NULL) {
      entry = createEntry(change);
    } else if (!EntryAllocation.fitsInPlace(oldEntry, change)) {
      entry = EntryAllocation.allocateEntry(arena, oldEntry, change);
      replaceEntry(oldEntry, entry);
    } else if (sortedIndex != null && change.getKey().getKind() == Entry.MAP_ENTRY) {
      sortedIndex.replaceEntry(entry, entry);
    }
    for (CellChange cell = change.getFirstChangedCell(); cell != null; cell = cell.getNext()) {
      cell.getCell().applyChange(entry, cell);
    }
    if (change.getKey().getKind() == Entry.ROOT && change.hasVersionAndTimestamp()) {
      Entry.setVersionAndTimestamp(entry, change.getVersion(), change.getTimestamp());
      oldestTimestamp = Math.min(oldestTimestamp, change.getTimestamp());
    } else if (change.getKey().getKind() == Entry.MAP_ENTRY) {
      notifyMapListeners(entry, false);
    }
    return entry;
  }

  /**
   * Makes a key cold, or moves its record, and returns the stub's address.
   *
   * @param oldEntry the key's root entry, which must have no map entries, or the null address
   */
  public long putStub(long oldEntry, EntryKey key, Stub stub) {
    if (oldEntry != Memory.NULL && hasMapEntries(oldEntry)) {
      throw new IllegalStateException("Cannot replace a key that still has map entries by a stub");
    }
    oldestTimestamp = Math.min(oldestTimestamp, stub.timestamp());
    StubTable table = stubs == null ? new StubTable(id) : stubs;
    if (Entry.isStub(oldEntry)) {
      table.updateStub(oldEntry, stub);
      return oldEntry;
    }
    long entry = table.addStub(key, stub);
    stubs = table;
    if (oldEntry == Memory.NULL) {
      reserveEntries(1);
      index.insertEntry(key.getHash(), entry);
      countRootEntries(key, 1);
      updateEntryBytes();
    } else {
      Entry.copyMarks(oldEntry, entry);
      replaceEntry(oldEntry, entry);
    }
    return entry;
  }

  /** Replaces a stub by a root entry with its version and timestamp, and without elements. */
  public long clearStub(long stubEntry) {
    long entry = EntryAllocation.allocateWideCopy(arena, stubEntry, schema.getShape(Entry.ROOT));
    index.replaceEntry(stubEntry, entry);
    freeStub(stubEntry);
    return entry;
  }

  /** Returns null if the key group has had no cold key since its stubs were last compacted. */
  public @Nullable StubTable getStubs() {
    return stubs;
  }

  /** Returns null unless {@code entry}, which may be the null address, is a stub. */
  public @Nullable ColdAddress findColdAddress(long entry) {
    StubTable table = stubs;
    return table != null && Entry.isStub(entry) ? table.findAddress(entry) : null;
  }

  /** Returns the segments that stubs refer to, oldest first. */
  public List<SegmentUsage> listSegments() {
    return stubs == null ? List.of() : stubs.listSegments();
  }

  /** Removes the entry of {@code key}. A root entry must have no map entries. */
  public void removeEntry(long entry, EntryKey key) {
    switch (key.getKind()) {
      case Entry.ROOT -> {
        if (hasMapEntries(entry)) {
          throw new IllegalStateException("Cannot remove a key that still has map entries");
        }
        countRootEntries(key, -1);
      }
      case Entry.MAP_ENTRY -> {
        notifyMapListeners(entry, true);
        unlinkMapEntry(entry, key);
      }
      case Entry.HELD -> removeHeldEntry(entry, key);
      default -> timerHeaps[key.getNamespace()].removeEntry(entry);
    }
    index.removeEntry(entry);
    if (stubs != null && Entry.isStub(entry)) {
      freeStub(entry);
    } else {
      freeEntry(entry);
      arena.allowReuse(entry);
    }
  }

  /** Grows the index for {@code count} more entries, without excluding readers meanwhile. */
  public void reserveEntries(int count) {
    index.growFor(index.getSize() + count, lock);
  }

  /** Sizes new chunks as if the key group already held {@code bytes}, until a call with 0. */
  public void setExpectedBytes(long bytes) {
    arena.setExpectedBytes(bytes);
  }

  /** Returns the size of the freed entries that compaction has not reclaimed yet. */
  public long getGarbageBytes() {
    return arena.getFreedBytes() + (stubs == null ? 0 : stubs.getArena().getFreedBytes());
  }

  /** Reclaims the oldest chunk of a key group that has garbage, and returns the chunk's size. */
  public long compactOldestChunk() {
    lock.beginWrite();
    long chunkBytes = selectSparsestArena().evacuateOldestChunk(this::moveEntry);
    if (stubs != null && stubs.getArena().getAllocatedBytes() == 0) {
      stubs = null;
    }
    lock.endWrite();
    index.shrinkIfSparse(lock);
    return chunkBytes;
  }

  /**
   * Moves memory below {@code relocationLimit}, changing only addresses; returns the bytes moved.
   */
  public long relocateMemory(long relocationLimit) {
    lock.beginWrite();
    index.relocateTable(relocationLimit);
    for (TimerHeap heap : timerHeaps) {
      heap.relocateNodes(relocationLimit);
    }
    if (sortedIndex != null) {
      sortedIndex.relocateTrees(relocationLimit);
    }
    long copiedBytes = arena.relocateChunks(relocationLimit, this::redirectReferences);
    if (stubs != null) {
      copiedBytes += stubs.getArena().relocateChunks(relocationLimit, this::redirectReferences);
    }
    lock.endWrite();
    return copiedBytes;
  }

  /** Visits all entries in allocation order. The consumer may remove entries, but not add any. */
  public void forEachEntry(LongConsumer consumer) {
    forEachHotEntry(consumer);
    if (stubs != null) {
      stubs.getArena().forEachEntry(consumer);
    }
  }

  /** Like {@link #forEachEntry}, without the stubs. */
  public void forEachHotEntry(LongConsumer consumer) {
    arena.forEachEntry(consumer);
  }

  /** Marks a clean entry as changed since the last barrier. */
  public void markDirty(long entry, EntryKey key, boolean isCreated) {
    Entry.markDirty(entry, intervalParity, isCreated);
    index.markDirty(entry, key.getProbeHint());
  }

  /** Adjusts the estimated size of the next delta. */
  public void addDirtyBytes(long byteCount) {
    dirtyBytes = Math.max(1, dirtyBytes + byteCount);
  }

  /** Returns the estimated size of the next delta, which is 0 only if nothing has changed. */
  public long getDirtyBytes() {
    return dirtyBytes;
  }

  /** Returns the larger of {@link #getDirtyBytes} and its value at {@link #recordBarrier}. */
  public long getRecentDirtyBytes() {
    return Math.max(dirtyBytes, previousDirtyBytes);
  }

  /** Call it at every barrier, also at one for which the key group has no block. */
  public void recordBarrier() {
    previousDirtyBytes = dirtyBytes;
  }

  /** Returns true if the entry has changed since the last barrier. */
  public boolean isDirty(long entry) {
    return Entry.isDirty(entry, intervalParity);
  }

  /**
   * Marks a barrier. The caller marks the entries that were dirty clean before the snapshot ends.
   */
  public void beginSnapshot() {
    intervalParity ^= 1;
    isSnapshotInProgress = true;
    dirtyBytes = 0;
  }

  public void endSnapshot() {
    isSnapshotInProgress = false;
  }

  public boolean isSnapshotInProgress() {
    return isSnapshotInProgress;
  }

  /** Empties the index's list of the entries that have a dirty mark. */
  public void clearDirtyIndex() {
    index.clearDirtyBits();
  }

  /** Lists every entry in the index as if it had a dirty mark. */
  public void fillDirtyIndex() {
    index.setDirtyBits();
  }

  public boolean isInDirtyIndex(long entry) {
    return index.isDirty(entry);
  }

  /** Lists a dirty entry in the index again. */
  public void restoreDirtyIndex(long entry) {
    index.markDirty(entry, 0);
  }

  /** Ends a rollback, which has marked every entry clean. */
  public void resetDirtyTracking() {
    if (dirtyBytes > 0) {
      clearDirtyIndex();
      dirtyBytes = 0;
    }
  }

  /** Returns the version of every absent key: above the last version of any removed key. */
  public long getVersionFloor() {
    return versionFloor;
  }

  public void setVersionFloor(long versionFloor) {
    this.versionFloor = versionFloor;
  }

  /** Returns a lower bound on the timestamps of the root entries. */
  public long getOldestTimestamp() {
    return oldestTimestamp;
  }

  public void setOldestTimestamp(long oldestTimestamp) {
    this.oldestTimestamp = oldestTimestamp;
  }

  public int getTimerCount(int domain) {
    return timerHeaps[domain].getSize();
  }

  /** Returns the timestamp of the earliest timer, or {@code Long.MAX_VALUE} if there is none. */
  public long getFirstTimerTimestamp(int domain) {
    return getTimerCount(domain) == 0 ? Long.MAX_VALUE : timerHeaps[domain].getFirstTimestamp();
  }

  /**
   * Returns the earliest timer of {@code rootKey} up to {@code maxTimestamp}, or {@code
   * Long.MAX_VALUE}. It may visit all timers up to that time.
   */
  public long findFirstTimerTimestamp(EntryKey rootKey, int domain, long maxTimestamp) {
    return timerHeaps[domain].findFirstTimestamp(0, maxTimestamp, rootKey::ownsTimer);
  }

  /** Returns the entry of the earliest timer, which must exist. */
  public long getFirstTimerEntry(int domain) {
    return timerHeaps[domain].getFirstEntry();
  }

  /** Returns null if no key is held. Readers may only compare the result with null. */
  public @Nullable HeldIndex getHeldIndex() {
    return heldIndex;
  }

  public long getHeldBytes() {
    return heldIndex == null ? 0 : heldIndex.getSizeBytes();
  }

  /**
   * Returns the header entry of a held key, or the null address.
   *
   * @param headerKey is overwritten
   */
  public long findHeldHeader(EntryKey rootKey, EntryKey headerKey) {
    if (heldIndex == null) {
      return Memory.NULL;
    }
    headerKey.setHeldEntry(rootKey, HeldIndex.HEADER_NAMESPACE, 0);
    return findEntry(headerKey);
  }

  /** Returns by how much {@link #applyChange} would increase the size of an entry. */
  public long computeGrowthBytes(long oldEntry, EntryChange change) {
    if (oldEntry == Memory.NULL) {
      return EntryAllocation.computeEntrySize(oldEntry, change);
    }
    return EntryAllocation.fitsInPlace(oldEntry, change)
        ? 0
        : EntryAllocation.computeEntrySize(oldEntry, change) - Entry.getSize(oldEntry);
  }

  public int getKeyCount() {
    return keyCount;
  }

  /** Returns whether any list has a prefix in segments. Readers may call this. */
  public boolean hasListParts() {
    return listPartCount > 0;
  }

  public int getEntryCount() {
    return index.getSize();
  }

  /** Returns the size of the live entries, with their spare capacity. */
  public long getEntryBytes() {
    return entryBytes;
  }

  /** Returns the part of {@link #getEntryBytes} that is not stubs. */
  public long getHotBytes() {
    return arena.getLiveBytes();
  }

  public long getIndexBytes() {
    return index.getSizeBytes()
        + timerHeaps[0].getSizeBytes()
        + timerHeaps[1].getSizeBytes()
        + (sortedIndex == null ? 0 : sortedIndex.getSizeBytes());
  }

  public long getAllocatedBytes() {
    long stubBytes = stubs == null ? 0 : stubs.getArena().getAllocatedBytes();
    return arena.getAllocatedBytes() + stubBytes + getIndexBytes();
  }

  /** Removes everything and frees all memory. */
  public void clear() {
    if (sortedIndex != null) {
      sortedIndex.clear();
    }
    index.clear();
    arena.clear();
    if (stubs != null) {
      stubs.getArena().clear();
      stubs = null;
    }
    for (TimerHeap heap : timerHeaps) {
      heap.clear();
    }
    entryBytes = 0;
    heldIndex = null;
    keyCount = 0;
    listPartCount = 0;
    versionFloor = 0;
    oldestTimestamp = Long.MAX_VALUE;
    dirtyBytes = 0;
  }

  /** Reads the first, a middle and the last field, and so each cache line of this object. */
  long sumOuterFields() {
    return id + dirtyBytes + (timerHeaps == null ? 0 : 1);
  }

  TimerHeap getTimerHeap(int domain) {
    return timerHeaps[domain];
  }

  HashIndex getIndex() {
    return index;
  }

  private void notifyMapListeners(long entry, boolean isRemoval) {
    List<MapEntryListener> listeners = mapListeners;
    for (int listenerIndex = 0; listenerIndex < listeners.size(); listenerIndex++) {
      listeners.get(listenerIndex).onChange(entry, isRemoval);
    }
  }

  private long createEntry(EntryChange change) {
    EntryKey key = change.getKey();
    reserveEntries(1);
    long entry = EntryAllocation.allocateEntry(arena, Memory.NULL, change);
    switch (key.getKind()) {
      case Entry.ROOT -> countRootEntries(key, 1);
      case Entry.MAP_ENTRY -> linkMapEntry(entry, key);
      case Entry.HELD -> {
        heldIndex = requireNonNullElseGet(heldIndex, HeldIndex::new);
        heldIndex.addEntry(key, Entry.getSize(entry));
      }
      default -> timerHeaps[key.getNamespace()].addEntry(key.getTimerTimestamp(), entry);
    }
    index.insertEntry(key.getHash(), entry);
    updateEntryBytes();
    return entry;
  }

  private void linkMapEntry(long entry, EntryKey key) {
    MapField map = schema.getMapField(key.getNamespace());
    long rootEntry = widenEntry(getRootEntry(key));
    map.linkEntry(rootEntry, entry);
    if (map.isSorted()) {
      if (sortedIndex == null) {
        sortedIndex = new SortedIndex(this);
      }
      sortedIndex.addEntry(map, rootEntry, entry);
    }
  }

  private void unlinkMapEntry(long entry, EntryKey key) {
    MapField map = schema.getMapField(key.getNamespace());
    long rootEntry = getRootEntry(key);
    map.unlinkEntry(rootEntry, entry);
    if (map.isSorted()) {
      requireNonNull(sortedIndex).removeEntry(map, rootEntry, entry);
    }
  }

  private void countRootEntries(EntryKey key, int change) {
    if (key.isListPart()) {
      listPartCount += change;
    } else {
      keyCount += change;
    }
  }

  private void removeHeldEntry(long entry, EntryKey key) {
    heldIndex = requireNonNull(heldIndex).removeEntry(key, Entry.getSize(entry));
    if (key.getNamespace() == HeldIndex.HEADER_NAMESPACE) {
      oldestTimestamp = 0; // Sweeps have skipped the key.
    }
  }

  private void moveEntry(long oldEntry) {
    int size = Entry.getSize(oldEntry);
    long entry = getArena(oldEntry).allocateEntry(size);
    Memory.copyBytes(oldEntry, entry, size);
    replaceEntry(oldEntry, entry);
  }

  /** Redirects every reference to {@code oldEntry} to its copy, and frees it. */
  private void replaceEntry(long oldEntry, long entry) {
    if (heldIndex != null && Entry.getKind(entry) == Entry.HELD) {
      heldIndex.resizeEntry(Entry.getSize(entry) - Entry.getSize(oldEntry));
    }
    redirectReferences(oldEntry, entry);
    freeEntry(oldEntry);
  }

  private void freeEntry(long entry) {
    getArena(entry).freeEntry(entry);
    updateEntryBytes();
  }

  private void freeStub(long stubEntry) {
    StubTable table = requireNonNull(stubs);
    table.removeStub(stubEntry);
    freeEntry(stubEntry);
    table.getArena().allowReuse(stubEntry);
  }

  private void updateEntryBytes() {
    entryBytes = arena.getLiveBytes() + (stubs == null ? 0 : stubs.getStubBytes());
  }

  private EntryArena getArena(long entry) {
    return stubs != null && Entry.isStub(entry) ? stubs.getArena() : arena;
  }

  /** Returns the arena in which compaction copies the least for each reclaimed byte. */
  private EntryArena selectSparsestArena() {
    return stubs != null && getGarbageShare(stubs.getArena()) > getGarbageShare(arena)
        ? stubs.getArena()
        : arena;
  }

  private static double getGarbageShare(EntryArena arena) {
    return (double) arena.getFreedBytes() / (1 + arena.getFreedBytes() + arena.getLiveBytes());
  }

  private void redirectReferences(long oldEntry, long entry) {
    index.replaceEntry(oldEntry, entry);
    switch (Entry.getKind(entry)) {
      case Entry.ROOT -> {
        for (MapField field : schema.getShape(Entry.ROOT).getMapFields()) {
          field.relinkMovedRoot(entry);
        }
      }
      case Entry.MAP_ENTRY -> {
        MapField.relinkMovedEntry(entry);
        if (sortedIndex != null) {
          sortedIndex.replaceEntry(oldEntry, entry);
        }
      }
      case Entry.HELD -> {}
      default -> timerHeaps[timerHeaps[0].containsEntry(oldEntry) ? 0 : 1].relinkMovedEntry(entry);
    }
  }

  private long getRootEntry(EntryKey mapEntryKey) {
    long rootEntry = findEntry(mapEntryKey.getRootKey());
    if (rootEntry == Memory.NULL) {
      throw new IllegalStateException("A map entry belongs to a key that does not exist");
    }
    return rootEntry;
  }

  private boolean hasMapEntries(long rootEntry) {
    for (MapField field : schema.getShape(Entry.ROOT).getMapFields()) {
      if (field.getSize(rootEntry) > 0) {
        return true;
      }
    }
    return false;
  }
}
