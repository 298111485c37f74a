package io.keyflow.state.store;

import io.keyflow.state.memory.ResidentReserve;
import io.keyflow.state.table.KeyGroup;

/**
 * One store's share of the work on the process's resident memory: it pre-faults and releases pages,
 * and moves its key groups out of sparsely used ones. This work depends on the other stores, so it
 * changes only addresses and never asks its task for another step.
 *
 * <p>Thread ownership: the store's writer.
 */
final class PageMaintenance {
  private static final long STEP_INTERVAL_MILLIS = 20;

  /** The pause after a round over all key groups that moved nothing. */
  private static final long ROUND_INTERVAL_MILLIS = 2_000;

  /** The work waits this long after a rollback, because the replay needs the processor. */
  private static final long DELAY_AFTER_ROLLBACK_MILLIS = 5_000;

  private final KeyGroupDirectory directory;
  private long lastStepMillis;
  private long delayMillis;
  private long reportedStateBytes;
  private int nextKeyGroup;
  private long lastRoundMillis;
  private boolean hasRoundMoved;

  PageMaintenance(KeyGroupDirectory directory) {
    this.directory = directory;
  }

  void runStep(long nowMillis, long stateBytes) {
    long elapsedMillis = Math.abs(nowMillis - lastStepMillis);
    if (elapsedMillis < STEP_INTERVAL_MILLIS) {
      return;
    }
    lastStepMillis = nowMillis;
    reportStateBytes(stateBytes);
    delayMillis = Math.max(0, delayMillis - elapsedMillis);
    if (delayMillis == 0) {
      ResidentReserve.INSTANCE.adjustResidentSize(nowMillis);
      if (Math.abs(nowMillis - lastRoundMillis) >= ROUND_INTERVAL_MILLIS) {
        relocateKeyGroups(nowMillis, ResidentReserve.INSTANCE.getRelocationLimit());
      }
    }
  }

  void delayAfterRollback() {
    delayMillis = DELAY_AFTER_ROLLBACK_MILLIS;
  }

  void reportStateBytes(long stateBytes) {
    ResidentReserve.INSTANCE.addStateBytes(stateBytes - reportedStateBytes);
    reportedStateBytes = stateBytes;
  }

  private void relocateKeyGroups(long nowMillis, long relocationLimit) {
    long costBytes = 0;
    while (relocationLimit != Long.MAX_VALUE && costBytes < Maintenance.STEP_BUDGET_BYTES) {
      KeyGroup group = directory.findNextGroup(nextKeyGroup);
      if (group == null) {
        nextKeyGroup = 0;
        lastRoundMillis = hasRoundMoved ? lastRoundMillis : nowMillis;
        hasRoundMoved = false;
        return;
      }
      long movedBytes = group.relocateMemory(relocationLimit);
      hasRoundMoved |= movedBytes > 0;
      costBytes += Maintenance.VISIT_COST_BYTES + movedBytes;
      nextKeyGroup = group.getId() + 1;
    }
  }
}
