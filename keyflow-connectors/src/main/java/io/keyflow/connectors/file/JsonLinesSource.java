package io.keyflow.connectors.file;

import io.keyflow.api.connector.AccessProbe;
import io.keyflow.api.connector.PositionVerifier;
import io.keyflow.api.connector.Source;
import io.keyflow.api.connector.SourceReader;
import io.keyflow.api.connector.SplitEnumerator;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Reads a JSON Lines file, or the files in a directory, and follows them as they grow. Every node
 * must see the same files at the same path, and files may only be appended to.
 *
 * <p>Each file is a split. Its ID is the file name, its identity is a checksum of its first line,
 * and a record's offset is the byte offset of its line. {@link FileComparison} has the rules for
 * files that are renamed, copied, changed or deleted.
 */
public final class JsonLinesSource implements Source {
  private static final int MAX_PROBED_FILE_COUNT = 1000;

  private final Path path;
  private final boolean followsRotation;

  /** Creates a source whose files are not rotated. */
  public JsonLinesSource(Path path) {
    this(path, false);
  }

  /** With {@code followsRotation}, new content under a known name is new input. */
  public JsonLinesSource(Path path, boolean followsRotation) {
    this.path = path.toAbsolutePath();
    this.followsRotation = followsRotation;
  }

  @Override
  public SplitEnumerator createEnumerator() {
    return new FileEnumerator(path, followsRotation);
  }

  /** The first line names the data, so a file keeps its position when it is renamed. */
  @Override
  public Optional<String> identifyData(String splitId, String identity) {
    return Optional.of(identity);
  }

  @Override
  public boolean canReuseSplitIds() {
    return true;
  }

  @Override
  public SourceReader createReader() {
    return new JsonLinesReader(path, followsRotation);
  }

  /** Opening every file of a large directory would exceed the probe's timeout. */
  @Override
  public AccessProbe createProbe() {
    return () -> FileListing.listFiles(path, MAX_PROBED_FILE_COUNT);
  }

  @Override
  public PositionVerifier createPositionVerifier() {
    return new FilePositionVerifier(path);
  }
}
