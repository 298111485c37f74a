package io.keyflow.bench.scenario;

import io.keyflow.bench.load.FreshnessProbe;
import io.keyflow.bench.load.LoadClock;
import io.keyflow.bench.load.LoadTarget;
import io.keyflow.bench.load.OpenLoopThread;
import io.keyflow.bench.load.Parallel;
import io.keyflow.bench.load.RecordProducer;
import io.keyflow.bench.report.Counter;
import io.keyflow.bench.report.Interval;
import io.keyflow.bench.report.LoadRecord;
import io.keyflow.bench.report.MergedLoad;
import io.keyflow.bench.report.Timeline;
import io.keyflow.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;

/**
 * Sends one scenario's events and queries, and records them in a timeline. A step is a call that
 * sends one delivery, and possibly a withdrawal, through the given producer. Confined to one
 * thread; the load itself runs on others.
 */
final class StockLoad implements AutoCloseable {
  private static final long MIN_SLEEP_MICROS = 500;

  /** Steps on an open-loop schedule. Closing waits until Kafka has acknowledged them. */
  record LiveEvents(OpenLoopThread thread, MovementProducer producer) implements AutoCloseable {
    @Override
    public void close() {
      thread.close();
      producer.getRecordProducer().flushRecords();
    }
  }

  private final LoadTarget target;
  private final Workload workload;
  private final StockOracle oracle;
  private final StockQueries queries;
  private final Timeline timeline = new Timeline();
  private final FreshnessProbe freshnessProbe;
  private final List<MovementProducer> producers = new ArrayList<>();
  private int nextStreamIndex;

  StockLoad(LoadTarget target, Workload workload, StockOracle oracle, StockQueries queries) {
    this.target = target;
    this.workload = workload;
    this.oracle = oracle;
    this.queries = queries;
    freshnessProbe = new FreshnessProbe(workload, timeline);
  }

  MergedLoad getMeasurements(Interval measured) {
    return new MergedLoad(
        workload, measured, timeline, new LoadRecord.Totals(0, 0, 0, 0), List.of());
  }

  /** Delivers new items until there are {@code itemCount}. */
  void preloadItems(int itemCount) {
    int firstIndex = oracle.createItems(itemCount);
    produceInParallel(
        RecordProducer.Mode.BULK,
        itemCount - firstIndex,
        (producer, index) -> producer.sendDelivery(firstIndex + index));
  }

  /** Runs steps in open transactions, and returns the action that commits them. */
  Runnable produceBacklog(int stepCount, Consumer<MovementProducer> step) {
    List<MovementProducer> parts =
        produceInParallel(
            RecordProducer.Mode.TRANSACTION, stepCount, (producer, _) -> step.accept(producer));
    return () ->
        Parallel.runParts(
            "commit", index -> parts.get(index).getRecordProducer().commitTransaction());
  }

  /** Runs steps at the workload's rate, on one thread. */
  LiveEvents startEvents(Consumer<MovementProducer> step) {
    MovementProducer producer = createProducer(RecordProducer.Mode.LIVE);
    LongConsumer action =
        scheduledMicros -> {
          long nowMicros = LoadClock.getMicros();
          step.accept(producer);
          timeline.recordSend(
              Counter.SCANS, Counter.LATE_SCANS, scheduledMicros / 1000, nowMicros / 1000);
          if (producer.getDeliveryCount() % freshnessProbe.getEventsPerProbe() == 0) {
            freshnessProbe.startProbe(
                nowMicros, queries.createVisibilityQuery(producer.getLastKeyIndex()));
          }
        };
    return new LiveEvents(
        new OpenLoopThread("events", workload.scansPerSecond(), MIN_SLEEP_MICROS, action),
        producer);
  }

  OpenLoopThread startQueries() {
    return queries.startQueries(workload, nextStreamIndex++, timeline);
  }

  /** Waits until the last deliveries of every producer, all of which have stopped, are visible. */
  void waitUntilApplied() throws InterruptedException {
    queries.waitUntilApplied(
        producers.stream()
            .flatMapToInt(MovementProducer::getRecentKeyIndexes)
            .distinct()
            .toArray());
  }

  private List<MovementProducer> produceInParallel(
      RecordProducer.Mode mode, int stepCount, ObjIntConsumer<MovementProducer> step) {
    List<MovementProducer> parts =
        Stream.generate(() -> createProducer(mode)).limit(Parallel.THREAD_COUNT).toList();
    Parallel.runParts(
        "bulk-events",
        partIndex -> {
          MovementProducer producer = parts.get(partIndex);
          for (int index = partIndex; index < stepCount; index += parts.size()) {
            step.accept(producer, index);
          }
          producer.getRecordProducer().flushRecords();
        });
    return parts;
  }

  private MovementProducer createProducer(RecordProducer.Mode mode) {
    producers.add(
        new MovementProducer(
            oracle,
            workload,
            nextStreamIndex++,
            new RecordProducer(target, workload.partitionCount(), mode)));
    return producers.getLast();
  }

  @Override
  public void close() {
    freshnessProbe.close();
    producers.forEach(MovementProducer::close);
  }
}
