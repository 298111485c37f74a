package io.keyflow.state.store;

import io.keyflow.state.StateLayout;
import io.keyflow.state.table.Entry;
import io.keyflow.state.table.EntryKey;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.TableSchema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/**
 * The background work of a store, in bounded steps. Each round visits every key group, removes its
 * expired keys, compacts it and measures it. Reads and writes already treat an expired key as
 * absent, so the timing of a round affects memory only.
 *
 * <p>Thread ownership: the store's writer.
 */
final class Maintenance {
  private static final long ROUND_INTERVAL_MILLIS = 250;
  static final long STEP_BUDGET_BYTES = 2 << 20;
  private static final long ROUND_COMPACTION_BUDGET_BYTES = 48 << 20;

  /** The cost of inspecting one entry or key group, as a number of copied bytes. */
  static final long VISIT_COST_BYTES = 512;

  /** Bounds both the cost of the sweeps and the share of memory that expired keys hold. */
  private static final int MAX_SWEEPS_PER_TTL = 64;

  /** A store is busy if a round finds recent changes in this many key groups. */
  private static final int MIN_BUSY_GROUP_COUNT = 256;

  private static final int NO_ROUND = -1;

  private final StateLayout layout;
  private final KeyGroupDirectory directory;
  private final ExpiryClock clock;
  private final Supplier<KeyTransaction> transaction;
  private final EntryKey expiredKey;
  private int nextKeyGroup = NO_ROUND;
  private boolean isSweeping;
  private long lastSweepSourceTime;
  private long sweptMaxExpiredTimestamp = Long.MIN_VALUE;
  private long lastRoundMillis;

  private long compactionBudgetBytes;
  private long roundStateBytes;
  private long stateBytes;
  private long roundEntryCount;
  private long entryCount;
  private int roundChangedGroupCount;
  private boolean isBusy;

  Maintenance(
      TableSchema schema,
      KeyGroupDirectory directory,
      ExpiryClock clock,
      Supplier<KeyTransaction> transaction) {
    this.layout = schema.getLayout();
    this.directory = directory;
    this.clock = clock;
    this.transaction = transaction;
    this.expiredKey = new EntryKey(schema);
  }

  /** Runs one step, and returns true if the round is not finished. */
  boolean runStep(long nowMillis) {

    if (nextKeyGroup == NO_ROUND && !tryStartRound(nowMillis)) {
      return false;
    }
    for (long costBytes = 0; costBytes < STEP_BUDGET_BYTES; ) {
      KeyGroup group = directory.findNextGroup(nextKeyGroup);
      if (group == null) {
        nextKeyGroup = NO_ROUND;
        stateBytes = roundStateBytes;
        entryCount = roundEntryCount;
        isBusy = roundChangedGroupCount >= MIN_BUSY_GROUP_COUNT;
        return isSweepDue();
      }
      costBytes += maintainKeyGroup(group);
    }
    return true;
  }

  /** Returns the live bytes that the last round measured. */
  long getStateBytes() {
    return stateBytes;
  }

  /** Returns the number of entries that the last round counted. */
  long getEntryCount() {
    return entryCount;
  }

  /** Keeps the limits that depend on the measurements until the first round has ended. */
  void adoptMeasurements(Maintenance previous) {
    stateBytes = previous.stateBytes;
    entryCount = previous.entryCount;
  }

  void resetAfterRollback() {
    lastSweepSourceTime = 0;
    sweptMaxExpiredTimestamp = Long.MIN_VALUE;
  }

  private boolean tryStartRound(long nowMillis) {
    isSweeping = isSweepDue();
    if (isSweeping) {
      lastSweepSourceTime = clock.getSourceTime();
      sweptMaxExpiredTimestamp = clock.getMaxExpiredTimestamp();
    } else if (Math.abs(nowMillis - lastRoundMillis) < ROUND_INTERVAL_MILLIS) {
      return false;
    }
    lastRoundMillis = nowMillis;
    nextKeyGroup = 0;
    roundStateBytes = 0;
    roundEntryCount = 0;
    roundChangedGroupCount = 0;
    compactionBudgetBytes = ROUND_COMPACTION_BUDGET_BYTES;
    return true;
  }

  private boolean isSweepDue() {
    if (layout.isExpiryLogged()) {
      return false;
    }
    if (clock.getMaxExpiredTimestamp() > sweptMaxExpiredTimestamp) {
      return true;
    }
    long sourceTime = clock.getSourceTime();
    return layout.hasTtl()
        && sourceTime > lastSweepSourceTime
        && sourceTime - lastSweepSourceTime >= layout.ttlMillis() / MAX_SWEEPS_PER_TTL;
  }

  /** Does the next unit of work on a key group, or moves past it. Returns the cost in bytes. */
  private long maintainKeyGroup(KeyGroup group) {
    if (isSweeping && clock.isExpired(group, group.getOldestTimestamp())) {
      long costBytes = group.getEntryCount() * VISIT_COST_BYTES;
      removeExpiredKeys(group);
      return costBytes;
    }
    if (Compaction.isUrgent(group)
        || (compactionBudgetBytes > 0 && Compaction.exceedsBackgroundThreshold(group, isBusy))) {
      long costBytes = Compaction.compactChunk(group);
      compactionBudgetBytes -= costBytes;
      return costBytes;
    }
    roundStateBytes += group.getEntryBytes() + group.getIndexBytes();
    roundEntryCount += group.getEntryCount();
    roundChangedGroupCount += group.getRecentDirtyBytes() > 0 ? 1 : 0;
    nextKeyGroup = group.getId() + 1;
    return VISIT_COST_BYTES;
  }

  private void removeExpiredKeys(KeyGroup group) {
    group.setOldestTimestamp(Long.MAX_VALUE);
    // A transaction widens a narrow key or list part, which would add one during the iteration.
    List<byte[]> deferredKeys = new ArrayList<>();
    group.forEachEntry(
        entry -> {
          if (!Entry.isKey(entry)) {
            return;
          }
          long timestamp = Entry.getTimestamp(entry);
          if (!clock.isExpired(group, timestamp)) {
            group.setOldestTimestamp(Math.min(group.getOldestTimestamp(), timestamp));
            return;
          }
          expiredKey.loadFromEntry(entry);
          if (group.hasListParts()
              || (group.getSchema().getShape(Entry.ROOT).isNarrow(entry) && !Entry.isStub(entry))) {
            deferredKeys.add(Arrays.copyOf(expiredKey.getArray(), expiredKey.getLength()));
          } else {
            removeExpiredKey(group);
          }
        });
    for (byte[] key : deferredKeys) {
      expiredKey.wrapBytes(Entry.ROOT, key, 0, key.length);
      removeExpiredKey(group);
    }
  }

  /** Starting a transaction on an expired key removes it, unless it is held. */
  private void removeExpiredKey(KeyGroup group) {
    transaction
        .get()
        .begin(group, expiredKey.getArray(), 0, expiredKey.getLength(), expiredKey.getHash(), 0);
  }
}
