package io.keyflow.coordinator.source;

import io.keyflow.coordinator.log.ReplicatedLog;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.SplitPosition;
import java.util.List;

/** Limits the splits of a job, because each checkpoint has all their positions in one log entry. */
public final class SplitBudget {
  /** The rest is for held records, long fingerprints and the entry's other fields. */
  public static final int MAX_POSITION_BYTES = ReplicatedLog.MAX_COMMAND_BYTES / 4 * 3;

  /** What a position gains once its split is read: an offset, times and a fingerprint. */
  private static final int PROGRESS_BYTES = 256;

  private SplitBudget() {}

  /** Returns the longest prefix of {@code added} that fits beside {@code stored}. */
  public static List<SplitPosition> selectFittingSplits(
      InputPosition stored, List<SplitPosition> added) {
    if (added.isEmpty()) {
      return added;
    }
    long totalBytes = stored.getSplitsList().stream().mapToLong(SplitBudget::estimateBytes).sum();
    for (int index = 0; index < added.size(); index++) {
      totalBytes += estimateBytes(added.get(index));
      if (totalBytes > MAX_POSITION_BYTES) {
        return added.subList(0, index);
      }
    }
    return added;
  }

  private static int estimateBytes(SplitPosition position) {
    return Math.max(
        position.getSerializedSize(),
        position.getId().getSerializedSize() + position.getIdentity().length() + PROGRESS_BYTES);
  }
}
