package io.keyflow.operators;

import io.keyflow.api.builtin.WindowFunction;
import io.keyflow.api.graph.StageNode;

/**
 * Tells the timers that close a stage's processing-time windows from those that only end a
 * retention: a window closes within its size of the last event.
 *
 * <p>Thread ownership: the keyed task.
 */
final class OpenWindowBound {
  /** Zero unless the stage has processing-time windows. */
  private final long maxOpenMillis;

  private long nowMillis;
  private long lastEventMillis;
  private boolean isLastEventUnknown = true;

  OpenWindowBound(StageNode<?> stage) {
    maxOpenMillis =
        stage.timerFunction() instanceof WindowFunction<?, ?> windows
            ? windows.getMaxOpenProcessingMillis()
            : 0;
  }

  boolean hasProcessingTimeWindows() {
    return maxOpenMillis > 0;
  }

  void advanceTime(long timeMillis) {
    nowMillis = timeMillis;
    if (isLastEventUnknown) {
      isLastEventUnknown = false;
      recordEvent();
    }
  }

  void recordEvent() {
    lastEventMillis = Math.max(lastEventMillis, nowMillis);
  }

  /** Records that the state has windows of events that this task has not applied. */
  void recordRestore() {
    isLastEventUnknown = true;
  }

  /** Returns whether the processing-time timer at {@code timerMillis} may close a window. */
  boolean mayCloseWindow(long timerMillis) {
    return hasProcessingTimeWindows()
        && timerMillis != Long.MAX_VALUE
        && (isLastEventUnknown || timerMillis <= lastEventMillis + maxOpenMillis);
  }
}
