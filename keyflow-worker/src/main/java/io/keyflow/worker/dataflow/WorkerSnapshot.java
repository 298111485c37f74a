package io.keyflow.worker.dataflow;

import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.state.StateSnapshot;
import io.keyflow.worker.task.OutputBlock;
import io.keyflow.worker.task.TaggedOutput;
import java.util.BitSet;
import java.util.List;

/**
 * What all tasks of one worker captured at one barrier. Any thread may read it until it is closed.
 *
 * @param baseCheckpointId NONE if the checkpoint is only replicated, so that it has no blocks
 * @param keyGroups those that the worker owned at the barrier
 * @param stages by stage index, the snapshot of each keyed task
 * @param input the positions of this worker's splits, and its stage clocks
 * @param outputs the sink records and rejected records that no durable checkpoint contains, in the
 *     order in which they must be published
 * @param alignmentNanos from this worker's first sight of the checkpoint to its last task's barrier
 * @param snapshotNanos the longest time for which the snapshot stopped a task
 */
public record WorkerSnapshot(
    AttemptId attempt,
    CheckpointId checkpointId,
    CheckpointId baseCheckpointId,
    BitSet keyGroups,
    List<List<StateSnapshot>> stages,
    InputPosition input,
    List<TaggedOutput> outputs,
    long alignmentNanos,
    long snapshotNanos)
    implements AutoCloseable {

  public boolean isUploaded() {
    return !baseCheckpointId.equals(CheckpointId.NONE);
  }

  /** Returns the number of records rejected between the base checkpoint and this one. */
  public long countRejectedRecords() {
    return outputs.stream()
        .map(TaggedOutput::block)
        .filter(OutputBlock::hasRejectedRecords)
        .mapToLong(OutputBlock::recordCount)
        .sum();
  }

  WorkerSnapshot withoutInput() {
    return new WorkerSnapshot(
        attempt,
        checkpointId,
        baseCheckpointId,
        keyGroups,
        stages,
        InputPosition.getDefaultInstance(),
        outputs,
        alignmentNanos,
        snapshotNanos);
  }

  @Override
  public void close() {
    stages.forEach(tasks -> tasks.forEach(StateSnapshot::close));
  }
}
