package io.keyflow.connectors.file;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;

/**
 * Tells a reader whether a missing file has another name now. Such a file may have unread lines, so
 * its split is not idle. One listing serves all files that it lacks.
 *
 * <p>Thread ownership: that of its reader.
 */
final class RenameDetector {
  private static final long MAX_LISTING_AGE_NANOS = Duration.ofSeconds(1).toNanos();

  private final Path sourcePath;
  private FileListing listing = FileListing.EMPTY;
  private PrefixIndex<ListedFile> index = new PrefixIndex<>();
  private long expiryNanos = System.nanoTime();

  RenameDetector(Path sourcePath) {
    this.sourcePath = sourcePath;
  }

  /**
   * Returns a file that starts with the bytes of {@code fingerprint}. Ignores a match of only the
   * first line of a longer file, because that can be a header.
   */
  Optional<String> findNewName(String splitId, String identity, FileFingerprint fingerprint)
      throws IOException {
    if (System.nanoTime() - expiryNanos >= 0 || listing.filesBySplit().containsKey(splitId)) {
      listing = FileListing.listFiles(sourcePath, Long.MAX_VALUE);
      index = listing.createIndex();
      expiryNanos = System.nanoTime() + MAX_LISTING_AGE_NANOS;
    }
    for (ListedFile file : index.findExtending(identity, fingerprint)) {
      boolean mayBeHeader =
          fingerprint.endOffset() <= file.secondLineStart()
              && (file.hasSeveralLines() || index.findSharingFirstLine(identity).size() > 1);
      if (!mayBeHeader && file.startsWith(identity, fingerprint)) {
        return Optional.of(file.splitId());
      }
    }
    return Optional.empty();
  }
}
