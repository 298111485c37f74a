package io.keyflow.coordinator.restore;

import io.keyflow.api.connector.Source;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.rejected.ResubmittedRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tells which input a restored state lacks and the job does not read again. Immutable. */
public final class SkippedInput {
  /** Finds a record's split by its name, also under another source after a rename. */
  private record Positions(
      Map<String, List<SplitPosition>> bySplitName, Map<String, List<SplitPosition>> byIdentity) {
    Positions(List<SplitPosition> positions) {
      this(
          positions.stream()
              .collect(Collectors.groupingBy(position -> position.getId().getSplit())),
          positions.stream().collect(Collectors.groupingBy(SplitPosition::getIdentity)));
    }

    Optional<SplitPosition> findPosition(ResubmittedRecord record) {
      return selectPosition(record, bySplitName.getOrDefault(record.getPartition(), List.of()));
    }

    static Optional<SplitPosition> selectPosition(
        ResubmittedRecord record, List<SplitPosition> candidates) {
      return candidates.stream()
          .filter(position -> position.getId().getSource().equals(record.getSource()))
          .findFirst()
          .or(() -> candidates.stream().findFirst());
    }
  }

  /** Splits that can take each other's names: those of one source, or those with one identity. */
  private record SplitGroup(String source, String identity) {}

  /**
   * Encloses the offsets of some splits that are skipped, and those that are not. Ends are
   * exclusive.
   */
  private record OffsetBounds(long skippedStart, long skippedEnd, long unskippedEnd) {
    OffsetBounds mergeWith(OffsetBounds other) {
      return new OffsetBounds(
          Math.min(skippedStart, other.skippedStart),
          Math.max(skippedEnd, other.skippedEnd),
          Math.max(unskippedEnd, other.unskippedEnd));
    }
  }

  private final Map<SplitGroup, OffsetBounds> boundsByGroup = new HashMap<>();
  private final boolean isAllSkipped;
  private final Map<String, Source> sources;
  private final Positions previous;
  private final Positions reflected;
  private final Positions starts;
  private final Set<String> readIdentities;
  private final boolean isAnySkipped;
  private final long lastDropCheckpointId;
  private final boolean wasAnySplitDropped;
  private final DroppedSplits earlierDrops;
  private final boolean mayRepeatOrigins;
  private final CompactedInput compacted;

  /**
   * Compares three sets of positions.
   *
   * @param previous those before the restore
   * @param reflected those up to which the restored state accounts for every record
   * @param starts those at which reading continues. The first of a split counts
   * @param lastDropCheckpointId after it, a split can have lost its position only by a rename. 0 if
   *     the restored state follows it, and {@code Long.MAX_VALUE} if it is unknown
   * @param earlierDrops those of earlier restores, before or after the restored state
   * @param mayRepeatOrigins whether the splits can have records at other offsets than before, as a
   *     mirror does. An offset then does not tell whether a record is read again
   */
  SkippedInput(
      Map<String, Source> sources,
      InputPosition previous,
      InputPosition reflected,
      List<SplitPosition> starts,
      boolean isAnySkipped,
      long lastDropCheckpointId,
      DroppedSplits earlierDrops,
      boolean mayRepeatOrigins,
      CompactedInput compacted) {
    this.compacted = compacted;
    this.earlierDrops = earlierDrops;
    this.mayRepeatOrigins = mayRepeatOrigins;
    this.wasAnySplitDropped = earlierDrops.lastCheckpointId() > 0;
    this.sources = sources;
    this.lastDropCheckpointId = lastDropCheckpointId;
    this.previous = new Positions(previous.getSplitsList());
    this.reflected = new Positions(reflected.getSplitsList());
    this.starts = new Positions(starts);
    this.readIdentities =
        starts.stream().map(SplitPosition::getIdentity).collect(Collectors.toSet());
    this.isAnySkipped = isAnySkipped;
    boolean isAnyUnskipped = false;
    for (SplitPosition split : previous.getSplitsList()) {
      OffsetBounds bounds = computeBounds(split);
      isAnyUnskipped |= bounds.unskippedEnd() > 0;
      if (canBeRenamed(split.getId().getSource(), split.getId().getSplit(), split.getIdentity())) {
        boundsByGroup.merge(
            new SplitGroup(split.getId().getSource(), ""), bounds, OffsetBounds::mergeWith);
        boundsByGroup.merge(
            new SplitGroup("", split.getIdentity()), bounds, OffsetBounds::mergeWith);
      }
    }
    this.isAllSkipped = !isAnyUnskipped;
  }

  /** Returns whether this restore or an earlier one has skipped input that the state may lack. */
  public boolean mayLackInput() {
    return isAnySkipped || mayLackDroppedSplit() || compacted.mayLackInput();
  }

  /** Empty state also lacks the splits that release 0.2.0 has dropped, which nothing reports. */
  public boolean isEmpty() {
    return !mayLackInput() && hasReflectedPositions();
  }

  public boolean hasReflectedPositions() {
    return !reflected.bySplitName().isEmpty();
  }

  /**
   * Returns whether neither the replaced state nor the restored one is known to have the record's
   * split.
   */
  public boolean isSplitDropped(ResubmittedRecord record) {

    return !record.getPartition().isEmpty()
        && Stream.of(previous, reflected)
            .allMatch(
                positions ->
                    record.getSplitIdentity().isEmpty()
                        ? positions.findPosition(record).isEmpty()
                        : listByIdentity(positions, record).isEmpty());
  }

  /** Returns whether the name of the record's split has always meant the same data. */
  public boolean hasStableSplitName(ResubmittedRecord record) {
    return !wasAnySplitDropped && !canBeRenamed(record);
  }

  /** Returns whether the record's split keeps its position under a new name, as a file does. */
  public boolean canBeRenamed(ResubmittedRecord record) {
    return canBeRenamed(record.getSource(), record.getPartition(), record.getSplitIdentity());
  }

  /** Returns whether a held event can derive from an earlier split with the name of its origin. */
  public boolean mayPrecedeSplit(ResubmittedRecord event) {
    return previous
        .findPosition(event)
        .filter(position -> event.getOffset() < position.getNextOffset())
        .isEmpty();
  }

  /** Returns whether compaction keeps the job from reading the origin of {@code record} again. */
  public boolean isOriginCompacted(ResubmittedRecord record) {
    return matchesUnreadOrigin(
        record, start -> compacted.containsOffset(start.getId(), record.getOffset()));
  }

  /** Returns whether compaction can remove the origin of {@code record} before the job reads it. */
  private boolean mayCompactOrigin(ResubmittedRecord record) {
    return matchesUnreadOrigin(
        record,
        start ->
            record.getOffset() >= start.getNextOffset()
                && compacted.mayRemoveOffset(start.getId(), record.getOffset()));
  }

  /**
   * Returns whether the restored state precedes {@code record}, and its split's start meets {@code
   * condition}.
   */
  private boolean matchesUnreadOrigin(
      ResubmittedRecord record, Predicate<SplitPosition> condition) {
    if (!compacted.mayLackInput()) {
      return false;
    }
    Predicate<SplitPosition> mayBeOwnSplit =
        position ->
            record.getSplitIdentity().isEmpty()
                || position.getIdentity().isEmpty()
                || position.getIdentity().equals(record.getSplitIdentity());
    return starts.findPosition(record).filter(mayBeOwnSplit).filter(condition).isPresent()
        && reflected
            .findPosition(record)
            .filter(mayBeOwnSplit)
            .filter(position -> record.getOffset() < position.getNextOffset())
            .isEmpty();
  }

  /** Returns whether {@code record} is lost, or can be, unless the restore keeps it. */
  public boolean mayIncludeOrigin(ResubmittedRecord record) {
    return includesOrigin(record) || isOriginAmbiguous(record);
  }

  /** Returns whether {@code record} can derive from skipped input as well as from other input. */
  public boolean isOriginAmbiguous(ResubmittedRecord record) {
    if ((mayRepeatOrigins || earlierDrops.mayReadCopy(record.getSplitIdentity()))
        && includesOrigin(record)) {
      return true;
    }
    if (record.getPartition().isEmpty()) {
      return includesOrigin(record)
          && (record.getStage().isEmpty() ? !isAnySkipped : !isAllSkipped);
    }
    if (mayCompactOrigin(record)) {
      return true;
    }
    // Directly after an empty restore, no position shows what was read of the present split.
    if (mayLackDroppedSplit()
        && mayBeOfDroppedSplit(record)
        && (!includesOrigin(record)
            || (previous.findPosition(record).isEmpty()
                && starts.findPosition(record).isPresent()))) {
      return true;
    }
    if (hasUniqueIdentity(record)) {
      return false;
    }
    if (previous.findPosition(record).isEmpty()
        && starts.findPosition(record).isPresent()
        && reflected
            .findPosition(record)
            .filter(position -> !readIdentities.contains(position.getIdentity()))
            .isPresent()) {
      return includesOrigin(record); // Either the recreated split or its predecessor has it.
    }
    OffsetBounds bounds =
        boundsByGroup.get(
            record.getSplitIdentity().isEmpty()
                ? new SplitGroup(normalizeOrigin(record).getSource(), "")
                : new SplitGroup("", record.getSplitIdentity()));
    if (bounds == null) {
      return false;
    }
    long offset = record.getOffset();
    return includesOrigin(record)
        ? offset < bounds.unskippedEnd()
        : isAnySkipped && offset >= bounds.skippedStart() && offset < bounds.skippedEnd();
  }

  /**
   * Returns whether a resubmission of {@code record} can have failed without an origin, because the
   * job no longer had its split.
   */
  public boolean mayLoseOrigin(ResubmittedRecord record) {
    return !sources.containsKey(record.getSource())
        || previous
            .findPosition(record)
            .filter(
                position ->
                    hasStableSplitName(record)
                        || position.getIdentity().equals(record.getSplitIdentity()))
            .isEmpty();
  }

  /**
   * Gives {@code record} the latest names of its source and split, if only one split can be its.
   */
  public ResubmittedRecord normalizeOrigin(ResubmittedRecord record) {
    List<SplitPosition> candidates =
        hasUniqueIdentity(record)
            ? listByIdentity(previous, record)
            : previous.bySplitName().getOrDefault(record.getPartition(), List.of());
    if (candidates.size() != 1) {
      return record;
    }
    SplitId split = candidates.getFirst().getId();
    if (!split.getSource().equals(record.getSource()) && sources.containsKey(record.getSource())) {
      return record;
    }
    return record.toBuilder().setSource(split.getSource()).setPartition(split.getSplit()).build();
  }

  /**
   * Output and the events of timers have no origin, so any skipped input can have produced them.
   */
  boolean includesOrigin(ResubmittedRecord record) {
    if (record.getPartition().isEmpty()) {
      return mayLackInput() && !(record.getSink().isEmpty() && record.getStage().isEmpty());
    }
    if (isOriginCompacted(record)) {
      return true;
    }
    if (hasUniqueIdentity(record)
        && (!isEmpty() || readIdentities.contains(record.getSplitIdentity()))) {
      return record.getOffset() >= findOffsetByIdentity(reflected, record).orElse(0L)
          && record.getOffset() < findOffsetByIdentity(starts, record).orElse(Long.MAX_VALUE);
    }
    return includesOriginByName(record);
  }

  /** Divides the offsets of {@code split} that the replaced state has read. */
  private OffsetBounds computeBounds(SplitPosition split) {
    ResubmittedRecord origin =
        ResubmittedRecord.newBuilder()
            .setSource(split.getId().getSource())
            .setPartition(split.getId().getSplit())
            .setSplitIdentity(split.getIdentity())
            .build();
    long readEnd = split.getNextOffset();
    long skippedStart = findOffset(reflected, origin).orElse(0L);
    long skippedEnd = Math.min(readEnd, findOffset(starts, origin).orElse(readEnd));
    return skippedStart >= skippedEnd
        ? new OffsetBounds(Long.MAX_VALUE, 0, readEnd)
        : new OffsetBounds(skippedStart, skippedEnd, skippedEnd < readEnd ? readEnd : skippedStart);
  }

  private Optional<Long> findOffset(Positions positions, ResubmittedRecord origin) {
    return positions
        .findPosition(origin)
        .filter(position -> position.getIdentity().equals(origin.getSplitIdentity()))
        .map(SplitPosition::getNextOffset)
        .or(
            () ->
                hasUniqueIdentity(origin)
                    ? findOffsetByIdentity(positions, origin)
                    : Optional.empty());
  }

  private boolean mayLackDroppedSplit() {
    return lastDropCheckpointId > 0 && lastDropCheckpointId < Long.MAX_VALUE;
  }

  /**
   * Returns whether a split that an earlier restore has dropped can be mistaken for one with a
   * position. Release 0.2.0 stored no identity, a stage does not know that of a held or resubmitted
   * event, and files with the same first line share one.
   */
  public boolean mayBeOfDroppedSplit(ResubmittedRecord record) {
    String identity = record.getSplitIdentity();
    if (identity.isEmpty()) {
      return wasAnySplitDropped && !record.getPartition().isEmpty();
    }
    if (earlierDrops.identities().contains(DroppedSplits.identifyLostEnd(identity))) {
      return true;
    }
    return earlierDrops.identities().contains(identity)
        && canBeRenamed(record)
        && (readIdentities.contains(identity)
            || previous.byIdentity().containsKey(identity)
            || listByIdentity(reflected, record).stream()
                .anyMatch(position -> !position.getId().getSplit().equals(record.getPartition())));
  }

  /** If the job lacks {@code sourceName}, any of its sources can be the successor. */
  private boolean canBeRenamed(String sourceName, String splitName, String identity) {
    Source own = sources.get(sourceName);
    return (own == null ? sources.values().stream() : Stream.of(own))
        .anyMatch(source -> source.identifyData(splitName, identity).equals(Optional.of(identity)));
  }

  /** Release 0.2.0 stored no identity, and files with the same first line share one. */
  private boolean hasUniqueIdentity(ResubmittedRecord record) {
    return !record.getSplitIdentity().isEmpty()
        && Stream.of(previous, reflected, starts)
            .map(positions -> listByIdentity(positions, record))
            .allMatch(
                splits ->
                    splits.stream().map(split -> split.getId().getSplit()).distinct().count() <= 1);
  }

  private Optional<Long> findOffsetByIdentity(Positions positions, ResubmittedRecord record) {
    return Positions.selectPosition(record, listByIdentity(positions, record))
        .map(SplitPosition::getNextOffset);
  }

  private List<SplitPosition> listByIdentity(Positions positions, ResubmittedRecord record) {
    return positions.byIdentity().getOrDefault(record.getSplitIdentity(), List.of()).stream()
        .filter(position -> hasSameData(position, record))
        .toList();
  }

  /** The partitions of a topic share an identity, and a file keeps its identity when renamed. */
  private boolean hasSameData(SplitPosition position, ResubmittedRecord record) {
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

  private boolean includesOriginByName(ResubmittedRecord record) {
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
      return isAnySkipped || record.getCheckpointId() < lastDropCheckpointId;
    }
    // Without a start, the data is either gone or read under another name.
    return start.isPresent()
        ? record.getOffset() < start.get().getNextOffset()
        : identity.filter(readIdentities::contains).isEmpty();
  }
}
