package io.keyflow.state.log;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;

/**
 * The deltas of each barrier since the latest snapshot, from which the next stored and logged
 * deltas are gathered (K3). Past its size limit it discards the oldest.
 *
 * <p>Thread ownership: the store's writer.
 */
final class ChangeHistory {
  /** The heap memory of a run, without and for each of its slices. */
  private static final int RUN_OVERHEAD_BYTES = 512;

  private static final int SLICE_OVERHEAD_BYTES = Integer.BYTES + Long.BYTES;

  private final ArrayDeque<BlockRun> runs = new ArrayDeque<>();
  private long sizeBytes;

  long sumBytesAfter(long checkpointId) {
    return runs.stream()
        .filter(run -> run.getCheckpointId() > checkpointId)
        .mapToLong(BlockRun::getSizeBytes)
        .sum();
  }

  /** Returns the runs after a barrier, oldest first. */
  List<BlockRun> listRunsAfter(long checkpointId) {
    return runs.stream().filter(run -> run.getCheckpointId() > checkpointId).toList();
  }

  void addRun(BlockRun run) {
    if (run.getSliceCount() > 0) {
      run.retain();
      runs.addLast(run);
      sizeBytes += getMemoryBytes(run);
    }
  }

  /** Discards the oldest runs, after passing each to {@code listener}, until the rest fit. */
  void enforceLimit(long limitBytes, Consumer<BlockRun> listener) {
    while (sizeBytes > limitBytes) {
      listener.accept(runs.getFirst());
      discardRun(runs.removeFirst());
    }
  }

  void discardUpTo(long checkpointId) {
    while (!runs.isEmpty() && runs.getFirst().getCheckpointId() <= checkpointId) {
      discardRun(runs.removeFirst());
    }
  }

  void discardAfter(long checkpointId) {
    while (!runs.isEmpty() && runs.getLast().getCheckpointId() > checkpointId) {
      discardRun(runs.removeLast());
    }
  }

  private void discardRun(BlockRun run) {
    sizeBytes -= getMemoryBytes(run);
    run.release();
  }

  private static long getMemoryBytes(BlockRun run) {
    return run.getSizeBytes()
        + RUN_OVERHEAD_BYTES
        + (long) run.getSliceCount() * SLICE_OVERHEAD_BYTES;
  }
}
