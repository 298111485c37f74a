package io.keyflow.coordinator.deployment;

import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.JobDescriptor;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The job that the workers should load beside the running one.
 *
 * @param warmUpSplits a position in each of its splits, or none if it is not to be warmed up
 */
public record PreparedJob(JobDescriptor job, List<SplitPosition> warmUpSplits) {
  /** Starts each split at its position in {@code earlier}, if that precedes the present one. */
  static PreparedJob rewindSplits(JobChange change, InputPosition present, InputPosition earlier) {
    Map<SplitId, SplitPosition> earlierById = MetadataQueries.indexBySplit(earlier);
    List<SplitPosition> splits = new ArrayList<>();
    for (SplitPosition split : change.listSplits(present)) {
      SplitPosition start = earlierById.getOrDefault(split.getId(), split);
      boolean isSameData =
          change.splitChanges().getMovesCount() == 0
              && start.getIdentity().equals(split.getIdentity())
              && start.getNextOffset() < split.getNextOffset();
      splits.add(isSameData ? start : split);
    }
    return new PreparedJob(change.job(), splits);
  }
}
