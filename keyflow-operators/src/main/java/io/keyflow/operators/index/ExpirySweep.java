package io.keyflow.operators.index;

import io.keyflow.operators.StageOperator;
import io.keyflow.state.store.KeyScanner;
import io.keyflow.state.store.KeyedStore;
import java.util.BitSet;

/**
 * Removes the expired keys of a stage with an index, each together with its index entries. Readers
 * see such a key until then, so the stage and its indexes agree at every barrier (Q7).
 *
 * <p>Thread ownership: the keyed task.
 */
final class ExpirySweep {
  /** Bounds the time for inspecting keys that have not expired to a few percent of a core. */
  private static final long ENTRIES_PER_MILLI = 1_000;

  private static final long MAX_BUDGET_ENTRIES = 1_000 * ENTRIES_PER_MILLI;

  /** Each removal pays for further inspections, so that the sweep keeps up with any input. */
  private static final long ENTRIES_PER_REMOVAL = 32;

  private final KeyedStore store;
  private final KeyScanner scanner;
  private final KeyCursor cursor;
  private final BitSet keyGroups;
  private boolean isInRound;
  private long roundSourceTime = Long.MIN_VALUE;
  private long budgetEntries;
  private long budgetMillis;

  ExpirySweep(StageOperator<?> operator, KeyedStore store, BitSet keyGroups) {
    this.store = store;
    this.keyGroups = keyGroups;
    scanner = store.createKeyScanner();
    cursor = new KeyCursor(operator, store);
  }

  /** Makes the sweep visit all key groups again, without a limit on its rate. */
  void forceRound() {
    startRound();
    budgetEntries = Long.MAX_VALUE / 2;
  }

  /** Removes one key or lists one key group. Returns false if there is nothing to do now. */
  boolean runStep(long nowMillis) {
    if (cursor.hasKey()) {
      if (!cursor.tryBeginTransaction()) {
        return false;
      }
      cursor.removeKey();
      budgetEntries += ENTRIES_PER_REMOVAL;
      return true;
    }
    if (!isInRound) {
      if (store.getSourceTime() == roundSourceTime || !scanner.canKeysExpire()) {
        return false;
      }
      startRound();
      budgetEntries = Math.min(budgetEntries, MAX_BUDGET_ENTRIES);
    }
    if (budgetEntries <= 0) {
      budgetEntries +=
          ENTRIES_PER_MILLI
              * Math.clamp(nowMillis - budgetMillis, 0, MAX_BUDGET_ENTRIES / ENTRIES_PER_MILLI);
      budgetMillis = nowMillis;
    }
    return budgetEntries > 0 && listNextKeyGroup();
  }

  private void startRound() {
    isInRound = true;
    roundSourceTime = store.getSourceTime();
    cursor.selectKeyGroup(-1);
  }

  /** Passes over the key groups whose oldest key has not expired. */
  private boolean listNextKeyGroup() {
    int entryCount = 0;
    while (entryCount == 0) {
      int keyGroup = keyGroups.nextSetBit(cursor.getKeyGroup() + 1);
      if (keyGroup < 0) {
        isInRound = false;
        return store.getSourceTime() != roundSourceTime;
      }
      cursor.selectKeyGroup(keyGroup);
      entryCount = scanner.listExpiredKeys(keyGroup, cursor::addKey);
    }
    budgetEntries -= entryCount;
    return true;
  }
}
