package io.keyflow.state.log;

import java.util.List;
import java.util.stream.Stream;

/**
 * The deltas of one store from a base checkpoint up to the previous barrier.
 *
 * <p>Thread ownership: the store's writer.
 */
final class DeltaInterval {
  private final long baseCheckpointId;
  private final List<BlockRun> runs;
  private final long[] bytesByKeyGroup;

  /** All key group IDs are below {@code keyGroupLimit}. */
  DeltaInterval(ChangeHistory history, long baseCheckpointId, int keyGroupLimit) {
    this.baseCheckpointId = baseCheckpointId;
    runs = history.listRunsAfter(baseCheckpointId);
    bytesByKeyGroup = new long[keyGroupLimit];
    for (BlockRun run : runs) {
      for (int index = 0; index < run.getSliceCount(); index++) {
        bytesByKeyGroup[run.getKeyGroup(index)] += run.getSliceBytes(index);
      }
    }
  }

  /** Plans a delta on the base checkpoint. The chain must miss none of the deltas since. */
  BlockPlan planDelta(CheckpointChain chain) {
    int keyGroup = chain.getGroup().getId();
    if (chain.getAdoptionCheckpointId() <= baseCheckpointId) {
      return BlockPlan.planDelta(runs, bytesByKeyGroup[keyGroup]);
    }
    // The store's own runs up to the adoption can have records of an earlier ownership.
    List<BlockRun> chainRuns =
        Stream.concat(
                chain.getInheritedRuns().stream(),
                runs.stream()
                    .filter(run -> run.getCheckpointId() > chain.getAdoptionCheckpointId()))
            .filter(run -> run.getCheckpointId() > baseCheckpointId)
            .toList();
    return BlockPlan.planDelta(
        chainRuns, chainRuns.stream().mapToLong(run -> run.getKeyGroupBytes(keyGroup)).sum());
  }
}
