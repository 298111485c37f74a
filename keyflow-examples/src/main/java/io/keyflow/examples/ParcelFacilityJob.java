package io.keyflow.examples;

import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.index.IndexEntry;
import io.keyflow.api.state.StateReader;
import org.jspecify.annotations.Nullable;

/**
 * {@link ParcelTrackingJob} with the index {@code facility}: the parcels whose latest scan is at a
 * facility, oldest first. {@code keyflow demo} runs it.
 */
public final class ParcelFacilityJob implements Job {
  /** What the index shows of a parcel, besides its ID and the time of its latest scan. */
  public record Summary(String status) {}

  @Override
  public void define(JobBuilder job) {
    ParcelTrackingJob.defineStage(job, ParcelTrackingJob::applyScan)
        .withIndex(
            "facility", Codecs.LONG, Codecs.of(Summary.class), ParcelFacilityJob::findFacility);
  }

  private static @Nullable IndexEntry<Long, Summary> findFacility(StateReader parcel) {
    StoredScan latest = parcel.get(ParcelTrackingJob.LATEST).get();
    return latest == null
        ? null
        : new IndexEntry<>(latest.facility(), latest.eventTime(), new Summary(latest.status()));
  }
}
