package io.keyflow.worker.dataflow;

import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.state.SnapshotBlock;
import io.keyflow.state.StateSnapshot;
import io.keyflow.state.cold.SegmentUsage;
import io.keyflow.worker.shuffle.SavePlan;
import io.keyflow.worker.task.OutputBlock;
import io.keyflow.worker.task.TaggedOutput;
import java.util.BitSet;
import java.util.List;

/**
 * What all tasks of one worker captured at one barrier. Any thread may read it until it is closed.
 *
 * @param keyGroups those that the worker owned at the barrier
 * @param stages by stage index, the blocks of each keyed task for the object that is written
 * @param loggedStages likewise for an entry of the checkpoint log, until {@link #toLogEntry}
 * @param input the positions of this worker's splits, and its stage clocks
 * @param outputs the sink records and rejected records that no durable checkpoint contains, in the
 *     order in which they must be published
 * @param segments at a saved barrier, those of all keyed tasks
 * @param alignmentNanos from this worker's first sight of the checkpoint to its last task's barrier
 * @param snapshotNanos the longest time for which the snapshot stopped a task
 */
public record WorkerSnapshot(
    AttemptId attempt,
    CheckpointId checkpointId,
    SavePlan savePlan,
    BitSet keyGroups,
    List<String> stageNames,
    List<List<StateSnapshot>> stages,
    List<List<StateSnapshot>> loggedStages,
    InputPosition input,
    List<TaggedOutput> outputs,
    List<SegmentUsage> segments,
    long alignmentNanos,
    long snapshotNanos)
    implements AutoCloseable {

  /** Returns the entry of the checkpoint log. Closing it and the compaction closes all blocks. */
  public WorkerSnapshot toLogEntry() {
    return withContent(loggedStages, List.of(), input, outputs);
  }

  /** Returns the snapshot beside the entry of the checkpoint log. */
  public WorkerSnapshot toCompaction() {
    return withContent(stages, List.of(), InputPosition.getDefaultInstance(), List.of());
  }

  /** Returns the uncompressed size of {@link #stages} and the output. */
  public long computeSizeBytes() {
    return stages.stream()
            .flatMap(List::stream)
            .flatMap(task -> task.getBlocks().stream())
            .mapToLong(SnapshotBlock::getSizeBytes)
            .sum()
        + outputs.stream().mapToLong(output -> output.block().records().length).sum();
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
    return withContent(stages, loggedStages, InputPosition.getDefaultInstance(), outputs);
  }

  private WorkerSnapshot withContent(
      List<List<StateSnapshot>> newStages,
      List<List<StateSnapshot>> newLoggedStages,
      InputPosition newInput,
      List<TaggedOutput> newOutputs) {
    return new WorkerSnapshot(
        attempt,
        checkpointId,
        savePlan,
        keyGroups,
        stageNames,
        newStages,
        newLoggedStages,
        newInput,
        newOutputs,
        segments,
        alignmentNanos,
        snapshotNanos);
  }

  @Override
  public void close() {
    stages.forEach(tasks -> tasks.forEach(StateSnapshot::close));
    loggedStages.forEach(tasks -> tasks.forEach(StateSnapshot::close));
  }
}
