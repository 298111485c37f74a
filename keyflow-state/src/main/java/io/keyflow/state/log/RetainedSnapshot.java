package io.keyflow.state.log;

import io.keyflow.state.SnapshotBlock;
import io.keyflow.state.StateSnapshot;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** A snapshot that holds its own reference to each block. Thread-safe. */
final class RetainedSnapshot implements StateSnapshot {
  private final List<SegmentedBlock> blocks;
  private final AtomicBoolean isClosed = new AtomicBoolean();

  RetainedSnapshot(List<SegmentedBlock> blocks) {
    this.blocks = blocks;
    blocks.forEach(SegmentedBlock::retainSegments);
  }

  @Override
  public List<SnapshotBlock> getBlocks() {
    return Collections.unmodifiableList(blocks);
  }

  @Override
  public void close() {
    if (!isClosed.getAndSet(true)) {
      blocks.forEach(SegmentedBlock::releaseSegments);
    }
  }
}
