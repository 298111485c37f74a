package io.keyflow.tests.operations;

import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.state.ValueStateDescriptor;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiFunction;

/**
 * Counts the events of each key and writes every event to a sink. {@code job.parameters.version}
 * selects the schema of its state, and {@code prefix} renames its source and its sink. Each call
 * allocates {@code retained-array-count} arrays of {@code retained-bytes}, and never releases them.
 */
public final class CounterJob implements Job {
  private static final Queue<byte[]> RETAINED_ARRAYS = new ConcurrentLinkedQueue<>();

  public record Event(String key, long id) {}

  public record Original(long count, String label, long idSum) {}

  public record Upgraded(long idSum, long added, long count, String label) {}

  /** One upgrade cannot both remove and add fields. */
  public record Reduced(long idSum, long count) {}

  public record Incompatible(String count) {}

  @Override
  public void define(JobBuilder job) {
    String label = job.getParameter("label", "text");
    switch (job.getParameter("version", "original")) {
      case "original" ->
          defineCounter(
              job,
              Original.class,
              new Original(0, "", 0),
              (state, event) -> new Original(state.count() + 1, label, state.idSum() + event.id()));
      case "upgraded" ->
          defineCounter(
              job,
              Upgraded.class,
              new Upgraded(0, 0, 0, ""),
              (state, event) ->
                  new Upgraded(
                      state.idSum() + event.id(),
                      state.added() + 1,
                      state.count() + 1,
                      state.label()));
      case "reduced" ->
          defineCounter(
              job,
              Reduced.class,
              new Reduced(0, 0),
              (state, event) -> new Reduced(state.idSum() + event.id(), state.count() + 1));
      default -> defineCounter(job, Incompatible.class, new Incompatible(""), (state, _) -> state);
    }
  }

  private static <S> void defineCounter(
      JobBuilder job, Class<S> stateType, S initialState, BiFunction<S, Event, S> update) {
    var descriptor = new ValueStateDescriptor<>("counter", Codecs.of(stateType));
    int allocatedBytes = Integer.parseInt(job.getParameter("retained-bytes", "0"));
    int arrayCount = Integer.parseInt(job.getParameter("retained-array-count", "0"));
    KeyedFunction<Event, Event> function =
        (event, context) -> {
          for (int index = 0; index < arrayCount; index++) {
            RETAINED_ARRAYS.add(new byte[allocatedBytes]);
          }
          context
              .get(descriptor)
              .set(update.apply(context.get(descriptor).getOrDefault(initialState), event));
          context.emit(event);
        };
    String prefix = job.getParameter("prefix", "");
    if (job.getParameter("has-table", "false").equals("true")) {
      var _ = job.readTable("labels", String.class);
    }
    job.readJson(prefix + "events", Event.class)
        .keyBy(Event.class, Event::key)
        .process("counters", function)
        .withState(descriptor)
        .withView("counter", descriptor)
        .writeJson(prefix + "copies", Event.class, Event::key);
  }
}
