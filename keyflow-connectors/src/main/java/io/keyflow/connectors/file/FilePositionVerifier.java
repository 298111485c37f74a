package io.keyflow.connectors.file;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.connector.PositionVerifier;
import io.keyflow.api.connector.ResumePosition;
import io.keyflow.api.connector.SplitPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Compares a file with what was read from it, and finds where reading continues after an edit. */
final class FilePositionVerifier implements PositionVerifier {
  /** Those of editors, {@code cp --backup} and BSD's {@code sed -i -e}, but not of rotations. */
  private static final Pattern BACKUP_SUFFIX =
      Pattern.compile("(?i)~|\\.~\\d+~|-e|[._-]?(bak|bk|bkp|back|backup|orig|original|save)");

  /** Omits suffixes that can end an ordinary name, as in {@code feedback} or {@code zone-e}. */
  private static final Pattern BACKUP_NAME =
      Pattern.compile(
          "(?i).+(~|\\.(bak|backup|orig)|\\.(jsonl?|ndjson|log)(" + BACKUP_SUFFIX + "))");

  private static final Pattern ROTATED_NAME = Pattern.compile("(.+\\.)(\\d{1,4})");

  /** The start of the number or date that a rotation appends. */
  private static final Pattern ROTATION_SUFFIX = Pattern.compile("(?<=.)[._-]\\d");

  private static final int BACKUP_TAIL_BYTES = 128 << 10;
  private static final int SAMPLE_BYTES = 1 << 20;

  private final Path sourcePath;

  /** Each new file is compared with all others, and most differ within these bytes. */
  private final Map<String, byte[]> firstBytesBySplit = new HashMap<>();

  private final Map<String, LineSample> samplesBySplit = new HashMap<>();

  /** Has only the latest file, which is compared with each of its rotated predecessors. */
  private final Map<String, LineSequence> sequencesBySplit = new HashMap<>();

  FilePositionVerifier(Path sourcePath) {
    this.sourcePath = sourcePath;
  }

  @Override
  public Optional<Repair> verifyPosition(ResumePosition stored) throws IOException {
    SplitPosition position = stored.position();
    long offset = position.offset();
    try (JsonLinesFile file = JsonLinesFile.openSplit(sourcePath, position.splitId())) {
      String identity = file.computeIdentity().orElse(position.identity());
      if (!identity.equals(position.identity())) {
        return Optional.of(
            new Repair(
                new SplitPosition(position.splitId(), identity, 0),
                "it was recreated with another first line; any old input from offset %d is lost, and all %d bytes of the new file are read, even lines that the old one had"
                    .formatted(offset, file.getSize())));
      }
      FileFingerprint expected = FileFingerprint.parseFingerprint(stored);
      if (file.getSize() >= Math.max(offset, expected.endOffset()) && matchesFile(expected, file)) {
        return Optional.empty();
      }
      boolean isAhead = expected.endOffset() > offset;
      OptionalLong lastLineEnd = findLastLineEnd(expected, file);
      if (lastLineEnd.isEmpty()
          && expected.findDifferentPrefix(readFirstBytes(file)).stream()
              .anyMatch(size -> size <= offset / 2)) {
        return Optional.of(
            new Repair(
                position.withOffset(0),
                "it was recreated with the same first line; any old input from offset %d is lost, and all %d bytes of the new file are read, even lines that the old one had"
                    .formatted(offset, file.getSize())));
      }
      if (isAhead && lastLineEnd.isPresent()) {
        return Optional.of(
            repairBlockedPosition(
                position, expected, lastLineEnd.getAsLong() - expected.endOffset(), file));
      }
      long newOffset =
          lastLineEnd.isPresent() ? lastLineEnd.getAsLong() : findLineStart(file, offset);
      if (isAhead && newOffset == offset) {
        return Optional.of(
            new Repair(
                position,
                "it was changed while its lines at offsets %1$d to %2$d waited to be processed; reading continues with the present lines from offset %1$d"
                    .formatted(offset, expected.endOffset() - 1)));
      }
      return Optional.of(
          new Repair(
              position.withOffset(newOffset),
              "it was %s after offsets 0 to %d were read, and the job keeps those lines; offsets 0 to %d of the present file are not read, and reading continues at offset %d, %s"
                  .formatted(
                      file.getSize() < offset ? "truncated or edited" : "edited",
                      offset - 1,
                      newOffset - 1,
                      newOffset,
                      lastLineEnd.isPresent()
                          ? "after the last line that was read"
                          : "because the last line that was read is gone")));
    }
  }

  /**
   * Repairs a {@code position} that precedes the end of {@code expected}, whose last line has moved
   * by {@code shiftBytes}. The position moves with it only if an edit before the position is
   * evident.
   */
  private static Repair repairBlockedPosition(
      SplitPosition position, FileFingerprint expected, long shiftBytes, JsonLinesFile file)
      throws IOException {
    long offset = position.offset();
    long shiftedOffset = offset + shiftBytes;
    long tailStart = expected.getTailStart();
    boolean isLineStart = findLineStart(file, offset) == offset;
    boolean isEditedBeforeOffset =
        expected.findDifferentPrefix(readFirstBytes(file)).stream().anyMatch(size -> size <= offset)
            || (tailStart < offset
                && tailStart + shiftBytes >= 0
                && expected.matchesTail(
                    file.readRange(tailStart + shiftBytes, expected.endOffset() + shiftBytes)));
    boolean isShifted =
        !isLineStart
            || (isEditedBeforeOffset
                && shiftedOffset >= 0
                && findLineStart(file, shiftedOffset) == shiftedOffset);
    long newOffset = isShifted ? findLineStart(file, Math.max(0, shiftedOffset)) : offset;
    return new Repair(
        position.withOffset(newOffset),
        "it was changed while its lines at offsets %d to %d waited to be processed; reading continues with the present lines from offset %d%s"
            .formatted(
                offset,
                expected.endOffset() - 1,
                newOffset,
                shiftBytes == 0
                    ? ""
                    : "; the last waiting line has moved by %d bytes, and if the edit was %s offset %d, lines are skipped or read again"
                        .formatted(shiftBytes, isShifted ? "also after" : "before", offset)));
  }

  /** Compares the start and the tail. The reader finds an edit between them. */
  @Override
  public Match matchSplit(ResumePosition read, String splitId) throws IOException {
    FileFingerprint expected = FileFingerprint.parseFingerprint(read);
    try (JsonLinesFile file = JsonLinesFile.openSplit(sourcePath, splitId)) {
      boolean hasSameStart = expected.findDifferentPrefix(readFirstBytes(file)).isEmpty();
      boolean isShorter = file.getSize() < Math.max(read.position().offset(), expected.endOffset());
      if (!hasSameStart) {
        return Match.NONE;
      }
      if (!isShorter && expected.matchesTail(file)) {
        return Match.COMPLETE;
      }
      if (!isShorter) {
        return expected.hasAllPrefixes() ? Match.AMBIGUOUS : Match.NONE;
      }
      // A rotation by copy and truncation loses the lines that are written between the two steps,
      // which may have been read. The original's name exists throughout. The compared bytes must
      // be more than a header, with which the original would start again.
      int comparedBytes = expected.getComparedPrefixBytes(file.getSize());
      String originalId = read.position().splitId();
      if (splitId.equals(originalId)
          || !Files.exists(FileNames.resolveSplit(sourcePath, originalId))) {
        return Match.AMBIGUOUS;
      }
      if (expected.isFormatV1()) {
        return hasOtherFirstLine(read.position()) ? Match.INCOMPLETE : Match.AMBIGUOUS;
      }
      return (comparedBytes == FileFingerprint.MAX_PREFIX_BYTES
                  || file.findLineEnd(file.findSecondLineStart()) < comparedBytes)
              && !startsWith(getFirstBytes(originalId), file.readRange(0, comparedBytes))
          ? Match.INCOMPLETE
          : Match.AMBIGUOUS;
    }
  }

  /**
   * Either file can have grown since a copy was made, so only a different byte excludes one. An
   * original with a single line is the exception: that line is a header, with which all files
   * start.
   */
  @Override
  public boolean mayBeCopy(String splitId, String originalId) throws IOException {
    if (hasDifferentByte(getFirstBytes(splitId), getFirstBytes(originalId))) {
      return false;
    }
    try (JsonLinesFile file = JsonLinesFile.openSplit(sourcePath, splitId);
        JsonLinesFile original = JsonLinesFile.openSplit(sourcePath, originalId)) {
      return file.hasSameStart(original) && (original.hasSeveralLines() || !file.hasSeveralLines());
    }
  }

  /**
   * Only the name shows a backup after an edit of most lines. A blank line before the common first
   * line marks a file as other data.
   */
  @Override
  public boolean mayBeEditedCopy(String splitId, String otherId) throws IOException {
    LineSample sample = getSample(splitId);
    LineSample otherSample = getSample(otherId);
    return isBackupName(splitId, otherId)
        || isBackupName(otherId, splitId)
        || isRotatedOriginal(splitId, otherId)
        || (sample.leadingBlankLineCount() == otherSample.leadingBlankLineCount()
            && (sample.sharesMostLines(otherSample)
                || (mayNameBackup(splitId, otherId) && hasEventsOfBackup(splitId, otherId))
                || (mayNameBackup(otherId, splitId) && hasEventsOfBackup(otherId, splitId))));
  }

  @Override
  public boolean mayBeRotatedEdit(String splitId, String formerId, String backupId)
      throws IOException {
    return (isBackupName(backupId, formerId)
            && Files.exists(FileNames.resolveSplit(sourcePath, formerId)))
        || (getSample(splitId).leadingBlankLineCount()
                == getSample(backupId).leadingBlankLineCount()
            && (getSample(splitId).sharesMostLines(getSample(backupId))
                || (mayNameBackup(formerId, backupId) && hasEventsOfBackup(splitId, backupId))));
  }

  /** A rotation creates the former name again, unlike an operator who renames new input. */
  private boolean isRotatedOriginal(String splitId, String backupId) {
    return streamFormerNames(splitId)
        .anyMatch(
            name ->
                isBackupName(backupId, name)
                    && Files.exists(FileNames.resolveSplit(sourcePath, name)));
  }

  private static Stream<String> streamFormerNames(String rotatedId) {
    return ROTATION_SUFFIX
        .matcher(rotatedId)
        .results()
        .map(suffix -> rotatedId.substring(0, suffix.start()));
  }

  /**
   * Returns whether {@code backupId} is {@code editedId} with a suffix, or was so before rotations.
   */
  private static boolean mayNameBackup(String editedId, String backupId) {
    if (streamFormerNames(editedId)
        .anyMatch(name -> backupId.equals(name + ".old") || isBackupName(backupId, name))) {
      return true;
    }
    Matcher rotated = ROTATED_NAME.matcher(editedId);
    if (rotated.matches()) {
      int nextNumber = Integer.parseInt(requireNonNull(rotated.group(2))) + 1;
      if (backupId.equals(rotated.group(1) + nextNumber)) {
        return true;
      }
    }
    return backupId.length() > editedId.length()
        && backupId.startsWith(editedId)
        && !Character.isDigit(backupId.charAt(editedId.length()));
  }

  private boolean hasEventsOfBackup(String editedId, String backupId) throws IOException {
    LineSequence backup = readLines(backupId, SAMPLE_BYTES, BACKUP_TAIL_BYTES);
    if (backup.uniqueLines().size() < LineSequence.MIN_RUN_LENGTH) {
      return false;
    }
    LineSequence edited = sequencesBySplit.get(editedId);
    if (edited == null) {
      edited = readLines(editedId, SAMPLE_BYTES, SAMPLE_BYTES);
      sequencesBySplit.clear();
      sequencesBySplit.put(editedId, edited);
    }
    return backup.hasEventsIn(edited) || haveRunBeyondSamples(editedId, edited, backupId);
  }

  /** Searches each file for the first and the last lines of the other. */
  private boolean haveRunBeyondSamples(String editedId, LineSequence edited, String backupId)
      throws IOException {
    try (JsonLinesFile editedFile = JsonLinesFile.openSplit(sourcePath, editedId);
        JsonLinesFile backupFile = JsonLinesFile.openSplit(sourcePath, backupId)) {
      return Math.min(editedFile.getSize(), backupFile.getSize())
              > LineSequence.PROBE_INTERVAL_BYTES
          && (LineSequence.readLines(backupFile, SAMPLE_BYTES, SAMPLE_BYTES)
                  .hasRunAtProbe(editedFile)
              || edited.hasRunAtProbe(backupFile));
    }
  }

  private LineSequence readLines(String splitId, int headBytes, int tailBytes) throws IOException {
    try (JsonLinesFile file = JsonLinesFile.openSplit(sourcePath, splitId)) {
      return LineSequence.readLines(file, headBytes, tailBytes);
    }
  }

  private boolean hasOtherFirstLine(SplitPosition read) throws IOException {
    try (JsonLinesFile file = JsonLinesFile.openSplit(sourcePath, read.splitId())) {
      return !file.computeIdentity().orElse(read.identity()).equals(read.identity());
    }
  }

  /** Returns whether {@code name} is that of a backup, whichever other files exist. */
  static boolean isBackupName(String name) {
    return BACKUP_NAME.matcher(name).matches();
  }

  private static boolean isBackupName(String name, String originalName) {
    return name.startsWith(originalName)
        && BACKUP_SUFFIX.matcher(name.substring(originalName.length())).matches();
  }

  private LineSample getSample(String splitId) throws IOException {
    LineSample sample = samplesBySplit.get(splitId);
    if (sample == null) {
      try (JsonLinesFile file = JsonLinesFile.openSplit(sourcePath, splitId)) {
        sample = LineSample.readLines(file);
      }
      samplesBySplit.put(splitId, sample);
    }
    return sample;
  }

  private byte[] getFirstBytes(String splitId) throws IOException {
    byte[] bytes = firstBytesBySplit.get(splitId);
    if (bytes == null) {
      try (JsonLinesFile file = JsonLinesFile.openSplit(sourcePath, splitId)) {
        bytes = readFirstBytes(file);
      }
      firstBytesBySplit.put(splitId, bytes);
    }
    return bytes;
  }

  private static byte[] readFirstBytes(JsonLinesFile file) throws IOException {
    return file.readRange(0, Math.min(file.getSize(), FileFingerprint.MAX_PREFIX_BYTES));
  }

  private static boolean startsWith(byte[] bytes, byte[] prefix) {
    return bytes.length >= prefix.length && !hasDifferentByte(bytes, prefix);
  }

  private static boolean hasDifferentByte(byte[] left, byte[] right) {
    int length = Math.min(left.length, right.length);
    return !Arrays.equals(left, 0, length, right, 0, length);
  }

  private static boolean matchesFile(FileFingerprint expected, JsonLinesFile file)
      throws IOException {
    FileFingerprint actual = FileFingerprint.EMPTY;
    while (actual.endOffset() < expected.endOffset()) {
      actual = actual.extendTowards(expected.endOffset(), file);
    }
    return actual.hasSameContent(expected);
  }

  /** Returns the end of the copy of the last read line that is nearest to its former offset. */
  private static OptionalLong findLastLineEnd(FileFingerprint expected, JsonLinesFile file)
      throws IOException {
    OptionalLong nearest = OptionalLong.empty();
    long nearestDistance = Long.MAX_VALUE;
    long size = expected.endOffset() == 0 ? 0 : file.getSize();
    for (long start = 0; start < size; start += FileFingerprint.STEP_BYTES) {
      long bytesStart = Math.max(0, start - FileFingerprint.BLOCK_BYTES);
      byte[] bytes = file.readRange(bytesStart, Math.min(size, start + FileFingerprint.STEP_BYTES));
      for (int index = (int) (start - bytesStart); index < bytes.length; index++) {
        long lineEnd = bytesStart + index + 1;
        long distance = Math.abs(lineEnd - expected.endOffset());
        if ((bytes[index] == '\n' || lineEnd == size)
            && distance < nearestDistance
            && FileFingerprint.hashLine(bytes, 0, index + 1) == expected.lineChecksum()) {
          nearest = OptionalLong.of(lineEnd);
          nearestDistance = distance;
        }
      }
    }
    return nearest;
  }

  /** Returns the start of the first line at or after {@code offset}, or the file's size. */
  private static long findLineStart(JsonLinesFile file, long offset) throws IOException {
    return offset == 0 ? 0 : Math.min(file.getSize(), file.findLineEnd(offset - 1) + 1);
  }
}
