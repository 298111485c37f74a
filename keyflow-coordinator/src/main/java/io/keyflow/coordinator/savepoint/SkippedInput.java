package io.keyflow.coordinator.savepoint;

import io.keyflow.api.connector.Source;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.rejected.ReplayRecord;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tells which input a restored state lacks and the job does not read again. Immutable. */
final class SkippedInput {
  /** Finds a record's split by its name, also under another source after a rename. */
  private record Positions(
      Map<String, List<SplitPosition>> bySplitName, Map<String, List<SplitPosition>> byIdentity) {
    Positions(List<SplitPosition> positions) {
      this(
          positions.stream()
              .collect(Collectors.groupingBy(position -> position.getId().getSplit())),
          positions.stream().collect(Collectors.groupingBy(SplitPosition::getIdentity)));
    }

    Optional<SplitPosition> findPosition(ReplayRecord record) {
      return selectPosition(record, bySplitName.getOrDefault(record.getPartition(), List.of()));
    }

    static Optional<SplitPosition> selectPosition(
        ReplayRecord record, List<SplitPosition> candidates) {
      return candidates.stream()
          .filter(position -> position.getId().getSource().equals(record.getSource()))
          .findFirst()
          .or(() -> candidates.stream().findFirst());
    }
  }

  private final Map<String, Source> sources;
  private final Positions previous;
  private final Positions reflected;
  private final Positions starts;
  private final Set<String> readIdentities;
  private final boolean isAnySkipped;
  private final long lastDropCheckpointId;

  /**
   * Compares three sets of positions.
   *
   * @param previous those before the restore
   * @param reflected those up to which the restored state accounts for every record
   * @param starts those at which reading continues. The first of a split counts
   * @param lastDropCheckpointId after it, a split can have lost its position only by a rename
   */
  SkippedInput(
      Map<String, Source> sources,
      InputPosition previous,
      InputPosition reflected,
      List<SplitPosition> starts,
      boolean isAnySkipped,
      long lastDropCheckpointId) {
    this.sources = sources;
    this.lastDropCheckpointId = lastDropCheckpointId;
    this.previous = new Positions(previous.getSplitsList());
    this.reflected = new Positions(reflected.getSplitsList());
    this.starts = new Positions(starts);
    this.readIdentities =
        starts.stream().map(SplitPosition::getIdentity).collect(Collectors.toSet());
    this.isAnySkipped = isAnySkipped;
  }

  /** Output has no origin, so any skipped input can have produced it. */
  boolean includesOrigin(ReplayRecord record) {
    if (record.getPartition().isEmpty()) {
      return isAnySkipped && !record.getSink().isEmpty();
    }
    if (isAnySkipped && hasUniqueIdentity(record)) {
      return record.getOffset() >= findOffsetByIdentity(reflected, record).orElse(0L)
          && record.getOffset() < findOffsetByIdentity(starts, record).orElse(Long.MAX_VALUE);
    }
    return includesOriginByName(record);
  }

  /** Release 0.2.0 stored no identity, and files with the same first line share one. */
  private boolean hasUniqueIdentity(ReplayRecord record) {
    return !record.getSplitIdentity().isEmpty()
        && Stream.of(previous, reflected, starts)
            .map(positions -> listByIdentity(positions, record))
            .allMatch(
                splits ->
                    splits.stream().map(split -> split.getId().getSplit()).distinct().count() <= 1);
  }

  private Optional<Long> findOffsetByIdentity(Positions positions, ReplayRecord record) {
    return Positions.selectPosition(record, listByIdentity(positions, record))
        .map(SplitPosition::getNextOffset);
  }

  private List<SplitPosition> listByIdentity(Positions positions, ReplayRecord record) {
    return positions.byIdentity().getOrDefault(record.getSplitIdentity(), List.of()).stream()
        .filter(position -> hasSameData(position, record))
        .toList();
  }

  /** The partitions of a topic share an identity, and a file keeps its identity when renamed. */
  private boolean hasSameData(SplitPosition position, ReplayRecord record) {
    String splitName = position.getId().getSplit();
    if (splitName.equals(record.getPartition())) {
      return true;
    }
    return Stream.of(position.getId().getSource(), record.getSource())
        .flatMap(name -> Stream.ofNullable(sources.get(name)))
        .anyMatch(
            source -> {
              Optional<String> data = source.identifyData(splitName, position.getIdentity());
              return data.isPresent()
                  && data.equals(
                      source.identifyData(record.getPartition(), position.getIdentity()));
            });
  }

  private boolean includesOriginByName(ReplayRecord record) {
    Optional<SplitPosition> restored = reflected.findPosition(record);
    if (restored.isPresent() && record.getOffset() < restored.get().getNextOffset()) {
      return false;
    }
    Optional<String> identity =
        previous.findPosition(record).or(() -> restored).map(SplitPosition::getIdentity);
    Optional<SplitPosition> start =
        starts
            .findPosition(record)
            .filter(
                position -> identity.orElse(position.getIdentity()).equals(position.getIdentity()));
    if (start.isEmpty() && identity.isEmpty()) {
      return record.getCheckpointId() < lastDropCheckpointId;
    }
    // Without a start, the data is either gone or read under another name.
    return start.isPresent()
        ? record.getOffset() < start.get().getNextOffset()
        : identity.filter(readIdentities::contains).isEmpty();
  }
}
