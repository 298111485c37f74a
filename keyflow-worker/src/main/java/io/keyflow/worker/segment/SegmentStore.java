package io.keyflow.worker.segment;

import io.keyflow.state.cold.ColdAddress;
import io.keyflow.state.cold.ColdRecord;
import io.keyflow.state.cold.SegmentId;
import io.keyflow.state.cold.SegmentUsage;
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
   * Completes once the segment is durable in the store, so that state may refer to it (K13). By
   * then this worker's disk and those of the key group's backups have it, unless they are slow.
   */
  CompletableFuture<@Nullable Void> writeSegment(SegmentId id, int keyGroup, byte[] bytes);

  CompletableFuture<ColdRecord> readRecord(ColdAddress address);

  CompletableFuture<byte[]> readSegment(SegmentUsage segment);
}
