package io.keyflow.api;

import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.EncodedEvent;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.function.TwoInputKeyedFunction;
import io.keyflow.api.window.WindowResult;
import io.keyflow.api.window.Windows;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/** Events partitioned by key. Each method with a {@code name} adds a keyed stage. */
public final class KeyedStream<T> {
  private final Partitioning<?> partitioning;
  private final Codec<T> codec;

  KeyedStream(Partitioning<?> partitioning, Codec<T> codec) {
    this.partitioning = partitioning;
    this.codec = codec;
  }

  /**
   * Passes events to the stage in their binary form. Use it if the stage stores events, but reads
   * few or none of their fields.
   */
  public KeyedStream<EncodedEvent<T>> withoutDecoding() {
    return new KeyedStream<>(partitioning, EncodedEvent.createInputCodec(codec));
  }

  /** Calls {@code function} for each event and timer. */
  public <O> Stage<O> process(String name, KeyedFunction<T, O> function) {
    var stage = new Stage<O>(partitioning.stream().job, name, function);
    stage.addInput(partitioning, codec, function);
    return stage;
  }

  /**
   * Processes this stream as the first input, and {@code second} as the second, with shared state.
   */
  public <U, O> Stage<O> processWith(
      String name, KeyedStream<U> second, TwoInputKeyedFunction<T, U, O> function) {
    var stage = new Stage<O>(partitioning.stream().job, name, function);
    stage.addInput(partitioning, codec, function::processFirst);
    stage.addInput(second.partitioning, second.codec, function::processSecond);
    return stage;
  }

  /**
   * Aggregates each key's events by event-time window, and emits a window's result when the
   * watermark closes it. A view called {@code name} lists a key's open and retained windows, oldest
   * first.
   *
   * @param initialValue creates the aggregate of an empty window
   * @param accumulator returns the aggregate that includes one more event
   */
  public <A> Stage<WindowResult<A>> aggregateWindows(
      String name,
      Windows windows,
      Codec<A> aggregateCodec,
      Supplier<A> initialValue,
      BiFunction<A, T, A> accumulator) {
    var function = new WindowFunction<T, A>(windows, aggregateCodec, initialValue, accumulator);
    return process(name, function)
        .withState(function.getStateDescriptor())
        .withView(
            name, Codecs.listOf(WindowResult.createCodec(aggregateCodec)), function::listWindows);
  }
}
