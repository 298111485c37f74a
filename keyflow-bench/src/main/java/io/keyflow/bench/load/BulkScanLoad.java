package io.keyflow.bench.load;

import io.keyflow.bench.workload.ScanModel;
import io.keyflow.bench.workload.Shard;
import io.keyflow.bench.workload.TrafficSampler;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** Produces scans on several threads, as fast as Kafka accepts them. */
final class BulkScanLoad implements AutoCloseable {
  private final LoadContext context;
  private final List<ScanProducer> producers;

  BulkScanLoad(LoadContext context, RecordProducer.Mode mode) {
    this.context = context;
    producers =
        Stream.generate(() -> new ScanProducer(context, mode))
            .limit(Parallel.THREAD_COUNT)
            .toList();
  }

  /** Produces a full history for every parcel. */
  void produceHistories() {
    produceInParallel(
        (part, producer) -> {
          for (int index = 0;
              index < part.countParcels(context.workload().parcelCount());
              index++) {
            for (int scanIndex = 0; scanIndex < ScanModel.HISTORY_LENGTH; scanIndex++) {
              producer.sendScan(part.toParcelIndex(index));
            }
          }
        });
  }

  /** Produces this shard's part of {@code scanCount} scans with the workload's skew. */
  void produceBacklog(long scanCount, int streamIndex) {
    long nowMillis = LoadClock.getMillis();
    produceInParallel(
        (part, producer) -> {
          var sampler =
              TrafficSampler.createForScans(context.workload(), context.population(), streamIndex);
          for (long index = 0; index < scanCount; index++) {
            int parcelIndex = sampler.sampleParcelIndex(nowMillis);
            if (part.containsParcel(parcelIndex)) {
              producer.sendScan(parcelIndex);
            }
          }
        });
  }

  void commitTransactions() {
    Parallel.runParts("commit", index -> producers.get(index).commitTransaction());
  }

  /** Returns the parcels of each producer's last scans. */
  int[] getRecentParcels() {
    return producers.stream().flatMapToInt(ScanProducer::getRecentParcels).toArray();
  }

  private void produceInParallel(BiConsumer<Shard, ScanProducer> task) {
    Parallel.runParts(
        "bulk-scans",
        index -> {
          task.accept(
              context.oracle().getShard().getPart(index, producers.size()), producers.get(index));
          producers.get(index).flushScans();
        });
  }

  @Override
  public void close() {
    producers.forEach(ScanProducer::close);
  }
}
