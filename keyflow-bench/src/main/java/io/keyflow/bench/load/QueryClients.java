package io.keyflow.bench.load;

import io.keyflow.bench.check.AnswerChecker;
import io.keyflow.bench.check.LocationAnswer;
import io.keyflow.bench.check.Oracle;
import io.keyflow.bench.check.Violations.Promise;
import io.keyflow.bench.workload.Scan;
import io.keyflow.client.Answer;
import io.keyflow.client.ConnectionPool;
import io.keyflow.client.KeyflowClient;
import io.keyflow.client.StateView;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A load process's client instances. Each has its own location table and attempt tracking; they
 * share I/O threads and connections. Thread-safe.
 */
final class QueryClients implements AutoCloseable {
  /** The deadline of a query under load, retries included. */
  static final Duration QUERY_TIMEOUT = Duration.ofSeconds(1);

  /** A query's outcome. {@code answer} is null if it failed, timed out or violated a promise. */
  record Outcome(
      AnswerChecker.Request request, @Nullable LocationAnswer answer, long completedMicros) {}

  enum Result {
    FRESH,
    STALE,
    /** The query failed or timed out, or its answer violated a promise. */
    UNANSWERED
  }

  record HistoryOutcome(Result result, long completedMicros) {}

  private final LoadContext context;
  private final ConnectionPool pool;
  private final List<KeyflowClient> clients;
  private final List<StateView<String>> locationViews;

  QueryClients(LoadContext context) {
    this.context = context;
    var poolBuilder = QueryThreads.createPoolBuilder();
    context.target().access().readToken().ifPresent(poolBuilder::token);
    context.target().access().caFile().ifPresent(poolBuilder::trustedCertificates);
    pool = poolBuilder.build();
    String seeds = String.join(",", context.target().getSeedAddresses());
    int clientCount =
        Math.ceilDiv(context.workload().clientCount(), context.oracle().getShard().count());
    clients =
        Stream.generate(() -> KeyflowClient.builder(seeds).connectionPool(pool).build())
            .limit(clientCount)
            .toList();
    locationViews = clients.stream().map(client -> client.getRawView("location")).toList();
  }

  /**
   * Queries a parcel through client {@code clientIndex} modulo their count, and checks the answer.
   */
  CompletableFuture<Outcome> queryLocation(long clientIndex, int parcelIndex) {
    AnswerChecker.Request request =
        context.checker().beginRequest(parcelIndex, LoadClock.getMillis());
    return locationViews
        .get(Math.floorMod(clientIndex, clients.size()))
        .getAsync(context.oracle().getModel().getParcelId(parcelIndex), QUERY_TIMEOUT)
        .handle(
            (reply, _) -> {
              long nowMicros = LoadClock.getMicros();
              return new Outcome(
                  request,
                  reply == null
                      ? null
                      : context
                          .checker()
                          .checkReply(request, reply.getEnvelope(), null, nowMicros / 1000),
                  nowMicros);
            });
  }

  /** Like {@link #queryLocation}. Only a history without scans in flight can count as stale. */
  CompletableFuture<HistoryOutcome> queryHistory(long clientIndex, int parcelIndex) {
    int dueCount = context.oracle().getDueCount(parcelIndex);
    return getView(Math.floorMod(clientIndex, clients.size()), "history")
        .getAsync(context.oracle().getModel().getParcelId(parcelIndex), QUERY_TIMEOUT)
        .handle(
            (reply, _) -> {
              long nowMicros = LoadClock.getMicros();
              return new HistoryOutcome(
                  reply == null ? Result.UNANSWERED : checkHistory(parcelIndex, dueCount, reply),
                  nowMicros);
            });
  }

  private Result checkHistory(int parcelIndex, int dueCount, Answer<String> reply) {
    Oracle oracle = context.oracle();
    List<Scan> history = HistoryAnswer.parseScans(reply.getEnvelope());
    Optional<String> finalError = oracle.findHistoryError(parcelIndex, history);
    if (finalError.isEmpty()) {
      return Result.FRESH;
    }
    int producedCount = oracle.getProducedCount(parcelIndex);
    Optional<String> error =
        producedCount == oracle.getImportedCount(parcelIndex)
            ? finalError
            : oracle.findLiveHistoryError(parcelIndex, history);
    if (error.isPresent()) {
      context
          .violations()
          .addViolation(
              Promise.P3,
              "The history of %s is incorrect: %s".formatted(reply.getKey(), error.get()));
      return Result.UNANSWERED;
    }
    return producedCount == dueCount ? Result.STALE : Result.FRESH;
  }

  StateView<String> getView(int clientIndex, String name) {
    return clients.get(clientIndex % clients.size()).getRawView(name);
  }

  long getCoordinatorLookupCount() {
    return clients.stream().mapToLong(KeyflowClient::getCoordinatorLookupCount).sum();
  }

  @Override
  public void close() {
    clients.forEach(KeyflowClient::close);
    pool.close();
  }
}
