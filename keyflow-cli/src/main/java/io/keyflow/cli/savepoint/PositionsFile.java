package io.keyflow.cli.savepoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.api.graph.IndexNode;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.restore.SplitOffset;
import io.keyflow.protocol.manifest.ImportedOffset;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.manifest.StageWatermark;
import io.keyflow.runtime.Failures;
import io.keyflow.runtime.SafeText;
import io.keyflow.runtime.config.ConfigException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** Reads and writes input positions as JSON Lines of {@link PositionLine}. */
final class PositionsFile {
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private PositionsFile() {}

  /** Writes the positions of {@code manifest}, which is at {@code uri}. */
  static void writePositions(Manifest manifest, String uri, OutputStream output)
      throws IOException {
    var text = new StringBuilder();
    for (PositionLine line : listLines(manifest, uri)) {
      text.append(JSON.writeValueAsString(line.toJson())).append('\n');
    }
    output.write(text.toString().getBytes(UTF_8));
  }

  /** In an imported savepoint, an offset replaces that of its split's stored position. */
  static List<PositionLine> listLines(Manifest manifest, String uri) {
    Map<SplitId, SplitPosition> stored = MetadataQueries.indexBySplit(manifest.getInput());
    Map<SplitId, Long> offsets = new LinkedHashMap<>();
    stored.forEach((id, split) -> offsets.put(id, split.getNextOffset()));
    for (ImportedOffset offset : manifest.getImportedOffsetsList()) {
      offsets.put(
          SplitId.newBuilder()
              .setSource(offset.getSource())
              .setSplit(offset.getPartition())
              .build(),
          offset.getOffset());
    }
    List<StageWatermark> watermarks =
        manifest.getInput().getWatermarksList().stream()
            .filter(stage -> !IndexNode.isGeneratedName(stage.getStage()))
            .filter(
                stage -> stage.getEventTimeMillis() != Long.MIN_VALUE || stage.hasInputEndMillis())
            .toList();
    Optional<RejectedRecordsLink> rejectedRecords = RejectedRecordsLink.findLink(manifest, uri);
    // Only a stored position shows a restore that the state reflects the replayed records before
    // it.
    List<PositionLine> lines = new ArrayList<>();
    offsets.forEach(
        (id, offset) -> {
          boolean isRemoved = !manifest.getJob().getSourcesList().contains(id.getSource());
          lines.add(
              new PositionLine(
                  new SplitOffset(id.getSource(), id.getSplit(), offset),
                  isRemoved,
                  Optional.ofNullable(stored.get(id))
                      .filter(
                          split -> isRemoved || rejectedRecords.isPresent() || needsDetails(split)),
                  watermarks,
                  rejectedRecords));
        });
    return lines;
  }

  /** Returns the offsets of the sources that the exported job had, for a restore. */
  static List<SplitOffset> readPositions(String fileName) {
    return selectOffsets(readLines(fileName));
  }

  /** Returns all that {@code fileName} has, for an import. */
  static ImportedInput readInput(String fileName) {
    List<PositionLine> lines = readLines(fileName);
    InputPosition.Builder stored = InputPosition.newBuilder();
    for (PositionLine line : lines) {
      line.details().ifPresent(stored::addSplits);
      if (line.isRemoved()
          && line.details().orElseThrow().getNextOffset() != line.offset().offset()) {
        throw new ConfigException(
            "--positions changes the offset of partition %s of the removed source %s, which no restore can verify"
                .formatted(line.offset().partition(), line.offset().source()));
      }
    }
    lines.stream()
        .flatMap(line -> line.watermarks().stream())
        .distinct()
        .forEach(stored::addWatermarks);
    Set<String> stageNames = new HashSet<>();
    for (StageWatermark stage : stored.getWatermarksList()) {
      if (!stageNames.add(stage.getStage())) {
        throw new ConfigException(
            "The lines of --positions have different watermarks for stage " + stage.getStage());
      }
    }
    List<RejectedRecordsLink> links =
        lines.stream().flatMap(line -> line.rejectedRecords().stream()).distinct().toList();
    if (links.size() > 1) {
      throw new ConfigException("The lines of --positions have different rejected_records");
    }
    return new ImportedInput(selectOffsets(lines), stored.build(), links.stream().findFirst());
  }

  /** A restore finds the rest of any other position from its offset, or needs none of it. */
  private static boolean needsDetails(SplitPosition split) {
    return split.hasStartOffset()
        || split.hasEndOffset()
        || split.getHeldRecordsCount() > 0
        || split.hasEventTimeMillis()
        || split.hasPendingEventTimeMillis();
  }

  private static List<SplitOffset> selectOffsets(List<PositionLine> lines) {
    return lines.stream().filter(line -> !line.isRemoved()).map(PositionLine::offset).toList();
  }

  /** Reads {@code fileName}, or standard input for {@code -}. */
  private static List<PositionLine> readLines(String fileName) {
    List<PositionLine> positions = new ArrayList<>();
    int lineNumber = 1;
    try (InputStream input =
            fileName.equals("-") ? System.in : Files.newInputStream(Path.of(fileName));
        JsonParser parser = JSON.createParser(input)) {
      while (parser.nextToken() != null) {
        lineNumber = parser.currentTokenLocation().getLineNr();
        positions.add(PositionLine.parseJson(JSON.readTree(parser)));
      }
    } catch (IOException e) {
      throw new ConfigException(
          "Cannot read --positions %s: %s".formatted(fileName, Failures.describeFailure(e)), e);
    } catch (JacksonException e) {
      throw createLineException(
          fileName,
          e.getLocation() == null ? lineNumber : e.getLocation().getLineNr(),
          e.getOriginalMessage(),
          e);
    } catch (IllegalArgumentException e) {
      throw createLineException(fileName, lineNumber, String.valueOf(e.getMessage()), e);
    }
    return positions;
  }

  private static ConfigException createLineException(
      String fileName, int lineNumber, String problem, Exception cause) {
    return new ConfigException(
        "Line %d of --positions %s is invalid: %s"
            .formatted(lineNumber, fileName, SafeText.escapeLine(problem)),
        cause);
  }
}
