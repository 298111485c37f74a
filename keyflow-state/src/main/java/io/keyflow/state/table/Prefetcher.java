package io.keyflow.state.table;

import static io.keyflow.state.memory.Memory.CACHE_LINE_BYTES;

import io.keyflow.state.memory.Memory;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * Loads the cache lines that a batch of updates will need. An update has four dependent cache
 * misses: the key group, the bucket, the entry, and the ends of its lists. Loading each level for
 * the whole batch in a short loop lets the processor overlap the misses. It changes nothing.
 *
 * <p>Thread ownership: the writer of the key groups.
 */
public final class Prefetcher {
  public static final int BATCH_SIZE = 32;

  private static final int MAX_ENTRY_LINES = 4;
  private static final int SMALL_ENTRY_BYTES = 96;
  private static final int BUCKETS_PER_DRAIN = 128;

  private final Cell[] listCells;
  private final KeyGroup[] groups = new KeyGroup[BATCH_SIZE];
  private final int[] hashes = new int[BATCH_SIZE];
  private final long[] entries = new long[BUCKETS_PER_DRAIN];
  private final long[] addresses = new long[BUCKETS_PER_DRAIN * MAX_ENTRY_LINES];
  private int keyCount;

  /** Java has no prefetch instruction: storing the sum keeps the compiler from removing loads. */
  @SuppressWarnings("unused")
  private long loadedSum;

  public Prefetcher(TableSchema schema) {
    listCells =
        Arrays.stream(schema.getShape(Entry.ROOT).getCells())
            .filter(Cell::isList)
            .toArray(Cell[]::new);
  }

  /** Adds a key to the batch, which holds at most {@link #BATCH_SIZE}. */
  public void addKey(KeyGroup group, int hash) {
    groups[keyCount] = group;
    hashes[keyCount++] = hash;
  }

  /** Loads the entries of the added keys and starts a new batch. */
  public void prefetchKeys() {
    int count = keyCount;
    keyCount = 0;
    if (count == 0) {
      return;
    }
    loadKeyGroups(count);
    loadAddresses(count);
    for (int i = 0; i < count; i++) {
      entries[i] = groups[i].getIndex().findCandidate(hashes[i]);
    }
    loadHeaders(groups[0], count);
    for (Cell cell : listCells) {
      int addressCount = 0;
      for (int i = 0; i < count; i++) {
        long entry = entries[i];
        if (Entry.getKind(entry) == Entry.ROOT) {
          addressCount = addElementLines(addressCount, cell.getAddress(entry, 0));
          addressCount =
              addElementLines(addressCount, cell.getAddress(entry, cell.getLength(entry)));
        }
      }
      loadAddresses(addressCount);
    }
  }

  /** Empties the dirty index of a key group, and passes on each of its entries, prefetched. */
  public void drainDirtyIndex(KeyGroup group, LongConsumer consumer) {
    HashIndex index = group.getIndex();
    for (int start = 0; start < index.getCapacity(); start += entries.length) {
      int count = index.drainDirtyEntries(start, entries);
      loadHeaders(group, count);
      loadAppendedElements(count);
      for (int i = 0; i < count; i++) {
        consumer.accept(entries[i]);
      }
    }
  }

  /** Loads the heap objects of the key groups, which together exceed the cache too. */
  private void loadKeyGroups(int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += groups[i].getId() + groups[i].getKeyCount();
    }
    for (int i = 0; i < count; i++) {
      KeyGroup group = groups[i];
      sum += group.getLock().getWriteDepth() + group.getEntryBytes() + group.getGarbageBytes();
      addresses[i] = group.getIndex().getHomeAddress(hashes[i]);
    }
    loadedSum += sum;
  }

  private void loadAppendedElements(int count) {
    for (Cell cell : listCells) {
      int addressCount = 0;
      for (int i = 0; i < count; i++) {
        long entry = entries[i];
        if (Entry.getKind(entry) == Entry.ROOT && cell.isDirty(entry)) {
          addressCount =
              addElementLines(addressCount, cell.getAddress(entry, cell.getBaseLength(entry)));
        }
      }
      loadAddresses(addressCount);
    }
  }

  /** The null address, of a key that does not exist, reads as an empty root entry. */
  private void loadHeaders(KeyGroup sample, int count) {
    boolean hasSmallEntries =
        sample.getEntryBytes() < (long) sample.getEntryCount() * SMALL_ENTRY_BYTES;
    int entryLineCount = hasSmallEntries ? 2 : MAX_ENTRY_LINES;
    int addressCount = 0;
    for (int i = 0; i < count; i++) {
      for (int line = 0; line < entryLineCount; line++) {
        addresses[addressCount++] = entries[i] + (long) line * CACHE_LINE_BYTES;
      }
    }
    loadAddresses(addressCount);
  }

  private int addElementLines(int addressCount, long element) {
    addresses[addressCount] = element;
    addresses[addressCount + 1] = element + CACHE_LINE_BYTES;

    return addressCount + 2;
  }

  private void loadAddresses(int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += Memory.getByte(addresses[i]);
    }
    loadedSum += sum;
  }
}
