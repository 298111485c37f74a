package io.keyflow.state.table;

import io.keyflow.state.memory.Allocator;
import io.keyflow.state.memory.Memory;

/**
 * An off-heap, linear-probing index. Each 8-byte bucket holds an entry's hash, a dirty bit and its
 * address, so resizing and finding the changed entries touch no entry.
 *
 * <p>Thread ownership: one writer. {@link #findEntry} may race with it under a sequence lock.
 */
final class HashIndex {
  static final int GUESS_BUCKET_COUNT = 4;

  static final int BUCKETS_PER_LINE = Memory.CACHE_LINE_BYTES / Long.BYTES;

  private static final int MIN_CAPACITY = 32;
  private static final long ALL_PARTS = -1;
  private static final long DIRTY_BIT = 1L << (Memory.ADDRESS_BITS - Entry.ALIGNMENT_BITS);
  private static final int HASH_SHIFT = Long.SIZE - Entry.HASH_BITS;
  private static final long EMPTY = 0;

  /** The null address reads as an empty bucket, so an index without a table needs no branch. */
  private long table = Memory.NULL;

  private int capacity;
  private int size;

  /** The next bucket of {@link #drainDirtyEntries}. A resize restarts the drain. */
  private int drainIndex;

  /**
   * One bit for each of up to 64 equal parts of the table, set if the part may have a dirty bucket.
   * A barrier would otherwise scan the whole table for a few changes.
   */
  private long dirtyParts;

  /** The parts that were dirty when the present drain started. */
  private long drainedParts;

  /** The binary logarithm of the number of buckets in a part, which is whole cache lines. */
  private int partShift;

  int getSize() {
    return size;
  }

  int getCapacity() {
    return capacity;
  }

  long getSizeBytes() {
    return (long) capacity * Long.BYTES;
  }

  /** With a correct hint, reading the entry does not have to wait for the bucket. */
  long findEntry(EntryKey key) {
    long entry = getHintedEntry(key.getProbeHint());
    boolean isHintCorrect =
        entry != Memory.NULL
            && getEntry(getBucket(getHintedIndex(key.getProbeHint()))) == entry
            && Entry.hasKey(entry, key);
    return isHintCorrect ? entry : probeForEntry(key);
  }

  long getHomeAddress(int hash) {
    return table + (long) getHomeIndex(hash, capacity) * Long.BYTES;
  }

  /** Returns the index and the entry of the first bucket that is empty or has this hash. */
  long findProbeHint(int hash) {
    for (int index = getHomeIndex(hash, capacity); ; index = getNextIndex(index)) {
      long bucket = getBucket(index);
      if (bucket == EMPTY || getHash(bucket) == hash) {
        return ((long) index << Memory.ADDRESS_BITS) | getEntry(bucket);
      }
    }
  }

  static long getHintedEntry(long probeHint) {
    return probeHint & ((1L << Memory.ADDRESS_BITS) - 1);
  }

  /** Adds an entry, after {@link #growFor} has made room for it. */
  void insertEntry(int hash, long entry) {
    insertBucket(table, capacity, ((long) hash << HASH_SHIFT) | (entry >>> Entry.ALIGNMENT_BITS));
    size++;
  }

  void replaceEntry(long oldEntry, long newEntry) {
    int index = findIndex(oldEntry);
    setBucket(index, (getBucket(index) & -DIRTY_BIT) | (newEntry >>> Entry.ALIGNMENT_BITS));
  }

  /** Removes an entry and shifts later buckets back, so that no tombstone remains. */
  void removeEntry(long entry) {
    int mask = capacity - 1;
    int emptyIndex = findIndex(entry);
    for (int index = getNextIndex(emptyIndex); ; index = getNextIndex(index)) {
      long bucket = getBucket(index);
      if (bucket == EMPTY) {
        break;
      }
      int probeDistance = (index - getHomeIndex(getHash(bucket), capacity)) & mask;
      if (probeDistance >= ((index - emptyIndex) & mask)) {
        setBucket(emptyIndex, bucket);
        dirtyParts |= (long) Long.bitCount(bucket & DIRTY_BIT) << (emptyIndex >>> partShift);
        emptyIndex = index;
      }
    }
    setBucket(emptyIndex, EMPTY);
    size--;
  }

  void markDirty(long entry, long probeHint) {
    int index = getHintedIndex(probeHint);
    if (probeHint == 0 || getEntry(getBucket(index)) != entry) {
      index = findIndex(entry);
    }
    setBucket(index, getBucket(index) | DIRTY_BIT);
    dirtyParts |= 1L << (index >>> partShift);
  }

  /**
   * Returns an entry with this hash in the first buckets of its probe sequence, or the null
   * address. A reader may call it without validation.
   */
  long guessEntry(int hash) {
    long home = getHomeAddress(hash);
    long match = EMPTY;
    for (int distance = GUESS_BUCKET_COUNT - 1; distance >= 0; distance--) {
      long bucket = Memory.getLong(home + (long) distance * Long.BYTES);
      match = getHash(bucket) == hash ? bucket : match;
    }
    return getEntry(match);
  }

  boolean isDirty(long entry) {
    return (getBucket(findIndex(entry)) & DIRTY_BIT) != 0;
  }

  /**
   * Clears the dirty bits of up to {@code entries.length} further buckets, stores the entries that
   * had one, and returns their number.
   */
  int drainDirtyEntries(long[] entries) {
    if (drainIndex == 0) {
      drainedParts = dirtyParts;
      dirtyParts = 0;
    }
    int part = drainIndex >>> partShift;
    int cleanPartCount = Long.numberOfTrailingZeros((drainedParts | dirtyParts) >>> part);
    int startIndex = Math.clamp((long) (part + cleanPartCount) << partShift, drainIndex, capacity);
    int endIndex = Math.min(capacity, startIndex + entries.length);
    drainIndex = endIndex < capacity ? endIndex : 0;
    return drainBuckets(startIndex, endIndex, entries, 0);
  }

  /** Returns the number of cache lines that may have a dirty bucket. */
  int countDirtyLines() {
    return (Long.bitCount(dirtyParts) << partShift) / BUCKETS_PER_LINE;
  }

  /** Appends the addresses of those lines at {@code count}, and returns the new count. */
  int listDirtyLines(long[] addresses, int count) {
    int lineCount = count;
    for (long parts = dirtyParts; parts != 0; parts &= parts - 1) {
      int startIndex = Long.numberOfTrailingZeros(parts) << partShift;
      for (int index = 0; index < 1 << partShift; index += BUCKETS_PER_LINE) {
        addresses[lineCount++] = table + (long) (startIndex + index) * Long.BYTES;
      }
    }
    return lineCount;
  }

  /**
   * Clears all dirty bits, appends their entries at {@code count}, and returns the new count. The
   * array needs room for every bucket of those lines.
   */
  int drainDirtyLines(long[] entries, int count) {
    int entryCount = count;
    for (; dirtyParts != 0; dirtyParts &= dirtyParts - 1) {
      int startIndex = Long.numberOfTrailingZeros(dirtyParts) << partShift;
      entryCount = drainBuckets(startIndex, startIndex + (1 << partShift), entries, entryCount);
    }
    return entryCount;
  }

  boolean isDraining() {
    return drainIndex > 0;
  }

  /** Returns true if no removal can shift an undrained bucket into the drained range. */
  boolean canSuspendDrain() {
    return drainIndex == 0 || getBucket(drainIndex - 1) == EMPTY;
  }

  void setDirtyBits() {
    markAllPartsDirty();
    for (int index = 0; index < capacity; index++) {
      long bucket = getBucket(index);
      setBucket(index, bucket | (Long.signum(getEntry(bucket)) * DIRTY_BIT));
    }
  }

  void clearDirtyBits() {
    long parts = dirtyParts | (isDraining() ? drainedParts : 0);
    for (; parts != 0; parts &= parts - 1) {
      int startIndex = Long.numberOfTrailingZeros(parts) << partShift;
      for (int index = startIndex; index < startIndex + (1 << partShift); index++) {
        setBucket(index, getBucket(index) & ~DIRTY_BIT);
      }
    }
    dirtyParts = 0;
    drainIndex = 0;
  }

  /** Grows the table if {@code entryCount} entries would fill more than 3/4 of it. */
  void growFor(int entryCount, SequenceLock lock) {
    if (entryCount > capacity - capacity / 4) {
      resizeTable(getCapacityFor(entryCount), lock);
    }
  }

  void shrinkIfSparse(SequenceLock lock) {
    if (size < capacity / 8 && (size == 0 || capacity > MIN_CAPACITY)) {
      resizeTable(size == 0 ? 0 : getCapacityFor(size), lock);
    }
  }

  void relocateTable(long relocationLimit) {
    table = Allocator.INSTANCE.relocateChunk(table, getSizeBytes(), relocationLimit);
  }

  void clear() {
    replaceTable(Memory.NULL, 0);
    size = 0;
  }

  /** Builds the new table beside the old one, so that readers are excluded only for the switch. */
  private void resizeTable(int newCapacity, SequenceLock lock) {
    long sizeBytes = (long) newCapacity * Long.BYTES;
    long newTable = newCapacity == 0 ? Memory.NULL : Allocator.INSTANCE.allocateChunk(sizeBytes);
    Memory.clearBytes(newTable, sizeBytes);
    for (int index = 0; index < capacity; index++) {
      long bucket = getBucket(index);
      if (bucket != EMPTY) {
        insertBucket(newTable, newCapacity, bucket);
      }
    }
    lock.beginWrite();
    replaceTable(newTable, newCapacity);
    lock.endWrite();
  }

  private void replaceTable(long newTable, int newCapacity) {
    if (table != Memory.NULL) {
      Allocator.INSTANCE.freeChunk(table, getSizeBytes());
    }
    table = newTable;
    capacity = newCapacity;
    drainIndex = 0;
    partShift = Integer.numberOfTrailingZeros(Math.max(BUCKETS_PER_LINE, capacity / Long.SIZE));
    markAllPartsDirty();
  }

  private void markAllPartsDirty() {
    dirtyParts = capacity == 0 ? 0 : ALL_PARTS >>> (Long.SIZE - (capacity >>> partShift));
  }

  /** The loop has no branch to mispredict. */
  private int drainBuckets(int startIndex, int endIndex, long[] entries, int count) {
    int entryCount = count;
    for (int index = startIndex; index < endIndex; index++) {
      long bucket = getBucket(index);
      setBucket(index, bucket & ~DIRTY_BIT);
      entries[entryCount] = getEntry(bucket);
      entryCount += Long.bitCount(bucket & DIRTY_BIT);
    }
    return entryCount;
  }

  private long probeForEntry(EntryKey key) {
    int index = getHomeIndex(key.getHash(), capacity);
    // The probe limit matters only to a reader that races with a resize.
    for (int remaining = capacity; remaining > 0; remaining--, index = getNextIndex(index)) {
      long bucket = getBucket(index);
      if (bucket == EMPTY
          || (getHash(bucket) == key.getHash() && Entry.hasKey(getEntry(bucket), key))) {
        return getEntry(bucket);
      }
    }
    return Memory.NULL;
  }

  private int getHintedIndex(long probeHint) {
    return (int) (probeHint >>> Memory.ADDRESS_BITS) & Math.max(0, capacity - 1);
  }

  private int findIndex(long entry) {
    for (int index = getHomeIndex(Entry.getHash(entry), capacity); ; index = getNextIndex(index)) {
      long bucket = getBucket(index);
      if (getEntry(bucket) == entry) {
        return index;
      }
      if (bucket == EMPTY) {
        throw new IllegalStateException("The index has no entry at address " + entry);
      }
    }
  }

  private int getNextIndex(int index) {
    return (index + 1) & (capacity - 1);
  }

  long getBucket(int index) {
    return Memory.getLong(table + (long) index * Long.BYTES);
  }

  private void setBucket(int index, long bucket) {
    Memory.putLong(table + (long) index * Long.BYTES, bucket);
  }

  private static void insertBucket(long table, int capacity, long bucket) {
    long index = getHomeIndex(getHash(bucket), capacity);
    while (Memory.getLong(table + index * Long.BYTES) != EMPTY) {
      index = (index + 1) & (capacity - 1);
    }
    Memory.putLong(table + index * Long.BYTES, bucket);
  }

  private static int getCapacityFor(int entryCount) {
    return Math.max(MIN_CAPACITY, Integer.highestOneBit(entryCount + entryCount / 3) * 2);
  }

  static int getHomeIndex(int hash, int capacity) {
    return (int) (((long) hash * capacity) >>> Entry.HASH_BITS);
  }

  static int getHash(long bucket) {
    return (int) (bucket >>> HASH_SHIFT);
  }

  static long getEntry(long bucket) {
    return (bucket & (DIRTY_BIT - 1)) << Entry.ALIGNMENT_BITS;
  }
}
