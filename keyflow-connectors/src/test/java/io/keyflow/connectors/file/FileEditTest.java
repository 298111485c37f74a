package io.keyflow.connectors.file;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.connector.PositionVerifier.Repair;
import io.keyflow.api.connector.ResumePosition;
import io.keyflow.api.connector.SourceReader;
import io.keyflow.api.connector.SplitEnumerator;
import io.keyflow.api.connector.SplitPosition;
import io.keyflow.api.connector.SplitUnavailableException;
import io.keyflow.connectors.CollectingHandler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
  void reportsAnEditAndContinuesAtTheOffsetThatAnOperatorGives(
      int lineCount, String replacement, boolean isRecovery) throws IOException {
    String content = readNumberedLines(lineCount);

    Files.writeString(file, content.replace("[2]", replacement));
    if (isRecovery) {
      resumeOnNewReader(reader.getResumePosition(0));
    }

    assertEditReported();
    Files.writeString(file, "[\"new\"]\n", StandardOpenOption.APPEND);
    assertThat(findRepair().requiresPosition()).isTrue();
    resumeAtOffset(content.length() + replacement.length() - "[2]".length());
    assertThat(readToEnd()).containsExactly("[\"new\"]");
  }

  @Test
  void deliversNothingFromAFileThatWasRewrittenWithTheSameFirstLine() throws IOException {
    readNumberedLines(3);

    Files.writeString(file, "[0]\n[100]\n[200]\n[300]\n");

    assertEditReported();
    assertThat(findRepair().description()).contains("edited before offset 12");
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
  void continuesAtABlockingRecordOnceItsPositionIsGiven(int offset, String replacement)
      throws IOException {
    String content = readNumberedLines(5);
    ResumePosition end = reader.getResumePosition(0);
    var blocked = new ResumePosition(end.position().withOffset(offset), end.fingerprint());
    assertThat(source.createPositionVerifier().verifyPosition(blocked)).isEmpty();

    String edited = content.replace("[2]", replacement);
    Files.writeString(file, edited);
    resumeOnNewReader(blocked);

    assertEditReported();
    assertThat(findRepair().requiresPosition()).isTrue();
    resumeAtOffset(offset);
    assertThat(readToEnd())
        .isEqualTo(edited.substring(offset).lines().filter(line -> !line.isEmpty()).toList());
  }

  /** Lines of equal length keep the blocked offset at the start of a line, but of another one. */
  @ParameterizedTest
  @CsvSource({"5, '[7]'", "5, ''", "3000, '[3]'", "5990, ''", "6000, ''"})
  void guessesNoPositionAfterAnEditOfABlockedFile(int editedLineIndex, String replacement)
      throws IOException {
    String content = readNumberedLines(6010);
    ResumePosition end = reader.getResumePosition(0);
    var blocked =
        new ResumePosition(end.position().withOffset(content.indexOf("[6000]")), end.fingerprint());

    Files.writeString(
        file,
        content.replace(
            "[" + editedLineIndex + "]\n", replacement.isEmpty() ? "" : replacement + "\n"));

    assertThat(
            source
                .createPositionVerifier()
                .verifyPosition(blocked)
                .orElseThrow()
                .requiresPosition())
        .isTrue();
  }

  @ParameterizedTest
  @CsvSource({"-1, from 0 to 13", "1, such as 3", "4, such as 8", "14, from 0 to 13"})
  void refusesAnOffsetThatIsNotTheStartOfALine(long offset, String expectedMessage)
      throws IOException {
    readNumberedLines(1);
    Files.writeString(file, "\uFEFF[0]\r\n[1]\r\n[2");

    assertThatThrownBy(() -> resumeAtOffset(offset))
        .isInstanceOf(SplitUnavailableException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({"0, 3", "3, 3", "8, 2", "13, 1", "16, 0"})
  void acceptsEachLineStartOfAFileWithAByteOrderMarkAndNoFinalNewline(long offset, int lineCount)
      throws IOException {
    readNumberedLines(1);
    Files.writeString(file, "\uFEFF[0]\r\n[1]\r\n[2]");

    resumeAtOffset(offset);

    assertThat(readToEnd()).hasSize(lineCount);
  }

  /** Released readers stored these fingerprints for the lines [0] to [2999]. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "v1 end=19890 head=abfd47c213231faa tail=90f17313 line=107356c7",
        "v2 end=19890 head=abfd47c213231faa tail=90f17313 line=107356c7 prefixes=087df06491583d3357f4e751da82ce5964f1de074f5f0810b4a156cf722a63c01a3f7453"
      })
  void continuesAtAPositionOfAnEarlierRelease(String fingerprint) throws IOException {
    String content = readNumberedLines(3000);
    var stored =
        new ResumePosition(
            new SplitPosition(
                "input.jsonl", "8d5162ca-104f-37e7-9fe8-0fd92bb657fb", content.length()),
            fingerprint);
    Files.writeString(file, "[3000]\n", StandardOpenOption.APPEND);

    SplitEnumerator enumerator = source.createEnumerator();
    assertThat(enumerator.discoverSplits()).hasSize(1);
    assertThat(enumerator.compareSplits(List.of(stored)).orElseThrow().splitIdsByPosition())
        .isEqualTo(Map.of(0, "input.jsonl"));
    assertThat(source.createPositionVerifier().verifyPosition(stored)).isEmpty();
    resumeOnNewReader(stored);
    assertThat(readToEnd()).containsExactly("[3000]");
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
        position.position(),
        position.fingerprint().replaceFirst("v3(.*) prefixes=.*", "v1$1 line=0"));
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

  private void resumeAtOffset(long offset) throws IOException {
    SplitPosition discovered = source.createEnumerator().discoverSplits().getFirst();
    resumeOnNewReader(source.createPositionVerifier().resolveOffset(discovered, offset));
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
