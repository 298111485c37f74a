package io.keyflow.connectors.file;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import io.keyflow.api.connector.ResumePosition;
import io.keyflow.api.connector.SplitUnavailableException;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * Checksums of a file's first {@code endOffset} bytes. The tail, its last 4 to 8 KiB, has one of
 * its own: it is cheap to check at each read, and the fingerprint can be extended from it without
 * the rest of the file. The result does not depend on the steps in which it was extended.
 *
 * @param headChecksum covers the blocks before the tail
 * @param lineChecksum the {@link #hashLine} of the last line that is not blank, by which a repair
 *     finds that line again
 * @param prefixChecksums cover the first 32, 64, 128 and so on up to {@link #MAX_PREFIX_BYTES}
 *     bytes, so that a shorter file can be compared too. Format v1 has none
 */
record FileFingerprint(
    long endOffset,
    long headChecksum,
    int tailChecksum,
    int lineChecksum,
    List<Integer> prefixChecksums) {
  static final FileFingerprint EMPTY = new FileFingerprint(0, 0, 0, 0, List.of());
  static final int STEP_BYTES = 256 << 10;
  static final int BLOCK_BYTES = 4096;

  /** The tail starts at offset 0 until the fingerprint has this size. */
  static final int MAX_PREFIX_BYTES = 2 * BLOCK_BYTES;

  private static final int MIN_PREFIX_BYTES = 32;

  private static final long ODD_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final Pattern FORMAT =
      Pattern.compile(
          "v[12] end=(\\d+) head=(\\p{XDigit}{1,16}) tail=(\\p{XDigit}{1,8}) line=(\\p{XDigit}{1,8})(?: prefixes=((?:\\p{XDigit}{8}){0,9}))?");

  /**
   * Returns the stored fingerprint. It ends after the position if a record blocks the file, because
   * the reader has delivered later ones.
   */
  static FileFingerprint parseFingerprint(ResumePosition stored) throws SplitUnavailableException {
    if (stored.fingerprint().isEmpty()) {
      return EMPTY;
    }
    Matcher fields = FORMAT.matcher(stored.fingerprint());
    if (!fields.matches()) {
      throw new SplitUnavailableException(
          "The fingerprint of file '%s' is '%s', expected format v1 or v2"
              .formatted(stored.position().splitId(), stored.fingerprint()));
    }
    String prefixes = requireNonNullElse(fields.group(5), "");
    return new FileFingerprint(
        Long.parseLong(requireNonNull(fields.group(1))),
        Long.parseUnsignedLong(requireNonNull(fields.group(2)), 16),
        Integer.parseUnsignedInt(requireNonNull(fields.group(3)), 16),
        Integer.parseUnsignedInt(requireNonNull(fields.group(4)), 16),
        IntStream.range(0, prefixes.length() / 8)
            .mapToObj(index -> HexFormat.fromHexDigits(prefixes, 8 * index, 8 * index + 8))
            .toList());
  }

  /** Hashes the last block of the line that ends at {@code endIndex}, without trailing blanks. */
  static int hashLine(byte[] bytes, int minIndex, int endIndex) {
    int firstIndex = Math.max(minIndex, endIndex - BLOCK_BYTES);
    int lineEnd = endIndex;
    while (lineEnd > firstIndex && JsonLinesFile.isWhitespace(bytes[lineEnd - 1])) {
      lineEnd--;
    }
    int lineStart = lineEnd;
    while (lineStart > Math.max(firstIndex, lineEnd - BLOCK_BYTES / 2)
        && bytes[lineStart - 1] != '\n') {
      lineStart--;
    }
    return computeCrc(bytes, lineStart, lineEnd);
  }

  String formatFingerprint() {
    return (isFormatV1() ? "v1 end=" : "v2 end=")
        + endOffset
        + " head="
        + Long.toHexString(headChecksum)
        + " tail="
        + Integer.toHexString(tailChecksum)
        + " line="
        + Integer.toHexString(lineChecksum)
        + (isFormatV1() ? "" : formatPrefixes());
  }

  boolean isFormatV1() {
    return endOffset >= MIN_PREFIX_BYTES && prefixChecksums.isEmpty();
  }

  /** Adds the prefix checksums of {@code verified}, which covers the same first bytes. */
  FileFingerprint withPrefixesOf(FileFingerprint verified) {
    return new FileFingerprint(
        endOffset, headChecksum, tailChecksum, lineChecksum, verified.prefixChecksums);
  }

  private String formatPrefixes() {
    return " prefixes="
        + prefixChecksums.stream()
            .map(checksum -> HexFormat.of().toHexDigits(checksum.intValue()))
            .collect(joining());
  }

  /** Ignores the prefix checksums, which a fingerprint that began in format v1 lacks. */
  boolean hasSameContent(FileFingerprint other) {
    return endOffset == other.endOffset
        && headChecksum == other.headChecksum
        && tailChecksum == other.tailChecksum;
  }

  /** Returns the size of the shortest prefix that differs from {@code firstBytes} of a file. */
  OptionalInt findDifferentPrefix(byte[] firstBytes) {
    int sizeBytes = MIN_PREFIX_BYTES;
    for (int checksum : prefixChecksums) {
      if (sizeBytes <= firstBytes.length && computeCrc(firstBytes, 0, sizeBytes) != checksum) {
        return OptionalInt.of(sizeBytes);
      }
      sizeBytes *= 2;
    }
    return OptionalInt.empty();
  }

  /** Returns how many of a file's first bytes {@link #findDifferentPrefix} compares. */
  int getComparedPrefixBytes(long fileSize) {
    long sizeBytes =
        Math.min(Long.highestOneBit(fileSize), (MIN_PREFIX_BYTES << prefixChecksums.size()) / 2);
    return sizeBytes < MIN_PREFIX_BYTES ? 0 : (int) sizeBytes;
  }

  boolean hasAllPrefixes() {
    return (MIN_PREFIX_BYTES << prefixChecksums.size()) > MAX_PREFIX_BYTES;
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
        hashLine(bytes, tailIndex, endIndex),
        getTailStart() == 0 ? computePrefixChecksums(bytes, endIndex) : prefixChecksums);
  }

  private static List<Integer> computePrefixChecksums(byte[] bytes, int endIndex) {
    return IntStream.iterate(
            MIN_PREFIX_BYTES,
            size -> size <= Math.min(endIndex, MAX_PREFIX_BYTES),
            size -> 2 * size)
        .mapToObj(size -> computeCrc(bytes, 0, size))
        .toList();
  }

  /** Extends this fingerprint by up to {@link #STEP_BYTES} of {@code file}. */
  FileFingerprint extendTowards(long targetOffset, JsonLinesFile file) throws IOException {
    long newEndOffset = Math.min(targetOffset, endOffset + STEP_BYTES);
    return extendTo(newEndOffset, file.readRange(getTailStart(), newEndOffset));
  }

  private static long getTailStart(long endOffset) {
    return Math.max(0, endOffset / BLOCK_BYTES - 1) * BLOCK_BYTES;
  }

  private static int computeCrc(byte[] bytes, int startIndex, int endIndex) {
    var crc = new CRC32C();
    crc.update(bytes, startIndex, endIndex - startIndex);
    return (int) crc.getValue();
  }
}
