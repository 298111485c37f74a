package io.keyflow.api.function;

import io.keyflow.api.OutputTag;
import io.keyflow.api.state.ListState;
import io.keyflow.api.state.ListStateDescriptor;
import io.keyflow.api.state.MapState;
import io.keyflow.api.state.MapStateDescriptor;
import io.keyflow.api.state.SortedMapState;
import io.keyflow.api.state.SortedMapStateDescriptor;
import io.keyflow.api.state.StateReader;
import io.keyflow.api.state.ValueState;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.api.time.TimeDomain;

/**
 * The state, timers and output of the current key, valid only during the call that received it.
 * Queries see the state changes of one call entirely or not at all. Times are epoch milliseconds.
 */
public interface KeyedContext<O> extends StateReader {
  @Override
  <T> ValueState<T> get(ValueStateDescriptor<T> descriptor);

  @Override
  <T> ListState<T> get(ListStateDescriptor<T> descriptor);

  @Override
  <K, V> MapState<K, V> get(MapStateDescriptor<K, V> descriptor);

  @Override
  <K, V> SortedMapState<K, V> get(SortedMapStateDescriptor<K, V> descriptor);

  /** Sends {@code output} downstream with the timestamp {@link #getTimestamp}. */
  void emit(O output);

  /**
   * Like {@link #emit}, to the stage's side output {@code tag}. As with the main output, a value
   * that no stage or sink consumes is discarded.
   */
  default <X> void output(OutputTag<X> tag, X value) {
    throw new UnsupportedOperationException(getClass().getName() + " has no side outputs");
  }

  /**
   * Keeps the current event among the job's rejected records. State changes and output of this call
   * still apply. Only the first invocation for an event has an effect.
   *
   * @throws IllegalStateException if called from a timer
   */
  void rejectEvent(String cause);

  /**
   * Returns the current event's time: its event time if the source declares one, otherwise the
   * source record's timestamp. In an event-time timer, returns the timer's timestamp; in a
   * processing-time timer, the watermark plus one.
   */
  long getTimestamp();

  /**
   * Returns the event time up to which, inclusive, input is assumed complete; initially {@link
   * Long#MIN_VALUE}.
   */
  long getWatermark();

  /**
   * Returns the median of the coordinators' wall clocks. An event that a recovery applies again
   * sees the present time.
   */
  long getProcessingTime();

  /**
   * Schedules {@link TimerFunction#onTimer} for when the time of {@code domain} is at least {@code
   * timestamp}. A key has at most one timer per domain and timestamp, and its timers of one domain
   * fire in timestamp order.
   */
  void registerTimer(TimeDomain domain, long timestamp);

  /** Deletes a timer if it exists. */
  void deleteTimer(TimeDomain domain, long timestamp);
}
