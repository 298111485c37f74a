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
import org.jspecify.annotations.Nullable;

/** Events partitioned by key. Each method with a {@code name} adds a keyed stage. */
public final class KeyedStream<T> {
  private final Partitioning<?> partitioning;
  private final Codec<T> codec;
  private final @Nullable String inputName;

  KeyedStream(Partitioning<?> partitioning, Codec<T> codec) {
    this(partitioning, codec, null);
  }

  private KeyedStream(Partitioning<?> partitioning, Codec<T> codec, @Nullable String inputName) {
    this.partitioning = partitioning;
    this.codec = codec;
    this.inputName = inputName;
  }

  /**
   * Names the stage's input that these events become. Its held and rejected events then follow that
   * name through upgrades. Without it, two inputs with the same origin and type cannot be told
   * apart. The names {@code input-0} and {@code input-1} also receive the events of such earlier
   * inputs.
   */
  public KeyedStream<T> withInputName(String name) {
    if (!name.matches("[A-Za-z0-9._-]{1,64}")) {
      throw new IllegalArgumentException(
          "The input name is '%s', expected 1 to 64 letters, digits and the characters ._-"
              .formatted(name));
    }
    return new KeyedStream<>(partitioning, codec, name);
  }

  /**
   * Passes events to the stage in their binary form. Use it if the stage stores events, but reads
   * few or none of their fields.
   */
  public KeyedStream<EncodedEvent<T>> withoutDecoding() {
    return new KeyedStream<>(partitioning, EncodedEvent.createInputCodec(codec), inputName);
  }

  /** Calls {@code function} for each event and timer. */
  public <O> Stage<O> process(String name, KeyedFunction<T, O> function) {
    var stage = new Stage<O>(partitioning.stream().job, name, function);
    stage.addInput(partitioning, codec, function, inputName);
    return stage;
  }

  /**
   * Processes this stream as the first input, and {@code second} as the second, with shared state.
   */
  public <U, O> Stage<O> processWith(
      String name, KeyedStream<U> second, TwoInputKeyedFunction<T, U, O> function) {
    var stage = new Stage<O>(partitioning.stream().job, name, function);
    stage.addInput(partitioning, codec, function::processFirst, inputName);
    stage.addInput(second.partitioning, second.codec, function::processSecond, second.inputName);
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
