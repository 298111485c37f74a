package io.keyflow.state.log;

import java.util.TreeSet;

/**
 * The latest snapshots that one store knows of. Other checkpoints share their ID sequence, so the
 * age of a block is a count of these and not a difference of IDs. After a restore, only those that
 * hold a base of a restored key group are known.
 *
 * <p>Thread ownership: the store's writer.
 */
final class SnapshotIds {
  static final long NONE = -1;

  private static final int MAX_ID_COUNT =
      2 * CheckpointChain.MIN_FORCED_BASE_AGE * CheckpointChain.STUB_BASE_AGE_FACTOR;

  private final TreeSet<Long> ids = new TreeSet<>();
  private long latestId = NONE;

  long getLatestId() {
    return latestId;
  }

  /** Forgets all snapshots. */
  void clear() {
    latestId = NONE;
    ids.clear();
  }

  void setLatestId(long checkpointId) {
    latestId = checkpointId;
    addId(checkpointId);
  }

  void addId(long checkpointId) {
    ids.add(checkpointId);
    if (ids.size() > MAX_ID_COUNT) {
      ids.removeFirst();
    }
  }

  int countAfter(long checkpointId) {
    return ids.tailSet(checkpointId, false).size();
  }
}
