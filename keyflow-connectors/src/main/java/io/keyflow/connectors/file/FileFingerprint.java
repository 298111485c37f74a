package io.keyflow.connectors.file;

import java.io.IOException;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * Checksums of a file's first {@code endOffset} bytes. The tail, its last 4 to 8 KiB, has one of
 * its own: it is cheap to check at each read, and the fingerprint can be extended from it without
 * the rest of the file. The result does not depend on the steps in which it was extended.
 *
 * @param headChecksum covers the blocks before the tail
 * @param prefixChecksums cover the first 32, 64, 128 and so on up to {@link #MAX_PREFIX_BYTES}
 *     bytes, by which a {@link PrefixIndex} finds the file. Format v1 has none
 * @param twoLineChecksum covers the first two lines that are not blank, or {@link
 *     #MAX_PREFIX_BYTES} of them, without whitespace or a byte order mark. Empty until they have
 *     ended, and in formats v1 and v2
 */
record FileFingerprint(
    long endOffset,
    long headChecksum,
    int tailChecksum,
    List<Integer> prefixChecksums,
    OptionalInt twoLineChecksum) {
  static final FileFingerprint EMPTY = new FileFingerprint(0, 0, 0, List.of(), OptionalInt.empty());
  static final int STEP_BYTES = 256 << 10;
  static final int BLOCK_BYTES = 4096;

  /** The tail starts at offset 0 until the fingerprint has this size. */
  static final int MAX_PREFIX_BYTES = 2 * BLOCK_BYTES;

  private static final int MIN_PREFIX_BYTES = 32;
  private static final long ODD_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Reads the first {@code endOffset} bytes of {@code file}. */
  static FileFingerprint computeFingerprint(JsonLinesFile file, long endOffset) throws IOException {
    FileFingerprint fingerprint = EMPTY;
    while (fingerprint.endOffset < endOffset) {
      fingerprint = fingerprint.extendTowards(endOffset, file);
    }
    return fingerprint;
  }

  /**
   * Adds the checksums that an earlier format lacks from {@code verified}, which covers the same
   * first bytes. Returns this object if it has them.
   */
  FileFingerprint withPrefixesOf(FileFingerprint verified) {
    return prefixChecksums.size() < verified.prefixChecksums.size()
            || (twoLineChecksum.isEmpty() && verified.twoLineChecksum.isPresent())
        ? new FileFingerprint(
            endOffset,
            headChecksum,
            tailChecksum,
            verified.prefixChecksums,
            verified.twoLineChecksum)
        : this;
  }

  /** Ignores the prefix checksums, which a fingerprint that began in format v1 lacks. */
  boolean hasSameContent(FileFingerprint other) {
    return endOffset == other.endOffset
        && headChecksum == other.headChecksum
        && tailChecksum == other.tailChecksum;
  }

  /** Compares the prefix checksums that both have. */
  boolean hasSamePrefixes(FileFingerprint other) {
    int count = Math.min(prefixChecksums.size(), other.prefixChecksums.size());
    return prefixChecksums.subList(0, count).equals(other.prefixChecksums.subList(0, count))
        && (twoLineChecksum.isEmpty()
            || other.twoLineChecksum.isEmpty()
            || twoLineChecksum.equals(other.twoLineChecksum));
  }

  long getTailStart() {
    return getTailStart(endOffset);
  }

  /** {@code bytes} start at {@link #getTailStart}. */
  boolean matchesTail(byte[] bytes) {
    return computeCrc(bytes, 0, (int) (endOffset - getTailStart())) == tailChecksum;
  }

  boolean matchesTail(JsonLinesFile file) throws IOException {
    return file.getSize() >= endOffset && matchesTail(file.readRange(getTailStart(), endOffset));
  }

  /** {@code bytes} start at {@link #getTailStart}, and reach at least {@code newEndOffset}. */
  FileFingerprint extendTo(long newEndOffset, byte[] bytes) {
    int tailIndex = (int) (getTailStart(newEndOffset) - getTailStart());
    int endIndex = (int) (newEndOffset - getTailStart());
    long head = headChecksum;
    for (int index = 0; index < tailIndex; index += BLOCK_BYTES) {
      head = (head + computeCrc(bytes, index, index + BLOCK_BYTES)) * ODD_MULTIPLIER;
    }
    return new FileFingerprint(
        newEndOffset,
        head,
        computeCrc(bytes, tailIndex, endIndex),
        getTailStart() == 0 ? computePrefixChecksums(bytes, endIndex) : prefixChecksums,
        getTailStart() == 0 ? computeTwoLineChecksum(bytes, endIndex) : twoLineChecksum);
  }

  /** Extends this fingerprint by up to {@link #STEP_BYTES} of {@code file}. */
  FileFingerprint extendTowards(long targetOffset, JsonLinesFile file) throws IOException {
    long newEndOffset = Math.min(targetOffset, endOffset + STEP_BYTES);
    return extendTo(newEndOffset, file.readRange(getTailStart(), newEndOffset));
  }

  static long getTailStart(long endOffset) {
    return Math.max(0, endOffset / BLOCK_BYTES - 1) * BLOCK_BYTES;
  }

  static int computeCrc(byte[] bytes, int startIndex, int endIndex) {
    var crc = new CRC32C();
    crc.update(bytes, startIndex, endIndex - startIndex);
    return (int) crc.getValue();
  }

  private static OptionalInt computeTwoLineChecksum(byte[] bytes, int endIndex) {
    int lineCount = 0;
    boolean isBlank = true;
    var crc = new CRC32C();
    for (int index = JsonLinesFile.findContentStart(bytes); index < endIndex; index++) {
      if (!JsonLinesFile.isWhitespace(bytes[index])) {
        crc.update(bytes[index]);
      }
      if (bytes[index] == '\n' && !isBlank) {
        lineCount++;
      }
      isBlank = bytes[index] == '\n' || (isBlank && JsonLinesFile.isWhitespace(bytes[index]));
      if (lineCount == 2 || index + 1 == MAX_PREFIX_BYTES) {
        return OptionalInt.of((int) crc.getValue());
      }
    }
    return OptionalInt.empty();
  }

  private static List<Integer> computePrefixChecksums(byte[] bytes, int endIndex) {
    return IntStream.iterate(
            MIN_PREFIX_BYTES,
            size -> size <= Math.min(endIndex, MAX_PREFIX_BYTES),
            size -> 2 * size)
        .mapToObj(size -> computeCrc(bytes, 0, size))
        .toList();
  }
}
