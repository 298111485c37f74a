package io.keyflow.query.execution;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** The query meters of one node. Thread-safe. */
public final class QueryMetrics {
  private final Map<Outcome, Counter> queries = new EnumMap<>(Outcome.class);
  private final Counter locationLookups;
  private final Counter evictedConnections;
  private final Timer readDuration;

  public QueryMetrics(MeterRegistry registry) {
    for (Outcome outcome : Outcome.values()) {
      queries.put(
          outcome,
          Counter.builder("keyflow.queries")
              .description("State queries by outcome")
              .tag("outcome", outcome.name().toLowerCase(Locale.ROOT))
              .register(registry));
    }
    locationLookups =
        Counter.builder("keyflow.location.lookups")
            .description("Requests for the location table, over RESP and HTTP")
            .register(registry);
    evictedConnections =
        Counter.builder("keyflow.query.connections.evicted")
            .description("Connections closed because of query.max-buffered-size")
            .register(registry);
    readDuration =
        Timer.builder("keyflow.query.read.duration")
            .description("Time to read and render a value, for a sample of the queries")
            .serviceLevelObjectives(
                LongStream.iterate(1_000, nanos -> nanos * 10)
                    .limit(6)
                    .mapToObj(Duration::ofNanos)
                    .toArray(Duration[]::new))
            .register(registry);
  }

  public void countEvictedConnection() {
    evictedConnections.increment();
  }

  public long getQueryCount() {
    return queries.values().stream().mapToLong(counter -> (long) counter.count()).sum();
  }

  void countQuery(Outcome outcome) {
    Objects.requireNonNull(queries.get(outcome)).increment();
  }

  void countLocationLookup() {
    locationLookups.increment();
  }

  void recordReadDuration(long durationNanos) {
    readDuration.record(durationNanos, TimeUnit.NANOSECONDS);
  }
}
