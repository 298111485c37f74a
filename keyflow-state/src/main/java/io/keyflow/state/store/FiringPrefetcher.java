package io.keyflow.state.store;

import io.keyflow.state.log.ChangeTracker;
import io.keyflow.state.table.EntryKey;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.Prefetcher;
import io.keyflow.state.table.TableSchema;

/**
 * Loads the timers that fire next, and their keys: the first timer of each of the key groups with
 * the earliest timers. It changes nothing.
 *
 * <p>Thread ownership: the store's writer.
 */
final class FiringPrefetcher {
  private final KeyGroupDirectory directory;
  private final TimerIndex timerIndex;
  private final ChangeTracker tracker;
  private final Prefetcher timerPrefetcher;
  private final Prefetcher keyPrefetcher;
  private final EntryKey timerKey;
  private final int[] keyGroups = new int[Prefetcher.BATCH_SIZE];
  private final KeyGroup[] groups = new KeyGroup[Prefetcher.BATCH_SIZE];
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
    timerPrefetcher.prefetchFirstTimers(groups, count, domain);
    for (int index = 0; index < count; index++) {
      timerKey.loadFromEntry(groups[index].getFirstTimerEntry(domain));
      timerPrefetcher.addKey(groups[index], timerKey.getHash());
      keyPrefetcher.addKey(groups[index], timerKey.getRootKey().getHash());
    }
    timerPrefetcher.prefetchTimers(domain);
    keyPrefetcher.prefetchKeys();
    for (int index = 0; index < count; index++) {
      tracker.prefetchDeletions(groups[index]);
    }
    return count;
  }
}
