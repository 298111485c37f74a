package io.keyflow.microbench.query;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.ToDoubleFunction;
import org.HdrHistogram.Histogram;

/** One row of the table: an interface, a view, and the results of their runs. */
final class Scenario {
  static final String HEADER =
      """
      | Parcels | View | Interface | Peak, k keys/s | Server CPU at peak, us/key | p50 at 20k keys/s, us | p99, us |
      |---|---|---|---|---|---|---|""";

  private record Run(double peakRate, double cpuMicros, double p50Micros, double p99Micros) {}

  private static final int THREAD_COUNT = 3;
  private static final int FIXED_KEYS_PER_SECOND = 20_000;
  private static final Duration PHASE_DURATION = Duration.ofSeconds(1);

  private final String label;
  private final long serverThreadId;
  private final int keysPerRequest;
  private final Requester.Factory factory;
  private final List<Run> runs = new ArrayList<>();

  Scenario(String label, long serverThreadId, int keysPerRequest, Requester.Factory factory) {
    this.label = label;
    this.serverThreadId = serverThreadId;
    this.keysPerRequest = keysPerRequest;
    this.factory = factory;
  }

  String getLabel() {
    return label;
  }

  void warmUp(int parcelCount) throws IOException, InterruptedException, ExecutionException {
    runPhase(parcelCount, 0);
  }

  /** Measures the peak rate, and then the latency at the fixed rate. */
  void measureRun(int parcelCount) throws IOException, InterruptedException, ExecutionException {
    long startCpuNanos = readServerCpuNanos();
    double keyCount = (double) runPhase(parcelCount, 0).getTotalCount() * keysPerRequest;
    long cpuNanos = readServerCpuNanos() - startCpuNanos;
    Histogram latencyMicros =
        runPhase(
            parcelCount, 1_000_000_000L * THREAD_COUNT * keysPerRequest / FIXED_KEYS_PER_SECOND);
    runs.add(
        new Run(
            keyCount / PHASE_DURATION.toMillis(),
            cpuNanos / keyCount / 1000,
            (double) latencyMicros.getValueAtPercentile(50),
            (double) latencyMicros.getValueAtPercentile(99)));
  }

  String formatRow(int parcelCount) {
    return "| %,d | %s | %s | %s | %s | %s |"
        .formatted(
            parcelCount,
            label,
            formatMedianAndRange(Run::peakRate, "%.0f"),
            formatMedianAndRange(Run::cpuMicros, "%.2f"),
            formatMedianAndRange(Run::p50Micros, "%.0f"),
            formatMedianAndRange(Run::p99Micros, "%.0f"));
  }

  private String formatMedianAndRange(ToDoubleFunction<Run> measure, String numberFormat) {
    List<String> values =
        runs.stream().mapToDouble(measure).sorted().mapToObj(numberFormat::formatted).toList();
    return "%s (%s-%s)"
        .formatted(values.get(values.size() / 2), values.getFirst(), values.getLast());
  }

  private Histogram runPhase(int parcelCount, long intervalNanos)
      throws IOException, InterruptedException, ExecutionException {
    List<Requester> requesters = new ArrayList<>();
    try (var threads = Executors.newFixedThreadPool(THREAD_COUNT)) {
      List<Callable<Histogram>> loads = new ArrayList<>();
      while (requesters.size() < THREAD_COUNT) {
        requesters.add(factory.openRequester());
        var loop = new LoadLoop(requesters.getLast(), parcelCount, keysPerRequest);
        loads.add(() -> loop.runLoad(PHASE_DURATION, intervalNanos));
      }
      var latencyMicros = new Histogram(2);
      for (Future<Histogram> result : threads.invokeAll(loads)) {
        latencyMicros.add(result.get());
      }
      return latencyMicros;
    } finally {
      for (Requester requester : requesters) {
        requester.close();
      }
    }
  }

  private long readServerCpuNanos() throws IOException {
    String fields = Files.readString(Path.of("/proc", Long.toString(serverThreadId), "schedstat"));
    return Long.parseLong(fields.substring(0, fields.indexOf(' ')));
  }
}
