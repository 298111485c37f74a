package io.keyflow.worker.task.keyed;

import io.keyflow.api.graph.TimerChain;
import io.keyflow.operators.KeyedOperator;
import io.keyflow.protocol.manifest.SnapshotTimes;
import io.keyflow.protocol.manifest.StageWatermark;
import io.keyflow.runtime.Clock;
import io.keyflow.worker.shuffle.InputOffsets;
import io.keyflow.worker.shuffle.Progress;
import org.jspecify.annotations.Nullable;

/**
 * Holds back the time and the offsets that a keyed task forwards (Q3, Q5), until it has finished
 * what that input has left to do: the timers that were due, and the steps of a join. Held events
 * and pending calls are excepted by the caller.
 *
 * <p>Thread ownership: the keyed task's thread.
 */
final class UnfinishedWork {
  /** Input whose results are complete once no timer up to the last two times remains. */
  private record WaitingInput(
      long readUpToNanos, InputOffsets offsets, long eventMillis, long dueMillis) {}

  private final KeyedOperator operator;
  private final Clock clock;
  private final long maxStepMillis;

  /** The cluster time up to which the input was finished when the epoch began. */
  private final long initialMillis;

  private long readUpToNanos = Progress.UNKNOWN_TIME;
  private InputOffsets offsets = InputOffsets.UNKNOWN;

  /** It stays until it is finished, so that a task that always has due timers still advances. */
  private @Nullable WaitingInput waiting;

  UnfinishedWork(KeyedTask.Definition<?> definition, KeyedOperator operator, KeyedTaskPlan plan) {
    this.operator = operator;
    clock = definition.clock();
    maxStepMillis = TimerChain.getMaxStepTimestamp(definition.stage().timerFunction());
    SnapshotTimes restored = plan.clocks().getSnapshotTimes();
    initialMillis =
        Math.min(
            plan.epoch().readUpToMillisByStage().get(definition.stageIndex()),
            restored.hasFinishedReadUpToMillis()
                ? restored.getFinishedReadUpToMillis()
                : Long.MAX_VALUE);
  }

  /**
   * Records the input so far, at which timers are due up to {@code eventMillis} and {@code
   * dueMillis}. Returns whether input that had to wait is finished now.
   */
  boolean recordInput(
      long newReadUpToNanos, InputOffsets newOffsets, long eventMillis, long dueMillis) {
    WaitingInput previous = waiting;
    if (isFinished(eventMillis, dueMillis)) {
      waiting = null;
      readUpToNanos = newReadUpToNanos;
      offsets = newOffsets;
      return previous != null;
    }
    readUpToNanos = Math.min(readUpToNanos, newReadUpToNanos);
    if (previous != null && !isFinished(previous.eventMillis, previous.dueMillis)) {
      return false;
    }
    waiting = new WaitingInput(newReadUpToNanos, newOffsets, eventMillis, dueMillis);
    if (previous != null) {
      readUpToNanos = Math.min(previous.readUpToNanos, newReadUpToNanos);
      offsets = previous.offsets;
    }
    return previous != null;
  }

  /** Returns a barrier's clocks with what later stages need to know of their lag in a recovery. */
  StageWatermark recordFinishedTime(StageWatermark clocks) {
    if (waiting == null) {
      return clocks;
    }
    StageWatermark.Builder recorded = clocks.toBuilder();
    recorded
        .getSnapshotTimesBuilder()
        .setFinishedReadUpToMillis(
            readUpToNanos == Progress.UNKNOWN_TIME
                ? initialMillis
                : clock.convertToClusterMillis(readUpToNanos));
    return recorded.build();
  }

  /** Returns the {@link Progress#readUpToNanos} of the finished input. */
  long getReadUpToNanos() {
    return readUpToNanos;
  }

  InputOffsets getOffsets() {
    return offsets;
  }

  /** A step does not name its record, so a held one stands for any record. */
  private boolean isFinished(long eventMillis, long dueMillis) {
    return !isDue(operator.getNextEventTimerMillis(), Math.max(eventMillis, maxStepMillis))
        && !isDue(operator.getNextProcessingTimerMillis(), dueMillis)
        && !operator.getHeldEvents().hasHeldSteps();
  }

  private static boolean isDue(long timerMillis, long nowMillis) {
    return timerMillis <= nowMillis && timerMillis != Long.MAX_VALUE;
  }
}
