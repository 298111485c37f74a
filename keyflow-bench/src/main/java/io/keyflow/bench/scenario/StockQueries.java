package io.keyflow.bench.scenario;

import io.keyflow.bench.check.Violations;
import io.keyflow.bench.cluster.AdminView;
import io.keyflow.bench.load.LoadClock;
import io.keyflow.bench.load.LoadTarget;
import io.keyflow.bench.load.OpenLoopThread;
import io.keyflow.bench.load.Parallel;
import io.keyflow.bench.load.QueryThreads;
import io.keyflow.bench.report.Counter;
import io.keyflow.bench.report.Timeline;
import io.keyflow.bench.workload.ParcelSampler;
import io.keyflow.bench.workload.Workload;
import io.keyflow.cli.CommandException;
import io.keyflow.client.Answer;
import io.keyflow.client.ConnectionPool;
import io.keyflow.client.KeyflowClient;
import io.keyflow.client.StateView;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads the views of a stock job, and compares the answers with the oracle. Thread-safe. */
final class StockQueries implements AutoCloseable {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final int BATCH_SIZE = 1000;

  private final StockOracle oracle;
  private final Violations violations;
  private final ConnectionPool pool = QueryThreads.createPoolBuilder().build();
  private final List<KeyflowClient> clients;
  private final List<StateView<String>> stockViews;

  StockQueries(LoadTarget target, StockOracle oracle, Violations violations) {
    this.oracle = oracle;
    this.violations = violations;
    String seeds = String.join(",", target.getSeedAddresses());
    clients =
        Stream.generate(() -> KeyflowClient.builder(seeds).connectionPool(pool).build())
            .limit(Scenario.CLIENT_COUNT)
            .toList();
    stockViews = clients.stream().map(client -> client.getRawView("stock")).toList();
  }

  /** Sends the workload's queries until the result is closed. */
  OpenLoopThread startQueries(Workload workload, int streamIndex, Timeline timeline) {
    var sampler = ParcelSampler.createForQueries(workload, streamIndex);
    var sentCount = new AtomicLong();
    return QueryThreads.startSender(
        workload.queriesPerSecond(),
        scheduledMicros -> {
          long scheduledMillis = scheduledMicros / 1000;
          timeline.recordSend(
              Counter.QUERIES, Counter.LATE_QUERIES, scheduledMillis, LoadClock.getMillis());
          var _ =
              queryStock(
                      sentCount.getAndIncrement(), oracle.getKeyIndex(sampler.sampleParcelIndex()))
                  .whenComplete(
                      (_, failure) -> {
                        timeline.recordDuration(
                            Timeline.Distribution.QUERY_LATENCY,
                            scheduledMillis,
                            LoadClock.getMicros() - scheduledMicros);
                        if (failure != null) {
                          timeline.recordValue(Counter.UNANSWERED_QUERIES, scheduledMillis, 1);
                        }
                      });
        });
  }

  /** Returns a repeatable query of whether the key's stock has reached its present deliveries. */
  Supplier<CompletableFuture<Boolean>> createVisibilityQuery(int keyIndex) {
    long quantity = oracle.getDeliveredQuantity(keyIndex);
    return () -> queryStock(0, keyIndex).handle((stock, _) -> stock != null && stock >= quantity);
  }

  /** Waits until these keys have their final stock. No event may be produced meanwhile. */
  void waitUntilApplied(int[] keyIndexes) throws InterruptedException {
    long deadlineMillis = LoadClock.getMillis() + AdminView.WAIT_TIMEOUT.toMillis();
    for (int[] pending = keyIndexes; pending.length > 0; ) {
      // Polls a single key, so that waiting adds no measurable load.
      if (findDifferentKeys(new int[] {pending[0]}, 0).length == 0) {
        pending = findDifferentKeys(pending, 0);
      } else if (LoadClock.getMillis() < deadlineMillis) {
        Thread.sleep(POLL_INTERVAL);
      } else {
        throw new CommandException(
            "The job did not apply the events within %d s. %s"
                .formatted(AdminView.WAIT_TIMEOUT.toSeconds(), describeDifference(pending[0])));
      }
    }
  }

  /** Compares every key with the oracle. The newest keys come first, because they may expire. */
  void verifyAllKeys() {
    Parallel.runParts(
        "verifier",
        partIndex -> {
          for (int end = oracle.getKeyCount() - partIndex * BATCH_SIZE;
              end > 0;
              end -= Parallel.THREAD_COUNT * BATCH_SIZE) {
            int[] batch = IntStream.range(Math.max(0, end - BATCH_SIZE), end).toArray();
            int[] different = findDifferentKeys(batch, partIndex);
            if (different.length > 0) {
              violations.addViolation(
                  Violations.Promise.P3,
                  "%d of %d keys differ from the oracle. %s"
                      .formatted(different.length, batch.length, describeDifference(different[0])));
            }
          }
        });
    if (oracle.isKeyedByWarehouse()) {
      verifyAudits();
    }
  }

  private void verifyAudits() {
    StateView<StockOracle.Audit> view =
        clients.getFirst().getView("audit", StockOracle.Audit.class);
    List<StockOracle.Audit> expected = oracle.computeAudits();
    for (int index = 0; index < expected.size(); index++) {
      Answer<StockOracle.Audit> answer = view.get(oracle.getKey(index), AdminView.WAIT_TIMEOUT);
      if (!answer
          .getValue()
          .equals(Optional.of(expected.get(index)).filter(audit -> audit.itemCount() > 0))) {
        violations.addViolation(
            Violations.Promise.P3,
            "The audit is %s, expected %s".formatted(answer, expected.get(index)));
      }
    }
  }

  private CompletableFuture<Long> queryStock(long clientIndex, int keyIndex) {
    return stockViews
        .get(Math.floorMod(clientIndex, stockViews.size()))
        .getAsync(oracle.getKey(keyIndex), QUERY_TIMEOUT)
        .thenApply(
            answer -> {
              long stock = parseStock(answer);
              long maxStock = oracle.getDeliveredQuantity(keyIndex);
              if (stock > maxStock) {
                violations.addViolation(
                    Violations.Promise.P3,
                    "The answer is %s, expected at most %d".formatted(answer, maxStock));
              }
              return stock;
            });
  }

  private int[] findDifferentKeys(int[] keyIndexes, int clientIndex) {
    List<Answer<String>> answers =
        stockViews
            .get(clientIndex)
            .getAll(
                Arrays.stream(keyIndexes).mapToObj(oracle::getKey).toList(),
                AdminView.WAIT_TIMEOUT);
    return IntStream.range(0, keyIndexes.length)
        .filter(index -> parseStock(answers.get(index)) != oracle.getFinalStock(keyIndexes[index]))
        .map(index -> keyIndexes[index])
        .toArray();
  }

  private String describeDifference(int keyIndex) {
    return "A further answer is %s, expected the stock %d."
        .formatted(
            stockViews.getFirst().get(oracle.getKey(keyIndex)), oracle.getFinalStock(keyIndex));
  }

  private static long parseStock(Answer<String> answer) {
    return answer.getValue().map(Long::parseLong).orElse(0L);
  }

  @Override
  public void close() {
    clients.forEach(KeyflowClient::close);
    pool.close();
  }
}
