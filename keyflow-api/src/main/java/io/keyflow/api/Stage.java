package io.keyflow.api;

import static java.util.stream.Collectors.toSet;

import io.keyflow.api.builtin.BuiltInFunction;
import io.keyflow.api.codec.Codec;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.function.ParameterizedViewFunction;
import io.keyflow.api.function.TimerFunction;
import io.keyflow.api.function.ViewFunction;
import io.keyflow.api.graph.AsyncMapping;
import io.keyflow.api.graph.Edge;
import io.keyflow.api.graph.IndexNode;
import io.keyflow.api.graph.InputOrigins;
import io.keyflow.api.graph.PagedState;
import io.keyflow.api.graph.ParameterizedView;
import io.keyflow.api.graph.SideOutput;
import io.keyflow.api.graph.SortedPages;
import io.keyflow.api.graph.StageContext;
import io.keyflow.api.graph.StageInput;
import io.keyflow.api.graph.StageNode;
import io.keyflow.api.graph.View;
import io.keyflow.api.index.IndexEntry;
import io.keyflow.api.index.IndexFunction;
import io.keyflow.api.state.ListStateDescriptor;
import io.keyflow.api.state.MapStateDescriptor;
import io.keyflow.api.state.SortedMapStateDescriptor;
import io.keyflow.api.state.StateDescriptor;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.api.time.LatePolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * A keyed stage, and the stream of the events that it emits. The {@code with} methods modify and
 * return this object.
 */
public final class Stage<O> extends EventStream<O> {
  private final String name;
  private final int stageIndex;
  private final TimerFunction<O> timerFunction;
  private final List<StageInput<?, O>> inputs = new ArrayList<>();
  private final List<List<StreamOrigin<?, ?>>> originsByInput = new ArrayList<>();
  private final List<@Nullable OutputTag<?>> lateTagsByInput = new ArrayList<>();
  private final List<StateDescriptor> states = new ArrayList<>();
  private final List<View<?>> views = new ArrayList<>();
  private final List<Edge<O, ?>> outputs = new ArrayList<>();
  private final List<IndexStage<?, ?>> indexes = new ArrayList<>();
  private @Nullable Duration timeToLive;
  private LatePolicy latePolicy = LatePolicy.PROCESS;
  private FailurePolicy failurePolicy = FailurePolicy.HOLD;

  Stage(JobBuilder job, String name, TimerFunction<O> timerFunction) {
    super(job);
    this.name = name;
    this.timerFunction = timerFunction;
    this.stageIndex = job.addStage(this);
  }

  /** Declares the states that this stage's function and views access. */
  public Stage<O> withState(StateDescriptor... descriptors) {
    states.addAll(List.of(descriptors));
    return this;
  }

  /**
   * Makes the stage queryable by key under {@code viewName}. The job's first view is its default
   * view.
   */
  public <V> Stage<O> withView(String viewName, Codec<V> codec, ViewFunction<V> function) {
    views.add(new View<>(viewName, codec, function));
    return this;
  }

  /**
   * Adds a view whose queries have parameters: the scalar fields of the record {@code P}, under
   * their JSON names. A query may omit the optional ones. The record's constructor refuses a query
   * by throwing.
   */
  public <P, V> Stage<O> withView(
      String viewName,
      Codec<P> parameterCodec,
      Codec<V> codec,
      ParameterizedViewFunction<P, V> function) {
    return withView(viewName, codec, new ParameterizedView<>(viewName, parameterCodec, function));
  }

  /** Adds a view that returns the value of a declared state. */
  public <V> Stage<O> withView(String viewName, ValueStateDescriptor<V> descriptor) {
    checkDeclared(viewName, descriptor);
    return withView(viewName, descriptor.codec(), state -> state.get(descriptor).get());
  }

  /** Adds a view that returns a declared list in pages of up to {@code pageSize}, oldest first. */
  public <V> Stage<O> withPagedView(
      String viewName, ListStateDescriptor<V> descriptor, int pageSize) {
    checkDeclared(viewName, descriptor);
    return withView(viewName, descriptor.elementCodec(), new PagedState<>(descriptor, pageSize));
  }

  /** Adds a view that returns a declared map in pages of about {@code pageSize}, in no order. */
  public <V> Stage<O> withPagedView(
      String viewName, MapStateDescriptor<?, V> descriptor, int pageSize) {
    checkDeclared(viewName, descriptor);
    return withView(viewName, descriptor.valueCodec(), new PagedState<>(descriptor, pageSize));
  }

  /**
   * Adds a view that returns a declared sorted map in ordered pages. A query's parameters {@code
   * limit} (by default {@code pageSize}), {@code order}, {@code from} and {@code to} select them.
   */
  public <K, V> Stage<O> withPagedView(
      String viewName, SortedMapStateDescriptor<K, V> descriptor, int pageSize) {
    checkDeclared(viewName, descriptor);
    return withView(
        viewName, descriptor.valueCodec(), new SortedPages<K, V, V>(descriptor, pageSize, null));
  }

  /** Adds an ordered paged view whose items {@code itemMapper} computes from the entries. */
  public <K, V, I> Stage<O> withPagedView(
      String viewName,
      SortedMapStateDescriptor<K, V> descriptor,
      int pageSize,
      Codec<I> itemCodec,
      BiFunction<K, V, I> itemMapper) {
    checkDeclared(viewName, descriptor);
    return withView(viewName, itemCodec, new SortedPages<>(descriptor, pageSize, itemMapper));
  }

  /**
   * Removes all state of a key, but not its timers, once {@code timeToLive} has passed since its
   * last write. Time is that for which the job runs, and it waits for unread input, so no
   * timestamp, outage or replay expires a key early.
   */
  public Stage<O> withTimeToLive(Duration timeToLive) {
    if (timeToLive.toMillis() < 1) {
      throw new IllegalArgumentException(
          "timeToLive of stage '%s' is %s, expected at least 1 ms".formatted(name, timeToLive));
    }
    this.timeToLive = timeToLive;
    return this;
  }

  /**
   * Sets the handling of events at or before the watermark. The default is {@link
   * LatePolicy#PROCESS}.
   */
  public Stage<O> withLatePolicy(LatePolicy latePolicy) {
    if (timerFunction instanceof BuiltInFunction) {
      throw new IllegalArgumentException(
          "Stage '%s' aggregates windows or joins. Use Windows.withLatePolicy or IntervalJoin.withLatePolicy."
              .formatted(name));
    }
    this.latePolicy = latePolicy;
    return this;
  }

  /**
   * Sets the handling of an event or a timer for which this stage's function, or a stateless
   * function on its output, fails. The default is {@link FailurePolicy#HOLD}.
   */
  public Stage<O> withFailurePolicy(FailurePolicy failurePolicy) {
    this.failurePolicy = Objects.requireNonNull(failurePolicy, "failurePolicy must not be null");
    return this;
  }

  /**
   * Adds an index of this stage's keys: a view called {@code indexName} that is queried by an
   * {@linkplain IndexEntry#indexedValue indexed value}, and returns the number of its keys and
   * ordered pages of them. The index follows every change and expiry of the state.
   *
   * <p>Any other job may have another {@code function}. So after each change of the job, the index
   * refuses reads until it has been compared with every key.
   *
   * @param sortKeyCodec of a type that can be the key of a {@link SortedMapStateDescriptor}
   */
  public <S, V> Stage<O> withIndex(
      String indexName, Codec<S> sortKeyCodec, Codec<V> valueCodec, IndexFunction<S, V> function) {
    return addIndex(indexName, OptionalInt.empty(), sortKeyCodec, valueCodec, function);
  }

  /**
   * Adds an index that stays readable through each change of the job that keeps its {@code version}
   * and its types. Change {@code version} whenever {@code function} gives other results.
   */
  public <S, V> Stage<O> withIndex(
      String indexName,
      int version,
      Codec<S> sortKeyCodec,
      Codec<V> valueCodec,
      IndexFunction<S, V> function) {
    return addIndex(indexName, OptionalInt.of(version), sortKeyCodec, valueCodec, function);
  }

  /** Returns the values that this stage's function writes to the side output {@code tag}. */
  public <X> EventStream<X> getSideOutput(OutputTag<X> tag) {
    return new Derived<X>(
        job,
        List.of(
            new StreamOrigin<O, X>(
                outputs,
                SideOutput.selectValues(tag),
                name + SideOutput.ORIGIN_SEPARATOR + tag.getName(),
                listSources())));
  }

  @Override
  List<StreamOrigin<?, O>> getOrigins() {
    return StreamOrigin.ofNode(outputs, name, listSources());
  }

  <I> void addInput(
      Partitioning<?> partitioning,
      Codec<I> codec,
      KeyedFunction<I, O> function,
      @Nullable String inputName,
      @Nullable OutputTag<I> lateTag) {
    if (lateTag != null && !(timerFunction instanceof BuiltInFunction)) {
      throw new IllegalArgumentException(
          "Stage '%s' is no window or join stage. Remove sideOutputLateData.".formatted(name));
    }
    lateTagsByInput.add(lateTag);
    if (inputName != null && inputs.stream().anyMatch(input -> inputName.equals(input.name()))) {
      throw new IllegalArgumentException(
          "Stage '%s' has two inputs named '%s'".formatted(name, inputName));
    }
    partitioning.connectToStage(stageIndex, inputs.size());
    originsByInput.add(List.copyOf(partitioning.stream().getOrigins()));
    inputs.add(new StageInput<>(codec, function, describeOrigins(List.of()), inputName));
  }

  /**
   * Returns this stage's node, and appends the generated stages of its indexes to {@code
   * generatedStages}, which follow the job's own {@code declaredStageCount} stages.
   */
  StageNode<O> buildNode(int declaredStageCount, List<StageNode<?>> generatedStages) {
    if (latePolicy != LatePolicy.PROCESS) {
      requireEventTime(listSources());
    }
    checkAsyncStage();
    List<StageInput<?, O>> guardedInputs = new ArrayList<>();
    for (int index = 0; index < inputs.size(); index++) {
      guardedInputs.add(
          applyLatePolicy(
              inputs.get(index), describeOrigins(originsByInput.get(index)), latePolicy));
      if (timerFunction instanceof BuiltInFunction function) {
        if (function.requiresEventTime()) {
          requireEventTime(listSources(originsByInput.get(index)));
        }
        function.connectInput(index, guardedInputs.getLast().origins(), checkLateTag(index));
      }
    }
    List<StateDescriptor> allStates = new ArrayList<>(states);
    List<Edge<O, ?>> allOutputs = new ArrayList<>(outputs);
    if (outputs.stream().anyMatch(SideOutput::isSideEdge)) {
      allOutputs.replaceAll(SideOutput::restrictEdge);
    }
    for (IndexStage<?, ?> index : indexes) {
      allStates.add(index.getIndex().createEntryState());
      allOutputs.add(IndexStage.createEdge(declaredStageCount + generatedStages.size()));
      generatedStages.add(index.buildNode(name, describeOrigins(List.copyOf(getOrigins()))));
    }
    return new StageNode<>(
        name,
        guardedInputs,
        timerFunction,
        allStates,
        views,
        timeToLive,
        failurePolicy,
        allOutputs,
        indexes.stream().<IndexNode<?, ?>>map(IndexStage::getIndex).toList(),
        null);
  }

  private <S, V> Stage<O> addIndex(
      String indexName,
      OptionalInt version,
      Codec<S> sortKeyCodec,
      Codec<V> valueCodec,
      IndexFunction<S, V> function) {
    if (indexes.size() == IndexNode.MAX_COUNT) {
      throw new IllegalArgumentException(
          "Index '%s' exceeds the limit of %d indexes of stage '%s'"
              .formatted(indexName, IndexNode.MAX_COUNT, name));
    }
    indexes.add(
        new IndexStage<>(
            new IndexNode<>(
                indexName, version, sortKeyCodec, valueCodec, function, indexes.size())));
    return this;
  }

  private void checkAsyncStage() {
    if (timerFunction instanceof AsyncMapping
        && (!states.isEmpty()
            || !views.isEmpty()
            || !indexes.isEmpty()
            || timeToLive != null
            || latePolicy != LatePolicy.PROCESS)) {
      throw new IllegalArgumentException(
          "Stage '%s' uses mapAsync, and can have no state, view, index, TTL or late policy. Declare them on a later stage."
              .formatted(name));
    }
  }

  private void checkDeclared(String viewName, StateDescriptor descriptor) {
    if (!states.contains(descriptor)) {
      throw new IllegalArgumentException(
          "View '%s' reads undeclared state '%s'. Call withState first."
              .formatted(viewName, descriptor.name()));
    }
  }

  private @Nullable OutputTag<?> checkLateTag(int inputIndex) {
    OutputTag<?> tag = lateTagsByInput.get(inputIndex);
    if (tag != null && !SideOutput.listConsumedTags(outputs).contains(tag.getName())) {
      throw new IllegalArgumentException(
          "The late events of stage '%s' would be lost, because nothing reads %s. Pass its getSideOutput to a stage or a sink."
              .formatted(name, tag));
    }
    return tag;
  }

  private void requireEventTime(List<SourceStream<?>> sources) {
    if (sources.stream().noneMatch(SourceStream::hasEventTime)) {
      throw new IllegalArgumentException(
          "Stage '%s' requires event time. Call withEventTime on its source %s."
              .formatted(name, sources.stream().map(SourceStream::getName).toList()));
    }
  }

  private List<SourceStream<?>> listSources() {
    return listSources(originsByInput.stream().flatMap(List::stream).toList());
  }

  private static List<SourceStream<?>> listSources(List<StreamOrigin<?, ?>> origins) {
    return origins.stream().flatMap(origin -> origin.sources().stream()).distinct().toList();
  }

  private static InputOrigins describeOrigins(List<StreamOrigin<?, ?>> origins) {
    List<SourceStream<?>> sources = listSources(origins);
    return new InputOrigins(
        origins.stream().map(StreamOrigin::nodeName).collect(toSet()),
        sources.stream().map(SourceStream::getName).collect(toSet()),
        sources.stream()
            .filter(SourceStream::hasEventTime)
            .map(SourceStream::getName)
            .collect(toSet()));
  }

  private static <I, O> StageInput<I, O> applyLatePolicy(
      StageInput<I, O> input, InputOrigins origins, LatePolicy policy) {
    if (policy == LatePolicy.PROCESS) {
      return new StageInput<>(input.codec(), input.function(), origins, input.name());
    }
    return new StageInput<I, O>(
        input.codec(),
        (event, context) -> {
          if (context.getTimestamp() > context.getWatermark()
              || !origins.hasEventTime(((StageContext<O>) context).findSourceName())) {
            input.function().processEvent(event, context);
          } else if (policy == LatePolicy.REJECT || ((StageContext<O>) context).isReplayed()) {
            context.rejectEvent(
                "Late event: timestamp %d is not after watermark %d"
                    .formatted(context.getTimestamp(), context.getWatermark()));
          }
        },
        origins,
        input.name());
  }
}
