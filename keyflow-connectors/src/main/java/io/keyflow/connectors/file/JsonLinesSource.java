package io.keyflow.connectors.file;

import static java.util.Objects.requireNonNullElse;

import io.keyflow.api.connector.AccessProbe;
import io.keyflow.api.connector.PositionVerifier;
import io.keyflow.api.connector.Source;
import io.keyflow.api.connector.SourceReader;
import io.keyflow.api.connector.SplitEnumerator;
import io.keyflow.api.connector.SplitPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Reads a JSON Lines file, or the files in a directory, and follows them as they grow. Every node
 * must see the same files at the same path, and files may only be appended to.
 *
 * <p>Each file is a split. Its ID is the file name, its identity is a checksum of its first line,
 * and a record's offset is the byte offset of its line.
 */
public final class JsonLinesSource implements Source {
  /** GNU {@code sed -i} writes to a name with six random characters, which is rarely a word. */
  private static final Pattern SED_TEMPORARY_NAME =
      Pattern.compile("sed(?![a-z]*[0-9]*$)[A-Za-z0-9]{6}");

  private static final int MAX_PROBED_FILE_COUNT = 1000;

  private final Path path;

  public JsonLinesSource(Path path) {
    this.path = path.toAbsolutePath();
  }

  @Override
  public SplitEnumerator createEnumerator() {
    return new SplitEnumerator() {
      private final List<String> omissions = new ArrayList<>();

      private final Map<String, Object> fileKeysBySplit = new HashMap<>();

      // A copy is compared again only after it has changed.
      private final Map<List<SplitPosition>, JsonLinesFile.Version> prefixVersions =
          new HashMap<>();

      @Override
      public List<SplitPosition> discoverSplits() throws IOException {
        omissions.clear();
        fileKeysBySplit.clear();
        List<SplitPosition> splits =
            JsonLinesSource.this.discoverSplits(Long.MAX_VALUE, omissions, fileKeysBySplit);
        prefixVersions.keySet().removeIf(pair -> !splits.containsAll(pair));
        return splits;
      }

      @Override
      public Object getSplitKey(SplitPosition discovered) {
        return fileKeysBySplit.getOrDefault(discovered.splitId(), discovered.splitId());
      }

      @Override
      public boolean isPrefixOf(SplitPosition split, SplitPosition other) throws IOException {
        if (!split.identity().equals(other.identity())) {
          return false;
        }
        try (JsonLinesFile file = JsonLinesFile.openSplit(path, split.splitId());
            JsonLinesFile otherFile = JsonLinesFile.openSplit(path, other.splitId())) {
          List<SplitPosition> pair = List.of(split, other);
          boolean isPrefix =
              file.getSize() <= otherFile.getSize()
                  && (file.getVersion().equals(prefixVersions.get(pair))
                      || file.hasSameStart(otherFile));
          if (isPrefix) {
            prefixVersions.put(pair, file.getVersion());
          }
          return isPrefix;
        }
      }

      @Override
      public List<String> describeOmittedSplits() {
        return List.copyOf(omissions);
      }
    };
  }

  /** The first line names the data, so a file keeps its position when it is renamed. */
  @Override
  public Optional<String> identifyData(String splitId, String identity) {
    return Optional.of(identity);
  }

  @Override
  public boolean isBackupName(String splitId) {
    return !splitId.equals(FileNames.getSplitId(path))
        && FilePositionVerifier.isBackupName(splitId);
  }

  @Override
  public SourceReader createReader() {
    return new JsonLinesReader(path);
  }

  /** Opening every file of a large directory would exceed the probe's timeout. */
  @Override
  public AccessProbe createProbe() {
    return () -> discoverSplits(MAX_PROBED_FILE_COUNT, new ArrayList<>(), new HashMap<>());
  }

  @Override
  public PositionVerifier createPositionVerifier() {
    return new FilePositionVerifier(path);
  }

  private List<SplitPosition> discoverSplits(
      long maxFileCount, List<String> omissions, Map<String, Object> fileKeysBySplit)
      throws IOException {
    List<SplitPosition> splits = new ArrayList<>();
    Set<Object> fileKeys = new HashSet<>();
    for (Path filePath : listFiles(maxFileCount)) {
      if (!filePath.equals(path) && SED_TEMPORARY_NAME.matcher(getFileName(filePath)).matches()) {
        omissions.add(
            "File %s is not read, because it may be the temporary file of `sed -i`. If it is new input, rename it."
                .formatted(filePath));
        continue;
      }
      try (var file = new JsonLinesFile(filePath)) {
        Object fileKey = requireNonNullElse(file.getVersion().fileKey(), filePath);
        if (!fileKeys.add(fileKey)) {
          continue; // A link to a file that is already listed.
        }
        Optional<String> identity = file.computeIdentity();
        if (identity.isPresent()) {
          splits.add(new SplitPosition(FileNames.getSplitId(filePath), identity.get(), 0));
          fileKeysBySplit.put(splits.getLast().splitId(), fileKey);
        } else if (file.hasPartialLine(0)) {
          omissions.add(file.describePartialLine(file.findReadableEnd()));
        }
      } catch (NoSuchFileException e) {
        throw new IOException("The JSON Lines source " + filePath + " does not exist", e);
      }
    }
    return splits;
  }

  private List<Path> listFiles(long maxFileCount) throws IOException {
    if (!Files.isDirectory(path)) {
      return List.of(path);
    }
    try (Stream<Path> entries = Files.list(path)) {
      Map<Boolean, List<Path>> filesByIsLink =
          entries
              .filter(JsonLinesSource::isInputFile)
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
