package io.keyflow.cli.savepoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.coordinator.restore.SplitOffset;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.runtime.config.ConfigException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PositionsFileTest {
  private static final String LINE =
      "{\"source\":\"scans\",\"partition\":\"größe-0\",\"offset\":7}";

  @TempDir Path directory;

  @Test
  void marksThePositionsOfRemovedSources() throws IOException {
    Manifest.Builder manifest = Manifest.newBuilder();
    manifest.getJobBuilder().addSources("scans");
    for (String source : List.of("scans", "removed")) {
      manifest
          .getInputBuilder()
          .addSplitsBuilder()
          .setNextOffset(7)
          .getIdBuilder()
          .setSource(source)
          .setSplit("größe-0");
    }
    var output = new ByteArrayOutputStream();

    PositionsFile.writePositions(manifest.build(), "savepoint", output);

    assertThat(output.toString(StandardCharsets.UTF_8))
        .isEqualTo(
            LINE
                + "\n"
                + LINE.replace("scans", "removed")
                    .replace("}", ",\"removed\":true,\"details\":\"GAc=\"}\n"));
  }

  @Test
  void keepsTheStoredPositionsOfASavepointThatHasRejectedRecords() throws IOException {
    Manifest.Builder manifest = Manifest.newBuilder().setRejectedRecordCount(2);
    manifest.getRejectedRecordsBuilder().setName("");
    manifest.getJobBuilder().addSources("scans");
    manifest
        .getInputBuilder()
        .addSplitsBuilder()
        .setIdentity("topic")
        .setNextOffset(7)
        .getIdBuilder()
        .setSource("scans")
        .setSplit("scans-0");
    Path file = directory.resolve("positions");
    try (var output = Files.newOutputStream(file)) {
      PositionsFile.writePositions(manifest.build(), "savepoint", output);
    }

    assertThat(PositionsFile.readInput(file.toString()).stored()).isEqualTo(manifest.getInput());
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE"})
  void readsAFileWithAByteOrderMarkCrlfAndBlankLines(String encoding) throws IOException {
    String text = "\uFEFF" + LINE + "\r\n \r\n{\"offset\":0,\"source\":\"scans\",\"partition\":1}";
    Path file = Files.writeString(directory.resolve("positions"), text, Charset.forName(encoding));

    assertThat(PositionsFile.readPositions(file.toString()))
        .containsExactly(new SplitOffset("scans", "größe-0", 7), new SplitOffset("scans", "1", 0));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        ":7        | :1.5                  | offset is 1.5",
        ":7        | :-1                   | offset is -1",
        ":7        | :9223372036854775808  | offset is 9223372036854775808",
        ":7        | :\"7\"                | expected an integer",
        ":7        | :7,\"offset\":8       | Duplicate",
        ":7}       | :7                    | end-of-input",
        "partition | topic                 | expected an object with [source, partition, offset]",
        "\"scans\" | null                  | source is null",
      })
  void namesTheInvalidLine(String text, String replacement, String problem) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("positions"), LINE + "\n\n" + LINE.replace(text, replacement));

    assertThatThrownBy(() -> PositionsFile.readPositions(file.toString()))
        .isInstanceOf(ConfigException.class)
        .hasMessageContainingAll("Line 3 ", problem);
  }
}
