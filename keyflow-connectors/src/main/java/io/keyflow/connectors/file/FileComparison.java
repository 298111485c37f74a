package io.keyflow.connectors.file;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.keyflow.api.connector.ResumePosition;
import io.keyflow.api.connector.SplitComparison;
import io.keyflow.api.connector.SplitPosition;
import io.keyflow.connectors.file.FileProgress.State;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Compares one listing with the stored positions (R3). A file is an append-only byte sequence:
 *
 * <ol>
 *   <li>A position continues in the file that starts with its bytes, preferably under its name.
 *   <li>Other content under a known name is a change, unless files are declared to be rotated.
 *   <li>Any other file is new input, unless it starts like a known one and so may be a copy.
 *   <li>A position without a file has ended if its reader has recorded that it read all of it.
 * </ol>
 *
 * <p>Thread ownership: its creator, who calls {@link #comparePositions} once.
 */
final class FileComparison {
  /** Omits suffixes that can end an ordinary name, as in {@code feedback} or {@code zone-e}. */
  private static final Pattern BACKUP_NAME =
      Pattern.compile(
          "(?i)(.*/)?#[^/]+#|.+(~|\\.(bak|backup|orig)|\\.(jsonl?|ndjson|log)(-e|[._-]?(bak|bk|bkp|back|backup|orig|original|save)))");

  /**
   * @param fingerprint the longest one that may identify the file
   * @param mustCatchUp whether a recovery has to read lines after the position again
   */
  private record Position(
      int index,
      SplitPosition split,
      FileProgress progress,
      FileFingerprint fingerprint,
      boolean mustCatchUp) {
    String getName() {
      return split.splitId();
    }

    long getEndOffset() {
      return Math.max(split.offset(), fingerprint.endOffset());
    }

    boolean hasEndedAfterRename() {
      return progress.hasEndedAfterRename(getName(), split.offset());
    }

    /** A rotated file with one line has grown, or the next one has taken its name. */
    boolean mayShareOnlyHeaderWith(ListedFile file) {
      return hasEndedAfterRename()
          && file.splitId().equals(getName())
          && file.identity().equals(split.identity())
          && file.hasSeveralLines()
          && getEndOffset() <= file.secondLineStart();
    }
  }

  private final Path sourcePath;
  private final FileListing listing;
  private final boolean followsRotation;
  private final PrefixIndex<ListedFile> listedFiles;

  /** The files that are read: those that continue a position, and then the new ones. */
  private final PrefixIndex<ListedFile> readFiles = new PrefixIndex<>();

  private final PrefixIndex<Position> continuedPositions = new PrefixIndex<>();
  private final PrefixIndex<Position> missingPositions = new PrefixIndex<>();
  private final Map<String, Position> missingPositionsByName = new HashMap<>();
  private final Set<String> continuedNames = new HashSet<>();

  /** For the checksum of each name that may not be used again, the present name of its file. */
  private final Map<Integer, String> namesByFormerName = new HashMap<>();

  private final Map<Integer, String> splitIdsByPosition = new HashMap<>();
  private final Set<Integer> endedPositions = new HashSet<>();
  private final Map<String, String> waitCausesBySplit = new LinkedHashMap<>();
  private final Map<String, String> changesBySplit = new LinkedHashMap<>();
  private final Map<String, Integer> prefixPositionsBySplit = new HashMap<>();
  private boolean hasLostFile;

  FileComparison(Path sourcePath, FileListing listing, boolean followsRotation) {
    this.sourcePath = sourcePath;
    this.listing = listing;
    this.followsRotation = followsRotation;
    this.listedFiles = listing.createIndex();
  }

  SplitComparison comparePositions(List<ResumePosition> stored) throws IOException {
    List<Position> positions = new ArrayList<>();
    for (ResumePosition position : stored) {
      positions.add(parsePosition(positions.size(), position));
    }
    // A position within a common prefix matches several files, so greater offsets choose first.
    TreeMap<Long, List<Position>> positionsByOffset =
        positions.stream().collect(groupingBy(Position::getEndOffset, TreeMap::new, toList()));
    for (List<Position> peers : positionsByOffset.descendingMap().values()) {
      List<Position> displaced = new ArrayList<>();
      for (Position position : peers) {
        ListedFile file = listing.filesBySplit().get(position.getName());
        if (file != null && canContinue(position, file)) {
          continuePosition(position, file);
        } else {
          displaced.add(position);
        }
      }
      for (Position position : displaced) {
        findRenamedFile(position)
            .ifPresentOrElse(
                file -> continuePosition(position, file), () -> addMissingPosition(position));
      }
    }
    for (ListedFile file : listing.filesBySplit().values()) {
      if (!continuedNames.contains(file.splitId())) {
        classifyUnreadFile(file);
      }
    }
    return new SplitComparison(
        splitIdsByPosition,
        endedPositions,
        waitCausesBySplit,
        changesBySplit,
        prefixPositionsBySplit,
        hasLostFile || !changesBySplit.isEmpty());
  }

  /** If no file has the lines that a recovery must read again, the earlier ones decide alone. */
  private Position parsePosition(int index, ResumePosition stored) throws IOException {
    SplitPosition split = stored.position();
    FileProgress progress = FileProgress.parseProgress(split.splitId(), stored.fingerprint());
    FileFingerprint later =
        FileProgress.parseProgress(split.splitId(), stored.regainFingerprint()).fingerprint();
    boolean mustCatchUp = later.endOffset() > split.offset();
    if (later.endOffset() > progress.fingerprint().endOffset()) {
      for (ListedFile file : listedFiles.findExtending(split.identity(), later)) {
        if (file.startsWith(split.identity(), later)) {
          return new Position(index, split, progress, later, mustCatchUp);
        }
      }
    }
    return new Position(index, split, progress, progress.fingerprint(), mustCatchUp);
  }

  private boolean canContinue(Position position, ListedFile file) throws IOException {
    SplitPosition split = position.split();
    return !continuedNames.contains(file.splitId())
        && !position.mayShareOnlyHeaderWith(file)
        && file.size() >= split.offset()
        && file.startsWith(split.identity(), position.fingerprint());
  }

  /** Prefers the longest of several copies, unless the file has stopped growing. */
  private Optional<ListedFile> findRenamedFile(Position position) throws IOException {
    List<ListedFile> candidates =
        listedFiles.findExtending(position.split().identity(), position.fingerprint()).stream()
            .filter(file -> !continuedNames.contains(file.splitId()))
            .sorted(
                comparingLong(file -> position.hasEndedAfterRename() ? file.size() : -file.size()))
            .toList();
    for (ListedFile file : candidates) {
      if (!canContinue(position, file)) {
        continue;
      }
      if (isBackup(file.splitId()) && listing.filesBySplit().containsKey(position.getName())) {
        // The position stays with the edited file.
        namesByFormerName.put(FileProgress.hashName(position.getName()), file.splitId());
      } else if (file.size() == position.getEndOffset() || findOriginal(file) == null) {
        return Optional.of(file);
      }
    }
    return Optional.empty();
  }

  private void continuePosition(Position position, ListedFile file) {
    String name = file.splitId();
    splitIdsByPosition.put(position.index(), name);
    continuedNames.add(name);
    readFiles.addValue(file.identity(), file.head(), file);
    continuedPositions.addValue(file.identity(), position.fingerprint(), position);
    if (!followsRotation || isBackup(name)) {
      recordFormerNames(position, name);
    }
    if (position.progress().state() == State.DELETED
        && name.equals(position.getName())
        && file.size() > position.getEndOffset()) {
      waitCausesBySplit.put(
          name, "its worker did not find it. Every node must see the same files.");
    }
  }

  private void addMissingPosition(Position position) {
    missingPositions.addValue(position.split().identity(), position.fingerprint(), position);
    missingPositionsByName.put(position.getName(), position);
    if (!followsRotation) {
      recordFormerNames(position, position.getName());
    }
    boolean isRead =
        position.progress().isReadToEnd(position.split().offset()) && !position.mustCatchUp();
    // Only another state shows that the reader has seen the file go, and how.
    State state = position.progress().state();
    if (isRead && (state == State.DELETED || (followsRotation && state == State.CHANGED))) {
      endedPositions.add(position.index());
    } else if (!isRead || !followsRotation) {
      hasLostFile = true;
    }
  }

  private void recordFormerNames(Position position, String presentName) {
    List<Integer> names =
        FileProgress.addName(position.progress().nameChecksums(), position.getName());
    int presentChecksum = FileProgress.hashName(presentName);
    names.stream()
        .filter(checksum -> checksum != presentChecksum)
        .forEach(checksum -> namesByFormerName.put(checksum, presentName));
  }

  private void classifyUnreadFile(ListedFile file) throws IOException {
    String change = findChange(file);
    if (change != null) {
      changesBySplit.put(file.splitId(), change);
      Position namesake = missingPositionsByName.get(file.splitId());
      if (namesake != null) {
        endedPositions.remove(namesake.index());
      }
      return;
    }
    String waitCause = findWaitCause(file);
    if (waitCause != null) {
      waitCausesBySplit.put(file.splitId(), waitCause);
      return;
    }
    readFiles.addValue(file.identity(), file.head(), file);
  }

  private @Nullable String findChange(ListedFile file) throws IOException {
    String advice =
        followsRotation ? "" : " If files are rotated, set `source.follow-rotation: true`.";
    Position namesake = missingPositionsByName.get(file.splitId());
    if (namesake != null
        && (!followsRotation
            || namesake.mayShareOnlyHeaderWith(file)
            || missingPositions.findSharingTwoLines(file).contains(namesake))) {
      return "it is not the file that was read up to offset %d under that name.%s"
          .formatted(namesake.split().offset(), advice);
    }
    Optional<Path> sibling =
        namesake == null
            ? Optional.empty()
            : FileListing.findLongerSibling(sourcePath, namesake.fingerprint());
    if (sibling.isPresent()) {
      return "it was rotated to %s, which has unread lines. To read those too, bind the source to that directory."
          .formatted(sibling.get());
    }
    String renamed = namesByFormerName.get(FileProgress.hashName(file.splitId()));
    return renamed == null
        ? null
        : "the lines that were read under that name are in '%s', and it may be their edited copy.%s"
            .formatted(renamed, advice);
  }

  /** Also records a position that a later checkpoint may show to belong to {@code file}. */
  private @Nullable String findWaitCause(ListedFile file) throws IOException {
    if (isBackup(file.splitId())) {
      return "it has the name of a backup. If it is new input, rename it. Otherwise remove it.";
    }
    String original = findOriginal(file);
    if (original != null) {
      return "it may be a copy of '%s'. It is read once they differ. Remove it if it is a copy that stays."
          .formatted(original);
    }
    // Lines that two known files start with are a header, as are those of a rotated file.
    List<ListedFile> sharingFiles = readFiles.findSharingTwoLines(file);
    List<Position> sharingPositions = missingPositions.findSharingTwoLines(file);
    if (sharingFiles.size() + sharingPositions.size() == 1
        && (!followsRotation || sharingFiles.isEmpty())) {
      return describeEditedCopy(
          sharingFiles.isEmpty()
              ? sharingPositions.getFirst().getName()
              : sharingFiles.getFirst().splitId());
    }
    for (Position position : continuedPositions.findCompatible(file.identity(), file.head())) {
      if (file.size() >= position.getEndOffset()
          && file.startsWith(file.identity(), position.fingerprint())) {
        if (position.fingerprint().endOffset() > file.secondLineStart()) {
          return describeEditedCopy(position.getName());
        }
        prefixPositionsBySplit.put(file.splitId(), position.index());
      }
    }
    return null;
  }

  /**
   * Returns the name of a known file of which {@code file} may be a copy. Either can have grown
   * since the copy was made. An original with a single line does not count, because all files can
   * start with that line.
   */
  private @Nullable String findOriginal(ListedFile file) throws IOException {
    for (ListedFile other : readFiles.findCompatible(file.identity(), file.head())) {
      if ((other.hasSeveralLines() || !file.hasSeveralLines()) && file.hasSameStart(other)) {
        return other.splitId();
      }
    }
    return missingPositions.findCompatible(file.identity(), file.head()).stream()
        .filter(
            position ->
                position.getEndOffset() > file.size()
                    && position.fingerprint().hasSamePrefixes(file.head()))
        .map(Position::getName)
        .findFirst()
        .orElse(null);
  }

  private static String describeEditedCopy(String originalName) {
    return "it starts with the same lines as '%s', and may be its edited copy or its backup. Remove it if it is."
        .formatted(originalName);
  }

  private boolean isBackup(String name) {
    return BACKUP_NAME.matcher(name).matches() && !name.equals(FileNames.getSplitId(sourcePath));
  }
}
