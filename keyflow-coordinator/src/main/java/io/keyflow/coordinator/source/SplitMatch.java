package io.keyflow.coordinator.source;

import io.keyflow.api.connector.Source;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.metadata.SplitChanges;
import io.keyflow.protocol.metadata.SplitMove;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Matches stored positions with the splits that sources have now, by their data and not by their
 * names (R3). A position whose data has another name moves there. One of a removed source stays, in
 * case its data returns. Immutable once constructed.
 */
public final class SplitMatch {
  private final Map<String, Source> sources;
  private final Map<SplitId, SplitPosition> stored;
  private final List<ComparedSplits> comparisons;

  /** Stored positions whose data is not under their own name, and that have not moved. */
  private final Map<SplitId, SplitPosition> orphans;

  private final Set<SplitId> endedIds = new HashSet<>();
  private final Set<String> continuedSources = new HashSet<>();

  /** By the present identity of a recreated topic, the one that its stored positions have. */
  private final Map<String, String> formerIdentities = new HashMap<>();

  private final List<SplitMove> moves = new ArrayList<>();
  private final List<SplitPosition> added = new ArrayList<>();
  private final List<String> conflicts = new ArrayList<>();
  private final Set<SplitId> conflictingIds = new HashSet<>();

  /**
   * Computes the match, without I/O.
   *
   * @param sources by name, the sources whose splits {@code discovered} lists
   */
  public SplitMatch(
      List<SplitPosition> storedPositions,
      Map<String, Source> sources,
      List<SplitPosition> discovered,
      List<ComparedSplits> comparisons) {
    this.sources = sources;
    this.comparisons = comparisons;
    this.stored =
        MetadataQueries.indexBySplit(
            InputPosition.newBuilder().addAllSplits(storedPositions).build());
    this.orphans = new LinkedHashMap<>(stored);
    comparisons.forEach(comparison -> endedIds.addAll(comparison.getEndedIds()));
    List<SplitPosition> unmatched = new ArrayList<>();
    for (SplitPosition split : discovered) {
      SplitPosition own = stored.get(split.getId());
      if (own != null && canContinue(own, split)) {
        orphans.remove(split.getId());
        continuedSources.add(split.getId().getSource());
        if (own.getNextOffset() > 0 && !own.getIdentity().equals(split.getIdentity())) {
          formerIdentities.put(split.getIdentity(), own.getIdentity());
        }
      } else {
        unmatched.add(split);
        for (ComparedSplits comparison : comparisons) {
          comparison
              .findPrefixPosition(split.getId())
              .filter(position -> mayHaveBeenRotated(position, split))
              .ifPresent(
                  position ->
                      addConflict(
                          split,
                          List.of(position),
                          "that position has no fingerprint. Give the split that was read its former name, and the other one a name that does not start with it"));
        }
      }
    }
    matchOrphans(unmatched);
    added.replaceAll(this::inheritIdentity);
  }

  /** Returns the moves, and the splits that start at their first offset. */
  public SplitChanges getChanges() {
    return SplitChanges.newBuilder().addAllMoves(moves).addAllAdded(added).build();
  }

  /**
   * Like {@link #getChanges()}, but a split that was added to continued data, such as a partition
   * of a known topic, starts at its entry of {@code firstOffsets}. Deleted records are then
   * noticed.
   */
  public SplitChanges getChanges(Map<SplitId, Long> firstOffsets) {
    Map<SplitId, SplitId> targets = new HashMap<>();
    moves.forEach(move -> targets.put(move.getFrom(), move.getTo()));
    Map<String, Set<String>> identitiesBySource = new HashMap<>();
    stored.forEach(
        (id, position) ->
            identitiesBySource
                .computeIfAbsent(targets.getOrDefault(id, id).getSource(), _ -> new HashSet<>())
                .add(position.getIdentity()));
    SplitChanges.Builder changes = getChanges().toBuilder();
    for (SplitPosition.Builder split : changes.getAddedBuilderList()) {
      if (identitiesBySource
              .getOrDefault(split.getId().getSource(), Set.of())
              .contains(split.getIdentity())
          && findComparison(split.getId()).isEmpty()) {
        split
            .clearFingerprint()
            .setNextOffset(firstOffsets.getOrDefault(split.getId(), split.getNextOffset()));
      }
    }
    return changes.build();
  }

  /** Describes each case in which input could be skipped or read twice. */
  public List<String> getConflicts() {
    return List.copyOf(conflicts);
  }

  /** Returns the positions that an operator gives up by accepting the conflicts. */
  public Set<SplitId> getConflictingIds() {
    return Set.copyOf(conflictingIds);
  }

  /** Returns, as of after the moves, the positions whose splits were read and then deleted. */
  public Set<SplitId> getEndedIds() {
    Set<SplitId> ids = new HashSet<>(endedIds);
    for (SplitMove move : moves) {
      if (endedIds.contains(move.getFrom())) {
        ids.remove(move.getFrom());
        ids.add(move.getTo());
      }
    }
    return ids;
  }

  /** Returns whether the source reads any data of its own stored positions. */
  boolean isContinued(String sourceName) {
    return continuedSources.contains(sourceName);
  }

  /** Describes the sources that have none of their stored splits, and so read other data now. */
  public List<String> describeReboundSources() {
    Map<String, String> descriptions = new LinkedHashMap<>();
    for (SplitPosition orphan : orphans.values()) {
      String sourceName = orphan.getId().getSource();
      if (sources.containsKey(sourceName)
          && !isContinued(sourceName)
          && !endedIds.contains(orphan.getId())
          && identifyData(orphan, orphan).isPresent()) {
        descriptions.putIfAbsent(
            sourceName,
            "source %s no longer has the data that it has read, such as %s"
                .formatted(sourceName, describePosition(orphan)));
      }
    }
    return List.copyOf(descriptions.values());
  }

  /**
   * A further partition of a recreated topic can have records that were read from the others. With
   * their identity, its reader waits like theirs.
   */
  private SplitPosition inheritIdentity(SplitPosition split) {
    String identity = formerIdentities.get(split.getIdentity());
    return identity != null && isContinued(split.getId().getSource())
        ? split.toBuilder().setIdentity(identity).build()
        : split;
  }

  private void matchOrphans(List<SplitPosition> unmatched) {
    Map<SplitPosition, List<SplitPosition>> candidatesBySplit = new LinkedHashMap<>();
    Map<String, Map<Optional<String>, List<SplitPosition>>> orphanIndexesBySource = new HashMap<>();
    Map<SplitId, Integer> claimCounts = new LinkedHashMap<>();
    for (SplitPosition split : unmatched) {
      var orphansByDataId =
          orphanIndexesBySource.computeIfAbsent(
              split.getId().getSource(),
              _ ->
                  orphans.values().stream()
                      .collect(Collectors.groupingBy(orphan -> identifyData(split, orphan))));
      List<SplitPosition> candidates = findCandidates(split, orphansByDataId);
      candidatesBySplit.put(split, candidates);
      candidates.forEach(candidate -> claimCounts.merge(candidate.getId(), 1, Integer::sum));
    }
    List<SplitPosition> newSplits = new ArrayList<>();
    candidatesBySplit.forEach(
        (split, candidates) -> {
          if (candidates.isEmpty()) {
            newSplits.add(split);
          } else if (identifyData(split, split).isEmpty()) {
            addConflict(split, candidates, "its connector does not implement Source.identifyData");
          } else if (candidates.size() > 1
              || claimCounts.getOrDefault(candidates.getFirst().getId(), 0) > 1) {
            addConflict(split, candidates, "the match is ambiguous");
          } else {
            orphans.remove(candidates.getFirst().getId());
            if (candidates.getFirst().getId().getSource().equals(split.getId().getSource())) {
              continuedSources.add(split.getId().getSource());
            }
            moves.add(
                SplitMove.newBuilder()
                    .setFrom(candidates.getFirst().getId())
                    .setTo(split.getId())
                    .build());
          }
        });
    List<SplitId> takenIds = new ArrayList<>(moves.stream().map(SplitMove::getTo).toList());
    for (SplitPosition split : newSplits) {
      // The reader of a replaced split reports it, so its position must stay unless it has ended.
      if (!orphans.containsKey(split.getId()) || endedIds.contains(split.getId())) {
        added.add(split);
        takenIds.add(split.getId());
      }
    }
    for (SplitId id : takenIds) {
      if (orphans.containsKey(id)) {
        moves.add(SplitMove.newBuilder().setFrom(id).setTo(createReplacedId(id)).build());
      }
    }
  }

  /** Without a fingerprint, only the name shows that {@code split} may be the one that was read. */
  private static boolean mayHaveBeenRotated(SplitPosition position, SplitPosition split) {
    return position.getFingerprint().isEmpty()
        && position.getNextOffset() > 0
        && split.getId().getSplit().startsWith(position.getId().getSplit());
  }

  /**
   * Returns an unused ID for a position whose name another one takes. Its reader finds it deleted,
   * and it moves again if its data returns.
   */
  private SplitId createReplacedId(SplitId formerId) {
    for (int number = 1; ; number++) {
      SplitId id =
          formerId.toBuilder()
              .setSplit("%s (replaced %d)".formatted(formerId.getSplit(), number))
              .build();
      if (!stored.containsKey(id)) {
        return id;
      }
    }
  }

  /** Returns the orphans that can have the data of {@code split}; those of its name if any. */
  private List<SplitPosition> findCandidates(
      SplitPosition split, Map<Optional<String>, List<SplitPosition>> orphansByDataId) {
    Optional<ComparedSplits> comparison = findComparison(split.getId());
    if (comparison.isPresent()) {
      return comparison.get().findContinuedPosition(split.getId()).map(orphans::get).stream()
          .toList();
    }
    Optional<String> dataId = identifyData(split, split);
    Stream<SplitPosition> matches =
        dataId.isPresent()
            ? orphansByDataId.getOrDefault(dataId, List.of()).stream()
            : orphans.values().stream()
                .filter(
                    orphan ->
                        !sources.containsKey(orphan.getId().getSource())
                            && hasSameName(orphan, split)
                            && orphan.getIdentity().equals(split.getIdentity()));
    List<SplitPosition> candidates = matches.toList();
    List<SplitPosition> namesakes =
        candidates.stream().filter(candidate -> hasSameName(candidate, split)).toList();
    return namesakes.isEmpty() ? candidates : namesakes;
  }

  private boolean canContinue(SplitPosition position, SplitPosition split) {
    Optional<ComparedSplits> comparison = findComparison(split.getId());
    return comparison.isPresent()
        ? comparison
            .get()
            .findContinuedPosition(split.getId())
            .equals(Optional.of(position.getId()))
        : identifyData(split, position).equals(identifyData(split, split));
  }

  private Optional<ComparedSplits> findComparison(SplitId split) {
    return comparisons.stream().filter(comparison -> comparison.hasCompared(split)).findFirst();
  }

  private void addConflict(SplitPosition split, List<SplitPosition> candidates, String cause) {
    candidates.forEach(candidate -> conflictingIds.add(candidate.getId()));
    conflicts.add(
        "source %s, split %s would be read from offset %d, although it may have the data of %s: %s"
            .formatted(
                split.getId().getSource(),
                split.getId().getSplit(),
                split.getNextOffset(),
                String.join(" or ", candidates.stream().map(SplitMatch::describePosition).toList()),
                cause));
  }

  /** Asks the source of {@code split} which data {@code position} describes. */
  private Optional<String> identifyData(SplitPosition split, SplitPosition position) {
    return Optional.ofNullable(sources.get(split.getId().getSource()))
        .flatMap(
            source -> source.identifyData(position.getId().getSplit(), position.getIdentity()));
  }

  private static boolean hasSameName(SplitPosition left, SplitPosition right) {
    return left.getId().getSplit().equals(right.getId().getSplit());
  }

  private static String describePosition(SplitPosition position) {
    return "split %s of source %s (read up to offset %d)"
        .formatted(
            position.getId().getSplit(), position.getId().getSource(), position.getNextOffset());
  }
}
