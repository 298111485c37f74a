package io.keyflow.coordinator.source;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.keyflow.api.connector.PositionVerifier;
import io.keyflow.api.connector.PositionVerifier.Match;
import io.keyflow.api.connector.ResumePosition;
import io.keyflow.api.connector.Source;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tells apart the splits of one source for which {@link Source#identifyData} returns the same name,
 * such as files with the same first line, by their records. It also tells a rotation from an edit
 * that leaves a backup. Immutable once it is returned.
 */
public final class ContentMatch {
  /** {@code takesPosition} is whether the position of {@code split} matches {@code backup}. */
  private record EditCandidate(SplitId split, SplitId backup, boolean takesPosition) {}

  /** Lists the splits that a source has now. */
  @FunctionalInterface
  public interface SplitLister {
    List<SplitPosition> listSplits() throws IOException;
  }

  /** Limits the comparisons of one discovery if the splits change continuously. */
  private static final int MAX_COMPARISON_COUNT = 3;

  private static final Pattern ROTATION_NUMBER = Pattern.compile("\\d{1,9}");

  private static final Pattern ROTATION_SUFFIX = Pattern.compile("[._-]\\d");

  private static final Pattern EXTENSION = Pattern.compile("(?<=.)\\.\\p{Alpha}+$");

  private final String sourceName;
  private final List<SplitPosition> discovered;

  /** For each position that was compared, the split that has its data, if any. */
  private final Map<SplitId, Optional<SplitId>> targetsByPosition = new HashMap<>();

  private final Map<SplitId, String> ambiguitiesBySplit = new LinkedHashMap<>();
  private final Set<SplitId> comparedSplitIds = new HashSet<>();

  private final Set<SplitId> prefixMatchIds = new HashSet<>();
  private final Set<SplitId> unmatchedPositionIds = new HashSet<>();

  /** Backups that have the records of a position which stays with its edited split. */
  private final Set<SplitId> matchingBackupIds = new LinkedHashSet<>();

  /** For each backup of an edited split, that split. Its position does not move to the backup. */
  private final Map<SplitId, SplitId> editedSplitsByBackup = new LinkedHashMap<>();

  private final Map<SplitId, SplitPosition> unverifiedPositionsBySplit = new HashMap<>();

  private ContentMatch(String sourceName, List<SplitPosition> discovered) {
    this.sourceName = sourceName;
    this.discovered = discovered;
  }

  /**
   * Compares the {@code discovered} splits of one of the job's {@code sources} with each other, and
   * with the {@code stored} positions of that source and of removed ones. Blocks.
   */
  public static ContentMatch compareSplits(
      Map<String, Source> sources,
      String sourceName,
      List<SplitPosition> stored,
      List<SplitPosition> discovered)
      throws IOException {
    Source source = requireNonNull(sources.get(sourceName));
    Map<String, List<SplitPosition>> positionsByDataId =
        groupByDataId(
            source,
            stored.stream()
                .filter(
                    position ->
                        position.getId().getSource().equals(sourceName)
                            || !sources.containsKey(position.getId().getSource()))
                .toList());
    Map<String, List<SplitPosition>> splitsByDataId = groupByDataId(source, discovered);
    splitsByDataId
        .entrySet()
        .removeIf(
            group ->
                haveOneName(
                    positionsByDataId.getOrDefault(group.getKey(), List.of()), group.getValue()));
    var match = new ContentMatch(sourceName, discovered);
    try (PositionVerifier verifier =
        splitsByDataId.isEmpty() ? null : source.createPositionVerifier()) {
      if (verifier != null) {
        for (var group : splitsByDataId.entrySet()) {
          match.compareGroup(
              verifier,
              positionsByDataId.getOrDefault(group.getKey(), List.of()),
              group.getValue());
        }
      }
    }
    match.findEditedSplits(
        source, positionsByDataId.values().stream().flatMap(List::stream).toList());
    return match;
  }

  /**
   * Like {@link #compareSplits}, but repeats the comparison if a position would move and the splits
   * have changed meanwhile. A split that was rotated after the listing may prevent that move.
   */
  public static ContentMatch compareCurrentSplits(
      Map<String, Source> sources,
      String sourceName,
      List<SplitPosition> stored,
      SplitLister lister)
      throws IOException {
    ContentMatch match = compareSplits(sources, sourceName, stored, lister.listSplits());
    for (int count = 1; count < MAX_COMPARISON_COUNT && match.hasRenamedTarget(); count++) {
      List<SplitPosition> current = lister.listSplits();
      if (current.equals(match.discovered)) {
        break;
      }
      match = compareSplits(sources, sourceName, stored, current);
    }
    return match;
  }

  private boolean hasRenamedTarget() {
    return targetsByPosition.entrySet().stream()
        .anyMatch(
            entry ->
                entry.getValue().stream()
                    .anyMatch(target -> !target.getSplit().equals(entry.getKey().getSplit())));
  }

  List<SplitPosition> getDiscoveredSplits() {
    return discovered;
  }

  /** Returns the discovered splits, except those that may or may not be new input. */
  public List<SplitPosition> listIdentifiedSplits() {
    return listRestorableSplits().stream()
        .filter(split -> !editedSplitsByBackup.containsKey(split.getId()))
        .toList();
  }

  /**
   * Adds the backups of edited splits to {@link #listIdentifiedSplits}. A restore gives up the
   * position of an edited split, so its backup would otherwise become new input.
   */
  public List<SplitPosition> listRestorableSplits() {
    return discovered.stream()
        .filter(split -> !ambiguitiesBySplit.containsKey(split.getId()))
        .toList();
  }

  /** Describes each backup that only {@link #listRestorableSplits} returns. */
  public List<String> describeBackups() {
    return editedSplitsByBackup.entrySet().stream()
        .map(
            edit ->
                "source %s, split %s: its position moves to split %s, of which it may be an edited copy; once it is read, that is from its start, even records that both have"
                    .formatted(sourceName, edit.getValue().getSplit(), edit.getKey().getSplit()))
        .toList();
  }

  /** Describes each split that {@link #listIdentifiedSplits} omits. */
  public List<String> describeAmbiguities() {
    return List.copyOf(ambiguitiesBySplit.values());
  }

  /** Returns false if the records show that {@code split} does not continue {@code position}. */
  boolean canContinue(SplitId position, SplitId split) {
    return !split.getSource().equals(sourceName)
        || targetsByPosition.getOrDefault(position, Optional.of(split)).equals(Optional.of(split));
  }

  boolean wasCompared(SplitId split) {
    return comparedSplitIds.contains(split);
  }

  /**
   * Returns whether a new split starts with all records of a position that another split continues.
   */
  boolean startsWithReadRecords(SplitId split) {
    return prefixMatchIds.contains(split);
  }

  /**
   * Returns a position without a fingerprint that another split continues, although a rotation may
   * have given its data the name {@code split}.
   */
  Optional<SplitPosition> findUnverifiedPosition(SplitId split) {
    return Optional.ofNullable(unverifiedPositionsBySplit.get(split));
  }

  /** Returns whether this result is obsolete once positions have moved. */
  boolean dependsOnPositions() {
    return !targetsByPosition.isEmpty();
  }

  private void compareGroup(
      PositionVerifier verifier, List<SplitPosition> stored, List<SplitPosition> splits)
      throws IOException {
    List<SplitId> splitIds = splits.stream().map(SplitPosition::getId).toList();
    List<SplitPosition> positions = new ArrayList<>();
    for (SplitPosition position : stored) {
      positions.add(clearUnmatchedCatchUpFingerprint(verifier, position, splitIds));
    }
    comparedSplitIds.addAll(splitIds);
    Set<SplitId> unclaimedIds = new LinkedHashSet<>(splitIds);
    // A position within a common prefix matches several splits, so greater offsets choose first.
    NavigableMap<Long, List<SplitPosition>> positionsByOffset =
        positions.stream()
            .collect(groupingBy(ContentMatch::getComparedOffset, TreeMap::new, toList()));
    List<SplitPosition> unmatched = new ArrayList<>();
    for (List<SplitPosition> peers : positionsByOffset.descendingMap().values()) {
      List<SplitPosition> renamed =
          claimSplits(verifier, peers, Match.COMPLETE, true, unclaimedIds);
      unmatched.addAll(claimSplits(verifier, renamed, Match.COMPLETE, false, unclaimedIds));
    }
    unmatched = claimSplits(verifier, unmatched, Match.INCOMPLETE, true, unclaimedIds);
    unmatched = claimSplits(verifier, unmatched, Match.INCOMPLETE, false, unclaimedIds);
    List<SplitId> originalIds = new ArrayList<>(splitIds);
    originalIds.removeAll(unclaimedIds);
    for (SplitPosition position : unmatched) {
      // Its reader reports that the split was changed or deleted.
      unmatchedPositionIds.add(position.getId());
      SplitId namesake = getNamesake(position);
      targetsByPosition.put(
          position.getId(),
          unclaimedIds.remove(namesake) ? Optional.of(namesake) : Optional.empty());
    }
    List<SplitId> readIds = new ArrayList<>(splitIds);
    readIds.removeAll(unclaimedIds);
    for (SplitId split : unclaimedIds) {
      findAmbiguity(verifier, split.getSplit(), originalIds, readIds, unmatched)
          .ifPresentOrElse(
              cause ->
                  ambiguitiesBySplit.put(
                      split,
                      "Split %s of source %s is not read, because %s"
                          .formatted(split.getSplit(), sourceName, cause)),
              () -> {
                originalIds.add(split);
                readIds.add(split);
              });
      for (SplitPosition position : positions) {
        if (matchSplit(verifier, position, split.getSplit()) == Match.COMPLETE) {
          prefixMatchIds.add(split);
          if (unmatched.contains(position)) {
            matchingBackupIds.add(split);
          }
          if (position.getFingerprint().isEmpty()
              && position.getNextOffset() > 0
              && split.getSplit().startsWith(position.getId().getSplit())) {
            unverifiedPositionsBySplit.put(split, position);
          }
        }
      }
    }
  }

  /** Finds edits that have changed a split's data ID, which {@link #compareGroup} cannot see. */
  private void findEditedSplits(Source source, List<SplitPosition> positions) throws IOException {
    Set<SplitId> continuedIds = new HashSet<>();
    positions.forEach(position -> findTarget(position).ifPresent(continuedIds::add));
    for (SplitPosition split : discovered) {
      if (!continuedIds.contains(split.getId()) && source.isBackupName(split.getId().getSplit())) {
        ambiguitiesBySplit.putIfAbsent(
            split.getId(),
            "Split %s of source %s is not read, because it has the name of a backup. If it is new input, rename it. Otherwise remove it."
                .formatted(split.getId().getSplit(), sourceName));
      }
    }
    findRotatedEdits(positions, continuedIds);
    List<EditCandidate> candidates = listEditCandidates(source, positions);
    try (PositionVerifier verifier =
        candidates.isEmpty() ? null : source.createPositionVerifier()) {
      for (EditCandidate candidate : candidates) {
        String splitName = candidate.split().getSplit();
        String backupName = candidate.backup().getSplit();
        if (verifier != null && verifier.mayBeEditedCopy(splitName, backupName)) {
          ambiguitiesBySplit.put(
              candidate.split(),
              "Split %1$s of source %2$s is not read, because it may be an edited copy of split %3$s. If it is new input, rename it. Otherwise %4$s."
                  .formatted(
                      splitName,
                      sourceName,
                      backupName,
                      candidate.takesPosition() ? "replace it with " + backupName : "remove it"));
          if (candidate.takesPosition()) {
            editedSplitsByBackup.put(candidate.backup(), candidate.split());
          }
        }
      }
    }
    findRotatedEditsWithBackups(source, positions, continuedIds);
  }

  /**
   * A position keeps its name while its edited split waits. If a rotation renames that split, the
   * position still does not move to the backup, because only its name pairs the two.
   */
  private void findRotatedEditsWithBackups(
      Source source, List<SplitPosition> positions, Set<SplitId> continuedIds) throws IOException {
    List<SplitId> unreadIds =
        discovered.stream()
            .map(SplitPosition::getId)
            .filter(split -> !continuedIds.contains(split))
            .toList();
    for (SplitPosition position : positions) {
      SplitId namesake = getNamesake(position);
      SplitId backup = findTarget(position).orElse(namesake);
      if (backup.equals(namesake) || continuedIds.contains(namesake)) {
        continue;
      }
      for (SplitId split : unreadIds) {
        if (ambiguitiesBySplit.containsKey(split)
            || !isRotatedName(split.getSplit(), namesake.getSplit())) {
          continue;
        }
        try (PositionVerifier verifier = source.createPositionVerifier()) {
          if (verifier == null
              || !verifier.mayBeRotatedEdit(
                  split.getSplit(), namesake.getSplit(), backup.getSplit())) {
            continue;
          }
        }
        editedSplitsByBackup.put(backup, split);
        ambiguitiesBySplit.put(
            split,
            "Split %1$s of source %2$s is not read, because it may be an edited copy of split %3$s after a rotation. If it is new input, give it a name without a number or date. Otherwise replace it with %3$s."
                .formatted(split.getSplit(), sourceName, backup.getSplit()));
        if (unreadIds.contains(namesake)) {
          ambiguitiesBySplit.putIfAbsent(
              namesake,
              "Split %s of source %s is not read while split %s, which may have had its name, is not read."
                  .formatted(namesake.getSplit(), sourceName, split.getSplit()));
        }
      }
    }
  }

  /**
   * Returns whether {@code name} is {@code formerName} with a number or date at its end or before
   * its extension.
   */
  private static boolean isRotatedName(String name, String formerName) {
    String stem = removeExtension(formerName);
    return hasRotationSuffix(name, formerName)
        || (hasRotationSuffix(name, stem)
            && name.length() > formerName.length()
            && name.endsWith(formerName.substring(stem.length())));
  }

  private static boolean hasRotationSuffix(String name, String prefix) {
    return name.startsWith(prefix)
        && ROTATION_SUFFIX.matcher(name.substring(prefix.length())).lookingAt();
  }

  /** A rotation's number is no extension. */
  private static String removeExtension(String name) {
    return EXTENSION.matcher(name).replaceFirst("");
  }

  /**
   * Without a backup, nothing shows that a rotated split is an edited one. So the rotated names of
   * a position whose data no split has are not read, until an operator has resolved that loss.
   */
  private void findRotatedEdits(List<SplitPosition> positions, Set<SplitId> continuedIds) {
    NavigableMap<String, SplitPosition> splitsByName = new TreeMap<>();
    discovered.forEach(split -> splitsByName.put(split.getId().getSplit(), split));
    for (SplitPosition position : positions) {
      String name = position.getId().getSplit();
      SplitPosition namesake = splitsByName.get(name);
      boolean isLost =
          targetsByPosition.containsKey(position.getId())
              ? unmatchedPositionIds.contains(position.getId())
              : namesake == null || !namesake.getIdentity().equals(position.getIdentity());
      if (!isLost
          || position.getNextOffset() == 0
          || !position.getId().getSource().equals(sourceName)) {
        continue;
      }
      String stem = removeExtension(name);
      for (SplitPosition split : splitsByName.subMap(stem, stem + Character.MAX_VALUE).values()) {
        String splitName = split.getId().getSplit();
        if (!continuedIds.contains(split.getId()) && isRotatedName(splitName, name)) {
          ambiguitiesBySplit.putIfAbsent(
              split.getId(),
              "Split %1$s of source %2$s is not read, because it may be the changed split %3$s after a rotation. If it is, give it that name again or remove it. Otherwise rename it, or run `keyflow restore --skip-missing-input`, after which it is read from its start."
                  .formatted(splitName, sourceName, name));
        }
      }
    }
  }

  /**
   * Pairs each unread split with the one that takes the position of its name, and with each read
   * one whose name starts with its own. It may also be the backup of any split whose name it
   * extends, or the edited file of a backup, under the name that a rotation has given it.
   */
  private List<EditCandidate> listEditCandidates(Source source, List<SplitPosition> positions) {
    Map<SplitId, String> identitiesBySplit = new LinkedHashMap<>();
    discovered.forEach(split -> identitiesBySplit.put(split.getId(), split.getIdentity()));
    Map<SplitId, SplitId> targetsByFormerId = new HashMap<>();
    NavigableMap<String, SplitId> readIdsByName = new TreeMap<>();
    for (SplitPosition position : positions) {
      findTarget(position)
          .filter(target -> position.getIdentity().equals(identitiesBySplit.get(target)))
          .ifPresent(
              target -> {
                targetsByFormerId.put(getNamesake(position), target);
                readIdsByName.put(target.getSplit(), target);
              });
    }
    Set<SplitId> backupIds = new LinkedHashSet<>(matchingBackupIds);
    readIdsByName.values().stream()
        .filter(read -> source.isBackupName(read.getSplit()) || read.getSplit().endsWith(".old"))
        .forEach(backupIds::add);
    Set<EditCandidate> candidates = new LinkedHashSet<>();
    identitiesBySplit.forEach(
        (split, identity) -> {
          String name = split.getSplit();
          if (!readIdsByName.containsKey(name)) {
            SplitId target = targetsByFormerId.get(split);
            backupIds.stream()
                .filter(
                    backup ->
                        !backup.equals(split) && mayBeRotatedOriginal(name, backup.getSplit()))
                .forEach(backup -> candidates.add(new EditCandidate(split, backup, false)));
            Stream.of(
                    IntStream.range(1, name.length())
                        .filter(length -> !Character.isLetterOrDigit(name.charAt(length)))
                        .mapToObj(
                            length -> split.toBuilder().setSplit(name.substring(0, length)).build())
                        .filter(identitiesBySplit::containsKey),
                    readIdsByName.subMap(name, name + Character.MAX_VALUE).values().stream(),
                    streamLaterSiblings(name, readIdsByName),
                    Stream.ofNullable(target))
                .flatMap(Function.identity())
                .filter(backup -> !identity.equals(identitiesBySplit.get(backup)))
                .forEach(
                    backup ->
                        candidates.add(
                            new EditCandidate(split, backup, Objects.equals(backup, target))));
          }
        });
    return List.copyOf(candidates);
  }

  /**
   * Returns whether a separator and a digit follow a prefix of {@code backupName} in {@code name}.
   */
  private static boolean mayBeRotatedOriginal(String name, String backupName) {
    return IntStream.range(1, name.length() - 1)
        .anyMatch(
            length ->
                !Character.isLetterOrDigit(name.charAt(length))
                    && Character.isDigit(name.charAt(length + 1))
                    && backupName.regionMatches(0, name, 0, length));
  }

  /**
   * Gives each position a split with the {@code expected} match, and returns those that got none.
   */
  private List<SplitPosition> claimSplits(
      PositionVerifier verifier,
      List<SplitPosition> positions,
      Match expected,
      boolean keepsName,
      Set<SplitId> unclaimedIds)
      throws IOException {
    List<SplitPosition> unmatched = new ArrayList<>();
    for (SplitPosition position : positions) {
      SplitId namesake = getNamesake(position);
      for (SplitId split : unclaimedIds) {
        if (split.equals(namesake) == keepsName
            && matchSplit(verifier, position, split.getSplit()) == expected
            && !isBackupOf(verifier, split, namesake, unclaimedIds)) {
          targetsByPosition.put(position.getId(), Optional.of(split));
          break;
        }
      }
      targetsByPosition
          .getOrDefault(position.getId(), Optional.empty())
          .ifPresentOrElse(unclaimedIds::remove, () -> unmatched.add(position));
    }
    return unmatched;
  }

  /** A position stays with its edited {@code namesake}, which would otherwise be read again. */
  private static boolean isBackupOf(
      PositionVerifier verifier, SplitId split, SplitId namesake, Set<SplitId> unclaimedIds)
      throws IOException {
    return !split.equals(namesake)
        && unclaimedIds.contains(namesake)
        && verifier.mayBeEditedCopy(split.getSplit(), namesake.getSplit());
  }

  private static Optional<String> findAmbiguity(
      PositionVerifier verifier,
      String splitName,
      List<SplitId> originalIds,
      List<SplitId> readIds,
      List<SplitPosition> unmatched)
      throws IOException {
    for (SplitId original : originalIds) {
      if (verifier.mayBeCopy(splitName, original.getSplit())) {
        return Optional.of(
            "it may be a copy of split %s. It is read once their contents differ. Remove it if it is a copy that stays."
                .formatted(original.getSplit()));
      }
    }
    for (SplitId other : readIds) {
      if (verifier.mayBeEditedCopy(splitName, other.getSplit())) {
        return Optional.of(
            "it may be a backup or an edited copy of split %s. Remove it if it is. Otherwise see the connector's documentation for how to mark it as new input."
                .formatted(other.getSplit()));
      }
    }
    for (SplitPosition position : unmatched) {
      if (matchSplit(verifier, position, splitName) == Match.AMBIGUOUS) {
        return Optional.of(
            "it starts like the former split %s, which was read up to offset %d. It is read from its start once that differs, or after `keyflow restore --skip-missing-input`."
                .formatted(position.getId().getSplit(), position.getNextOffset()));
      }
    }
    return Optional.empty();
  }

  /**
   * Returns the next and the last read split whose name differs from {@code name} only in its last
   * suffix, and the one with the next number. A rotation makes the backup of an edited split one of
   * them.
   */
  private static Stream<SplitId> streamLaterSiblings(
      String name, NavigableMap<String, SplitId> readIdsByName) {
    String stem = name.substring(0, name.lastIndexOf('.') + 1);
    String upperBound = stem + Character.MAX_VALUE;
    if (stem.isEmpty() || name.compareTo(upperBound) >= 0) {
      return Stream.empty();
    }
    var siblings = readIdsByName.subMap(name, false, upperBound, false).sequencedValues();
    String suffix = name.substring(stem.length());
    return Stream.concat(
        siblings.isEmpty() ? Stream.empty() : Stream.of(siblings.getFirst(), siblings.getLast()),
        ROTATION_NUMBER.matcher(suffix).matches()
            ? Stream.ofNullable(readIdsByName.get(stem + (Integer.parseInt(suffix) + 1)))
            : Stream.empty());
  }

  private Optional<SplitId> findTarget(SplitPosition position) {
    return targetsByPosition.getOrDefault(position.getId(), Optional.of(getNamesake(position)));
  }

  private SplitId getNamesake(SplitPosition position) {
    return position.getId().toBuilder().setSource(sourceName).build();
  }

  /** If no split has the records that a fallback must replay, the earlier ones decide alone. */
  private static SplitPosition clearUnmatchedCatchUpFingerprint(
      PositionVerifier verifier, SplitPosition position, List<SplitId> splitIds)
      throws IOException {
    if (position.getCatchUpFingerprint().isEmpty()) {
      return position;
    }
    for (SplitId split : splitIds) {
      if (matchSplit(verifier, position, split.getSplit()) == Match.COMPLETE) {
        return position;
      }
    }
    return position.toBuilder().clearCatchUpFingerprint().build();
  }

  private static long getComparedOffset(SplitPosition read) {
    return read.getCatchUpFingerprint().isEmpty() ? read.getNextOffset() : read.getCatchUpOffset();
  }

  private static Match matchSplit(PositionVerifier verifier, SplitPosition read, String splitName)
      throws IOException {
    var position = SourceEnumerator.toConnectorPosition(read);
    Match match =
        verifier.matchSplit(new ResumePosition(position, read.getFingerprint()), splitName);
    return match != Match.COMPLETE || read.getCatchUpFingerprint().isEmpty()
        ? match
        : verifier.matchSplit(
            new ResumePosition(
                position.withOffset(read.getCatchUpOffset()), read.getCatchUpFingerprint()),
            splitName);
  }

  private static boolean haveOneName(List<SplitPosition> positions, List<SplitPosition> splits) {
    return Stream.concat(positions.stream(), splits.stream())
            .map(split -> split.getId().getSplit())
            .distinct()
            .count()
        == 1;
  }

  private static Map<String, List<SplitPosition>> groupByDataId(
      Source source, List<SplitPosition> splits) {
    Map<String, List<SplitPosition>> groups = new LinkedHashMap<>();
    for (SplitPosition split : splits) {
      source
          .identifyData(split.getId().getSplit(), split.getIdentity())
          .ifPresent(dataId -> groups.computeIfAbsent(dataId, _ -> new ArrayList<>()).add(split));
    }
    return groups;
  }
}
