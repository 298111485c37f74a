package io.keyflow.worker.task.keyed;

import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.manifest.StageWatermark;
import io.keyflow.worker.shuffle.ChannelReader;
import io.keyflow.worker.shuffle.ChannelWriter;
import io.keyflow.worker.task.TaskEpoch;
import java.util.BitSet;
import java.util.Map;

/**
 * One keyed task's part in an ownership epoch.
 *
 * @param clocks the stage's clocks as of {@code restoreCheckpointId}
 * @param startsEmpty whether that checkpoint lacks the stage, because a deployment has added it
 */
public record KeyedTaskPlan(
    TaskEpoch epoch,
    CheckpointId restoreCheckpointId,
    CheckpointId durableCheckpointId,
    BitSet keyGroups,
    boolean startsEmpty,
    StageWatermark clocks,
    ChannelReader input,
    Map<Integer, ChannelWriter> channelsByStage) {
  /** Returns whether the epoch's results are discarded. */
  boolean isWarmUp() {
    return durableCheckpointId.equals(CheckpointId.NONE);
  }

  KeyedTaskPlan withClocks(StageWatermark newClocks) {
    return new KeyedTaskPlan(
        epoch,
        restoreCheckpointId,
        durableCheckpointId,
        keyGroups,
        startsEmpty,
        newClocks,
        input,
        channelsByStage);
  }
}
