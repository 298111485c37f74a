package peers;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import org.apache.flink.api.common.ExecutionConfig;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.queryablestate.client.QueryableStateClient;

/**
 * Sends each query to the healthy TaskManager proxy with the fewest queries in flight. Every failed
 * query triggers a JobManager location lookup, so in-flight queries are limited per proxy and two
 * errors within 20 ms open a circuit breaker.
 */
public final class FlinkQueryClient implements QueryClient {
  private static final int MAX_WORKER_COUNT = 6;
  private static final int MAX_IN_FLIGHT = 256;
  private static final boolean USES_CIRCUIT_BREAKER =
      System.getenv("PEERS_DISABLE_CIRCUIT_BREAKER") == null;
  private static final IOException NO_HEALTHY_PROXY = new IOException("No healthy proxy");
  private final JobID jobId = JobID.fromHexString(FlinkJob.JOB_ID);
  private final ValueStateDescriptor<byte[]> descriptor = FlinkJob.createSummaryDescriptor();
  private final QueryableStateClient[] clients = new QueryableStateClient[MAX_WORKER_COUNT];
  private final AtomicLongArray lastSuccessMillis = new AtomicLongArray(MAX_WORKER_COUNT);
  private final AtomicLongArray lastErrorMillis = new AtomicLongArray(MAX_WORKER_COUNT);
  private final AtomicIntegerArray inFlightCounts = new AtomicIntegerArray(MAX_WORKER_COUNT);
  private final CompletableFuture<?>[] healthChecks = new CompletableFuture<?>[MAX_WORKER_COUNT];

  private FlinkQueryClient() throws IOException {
    for (int i = 0; i < MAX_WORKER_COUNT; i++) {
      clients[i] = new QueryableStateClient("127.0.0.1", 19300 + i);
      clients[i].setExecutionConfig(new ExecutionConfig());
    }
    Executors.newSingleThreadScheduledExecutor()
        .scheduleWithFixedDelay(this::checkHealth, 0, 100, TimeUnit.MILLISECONDS);
  }

  private void checkHealth() {
    for (int i = 0; i < MAX_WORKER_COUNT; i++) {
      int workerIndex = i;
      if (healthChecks[i] != null && !healthChecks[i].isDone()) continue;
      CompletableFuture<?> check = CompletableFuture.completedFuture(null);
      // An unhealthy proxy must answer 24 parcels in sequence, which covers every worker with high
      // probability.
      for (int remaining = isHealthy(i) ? 1 : 24; remaining > 0; remaining--) {
        check =
            check.thenCompose(
                unused ->
                    queryWorker(
                        workerIndex,
                        Parcels.formatParcelId(ThreadLocalRandom.current().nextInt(1000))));
      }
      healthChecks[i] =
          check
              .thenRun(() -> lastSuccessMillis.set(workerIndex, System.currentTimeMillis()))
              .copy()
              .orTimeout(1, TimeUnit.SECONDS);
    }
  }

  private boolean isHealthy(int workerIndex) {
    return System.currentTimeMillis() - lastSuccessMillis.get(workerIndex) < 2000;
  }

  @Override
  public CompletableFuture<byte[]> queryParcel(String parcelId) {
    // Freshness probes are exempt from MAX_IN_FLIGHT so that their schedule is not delayed.
    int limit =
        USES_CIRCUIT_BREAKER && !parcelId.startsWith("PROBE") ? MAX_IN_FLIGHT : Integer.MAX_VALUE;
    while (true) {
      int selected = -1;
      for (int i = 0; i < MAX_WORKER_COUNT; i++) {
        if (isHealthy(i) && (selected < 0 || inFlightCounts.get(i) < inFlightCounts.get(selected)))
          selected = i;
      }
      if (selected < 0) return CompletableFuture.failedFuture(NO_HEALTHY_PROXY);
      if (inFlightCounts.get(selected) < limit) return sendTrackedQuery(selected, parcelId);
      LockSupport.parkNanos(100_000);
    }
  }

  private CompletableFuture<byte[]> sendTrackedQuery(int workerIndex, String parcelId) {
    inFlightCounts.incrementAndGet(workerIndex);
    var response = queryWorker(workerIndex, parcelId);
    response
        .copy()
        .orTimeout(2, TimeUnit.SECONDS)
        .whenComplete(
            (summary, error) -> {
              inFlightCounts.decrementAndGet(workerIndex);
              if (error == null || !USES_CIRCUIT_BREAKER) return;
              long now = System.currentTimeMillis();
              if (now - lastErrorMillis.getAndSet(workerIndex, now) < 20)
                lastSuccessMillis.set(workerIndex, 0);
            });
    return response;
  }

  @Override
  public CompletableFuture<byte[]> queryWorker(int workerIndex, String parcelId) {
    return clients[workerIndex]
        .getKvState(jobId, "summary", parcelId, Types.STRING, descriptor)
        .thenApply(
            state -> {
              try {
                return state.value();
              } catch (IOException exception) {
                throw new UncheckedIOException(exception);
              }
            });
  }

  public static void main(String[] args) throws Exception {
    new QueryLoad(new FlinkQueryClient(), args).runLoad();
  }
}
