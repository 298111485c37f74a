package io.keyflow.bench.load;

import io.keyflow.bench.check.LocationAnswer;
import io.keyflow.bench.report.Timeline;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Measures freshness on a sample of the scans, by polling the parcel until an answer reflects the
 * scan. The polling interval adds up to 1 ms or 10% to each measurement. Thread-safe.
 */
final class FreshnessProbe implements AutoCloseable {
  private static final long MIN_POLL_INTERVAL_MICROS = 1000;
  private static final int QUERIES_PER_PROBE = 600;
  private static final int MIN_PROBES_PER_SECOND = 10;

  private final LoadContext context;
  private final QueryClients clients;
  private final int scansPerProbe;
  private final ScheduledThreadPoolExecutor executor =
      new ScheduledThreadPoolExecutor(
          1,
          Thread.ofPlatform().name("freshness").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  FreshnessProbe(LoadContext context, QueryClients clients) {
    this.context = context;
    this.clients = clients;
    int probesPerSecond =
        Math.max(MIN_PROBES_PER_SECOND, context.workload().queriesPerSecond() / QUERIES_PER_PROBE);
    scansPerProbe = Math.max(1, context.workload().scansPerSecond() / probesPerSecond);
  }

  int getScansPerProbe() {
    return scansPerProbe;
  }

  /** Polls until the parcel's first {@code scanCount} scans are visible. */
  void startProbe(int parcelIndex, int scanCount, long producedMicros) {
    long delayMicros =
        Math.max(MIN_POLL_INTERVAL_MICROS, (LoadClock.getMicros() - producedMicros) / 10);
    var _ =
        executor.schedule(
            () -> {
              var _ =
                  clients
                      .queryLocation(0, parcelIndex)
                      .thenAccept(outcome -> handleOutcome(outcome, scanCount, producedMicros));
            },
            delayMicros,
            TimeUnit.MICROSECONDS);
  }

  private void handleOutcome(QueryClients.Outcome outcome, int scanCount, long producedMicros) {
    int parcelIndex = outcome.request().parcelIndex();
    LocationAnswer answer = outcome.answer();
    if (answer != null && context.oracle().reflectsScans(parcelIndex, answer, scanCount)) {
      context
          .timeline()
          .recordDuration(
              Timeline.Distribution.FRESHNESS,
              producedMicros / 1000,
              outcome.completedMicros() - producedMicros);
    } else {
      startProbe(parcelIndex, scanCount, producedMicros);
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
