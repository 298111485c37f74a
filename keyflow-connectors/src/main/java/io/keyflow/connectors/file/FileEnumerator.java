package io.keyflow.connectors.file;

import io.keyflow.api.connector.ResumePosition;
import io.keyflow.api.connector.SplitComparison;
import io.keyflow.api.connector.SplitEnumerator;
import io.keyflow.api.connector.SplitPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Lists the files of a source. All other methods refer to the latest listing.
 *
 * <p>Thread ownership: see {@link SplitEnumerator}.
 */
final class FileEnumerator implements SplitEnumerator {
  private final Path sourcePath;
  private final boolean followsRotation;
  private FileListing listing = FileListing.EMPTY;

  FileEnumerator(Path sourcePath, boolean followsRotation) {
    this.sourcePath = sourcePath;
    this.followsRotation = followsRotation;
  }

  @Override
  public List<SplitPosition> discoverSplits() throws IOException {
    listing = FileListing.listFiles(sourcePath, Long.MAX_VALUE);
    return listing.filesBySplit().values().stream()
        .map(file -> new SplitPosition(file.splitId(), file.identity(), 0))
        .toList();
  }

  /** Ties the position to this file, although another one can take its name before it is read. */
  @Override
  public String getStartFingerprint(SplitPosition discovered) {
    return findFile(discovered)
        .map(file -> FileProgress.createStart(file.splitId(), file.head()).formatProgress())
        .orElse("");
  }

  @Override
  public Optional<SplitComparison> compareSplits(List<ResumePosition> positions)
      throws IOException {
    return Optional.of(
        new FileComparison(sourcePath, listing, followsRotation).comparePositions(positions));
  }

  @Override
  public Object getSplitKey(SplitPosition discovered) {
    return findFile(discovered).map(ListedFile::fileKey).orElse(discovered.splitId());
  }

  @Override
  public boolean isPrefixOf(SplitPosition split, SplitPosition other) throws IOException {
    Optional<ListedFile> file = findFile(split);
    Optional<ListedFile> otherFile = findFile(other);
    return file.isPresent()
        && otherFile.isPresent()
        && file.get().size() <= otherFile.get().size()
        && file.get().hasSameStart(otherFile.get());
  }

  @Override
  public List<String> describeOmittedSplits() {
    return List.copyOf(listing.omissions());
  }

  private Optional<ListedFile> findFile(SplitPosition split) {
    return Optional.ofNullable(listing.filesBySplit().get(split.splitId()));
  }
}
