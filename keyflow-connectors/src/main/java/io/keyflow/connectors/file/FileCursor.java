package io.keyflow.connectors.file;

import io.keyflow.api.connector.RecordHandler;
import io.keyflow.api.connector.SplitPosition;
import io.keyflow.api.connector.SplitUnavailableException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The read position in one file. The file is opened for each batch, so a directory of any size uses
 * one descriptor at a time, and a replaced file is detected before any of it is delivered.
 *
 * <p>Thread ownership: that of its reader. Invariant: the position is at the start or the end of a
 * line.
 */
final class FileCursor {
  private static final int BATCH_BYTES = 256 << 10;
  private static final int REJECTED_PREFIX_BYTES = 1024;

  private final Path sourcePath;
  private final SplitPosition split;
  private final int splitIndex;
  private long position;
  private long knownEndOffset = -1;
  private long deliveredCount;

  FileCursor(Path sourcePath, SplitPosition split, int splitIndex) {
    this.sourcePath = sourcePath;
    this.split = split;
    this.splitIndex = splitIndex;
    this.position = split.offset();
  }

  long getPosition() {
    return position;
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
    return deliveredCount == 0
        ? -1
        : Math.ceilDiv(knownEndOffset - position, (position - split.offset()) / deliveredCount);
  }

  /** Delivers the next lines and returns their count. Blank lines only advance the position. */
  int readBatch(RecordHandler handler) throws IOException {
    long previousCount = deliveredCount;
    try (JsonLinesFile file = openFile()) {
      long endOffset = refreshEndOffset(file);
      if (position == endOffset) {
        return 0;
      }
      long batchStart = position == 0 ? file.findContentStart() : position;
      position = batchStart;
      byte[] batch = file.readRange(batchStart, Math.min(endOffset, batchStart + BATCH_BYTES));
      for (int index = 0; index < batch.length; index++) {
        if (batch[index] == '\n') {
          deliverLine(batch, (int) (position - batchStart), index, handler);
          position = batchStart + index + 1;
        }
      }
      if (position == batchStart) {
        readSingleLine(file, handler);
      }
    }
    return (int) (deliveredCount - previousCount);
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
      return new JsonLinesFile(
          Files.isDirectory(sourcePath) ? sourcePath.resolve(split.splitId()) : sourcePath);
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
