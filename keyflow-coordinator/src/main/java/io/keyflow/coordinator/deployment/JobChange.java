package io.keyflow.coordinator.deployment;

import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.JobDescriptor;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.metadata.SplitChanges;
import java.util.List;

/**
 * The attempt that a deployment needs now.
 *
 * @param needsSavedCheckpoint the attempt must not restore a checkpoint that is only replicated
 * @param allowsFallback the attempt may restore a durable checkpoint that is not the latest one
 */
public record JobChange(
    JobDescriptor job,
    List<String> addedStages,
    SplitChanges splitChanges,
    boolean needsSavedCheckpoint,
    boolean allowsFallback) {
  /** Returns the positions of the new job's splits, given those of the running job. */
  public List<SplitPosition> listSplits(InputPosition input) {
    return MetadataQueries.applySplitChanges(input, splitChanges).getSplitsList().stream()
        .filter(split -> job.getSourcesList().contains(split.getId().getSource()))
        .toList();
  }
}
