package io.keyflow.api;

import io.keyflow.api.builtin.JoinCondition;
import io.keyflow.api.function.ProcessJoinFunction;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.api.window.Windows;
import org.jspecify.annotations.Nullable;

/** Pairs the events of a key once for each window that contains both. */
public final class WindowJoin<L, R> extends Join<L, R> {
  private final KeyedStream<L> left;
  private final KeyedStream<R> right;
  private @Nullable Windows windows;

  WindowJoin(KeyedStream<L> left, KeyedStream<R> right) {
    this.left = left;
    this.right = right;
  }

  /**
   * Sets tumbling or sliding event-time windows, and returns this object. Their late policy and
   * retention apply to both inputs.
   */
  public WindowJoin<L, R> window(Windows windows) {
    if (windows.isSession() || windows.timeDomain() != TimeDomain.EVENT_TIME) {
      throw new IllegalArgumentException(
          "A window join needs tumbling or sliding windows in event time. For other windows, merge the streams with mergeWith and call aggregateWindows.");
    }
    this.windows = windows;
    return this;
  }

  @Override
  public <O> Stage<O> process(String name, ProcessJoinFunction<L, R, O> function) {
    if (windows == null) {
      throw new IllegalArgumentException(
          "Window join '%s' has no windows. Call window first.".formatted(name));
    }
    return left.addJoinStage(
        name,
        right,
        JoinCondition.ofWindows(windows),
        windows.latePolicy(),
        windows.retention(),
        function);
  }
}
