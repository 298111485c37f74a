package io.keyflow.connectors.file;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * A file with at least one line, as a listing has found it.
 *
 * @param identity see {@link JsonLinesFile#computeIdentity}
 * @param head covers the first {@link FileFingerprint#MAX_PREFIX_BYTES}, or all readable lines
 * @param secondLineStart the offset of the second line that is not blank, or {@code size}
 * @param fileKey stays the same when the file is renamed
 */
record ListedFile(
    Path path,
    String splitId,
    String identity,
    long size,
    FileFingerprint head,
    long secondLineStart,
    Object fileKey) {

  boolean hasSeveralLines() {
    return secondLineStart < size;
  }

  /** Compares the start and the tail of {@code fingerprint}. The reader compares the rest. */
  boolean startsWith(String firstLineIdentity, FileFingerprint fingerprint) throws IOException {
    if (!identity.equals(firstLineIdentity)
        || size < fingerprint.endOffset()
        || !head.hasSamePrefixes(fingerprint)) {
      return false;
    }
    if (head.endOffset() == fingerprint.endOffset()) {
      return head.hasSameContent(fingerprint);
    }
    try (var file = new JsonLinesFile(path)) {
      return fingerprint.matchesTail(file);
    }
  }

  /**
   * Returns whether the shorter of the two files may be the start of the other. It reads only the
   * tail of the shorter one, so an edit before that tail does not exclude a copy.
   */
  boolean hasSameStart(ListedFile other) throws IOException {
    if (!identity.equals(other.identity) || !head.hasSamePrefixes(other.head)) {
      return false;
    }
    if (head.endOffset() == other.head.endOffset() && !head.hasSameContent(other.head)) {
      return false;
    }
    long endOffset = Math.min(size, other.size);
    long startOffset = FileFingerprint.getTailStart(endOffset);
    try (var file = new JsonLinesFile(path);
        var otherFile = new JsonLinesFile(other.path)) {
      return Arrays.equals(
          file.readRange(startOffset, endOffset), otherFile.readRange(startOffset, endOffset));
    }
  }
}
