package io.keyflow.api.connector;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Discovers the splits of a source. Calls never overlap, but may come from different threads. */
public interface SplitEnumerator extends Closeable {
  /**
   * Returns every existing split with the concrete offset at which a job that does not know it yet
   * starts to read. The caller ignores the offsets of splits that it knows.
   */
  List<SplitPosition> discoverSplits() throws IOException;

  /**
   * Returns the {@link ResumePosition#fingerprint} with which a split of the latest {@link
   * #discoverSplits} starts. It can tell the reader that the split's start offset was unknown.
   */
  default String getStartFingerprint(SplitPosition discovered) {
    return "";
  }

  /**
   * Compares the splits of the latest {@link #discoverSplits} with stored positions by their
   * records. A source needs this if a split can be renamed, copied or replaced, so that {@link
   * Source#identifyData} alone cannot tell which split continues a position. Each discovery calls
   * it, so it should read little. By default, it returns empty.
   */
  default Optional<SplitComparison> compareSplits(List<ResumePosition> positions)
      throws IOException {
    return Optional.empty();
  }

  /**
   * Returns whether {@code split} has only the first records of {@code other}, as a copy does. It
   * then holds back neither event time nor expiry while it is unassigned. May be called several
   * times a second.
   */
  default boolean isPrefixOf(SplitPosition split, SplitPosition other) throws IOException {
    return false;
  }

  /**
   * Returns a key that is equal in all discoveries of one split, also after a rename. Event time
   * and expiry wait for an unassigned split from the last discovery that lacked its key.
   */
  default Object getSplitKey(SplitPosition discovered) {
    return discovered.splitId();
  }

  /**
   * Describes the input that the latest {@link #discoverSplits} has omitted because it cannot be
   * read yet. Status shows the descriptions.
   */
  default List<String> describeOmittedSplits() {
    return List.of();
  }

  /**
   * Returns whether the latest {@link #discoverSplits} has found a split that cannot be read at
   * present, such as a partition without a leader. The leader then waits longer for paused workers,
   * because it could not replay their input.
   */
  default boolean hasUnavailableSplit() {
    return false;
  }

  /**
   * Returns the offset of the first record that a discovered split ever had. A split that is added
   * to a source that the job already reads starts there, so that the reader reports records that
   * were deleted before the discovery.
   */
  default long getFirstOffset(SplitPosition discovered) {
    return discovered.offset();
  }

  /**
   * Returns, by split ID, the next offsets that a consumer group has committed, for {@link
   * StartingOffsets#committed}. Returns empty if the source has no consumer groups.
   */
  default Optional<Map<String, Long>> fetchCommittedOffsets(String groupId) throws IOException {
    return Optional.empty();
  }

  /**
   * Reports a completed checkpoint's positions to external lag monitors. Recovery never reads them.
   */
  default void commitPositions(List<SplitPosition> positions) throws IOException {}

  /** Like {@link #commitPositions(List)}, for a connector that keeps clusters' positions apart. */
  default void commitPositions(String clusterId, List<SplitPosition> positions) throws IOException {
    commitPositions(positions);
  }

  @Override
  default void close() throws IOException {}
}
