package io.keyflow.connectors.file;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.connector.PositionVerifier.Repair;
import io.keyflow.api.connector.ResumePosition;
import io.keyflow.api.connector.SourceReader;
import io.keyflow.api.connector.SplitPosition;
import io.keyflow.api.connector.SplitUnavailableException;
import io.keyflow.connectors.CollectingHandler;
import io.keyflow.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Edits lines that were already read, under a running reader and before a recovery. */
@Timeout(60)
class FileEditTest {
  private final CollectingHandler handler = new CollectingHandler();
  @TempDir Path directory;
  private Path file;
  private JsonLinesSource source;
  private SourceReader reader;

  @ParameterizedTest
  @CsvSource({
    "5, '[2,2]', false", "5, '[]', true", "5, '[7]', false", "5, '[7]', true",
    "300000, '[2,2]', true", "300000, '[]', false", "300000, '[7]', false", "300000, '[7]', true"
  })
  void reportsAnEditAndContinuesAfterTheLastReadLineOnceItIsAccepted(
      int lineCount, String replacement, boolean isRecovery) throws IOException {
    String content = readNumberedLines(lineCount);

    Files.writeString(file, content.replace("[2]", replacement));
    if (isRecovery) {
      resumeOnNewReader(reader.getResumePosition(0));
    }

    assertEditReported();
    Files.writeString(file, "[\"new\"]\n", StandardOpenOption.APPEND);
    Repair repair = findRepair();
    int expectedOffset = content.length() + replacement.length() - "[2]".length();
    assertThat(repair.description())
        .contains(
            "offsets 0 to %d were read".formatted(content.length() - 1),
            "continues at offset %d, after the last line".formatted(expectedOffset));
    reader.assignSplits(List.of(repair.position()));
    assertThat(readToEnd()).containsExactly("[\"new\"]");
  }

  @Test
  void deliversNothingFromAFileThatWasRewrittenWithTheSameFirstLine() throws IOException {
    readNumberedLines(3);

    Files.writeString(file, "[0]\n[100]\n[200]\n[300]\n");

    assertEditReported();
    assertThat(findRepair().description())
        .contains("offsets 0 to 15 of the present file are not read", "was read is gone");
  }

  @Test
  void continuesWhenTheOriginalFileIsRestored() throws IOException {
    String content = readNumberedLines(300_000);
    Files.writeString(file, content.replace("[2]", "[7]"));
    assertEditReported();

    Files.writeString(file, content + "[\"new\"]\n");

    assertThat(readToEnd()).containsExactly("[\"new\"]");
    assertThat(reader.getSplitFailure(0)).isNull();
  }

  @Test
  void computesTheSameFingerprintForAPositionThatHadNone() throws IOException {
    readNumberedLines(300_000);
    ResumePosition expected = reader.getResumePosition(0);

    resumeOnNewReader(ResumePosition.of(expected.position()));
    handler.pollUntil(reader, 1, () -> reader.getResumePosition(0).equals(expected));

    assertThat(handler.getValues()).isEmpty();
    assertThat(source.createPositionVerifier().verifyPosition(expected)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"20, 0", "20, 3000", "3000, 0", "3000, 1"})
  void addsPrefixChecksumsToAFingerprintOfFormatV1(int lineCount, int appendedLineCount)
      throws IOException {
    readNumberedLines(lineCount);
    ResumePosition stored = convertToFormatV1(reader.getResumePosition(0));
    Files.writeString(file, "[0]\n".repeat(appendedLineCount), StandardOpenOption.APPEND);
    assertThat(readToEnd()).hasSize(appendedLineCount);
    ResumePosition expected = reader.getResumePosition(0);

    resumeOnNewReader(stored);

    assertThat(readToEnd()).hasSize(appendedLineCount);
    reader.poll(Duration.ZERO, handler);
    assertThat(reader.getResumePosition(0)).isEqualTo(expected);
    assertThat(source.createPositionVerifier().verifyPosition(expected)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0, '[2,2]'", "8, '[2,2]'", "8, '[7]'", "8, ''"})
  void continuesAtABlockingRecordOnceItsEditIsAccepted(int offset, String replacement)
      throws IOException {
    String content = readNumberedLines(5);
    ResumePosition end = reader.getResumePosition(0);
    var blocked = new ResumePosition(end.position().withOffset(offset), end.fingerprint());
    assertThat(source.createPositionVerifier().verifyPosition(blocked)).isEmpty();

    String edited = content.replace("[2]", replacement);
    Files.writeString(file, edited);
    resumeOnNewReader(blocked);

    assertEditReported();
    reader.assignSplits(List.of(findRepair().position()));
    assertThat(readToEnd())
        .isEqualTo(edited.substring(offset).lines().filter(line -> !line.isEmpty()).toList());
  }

  /** Only a prefix checksum, the tail checksum or a line boundary locates each of these edits. */
  @ParameterizedTest
  @CsvSource({
    "5, '[7]', 1000",
    "5, '', 1000",
    "5, '[5]\\n[1234]', 1000",
    "3000, '', 10",
    "3000, '[3]', 3000"
  })
  void continuesAtABlockingRecordOnceAnEditOfAnEarlierLineIsAccepted(
      int editedLineIndex, String replacement, int waitingCount) throws IOException {
    String content = readNumberedLines(6000 + waitingCount);
    ResumePosition end = reader.getResumePosition(0);
    int offset = content.indexOf("[6000]");

    Files.writeString(
        file,
        content.replace(
            "[" + editedLineIndex + "]\n",
            replacement.isEmpty() ? "" : replacement.translateEscapes() + "\n"));
    Repair repair =
        source
            .createPositionVerifier()
            .verifyPosition(
                new ResumePosition(end.position().withOffset(offset), end.fingerprint()))
            .orElseThrow();

    assertThat(repair.position().offset()).isEqualTo(Files.readString(file).indexOf("[6000]"));
  }

  @ParameterizedTest
  @CsvSource({"1", "3000"})
  void skipsNoWaitingLineOnceTheDeletionOfAppliedLinesAndTheBlockingOneIsAccepted(int keptCount)
      throws IOException {
    String content = readNumberedLines(6100);
    ResumePosition end = reader.getResumePosition(0);
    var blocked =
        new ResumePosition(end.position().withOffset(content.indexOf("[6000]")), end.fingerprint());
    String keptLines =
        content.substring(0, content.indexOf("[" + keptCount + "]"))
            + "[12345678]\n".repeat(keptCount / 3000);

    Files.writeString(file, keptLines + content.substring(content.indexOf("[6001]")));
    Repair repair = source.createPositionVerifier().verifyPosition(blocked).orElseThrow();

    assertThat(repair.position().offset())
        .isBetween(keptLines.length() - 11L, (long) keptLines.length());
  }

  @Test
  @ExpectedFailure(bug = "blocked-file-edit-shifts-lines", message = "offset of the blocking line")
  void continuesAtABlockingRecordOnceTheDeletionOfANearbyLineIsAccepted() throws IOException {
    String content = readNumberedLines(6010);
    ResumePosition end = reader.getResumePosition(0);
    var blocked =
        new ResumePosition(end.position().withOffset(content.indexOf("[6000]")), end.fingerprint());

    Files.writeString(file, content.replace("[5990]\n", ""));
    Repair repair = source.createPositionVerifier().verifyPosition(blocked).orElseThrow();

    assertThat(repair.position().offset())
        .as("offset of the blocking line")
        .isEqualTo(Files.readString(file).indexOf("[6000]"));
  }

  @Test
  void readsOtherFilesWhileOneIsMissing() throws IOException {
    readNumberedLines(1);
    Files.writeString(directory.resolve("other.jsonl"), "[1]\n");
    List<SplitPosition> splits = source.createEnumerator().discoverSplits();
    reader.assignSplits(splits);
    Files.delete(file);

    handler.pollUntil(reader, 2, () -> !handler.getValues().isEmpty());

    assertThat(handler.getValues()).containsExactly("[1]");
    assertThat(reader.getSplitFailure(0)).hasMessageContaining("does not exist");
    assertThat(reader.estimateLagRecords(0)).isEqualTo(-1);
  }

  private static ResumePosition convertToFormatV1(ResumePosition position) {
    return new ResumePosition(
        position.position(), position.fingerprint().replaceFirst("v2(.*) prefixes=.*", "v1$1"));
  }

  private String readNumberedLines(int lineCount) throws IOException {
    String content =
        IntStream.range(0, lineCount).mapToObj(index -> "[" + index + "]\n").collect(joining());
    file = Files.writeString(directory.resolve("input.jsonl"), content);
    source = new JsonLinesSource(directory);
    resumeOnNewReader(ResumePosition.of(source.createEnumerator().discoverSplits().getFirst()));
    assertThat(readToEnd()).hasSize(lineCount);
    return content;
  }

  private void resumeOnNewReader(ResumePosition position) throws IOException {
    reader = source.createReader();
    reader.resumeSplits(List.of(position));
  }

  private List<String> readToEnd() throws IOException {
    long size = Files.size(file);
    handler.pollUntil(reader, 1, () -> reader.getPosition(0) == size);
    List<String> values = List.copyOf(handler.getValues());
    handler.getValues().clear();
    return values;
  }

  private void assertEditReported() throws IOException {
    handler.pollUntil(
        reader, 1, () -> reader.getSplitFailure(0) != null || !handler.getValues().isEmpty());
    assertThat(handler.getValues()).isEmpty();
    assertThat(reader.getSplitFailure(0))
        .isInstanceOf(SplitUnavailableException.class)
        .hasMessageContaining("input.jsonl");
  }

  private Repair findRepair() throws IOException {
    return source
        .createPositionVerifier()
        .verifyPosition(reader.getResumePosition(0))
        .orElseThrow();
  }
}
