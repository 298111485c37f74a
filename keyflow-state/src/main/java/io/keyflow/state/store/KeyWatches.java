package io.keyflow.state.store;

import io.keyflow.state.memory.Memory;
import io.keyflow.state.table.Entry;
import io.keyflow.state.table.EntryKey;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.KeyGroupLookup;
import io.keyflow.state.table.TableSchema;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * The listeners for changes of single keys of one store. A listener runs after each write of its
 * key, when the key becomes held or released, when it expires, and when its key group is adopted.
 * It may also run without a change. Without a watch, a write costs one more load.
 *
 * <p>The writer executes no fence, so a write that is concurrent with {@link #addWatch} may be
 * neither reported nor visible to the next read. The caller must read once more after a delay.
 *
 * <p>Thread ownership: any thread adds and removes watches. The store's writer calls the other
 * methods, and the listeners.
 */
final class KeyWatches {
  /** An expired key stays in memory until a sweep, so watched keys are checked this often. */
  private static final long EXPIRY_CHECK_INTERVAL_MILLIS = 500;

  private static final class Watch {
    final int keyGroup;
    final byte[] key;
    final Runnable listener;

    /** A lower bound on the timestamp from which the key's TTL runs. Only the writer uses it. */
    long minTimestamp;

    Watch(int keyGroup, byte[] key, Runnable listener) {
      this.keyGroup = keyGroup;
      this.key = key;
      this.listener = listener;
    }
  }

  private final TableSchema schema;
  private final KeyGroupLookup groups;
  private final ExpiryClock clock;
  private final EntryKey checkedKey;
  private final AtomicInteger watchCount = new AtomicInteger();
  private final Map<Integer, List<Watch>> watchesByKeyHash = new ConcurrentHashMap<>();
  private final BitSet adoptedKeyGroups = new BitSet();
  private boolean hasRolledBack;
  private long nextCheckSourceTime = Long.MIN_VALUE;
  private long lastCheckMillis;

  KeyWatches(TableSchema schema, KeyGroupLookup groups, ExpiryClock clock) {
    this.schema = schema;
    this.groups = groups;
    this.clock = clock;
    checkedKey = new EntryKey(schema);
  }

  /** Keeps {@code key}, and returns the action that removes the watch. Run it at most once. */
  Runnable addWatch(int keyGroup, byte[] key, Runnable listener) {
    var watch = new Watch(keyGroup, key, listener);
    int keyHash = EntryKey.computeHash(schema, key, 0, key.length);
    watchesByKeyHash.merge(
        keyHash,
        List.of(watch),
        (others, added) -> Stream.concat(others.stream(), added.stream()).toList());
    watchCount.incrementAndGet();
    return () -> removeWatch(keyHash, watch);
  }

  /** Reports a change of {@code rootKey}, after its write section has ended. */
  void reportChange(EntryKey rootKey) {
    if (watchCount.get() > 0) {
      runListeners(rootKey.getHash());
    }
  }

  void recordAdoption(int keyGroup) {
    adoptedKeyGroups.set(keyGroup);
  }

  void recordRollback() {
    hasRolledBack = true;
    nextCheckSourceTime = Long.MIN_VALUE;
  }

  /** Reports the changes that no write has caused, also after the source time has stopped. */
  void runMaintenance(long nowMillis) {
    long sourceTime = clock.getSourceTime();
    boolean checksExpiry =
        clock.hasTtl()
            && (sourceTime > nextCheckSourceTime
                || Math.abs(nowMillis - lastCheckMillis) > EXPIRY_CHECK_INTERVAL_MILLIS);
    if (watchCount.get() > 0 && (checksExpiry || !adoptedKeyGroups.isEmpty())) {
      watchesByKeyHash.values().forEach(watches -> watches.forEach(this::checkWatch));
      nextCheckSourceTime = sourceTime + EXPIRY_CHECK_INTERVAL_MILLIS;
      lastCheckMillis = nowMillis;
      hasRolledBack = false;
    }
    adoptedKeyGroups.clear();
  }

  private void removeWatch(int keyHash, Watch removed) {
    watchCount.decrementAndGet();
    watchesByKeyHash.computeIfPresent(
        keyHash,
        (_, watches) ->
            watches.size() == 1
                ? null
                : watches.stream().filter(watch -> !watch.equals(removed)).toList());
  }

  private void runListeners(int keyHash) {
    for (Watch watch : watchesByKeyHash.getOrDefault(keyHash, List.of())) {
      watch.minTimestamp = 0; // A held event is written with the source time of its arrival.
      watch.listener.run();
    }
  }

  private void checkWatch(Watch watch) {
    boolean hasChanged = adoptedKeyGroups.get(watch.keyGroup);
    if (hasChanged || hasRolledBack) {
      watch.minTimestamp = 0;
    }
    if (clock.isExpired(watch.minTimestamp)) {
      KeyGroup group = groups.findGroup(watch.keyGroup);
      checkedKey.wrapBytes(Entry.ROOT, watch.key, 0, watch.key.length);
      long entry = group == null ? Memory.NULL : group.findEntry(checkedKey);
      boolean isAbsent =
          group == null
              || entry == Memory.NULL
              || clock.isExpired(group, Entry.getTimestamp(entry));
      watch.minTimestamp = isAbsent ? clock.getSourceTime() : Entry.getTimestamp(entry);
      hasChanged |= isAbsent;
    }
    if (hasChanged) {
      watch.listener.run();
    }
  }
}
