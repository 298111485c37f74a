package io.keyflow.connectors.file;

import io.keyflow.api.connector.RecordHandler;
import io.keyflow.api.connector.ResumePosition;
import io.keyflow.api.connector.SplitPosition;
import io.keyflow.api.connector.SplitUnavailableException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The read position in one file. The file is opened for each batch, so a directory of any size uses
 * one descriptor at a time, and a replaced file, or an edit that has moved the position, is
 * detected before any of it is delivered.
 *
 * <p>Thread ownership: that of its reader. Invariant: the position is at the start or the end of a
 * line.
 */
final class FileCursor {
  static final int BATCH_BYTES = 256 << 10;
  private static final int REJECTED_PREFIX_BYTES = 1024;

  /** A partial line that does not grow for this long is reported. */
  private static final long PARTIAL_LINE_REPORT_NANOS = Duration.ofSeconds(3).toNanos();

  private final Path sourcePath;
  private final SplitPosition split;
  private final int splitIndex;
  private final EditDetector editDetector;
  private final FileFingerprint catchUpFingerprint;

  /** The stored fingerprint if it ends after the start position, and otherwise an empty one. */
  private final FileFingerprint deliveredFingerprint;

  private long position;
  private FileFingerprint fingerprint;
  private @Nullable ResumePosition resumePosition;
  private @Nullable IOException failure;
  private long endOffsetNanos = System.nanoTime();
  private long knownEndOffset = -1;
  private long deliveredCount;
  private long observedSize = -1;
  private long sizeChangeNanos;

  FileCursor(Path sourcePath, ResumePosition start, int splitIndex, EditDetector.Budget budget)
      throws SplitUnavailableException {
    this.sourcePath = sourcePath;
    this.split = start.position();
    FileFingerprint stored = FileFingerprint.parseFingerprint(start);
    boolean isAhead = stored.endOffset() > split.offset();
    this.fingerprint = isAhead ? FileFingerprint.EMPTY : stored;
    this.deliveredFingerprint = isAhead ? stored : FileFingerprint.EMPTY;
    this.catchUpFingerprint =
        FileFingerprint.parseFingerprint(new ResumePosition(split, start.catchUpFingerprint()));
    this.editDetector = new EditDetector(budget);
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
      resumePosition = new ResumePosition(split.withOffset(position), saved.formatFingerprint());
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
      return refreshEndOffset(file);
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
      boolean hasProgress = readBatch(file, handler, maxBytes);
      failure = findPartialLine(file);
      return hasProgress;
    } catch (IOException e) {
      failure = e;
      knownEndOffset = -1;
      return false;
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
      throw createUnavailableError(
          "the lines at offsets 0 to %d were edited after they were read"
              .formatted(fingerprint.endOffset() - 1));
    }
    requireUnreadLines(file, deliveredFingerprint);
    requireUnreadLines(file, catchUpFingerprint);
    FileFingerprint verified = editDetector.getVerifiedFingerprint();
    if (verified != null && fingerprint.isFormatV1()) {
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

  private void requireUnreadLines(JsonLinesFile file, FileFingerprint expected) throws IOException {
    if (position < expected.endOffset() && !expected.matchesTail(file)) {
      throw createUnavailableError(
          "it no longer has the lines up to offset %d, which were read before a recovery or a retry"
              .formatted(expected.endOffset() - 1));
    }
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
    if (file.getSize() < position) {
      throw createUnavailableError("it was truncated to " + file.getSize() + " bytes");
    }
    if (!file.computeIdentity().equals(Optional.of(split.identity()))) {
      throw createUnavailableError("its first line has changed");
    }
    knownEndOffset =
        file.getSize() == position ? position : Math.max(position, file.findReadableEnd());
    return knownEndOffset;
  }

  private JsonLinesFile openFile() throws IOException {
    try {
      long openNanos = System.nanoTime();
      JsonLinesFile file = JsonLinesFile.openSplit(sourcePath, split.splitId());
      endOffsetNanos = openNanos;
      return file;
    } catch (NoSuchFileException _) {
      throw createUnavailableError("it does not exist on this worker");
    }
  }

  private SplitUnavailableException createUnavailableError(String cause) {
    return new SplitUnavailableException(
        "Cannot read file '%s' of source %s from offset %d: %s. Restore the file; input files may only be appended to"
            .formatted(split.splitId(), sourcePath, position, cause));
  }
}
