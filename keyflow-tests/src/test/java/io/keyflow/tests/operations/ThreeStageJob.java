package io.keyflow.tests.operations;

import io.keyflow.api.EventStream;
import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.state.ValueStateDescriptor;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** Passes each event through three stages to a sink. An event says where it is slow. */
public final class ThreeStageJob implements Job {
  /** {@code slowOperator} is the name of the source or of a stage. */
  public record Event(String key, String slowOperator, long delayMicros) {}

  @Override
  public void define(JobBuilder job) {
    var _ = job.createCounter("unused-counter");
    var _ = job.readTable("labels", String.class);
    EventStream<Event> events =
        job.readJson("events", Event.class).map(event -> delayEvent("events", event));
    var count = new ValueStateDescriptor<>("count", Codecs.LONG);
    for (String name : List.of("first", "second", "third")) {
      KeyedFunction<Event, Event> function =
          (event, context) -> {
            context.get(count).set(context.get(count).getOrDefault(0L) + 1);
            context.emit(delayEvent(name, event));
          };
      events =
          events
              .keyBy(Event.class, Event::key)
              .process(name, function)
              .withState(count)
              .withView(name, count);
    }
    events.writeJson("copies", Event.class, Event::key);
  }

  private static Event delayEvent(String operator, Event event) {
    if (event.slowOperator().equals(operator)) {
      long endNanos = System.nanoTime() + 1000 * event.delayMicros();
      while (System.nanoTime() < endNanos) {
        LockSupport.parkNanos(endNanos - System.nanoTime());
      }
    }
    return event;
  }
}
