package io.keyflow.worker.task;

import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.manifest.StageWatermark;
import io.keyflow.protocol.rejected.ResubmissionPosition;
import io.keyflow.state.StateSnapshot;
import io.keyflow.state.cold.SegmentUsage;
import io.keyflow.worker.shuffle.Barrier;
import java.util.List;

/** What one task captured at a barrier. */
public sealed interface TaskSnapshot {
  Barrier barrier();

  /** Returns the task's output since its previous barrier. */
  List<OutputBlock> outputs();

  /** The positions of a source task's splits. */
  record OfSource(Barrier barrier, List<OutputBlock> outputs, List<SplitPosition> splits)
      implements TaskSnapshot {}

  /** The position of the resubmission task. */
  record OfResubmission(Barrier barrier, List<OutputBlock> outputs, ResubmissionPosition position)
      implements TaskSnapshot {}

  /**
   * The state and the clocks of a keyed task. The receiver must close both states.
   *
   * @param segments those that the state refers to or has pending, if the barrier is saved (K4)
   */
  record OfStage(
      Barrier barrier,
      List<OutputBlock> outputs,
      int stageIndex,
      StateSnapshot state,
      StateSnapshot loggedState,
      List<SegmentUsage> segments,
      StageWatermark clocks,
      long durationNanos)
      implements TaskSnapshot {}
}
