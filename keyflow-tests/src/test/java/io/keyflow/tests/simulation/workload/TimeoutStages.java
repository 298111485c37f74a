package io.keyflow.tests.simulation.workload;

import io.keyflow.api.EventStream;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.state.ListStateDescriptor;
import io.keyflow.api.state.MapStateDescriptor;
import io.keyflow.api.time.TimeDomain;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * A stage whose events delete timers and whose keys expire, and a stage that logs its calls. Each
 * event replaces the timeout of its key and split.
 */
public final class TimeoutStages {
  public static final String TIMEOUT_STAGE = "timeouts";
  public static final String LOG_STAGE = "timeout-log";
  public static final long TIMEOUT_MILLIS = 1500;
  public static final Duration TIME_TO_LIVE = Duration.ofMillis(2500);

  /**
   * One call of the timeout stage.
   *
   * @param eventMillis identifies the event, or the one that has registered the timer
   * @param callMillis the true time of the call
   */
  public record Call(
      String key, boolean isTimer, long eventMillis, boolean hadState, long callMillis) {}

  private static final MapStateDescriptor<Long, Long> DEADLINES =
      new MapStateDescriptor<>("deadlines", Codecs.LONG, Codecs.LONG);
  private static final ListStateDescriptor<Call> CALLS =
      new ListStateDescriptor<>("calls", Codecs.of(Call.class), Integer.MAX_VALUE);

  private TimeoutStages() {}

  static void addStages(EventStream<InputEvent> events, LongSupplier trueClock) {
    var _ =
        events
            .keyBy(InputEvent.class, InputEvent::key)
            .process(TIMEOUT_STAGE, new Timeout(trueClock))
            .withState(DEADLINES)
            .withTimeToLive(TIME_TO_LIVE)
            .keyBy(Call.class, Call::key)
            .<Void>process(LOG_STAGE, (call, context) -> context.get(CALLS).add(call))
            .withState(CALLS);
  }

  private record Timeout(LongSupplier trueClock) implements KeyedFunction<InputEvent, Call> {
    @Override
    public void processEvent(InputEvent event, KeyedContext<Call> context) {
      emitCall(false, event.timeMillis(), context);
      Long previous = context.get(DEADLINES).get((long) event.split());
      if (previous != null) {
        context.deleteTimer(TimeDomain.PROCESSING_TIME, previous);
      }
      context.get(DEADLINES).put((long) event.split(), event.timeMillis() + TIMEOUT_MILLIS);
      context.registerTimer(TimeDomain.PROCESSING_TIME, event.timeMillis() + TIMEOUT_MILLIS);
    }

    @Override
    public void onTimer(TimeDomain domain, long timestamp, KeyedContext<Call> context) {
      emitCall(true, timestamp - TIMEOUT_MILLIS, context);
    }

    private void emitCall(boolean isTimer, long eventMillis, KeyedContext<Call> context) {
      context.emit(
          new Call(
              context.getKey(),
              isTimer,
              eventMillis,
              context.get(DEADLINES).size() > 0,
              trueClock.getAsLong()));
    }
  }
}
