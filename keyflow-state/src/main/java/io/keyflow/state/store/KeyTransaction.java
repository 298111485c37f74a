package io.keyflow.state.store;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.CapacityExceededException;
import io.keyflow.api.codec.Codec;
import io.keyflow.state.StateLimitException;
import io.keyflow.state.cold.ColdAddress;
import io.keyflow.state.log.ChangeTracker;
import io.keyflow.state.memory.Memory;
import io.keyflow.state.table.CellChange;
import io.keyflow.state.table.Entry;
import io.keyflow.state.table.EntryChange;
import io.keyflow.state.table.EntryKey;
import io.keyflow.state.table.EntryShape;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.SequenceLock;
import io.keyflow.state.table.StoredRange;
import io.keyflow.state.table.TableSchema;
import java.util.Arrays;
import java.util.List;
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
  private final ExpiryClock heldClock;
  private final TimerWriter timerWriter;
  private final StateLimits limits;
  private final KeyWatches watches;
  private final ColdKeys coldKeys;
  private final Runnable accessCheck;
  private final EntryShape shape;
  private final EntryCopier copier;
  private final ElementConverter converter;
  private final EntryChange change;
  private final EntryKey key;
  private final EntryKey headerKey;
  private final ListPrefix prefix;
  private final PendingCell[] cellsBySlot;
  private final PendingMap[] maps;
  private final ByteWriter scratch;
  private final ByteReader result = new ByteReader();
  private Runnable expiryListener = () -> {};
  private KeyGroup group;
  private long entry;
  private boolean isKeyHeld;
  private boolean isKeyCold;
  private boolean hasListParts;

  /** The list with a prefix that this transaction has tried to read, if any. */
  private int missingSlot;

  /** Has room for that list, and holds its capacity of the {@link ListLoadBudget}. */
  private @Nullable ByteWriter missingListBuffer;

  private boolean hasStateWrites;
  private long childWriteBytes;
  private long bufferedChildBytes;

  KeyTransaction(
      TableSchema schema,
      ChangeTracker tracker,
      ExpiryClock clock,
      TimerWriter timerWriter,
      StateLimits limits,
      KeyWatches watches,
      ColdKeys coldKeys,
      Runnable accessCheck) {
    this.schema = schema;
    this.tracker = tracker;
    this.clock = clock;
    this.timerWriter = timerWriter;
    this.limits = limits;
    this.watches = watches;
    this.coldKeys = coldKeys;
    this.accessCheck = accessCheck;
    heldClock = new ExpiryClock(schema.getLayout());
    headerKey = new EntryKey(schema);
    prefix = new ListPrefix(schema);
    scratch = new ByteWriter(256, limits.maxCallBytes());
    copier = new EntryCopier(schema, length -> length);
    change = new EntryChange(schema);
    key = change.getKey();
    converter = new ElementConverter(schema.getLayout());
    shape = schema.getShape(Entry.ROOT);
    cellsBySlot = new PendingCell[schema.getLayout().slots().size()];
    for (CellChange cell : change.getCells()) {
      int slot = cell.getCell().getSlot();
      cellsBySlot[slot] =
          new PendingCell(cell, getVersion(slot), limits.maxCallBytes(), accessCheck);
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

  public int getKeyGroup() {
    return group.getId();
  }

  /** Sets what runs before an expired key is removed. It may read the key's state. */
  public void setExpiryListener(Runnable listener) {
    expiryListener = listener;
  }

  public boolean hasStateWrites() {
    return hasStateWrites;
  }

  /** Returns whether a state of any kind is not empty. */
  public boolean hasContents(int slot) {
    return (schema.getLayout().isMapSlot(slot) ? getMapSize(slot) : getElementCount(slot)) > 0;
  }

  /** Returns whether the key has a header in {@link HeldEntries}. */
  public boolean isKeyHeld() {
    return isKeyHeld;
  }

  /**
   * Returns null unless the key is cold, or waits for a list. Then its state cannot be accessed:
   * load the record at this address with {@link ColdKeys#loadKey}, and begin another transaction
   * (K11).
   */
  public @Nullable ColdAddress getColdAddress() {
    return isKeyCold ? coldKeys.findMissingRecord(group, key, entry) : null;
  }

  /**
   * Returns false if the transaction can commit. Otherwise it has lacked a record, and {@link
   * #getColdAddress} has that from now on. Call it after the job's code has returned.
   */
  public boolean awaitMissingState() {
    if (missingListBuffer != null) {
      coldKeys.awaitList(group, key, missingSlot, missingListBuffer);
      missingListBuffer = null;
    }
    return isKeyCold;
  }

  @Override
  public ByteReader readElements(int slot) {
    if (hasListParts && countPrefixElements(slot) > 0) {
      throw abandonForList(slot);
    }
    try {
      return converter.convertValues(slot, getCell(slot).readResult(entry, scratch, result));
    } catch (CapacityExceededException _) {
      throw limits.createReadFailure();
    }
  }

  @Override
  public int getElementCount(int slot) {
    return getCell(slot).getResultCount(entry) + (hasListParts ? countPrefixElements(slot) : 0);
  }

  @Override
  public ByteReader readMapValue(int slot, byte[] mapKey) {
    byte[] storedKey = converter.toStoredKey(slot, mapKey);
    byte[] element = getMap(slot).findWrittenElement(storedKey);
    if (element != null) {
      return converter.convertValues(slot, result.wrap(element, 0, element.length));
    }
    scratch.reset();
    copier.copyCell(
        schema.getMapValueCell(), getMap(slot).findStoredEntry(group, storedKey), scratch);
    return converter.convertValues(slot, result.wrap(scratch.getArray(), 0, scratch.getPosition()));
  }

  @Override
  public int getMapSize(int slot) {
    return getMap(slot).getResultSize(entry);
  }

  @Override
  public ByteReader readMapEntries(int slot) {
    var output = new ByteWriter(256, limits.maxCallBytes());
    try {
      getMap(slot).copyResult(entry, copier, output);
    } catch (CapacityExceededException _) {
      throw limits.createReadFailure();
    }
    ByteReader entries = new ByteReader().wrap(output.getArray(), 0, output.getPosition());
    return schema.getLayout().slots().get(slot).hasConversions()
        ? converter.copyState(slot, entries)
        : entries;
  }

  @Override
  public ByteReader readSortedEntries(int slot, StoredRange range) {
    scratch.reset();
    try {
      getMap(slot).copyRange(entry, range, copier, scratch);
    } catch (CapacityExceededException _) {
      throw limits.createReadFailure();
    }
    return converter.copyState(slot, result.wrap(scratch.getArray(), 0, scratch.getPosition()));
  }

  @Override
  public byte[] toStoredKey(int slot, byte[] mapKey) {
    return converter.toStoredKey(slot, mapKey);
  }

  /** Returns the last map key that this transaction looked up in {@code slot}, if any. */
  public byte @Nullable [] getLastMapKey(int slot) {
    return getMap(slot).getLastMapKey();
  }

  /** Appends to a list, or replaces a value. */
  public <T> void addElement(int slot, Codec<T> codec, T value) {
    try {
      getCell(slot).addElement(entry, codec, value);
    } catch (CapacityExceededException _) {
      throw limits.createWriteFailure();
    }
    hasStateWrites = true;
  }

  /**
   * Like {@link #addElement}, for a value that is already in the binary form of the state's codec.
   */
  public void addEncodedElement(int slot, byte[] array, int offset, int length) {
    try {
      getCell(slot).addEncodedElement(entry, array, offset, length);
    } catch (CapacityExceededException _) {
      throw limits.createWriteFailure();
    }
    hasStateWrites = true;
  }

  public void clearElements(int slot) {
    getCell(slot).clearElements();
    hasStateWrites = true;
  }

  /** Sets a map entry. The transaction keeps {@code mapKey}. */
  public <V> void putMapEntry(int slot, byte[] mapKey, Codec<V> codec, V value) {
    scratch.reset();
    try {
      Elements.encodeElement(scratch, codec, value, getVersion(slot));
    } catch (CapacityExceededException _) {
      throw limits.createWriteFailure();
    }
    writeMapEntry(slot, converter.toStoredKey(slot, mapKey), scratch.toByteArray());
  }

  public void removeMapEntry(int slot, byte[] mapKey) {
    writeMapEntry(slot, converter.toStoredKey(slot, mapKey), PendingMap.REMOVED);
  }

  public void clearMap(int slot) {
    getMap(slot).clearEntries();
    hasStateWrites = true;
  }

  /** Adds a timer in time domain 0 or 1, unless the key already has it. */
  public void registerTimer(int domain, long timestamp) {
    writeTimer(domain, timestamp, true);
    childWriteBytes += Long.BYTES;
  }

  public void deleteTimer(int domain, long timestamp) {
    writeTimer(domain, timestamp, false);
  }

  /**
   * Applies the state writes in one write section, queues the timer writes, and ends the
   * transaction.
   *
   * @param sourceTimestamp the source time of the event, from which the key's TTL runs
   * @throws StateLimitException if the writes or the key group would exceed a limit; nothing is
   *     applied
   */
  public void commit(long sourceTimestamp) {
    if (!hasStateWrites && !timerWriter.hasUncommittedWrites()) {
      return;
    }
    if (isKeyCold) {
      if (hasStateWrites) {
        throw new ColdKeyException(getKey());
      }
      timerWriter.commitWrites();
      return;
    }
    boolean hasState = prepareChange(sourceTimestamp);
    long oldEntry = entry;
    SequenceLock lock = group.getLock();
    lock.beginWrite();
    if (hasStateWrites) {
      tracker.announceChange(change.getTimestamp());
      writeState(hasState);
    }
    lock.endWrite();
    watches.reportChange(key);
    if (entry != oldEntry || maps.length > 0) {
      Compaction.compactAfterWrite(group);
    }
    timerWriter.commitWrites();
  }

  /** Like {@link #commit}, for a hot or new key whose version and timestamp the caller knows. */
  public void commitImport(long version, long timestamp) {
    boolean hasState = prepareChange(timestamp);
    if (hasStateWrites) {
      change.setVersionAndTimestamp(version, timestamp);
      group.getLock().beginWrite();
      writeState(hasState);
      group.getLock().endWrite();
      Compaction.compactAfterWrite(group);
    }
    timerWriter.commitWrites();
  }

  /**
   * Like {@link #commit}, for writes to an existing key that no reader can observe. The key keeps
   * its version and its timestamp.
   */
  public void commitHiddenWrites() {
    if (hasStateWrites) {
      boolean hasState = prepareChange(Long.MIN_VALUE);
      change.keepVersionAndTimestamp();
      coldKeys.recordHiddenWrite(group, key);
      group.getLock().beginWrite();
      writeState(hasState);
      group.getLock().endWrite();
      Compaction.compactAfterWrite(group);
    }
  }

  /** Starts a transaction, and discards the uncommitted writes of the previous one. */
  void begin(KeyGroup keyGroup, byte[] array, int offset, int length, int hash, long probeHint) {
    discardWrites();
    group = keyGroup;
    key.wrapHashedBytes(Entry.ROOT, array, offset, length, hash);
    key.setProbeHint(probeHint);
    entry = keyGroup.findEntry(key);
    isKeyCold = false;
    hasListParts = keyGroup.hasListParts();
    releaseListBuffer();
    if (shape.isNarrow(entry)) {
      openNarrowEntry();
    }
    isKeyHeld = keyGroup.findHeldHeader(key, headerKey) != Memory.NULL;
    if (!isKeyHeld) {
      removeKeyIfExpired(clock);
    }
    if (hasListParts && !isKeyCold && coldKeys.isListAwaited(group, key)) {
      isKeyCold = !coldKeys.tryJoinList(group, key);
      entry = group.findEntry(key);
    }
  }

  /** Releases the buffer of a list that a call has read, but that nobody has then awaited. */
  void releaseListBuffer() {
    if (missingListBuffer != null) {
      limits.listLoads().releaseBytes(missingListBuffer.getArray().length);
      missingListBuffer = null;
    }
  }

  boolean isListRarelyRead(int slot) {
    return cellsBySlot[slot].isRarelyRead();
  }

  /** Makes the TTL of the transaction's key, which is held, run on {@code sourceTimeMillis}. */
  void setHeldSourceTime(long sourceTimeMillis) {
    heldClock.setSourceTime(sourceTimeMillis);
    removeKeyIfExpired(heldClock);
  }

  /** Returns how many elements the prefix of a state has after the commit, and selects it. */
  private int countPrefixElements(int slot) {
    PendingCell cell = getCell(slot);
    return schema.getCell(slot).isList() && prefix.locatePrefix(group, key, slot)
        ? Math.min(prefix.getElementCount(), cell.getMaxPrefixCount(entry))
        : 0;
  }

  /** Allocates the list's buffer inside the job's call, so a lack of heap fails only that (K8). */
  private RuntimeException abandonForList(int slot) {
    List<ListChunk> chunks = prefix.listChunks();
    long laterChunkBytes = chunks.stream().skip(1).mapToLong(ListChunk::sizeBytes).sum();
    if (laterChunkBytes > limits.maxCallBytes()) {
      return limits.createReadFailure();
    }
    int sizeBytes =
        Math.toIntExact(
            chunks.getFirst().sizeBytes()
                + laterChunkBytes
                + schema.getCell(slot).getLength(entry));
    int acquiredBytes = limits.listLoads().tryAcquireBytes(sizeBytes) ? sizeBytes : 0;
    try {
      missingListBuffer = new ByteWriter(acquiredBytes);
    } catch (OutOfMemoryError e) {
      limits.listLoads().releaseBytes(acquiredBytes);
      throw e;
    }
    cellsBySlot[slot].countRead();
    missingSlot = slot;
    isKeyCold = true;
    return new ColdKeyException(getKey());
  }

  /** Removes from the prefixes what the change drops from their lists. */
  private void trimPrefixes(boolean hasState) {
    for (CellChange cell : change.getCells()) {
      int slot = cell.getCell().getSlot();
      if (cell.getCell().isList() && (cell.isPresent() || !hasState)) {
        coldKeys.trimPrefix(
            group, key, slot, hasState ? cellsBySlot[slot].getMaxPrefixCount(entry) : 0);
      }
    }
  }

  private void openNarrowEntry() {
    isKeyCold = Entry.isStub(entry);
    if (isKeyCold) {
      return;
    }
    group.getLock().beginWrite();
    group.widenEntry(entry);
    group.getLock().endWrite();
    Compaction.compactAfterWrite(group);
    entry = group.findEntry(key);
  }

  private int getVersion(int slot) {
    return schema.getLayout().slots().get(slot).getVersion();
  }

  private void removeKeyIfExpired(ExpiryClock keyClock) {
    if (entry != Memory.NULL && keyClock.isExpired(group, Entry.getTimestamp(entry))) {
      removeExpiredKey();
    }
  }

  private void removeExpiredKey() {
    if (!isKeyCold) {
      expiryListener.run();
    } else if (schema.getLayout().isExpiryLogged()) {
      return; // The listener needs the key's state.
    }
    for (PendingMap map : maps) {
      map.clearEntries();
    }
    group.getLock().beginWrite();
    writeState(false);
    isKeyCold = false;
    group.getLock().endWrite();
    if (schema.getLayout().isExpiryLogged()) {
      watches.reportChange(key);
    }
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
    bufferedChildBytes = 0;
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
    limits.checkWriteSize(addedBytes);
    // An entry at most doubles when it grows.
    if (addedBytes > 0 && 2 * (group.getEntryBytes() + addedBytes) > limits.maxKeyGroupBytes()) {
      checkKeyGroupLimit(addedBytes);
    }
    ExpiryClock keyClock = isKeyHeld ? heldClock : clock;
    if (entry == Memory.NULL) {
      maxCreatedCount++;
      change.setVersionAndTimestamp(
          group.getVersionFloor() + 1, keyClock.getChangeTimestamp(0, sourceTimestamp));
    } else {
      change.setVersionAndTimestamp(
          Entry.getVersion(entry) + 1,
          keyClock.getChangeTimestamp(Entry.getTimestamp(entry), sourceTimestamp));
    }
    group.reserveEntries(maxCreatedCount);
    return hasState;
  }

  private void checkKeyGroupLimit(long addedBytes) {
    long growthBytes =
        childWriteBytes + (hasStateWrites ? group.computeGrowthBytes(entry, change) : 0);
    long keyBytes = addedBytes;
    for (CellChange cell : change.getCells()) {
      keyBytes += cell.isPresent() ? cell.getKeptLength() : cell.getLengthAfter(entry);
    }
    int mapSize = Arrays.stream(maps).mapToInt(map -> map.getResultSize(entry)).sum();
    long limitBytes =
        limits.getKeyGroupLimitBytes(
            keyBytes > limits.getMaxSmallKeyBytes()
                || mapSize > StateLimits.MAX_SMALL_KEY_MAP_SIZE);
    if (growthBytes > 0
        && group.getEntryBytes() - group.getHeldBytes() + growthBytes > limitBytes) {
      throw new StateLimitException(
          "Key group %d would exceed its limit of %d bytes. Spread the state over more keys."
              .formatted(group.getId(), limitBytes));
    }
  }

  private void writeTimer(int domain, long timestamp, boolean isRegistration) {
    accessCheck.run();
    addBufferedChildBytes(StateLimits.CHILD_WRITE_OVERHEAD_BYTES + key.getLength());
    timerWriter.addWrite(group, key, domain, timestamp, isRegistration);
  }

  private void addBufferedChildBytes(long byteCount) {
    limits.checkWriteSize(bufferedChildBytes + byteCount);
    bufferedChildBytes += byteCount;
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
    if (hasListParts && entry != Memory.NULL) {
      trimPrefixes(hasState);
    }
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
    PendingMap map = getMap(slot);
    byte[] replaced = map.findWrittenElement(mapKey);
    addBufferedChildBytes(
        replaced == null
            ? (long) StateLimits.CHILD_WRITE_OVERHEAD_BYTES + mapKey.length + element.length
            : element.length - replaced.length);
    map.putWrite(group, mapKey, element);
    childWriteBytes += getStoredBytes(mapKey, element) - getStoredBytes(mapKey, replaced);
    hasStateWrites = true;
  }

  private static long getStoredBytes(byte[] mapKey, byte @Nullable [] element) {
    return element == null || element.length == 0 ? 0 : (long) mapKey.length + element.length;
  }

  private void checkAccess() {
    accessCheck.run();
    if (isKeyCold) {
      throw new ColdKeyException(getKey());
    }
  }

  private PendingCell getCell(int slot) {
    checkAccess();
    return cellsBySlot[slot];
  }

  private PendingMap getMap(int slot) {
    checkAccess();
    return maps[schema.getFieldIndex(slot)];
  }
}
