package io.keyflow.state;

import java.io.InputStream;
import java.util.List;

/** Creates the backup copies of one stage's key groups, and keeps them up to date. Thread-safe. */
public interface CopyLoader {
  /** Creates an empty copy, which a store of the stage can adopt. */
  DetachedKeyGroup createCopy(int keyGroup);

  /**
   * Like {@link DetachedKeyGroup#applyBlock} for each of {@code copies}, which must be distinct,
   * but faster for small blocks.
   *
   * @param blocks has one block for each copy, in order, with the sizes {@code sizesBytes}
   * @throws CorruptBlockException if a block is malformed; all copies must then be closed
   */
  void applyBlocks(
      long checkpointId, List<DetachedKeyGroup> copies, InputStream blocks, int[] sizesBytes);

  /**
   * Does a bounded step of the compaction that a store does for its own key groups.
   *
   * @return the cost as a number of copied bytes, which is 0 if the copy needs no further step
   */
  long compactCopy(DetachedKeyGroup copy);

  /**
   * Like {@link #compactCopy}, for moving the copy out of sparsely used pages. The cost depends on
   * the process's other stores, so it must not decide when a copy is compacted.
   */
  long relocateCopy(DetachedKeyGroup copy);

  /**
   * Frees the applied deltas up to {@code checkpointId}, and keeps later ones. With them, a store
   * that adopts a copy continues its chain in the checkpoint log (D2). None are kept before the
   * first call.
   */
  void releaseDeltasUpTo(long checkpointId);
}
