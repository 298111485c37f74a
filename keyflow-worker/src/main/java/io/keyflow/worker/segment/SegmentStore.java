package io.keyflow.worker.segment;

import io.keyflow.state.cold.ColdAddress;
import io.keyflow.state.cold.Segment;
import io.keyflow.state.cold.SegmentUsage;
import io.keyflow.state.cold.StoredRecord;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Writes and reads segments. A read is verified, and uses the store if the disk lacks the bytes or
 * is slow. It fails only if both fail, and the caller may then repeat it.
 *
 * <p>Thread ownership: thread-safe, and no method blocks. Results complete on I/O threads, which
 * their callbacks must not occupy, or at once. Callers bound the number of their requests.
 */
public interface SegmentStore {
  /** Returns whether more keys may become cold: the store works, and the disk has room. */
  boolean canWrite();

  /** Like {@link #canWrite}, for a segment that only replaces others, and so needs no room. */
  boolean canCompact();

  /**
   * Writes {@code segments} as one object. Completes once that is durable, so that state may refer
   * to them (K13). By then the disks of this worker and of each key group's backups have them,
   * unless they are slow.
   */
  CompletableFuture<@Nullable Void> writeSegments(List<Segment> segments);

  CompletableFuture<StoredRecord> readRecord(ColdAddress address);

  CompletableFuture<byte[]> readSegment(SegmentUsage segment);
}
