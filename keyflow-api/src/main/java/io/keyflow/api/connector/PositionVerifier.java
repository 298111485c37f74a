package io.keyflow.api.connector;

import java.io.Closeable;
import java.io.IOException;
import java.time.Instant;
import java.util.Optional;
import java.util.OptionalLong;

/** Compares stored positions with what a source has now. One thread calls it, and it may block. */
public interface PositionVerifier extends Closeable {
  /**
   * Where reading continues if an operator accepts a loss of input.
   *
   * @param description the cause, and the exact offsets that are lost, skipped or read again
   * @param requiresPosition whether {@code position} could repeat records, so that only an operator
   *     can tell where reading continues. It is implied if the identity changes, unless {@link
   *     Source#identifyData} returns that identity
   */
  record Repair(SplitPosition position, String description, boolean requiresPosition) {
    /** Creates a repair that an operator can accept without giving a position. */
    public Repair(SplitPosition position, String description) {
      this(position, description, false);
    }
  }

  /** Returns empty if reading can continue at {@code resumePosition} without loss or repetition. */
  Optional<Repair> verifyPosition(ResumePosition resumePosition) throws IOException;

  /**
   * Returns the position, with its fingerprint, from which a split is read if an operator gives
   * {@code offset} as its next offset. By default, {@link #verifyPosition} decides whether the
   * split has that offset.
   *
   * @param discovered the split as {@link SplitEnumerator#discoverSplits} returns it now
   * @throws SplitUnavailableException if reading cannot start there. The message states the cause,
   *     such as the valid range, and need not name the split
   */
  default ResumePosition resolveOffset(SplitPosition discovered, long offset) throws IOException {
    ResumePosition position = ResumePosition.of(discovered.withOffset(offset));
    Optional<Repair> repair = verifyPosition(position);
    if (repair.isPresent()) {
      throw new SplitUnavailableException(repair.get().description());
    }
    return position;
  }

  /**
   * Returns the offset of the split's first record whose timestamp is at least {@code time}, or its
   * end offset if there is none. Returns empty if the source's records have no timestamps.
   *
   * @param discovered the split as {@link SplitEnumerator#discoverSplits} returns it now
   */
  default OptionalLong findOffsetAt(SplitPosition discovered, Instant time) throws IOException {
    return OptionalLong.empty();
  }

  /**
   * Returns whether records from {@code start} on can be removed, now or later, although the
   * split's first offset precedes them. A restore then does not rely on reading them again.
   */
  default boolean mayBeCompacted(ResumePosition start) throws IOException {
    return false;
  }

  /**
   * Returns those {@code offsets} whose records compaction has removed from the split of {@code
   * start}. A restore keeps their held and rejected records. Both arrays are sorted, and can repeat
   * an offset.
   */
  default long[] findCompactedOffsets(ResumePosition start, long[] offsets) throws IOException {
    return new long[0];
  }

  @Override
  default void close() throws IOException {}
}
