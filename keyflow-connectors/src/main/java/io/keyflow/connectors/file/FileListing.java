package io.keyflow.connectors.file;

import static java.util.Objects.requireNonNullElse;

import io.keyflow.api.connector.MissingInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The input files of a source at one time.
 *
 * @param filesBySplit ordered by name, with symbolic links last
 * @param omissions describes the files that are not input yet
 */
record FileListing(Map<String, ListedFile> filesBySplit, List<String> omissions) {
  static final FileListing EMPTY = new FileListing(Map.of(), List.of());

  /** GNU {@code sed -i} writes to a name with six random characters, which is rarely a word. */
  private static final Pattern SED_TEMPORARY_NAME =
      Pattern.compile("sed(?![a-z]*[0-9]*$)[A-Za-z0-9]{6}");

  /** Reads the start of up to {@code maxFileCount} files at {@code sourcePath}. */
  static FileListing listFiles(Path sourcePath, long maxFileCount) throws IOException {
    Map<String, ListedFile> filesBySplit = new LinkedHashMap<>();
    List<String> omissions = new ArrayList<>();
    Set<Object> fileKeys = new HashSet<>();
    for (Path path : listPaths(sourcePath, maxFileCount)) {
      if (!path.equals(sourcePath) && SED_TEMPORARY_NAME.matcher(getFileName(path)).matches()) {
        omissions.add(
            "File %s is not read, because it may be the temporary file of `sed -i`. If it is new input, rename it."
                .formatted(path));
        continue;
      }
      try (var file = new JsonLinesFile(path)) {
        Object fileKey = requireNonNullElse(file.getVersion().fileKey(), path);
        if (!fileKeys.add(fileKey)) {
          continue; // A link to a file that is already listed.
        }
        Optional<String> identity = file.computeIdentity();
        if (identity.isPresent()) {
          ListedFile listed = readHead(path, file, identity.get(), fileKey);
          filesBySplit.put(listed.splitId(), listed);
        } else if (file.hasPartialLine(0)) {
          omissions.add(file.describePartialLine(file.findReadableEnd()));
        }
      } catch (NoSuchFileException e) {
        String message = "The JSON Lines source " + path + " does not exist";
        throw path.equals(sourcePath)
            ? new MissingInputException(message, e)
            : new IOException(message, e);
      }
    }
    return new FileListing(filesBySplit, omissions);
  }

  /**
   * Returns a file beside the single input file {@code sourcePath}, with a name that starts like
   * its own, that has the bytes of {@code fingerprint} and further ones.
   */
  static Optional<Path> findLongerSibling(Path sourcePath, FileFingerprint fingerprint)
      throws IOException {
    Path directory = sourcePath.getParent();
    if (directory == null || Files.isDirectory(sourcePath) || fingerprint.endOffset() == 0) {
      return Optional.empty();
    }
    String stem = getFileName(sourcePath).replaceFirst("(?<=.)\\.[^.]*$", "");
    for (Path path : listPaths(directory, Long.MAX_VALUE)) {
      if (!path.equals(sourcePath) && getFileName(path).startsWith(stem)) {
        try (var file = new JsonLinesFile(path)) {
          if (file.getSize() > fingerprint.endOffset() && fingerprint.matchesTail(file)) {
            return Optional.of(path);
          }
        }
      }
    }
    return Optional.empty();
  }

  PrefixIndex<ListedFile> createIndex() {
    var index = new PrefixIndex<ListedFile>();
    filesBySplit.values().forEach(file -> index.addValue(file.identity(), file.head(), file));
    return index;
  }

  private static ListedFile readHead(Path path, JsonLinesFile file, String identity, Object fileKey)
      throws IOException {
    long headBytes =
        file.getSize() < FileFingerprint.MAX_PREFIX_BYTES
            ? file.findReadableEnd()
            : FileFingerprint.MAX_PREFIX_BYTES;
    return new ListedFile(
        path,
        FileNames.getSplitId(path),
        identity,
        file.getSize(),
        FileFingerprint.computeFingerprint(file, headBytes),
        file.findSecondLineStart(),
        fileKey);
  }

  private static List<Path> listPaths(Path sourcePath, long maxFileCount) throws IOException {
    if (!Files.isDirectory(sourcePath)) {
      return List.of(sourcePath);
    }
    try (Stream<Path> entries = Files.list(sourcePath)) {
      Map<Boolean, List<Path>> filesByIsLink =
          entries
              .filter(FileListing::isInputFile)
              .limit(maxFileCount)
              .sorted()
              .collect(Collectors.partitioningBy(Files::isSymbolicLink));
      return Stream.of(false, true)
          .flatMap(isLink -> filesByIsLink.getOrDefault(isLink, List.of()).stream())
          .toList();
    }
  }

  private static boolean isInputFile(Path entry) {
    String name = getFileName(entry);
    return !name.startsWith(".") && !name.endsWith(".tmp") && Files.isRegularFile(entry);
  }

  private static String getFileName(Path file) {
    return String.valueOf(file.getFileName());
  }
}
