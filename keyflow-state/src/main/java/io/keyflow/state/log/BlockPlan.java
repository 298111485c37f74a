package io.keyflow.state.log;

import java.util.List;

/**
 * The block that one key group gets in a snapshot or in an entry of the checkpoint log.
 *
 * @param earlierRuns for a delta, the runs whose records precede those of the present barrier
 * @param earlierBytes the size of the key group's records in them
 */
record BlockPlan(Kind kind, List<BlockRun> earlierRuns, long earlierBytes) {
  enum Kind {
    NONE,
    DELTA,
    BASE
  }

  static final BlockPlan NONE = new BlockPlan(Kind.NONE, List.of(), 0);
  static final BlockPlan BASE = new BlockPlan(Kind.BASE, List.of(), 0);

  static BlockPlan planDelta(List<BlockRun> earlierRuns, long earlierBytes) {
    return new BlockPlan(Kind.DELTA, earlierRuns, earlierBytes);
  }

  boolean isBase() {
    return kind == Kind.BASE;
  }
}
