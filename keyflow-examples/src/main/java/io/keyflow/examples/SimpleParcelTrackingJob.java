package io.keyflow.examples;

import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.state.ListStateDescriptor;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.examples.ParcelTrackingJob.Location;
import java.time.Duration;
import java.util.Comparator;

/**
 * Parcel tracking in its shortest form. It gives the same answers as {@link ParcelTrackingJob},
 * which stores less and decodes less.
 */
public final class SimpleParcelTrackingJob implements Job {
  private static final ValueStateDescriptor<Location> LOCATION =
      new ValueStateDescriptor<>("location", Codecs.of(Location.class));
  private static final ListStateDescriptor<Scan> HISTORY =
      new ListStateDescriptor<>("history", Codecs.of(Scan.class), 32);
  private static final Comparator<Scan> SCAN_ORDER =
      Comparator.comparingLong(Scan::eventTime).thenComparingLong(Scan::scanId);

  @Override
  public void define(JobBuilder job) {
    job.readJson("scans", Scan.class)
        .keyBy(Scan.class, Scan::parcelId)
        .process("parcels", SimpleParcelTrackingJob::applyScan)
        .withState(LOCATION, HISTORY)
        .withTimeToLive(Duration.ofDays(30))
        .withView("location", LOCATION)
        .withView(
            "history",
            Codecs.listOf(Codecs.of(Scan.class)),
            parcel -> parcel.get(HISTORY).toList());
  }

  private static void applyScan(Scan scan, KeyedContext<Void> parcel) {
    Location previous = parcel.get(LOCATION).getOrDefault(new Location(0, 0, scan));
    Scan latest = SCAN_ORDER.compare(scan, previous.latest()) > 0 ? scan : previous.latest();
    long checksum = (previous.scanChecksum() + scan.scanId()) & Scan.MAX_SCAN_ID;
    parcel.get(LOCATION).set(new Location(previous.scanCount() + 1, checksum, latest));
    parcel.get(HISTORY).add(scan);
  }
}
