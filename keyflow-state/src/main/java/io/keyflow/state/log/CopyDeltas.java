package io.keyflow.state.log;

import java.util.ArrayDeque;

/**
 * Refers to the latest deltas of one backup copy, for as long as a {@link DeltaRecorder} keeps
 * them.
 *
 * <p>Thread ownership: that of the copy.
 */
public final class CopyDeltas {
  /** Oldest first. They are not retained. */
  private final ArrayDeque<BlockRun> runs = new ArrayDeque<>(4);

  /** The latest barrier whose delta is not in {@link #runs}. */
  private long missingCheckpointId = Long.MAX_VALUE;

  /** Forgets the deltas up to a barrier, whose block was a seed or was not recorded. */
  void restartAt(long checkpointId) {
    runs.clear();
    missingCheckpointId = checkpointId;
  }

  void addRun(BlockRun run) {
    while (!runs.isEmpty() && runs.getFirst().isReleased()) {
      missingCheckpointId = runs.removeFirst().getCheckpointId();
    }
    runs.addLast(run);
  }

  /** Gives {@code chain} the deltas that are still kept. */
  void transferTo(CheckpointChain chain) {
    chain.markDeltaMissing(Math.min(missingCheckpointId, chain.getAdoptionCheckpointId()));
    for (BlockRun run : runs) {
      if (run.tryRetain()) {
        chain.inheritRun(run);
      } else {
        chain.markDeltaMissing(run.getCheckpointId());
      }
    }
  }
}
