package io.keyflow.state.log;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Selects the key groups that an incremental snapshot writes as self-contained blocks. It replaces
 * the oldest bases with a budget in proportion to the deltas, so that chains stay short under load
 * and a checkpoint that follows another at once is small.
 */
final class BaseSelector {
  private static final int BASE_BYTES_PER_DELTA_BYTE = 3;

  /** The budget replaces every base in no fewer than this many checkpoints. */
  private static final int MIN_CHECKPOINTS_PER_CYCLE = 10;

  private BaseSelector() {}

  /** {@code isLogged} tells whether the barrier is also an entry of the checkpoint log. */
  static Set<CheckpointChain> selectNewBases(
      List<CheckpointChain> chains,
      DeltaInterval interval,
      SnapshotIds snapshots,
      boolean isLogged) {
    var selected = new HashSet<CheckpointChain>();
    var candidates = new ArrayList<CheckpointChain>();
    long changedBytes = 0;
    long candidateBytes = 0;
    for (CheckpointChain chain : chains) {
      long deltaBytes = interval.planDelta(chain).earlierBytes() + chain.estimateChangedBytes();
      if (chain.requiresBase(snapshots, deltaBytes, isLogged)) {
        selected.add(chain);
      } else if (chain.hasDeltas(deltaBytes)) {
        candidates.add(chain);
        changedBytes += deltaBytes;
        candidateBytes += chain.getGroup().getEntryBytes();
      }
    }
    long budgetBytes =
        Math.min(
            changedBytes * BASE_BYTES_PER_DELTA_BYTE, candidateBytes / MIN_CHECKPOINTS_PER_CYCLE);
    candidates.sort(Comparator.comparingLong(CheckpointChain::getBaseCheckpointId));
    for (CheckpointChain chain : candidates) {
      if (chain.getGroup().getEntryBytes() <= budgetBytes) {
        budgetBytes -= chain.getGroup().getEntryBytes();
        selected.add(chain);
      }
    }
    return selected;
  }
}
