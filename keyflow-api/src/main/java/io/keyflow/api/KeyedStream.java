package io.keyflow.api;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.builtin.Aggregation;
import io.keyflow.api.builtin.JoinCondition;
import io.keyflow.api.builtin.JoinFunction;
import io.keyflow.api.builtin.WindowFunction;
import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.EncodedEvent;
import io.keyflow.api.function.AsyncFunction;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.function.ProcessJoinFunction;
import io.keyflow.api.function.TwoInputKeyedFunction;
import io.keyflow.api.graph.AsyncMapping;
import io.keyflow.api.state.StateDescriptor;
import io.keyflow.api.time.LatePolicy;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.api.window.WindowResult;
import io.keyflow.api.window.Windows;
import java.time.Duration;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Events partitioned by key. Each method with a {@code name} adds a keyed stage. */
public final class KeyedStream<T> {
  private final Partitioning<?> partitioning;
  private final Codec<T> codec;
  private final @Nullable String inputName;
  private final boolean isEncoded;
  private final @Nullable OutputTag<T> lateTag;

  KeyedStream(Partitioning<?> partitioning, Codec<T> codec) {
    this(partitioning, codec, null, false, null);
  }

  private KeyedStream(
      Partitioning<?> partitioning,
      Codec<T> codec,
      @Nullable String inputName,
      boolean isEncoded,
      @Nullable OutputTag<T> lateTag) {
    this.partitioning = partitioning;
    this.codec = codec;
    this.inputName = inputName;
    this.isEncoded = isEncoded;
    this.lateTag = lateTag;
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
    return new KeyedStream<>(partitioning, codec, name, isEncoded, lateTag);
  }

  /**
   * Makes the window or join stage that reads these events write the late ones to its side output
   * {@code tag}, instead of rejecting or dropping them.
   */
  public KeyedStream<T> sideOutputLateData(OutputTag<T> tag) {
    return new KeyedStream<>(
        partitioning, codec, inputName, isEncoded, requireNonNull(tag, "tag must not be null"));
  }

  /**
   * Passes events to the stage in their binary form. Use it if the stage stores events, but reads
   * few or none of their fields.
   */
  public KeyedStream<EncodedEvent<T>> withoutDecoding() {
    if (lateTag != null) {
      throw new IllegalArgumentException("Call withoutDecoding before sideOutputLateData.");
    }
    return new KeyedStream<>(
        partitioning, EncodedEvent.createInputCodec(codec), inputName, true, null);
  }

  /** Calls {@code function} for each event and timer. */
  public <O> Stage<O> process(String name, KeyedFunction<T, O> function) {
    var stage = new Stage<O>(partitioning.stream().job, name, function);
    stage.addInput(partitioning, codec, function, inputName, lateTag);
    return stage;
  }

  /**
   * Starts an asynchronous call for each event, and emits the results in each key's order, with
   * their events' timestamps. Each result is emitted exactly once, but a call may be repeated, so
   * it must be idempotent. If a call still fails after its retries, the stage's {@link
   * FailurePolicy} applies. The stage has no state, view or late policy.
   */
  public <O> Stage<O> mapAsync(String name, AsyncFunction<T, O> function, AsyncOptions options) {
    return process(name, new AsyncMapping<>(function, options));
  }

  /**
   * Processes this stream as the first input, and {@code second} as the second, with shared state.
   */
  public <U, O> Stage<O> processWith(
      String name, KeyedStream<U> second, TwoInputKeyedFunction<T, U, O> function) {
    var stage = new Stage<O>(partitioning.stream().job, name, function);
    stage.addInput(partitioning, codec, function::processFirst, inputName, lateTag);
    stage.addInput(
        second.partitioning,
        second.codec,
        function::processSecond,
        second.inputName,
        second.lateTag);
    return stage;
  }

  /**
   * Aggregates each key's events by window, and emits a window's result when it closes. A view
   * called {@code name} lists a key's open and retained windows, oldest first. An event is added to
   * one aggregate, however many windows contain it.
   *
   * @param initialValue creates the aggregate of no events
   * @param accumulator returns the aggregate that includes one more event
   * @param merger returns the aggregate of the events of two aggregates, the earlier one first. It
   *     must be associative. Like {@code accumulator}, it may modify and return an aggregate
   */
  public <A> Stage<WindowResult<A>> aggregateWindows(
      String name,
      Windows windows,
      Codec<A> aggregateCodec,
      Supplier<A> initialValue,
      BiFunction<A, T, A> accumulator,
      BinaryOperator<A> merger) {
    requireNonNull(merger, "merger must not be null");
    return addWindowStage(
        name, windows, new Aggregation<>(aggregateCodec, initialValue, accumulator, merger));
  }

  /**
   * Aggregates tumbling or sliding event-time windows without a merger, and so adds an event to
   * each of its windows. If an upgrade adds a merger, open windows continue.
   */
  public <A> Stage<WindowResult<A>> aggregateWindows(
      String name,
      Windows windows,
      Codec<A> aggregateCodec,
      Supplier<A> initialValue,
      BiFunction<A, T, A> accumulator) {
    if (windows.isSession() || windows.timeDomain() != TimeDomain.EVENT_TIME) {
      throw new IllegalArgumentException(
          "Stage '%s' has session or processing-time windows, which need a merger. Pass it to aggregateWindows as the last argument."
              .formatted(name));
    }
    return addWindowStage(
        name, windows, new Aggregation<>(aggregateCodec, initialValue, accumulator, null));
  }

  /** Starts a join of this stream, as the left input, with the nearby events of {@code right}. */
  public <R> IntervalJoin<T, R> intervalJoin(KeyedStream<R> right) {
    return new IntervalJoin<>(this, right);
  }

  /** Starts a join of this stream, as the left input, with {@code right} by window. */
  public <R> WindowJoin<T, R> join(KeyedStream<R> right) {
    return new WindowJoin<>(this, right);
  }

  <R, O> Stage<O> addJoinStage(
      String name,
      KeyedStream<R> right,
      JoinCondition condition,
      LatePolicy latePolicy,
      Duration retention,
      ProcessJoinFunction<T, R, O> pairFunction) {
    if (isEncoded || right.isEncoded) {
      throw new IllegalArgumentException(
          "Join '%s' has an input of encoded events. Remove withoutDecoding.".formatted(name));
    }
    var function =
        new JoinFunction<>(condition, latePolicy, retention, codec, right.codec, pairFunction);
    return processWith(name, right, function)
        .withState(function.getStates().toArray(StateDescriptor[]::new));
  }

  private <A> Stage<WindowResult<A>> addWindowStage(
      String name, Windows windows, Aggregation<T, A> aggregation) {
    WindowFunction<T, A> function = WindowFunction.of(windows, aggregation);
    return process(name, function)
        .withState(function.getStates().toArray(StateDescriptor[]::new))
        .withView(
            name,
            Codecs.listOf(WindowResult.createCodec(aggregation.codec())),
            function::computeView);
  }
}
