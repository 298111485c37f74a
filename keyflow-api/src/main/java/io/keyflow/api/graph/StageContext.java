package io.keyflow.api.graph;

import io.keyflow.api.OutputTag;
import io.keyflow.api.function.KeyedContext;
import org.jspecify.annotations.Nullable;

/** What the engine's {@link KeyedContext} also offers to windows and late policies. */
public interface StageContext<O> extends KeyedContext<O> {
  /** Returns the source from which the current event derives, or null if a timer emitted it. */
  @Nullable String findSourceName();

  /** Like {@link #emit}, with {@code timestamp} instead of {@link #getTimestamp}. */
  void emitWithTimestamp(O output, long timestamp);

  /** Like {@link #output}, with {@code timestamp} instead of {@link #getTimestamp}. */
  default <X> void outputWithTimestamp(OutputTag<X> tag, X value, long timestamp) {
    throw new UnsupportedOperationException(getClass().getName() + " has no side outputs");
  }

  /**
   * Returns whether a timer's call may also do the work of the key's next due timers. If it then
   * fails, it is repeated, and this returns false. So only the timer that fails by itself is held.
   */
  default boolean mayCombineTimers() {
    return false;
  }

  /**
   * Returns whether the current event derives from an operator's resubmission, and so is never
   * dropped.
   */
  boolean isReplayed();
}
