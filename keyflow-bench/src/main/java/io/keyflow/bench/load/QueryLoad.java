package io.keyflow.bench.load;

import static io.keyflow.bench.report.RecoveryAnalysis.MAX_GOOD_LATENCY_MILLIS;

import io.keyflow.bench.check.LocationAnswer;
import io.keyflow.bench.report.Counter;
import io.keyflow.bench.report.Timeline;
import io.keyflow.bench.workload.ParcelSampler;

/**
 * Sends one shard's queries on an open-loop schedule, through the clients in turn, and classifies
 * each outcome in the timeline. Latency runs from the scheduled time, not from the send.
 */
final class QueryLoad implements AutoCloseable {
  private final LoadContext context;
  private final Timeline timeline;
  private final QueryClients clients;
  private final ParcelSampler sampler;
  private final OpenLoopThread queryThread;
  private final OpenLoopThread lookupCountThread;
  private long sentCount;
  private long recordedLookupCount;

  QueryLoad(LoadContext context, QueryClients clients, int streamIndex) {
    this.context = context;
    this.clients = clients;
    timeline = context.timeline();
    sampler = ParcelSampler.createForQueries(context.workload(), streamIndex);
    queryThread = QueryThreads.startSender(context.workload().queriesPerSecond(), this::sendQuery);
    lookupCountThread =
        new OpenLoopThread(
            "lookup-count", 1000.0 / Timeline.SLOT_MILLIS, 0, this::recordLookupCount);
  }

  private void sendQuery(long scheduledMicros) {
    int parcelIndex = sampler.sampleParcelIndex();
    if (!context.oracle().getShard().containsParcel(parcelIndex)) {
      return;
    }
    long scheduledMillis = scheduledMicros / 1000;
    timeline.recordSend(
        Counter.QUERIES, Counter.LATE_QUERIES, scheduledMillis, LoadClock.getMillis());
    var _ =
        clients
            .queryLocation(sentCount++, parcelIndex)
            .thenAccept(outcome -> recordOutcome(scheduledMicros, outcome));
  }

  private void recordOutcome(long scheduledMicros, QueryClients.Outcome outcome) {
    long scheduledMillis = scheduledMicros / 1000;
    long latencyMicros = outcome.completedMicros() - scheduledMicros;
    timeline.recordDuration(Timeline.Distribution.QUERY_LATENCY, scheduledMillis, latencyMicros);
    timeline.recordValue(
        Counter.MAX_LATENCY_MILLIS, scheduledMillis, Math.ceilDiv(latencyMicros, 1000));
    LocationAnswer answer = outcome.answer();
    if (answer == null) {
      timeline.recordValue(Counter.UNANSWERED_QUERIES, scheduledMillis, 1);
    } else if (!context
        .oracle()
        .reflectsScans(outcome.request().parcelIndex(), answer, outcome.request().dueCount())) {
      timeline.recordValue(Counter.STALE_QUERIES, scheduledMillis, 1);
    } else if (latencyMicros <= MAX_GOOD_LATENCY_MILLIS * 1000) {
      timeline.recordValue(Counter.GOOD_QUERIES, scheduledMillis, 1);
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
