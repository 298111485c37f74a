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
  private static final int ELEMENT_LINES = 2;
  private static final int SMALL_ENTRY_BYTES = 96;
  private static final int LIKELY_PROBE_BYTES = 24;
  private static final int BUCKETS_PER_DRAIN = 128;

  private final Cell[] listCells;
  private final KeyGroup[] groups = new KeyGroup[BATCH_SIZE];
  private final int[] hashes = new int[BATCH_SIZE];
  private final long[] probeHints = new long[BATCH_SIZE];
  private final long[] entries = new long[BUCKETS_PER_DRAIN];
  private final long[] addresses = new long[BUCKETS_PER_DRAIN];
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
    loadAddresses(addresses, count, 0);
    loadAddresses(addresses, count, LIKELY_PROBE_BYTES);
    for (int i = 0; i < count; i++) {
      probeHints[i] = groups[i].getIndex().findProbeHint(hashes[i]);
      entries[i] = HashIndex.getHintedEntry(probeHints[i]);
    }
    loadHeaders(groups[0], count);
    for (Cell cell : listCells) {
      int addressCount = 0;
      for (int i = 0; i < count; i++) {
        long entry = entries[i];
        if (Entry.getKind(entry) == Entry.ROOT && cell.existsIn(entry)) {
          addresses[addressCount++] = cell.getAddress(entry, 0);
          addresses[addressCount++] = cell.getAddress(entry, cell.getLength(entry));
        }
      }
      loadLines(addresses, addressCount, ELEMENT_LINES);
    }
  }

  /** Like {@link #prefetchKeys} for timers, and also loads their nodes in the heaps of a domain. */
  public void prefetchTimers(int domain) {
    int count = keyCount;
    prefetchKeys();
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += groups[i].getTimerCount(domain) + groups[i].getGarbageBytes();
    }
    loadedSum += sum;
    for (int i = 0; i < count; i++) {
      groups[i]
          .getTimerHeap(domain)
          .predictAccesses(entries[i], addresses, i * TimerHeap.PREDICTED_ACCESS_COUNT);
    }
    loadAddresses(addresses, count * TimerHeap.PREDICTED_ACCESS_COUNT, 0);
  }

  /**
   * Loads the first timer of up to {@link #BATCH_SIZE} key groups, which are in the order of those
   * timers, and the timers that are simultaneous with the very first. Returns the number of key
   * groups whose timers fit {@code timerEntries}.
   *
   * @param endIndexes receives the end of each key group's part of {@code timerEntries}
   */
  public int prefetchFirstTimers(
      KeyGroup[] timerGroups, int count, int domain, long[] timerEntries, int[] endIndexes) {
    for (int i = 0; i < count; i++) {
      loadedSum += timerGroups[i].getTimerCount(domain);
    }
    for (int i = 0; i < count; i++) {
      loadedSum += timerGroups[i].getFirstTimerEntry(domain);
    }
    int groupCount = 0;
    int timerCount = 0;
    while (groupCount < count && timerCount < timerEntries.length / 2) {
      TimerHeap heap = timerGroups[groupCount].getTimerHeap(domain);
      if (heap.getFirstTimestamp() == timerGroups[0].getFirstTimerTimestamp(domain)) {
        timerCount = heap.copyFirstEntries(0, timerEntries, timerCount);
      } else {
        timerEntries[timerCount++] = heap.getFirstEntry(); // The others may be far from due.
      }
      endIndexes[groupCount++] = timerCount;
    }
    loadLines(timerEntries, timerCount, 2);
    return groupCount;
  }

  /** Loads the heap objects of the key groups from {@code startIndex} to {@code endIndex}. */
  public void prefetchKeyGroups(KeyGroup[] nextGroups, int startIndex, int endIndex) {
    long sum = 0;
    for (int i = startIndex; i < endIndex; i++) {
      sum += nextGroups[i].sumOuterFields();
    }
    for (int i = startIndex; i < endIndex; i++) {
      sum += nextGroups[i].getEntryCount() + nextGroups[i].getGarbageBytes();
    }
    loadedSum += sum;
  }

  /** Returns the {@linkplain EntryKey#setProbeHint probe hint} of a key of the last batch. */
  public long getProbeHint(int keyIndex) {
    return probeHints[keyIndex];
  }

  /**
   * Empties the next part of a key group's dirty index, and passes on each of its entries,
   * prefetched. The key group may change between two calls.
   *
   * @return true if a part remains; otherwise the next call starts again at the first part
   */
  public boolean drainDirtyIndex(KeyGroup group, LongConsumer consumer) {
    HashIndex index = group.getIndex();
    do {
      int count = index.drainDirtyEntries(entries);
      loadHeaders(group, count);
      loadAppendedElements(count);
      for (int i = 0; i < count; i++) {
        consumer.accept(entries[i]);
      }
    } while (!index.canSuspendDrain());
    return index.isDraining();
  }

  /** Loads what a delta reads of {@code count} changed entries, which resemble {@code sample}'s. */
  void prefetchChanges(KeyGroup sample, long[] changedEntries, int offset, int count) {
    System.arraycopy(changedEntries, offset, entries, 0, count);
    loadHeaders(sample, count);
    loadAppendedElements(count);
  }

  /** Loads the heap objects of the key groups, which together exceed the cache too. */
  private void loadKeyGroups(int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += groups[i].sumOuterFields();
    }
    for (int i = 0; i < count; i++) {
      KeyGroup group = groups[i];
      sum += group.getLock().getWriteDepth() + group.getEntryCount();
      addresses[i] = group.getIndex().getHomeAddress(hashes[i]);
    }
    loadedSum += sum;
  }

  private void loadAppendedElements(int count) {
    for (Cell cell : listCells) {
      int addressCount = 0;
      for (int i = 0; i < count; i++) {
        long entry = entries[i];
        if (Entry.getKind(entry) == Entry.ROOT && cell.existsIn(entry) && cell.isDirty(entry)) {
          addresses[addressCount++] = cell.getAddress(entry, cell.getBaseLength(entry));
        }
      }
      loadLines(addresses, addressCount, ELEMENT_LINES);
    }
  }

  /** The null address, of a key that does not exist, reads as an empty root entry. */
  private void loadHeaders(KeyGroup sample, int count) {
    boolean hasSmallEntries =
        sample.getEntryBytes() < (long) sample.getEntryCount() * SMALL_ENTRY_BYTES
            && sample.getStubs() == null;
    loadLines(entries, count, hasSmallEntries ? 2 : MAX_ENTRY_LINES);
  }

  /** Loads the first line of every address first, because that one also misses the TLB. */
  private void loadLines(long[] starts, int count, int lineCount) {
    for (int line = 0; line < lineCount; line++) {
      loadAddresses(starts, count, line * CACHE_LINE_BYTES);
    }
  }

  void loadAddresses(long[] starts, int count, int offset) {
    loadedSum += Memory.sumBytes(starts, count, offset);
  }
}
