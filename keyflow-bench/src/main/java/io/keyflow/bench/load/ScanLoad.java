package io.keyflow.bench.load;

import static io.keyflow.bench.report.RecoveryAnalysis.MAX_GOOD_STALENESS_MILLIS;

import io.keyflow.bench.report.Counter;
import io.keyflow.bench.workload.Shard;
import io.keyflow.bench.workload.TrafficSampler;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Produces one shard's scans on an open-loop schedule. Every instance steps through the same seeded
 * sequence at the total rate and skips the parcels of other shards, so together they produce that
 * sequence whatever their number. State is confined to the instance's thread.
 */
final class ScanLoad implements AutoCloseable {
  /** One thread sustains about twice this rate. */
  static final int SCANS_PER_SECOND_PER_THREAD = 500_000;

  private static final long MIN_SLEEP_MICROS = 500;

  private record SentScan(int parcelIndex, int scanCount, long dueMillis) {}

  private final LoadContext context;
  private final Shard shard;
  private final QueryClients clients;
  private final FreshnessProbe freshnessProbe;
  private final SubscriptionLoad subscriptionLoad;
  private final OutputProbe outputProbe;
  private final TrafficSampler sampler;
  private final ScanProducer producer;
  private final Queue<SentScan> scansNotYetDue = new ArrayDeque<>();
  private final OpenLoopThread thread;
  private long sentCount;

  ScanLoad(
      LoadContext context,
      Shard shard,
      int streamIndex,
      QueryClients clients,
      FreshnessProbe freshnessProbe,
      SubscriptionLoad subscriptionLoad,
      OutputProbe outputProbe) {
    this.outputProbe = outputProbe;
    this.subscriptionLoad = subscriptionLoad;
    this.context = context;
    this.shard = shard;
    this.clients = clients;
    this.freshnessProbe = freshnessProbe;
    sampler = TrafficSampler.createForScans(context.workload(), context.population(), streamIndex);
    producer = new ScanProducer(context, RecordProducer.Mode.LIVE);
    thread =
        new OpenLoopThread(
            "scans-" + shard.index(),
            context.workload().scansPerSecond(),
            MIN_SLEEP_MICROS,
            this::sendScan);
  }

  private void sendScan(long scheduledMicros) {
    int parcelIndex = sampler.sampleParcelIndex(scheduledMicros / 1000);
    if (!shard.containsParcel(parcelIndex)) {
      return;
    }
    long nowMicros = LoadClock.getMicros();
    long nowMillis = nowMicros / 1000;
    long scheduledMillis = scheduledMicros / 1000;
    subscriptionLoad.recordScan(parcelIndex, nowMicros);
    int scanCount = producer.sendScan(parcelIndex);
    outputProbe.recordScan(parcelIndex, scanCount - 1, nowMicros);
    context.timeline().recordSend(Counter.SCANS, Counter.LATE_SCANS, scheduledMillis, nowMillis);
    if (++sentCount % freshnessProbe.getEventsPerProbe() == 0) {
      freshnessProbe.startProbe(nowMicros, () -> queryVisibility(parcelIndex, scanCount));
    }
    scansNotYetDue.add(new SentScan(parcelIndex, scanCount, nowMillis + MAX_GOOD_STALENESS_MILLIS));
    while (scansNotYetDue.element().dueMillis() <= nowMillis) {
      SentScan scan = scansNotYetDue.remove();
      context.oracle().setDueCount(scan.parcelIndex(), scan.scanCount());
    }
  }

  private CompletableFuture<Boolean> queryVisibility(int parcelIndex, int scanCount) {
    return clients
        .queryLocation(0, parcelIndex)
        .thenApply(
            outcome ->
                outcome.answer() != null
                    && context.oracle().reflectsScans(parcelIndex, outcome.answer(), scanCount));
  }

  /** Stops the schedule and waits until Kafka has acknowledged every scan. */
  void finishScans() {
    thread.close();
    producer.flushScans();
  }

  @Override
  public void close() {
    try (producer) {
      thread.close();
    }
  }
}
