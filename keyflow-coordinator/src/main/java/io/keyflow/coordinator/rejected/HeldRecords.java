package io.keyflow.coordinator.rejected;

import io.keyflow.protocol.rejected.ResubmittedRecord;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Records that wait in the job, and that the admin API manages together with rejected records.
 *
 * <p>Thread ownership: thread-safe. Every method blocks, and runs on the leader.
 */
public interface HeldRecords {
  /**
   * What was observed after a request.
   *
   * @param recordCount the selected records
   * @param failedCount those that failed again
   * @param pendingCount those whose outcome was still unknown at a timeout
   */
  record Outcome(long recordCount, long failedCount, long pendingCount) {
    public static final Outcome NONE = new Outcome(0, 0, 0);

    public Outcome add(Outcome other) {
      return new Outcome(
          recordCount + other.recordCount,
          failedCount + other.failedCount,
          pendingCount + other.pendingCount);
    }
  }

  /** Returns objects with at least {@code id}, {@code kind} and {@code cause}. */
  RecordPage listRecords(RecordSelection selection, @Nullable String cursor, int limit)
      throws IOException;

  /** Tries the selected records again now, and waits for the outcome. */
  Outcome retryRecords(RecordSelection selection) throws IOException;

  /** Moves the selected records to the rejected records, and waits for the outcome. */
  Outcome rejectRecords(RecordSelection selection) throws IOException;

  /** Returns how many of {@code sourceRecords} have an event that waits at a held key. */
  default long countQueuedRecords(List<ResubmittedRecord> sourceRecords) {
    return 0;
  }
}
