package io.keyflow.worker.task.keyed;

import io.keyflow.operators.KeyedOperator;
import io.keyflow.protocol.assignment.JobTime;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.manifest.StageWatermark;
import io.keyflow.state.DetachedKeyGroup;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * One keyed task's part in a handoff: at the barrier it retires the key groups that leave, and
 * adopts those that arrive.
 *
 * <p>Invariant (H1): the task reads nothing from the next epoch's channel until it has passed the
 * barrier and has every key group of that epoch.
 *
 * <p>Thread ownership: the keyed task's thread.
 */
final class KeyedHandoff {
  private final KeyedOperator operator;
  private final KeyedTaskPlan nextPlan;
  private final LongSupplier barrierCheckpointId;
  private final BitSet outgoingKeyGroups;
  private final BitSet missingKeyGroups;
  private final List<DetachedKeyGroup> arrivedKeyGroups = new ArrayList<>();
  private StageWatermark clocks;
  private boolean hasPassedBarrier;

  /** {@code barrierCheckpointId} is 0 until the barrier can arrive. */
  KeyedHandoff(
      KeyedOperator operator,
      BitSet ownedKeyGroups,
      KeyedTaskPlan nextPlan,
      LongSupplier barrierCheckpointId) {
    this.operator = operator;
    this.nextPlan = nextPlan;
    this.barrierCheckpointId = barrierCheckpointId;
    outgoingKeyGroups = (BitSet) ownedKeyGroups.clone();
    outgoingKeyGroups.andNot(nextPlan.keyGroups());

    missingKeyGroups = (BitSet) nextPlan.keyGroups().clone();
    missingKeyGroups.andNot(ownedKeyGroups);
    clocks = nextPlan.clocks().toBuilder().clearExpiryLimits().build();
  }

  boolean hasOutgoingKeyGroups() {
    return !outgoingKeyGroups.isEmpty();
  }

  boolean isBarrier(CheckpointId checkpointId) {
    return checkpointId.value() == barrierCheckpointId.getAsLong();
  }

  /** Directly follows the start of the barrier's snapshot. */
  void passBarrier(StageWatermark barrierClocks) {
    outgoingKeyGroups.stream()
        .forEach(keyGroup -> operator.retireKeyGroup(keyGroup, barrierCheckpointId.getAsLong()));
    clocks = JobTime.mergeClocks(clocks, barrierClocks);
    hasPassedBarrier = true;
  }

  /** Stands for the barrier on a worker that joins, and so has neither state nor input. */
  void skipBarrier() {
    var _ =
        operator.rollBack(barrierCheckpointId.getAsLong(), nextPlan.durableCheckpointId().value());
    hasPassedBarrier = true;
  }

  void addKeyGroups(List<DetachedKeyGroup> keyGroups, StageWatermark senderClocks) {
    keyGroups.forEach(keyGroup -> missingKeyGroups.clear(keyGroup.getKeyGroup()));
    arrivedKeyGroups.addAll(keyGroups);
    clocks = JobTime.mergeClocks(clocks, senderClocks);
  }

  boolean isReady() {
    return hasPassedBarrier && missingKeyGroups.isEmpty();
  }

  /** Adopts the key groups, and returns the task's plan for the next epoch. */
  KeyedTaskPlan adoptKeyGroups() {
    arrivedKeyGroups.forEach(
        keyGroup -> operator.adoptCopy(keyGroup, barrierCheckpointId.getAsLong()));
    return nextPlan.withClocks(clocks);
  }

  /** Frees the key groups that have not been adopted. */
  void close() {
    arrivedKeyGroups.forEach(DetachedKeyGroup::close);
  }
}
