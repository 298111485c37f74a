package io.keyflow.worker.shuffle;

import io.keyflow.protocol.id.CheckpointId;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Aligns the barriers of several inputs, for one checkpoint at a time (B2).
 *
 * <p>Invariants: an input is blocked from its barrier until the alignment completes or is aborted;
 * the IDs of the returned barriers strictly increase.
 *
 * <p>Thread ownership: the exchange thread.
 */
final class BarrierAligner {
  private final int inputCount;
  private final BitSet blockedInputs = new BitSet();
  private @Nullable Barrier pendingBarrier;
  private CheckpointId lastEndedCheckpointId = CheckpointId.NONE;

  BarrierAligner(int inputCount) {
    this.inputCount = inputCount;
  }

  boolean isAligning() {
    return pendingBarrier != null;
  }

  boolean isBlocked(int inputIndex) {
    return blockedInputs.get(inputIndex);
  }

  /** Returns the barrier to forward if this one completes the alignment, and otherwise null. */
  @Nullable Barrier addBarrier(int inputIndex, Barrier barrier) {
    if (!barrier.checkpointId().isAfter(lastEndedCheckpointId)) {
      return null;
    }
    endAlignmentsUpTo(barrier.checkpointId().previous());
    Barrier merged = pendingBarrier == null ? barrier : barrier.mergeWith(pendingBarrier);
    pendingBarrier = merged;
    blockedInputs.set(inputIndex);
    if (blockedInputs.cardinality() < inputCount) {
      return null;
    }
    endAlignmentsUpTo(barrier.checkpointId());
    return merged;
  }

  /** Resumes the inputs that these checkpoints block, and ignores their barriers from now on. */
  void endAlignmentsUpTo(CheckpointId checkpointId) {
    lastEndedCheckpointId = CheckpointId.max(lastEndedCheckpointId, checkpointId);
    if (pendingBarrier != null && !pendingBarrier.checkpointId().isAfter(checkpointId)) {
      pendingBarrier = null;
      blockedInputs.clear();
    }
  }
}
