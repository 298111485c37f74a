package io.keyflow.worker.table;

import io.keyflow.api.connector.ResumePosition;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/**
 * Bounds of the records that the published copy of a table reflects. A split's start offset, before
 * which retention has removed the rows, is the position of a further split with a marked identity.
 *
 * <p>Thread ownership: the table's thread writes, and any thread reads.
 */
final class TableOffsets {
  private record Split(String id, String identity) {
    Split(ResumePosition resume) {
      this(resume.position().splitId(), resume.position().identity());
    }
  }

  /** A worker of release 0.3.0 lacks such a split, so it refreshes its copy, which suffices. */
  private static final String START_OFFSET_MARK = "\0start";

  private volatile Map<Split, Long> lowerBounds = Map.of();
  private volatile Map<Split, Long> upperBounds = new ConcurrentHashMap<>();

  private final AtomicLong changeCount = new AtomicLong();

  /** Returns the position that stands for the start offset of {@code split}. */
  static ResumePosition markStartOffset(ResumePosition split, long startOffset) {
    var position = split.position();
    return ResumePosition.of(
        new io.keyflow.api.connector.SplitPosition(
            position.splitId(), position.identity() + START_OFFSET_MARK, startOffset));
  }

  static boolean isStartOffset(SplitPosition position) {
    return position.getIdentity().endsWith(START_OFFSET_MARK);
  }

  /** Returns a number that rises after the upper bounds change, before the rows do. */
  long getChangeCount() {
    return changeCount.get();
  }

  /** Call it before a new copy becomes visible. */
  void resetBounds(List<ResumePosition> positions) {
    lowerBounds = Map.of();
    upperBounds = new ConcurrentHashMap<>(indexOffsets(positions));
    changeCount.incrementAndGet();
  }

  /** Call it before the record becomes visible. */
  void raiseUpperBound(ResumePosition split, long recordOffset) {
    upperBounds.merge(new Split(split), recordOffset + 1, Math::max);
    changeCount.incrementAndGet();
  }

  /** Call it with the result of {@link #markStartOffset}, before the rows are removed. */
  void raiseStartOffset(ResumePosition start) {
    if (start.position().offset() > upperBounds.getOrDefault(new Split(start), 0L)) {
      raiseUpperBound(start, start.position().offset() - 1);
    }
  }

  /** Call it once all records before {@code positions} are visible. */
  void setLowerBounds(List<ResumePosition> positions) {
    lowerBounds = indexOffsets(positions);
  }

  List<SplitPosition> listUpperBounds(String tableName) {
    return upperBounds.entrySet().stream()
        .map(
            bound ->
                SplitPosition.newBuilder()
                    .setId(SplitId.newBuilder().setSource(tableName).setSplit(bound.getKey().id()))
                    .setIdentity(bound.getKey().identity())
                    .setNextOffset(bound.getValue())
                    .build())
        .toList();
  }

  /** Returns the offset up to which the copy has that split, or -1 if it lacks the split. */
  long getLowerBound(SplitPosition split) {
    return lowerBounds.getOrDefault(new Split(split.getId().getSplit(), split.getIdentity()), -1L);
  }

  private static Map<Split, Long> indexOffsets(List<ResumePosition> positions) {
    return positions.stream()
        .collect(Collectors.toMap(Split::new, resume -> resume.position().offset()));
  }
}
