package io.keyflow.tests.simulation.check;

/** The situations of replicated checkpoints whose occurrences the simulation counts. */
public enum ReplicationCase {
  REPLICATED_CHECKPOINT,
  /**
   * A checkpoint completes without a backup that the previous one had, although its holder runs.
   */
  OMITTED_BACKUP,
  /** A key group has a backup at the first checkpoint of its new owner (M7). */
  BACKUP_KEPT_IN_HANDOFF,
  /** An attempt restores a replicated checkpoint; likewise the next ones up to the fallbacks. */
  REPLICATED_RESTORE,
  PROMOTION,
  /** No worker has read the store from before the loss until the job served again. */
  PROMOTION_WITHOUT_STORE_READ,
  /** A key group has lost its owner and a backup, and another backup is promoted (M10). */
  PROMOTION_OF_SECOND_BACKUP,
  OUTPUT_ADOPTION,
  /** The previous attempt restored the same checkpoint. */
  REPEATED_RESTORE,
  RESTORE_DURING_UPLOAD,
  RESTORE_WHILE_HANDOFF_PREPARING,
  RESTORE_WHILE_HANDOFF_COMMITTED,
  RESTORE_WHILE_HANDOFF_SWITCHED,
  /** An attempt with members discards a replicated checkpoint above the durable one. */
  FALLBACK,
  FALLBACK_WITHOUT_OWNER_AND_BACKUP,
  /** A promoted key group is lost again before it has a new backup. */
  FALLBACK_BEFORE_NEW_BACKUP,
  /** A worker takes a lost key group at the durable checkpoint from its backup (M11). */
  BACKUP_USED_IN_FALLBACK,
  FALLBACK_FOR_MISSING_COPY,
  DURABLE_IN_LATER_ATTEMPT,
  /** A durable checkpoint has output from before and after a change of ownership. */
  OUTPUT_OF_SEVERAL_OWNERS
}
