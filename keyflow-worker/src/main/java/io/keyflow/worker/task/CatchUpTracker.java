package io.keyflow.worker.task;

import io.keyflow.api.connector.SourceReader;
import io.keyflow.protocol.runtime.Clock;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a source task may send its catch-up marker (R2): once it has passed end offsets that
 * were sampled in this attempt and no longer ago than the allowed lag.
 *
 * <p>Thread ownership: the source task's thread.
 */
final class CatchUpTracker {
  private final SourceReader reader;
  private final List<SplitState> splits;
  private final Clock clock;
  private final long maxLagNanos;
  private long @Nullable [] endOffsets;
  private long sampleNanos;
  private int blockingSplitIndex;
  private boolean isCaughtUp;

  CatchUpTracker(SourceReader reader, List<SplitState> splits, Clock clock, Duration maxLag) {
    this.reader = reader;
    this.splits = splits;
    this.clock = clock;
    this.maxLagNanos = maxLag.toNanos();
    this.isCaughtUp = splits.isEmpty();
  }

  boolean isCaughtUp() {
    return isCaughtUp;
  }

  /** Compares the splits' positions with the end offsets, which it samples when necessary. */
  void checkPositions() throws IOException {
    if (isCaughtUp) {
      return;
    }
    boolean isNewSample = endOffsets == null;
    if (endOffsets == null) {
      endOffsets = reader.fetchEndOffsets();
      sampleNanos = clock.getElapsedNanos();
      blockingSplitIndex = 0;
    }
    for (; blockingSplitIndex < splits.size(); blockingSplitIndex++) {
      if (splits.get(blockingSplitIndex).getNextOffset() < endOffsets[blockingSplitIndex]) {
        return;
      }
    }
    endOffsets = null;
    isCaughtUp = isNewSample || clock.getElapsedNanos() - sampleNanos <= maxLagNanos;
    checkPositions();
  }

  /** Names the split that blocks catch-up, or returns null if none is known to. */
  @Nullable SourceLag getBlockingSplit() {
    if (endOffsets == null) {
      return null;
    }
    return new SourceLag(
        splits.get(blockingSplitIndex).getName(),
        splits.get(blockingSplitIndex).getNextOffset(),
        endOffsets[blockingSplitIndex]);
  }

  /** A split that has been read up to {@code offset} and must reach {@code endOffset}. */
  record SourceLag(String split, long offset, long endOffset) {}
}
