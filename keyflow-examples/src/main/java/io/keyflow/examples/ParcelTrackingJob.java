package io.keyflow.examples;

import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.Stage;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.EncodedEvent;
import io.keyflow.api.codec.RecordPrefix;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.state.ListStateDescriptor;
import io.keyflow.api.state.StateReader;
import io.keyflow.api.state.ValueStateDescriptor;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers "where is parcel X right now" (view {@code location}) and lists its last 32 scans (view
 * {@code history}).
 */
public final class ParcelTrackingJob implements Job {
  /** The value of the {@code location} view. */
  public record Location(long scanCount, long scanChecksum, Scan latest) {}

  /** Repeats the latest scan's sort key, so that applying a scan does not decode a stored one. */
  private record Totals(
      long scanCount, long scanChecksum, long latestEventTime, long latestScanId) {}

  private static final int DEFAULT_TTL_SECONDS = 30 * 86_400;
  private static final RecordPrefix<StoredScan, ScanOrder> SCAN_ORDER =
      RecordPrefix.of(StoredScan.class, ScanOrder.class);
  private static final Totals NO_SCANS = new Totals(0, 0, Long.MIN_VALUE, -1);
  private static final ValueStateDescriptor<Totals> TOTALS =
      new ValueStateDescriptor<>("totals", Codecs.of(Totals.class));
  static final ValueStateDescriptor<StoredScan> LATEST =
      new ValueStateDescriptor<>("latest", Codecs.of(StoredScan.class));
  private static final ListStateDescriptor<StoredScan> HISTORY =
      new ListStateDescriptor<>("history", Codecs.of(StoredScan.class), 32);

  @Override
  public void define(JobBuilder job) {
    defineStage(job, ParcelTrackingJob::applyScan);
  }

  static <O> Stage<O> defineStage(
      JobBuilder job, KeyedFunction<EncodedEvent<StoredScan>, O> function) {
    return job.readJson("scans", Scan.class)
        .keyBy(Scan::parcelId, StoredScan.class, StoredScan::from)
        .withoutDecoding()
        .process("parcels", function)
        .withState(TOTALS, LATEST, HISTORY)
        .withTimeToLive(
            Duration.ofSeconds(
                job.getParameter("ttl-seconds", DEFAULT_TTL_SECONDS, Integer::parseUnsignedInt)))
        .withView("location", Codecs.of(Location.class), ParcelTrackingJob::getLocation)
        .withView("history", Codecs.listOf(Codecs.of(Scan.class)), ParcelTrackingJob::getHistory);
  }

  /** Decodes the two fields that it needs, and stores the scan as it arrived. */
  static ScanOrder applyScan(EncodedEvent<StoredScan> event, KeyedContext<?> parcel) {
    ScanOrder scan = event.decode(SCAN_ORDER);
    Totals totals = parcel.get(TOTALS).getOrDefault(NO_SCANS);
    boolean isLatest = scan.isAfter(totals.latestEventTime(), totals.latestScanId());
    var newTotals =
        new Totals(
            totals.scanCount() + 1,
            (totals.scanChecksum() + scan.scanId()) & Scan.MAX_SCAN_ID,
            isLatest ? scan.eventTime() : totals.latestEventTime(),
            isLatest ? scan.scanId() : totals.latestScanId());

    parcel.get(TOTALS).set(newTotals);
    parcel.get(HISTORY).addEncoded(event);
    if (isLatest) {
      parcel.get(LATEST).setEncoded(event);
    }
    return scan;
  }

  private static @Nullable Location getLocation(StateReader parcel) {
    Totals totals = parcel.get(TOTALS).getOrDefault(NO_SCANS);
    StoredScan latest = parcel.get(LATEST).get();
    return latest == null
        ? null
        : new Location(totals.scanCount(), totals.scanChecksum(), latest.toScan(parcel.getKey()));
  }

  private static List<Scan> getHistory(StateReader parcel) {
    String parcelId = parcel.getKey();
    return parcel.get(HISTORY).toList().stream().map(scan -> scan.toScan(parcelId)).toList();
  }
}
