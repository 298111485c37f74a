package io.keyflow.state.store;

import io.keyflow.state.log.ChangeTracker;
import io.keyflow.state.table.EntryKey;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.Prefetcher;
import io.keyflow.state.table.TableSchema;

/**
 * Loads the timers that fire next, and their keys: the first timer of each of the key groups with
 * the earliest timers, and all that share the earliest timestamp, as those of windows do. It
 * changes nothing.
 *
 * <p>Thread ownership: the store's writer.
 */
final class FiringPrefetcher {
  /** The cache lines of so many timers and keys fit a core's second-level cache. */
  private static final int MAX_TIMER_COUNT = 512;

  private final KeyGroupDirectory directory;
  private final TimerIndex timerIndex;
  private final ChangeTracker tracker;
  private final Prefetcher timerPrefetcher;
  private final Prefetcher keyPrefetcher;
  private final EntryKey timerKey;
  private final int[] keyGroups = new int[Prefetcher.BATCH_SIZE];
  private final KeyGroup[] groups = new KeyGroup[Prefetcher.BATCH_SIZE];
  private final int[] endIndexes = new int[Prefetcher.BATCH_SIZE];
  private final long[] timerEntries = new long[MAX_TIMER_COUNT];
  private int remainingCount;
  private int lastKeyGroup = -1;

  FiringPrefetcher(
      TableSchema schema,
      KeyGroupDirectory directory,
      TimerIndex timerIndex,
      ChangeTracker tracker) {
    this.directory = directory;
    this.timerIndex = timerIndex;
    this.tracker = tracker;
    timerPrefetcher = new Prefetcher(schema);
    keyPrefetcher = new Prefetcher(schema);
    timerKey = new EntryKey(schema);
  }

  /** Precedes the firing of a timer of {@code keyGroup}. Loads a batch when the last is used up. */
  void prepareFiring(int domain, int keyGroup) {
    if (keyGroup != lastKeyGroup && --remainingCount <= 0) {
      remainingCount = prefetchBatch(domain);
    }
    lastKeyGroup = keyGroup;
  }

  private int prefetchBatch(int domain) {
    int count = timerIndex.findFirstKeyGroups(domain, keyGroups);
    for (int index = 0; index < count; index++) {
      groups[index] = directory.getGroup(keyGroups[index]);
    }
    int groupCount =
        timerPrefetcher.prefetchFirstTimers(groups, count, domain, timerEntries, endIndexes);
    int entryIndex = 0;
    for (int index = 0; index < groupCount; index++) {
      while (entryIndex < endIndexes[index]) {
        timerKey.loadFromEntry(timerEntries[entryIndex++]);
        timerPrefetcher.addKey(groups[index], timerKey.getHash());
        keyPrefetcher.addKey(groups[index], timerKey.getRootKey().getHash());
        if (entryIndex % Prefetcher.BATCH_SIZE == 0 || entryIndex == endIndexes[groupCount - 1]) {
          timerPrefetcher.prefetchTimers(domain);
          keyPrefetcher.prefetchKeys();
        }
      }
    }
    for (int index = 0; index < groupCount; index++) {
      tracker.prefetchDeletions(groups[index]);
    }
    return groupCount;
  }
}
