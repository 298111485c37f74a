package io.keyflow.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/**
 * Converts between file names and split IDs. A file URI holds a name's bytes, whereas a path's
 * string depends on the locale of the process.
 */
final class FileNames {
  /** Precedes the percent-encoded form of a name that is not UTF-8. No name has a slash. */
  private static final String ENCODED_PREFIX = "./";

  private FileNames() {}

  static String getSplitId(Path file) {
    URI uri = file.toUri();
    String name = getLastSegment(requireNonNull(uri.getPath()));
    return name.contains("\uFFFD")
        ? ENCODED_PREFIX + getLastSegment(requireNonNull(uri.getRawPath()))
        : name;
  }

  /** Returns the file of split {@code splitId} of the source at {@code sourcePath}. */
  static Path resolveSplit(Path sourcePath, String splitId) throws NoSuchFileException {
    if (!Files.isDirectory(sourcePath)) {
      if (!splitId.equals(getSplitId(sourcePath))) {
        throw new NoSuchFileException(splitId); // A predecessor of the single input file.
      }
      return sourcePath;
    }
    String encodedName =
        splitId.startsWith(ENCODED_PREFIX)
            ? splitId.substring(ENCODED_PREFIX.length())
            : URLEncoder.encode(splitId, UTF_8).replace("+", "%20");
    return sourcePath.resolve(
        requireNonNull(Path.of(URI.create("file:///" + encodedName)).getFileName()));
  }

  private static String getLastSegment(String path) {
    return path.substring(path.lastIndexOf('/') + 1);
  }
}
