package io.keyflow.worker.task.keyed;

import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.manifest.BarrierHistory;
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
 * @param barrierHistory the barriers that a fallback replays; empty if unknown
 * @param maxOrderedKeyCount how many keys a fallback may defer to order their events; 0 if that
 *     order decides no timer or expiry
 */
public record KeyedTaskPlan(
    TaskEpoch epoch,
    CheckpointId restoreCheckpointId,
    CheckpointId durableCheckpointId,
    BitSet keyGroups,
    StageWatermark clocks,
    BarrierHistory barrierHistory,
    int maxOrderedKeyCount,
    ChannelReader input,
    Map<Integer, ChannelWriter> channelsByStage) {
  KeyedTaskPlan withClocks(StageWatermark newClocks) {
    return new KeyedTaskPlan(
        epoch,
        restoreCheckpointId,
        durableCheckpointId,
        keyGroups,
        newClocks,
        barrierHistory,
        maxOrderedKeyCount,
        input,
        channelsByStage);
  }
}
