package io.keyflow.worker.segment;

import io.keyflow.state.cold.SegmentId;

/** Tells the backups of a key group about a segment to which it will soon refer. */
@FunctionalInterface
public interface SegmentAnnouncer {
  /** Runs {@code listener} on any thread once all have downloaded it, have failed or are late. */
  void announceSegment(SegmentId id, int keyGroup, int sizeBytes, Runnable listener);
}
