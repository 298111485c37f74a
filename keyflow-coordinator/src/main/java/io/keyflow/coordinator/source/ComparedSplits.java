package io.keyflow.coordinator.source;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import io.keyflow.api.connector.ResumePosition;
import io.keyflow.api.connector.Source;
import io.keyflow.api.connector.SplitComparison;
import io.keyflow.api.connector.SplitEnumerator;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.metadata.SplitChanges;
import io.keyflow.protocol.metadata.SplitMove;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.JsonNodeFactory;

/**
 * The splits of one source, and which stored position each continues according to {@link
 * SplitEnumerator#compareSplits} (R3). Immutable once it is returned.
 */
public final class ComparedSplits {
  /** These keep the names and the first lines of deleted splits known. */
  private static final int KEPT_ENDED_POSITION_COUNT = 1000;

  private final String sourceName;
  private final List<SplitPosition> discovered;

  /** Null if the connector does not compare records. */
  private final @Nullable SplitComparison comparison;

  private final List<SplitPosition> positions;
  private final Map<String, SplitId> positionsBySplit = new HashMap<>();
  private final Set<SplitId> endedIds = new LinkedHashSet<>();
  private final Set<SplitId> missingIds = new LinkedHashSet<>();
  private final Set<String> identities;

  private ComparedSplits(
      String sourceName,
      List<SplitPosition> discovered,
      List<SplitPosition> positions,
      @Nullable SplitComparison comparison) {
    this.sourceName = sourceName;
    this.discovered = discovered;
    this.positions = positions;
    this.comparison = comparison;
    this.identities = positions.stream().map(SplitPosition::getIdentity).collect(toSet());
    for (int index = 0; comparison != null && index < positions.size(); index++) {
      SplitId id = positions.get(index).getId();
      String target = comparison.splitIdsByPosition().get(index);
      boolean isOwn = id.getSource().equals(sourceName);
      if (target == null && !isOwn && comparison.changesBySplit().containsKey(id.getSplit())) {
        target = id.getSplit(); // A renamed source takes over the position of its changed split.
      }
      if (target != null) {
        positionsBySplit.put(target, id);
      } else if (isOwn) {
        (comparison.endedPositions().contains(index) ? endedIds : missingIds).add(id);
      }
    }
  }

  /** Lists the splits of one of the job's {@code sources}, and compares them. Blocks. */
  public static ComparedSplits listSplits(
      Map<String, Source> sources, String sourceName, List<SplitPosition> stored)
      throws IOException {
    try (var enumerator = requireNonNull(sources.get(sourceName)).createEnumerator()) {
      return listSplits(sources, sourceName, stored, enumerator);
    }
  }

  /** Like {@link #listSplits(Map, String, List)}, with an open enumerator of that source. */
  public static ComparedSplits listSplits(
      Map<String, Source> sources,
      String sourceName,
      List<SplitPosition> stored,
      SplitEnumerator enumerator)
      throws IOException {
    List<SplitPosition> discovered = SourceEnumerator.discoverSplits(sourceName, enumerator);
    return compareSplits(sources, sourceName, stored, discovered, enumerator);
  }

  /**
   * Compares the latest listing of {@code enumerator} with the {@code stored} positions of its
   * source and of removed ones. If none continues, the bindings of two sources may have been
   * swapped, so it tries the remaining positions. Blocks.
   */
  static ComparedSplits compareSplits(
      Map<String, Source> sources,
      String sourceName,
      List<SplitPosition> stored,
      List<SplitPosition> discovered,
      SplitEnumerator enumerator)
      throws IOException {
    Set<String> identities = discovered.stream().map(SplitPosition::getIdentity).collect(toSet());
    List<SplitPosition> own = new ArrayList<>();
    List<SplitPosition> foreign = new ArrayList<>();
    for (SplitPosition position : stored) {
      String owner = position.getId().getSource();
      if (owner.equals(sourceName)) {
        own.add(position);
      } else if (identities.contains(position.getIdentity())) {
        (sources.containsKey(owner) ? foreign : own).add(position);
      }
    }
    ComparedSplits result = comparePositions(sourceName, discovered, own, enumerator);
    if (result.positionsBySplit.isEmpty() && !foreign.isEmpty()) {
      ComparedSplits swapped = comparePositions(sourceName, discovered, foreign, enumerator);
      return swapped.positionsBySplit.isEmpty() ? result : swapped;
    }
    return result;
  }

  private static ComparedSplits comparePositions(
      String sourceName,
      List<SplitPosition> discovered,
      List<SplitPosition> positions,
      SplitEnumerator enumerator)
      throws IOException {
    List<ResumePosition> converted =
        positions.stream()
            .map(
                position ->
                    new ResumePosition(
                        SourceEnumerator.toConnectorPosition(position),
                        position.getFingerprint(),
                        position.getCatchUpFingerprint()))
            .toList();
    return new ComparedSplits(
        sourceName, discovered, positions, enumerator.compareSplits(converted).orElse(null));
  }

  /** Replaces the listing by one with other start offsets. */
  ComparedSplits withStartOffsets(List<SplitPosition> splits) {
    return new ComparedSplits(sourceName, splits, positions, comparison);
  }

  public List<SplitPosition> getDiscoveredSplits() {
    return discovered;
  }

  /** Returns the splits that continue a position, and the new ones that may be read. */
  public List<SplitPosition> listReadableSplits() {
    return selectSplits(name -> !isStopped() && isNew(name));
  }

  /** Like {@link #listReadableSplits}, as if an operator had resolved each change and loss. */
  public List<SplitPosition> listRestorableSplits() {
    return selectSplits(this::isNew);
  }

  /** Returns the positions whose splits were read to their end and then deleted. */
  Set<SplitId> getEndedIds() {
    return endedIds;
  }

  /** Returns the positions that neither continue nor have ended. */
  Set<SplitId> getMissingIds() {
    return missingIds;
  }

  /**
   * Returns what a running job applies of {@code matched}, and the removal of old positions. A
   * position keeps its name while a changed split has that name. Its reader then reports the
   * change, and the job's lag grows.
   */
  public SplitChanges selectChanges(SplitChanges matched) {
    List<SplitMove> moves =
        matched.getMovesList().stream().filter(move -> !isChanged(move.getFrom())).toList();
    return matched.toBuilder()
        .clearMoves()
        .addAllMoves(moves)
        .addAllRemoved(moves.isEmpty() ? listExcessEndedIds() : List.of())
        .build();
  }

  /** Returns whether the split of that name is not read until an operator gives its position. */
  private boolean isChanged(SplitId split) {
    return comparison != null && comparison.changesBySplit().containsKey(split.getSplit());
  }

  /** Describes each changed split, with the command that continues it. */
  public List<String> describeChanges() {
    return comparison == null
        ? List.of()
        : comparison.changesBySplit().entrySet().stream()
            .map(
                cause ->
                    "Source %s reads neither split %s nor new splits, because %s %s"
                        .formatted(
                            sourceName,
                            cause.getKey(),
                            cause.getValue(),
                            describeCommand(cause.getKey())))
            .toList();
  }

  /** Describes each split that may or may not be new input. */
  public List<String> describeWaitingSplits() {
    return comparison == null
        ? List.of()
        : comparison.waitCausesBySplit().entrySet().stream()
            .map(
                cause ->
                    "Split %s of source %s is not read, because %s%s"
                        .formatted(
                            cause.getKey(),
                            sourceName,
                            cause.getValue(),
                            positionsBySplit.containsKey(cause.getKey())
                                ? ""
                                : " " + describeCommand(cause.getKey())))
            .toList();
  }

  /** Names a new split that waits only for a missing one, whose reader reports the cause. */
  public Optional<String> describeMissingSplit() {
    return missingIds.stream()
        .filter(id -> isStopped() && !isChanged(id))
        .findFirst()
        .flatMap(
            missing ->
                discovered.stream()
                    .map(split -> split.getId().getSplit())
                    .filter(name -> !positionsBySplit.containsKey(name) && isNew(name))
                    .findFirst()
                    .map(
                        name ->
                            "New splits of source %s, such as %s, are not read while split %s is missing and not known to have been read to its end."
                                .formatted(sourceName, name, missing.getSplit())));
  }

  /** Returns the position that a {@linkplain #hasCompared compared} split continues. */
  Optional<SplitId> findContinuedPosition(SplitId split) {
    return Optional.ofNullable(positionsBySplit.get(split.getSplit()));
  }

  boolean hasCompared(SplitId split) {
    return comparison != null && split.getSource().equals(sourceName);
  }

  /** Returns whether a new split may be a known one that was renamed during the comparison. */
  boolean resemblesKnownSplit(SplitPosition split) {
    return comparison != null && identities.contains(split.getIdentity());
  }

  /** Returns a position that another split continues, although {@code split} has its records. */
  Optional<SplitPosition> findPrefixPosition(SplitId split) {
    return Optional.ofNullable(comparison)
        .filter(_ -> hasCompared(split))
        .map(found -> found.prefixPositionsBySplit().get(split.getSplit()))
        .map(positions::get);
  }

  /** Returns whether this result is obsolete once positions were moved or added. */
  boolean dependsOnPositions() {
    return comparison != null;
  }

  private List<SplitPosition> selectSplits(Predicate<String> isAdmitted) {
    return discovered.stream()
        .filter(
            split ->
                positionsBySplit.containsKey(split.getId().getSplit())
                    || isAdmitted.test(split.getId().getSplit()))
        .toList();
  }

  /**
   * Returns the oldest ended positions if there are too many. Removing them restarts the job, so it
   * is done for many at once.
   */
  private List<SplitId> listExcessEndedIds() {
    List<SplitId> removable =
        positions.stream()
            .filter(
                position ->
                    endedIds.contains(position.getId()) && position.getHeldRecordsCount() == 0)
            .map(SplitPosition::getId)
            .toList();
    return removable.size() <= 2 * KEPT_ENDED_POSITION_COUNT
        ? List.of()
        : removable.subList(0, removable.size() - KEPT_ENDED_POSITION_COUNT);
  }

  private boolean isStopped() {
    return comparison != null && comparison.isStopped();
  }

  private boolean isNew(String name) {
    return comparison == null
        || !(comparison.waitCausesBySplit().containsKey(name)
            || comparison.changesBySplit().containsKey(name));
  }

  private String describeCommand(String splitName) {
    return "To read it, run `keyflow restore --positions FILE` with the line %s in FILE. Offset 0 reads all of it; to omit records that were read already, give the offset of the first unread one."
        .formatted(
            JsonNodeFactory.instance
                .objectNode()
                .put("source", sourceName)
                .put("partition", splitName)
                .put("offset", 0));
  }
}
