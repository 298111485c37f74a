package io.keyflow.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.management.ThreadMXBean;
import io.keyflow.api.connector.RecordHandler;
import io.keyflow.api.connector.SourceReader;
import io.keyflow.api.connector.SplitPosition;
import io.keyflow.api.connector.SplitUnavailableException;
import io.keyflow.connectors.CollectingHandler;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JsonLinesSourceTest {
  @TempDir Path directory;

  private final List<Long> recordOffsets = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[1]\n[2]\n",
        "[1]\r\n[2]\r\n",
        "[1]\n[2]",
        "\uFEFF[1]\n[2]\n",
        "\uFEFF\r\n \n[1]\n\n\t\r\n[2]\n\n "
      })
  void readsSameRecordsFromEverySavedForm(String content) throws IOException {
    Path file = appendText("input.jsonl", content);

    assertThat(readToEnd(createReader(file))).containsExactly("[1]", "[2]");
  }

  @Test
  void replaysFromAnyRecordOffset() throws IOException {
    List<String> lines =
        IntStream.range(0, 40)
            .mapToObj(index -> "[\"" + "é".repeat(index * index * 100) + "\"]")
            .toList();
    var source = new JsonLinesSource(appendText("input.jsonl", String.join("\n", lines)));
    SplitPosition split = source.createEnumerator().discoverSplits().getFirst();
    SourceReader reader = source.createReader();
    reader.assignSplits(List.of(split));
    assertThat(readToEnd(reader)).isEqualTo(lines);

    for (int index = 0; index < lines.size(); index++) {
      reader.assignSplits(List.of(split.withOffset(recordOffsets.get(index))));
      assertThat(readToEnd(reader)).isEqualTo(lines.subList(index, lines.size()));
      assertThat(reader.estimateLagRecords(0)).isZero();
    }
  }

  @Test
  void followsTheEndOfAFileWithoutAPoll() throws IOException {
    SourceReader reader = createReader(appendText("input.jsonl", "[1]\n"));
    assertThat(readToEnd(reader)).hasSize(1);

    appendText("input.jsonl", "[2]\n");

    await()
        .pollInSameThread()
        .until(
            () -> {
              reader.refreshLag();
              return reader.getKnownEndOffset(0) > reader.getPosition(0);
            });
    assertThat(readToEnd(reader)).containsExactly("[2]");
  }

  @Test
  void deliversWholeLinesWhileWriterAppendsOneCharacterAtATime() throws IOException {
    SourceReader reader = createReader(appendText("input.jsonl", "{}"));
    List<String> records = readToEnd(reader);

    for (String character : "\r\n{\"a\":\"}\"}\r\n123\n[4]".split("(?<=.)", 0)) {
      appendText("input.jsonl", character);
      records.addAll(readToEnd(reader));
    }

    assertThat(records).containsExactly("{}", "{\"a\":\"}\"}", "123", "[4]");
  }

  @Test
  void reportsAPartialLineOfAnyAgeAndDeliversItOnceItIsComplete() throws IOException {
    Path file = appendText("input.jsonl", "{}\n{\"a\":");
    Files.setLastModifiedTime(file, FileTime.from(Instant.EPOCH));
    SourceReader reader = createReader(file);
    assertThat(readToEnd(reader)).containsExactly("{}");

    var handler = new CollectingHandler();
    handler.pollUntil(reader, 1, () -> reader.getSplitFailure(0) != null);
    assertThat(handler.getValues()).isEmpty();
    assertThat(reader.getSplitFailure(0)).hasMessageContaining("at offset 3, has no newline");
    assertThat(reader.estimateLagRecords(0)).isZero();

    appendText("input.jsonl", "1}\n");
    assertThat(readToEnd(reader)).containsExactly("{\"a\":1}");
    assertThat(reader.getSplitFailure(0)).isNull();
  }

  /** Each file that is opened allocates a buffer for its first line. */
  @Test
  void probesOnlySomeFilesOfALargeDirectory() throws IOException {
    for (int index = 0; index < 5000; index++) {
      appendText("input-" + index, "[" + "1".repeat(4000) + "]\n");
    }
    var source = new JsonLinesSource(directory);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    long startBytes = threads.getCurrentThreadAllocatedBytes();
    assertThat(source.createEnumerator().discoverSplits()).hasSize(5000);
    long listingEndBytes = threads.getCurrentThreadAllocatedBytes();
    source.createProbe().checkAccess();

    assertThat(threads.getCurrentThreadAllocatedBytes() - listingEndBytes)
        .isLessThan((listingEndBytes - startBytes) / 2);
    assertThatThrownBy(new JsonLinesSource(directory.resolve("missing")).createProbe()::checkAccess)
        .hasMessageContaining("does not exist");
  }

  @Test
  void reportsAFileWhoseOnlyLineIsPartial() throws IOException {
    appendText("input.log", "[1] te");
    var enumerator = new JsonLinesSource(directory).createEnumerator();

    assertThat(enumerator.discoverSplits()).isEmpty();
    assertThat(enumerator.describeOmittedSplits())
        .singleElement()
        .asString()
        .contains("input.log", "append a newline");
  }

  /** The second name is Latin-1, which neither the POSIX locale nor one with UTF-8 can decode. */
  @ParameterizedTest
  @CsvSource({"montr%C3%A9al, montréal", "montr%E9al, ./montr%E9al", "a%20+%2541%3F, a +%41?"})
  void readsAFileWithAnyNameInAnyLocale(String encodedName, String expectedSplitId)
      throws IOException {
    Files.writeString(Path.of(URI.create(directory.toUri() + encodedName)), "[1]\n");

    assertThat(readToEnd(createReader(directory))).containsExactly("[1]");
    assertThat(new JsonLinesSource(directory).createEnumerator().discoverSplits())
        .extracting(SplitPosition::splitId)
        .containsExactly(expectedSplitId);
  }

  @Test
  void endsAPollWithTheLineThatReachesItsSizeLimit() throws IOException {
    SourceReader reader = createReader(appendText("input.jsonl", "[1]\n[2]\n[3]\n"));
    reader.limitPollSize(5);

    assertThat(reader.poll(Duration.ZERO, new CollectingHandler())).isEqualTo(2);
    assertThat(readToEnd(reader)).containsExactly("[3]");
  }

  @Test
  void readsSeveralShortFilesInOnePollWithinItsLimits() throws IOException {
    for (int index = 100; index < 200; index++) {
      appendText(index + ".jsonl", "[" + index + "]\n");
    }
    SourceReader reader = createReader(directory);
    var handler = new CollectingHandler();

    assertThat(reader.poll(Duration.ZERO, handler)).isEqualTo(64);
    reader.limitPollSize(13);
    assertThat(reader.poll(Duration.ZERO, handler)).isEqualTo(3);
    handler.endPollsAfterOneRecord();
    assertThat(reader.poll(Duration.ZERO, handler)).isOne();
    assertThat(handler.getValues()).hasSize(68).doesNotHaveDuplicates();
  }

  @Test
  void endsAPollAtTheHandlersRequest() throws IOException {
    SourceReader reader = createReader(appendText("input.jsonl", "[1]\n[2]\n[3]\n"));
    var handler = new CollectingHandler();
    handler.endPollsAfterOneRecord();

    assertThat(reader.poll(Duration.ZERO, handler)).isOne();
    assertThat(readToEnd(reader)).containsExactly("[2]", "[3]");
  }

  @Test
  void fileIsAPrefixOfAnotherUntilItHasALineOfItsOwn() throws IOException {
    appendText("a.jsonl", "[0]\n");
    appendText("b.jsonl", "[0]\n[1]\n");
    var enumerator = new JsonLinesSource(directory).createEnumerator();
    List<SplitPosition> splits = enumerator.discoverSplits();

    assertThat(enumerator.isPrefixOf(splits.getFirst(), splits.getLast())).isTrue();
    assertThat(enumerator.isPrefixOf(splits.getLast(), splits.getFirst())).isFalse();
    appendText("a.jsonl", "[2]\n");
    splits = enumerator.discoverSplits();
    assertThat(enumerator.isPrefixOf(splits.getFirst(), splits.getLast())).isFalse();
  }

  @Test
  void reportsOversizedLineAndContinues() throws IOException {
    Path file =
        appendText(
            "input.jsonl", "[1]\n" + "x".repeat(JsonLinesFile.MAX_LINE_BYTES + 1) + "\n[2]\n");

    assertThat(readToEnd(createReader(file)))
        .containsExactly("[1]", "The line has 16777217 bytes, the limit is 16777216", "[2]");
  }

  @Test
  void discoversOnlyVisibleFilesWithRecords() throws IOException {
    for (String name : List.of("b.jsonl", "a.txt", ".hidden", "c.jsonl.tmp")) {
      appendText(name, "{}\n");
    }
    appendText("blank.jsonl", "\uFEFF\n");
    appendText("partial.jsonl", "{\"a\"");

    assertThat(new JsonLinesSource(directory).createEnumerator().discoverSplits())
        .extracting(SplitPosition::splitId)
        .containsExactly("a.txt", "b.jsonl");
  }

  @Test
  void refusesTruncatedReplacedOrDeletedFile() throws IOException {
    Path file = appendText("input.jsonl", "[1]\n[2]\n");
    SourceReader reader = createReader(directory);
    readToEnd(reader);

    Files.writeString(file, "[1]\n");
    assertThatThrownBy(() -> readToEnd(reader))
        .isInstanceOf(SplitUnavailableException.class)
        .hasMessageContaining("truncated to 4 bytes");
    Files.writeString(file, "[3]\n[4]\n[5]\n");
    assertThatThrownBy(() -> readToEnd(reader))
        .isInstanceOf(SplitUnavailableException.class)
        .hasMessageContaining("first line has changed");
    Files.delete(file);
    assertThatThrownBy(() -> readToEnd(reader))
        .isInstanceOf(SplitUnavailableException.class)
        .hasMessageContaining("does not exist");
  }

  private Path appendText(String fileName, String text) throws IOException {
    return Files.writeString(
        directory.resolve(fileName), text, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
  }

  private static SourceReader createReader(Path path) throws IOException {
    var source = new JsonLinesSource(path);
    SourceReader reader = source.createReader();
    reader.assignSplits(source.createEnumerator().discoverSplits());
    return reader;
  }

  /** Returns the text of each record, or the cause of an invalid one. */
  private List<String> readToEnd(SourceReader reader) throws IOException {
    List<String> records = new ArrayList<>();
    var handler =
        new RecordHandler() {
          @Override
          public void onRecord(
              int splitIndex,
              long recordOffset,
              long timestampMillis,
              byte[] array,
              int arrayOffset,
              int length) {
            records.add(new String(array, arrayOffset, length, UTF_8));
            recordOffsets.add(recordOffset);
          }

          @Override
          public void onInvalidRecord(
              int splitIndex, long recordOffset, byte[] prefix, String cause) {
            records.add(cause);
          }
        };
    long endOffset = reader.fetchEndOffsets()[0];
    do {
      reader.poll(Duration.ZERO, handler);
    } while (reader.getPosition(0) < endOffset);
    return records;
  }
}
