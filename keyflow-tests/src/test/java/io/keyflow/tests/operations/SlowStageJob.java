package io.keyflow.tests.operations;

import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.state.ValueStateDescriptor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** A job whose second stage, {@code depots}, takes as long for each event as the event says. */
public final class SlowStageJob implements Job {
  public record Scan(String parcelId, String depot, long delayMillis) {}

  private static final ValueStateDescriptor<Long> COUNT =
      new ValueStateDescriptor<>("count", Codecs.LONG);

  @Override
  public void define(JobBuilder job) {
    job.readJson("scans", Scan.class)
        .keyBy(Scan.class, Scan::parcelId)
        .<Scan>process("parcels", (scan, parcel) -> parcel.emit(scan))
        .keyBy(Scan.class, Scan::depot)
        .process("depots", SlowStageJob::countScan)
        .withState(COUNT)
        .withView("count", COUNT)
        .writeJson("arrivals", Scan.class, Scan::parcelId);
  }

  private static void countScan(Scan scan, KeyedContext<Scan> depot) {
    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(scan.delayMillis()));
    depot.get(COUNT).set(depot.get(COUNT).getOrDefault(0L) + 1);
    depot.emit(scan);
  }
}
