package io.keyflow.worker.task;

import io.keyflow.protocol.config.RecoveryConfig;

/**
 * How a keyed task returns to the restore checkpoint. Each mode falls back to the one before it.
 */
public enum RollbackMode {
  /** Drop all key groups and read them from the checkpoint store. */
  RESTORE,
  /** Undo the changes in memory. */
  UNDO,
  /** Keep the changes that the replay repeats; see {@link RollbackElision}. */
  ELIDE;

  public static RollbackMode selectMode(RecoveryConfig config) {
    if (!config.inMemoryRollback()) {
      return RESTORE;
    }
    return config.rollbackElision() ? ELIDE : UNDO;
  }
}
