package io.keyflow.tests.simulation.workload;

import io.keyflow.api.EventStream;
import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.KeyedStream;
import io.keyflow.api.OutputTag;
import io.keyflow.api.SourceStream;
import io.keyflow.api.Stage;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.AsyncFunction;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.state.MapStateDescriptor;
import io.keyflow.api.state.StateDescriptor;
import io.keyflow.api.state.StateReader;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.api.time.EventTime;
import io.keyflow.api.time.TimeDomain;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps {@link Totals} per key and, in a second stage, per group. Each event updates two states,
 * with a hook between them, so that a read of a partly applied event is visible (K1).
 *
 * @param sourceHook runs inside a stateless function; it may hang or throw
 * @param eventHook runs inside the keyed function, with the stage's name; it may take time, hang or
 *     throw
 * @param viewHook runs inside a query, after the state was read
 * @param service replies with its argument
 */
public record CountingJob(
    JobShape shape,
    JobRevision revision,
    Consumer<InputEvent> sourceHook,
    BiConsumer<String, InputEvent> eventHook,
    Runnable viewHook,
    LongSupplier trueClock,
    AsyncFunction<OutputEvent, OutputEvent> service)
    implements Job {
  public static final String SOURCE = "input";

  /** A deployment can add this source, whose events no stage gets. */
  public static final String HISTORY_SOURCE = "history";

  public static final String SINK = "output";
  public static final String KEY_STAGE = "keys";
  public static final String CALL_STAGE = "calls";
  public static final String GROUP_STAGE = "groups";

  /** Longer than any run, and shorter than a jump of a wall clock, so no key may expire (K6). */
  private static final Duration TIME_TO_LIVE = Duration.ofMinutes(50);

  private static final OutputTag<OutputEvent> COPIES = new OutputTag<>("copies", OutputEvent.class);
  private static final int RECENT_EVENT_COUNT = 3;
  private static final ValueStateDescriptor<Totals> TOTALS =
      new ValueStateDescriptor<>("totals", Codecs.of(Totals.class));

  /** The times of the last events by their ordinal, which makes deltas contain deletions. */
  private static final MapStateDescriptor<Long, Long> RECENT =
      new MapStateDescriptor<>("recent", Codecs.LONG, Codecs.LONG);

  /** Creates a job without hooks. */
  public CountingJob(JobShape shape, JobRevision revision) {
    this(
        shape,
        revision,
        _ -> {},
        (_, _) -> {},
        () -> {},
        () -> 0,
        CompletableFuture::completedFuture);
  }

  @Override
  public void define(JobBuilder job) {
    SourceStream<InputEvent> input = readInput(job, SOURCE);
    if (shape.hasTimers()) {
      input =
          input.withEventTime(
              EventTime.of(CountingJob::readEventTime, Duration.ofMillis(100))
                  .withIdleTimeout(Duration.ofSeconds(2)));
    }
    EventStream<InputEvent> events =
        input.map(
            event -> {
              sourceHook.accept(event);
              return event;
            });
    if (revision.audit() == JobRevision.Audit.FIRST) {
      AuditStage.addStage(events, revision);
    }
    Stage<OutputEvent> keys = addStage(events.keyBy(InputEvent.class, InputEvent::key), KEY_STAGE);
    EventStream<OutputEvent> emitted = shape.hasSideOutput() ? keys.getSideOutput(COPIES) : keys;
    EventStream<OutputEvent> output = shape.hasCalls() ? addCallStage(emitted) : emitted;
    if (shape.hasSink()) {
      output.writeJson(SINK, OutputEvent.class, OutputEvent::getKey);
    }
    if (shape.hasSecondStage()) {
      var _ =
          addStage(
              output
                  .map(OutputEvent::event)
                  .filter(event -> !event.isTimerOutput())
                  .keyBy(InputEvent.class, InputEvent::group),
              GROUP_STAGE);
    }
    if (shape.hasTimeouts()) {
      TimeoutStages.addStages(
          shape.hasSecondStage()
              ? output.map(OutputEvent::event).filter(event -> !event.isTimerOutput())
              : events,
          trueClock);
    }
    if (revision.readsHistory()) {
      readInput(job, HISTORY_SOURCE)
          .filter(_ -> false)
          .keyBy(InputEvent.class, InputEvent::key)
          .process("history-keys", (_, _) -> {});
    }
    if (shape.hasIndexes()) {
      IndexedStages.addCountIndex(keys, revision, TOTALS);
      IndexedStages.addTrackingStage(events, revision, trueClock);
    }
    if (shape.hasWindows()) {
      WindowStages.addStages(events);
    }
    if (revision.audit() == JobRevision.Audit.LAST) {
      AuditStage.addStage(events, revision);
    }
  }

  private SourceStream<InputEvent> readInput(JobBuilder job, String name) {
    SourceStream<InputEvent> input =
        job.readJson(name, InputEvent.class).withStartingOffsets(shape.startingOffsets());
    return shape.isBounded() ? input.withBoundedInput() : input;
  }

  /** Some events come from a clock that is ahead. The last ones, without a timer, never do. */
  private static long readEventTime(InputEvent event) {
    boolean isAhead = event.timerDomain().isPresent() && event.offset() % 10 == 7;
    return event.timeMillis() + (isAhead ? Duration.ofHours(1).toMillis() : 0);
  }

  /** A result names the job that has made its call, which can follow the job of its event. */
  private Stage<OutputEvent> addCallStage(EventStream<OutputEvent> output) {
    return output
        .keyBy(OutputEvent.class, OutputEvent::getKey)
        .mapAsync(
            CALL_STAGE,
            request ->
                service.startCall(
                    new OutputEvent(request.event(), request.ordinal(), revision.number())),
            CallService.OPTIONS);
  }

  private Stage<OutputEvent> addStage(KeyedStream<InputEvent> input, String name) {
    return input
        .process(
            name,
            new Counter(
                revision.number(), shape.hasLongLists(), event -> eventHook.accept(name, event)))
        .withState(
            shape.hasLongLists()
                ? new StateDescriptor[] {TOTALS, RECENT, LongLists.ORDINALS}
                : new StateDescriptor[] {TOTALS, RECENT})
        .withTimeToLive(TIME_TO_LIVE)
        .withView(name, Codecs.of(Totals.class), this::readTotals);
  }

  private @Nullable Totals readTotals(StateReader state) {
    Totals totals = state.get(TOTALS).get();
    long count = totals == null ? 0 : totals.count();
    Set<Long> actual = state.get(RECENT).toMap().keySet();
    Set<Long> expected =
        LongStream.range(Math.max(0, count - RECENT_EVENT_COUNT), count)
            .boxed()
            .collect(Collectors.toSet());
    if (!actual.equals(expected)) {
      throw new AssertionError(
          "K1: a key with count %d has the recent events %s".formatted(count, actual));
    }
    if (shape.hasLongLists()) {
      LongLists.checkList(state, count);
    }
    viewHook.run();
    return totals;
  }

  private record Counter(int revision, boolean hasLongLists, Consumer<InputEvent> eventHook)
      implements KeyedFunction<InputEvent, OutputEvent> {
    @Override
    public void processEvent(InputEvent event, KeyedContext<OutputEvent> context) {
      Totals previous = addTotals(context, new Totals(1, event.computeChecksum(), 0));
      if (hasLongLists) {
        LongLists.appendOrdinal(context, event, previous.count());
      }
      eventHook.accept(event);
      context.get(RECENT).put(previous.count(), event.timeMillis());
      context.get(RECENT).remove(previous.count() - RECENT_EVENT_COUNT);
      if (event.timerDomain().isPresent()) {
        context.registerTimer(
            event.timerDomain().get(), event.timeMillis() + InputEvent.TIMER_DELAY_MILLIS);
      }
      emitOutput(context, event, previous);
    }

    @Override
    public void onTimer(TimeDomain domain, long timestamp, KeyedContext<OutputEvent> context) {
      Totals previous = addTotals(context, new Totals(0, 0, 1));
      emitOutput(context, InputEvent.createTimerOutput(context.getKey(), timestamp), previous);
    }

    private void emitOutput(KeyedContext<OutputEvent> context, InputEvent event, Totals previous) {
      var output = new OutputEvent(event, previous.count() + previous.firedTimerCount(), revision);
      context.emit(output);
      context.output(COPIES, output);
    }

    /** Returns the totals before the addition. */
    private static Totals addTotals(KeyedContext<OutputEvent> context, Totals increment) {
      Totals previous = context.get(TOTALS).getOrDefault(Totals.ZERO);
      context.get(TOTALS).set(previous.add(increment));
      return previous;
    }
  }
}
