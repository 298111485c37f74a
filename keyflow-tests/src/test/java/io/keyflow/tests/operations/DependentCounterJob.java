package io.keyflow.tests.operations;

import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.EncodedEvent;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.state.ValueStateDescriptor;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Counts each key's events without decoding them. Event 1 fails in the stage and event 2 in the
 * source task, each while its failure file exists.
 */
public final class DependentCounterJob implements Job {
  private static final ValueStateDescriptor<Long> COUNT =
      new ValueStateDescriptor<>("count", Codecs.LONG);

  public record Event(String key, long id) {}

  @Override
  public void define(JobBuilder job) {
    Path sourceFailureFile = Path.of(job.getParameter("source-failure-file", ""));
    Path stageFailureFile = Path.of(job.getParameter("stage-failure-file", ""));
    job.readJson("events", Event.class)
        .map(event -> callDependency(sourceFailureFile, event, 2))
        .keyBy(Event.class, Event::key)
        .withoutDecoding()
        .process(
            "counters",
            (EncodedEvent<Event> event, KeyedContext<Void> context) -> {
              callDependency(stageFailureFile, event.decode(), 1);
              context.get(COUNT).set(context.get(COUNT).getOrDefault(0L) + 1);
            })
        .withState(COUNT)
        .withView("count", COUNT);
  }

  private static Event callDependency(Path failureFile, Event event, long failingId) {
    if (event.id() == failingId && Files.exists(failureFile)) {
      throw new IllegalStateException("db://user:SECRET@host has no row " + event.key());
    }
    return event;
  }
}
