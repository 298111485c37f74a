package io.keyflow.coordinator.checkpoint;

/**
 * The phases of a barrier on the leader. Every barrier passes the first stage, which makes it a
 * replicated checkpoint. One with an {@link Upload} also passes the second, which makes it durable.
 *
 * <pre>
 * ALIGNING         → REPLICATING       every worker has acknowledged its snapshot (M1)
 * ALIGNING         → UPLOADING         the same without backups, or backups delay the upload (M6)
 * REPLICATING      → REPLICATED        the log has the replicated checkpoint, and there is no upload
 * REPLICATING      → UPLOADING         the same, with an upload
 * UPLOADING        → WRITING_MANIFEST  every worker has acknowledged its object
 * WRITING_MANIFEST → COMMITTING        the store has the manifest (C2)
 * COMMITTING       → DURABLE           the log has the durable checkpoint (M2)
 * several          → CANCELLING        the upload has failed, but its ID is still pending in the log
 * any open phase   → ABORTED           the checkpoint can no longer complete (C5)
 * </pre>
 */
enum BarrierPhase {
  ALIGNING,
  REPLICATING,
  UPLOADING,
  WRITING_MANIFEST,
  COMMITTING,
  CANCELLING,
  REPLICATED,
  DURABLE,
  ABORTED;

  boolean canChangeTo(BarrierPhase next) {
    return switch (next) {
      case ALIGNING -> false;
      case REPLICATING -> this == ALIGNING;
      case UPLOADING -> isFirstStage();
      case WRITING_MANIFEST -> this == UPLOADING;
      case COMMITTING -> this == WRITING_MANIFEST;
      case CANCELLING -> this == ALIGNING || this == UPLOADING || this == WRITING_MANIFEST;
      case REPLICATED -> this == REPLICATING;
      case DURABLE -> this == COMMITTING;
      case ABORTED -> !isFinal();
    };
  }

  boolean isFirstStage() {
    return this == ALIGNING || this == REPLICATING;
  }

  boolean isFinal() {
    return this == REPLICATED || this == DURABLE || this == ABORTED;
  }
}
