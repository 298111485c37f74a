package io.keyflow.api.graph;

import io.keyflow.api.FailurePolicy;
import io.keyflow.api.function.TimerFunction;
import io.keyflow.api.state.StateDescriptor;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A keyed stage that emits events of type {@code O}.
 *
 * @param inputs one or two inputs; several edges may lead to each
 * @param states the declared states, and then the generated state of each index
 * @param timeToLive a key's state expires this long, in source time, after its last write; null for
 *     never
 * @param indexes those of this stage's keys. The last {@code outputs} lead to their generated
 *     stages, and carry none of the events that the function emits
 * @param servedIndex null unless this is the generated stage of an index
 */
public record StageNode<O>(
    String name,
    List<StageInput<?, O>> inputs,
    TimerFunction<O> timerFunction,
    List<StateDescriptor> states,
    List<View<?>> views,
    @Nullable Duration timeToLive,
    FailurePolicy failurePolicy,
    List<Edge<O, ?>> outputs,
    List<IndexNode<?, ?>> indexes,
    @Nullable IndexNode<?, ?> servedIndex) {
  public StageNode {
    inputs = List.copyOf(inputs);
    states = List.copyOf(states);
    views = List.copyOf(views);
    outputs = List.copyOf(outputs);
    indexes = List.copyOf(indexes);
  }

  /** Creates a stage that has no part in an index. */
  public StageNode(
      String name,
      List<StageInput<?, O>> inputs,
      TimerFunction<O> timerFunction,
      List<StateDescriptor> states,
      List<View<?>> views,
      @Nullable Duration timeToLive,
      FailurePolicy failurePolicy,
      List<Edge<O, ?>> outputs) {
    this(
        name,
        inputs,
        timerFunction,
        states,
        views,
        timeToLive,
        failurePolicy,
        outputs,
        List.of(),
        null);
  }

  /** Returns the position in {@link #outputs} of the edge that carries an index's updates. */
  public int getIndexEdgePosition(int ordinal) {
    return outputs.size() - indexes.size() + ordinal;
  }

  /** Creates a stage that holds failed events. */
  public StageNode(
      String name,
      List<StageInput<?, O>> inputs,
      TimerFunction<O> timerFunction,
      List<StateDescriptor> states,
      List<View<?>> views,
      @Nullable Duration timeToLive,
      List<Edge<O, ?>> outputs) {
    this(name, inputs, timerFunction, states, views, timeToLive, FailurePolicy.HOLD, outputs);
  }
}
