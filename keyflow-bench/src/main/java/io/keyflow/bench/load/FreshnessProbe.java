package io.keyflow.bench.load;

import io.keyflow.bench.report.Timeline;
import io.keyflow.bench.workload.Workload;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Measures freshness on a sample of the events, by polling the key until an answer reflects the
 * event. The polling interval adds up to 1 ms or 10% to each measurement. Thread-safe.
 */
public final class FreshnessProbe implements AutoCloseable {
  private static final long MIN_POLL_INTERVAL_MICROS = 1000;
  private static final int QUERIES_PER_PROBE = 600;
  private static final int MIN_PROBES_PER_SECOND = 10;

  private final Timeline timeline;
  private final int eventsPerProbe;
  private final ScheduledThreadPoolExecutor executor =
      new ScheduledThreadPoolExecutor(
          1,
          Thread.ofPlatform().name("freshness").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  public FreshnessProbe(Workload workload, Timeline timeline) {
    this.timeline = timeline;
    int probesPerSecond =
        Math.max(MIN_PROBES_PER_SECOND, workload.queriesPerSecond() / QUERIES_PER_PROBE);
    eventsPerProbe = Math.max(1, workload.scansPerSecond() / probesPerSecond);
  }

  public int getEventsPerProbe() {
    return eventsPerProbe;
  }

  /** Repeats {@code visibilityQuery} until its result is true. */
  public void startProbe(
      long producedMicros, Supplier<CompletableFuture<Boolean>> visibilityQuery) {
    long delayMicros =
        Math.max(MIN_POLL_INTERVAL_MICROS, (LoadClock.getMicros() - producedMicros) / 10);
    var _ =
        executor.schedule(
            () -> {
              var _ =
                  visibilityQuery
                      .get()
                      .thenAccept(
                          isVisible -> {
                            if (isVisible) {
                              recordFreshness(producedMicros);
                            } else {
                              startProbe(producedMicros, visibilityQuery);
                            }
                          });
            },
            delayMicros,
            TimeUnit.MICROSECONDS);
  }

  private void recordFreshness(long producedMicros) {
    timeline.recordDuration(
        Timeline.Distribution.FRESHNESS,
        producedMicros / 1000,
        LoadClock.getMicros() - producedMicros);
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
