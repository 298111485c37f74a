package io.keyflow.api.function;

import io.keyflow.api.OutputTag;

/** The key, times and output of one pair of a join, valid only during the call that received it. */
public interface JoinContext<O> {
  String getKey();

  long getLeftTimestamp();

  long getRightTimestamp();

  /**
   * Returns the timestamp of the output: the later event's in an interval join, and the window's
   * last millisecond in a window join.
   */
  long getTimestamp();

  /**
   * Returns the start of the pair's window, inclusive.
   *
   * @throws IllegalStateException in an interval join
   */
  long getWindowStart();

  /**
   * Returns the end of the pair's window, exclusive.
   *
   * @throws IllegalStateException in an interval join
   */
  long getWindowEnd();

  /** Sends {@code output} downstream with the timestamp {@link #getTimestamp}. */
  void emit(O output);

  /** Like {@link #emit}, to the stage's side output {@code tag}. */
  <X> void output(OutputTag<X> tag, X value);
}
