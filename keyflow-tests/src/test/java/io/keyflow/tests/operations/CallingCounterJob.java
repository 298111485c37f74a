package io.keyflow.tests.operations;

import io.keyflow.api.AsyncOptions;
import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.state.ValueStateDescriptor;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;

/**
 * Like {@link CounterJob}, but each event's ID is the reply of the HTTP service at {@code
 * job.parameters.service}.
 */
public final class CallingCounterJob implements Job {
  public record Event(String key, long id) {}

  public record Counter(long count, long idSum) {}

  private static final ValueStateDescriptor<Counter> COUNTER =
      new ValueStateDescriptor<>("counter", Codecs.of(Counter.class));

  @Override
  public void define(JobBuilder job) {
    String service = job.getParameter("service", "");
    HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    job.readJson("events", Event.class)
        .keyBy(Event.class, Event::key)
        .mapAsync(
            "lookups",
            event ->
                client
                    .sendAsync(
                        HttpRequest.newBuilder(URI.create(service + "/" + event.id())).build(),
                        HttpResponse.BodyHandlers.ofString())
                    .thenApply(reply -> new Event(event.key(), Long.parseLong(reply.body()))),
            AsyncOptions.DEFAULT.withTimeout(Duration.ofSeconds(2)))
        .keyBy(Event.class, Event::key)
        .<Event>process(
            "counters",
            (event, context) -> {
              Counter counter = context.get(COUNTER).getOrDefault(new Counter(0, 0));
              context
                  .get(COUNTER)
                  .set(new Counter(counter.count() + 1, counter.idSum() + event.id()));
              context.emit(event);
            })
        .withState(COUNTER)
        .withView("counter", COUNTER)
        .writeJson("copies", Event.class, Event::key);
  }
}
