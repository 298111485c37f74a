package io.keyflow.state.table;

import io.keyflow.state.memory.Memory;

/**
 * The counterpart of {@link Prefetcher} for queries, whose keys may be in any stores. It races with
 * their writers without validation: every loop is bounded, and nothing that it loads is used.
 *
 * <p>Thread ownership: one reader thread.
 */
public final class ReadPrefetcher {
  private static final int BATCH_SIZE = 64;
  private static final int ENTRY_LINE_COUNT = 4;

  private final KeyGroupLookup[] lookups = new KeyGroupLookup[BATCH_SIZE];
  private final int[] groupIds = new int[BATCH_SIZE];
  private final KeyGroup[] groups = new KeyGroup[BATCH_SIZE];
  private final int[] hashes = new int[BATCH_SIZE];
  private final long[] addresses = new long[BATCH_SIZE];
  private int keyCount;

  /** Storing the sum keeps the compiler from removing the loads. */
  @SuppressWarnings("unused")
  private long loadedSum;

  public void addKey(KeyGroupLookup lookup, int groupId, int hash) {
    lookups[keyCount] = lookup;
    groupIds[keyCount] = groupId;
    hashes[keyCount++] = hash;
    if (keyCount == BATCH_SIZE) {
      prefetchKeys();
    }
  }

  /** Loads the key groups, buckets and first entry lines of the added keys, one level at a time. */
  public void prefetchKeys() {
    int count = loadKeyGroups();
    keyCount = 0;
    try {
      loadLocksAndIndexes(count);
      loadLines(count, 2, (HashIndex.GUESS_BUCKET_COUNT - 1) * Long.BYTES);
      for (int i = 0; i < count; i++) {
        addresses[i] = groups[i].getIndex().guessEntry(hashes[i]);
      }
      loadLines(count, ENTRY_LINE_COUNT, Memory.CACHE_LINE_BYTES);
    } catch (IndexOutOfBoundsException _) {
      // A stale bucket held an invalid address. The reads load their own cache lines.
    }
  }

  /** Drops the keys whose key group is not held, and returns the number of the others. */
  private int loadKeyGroups() {
    int count = 0;
    for (int i = 0; i < keyCount; i++) {
      KeyGroup group = lookups[i].findGroup(groupIds[i]);
      if (group != null) {
        loadedSum += group.getId();
        groups[count] = group;
        hashes[count++] = hashes[i];
      }
    }
    return count;
  }

  private void loadLocksAndIndexes(int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += groups[i].getLock().beginRead();
      addresses[i] = groups[i].getIndex().getHomeAddress(hashes[i]);
    }
    loadedSum += sum;
  }

  private void loadLines(int count, int lineCount, int strideBytes) {
    for (int line = 0; line < lineCount; line++) {
      loadedSum += Memory.sumBytes(addresses, count, line * strideBytes);
    }
  }
}
