package io.keyflow.state.table;

import static io.keyflow.state.memory.Memory.CACHE_LINE_BYTES;

import io.keyflow.state.memory.Memory;
import java.util.Arrays;

/**
 * Loads the cache lines that a batch of updates will need. An update has three dependent cache
 * misses: the bucket, the entry, and the ends of its lists. Loading each level for the whole batch
 * in a short loop lets the processor overlap the misses. It changes nothing.
 *
 * <p>Thread ownership: the writer of the key groups.
 */
public final class Prefetcher {
  public static final int BATCH_SIZE = 32;

  private static final int MAX_ENTRY_LINES = 4;
  private static final int ELEMENT_BYTES = 96;

  private final Cell[] listCells;
  private final HashIndex[] indexes = new HashIndex[BATCH_SIZE];
  private final int[] hashes = new int[BATCH_SIZE];
  private final long[] entries = new long[BATCH_SIZE];
  private final long[] addresses = new long[BATCH_SIZE * 6];
  private int keyCount;
  private int entryLineCount = MAX_ENTRY_LINES;

  /** Java has no prefetch instruction: storing the sum keeps the compiler from removing loads. */
  @SuppressWarnings("unused")
  private int loadedSum;

  public Prefetcher(TableSchema schema) {
    listCells =
        Arrays.stream(schema.getShape(Entry.ROOT).getCells())
            .filter(Cell::isList)
            .toArray(Cell[]::new);
  }

  /** Adds a key to the batch, which holds at most {@link #BATCH_SIZE}. */
  public void addKey(KeyGroup group, int hash) {
    if (keyCount == 0) {
      boolean hasSmallEntries =
          group.getEntryBytes() < (long) group.getEntryCount() * (CACHE_LINE_BYTES * 3 / 2);
      entryLineCount = hasSmallEntries ? 2 : MAX_ENTRY_LINES;
    }
    indexes[keyCount] = group.getIndex();
    hashes[keyCount++] = hash;
  }

  /** Loads the entries of the added keys and starts a new batch. */
  public void prefetchKeys() {
    int count = keyCount;
    keyCount = 0;
    for (int i = 0; i < count; i++) {
      addresses[i] = indexes[i].getHomeAddress(hashes[i]);
    }
    loadAddresses(count);
    for (int i = 0; i < count; i++) {
      entries[i] = indexes[i].findCandidate(hashes[i]);
    }
    loadHeaders(entries, count);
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

  /** Loads what a delta needs of at most {@link #BATCH_SIZE} dirty entries. */
  public void prefetchChanges(long[] dirtyEntries, int count) {
    loadHeaders(dirtyEntries, count);
    for (Cell cell : listCells) {
      int addressCount = 0;
      for (int i = 0; i < count; i++) {
        long entry = dirtyEntries[i];
        if (Entry.getKind(entry) == Entry.ROOT && cell.isDirty(entry)) {
          addressCount =
              addElementLines(addressCount, cell.getAddress(entry, cell.getBaseLength(entry)));
        }
      }
      loadAddresses(addressCount);
    }
  }

  /** The null address, of a key that does not exist, reads as an empty root entry. */
  private void loadHeaders(long[] batch, int count) {
    int addressCount = 0;
    for (int i = 0; i < count; i++) {
      for (int line = 0; line < entryLineCount; line++) {
        addresses[addressCount++] = batch[i] + (long) line * CACHE_LINE_BYTES;
      }
    }
    loadAddresses(addressCount);
  }

  private int addElementLines(int addressCount, long element) {
    addresses[addressCount] = element;
    addresses[addressCount + 1] = element + CACHE_LINE_BYTES;
    addresses[addressCount + 2] = element + ELEMENT_BYTES;
    return addressCount + 3;
  }

  private void loadAddresses(int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += Memory.getByte(addresses[i]);
    }
    loadedSum += sum;
  }
}
