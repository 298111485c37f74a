package io.keyflow.examples;

import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.codec.EncodedEvent;
import io.keyflow.api.function.KeyedContext;

/**
 * {@link ParcelTrackingJob} with a sink, to which it writes a receipt for one scan in 256. {@code
 * keyflow bench} measures the delay of exactly-once output by them.
 */
public final class ParcelReceiptJob implements Job {
  private static final int SCANS_PER_RECEIPT = 256;

  /** One output record. Its key is the scan's ID. */
  public record Receipt(String parcelId, long scanId) {}

  @Override
  public void define(JobBuilder job) {
    ParcelTrackingJob.defineStage(job, ParcelReceiptJob::applyScan)
        .writeJson("receipts", Receipt.class, receipt -> Long.toString(receipt.scanId()));
  }

  private static void applyScan(EncodedEvent<StoredScan> event, KeyedContext<Receipt> parcel) {
    long scanId = ParcelTrackingJob.applyScan(event, parcel).scanId();
    if (scanId % SCANS_PER_RECEIPT == 0) {
      parcel.emit(new Receipt(parcel.getKey(), scanId));
    }
  }
}
