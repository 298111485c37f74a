package io.keyflow.tests.simulation.check;

import io.keyflow.tests.simulation.workload.CountingJob;
import io.keyflow.tests.simulation.workload.InputEvent;
import java.util.Map;
import java.util.Set;

/**
 * The input that a checkpoint's state reflects.
 *
 * @param offsets by split index
 * @param heldRecords the events below the offsets that the sources hold
 * @param heldEventsByStage those that each stage holds
 */
public record CheckpointContent(
    Map<Integer, Long> offsets,
    Set<InputEvent> heldRecords,
    Map<String, Set<InputEvent>> heldEventsByStage) {
  static final CheckpointContent EMPTY = new CheckpointContent(Map.of(), Set.of(), Map.of());

  Set<InputEvent> getHeldEvents(String stage) {
    return heldEventsByStage.getOrDefault(stage, Set.of());
  }

  /** Returns whether {@code stage} had applied {@code event}. */
  boolean isApplied(String stage, InputEvent event) {
    return event.offset() < offsets.getOrDefault(event.split(), 0L)
        && !heldRecords.contains(event)
        && !getHeldEvents(CountingJob.KEY_STAGE).contains(event)
        && (stage.equals(CountingJob.KEY_STAGE)
            || !getHeldEvents(CountingJob.CALL_STAGE).contains(event))
        && !getHeldEvents(stage).contains(event);
  }
}
