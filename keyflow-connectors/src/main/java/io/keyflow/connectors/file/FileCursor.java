package io.keyflow.connectors.file;

import io.keyflow.api.connector.RecordHandler;
import io.keyflow.api.connector.ResumePosition;
import io.keyflow.api.connector.SplitPosition;
import io.keyflow.api.connector.SplitUnavailableException;
import io.keyflow.connectors.file.FileProgress.State;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The read position in one file. The file is opened for each batch, so a directory of any size uses
 * one descriptor at a time, and a replaced file, or an edit that has moved the position, is
 * detected before any of it is delivered.
 *
 * <p>Thread ownership: that of its reader. Invariant: the position is at the start or the end of a
 * line.
 */
final class FileCursor {
  /** What the cursors of one assignment share. */
  record Context(
      Path sourcePath,
      boolean followsRotation,
      EditDetector.Budget editDetectionBudget,
      RenameDetector renameDetector) {}

  private static final Logger LOG = LoggerFactory.getLogger(FileCursor.class);

  static final int BATCH_BYTES = 256 << 10;
  private static final int REJECTED_PREFIX_BYTES = 1024;

  /** A partial line that does not grow for this long is reported. */
  private static final long PARTIAL_LINE_REPORT_NANOS = Duration.ofSeconds(3).toNanos();

  /** How often a deleted file is checked for its return. An end is valid for 500 ms. */
  private static final long DELETED_CHECK_NANOS = Duration.ofMillis(400).toNanos();

  private final Context context;
  private final SplitPosition split;
  private final int splitIndex;
  private final EditDetector editDetector;
  private final FileFingerprint catchUpFingerprint;

  /** The stored fingerprint if it ends after the start position, and otherwise an empty one. */
  private final FileFingerprint deliveredFingerprint;

  private long position;
  private FileFingerprint fingerprint;
  private boolean isAtEnd;
  private State state;
  private List<Integer> nameChecksums;
  private boolean hasRecordedName;

  /**
   * Whether the file is gone after it was read to its end, and was not found under another name.
   */
  private boolean isDeleted;

  private long nextDeletedCheckNanos;
  private @Nullable ResumePosition resumePosition;
  private @Nullable IOException failure;
  private long endOffsetNanos = System.nanoTime();
  private long knownEndOffset = -1;
  private long deliveredCount;
  private long observedSize = -1;
  private long sizeChangeNanos;

  FileCursor(Context context, ResumePosition start, int splitIndex)
      throws SplitUnavailableException {
    this.context = context;
    this.split = start.position();
    FileProgress progress = FileProgress.parseProgress(split.splitId(), start.fingerprint());
    this.isAtEnd = progress.isReadToEnd(split.offset());
    this.state = progress.state();
    this.nameChecksums = progress.nameChecksums();
    FileFingerprint stored = progress.fingerprint();
    boolean isAhead = stored.endOffset() > split.offset();
    this.fingerprint = isAhead ? FileFingerprint.EMPTY : stored;
    this.deliveredFingerprint = isAhead ? stored : FileFingerprint.EMPTY;
    this.catchUpFingerprint =
        FileProgress.parseProgress(split.splitId(), start.regainFingerprint()).fingerprint();
    this.editDetector = new EditDetector(context.editDetectionBudget());
    this.splitIndex = splitIndex;
    this.position = split.offset();
  }

  long getPosition() {
    return position;
  }

  /** Returns the same object until the position or its fingerprint changes. */
  ResumePosition getResumePosition() {
    if (resumePosition == null || resumePosition.position().offset() != position) {
      // From one batch on, the computed fingerprint identifies the file, and survives a seek.
      FileFingerprint saved =
          fingerprint.endOffset() < Math.min(deliveredFingerprint.endOffset(), BATCH_BYTES)
              ? deliveredFingerprint
              : fingerprint;
      resumePosition =
          new ResumePosition(
              split.withOffset(position),
              new FileProgress(saved, isAtEnd, state, nameChecksums).formatProgress());
    }
    return resumePosition;
  }

  /** Returns what kept the latest {@link #readBatch} from reading further, or null. */
  @Nullable IOException getFailure() {
    return failure;
  }

  long getDeliveredCount() {
    return deliveredCount;
  }

  long getKnownEndOffset() {
    return knownEndOffset;
  }

  long getLagAgeNanos() {
    return System.nanoTime() - endOffsetNanos;
  }

  long fetchEndOffset() throws IOException {
    try (JsonLinesFile file = openFile()) {
      return file == null ? position : refreshEndOffset(file);
    }
  }

  /** Looks at the file without reading a line, unless that was done within {@code maxAgeNanos}. */
  void refreshLag(long maxAgeNanos) {
    if (getLagAgeNanos() < maxAgeNanos) {
      return;
    }
    try {
      var _ = fetchEndOffset();
    } catch (IOException e) {
      failure = e;
      knownEndOffset = -1;
    }
  }

  /** Extrapolates from the mean length of the lines read so far. */
  long estimateLagRecords() {
    if (knownEndOffset == position) {
      return 0;
    }
    return deliveredCount == 0 || knownEndOffset < 0
        ? -1
        : Math.ceilDiv(knownEndOffset - position, (position - split.offset()) / deliveredCount);
  }

  /**
   * Delivers the next lines, up to the one that reaches {@code maxBytes}, and returns whether it
   * has made progress.
   */
  boolean readBatch(RecordHandler handler, long maxBytes) {
    try (JsonLinesFile file = openFile()) {
      if (file == null) {
        failure = null;
        return false;
      }
      boolean hasProgress = readBatch(file, handler, maxBytes);
      recordProgress(
          fingerprint.endOffset() == knownEndOffset && !file.hasPartialLine(knownEndOffset),
          State.INTACT);
      if (!hasRecordedName) {
        hasRecordedName = true;
        nameChecksums = FileProgress.addName(nameChecksums, split.splitId());
        resumePosition = null;
      }
      failure = findPartialLine(file);
      return hasProgress;
    } catch (IOException e) {
      failure = e;
      knownEndOffset = -1;
      return false;
    }
  }

  private void recordProgress(boolean newIsAtEnd, State newState) {
    if (isAtEnd != newIsAtEnd || state != newState) {
      isAtEnd = newIsAtEnd;
      state = newState;
      resumePosition = null;
    }
  }

  private @Nullable IOException findPartialLine(JsonLinesFile file) throws IOException {
    if (file.getSize() != observedSize) {
      observedSize = file.getSize();
      sizeChangeNanos = endOffsetNanos;
    }
    return position == knownEndOffset
            && endOffsetNanos - sizeChangeNanos >= PARTIAL_LINE_REPORT_NANOS
            && file.hasPartialLine(position)
        ? new IOException(file.describePartialLine(position))
        : null;
  }

  private boolean readBatch(JsonLinesFile file, RecordHandler handler, long maxBytes)
      throws IOException {
    long endOffset = refreshEndOffset(file);
    // One read returns both the new lines and the last bytes before them.
    long batchStart = fingerprint.getTailStart();
    long batchEnd = Math.min(endOffset, fingerprint.endOffset() + BATCH_BYTES);
    byte[] batch = file.readRange(batchStart, batchEnd);
    if (!fingerprint.matchesTail(batch) || editDetector.isEdited(file, fingerprint)) {
      throw recordChange(
          "the lines at offsets 0 to %d were edited after they were read"
              .formatted(fingerprint.endOffset() - 1));
    }
    if (lacksUnreadLines(file, deliveredFingerprint)) {
      throw recordChange(
          "it was changed before offset %d while those lines waited to be processed"
              .formatted(deliveredFingerprint.endOffset()));
    }
    if (lacksUnreadLines(file, catchUpFingerprint)) {
      throw createUnavailableError(
          "it no longer has the lines up to offset %d, which were read before a recovery. Restore the file"
              .formatted(catchUpFingerprint.endOffset() - 1));
    }
    FileFingerprint verified = editDetector.getVerifiedFingerprint();
    if (verified != null && !fingerprint.withPrefixesOf(verified).equals(fingerprint)) {
      fingerprint = fingerprint.withPrefixesOf(verified);
      resumePosition = null;
    }
    if (fingerprint.endOffset() == endOffset) {
      return false;
    }
    // The fingerprint is behind after a long line, and at a position that had none.
    if (fingerprint.endOffset() == position) {
      readLines(file, batch, batchStart, handler, maxBytes);
    }
    fingerprint = fingerprint.extendTo(Math.min(position, batchEnd), batch);
    resumePosition = null;
    return true;
  }

  private boolean lacksUnreadLines(JsonLinesFile file, FileFingerprint expected)
      throws IOException {
    return position < expected.endOffset() && !expected.matchesTail(file);
  }

  /** Delivers the lines of {@code batch} from the position. Blank lines only advance it. */
  private void readLines(
      JsonLinesFile file, byte[] batch, long batchStart, RecordHandler handler, long maxBytes)
      throws IOException {
    long firstLineStart = position == 0 ? file.findContentStart() : position;
    position = firstLineStart;
    for (int index = (int) (position - batchStart); index < batch.length; index++) {
      if (batch[index] == '\n') {
        deliverLine(batch, (int) (position - batchStart), index, handler);
        position = batchStart + index + 1;
        if (position - firstLineStart >= maxBytes || handler.shouldEndPoll()) {
          return;
        }
      }
    }
    if (position == firstLineStart) {
      readSingleLine(file, handler);
    }
  }

  /** Reads a line that is longer than a batch or has no newline. */
  private void readSingleLine(JsonLinesFile file, RecordHandler handler) throws IOException {
    long lineEnd = file.findLineEnd(position);
    if (lineEnd - position > JsonLinesFile.MAX_LINE_BYTES) {
      String cause =
          "The line has %d bytes, the limit is %d"
              .formatted(lineEnd - position, JsonLinesFile.MAX_LINE_BYTES);
      handler.onInvalidRecord(
          splitIndex, position, file.readRange(position, position + REJECTED_PREFIX_BYTES), cause);
      deliveredCount++;
    } else {
      byte[] line = file.readRange(position, lineEnd);
      deliverLine(line, 0, line.length, handler);
    }
    position = Math.min(lineEnd + 1, file.getSize());
  }

  private void deliverLine(byte[] array, int startIndex, int endIndex, RecordHandler handler) {
    int length = endIndex - startIndex;
    while (length > 0 && JsonLinesFile.isWhitespace(array[startIndex + length - 1])) {
      length--;
    }
    if (length > 0) {
      handler.onRecord(splitIndex, position, -1, array, startIndex, length);
      deliveredCount++;
    }
  }

  private long refreshEndOffset(JsonLinesFile file) throws IOException {
    requireSameFile(file);
    knownEndOffset =
        file.getSize() == position ? position : Math.max(position, file.findReadableEnd());
    return knownEndOffset;
  }

  private void requireSameFile(JsonLinesFile file) throws IOException {
    if (file.getSize() < position) {
      throw recordChange("it was truncated to " + file.getSize() + " bytes");
    }
    if (!file.computeIdentity().equals(Optional.of(split.identity()))) {
      throw recordChange("its first line has changed");
    }
    // The next rotation gives this name to another file, and a shared first line proves nothing.
    if (isAtEnd
        && file.getSize() > position
        && nameChecksums.size() > 1
        && new FileProgress(fingerprint, true, state, nameChecksums)
            .hasEndedAfterRename(split.splitId(), position)
        && file.findSecondLineStart() >= position
        && file.findSecondLineStart() < file.getSize()) {
      throw recordChange("it had one line after it was renamed, and may be another file now");
    }
  }

  /** Returns null if the file was deleted or emptied after it had been read to its end. */
  private @Nullable JsonLinesFile openFile() throws IOException {
    long openNanos = System.nanoTime();
    if (isDeleted && openNanos - nextDeletedCheckNanos < 0) {
      return null;
    }
    JsonLinesFile file;
    try {
      file = JsonLinesFile.openSplit(context.sourcePath(), split.splitId());
    } catch (NoSuchFileException _) {
      acceptDeletion("it does not exist on this worker");
      endOffsetNanos = openNanos;
      return null;
    }
    if (file.getSize() == 0) {
      file.close();
      if (!context.followsRotation() && state != State.DELETED) {
        recordProgress(isAtEnd, State.CHANGED);
      }
      acceptDeletion("it was truncated to 0 bytes");
      endOffsetNanos = openNanos;
      return null;
    }
    isDeleted = false;
    endOffsetNanos = openNanos;
    return file;
  }

  /** Throws unless all that the file was seen to have is read, and no other file has it. */
  private void acceptDeletion(String cause) throws IOException {
    if (!isDeleted) {
      if (state == State.CHANGED && !context.followsRotation()) {
        throw createUnavailableError(
            cause + ", and is not known to have ended unchanged. Restore the file");
      }
      if (!isAtEnd
          || catchUpFingerprint.endOffset() > position
          || !Files.exists(context.sourcePath())) {
        throw createUnavailableError(cause + ", and may have had further lines. Restore the file");
      }
      boolean isNewlyMissing = state != State.DELETED;
      recordProgress(true, State.DELETED);
      Optional<String> newName =
          context.renameDetector().findNewName(split.splitId(), split.identity(), fingerprint);
      if (newName.isPresent()) {
        throw new IOException(
            "File '%s' of source %s waits until its position has moved to '%s'"
                .formatted(split.splitId(), context.sourcePath(), newName.get()));
      }
      if (isNewlyMissing) {
        LOG.info(
            "File '{}' of source {} is gone after it was read to its last known end, at offset {}",
            split.splitId(),
            context.sourcePath(),
            position);
      }
    }
    isDeleted = true;
    knownEndOffset = position;
    nextDeletedCheckNanos = System.nanoTime() + DELETED_CHECK_NANOS;
  }

  /** The checkpoint keeps the change, so that a later rename is not taken for a deletion. */
  private SplitUnavailableException recordChange(String cause) {
    recordProgress(isAtEnd, State.CHANGED);
    return createUnavailableError(
        cause
            + (context.followsRotation() ? ". Unless it was rotated, restore" : ". Restore")
            + " the file, or give the byte offset of its next line with `keyflow restore --positions FILE`");
  }

  private SplitUnavailableException createUnavailableError(String cause) {
    return new SplitUnavailableException(
        "Cannot read file '%s' of source %s from offset %d: %s"
            .formatted(split.splitId(), context.sourcePath(), position, cause));
  }
}
