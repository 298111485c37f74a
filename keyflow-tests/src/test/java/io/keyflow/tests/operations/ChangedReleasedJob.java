package io.keyflow.tests.operations;

import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.RenamedFrom;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.state.ListStateDescriptor;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.api.time.EventTime;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A successor of {@code release-0.1.0/ReleasedJob.java}. It has a new first stage, lacks the stage
 * {@code hourly} and the state {@code times}, and changes the other two states.
 */
public final class ChangedReleasedJob implements Job {
  public record Event(String key, long id, long time) {}

  public record Totals(
      @Nullable Long lastId,
      @RenamedFrom("count") long eventCount,
      long idSum,
      long firedTimerCount) {}

  private static final ValueStateDescriptor<Totals> TOTALS =
      new ValueStateDescriptor<>("totals", Codecs.of(Totals.class));
  private static final ListStateDescriptor<Long> IDS =
      new ListStateDescriptor<>("ids", Codecs.LONG, 200);
  private static final ValueStateDescriptor<Long> COUNT =
      new ValueStateDescriptor<>("count", Codecs.LONG);

  @Override
  public void define(JobBuilder job) {
    KeyedFunction<Event, Event> count =
        (event, key) -> {
          key.get(COUNT).set(key.get(COUNT).getOrDefault(0L) + 1);
          key.emit(event);
        };
    KeyedFunction<Event, Event> account =
        (event, key) -> {
          Totals totals = key.get(TOTALS).getOrDefault(new Totals(null, 0, 0, 0));
          key.get(TOTALS)
              .set(new Totals(event.id(), totals.eventCount() + 1, totals.idSum() + event.id(), 0));
          key.get(IDS).add(event.id());
          key.get(COUNT).set(key.get(COUNT).getOrDefault(0L) + 1);
        };
    job.readJson("events", Event.class)
        .withEventTime(EventTime.of(Event::time, Duration.ofMinutes(1)))
        .keyBy(Event.class, Event::key)
        .process("added", count)
        .withState(COUNT)
        .withView("added-stage", COUNT)
        .keyBy(Event.class, Event::key)
        .process("accounts", account)
        .withState(COUNT, IDS, TOTALS)
        .withView("added-state", COUNT)
        .withView("totals", TOTALS)
        .withView("ids", Codecs.listOf(Codecs.LONG), state -> state.get(IDS).toList());
  }
}
