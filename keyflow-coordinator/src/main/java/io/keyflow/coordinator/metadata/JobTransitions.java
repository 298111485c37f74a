package io.keyflow.coordinator.metadata;

import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.StartAttempt;
import java.util.HashSet;
import java.util.Set;

/** The changes of the replicated state that concern the job (J1). */
record JobTransitions(ClusterMetadata current, ClusterMetadata.Builder next) {
  /** Completes an attempt that changes the job, and whose checkpoint is selected. */
  void changeJob(StartAttempt command) {
    long lastCheckpointId = current.getLastCheckpointId();
    if (current.getJob().hasCode()) {
      next.addRetiredJobsBuilder()
          .setJarName(current.getJob().getCode().getJarName())
          .setLastCheckpointId(lastCheckpointId);
    }
    command.getAddedStagesList().forEach(stage -> next.putAddedStages(stage, lastCheckpointId));
    Set<String> continuedSources = new HashSet<>(current.getJob().getSourcesList());
    command
        .getSplitChanges()
        .getMovesList()
        .forEach(move -> continuedSources.add(move.getTo().getSource()));
    command.getJob().getSourcesList().stream()
        .filter(source -> !continuedSources.contains(source))
        .forEach(next.getAttemptBuilder()::addAddedSources);
    // A leader that adopted one of these uploads would describe it as the new job's.
    next.setJob(command.getJob())
        .clearPendingCheckpointId()
        .clearPendingCheckpointAttempt()
        .clearPendingSnapshotId();
  }

  /** Removes what only checkpoints that are no longer restored or retained have needed. */
  void removeExpiredEntries() {
    long durableId = next.getCheckpoints(next.getCheckpointsCount() - 1).getCheckpointId();
    current
        .getAddedStagesMap()
        .forEach(
            (stage, lastCheckpointId) -> {
              if (lastCheckpointId < durableId) {
                next.removeAddedStages(stage);
              }
            });
    long oldestId = next.getCheckpoints(0).getCheckpointId();
    while (next.getRetiredJobsCount() > 0
        && next.getRetiredJobs(0).getLastCheckpointId() < oldestId) {
      next.removeRetiredJobs(0);
    }
  }
}
