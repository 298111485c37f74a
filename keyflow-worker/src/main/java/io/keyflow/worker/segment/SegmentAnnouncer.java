package io.keyflow.worker.segment;

import io.keyflow.state.cold.SegmentUsage;
import java.util.List;

/** Tells the backups of key groups about the segments to which those will soon refer. */
@FunctionalInterface
public interface SegmentAnnouncer {
  /**
   * Runs {@code listener} on any thread once all have downloaded theirs, have failed or are late.
   *
   * @param segments those of one object, in its order
   */
  void announceSegments(List<SegmentUsage> segments, Runnable listener);
}
