package io.keyflow.bench.load;

import io.keyflow.bench.check.AnswerChecker;
import io.keyflow.bench.check.HistoryWriter;
import io.keyflow.bench.check.Oracle;
import io.keyflow.bench.check.Violations;
import io.keyflow.bench.report.Interval;
import io.keyflow.bench.report.LoadRecord;
import io.keyflow.bench.report.Timeline;
import io.keyflow.bench.workload.ParcelPopulation;
import io.keyflow.bench.workload.Shard;
import io.keyflow.bench.workload.Workload;
import io.keyflow.cli.CommandException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Drives the parcel job with one shard of a workload, and checks every answer. The usual order is
 * {@link #preloadHistories}, {@link #adoptState} or {@link #adoptArchive}, {@link #startScans} and
 * {@link #startQueries}, then {@link #finishRun}. Confined to one thread; the load itself runs on
 * others.
 */
public final class LoadGenerator implements AutoCloseable {
  private static final Duration BULK_TIMEOUT = Duration.ofMinutes(30);
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(2);

  /** An action that may wait. */
  public interface BlockingAction {
    void run() throws InterruptedException;
  }

  private final LoadContext context;
  private final QueryClients clients;
  private final StateVerifier verifier;
  private final FreshnessProbe freshnessProbe;
  private final SubscriptionLoad subscriptionLoad;
  private final OutputProbe outputProbe;
  private final List<ScanLoad> scanLoads = new ArrayList<>();
  private @Nullable QueryLoad queryLoad;
  private @Nullable DirectReaders directReaders;

  /** Selects a new sequence of parcels for each phase of a run. */
  private int nextStreamIndex;

  public LoadGenerator(Workload workload, Shard shard, LoadTarget target, HistoryWriter history) {
    var oracle = new Oracle(workload, shard);
    var violations = new Violations();
    context =
        new LoadContext(
            workload,
            new ParcelPopulation(workload),
            target,
            oracle,
            new AnswerChecker(oracle, violations, history),
            violations,
            history,
            new Timeline());
    clients = new QueryClients(context);
    subscriptionLoad = new SubscriptionLoad(context);
    outputProbe = new OutputProbe(context);
    verifier = new StateVerifier(context, clients);
    freshnessProbe = new FreshnessProbe(workload, context.timeline());
  }

  /** Fills every parcel's history through Kafka, and returns when the job has applied the scans. */
  public void preloadHistories() {
    try (var bulkLoad = new BulkScanLoad(context, RecordProducer.Mode.BULK)) {
      bulkLoad.produceHistories();
      waitUntilApplied(bulkLoad.getRecentParcels());
    }
  }

  /**
   * Continues from the state that earlier runs with the same seed left in the cluster.
   *
   * @param runIndex the same in all load processes; a new value gives new sequences of parcels
   */
  public void adoptState(int runIndex) {
    verifier.adoptCounts();
    nextStreamIndex = runIndex << 8;
  }

  /** Continues from an imported archive that no run has changed, and starts its turnover. */
  public void adoptArchive() {
    verifier.checkArchive();
    verifier.waitForFirstExpiry(BULK_TIMEOUT);
    // An early origin makes every parcel count as expiring no later than it does.
    long startMillis = LoadClock.getMillis();
    context.population().startTurnover(startMillis, verifier.findOldestParcel());
  }

  /**
   * Writes {@code scanCount} scans in open transactions, calls {@code beforeCommit}, commits them,
   * calls {@code afterCommit}, and returns the first call's result when the last scans of every
   * producer are visible to queries.
   */
  public <T> T drainBacklog(long scanCount, Supplier<T> beforeCommit, BlockingAction afterCommit)
      throws InterruptedException {
    try (var bulkLoad = new BulkScanLoad(context, RecordProducer.Mode.TRANSACTION)) {
      bulkLoad.produceBacklog(scanCount, nextStreamIndex++);
      int[] recentParcels = bulkLoad.getRecentParcels();
      T result = beforeCommit.get();
      bulkLoad.commitTransactions();
      afterCommit.run();
      waitUntilApplied(recentParcels);
      return result;
    }
  }

  private void waitUntilApplied(int[] parcels) {
    if (!verifier.waitUntilApplied(parcels, LoadClock.getMillis() + BULK_TIMEOUT.toMillis())) {
      throw new CommandException(
          "The job did not apply the produced scans within %d minutes."
              .formatted(BULK_TIMEOUT.toMinutes()));
    }
  }

  /** Measures and checks the output of later scans. The job must be that of {@link OutputProbe}. */
  public void startOutputProbe() {
    outputProbe.startConsumer();
  }

  public void startScans() {
    Shard shard = context.oracle().getShard();
    int threadCount =
        1
            + context.workload().scansPerSecond()
                / shard.count()
                / ScanLoad.SCANS_PER_SECOND_PER_THREAD;
    int streamIndex = nextStreamIndex++;
    for (int index = 0; index < threadCount; index++) {
      scanLoads.add(
          new ScanLoad(
              context,
              shard.getPart(index, threadCount),
              streamIndex,
              clients,
              freshnessProbe,
              subscriptionLoad,
              outputProbe));
    }
  }

  /** Returns when Kafka has acknowledged every scan. */
  public void stopScans() {
    scanLoads.forEach(ScanLoad::finishScans);
    scanLoads.forEach(ScanLoad::close);
    scanLoads.clear();
  }

  public void startQueries() {
    queryLoad = new QueryLoad(context, clients, nextStreamIndex++);
    directReaders = new DirectReaders(context);
    subscriptionLoad.startSubscriptions(clients);
  }

  public void stopQueries() {
    try (var _ = queryLoad;
        var _ = directReaders) {
      queryLoad = null;
      directReaders = null;
    }
  }

  /**
   * Lets the queries of {@code measured} complete, stops the load, and compares the parcels with
   * the oracle.
   */
  public LoadRecord finishRun(Interval measured) throws InterruptedException {
    LoadClock.sleepUntil(measured.endMillis() + QueryClients.QUERY_TIMEOUT.toMillis());
    stopScans();
    stopQueries();
    long endMillis = LoadClock.getMillis();
    int[] parcels = verifier.selectFinalParcels(endMillis);
    verifier.verifyLocations(parcels, endMillis + CATCH_UP_TIMEOUT.toMillis());
    subscriptionLoad.verifyFinalPushes(CATCH_UP_TIMEOUT);
    outputProbe.verifyReceipts(CATCH_UP_TIMEOUT);
    var totals =
        new LoadRecord.Totals(
            parcels.length,
            verifier.verifyHistories(parcels),
            verifier.verifyExpiries(endMillis, CATCH_UP_TIMEOUT),
            context.checker().getRolledBackReadCount());
    return new LoadRecord(
        context.workload(),
        context.oracle().getShard(),
        measured,
        totals,
        getViolations(),
        context.checker().getAttemptSpans().getSpans(),
        context.timeline().encodeSeconds());
  }

  /** Returns the live timeline. Its last second may still lack outcomes. */
  public Timeline getTimeline() {
    return context.timeline();
  }

  public Violations.Summary getViolations() {
    return context.violations().getSummary();
  }

  public String getParcelId(int parcelIndex) {
    return context.oracle().getModel().getParcelId(parcelIndex);
  }

  @Override
  public void close() {
    try (clients;
        freshnessProbe;
        outputProbe) {
      stopQueries();
      scanLoads.forEach(ScanLoad::close);
    }
  }
}
