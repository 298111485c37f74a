package io.keyflow.cli.savepoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.coordinator.restore.SplitOffset;
import io.keyflow.protocol.manifest.ImportedOffset;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.runtime.Failures;
import io.keyflow.runtime.SafeText;
import io.keyflow.runtime.config.ConfigException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** Reads and writes input positions as JSON Lines of {@link SplitOffset}. */
final class PositionsFile {
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private PositionsFile() {}

  /**
   * Omits the positions that {@code manifest} keeps of removed sources, which a restore refuses.
   */
  static void writePositions(Manifest manifest, OutputStream output) throws IOException {
    var lines = new StringBuilder();
    for (ImportedOffset offset : manifest.getImportedOffsetsList()) {
      lines.append(JSON.writeValueAsString(SplitOffset.fromMessage(offset))).append('\n');
    }
    for (SplitPosition split : manifest.getInput().getSplitsList()) {
      SplitId id = split.getId();
      if (manifest.getJob().getSourcesList().contains(id.getSource())) {
        var position = new SplitOffset(id.getSource(), id.getSplit(), split.getNextOffset());
        lines.append(JSON.writeValueAsString(position)).append('\n');
      }
    }
    output.write(lines.toString().getBytes(UTF_8));
  }

  /** Reads {@code fileName}, or standard input for {@code -}. */
  static List<SplitOffset> readPositions(String fileName) {
    List<SplitOffset> positions = new ArrayList<>();
    int lineNumber = 1;
    try (InputStream input =
            fileName.equals("-") ? System.in : Files.newInputStream(Path.of(fileName));
        JsonParser parser = JSON.createParser(input)) {
      while (parser.nextToken() != null) {
        lineNumber = parser.currentTokenLocation().getLineNr();
        positions.add(SplitOffset.parseJson(JSON.readTree(parser)));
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
