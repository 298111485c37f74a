package io.keyflow.bench.load;

import static io.keyflow.bench.report.RecoveryAnalysis.MAX_GOOD_LATENCY_MILLIS;

import io.keyflow.bench.check.LocationAnswer;
import io.keyflow.bench.report.Counter;
import io.keyflow.bench.report.Timeline;
import io.keyflow.bench.report.Timeline.Distribution;
import io.keyflow.bench.workload.TrafficSampler;

/**
 * Sends one shard's queries on an open-loop schedule, through the clients in turn, and classifies
 * each outcome in the timeline. Latency runs from the scheduled time, not from the send.
 */
final class QueryLoad implements AutoCloseable {
  /** In an archive, these give both kinds of parcel about as many reads of their history. */
  private static final int QUERIES_PER_HISTORY = 101;

  private static final int COLD_QUERIES_PER_HISTORY = 11;

  private record Query(long scheduledMicros, boolean isCold, boolean readsHistory) {
    Distribution getDistribution() {
      if (readsHistory) {
        return isCold ? Distribution.COLD_HISTORY_LATENCY : Distribution.HISTORY_LATENCY;
      }
      return isCold ? Distribution.COLD_QUERY_LATENCY : Distribution.QUERY_LATENCY;
    }
  }

  private final LoadContext context;
  private final Timeline timeline;
  private final QueryClients clients;
  private final TrafficSampler sampler;
  private final OpenLoopThread queryThread;
  private final OpenLoopThread lookupCountThread;
  private long sentCount;
  private long recordedLookupCount;

  QueryLoad(LoadContext context, QueryClients clients, int streamIndex) {
    this.context = context;
    this.clients = clients;
    timeline = context.timeline();
    sampler =
        TrafficSampler.createForQueries(context.workload(), context.population(), streamIndex);
    queryThread = QueryThreads.startSender(context.workload().queriesPerSecond(), this::sendQuery);
    lookupCountThread =
        new OpenLoopThread(
            "lookup-count", 1000.0 / Timeline.SLOT_MILLIS, 0, this::recordLookupCount);
  }

  private void sendQuery(long scheduledMicros) {
    long scheduledMillis = scheduledMicros / 1000;
    int parcelIndex = sampler.sampleParcelIndex(scheduledMillis);
    if (!context.oracle().getShard().containsParcel(parcelIndex)) {
      return;
    }
    timeline.recordSend(
        Counter.QUERIES, Counter.LATE_QUERIES, scheduledMillis, LoadClock.getMillis());
    boolean isCold = parcelIndex < context.population().getFirstActiveIndex(scheduledMillis);
    if (isCold) {
      timeline.recordValue(Counter.COLD_QUERIES, scheduledMillis, 1);
    }
    boolean readsHistory =
        context.workload().archive() != null
            && sentCount % (isCold ? COLD_QUERIES_PER_HISTORY : QUERIES_PER_HISTORY) == 0;
    var query = new Query(scheduledMicros, isCold, readsHistory);
    var _ =
        readsHistory
            ? clients
                .queryHistory(sentCount++, parcelIndex)
                .thenAccept(
                    outcome -> recordOutcome(query, outcome.result(), outcome.completedMicros()))
            : clients
                .queryLocation(sentCount++, parcelIndex)
                .thenAccept(
                    outcome ->
                        recordOutcome(query, classifyOutcome(outcome), outcome.completedMicros()));
  }

  private QueryClients.Result classifyOutcome(QueryClients.Outcome outcome) {
    LocationAnswer answer = outcome.answer();
    if (answer == null) {
      return QueryClients.Result.UNANSWERED;
    }
    return context
            .oracle()
            .reflectsScans(outcome.request().parcelIndex(), answer, outcome.request().dueCount())
        ? QueryClients.Result.FRESH
        : QueryClients.Result.STALE;
  }

  private void recordOutcome(Query query, QueryClients.Result result, long completedMicros) {
    long scheduledMillis = query.scheduledMicros() / 1000;
    long latencyMicros = completedMicros - query.scheduledMicros();
    timeline.recordDuration(query.getDistribution(), scheduledMillis, latencyMicros);
    timeline.recordValue(
        Counter.MAX_LATENCY_MILLIS, scheduledMillis, Math.ceilDiv(latencyMicros, 1000));
    if (result == QueryClients.Result.UNANSWERED) {
      timeline.recordValue(Counter.UNANSWERED_QUERIES, scheduledMillis, 1);
    } else if (result == QueryClients.Result.STALE) {
      timeline.recordValue(Counter.STALE_QUERIES, scheduledMillis, 1);
    } else if (latencyMicros <= MAX_GOOD_LATENCY_MILLIS * 1000) {
      timeline.recordValue(Counter.GOOD_QUERIES, scheduledMillis, 1);
      if (query.isCold()) {
        timeline.recordValue(Counter.GOOD_COLD_QUERIES, scheduledMillis, 1);
      }
    }
  }

  private void recordLookupCount(long scheduledMicros) {
    long lookupCount = clients.getCoordinatorLookupCount();
    timeline.recordValue(
        Counter.COORDINATOR_LOOKUPS, scheduledMicros / 1000, lookupCount - recordedLookupCount);
    recordedLookupCount = lookupCount;
  }

  @Override
  public void close() {
    try (lookupCountThread) {
      queryThread.close();
    }
  }
}
