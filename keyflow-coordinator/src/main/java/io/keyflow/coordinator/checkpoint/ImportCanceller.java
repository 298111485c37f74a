package io.keyflow.coordinator.checkpoint;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.ObjectNames;
import io.keyflow.coordinator.leader.BlockingCaller;
import io.keyflow.coordinator.leader.CommandWriter;
import io.keyflow.coordinator.leader.LeaderComponent;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.StepPhase;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.MetadataCommand;
import java.util.function.BooleanSupplier;

/**
 * Cancels the ID of a {@link CheckpointImport} that has failed, in the log and then in the store.
 * Its manifest has another state than the job, and a former leader can write it at any later time.
 * A restore without the log must not take it for the latest checkpoint.
 *
 * <p>Thread ownership: confined to the control thread.
 */
public final class ImportCanceller implements LeaderComponent {
  private final LeaderContext context;
  private final BooleanSupplier isImporting;
  private final CommandWriter writer;
  private final BlockingCaller caller;
  private long cancelledId;
  private long recordedId;

  public ImportCanceller(LeaderContext context, BooleanSupplier isImporting) {
    this.context = context;
    this.isImporting = isImporting;
    this.writer = new CommandWriter(context);
    this.caller = new BlockingCaller(context);
  }

  @Override
  public StepPhase getStepPhase() {
    return StepPhase.MAINTAIN;
  }

  @Override
  public void advance() {
    ClusterMetadata metadata = context.getMetadata();
    if (metadata.getCheckpointsCount() == 0 || isImporting.getAsBoolean()) {
      return;
    }
    long durableId = MetadataQueries.getDurableCheckpointId(metadata).value();
    long uploadId = metadata.getLastUploadCheckpointId();
    // Only an import allocates an ID without a trigger time.
    if (uploadId > durableId && metadata.getPendingCheckpointTimeMillis() == 0) {
      if (metadata.getPendingCheckpointId() != uploadId) {
        cancelledId = uploadId;
      } else if (context.getAssignment().getWorkersCount() == 0) {
        writer.proposeCommand(MetadataCommand.newBuilder().setCancelCheckpoint(uploadId));
      }
    }
    if (cancelledId > Math.max(durableId, recordedId) && context.isStoreOwner()) {
      recordCancellation(metadata.getClusterId(), durableId, cancelledId);
    }
  }

  private void recordCancellation(String clusterId, long durableId, long lastId) {
    CheckpointStore store = context.getStore();
    caller.startCall(
        () -> {
          store.writeObject(
              ObjectNames.getCancellationName(clusterId, durableId, lastId), new byte[0]);
          return lastId;
        },
        id -> recordedId = id);
  }
}
