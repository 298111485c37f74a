package io.keyflow.connectors.file;

import io.keyflow.api.connector.PositionVerifier;
import io.keyflow.api.connector.ResumePosition;
import io.keyflow.api.connector.SplitPosition;
import io.keyflow.api.connector.SplitUnavailableException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/** Compares all bytes before a position with a file. It never searches a changed file. */
final class FilePositionVerifier implements PositionVerifier {
  private final Path sourcePath;

  FilePositionVerifier(Path sourcePath) {
    this.sourcePath = sourcePath;
  }

  @Override
  public Optional<Repair> verifyPosition(ResumePosition stored) throws IOException {
    SplitPosition position = stored.position();
    FileFingerprint expected =
        FileProgress.parseProgress(position.splitId(), stored.fingerprint()).fingerprint();
    try (JsonLinesFile file = JsonLinesFile.openSplit(sourcePath, position.splitId())) {
      String identity = file.computeIdentity().orElse(position.identity());
      String change;
      if (!identity.equals(position.identity())) {
        change = "its first line has changed";
      } else if (file.getSize() < Math.max(position.offset(), expected.endOffset())) {
        change = "it was shortened to %d bytes".formatted(file.getSize());
      } else if (!FileFingerprint.computeFingerprint(file, expected.endOffset())
          .hasSameContent(expected)) {
        change = "it was edited before offset %d".formatted(expected.endOffset());
      } else {
        return Optional.empty();
      }
      // Reading does not continue there. It only tells older state how far it must catch up.
      long reachableOffset =
          identity.equals(position.identity())
              ? Math.min(position.offset(), file.findReadableEnd())
              : 0;
      return Optional.of(
          new Repair(
              new SplitPosition(position.splitId(), identity, reachableOffset),
              "%s after it was read up to offset %d".formatted(change, position.offset()),
              /* requiresPosition= */ true));
    }
  }

  @Override
  public ResumePosition resolveOffset(SplitPosition discovered, long offset) throws IOException {
    try (JsonLinesFile file = JsonLinesFile.openSplit(sourcePath, discovered.splitId())) {
      long endOffset = file.findReadableEnd();
      if (offset < 0 || offset > endOffset) {
        throw new SplitUnavailableException(
            "offset %d is outside the file, expected a byte offset from 0 to %d"
                .formatted(offset, endOffset));
      }
      long nextLineStart =
          offset <= file.findContentStart()
              ? offset
              : Math.min(endOffset, file.findLineEnd(offset - 1) + 1);
      if (file.findNonBlank(offset) < nextLineStart
          || (offset > 0 && offset < file.findContentStart())) {
        throw new SplitUnavailableException(
            "offset %d is inside a line, expected the byte offset at which a line starts, such as %d"
                .formatted(offset, Math.max(nextLineStart, file.findContentStart())));
      }
      // Like a discovery, this covers the file's start even if the offset precedes it.
      long coveredBytes = Math.max(offset, Math.min(endOffset, FileFingerprint.MAX_PREFIX_BYTES));
      return new ResumePosition(
          new SplitPosition(
              discovered.splitId(), file.computeIdentity().orElse(discovered.identity()), offset),
          FileProgress.createStart(
                  discovered.splitId(), FileFingerprint.computeFingerprint(file, coveredBytes))
              .formatProgress());
    }
  }
}
