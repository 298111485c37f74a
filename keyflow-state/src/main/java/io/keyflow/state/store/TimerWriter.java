package io.keyflow.state.store;

import io.keyflow.state.log.ChangeTracker;
import io.keyflow.state.memory.Memory;
import io.keyflow.state.table.Entry;
import io.keyflow.state.table.EntryChange;
import io.keyflow.state.table.EntryKey;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.Prefetcher;
import io.keyflow.state.table.TableSchema;
import java.util.ArrayList;
import java.util.List;

/**
 * Queues the timer writes of several transactions and applies them in order, in batches whose cache
 * misses overlap. Neither functions nor queries can read timers, so they cannot observe the delay.
 *
 * <p>Thread ownership: the store's writer, which calls {@link #applyWrites} before it reads a
 * timer, starts a snapshot, rolls back or removes a key group.
 */
final class TimerWriter {
  private static final int BATCH_SIZE = Prefetcher.BATCH_SIZE;
  private static final int MAX_POOLED_WRITES = 8 * BATCH_SIZE;

  /** A timer that registers its successor has two writes, of which the first is in the cache. */
  private static final int MIN_PREFETCHED_WRITES = 3;

  private static final class Write {
    final EntryKey key;
    KeyGroup group;
    boolean isRegistration;

    Write(KeyGroup group) {
      this.group = group;
      key = new EntryKey(group.getSchema());
    }
  }

  private final ChangeTracker tracker;
  private final TimerIndex timerIndex;
  private final HeldEntries heldEntries;
  private final Prefetcher prefetcher;
  private final EntryChange change;

  /** The committed writes, then those of the current transaction, then unused objects. */
  private List<Write> writes = new ArrayList<>();

  private int committedCount;
  private int writeCount;

  TimerWriter(
      TableSchema schema, ChangeTracker tracker, TimerIndex timerIndex, HeldEntries heldEntries) {
    this.heldEntries = heldEntries;
    this.tracker = tracker;
    this.timerIndex = timerIndex;
    prefetcher = new Prefetcher(schema);
    change = new EntryChange(schema);
  }

  void addWrite(
      KeyGroup group, EntryKey rootKey, int domain, long timestamp, boolean isRegistration) {
    if (writeCount == writes.size()) {
      writes.add(new Write(group));
    }
    Write write = writes.get(writeCount++);
    write.group = group;
    write.isRegistration = isRegistration;
    write.key.setTimer(rootKey, domain, timestamp);
  }

  boolean hasUncommittedWrites() {
    return writeCount > committedCount;
  }

  void discardUncommittedWrites() {
    writeCount = committedCount;
  }

  /** Commits the current transaction's writes. Entries of any key group may move. */
  void commitWrites() {
    committedCount = writeCount;
    if (committedCount >= BATCH_SIZE) {
      applyWrites();
    }
  }

  /** Applies the committed writes, and discards the others. */
  void applyWrites() {
    for (int start = 0; start < committedCount; start += BATCH_SIZE) {
      int end = Math.min(committedCount, start + BATCH_SIZE);
      if (end - start >= MIN_PREFETCHED_WRITES) {
        prefetchWrites(start, end);
      }
      for (int index = start; index < end; index++) {
        applyWrite(writes.get(index));
      }
    }
    committedCount = 0;
    writeCount = 0;
    if (writes.size() > MAX_POOLED_WRITES) {
      writes = new ArrayList<>(writes.subList(0, MAX_POOLED_WRITES));
    }
  }

  /** Takes over the committed writes of a writer to which another thread may still add. */
  void adoptCommittedWrites(TimerWriter previous) {
    List<Write> previousWrites = previous.writes;
    for (; committedCount < previous.committedCount; committedCount++) {
      writes.add(previousWrites.get(committedCount));
    }
    writeCount = committedCount;
  }

  private void prefetchWrites(int start, int end) {
    for (int index = start; index < end; index++) {
      Write write = writes.get(index);
      prefetcher.addKey(write.group, write.key.getHash());
    }
    prefetcher.prefetchTimers(writes.get(start).key.getNamespace());
    for (int index = start; index < end; index++) {
      Write write = writes.get(index);
      if (!write.isRegistration) {
        tracker.prefetchDeletions(write.group);
      }
    }
  }

  private void applyWrite(Write write) {
    KeyGroup group = write.group;
    EntryKey key = change.getKey();
    key.wrapHashedBytes(
        Entry.TIMER, write.key.getArray(), 0, write.key.getLength(), write.key.getHash());
    if (!write.isRegistration && group.getHeldIndex() != null) {
      heldEntries.deleteTimer(group, key);
    }
    long entry = group.findEntry(key);
    if (write.isRegistration == (entry != Memory.NULL)) {
      return;
    }
    group.reserveEntries(write.isRegistration ? 1 : 0);
    group.getLock().beginWrite();
    if (write.isRegistration) {
      tracker.updateEntry(group, entry, change);
    } else {
      tracker.deleteEntry(group, entry, change);
    }
    group.getLock().endWrite();
    timerIndex.updateAfterWrite(group, key.getNamespace(), key.getTimerTimestamp());
    Compaction.compactAfterWrite(group);
  }
}
