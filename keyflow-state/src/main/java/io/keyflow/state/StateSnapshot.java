package io.keyflow.state;

import java.util.List;

/**
 * The blocks of one store in one checkpoint. Later updates, rollbacks and closing the store do not
 * affect it.
 *
 * <p>Thread ownership: any thread. The receiver must close it, because it holds off-heap memory.
 */
public interface StateSnapshot extends AutoCloseable {
  /**
   * Returns the blocks in ascending key group order. A key group without a block is unchanged since
   * the base checkpoint; one that has never had a block is empty.
   */
  List<SnapshotBlock> getBlocks();

  /** Releases the blocks, which no thread may read afterwards. Idempotent. */
  @Override
  void close();
}
