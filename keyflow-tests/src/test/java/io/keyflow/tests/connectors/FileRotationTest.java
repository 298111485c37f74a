package io.keyflow.tests.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.connector.RecordHandler;
import io.keyflow.api.connector.ResumePosition;
import io.keyflow.api.connector.Source;
import io.keyflow.api.connector.SourceReader;
import io.keyflow.api.connector.SplitEnumerator;
import io.keyflow.api.connector.SplitUnavailableException;
import io.keyflow.connectors.file.JsonLinesSource;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.source.ContentMatch;
import io.keyflow.coordinator.source.SourceEnumerator;
import io.keyflow.coordinator.source.SplitMatch;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the leader's matching of splits and the file reader on a directory that is rotated. */
class FileRotationTest implements RecordHandler {
  private static final String HEADER = "{\"header\":\"the first line of each file\"}\n";

  @TempDir Path directory;
  private InputPosition input = InputPosition.getDefaultInstance();
  private final List<String> writtenEvents = new ArrayList<>();
  private final List<String> readEvents = new ArrayList<>();
  private final List<String> waitCauses = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(strings = {"", HEADER})
  void readsEachEventOnceAcrossRepeatedCopiesAndTruncations(String header) throws IOException {
    writeFile("log", header, 20);
    readDirectory();
    for (int rotation = 1; rotation <= 4; rotation++) {
      for (int number = rotation - 1; number > 0; number--) {
        renameFile("log." + number, "log." + (number + 1));
      }
      Files.copy(directory.resolve("log"), directory.resolve("log.1"));
      assertEventsAreReadOnce("may be a copy of split log.");
      writeFile("log", header, 200 * rotation);
      assertEventsAreReadOnce();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", HEADER})
  void doesNotReadACopyThatLacksTheLastLinesBeforeTheTruncation(String header) throws IOException {
    writeFile("log", header, 20);
    Files.copy(directory.resolve("log"), directory.resolve("log.1"));
    appendEvents("log", 3);
    assertEventsAreReadOnce("may be a copy");
    writeFile("log", header, 5);
    assertEventsAreReadOnce("truncated");
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 500, 600})
  void readsANewFileWithTheFirstLineOfADeletedOneFromItsStart(int eventCount) throws IOException {
    writeFile("day1", HEADER, 500);
    readDirectory();
    Files.delete(directory.resolve("day1"));
    writeFile("day2", HEADER, 0);
    assertEventsAreReadOnce("starts like the former split day1", "'day1'");
    appendEvents("day2", eventCount);
    assertEventsAreReadOnce("'day1'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", HEADER})
  void continuesWhenARotationReplacesTheOldestFile(String header) throws IOException {
    writeFile("log.1", header, 20);
    writeFile("log", header, 20);
    readDirectory();
    appendEvents("log", 3);
    renameFile("log", "log.1");
    writeFile("log", header, 30);
    assertEventsAreReadOnce("'log.1 (replaced 1)'");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 4})
  void doesNotGiveThePositionOfAnOverwrittenFileToAShortNewOne(int headerLineCount)
      throws IOException {
    String header = HEADER.repeat(headerLineCount);
    writeFile("log.1", header, 20);
    writeFile("log", header, 20);
    readDirectory();
    renameFile("log", "log.1");
    writeFile("log", header, 1);
    readDirectory();
    appendEvents("log", 30);
    assertEventsAreReadOnce("'log.1 (replaced 1)'");
  }

  @Test
  void readsFilesThatShareOnlyAHeaderOfSeveralLines() throws IOException {
    List<String> header = IntStream.range(0, 6).mapToObj(index -> "[" + index + "]").toList();
    for (int eventCount : List.of(3, 1000, 1)) {
      writeFile("batch" + eventCount, String.join("\n", header) + "\n", eventCount);
      writtenEvents.addAll(header);
      assertEventsAreReadOnce();
    }
  }

  @Test
  void readsALongFileAfterARotatedOneThatHasOnlyADatedHeader() throws IOException {
    for (int eventCount : List.of(0, 1000)) {
      String header = "[\"day %d\"]\n[1]\n[2]\n[3]\n[4]\n[5]\n[6]\n".formatted(eventCount);
      writeFile("log", header, eventCount);
      writtenEvents.addAll(header.lines().toList());
      assertEventsAreReadOnce();
      renameFile("log", "log." + eventCount);
    }
  }

  @Test
  void doesNotReadTheBackupOfAFileThatWasEditedBeforeItsDiscovery() throws IOException {
    writeFile("log", "", 20);
    Files.writeString(
        directory.resolve("log.bak"),
        Files.readString(directory.resolve("log")).replace("10000", "0"));
    assertEventsAreReadOnce("Split log.bak of source events is not read");
  }

  @Test
  void continuesAfterACopyWithLongLinesThatLacksTheLastOne() throws IOException {
    String longLine = "[\"" + "x".repeat(5000) + "\"]";
    writeFile("log", (longLine + "\n").repeat(2), 1);
    writtenEvents.addAll(List.of(longLine, longLine));
    Files.copy(directory.resolve("log"), directory.resolve("log.1"));
    appendEvents("log", 1);
    readDirectory();
    writeFile("log", "", 5);
    assertEventsAreReadOnce("truncated");
  }

  @Test
  void tellsARenamedFileFromANewOneWithTheSameFirstLine() throws IOException {
    writeFile("b.open", HEADER, 20);
    readDirectory();
    renameFile("b.open", "b.jsonl");
    writeFile("a.open", HEADER, 20);
    assertEventsAreReadOnce();
  }

  @Test
  void readsAFileOnceAlthoughLinksReferToIt() throws IOException {
    writeFile("day1", HEADER, 20);
    Files.createSymbolicLink(directory.resolve("current"), Path.of("day1"));
    Files.createLink(directory.resolve("latest"), directory.resolve("day1"));
    assertEventsAreReadOnce();
  }

  @Test
  void readsANewFileBesideOneThatHasOnlyTheHeader() throws IOException {
    writeFile("day1", HEADER, 0);
    readDirectory();
    writeFile("day2", HEADER, 20);
    assertEventsAreReadOnce();
  }

  @Test
  void repairReadsAFileThatWasRecreatedWithTheSameFirstLineFromItsStart() throws IOException {
    writeFile("log", HEADER, 20);
    readDirectory();
    writeFile("log", HEADER, 30);
    var repair =
        new JsonLinesSource(directory)
            .createPositionVerifier()
            .verifyPosition(convertPosition(input.getSplits(0)));
    assertThat(repair.orElseThrow().position().offset()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "log.bak, 20, 10005, 5",
    "log~, 20, event_id, id",
    "log.1, 20, 10005, 5",
    "log.1, 20, '.*10019.*\\n', ''",
    "copy, 2000, 10005, 5",
    "copy, 2000, 11000, 5",
    "copy, 2000, 11999, 91999"
  })
  void waitsAfterAnEditThatLeavesABackup(
      String backupName, int eventCount, String regex, String replacement) throws IOException {
    writeFile("log", HEADER, eventCount);
    readDirectory();
    editFile("log", backupName, regex, replacement);
    assertEventsAreReadOnce("Split " + backupName + " of source events is not read", "log");
    Files.delete(directory.resolve(backupName));
    assertEventsAreReadOnce("log");
  }

  @Test
  void doesNotReadTheBackupOfAFileWhoseUnreadLineWasRemoved() throws IOException {
    writeFile("log", "", 20);
    readDirectory();
    Files.writeString(directory.resolve("log"), "invalid\n", StandardOpenOption.APPEND);
    editFile("log", "copy", "invalid\n", "");
    appendEvents("log", 2000);
    assertEventsAreReadOnce("may be a backup or an edited copy of split log");
  }

  @Test
  void readsRotatedFilesThatRepeatTheSameEvents() throws IOException {
    for (String pattern : List.of("[1]\n[2]\n", "[2]\n[1]\n")) {
      Files.writeString(directory.resolve("log"), HEADER + pattern.repeat(10));
      writtenEvents.addAll(pattern.repeat(10).lines().toList());
      assertEventsAreReadOnce();
      renameFile("log", "log." + writtenEvents.size());
    }
  }

  @ParameterizedTest
  @CsvSource({
    "log.bak, 20, 10000, 0",
    "log.bak, 1, 10000, 0",
    "log.bak, 20, event_id, id",
    "log.~1~, 20, event_id, id",
    "log.BACKUP, 20, event_id, id",
    "log.1, 20, 10000, 0",
    "copy, 2000, 10000, 0",
    "copy, 2000, '.*10000.*\\n', ''",
    "copy, 20, '(.*10000.*(\\n))', '[]$2$1'"
  })
  void doesNotReadAFileAgainAfterAnEditOfItsFirstLineThatLeavesABackup(
      String backupName, int eventCount, String regex, String replacement) throws IOException {
    writeFile("log", "", eventCount);
    readDirectory();
    editFile("log", backupName, regex, replacement);
    assertEventsAreReadOnce(
        "may be an edited copy of split " + backupName, "Cannot read file 'log'");
    renameFile(backupName, "log");
    appendEvents("log", 3);
    assertEventsAreReadOnce();
  }

  @Test
  void doesNotReadAnEditedFileThatAppearsAfterThePositionHasMovedToItsBackup() throws IOException {
    writeFile("log", "", 20);
    readDirectory();
    String content = Files.readString(directory.resolve("log"));
    renameFile("log", "log.old");
    assertEventsAreReadOnce();
    Files.writeString(directory.resolve("log"), content.replace("10000", "0"));
    assertEventsAreReadOnce("may be an edited copy of split log.old");
  }

  @ParameterizedTest
  @ValueSource(strings = {"log", "log.bak"})
  void continuesARotationToABackupNameOnceEitherFileIsRenamed(String name) throws IOException {
    writeFile("log", "", 20);
    readDirectory();
    appendEvents("log", 3);
    renameFile("log", "log.bak");
    writeFile("log", "", 20);
    readDirectory();
    renameFile(name, "log.1");
    assertEventsAreReadOnce();
  }

  @Test
  void readsRotatedFilesThatHaveTheSameEventsInAnotherOrder() throws IOException {
    for (int step : List.of(1, 3, 7)) {
      List<String> events =
          IntStream.range(1, 20).mapToObj(index -> "[%d]".formatted(index * step % 20)).toList();
      Files.write(directory.resolve("log"), events);
      writtenEvents.addAll(events);
      assertEventsAreReadOnce();
      renameFile("log", "log." + step);
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void doesNotReadAFileAgainAfterARandomEditThatKeepsSomeEvents(int seed) throws IOException {
    var random = new SplittableRandom(seed);
    String header = random.nextBoolean() ? HEADER : "";
    int eventCount = random.nextInt(8, random.nextBoolean() ? 20 : 10_000);
    writeFile("log", header, eventCount);
    readDirectory();

    List<String> events = new ArrayList<>(writtenEvents);
    List<String> replaced =
        random.nextBoolean()
            ? events.subList(0, random.nextInt(1, eventCount - 3))
            : events.subList(random.nextInt(eventCount / 2 + 1, eventCount), eventCount);
    replaced.clear();
    // Without a new line, a shortened file is a copy that lacks the last lines.
    int minInsertedCount = events.getFirst().equals(writtenEvents.getFirst()) ? 1 : 0;
    IntStream.range(0, random.nextBoolean() ? minInsertedCount : random.nextInt(1, 1000))
        .forEach(index -> replaced.add("{\"event_id\":%d}".formatted(index)));
    renameFile("log", random.nextBoolean() ? "log.1" : "log.old");
    Files.writeString(directory.resolve("log"), header + String.join("\n", events) + "\n");

    readDirectory();
    readDirectory();
    assertThat(readEvents).hasSameSizeAs(writtenEvents);
    assertThat(waitCauses).anyMatch(cause -> cause.contains("edited copy"));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void readsRandomRotationsWithHeadersFootersAndRecurringEvents(int seed) throws IOException {
    var random = new SplittableRandom(seed);
    int headerLineCount = random.nextBoolean() ? 0 : random.nextInt(30);
    int footerLineCount = random.nextBoolean() ? 0 : random.nextInt(10);
    int valueCount = random.nextBoolean() ? Integer.MAX_VALUE : random.nextInt(50, 1000);
    for (int rotation = 1; rotation <= 4; rotation++) {
      List<String> lines = new ArrayList<>();
      IntStream.range(0, headerLineCount).forEach(index -> lines.add("{\"column\":" + index + "}"));
      random
          .ints(random.nextInt(100, 300), 0, valueCount)
          .forEach(value -> lines.add("{\"value\":" + value + "}"));
      IntStream.range(0, footerLineCount).forEach(index -> lines.add("{\"end\":" + index + "}"));
      Files.write(directory.resolve("log"), lines);
      writtenEvents.addAll(lines);

      readDirectory();
      assertThat(waitCauses).isEmpty();
      assertThat(readEvents).isEqualTo(writtenEvents);
      renameFile("log", "log." + rotation);
    }
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 100);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", HEADER})
  void doesNotReadABackupAfterItsOriginalWasRotated(String header) throws IOException {
    writeFile("log", header, 20);
    Files.writeString(
        directory.resolve("log.bak"),
        Files.readString(directory.resolve("log")).replace(":1", ":2"));
    readDirectory();
    renameFile("log", "log.1");
    writeFile("feedback", header, 20);
    assertEventsAreReadOnce("Split log.bak of source events is not read");
  }

  @ParameterizedTest
  @CsvSource({"0, 5000", "5, 2000", "5, 9000"})
  void readsRotatedFilesWhoseLongLinesStartAlike(int headerLineCount, int prefixLength)
      throws IOException {
    for (int rotation = 1; rotation <= 3; rotation++) {
      List<String> lines = new ArrayList<>();
      IntStream.range(0, headerLineCount).forEach(index -> lines.add("[" + index + "]"));
      for (int index = 0; index < 10; index++) {
        lines.add(
            "{\"schema\":\"%s\",\"id\":%d}"
                .formatted("x".repeat(prefixLength), 10 * rotation + index));
      }
      Files.write(directory.resolve("log"), lines);
      writtenEvents.addAll(lines);
      assertEventsAreReadOnce();
      renameFile("log", "log." + rotation);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesAfterAnIncompleteCopyOfAFileWithAFingerprintOfFormatV1(boolean isReadAgain)
      throws IOException {
    String header = isReadAgain ? HEADER : "";
    writeFile("log", header, 1000);
    Files.copy(directory.resolve("log"), directory.resolve("log.1"));
    appendEvents("log", 1);
    readDirectory();
    InputPosition.Builder released = input.toBuilder();
    released
        .getSplitsBuilder(0)
        .setFingerprint(
            input.getSplits(0).getFingerprint().replaceAll("v2(.*) prefixes=.*", "v1$1"));
    input = released.build();
    if (isReadAgain) {
      readDirectory();
    }

    writeFile("log", header, 5);
    assertEventsAreReadOnce("truncated");
  }

  @Test
  void refusesAPositionWithoutAFingerprintUntilItsRotatedFileHasItsNameAgain() throws IOException {
    writeFile("log", HEADER, 20);
    readDirectory();
    input =
        input.toBuilder().setSplits(0, input.getSplits(0).toBuilder().clearFingerprint()).build();
    renameFile("log", "log.1");
    writeFile("log", HEADER, 30);
    assertThatThrownBy(this::readDirectory).hasMessageContainingAll("conflicts", "no fingerprint");

    renameFile("log", "next");
    renameFile("log.1", "log");
    assertEventsAreReadOnce();
  }

  @ParameterizedTest
  @CsvSource({
    "100000, 5000, false, log.old",
    "1000, 990, false, log.1",
    "1000, 500, true, log.old",
    "1000, 500, true, log.1"
  })
  void keepsWaitingWhileATrimmedFileGrowsAndIsRotated(
      int eventCount, int removedCount, boolean hasHeader, String backupName) throws IOException {
    String header = hasHeader ? HEADER : "";
    writeFile("log", header, eventCount);
    while (readEvents.size() < eventCount) {
      readDirectory();
    }
    renameFile("log", backupName);
    Files.writeString(
        directory.resolve("log"),
        header
            + String.join("\n", writtenEvents.subList(removedCount, eventCount))
            + "\n{\"note\":1}\n");
    appendEvents("log", 100_000);
    readDirectory();
    assertThat(readEvents.size()).as("events after the growth").isEqualTo(eventCount);

    renameFile(backupName, backupName.replace('1', '2'));
    renameFile("log", "log.1");
    readDirectory();
    readDirectory();
    assertThat(readEvents.size()).as("events after the rotation").isEqualTo(eventCount);
    assertThat(waitCauses).anyMatch(cause -> cause.contains("edited copy"));
  }

  /** A MiB has about 52,000 lines. */
  @ParameterizedTest
  @CsvSource({
    "0, 70000, 200000, 70000",
    "0, 70000, 130000, 0",
    "70000, 0, 200000, 70000",
    "70000, 70000, 130000, 0"
  })
  void waitsForAnEditedFileWhoseKeptLinesAreFarFromItsEnds(
      int insertedCount, int firstKeptIndex, int keptEndIndex, int appendedCount)
      throws IOException {
    int eventCount = 200_000;
    writeFile("log", "", eventCount);
    while (readEvents.size() < eventCount) {
      readDirectory();
    }
    renameFile("log", "log.1");
    writeFile("log", "", insertedCount);
    Files.write(
        directory.resolve("log"),
        writtenEvents.subList(firstKeptIndex, keptEndIndex),
        StandardOpenOption.APPEND);
    appendEvents("log", appendedCount);
    readDirectory();

    assertThat(readEvents.size()).as("events after the edit").isEqualTo(eventCount);
    assertThat(waitCauses).anyMatch(cause -> cause.contains("edited copy of split log.1"));
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 100_000, Integer.MAX_VALUE})
  void readsLargeRotatedFilesWithRecurringEvents(int valueCount) throws IOException {
    var random = new SplittableRandom(valueCount);
    for (int rotation = 1; rotation <= 2; rotation++) {
      Files.write(
          directory.resolve("log"),
          random.ints(200_000, 0, valueCount).mapToObj(id -> "{\"id\":" + id + "}").toList());
      readDirectory();
      assertThat(waitCauses).isEmpty();
      renameFile("log", "log." + rotation);
    }
    assertThat(input.getSplitsCount()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({
    "log.bak, log.1, '.*10[03]0\\d.*\\n', false",
    "log.bak, log.1, '.*10[0134]\\d\\d.*\\n', true",
    "log.bak, log.1, '.*(header|1000).*\\n', true",
    "log.bak, log.1, event_id, true",
    "log~, log-20270109, event_id, true",
    "log.old, log-20270109, '.*10[0134]\\d\\d.*\\n', true"
  })
  void keepsWaitingAfterARotationThatDoesNotRenameTheBackup(
      String backupName, String rotatedName, String removedRegex, boolean hasNewFile)
      throws IOException {
    for (String header : List.of("", HEADER)) {
      String prefix = header.isEmpty() ? "plain." : "headed.";
      writeFile(prefix + "log", header, 300);
      readDirectory();
      int expectedCount = readEvents.size();
      editFile(prefix + "log", prefix + backupName, removedRegex, "");
      readDirectory();
      renameFile(prefix + "log", prefix + rotatedName);
      if (hasNewFile) {
        writeFile(prefix + "log", header, 0);
      }
      readDirectory();
      readDirectory();
      assertThat(readEvents.size()).as("events of %slog", prefix).isEqualTo(expectedCount);
      assertThat(waitCauses).anyMatch(cause -> cause.startsWith("Split " + prefix + rotatedName));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", HEADER})
  void continuesOnceABackupReplacesItsRotatedEditedFile(String header) throws IOException {
    writeFile("log", header, 20);
    readDirectory();
    editFile("log", "log.bak", "event_id", "id");
    renameFile("log", "log.2");
    writeFile("log.1", header, 20);
    writeFile("log", header, 20);
    readDirectory();
    renameFile("log.bak", "log.2");
    assertEventsAreReadOnce();
  }

  @Test
  void keepsWaitingWhenTheNumberOfABackupGainsADigit() throws IOException {
    writeFile("log", "", 200);
    readDirectory();
    editFile("log", "log.1", ".*1000\\d.*\n", "");
    for (int lastNumber = 1; lastNumber <= 11; lastNumber++) {
      for (int number = lastNumber; number > 0; number--) {
        renameFile("log." + number, "log." + (number + 1));
      }
      renameFile("log", "log.1");
      writeFile("log", "", 20);
      readDirectory();
      readDirectory();
      assertThat(readEvents).containsExactlyInAnyOrderElementsOf(writtenEvents);
      assertThat(waitCauses.getFirst()).contains("edited copy of split log." + (lastNumber + 1));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 1000})
  void replaysTheRotatedFileAfterAFallbackToItsHeader(int newEventCount) throws IOException {
    fallBackToHeader("log", 500);
    renameFile("log", "log.1");
    writeFile("log", HEADER, newEventCount);

    try (SourceReader reader = new JsonLinesSource(directory).createReader()) {
      reader.resumeSplits(List.of(convertPosition(input.getSplits(0))));
      assertThatThrownBy(() -> reader.poll(Duration.ZERO, this))
          .hasMessageContaining("read before a recovery");
    }
    assertEventsAreReadOnce();
    assertThat(input.getSplitsList())
        .filteredOn(SplitPosition::hasCatchUpOffset)
        .extracting(split -> split.getId().getSplit())
        .containsExactly("log.1");
  }

  @ParameterizedTest
  @CsvSource({"0, 1000", "1, 1000", "20, 1000", "20, 30", "20, 5"})
  void continuesAFileThatIsRotatedWhileARecordBlocksIt(int processedCount, int newEventCount)
      throws IOException {
    writeFile("log", HEADER, processedCount);
    long blockedOffset = Files.size(directory.resolve("log"));
    appendEvents("log", 20);
    readDirectory();
    readEvents.subList(processedCount, readEvents.size()).clear();
    input =
        input.toBuilder()
            .setSplits(0, input.getSplits(0).toBuilder().setNextOffset(blockedOffset))
            .build();
    renameFile("log", "log.1");
    writeFile("log", HEADER, newEventCount);

    try (SourceReader reader = new JsonLinesSource(directory).createReader()) {
      ResumePosition blocked = convertPosition(input.getSplits(0));
      reader.resumeSplits(List.of(blocked));
      assertThatThrownBy(() -> reader.poll(Duration.ZERO, this))
          .isInstanceOf(SplitUnavailableException.class);
      assertThat(reader.getResumePosition(0)).isEqualTo(blocked);
    }
    readDirectory();
    assertEventsAreReadOnce();
  }

  @Test
  void doesNotReplayAnotherFileIfTheRotatedOneIsDeleted() throws IOException {
    fallBackToHeader("log", 500);
    writeFile("log", HEADER, 1000);
    writeFile("other", HEADER, 0);
    readDirectory();

    assertThat(readEvents).isEmpty();
    assertThat(waitCauses).anyMatch(cause -> cause.contains("read before a recovery"));
  }

  @ParameterizedTest
  @CsvSource({"1000, 0", "1007, 0", "200000, 70000"})
  void waitsForATrimmedFileWithARecurringLine(int lineCount, int appendedCount) throws IOException {
    List<String> lines =
        IntStream.range(0, lineCount)
            .mapToObj(index -> "{\"kept_id\":%d}".formatted(index % 10 == 5 ? -1 : 100_000 + index))
            .toList();
    Files.write(directory.resolve("log"), lines);
    while (readEvents.size() < lineCount) {
      readDirectory();
    }
    renameFile("log", "log.1");
    Files.write(directory.resolve("log"), lines.subList(lineCount * 2 / 5 + 1, lineCount));
    appendEvents("log", appendedCount);
    readDirectory();

    assertThat(readEvents.size()).as("events after the edit").isEqualTo(lineCount);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", HEADER})
  void doesNotReadAFileAgainThatIsRotatedAfterAnEditWithoutABackup(String header)
      throws IOException {
    assertEditedFileIsNotReadAgain(header, ".hidden");
    writeFile("log", header, 5);
    readDirectory();
    assertThat(readEvents).hasSize(200);
    assertThat(waitCauses).anyMatch(cause -> cause.contains("changed split log after a rotation"));
  }

  @Test
  void doesNotReadAFileAgainThatIsRotatedAfterAnEditWithADatedBackup() throws IOException {
    assertEditedFileIsNotReadAgain("", "log.20270108");
  }

  @ParameterizedTest
  @CsvSource({
    "app.log.20270108, app.log.1",
    "app.log.20270108, app.log.20270109",
    "app.log.bak2, app.log.1",
    "app.log.prev, app.log.1",
    "app.log.1, app.log-20270109",
    "app.log.bak, app.1.log",
    "app.log.bak, app-2027-01-09.log"
  })
  void keepsThePositionOfARotatedEditedFileUntilItsBackupReplacesIt(
      String backupName, String rotatedName) throws IOException {
    for (String header : List.of("", HEADER)) {
      String prefix = header.isEmpty() ? "plain." : "headed.";
      writeFile(prefix + "app.log", header, 1000);
      readDirectory();
      int expectedCount = readEvents.size();
      editFile(prefix + "app.log", prefix + backupName, ".*1\\d[0-4]\\d\\d.*\n", "");
      readDirectory();
      renameFile(prefix + "app.log", prefix + rotatedName);
      readDirectory();
      writeFile(prefix + "app.log", header, 1000);
      readDirectory();
      readDirectory();
      assertThat(readEvents.size()).as("events of %sapp.log", prefix).isEqualTo(expectedCount);
      assertThat(waitCauses).anyMatch(cause -> cause.startsWith("Split " + prefix + rotatedName));

      renameFile(prefix + backupName, prefix + rotatedName);
      assertEventsAreReadOnce();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"app.log.%d", "app.log-2027010%d", "app.%d.log", "app-2027-01-0%d.log"})
  void readsFilesThatAreRotatedBetweenTwoDiscoveries(String nameFormat) throws IOException {
    for (String header : List.of("", HEADER)) {
      String prefix = header.isEmpty() ? "plain." : "headed.";
      writeFile(prefix + "app.log", header, 200);
      readDirectory();
      for (int number = 1; number <= 3; number++) {
        renameFile(prefix + "app.log", prefix + nameFormat.formatted(number));
        writeFile(prefix + "app.log", header, 200);
      }
      assertEventsAreReadOnce();
    }
  }

  @Test
  void keepsThePositionOfAnEditedFileThatIsRotatedDuringADiscovery() throws IOException {
    writeFile("log", "", 200);
    readDirectory();
    editFile("log", "log.prev", ".*1000\\d.*\n", "");
    Source source = new JsonLinesSource(directory);

    ContentMatch content =
        ContentMatch.compareCurrentSplits(
            Map.of("events", source),
            "events",
            input.getSplitsList(),
            () -> {
              var splits = SourceEnumerator.discoverSplits("events", source.createEnumerator());
              if (!Files.exists(directory.resolve("log.1"))) {
                renameFile("log", "log.1");
                writeFile("log", "", 5);
              }
              return splits;
            });

    assertThat(content.listIdentifiedSplits()).isEmpty();
  }

  @Test
  void readsAnEditedFileThatIsRenamedWithoutANumber() throws IOException {
    writeFile("log", "", 200);
    readDirectory();
    editFile("log", "log.prev", ".*1000\\d.*\n", "");
    renameFile("log", "log.1");
    readDirectory();
    renameFile("log.1", "next");
    writtenEvents.addAll(Files.readAllLines(directory.resolve("next")));
    assertEventsAreReadOnce();
  }

  @Test
  void doesNotReadAFileWithoutABackupAgainThatGetsANumberBeforeItsExtension() throws IOException {
    writeFile("app.log", "", 200);
    readDirectory();
    editFile("app.log", ".hidden", ".*1000\\d.*\n", "");
    renameFile("app.log", "app.1.log");
    readDirectory();
    assertThat(readEvents.size()).as("events after the rotation").isEqualTo(200);
  }

  @Test
  @ExpectedFailure(bug = "edited-file-rotated", message = "events after the rotation")
  void doesNotReadARotatedEditedFileAgainWhoseBackupAlreadyHasThePosition() throws IOException {
    writeFile("log", "", 200);
    readDirectory();
    renameFile("log", "log.prev");
    readDirectory();
    Files.write(directory.resolve("log"), writtenEvents.subList(10, 200));
    readDirectory();
    assertThat(readEvents.size()).as("events after the edit").isEqualTo(200);
    renameFile("log", "log.1");
    readDirectory();
    assertThat(readEvents.size()).as("events after the rotation").isEqualTo(200);
  }

  @Test
  @ExpectedFailure(bug = "edited-file-rotated", message = "events after the rotation")
  void doesNotReadARotatedFileAgainThatIsEditedAndRotatedOnceMore() throws IOException {
    writeFile("log.1", "", 200);
    readDirectory();
    Files.write(
        directory.resolve("log.1"),
        writtenEvents.stream().filter(event -> !event.equals(writtenEvents.get(19))).toList());
    readDirectory();
    assertThat(readEvents.size()).as("events after the edit").isEqualTo(200);
    renameFile("log.1", "log.2");
    readDirectory();
    assertThat(readEvents.size()).as("events after the rotation").isEqualTo(200);
  }

  @Test
  @ExpectedFailure(bug = "deleted-file-stops-dated-files", message = "events with the dated file")
  void readsADatedFileAfterItsBaseNameIsDeleted() throws IOException {
    writeFile("orders.jsonl", "", 100);
    readDirectory();
    Files.delete(directory.resolve("orders.jsonl"));
    readDirectory();
    writeFile("orders-2027-01-09.jsonl", "", 100);
    readDirectory();
    assertThat(readEvents.size()).as("events with the dated file").isEqualTo(200);
  }

  private void assertEditedFileIsNotReadAgain(String header, String backupName) throws IOException {
    writeFile("log", header, 200);
    readDirectory();
    editFile("log", backupName, ".*1000\\d.*\n", "");
    readDirectory();
    assertThat(readEvents.size()).as("events after the edit").isEqualTo(200);
    renameFile("log", "log.1");
    readDirectory();
    assertThat(readEvents.size()).as("events after the rotation").isEqualTo(200);
  }

  @Test
  void doesNotReadTheTemporaryFileOfAnEditInProgress() throws IOException {
    writeFile("sediments", "", 20);
    Files.writeString(
        directory.resolve("sedk3Zq0a"),
        Files.readString(directory.resolve("sediments")).replace(":1", ":2"));
    assertEventsAreReadOnce("temporary file of `sed -i`");
  }

  /** Performs the same file operations as the next test, with the opposite expectation. */
  @Test
  void readsARotatedFileWhoseEventsDifferFromTheOldOnesInOneDigit() throws IOException {
    writeFile("log", "", 20);
    readDirectory();
    editFile("log", "log.1", ":1", ":2");
    writtenEvents.addAll(Files.readAllLines(directory.resolve("log")));
    assertEventsAreReadOnce();
  }

  /** A rotation whose new file has other events leaves the same bytes under the same names. */
  @Test
  @ExpectedFailure(bug = "edit-resembles-rotation", message = "events after the edit")
  void doesNotReadAFileAgainAfterAnEditOfAllLinesThatLeavesANumberedBackup() throws IOException {
    writeFile("log", "", 20);
    readDirectory();
    editFile("log", "log.1", ":1", ":2");
    readDirectory();
    assertThat(readEvents).as("events after the edit").hasSameSizeAs(writtenEvents);
  }

  @Override
  public void onRecord(
      int splitIndex,
      long offset,
      long timestampMillis,
      byte[] array,
      int arrayOffset,
      int length) {
    String line = new String(array, arrayOffset, length, UTF_8);
    if (!line.equals(HEADER.strip())) {
      readEvents.add(line);
    }
  }

  @Override
  public void onInvalidRecord(int splitIndex, long offset, byte[] prefix, String cause) {
    throw new AssertionError(cause);
  }

  private void assertEventsAreReadOnce(String... expectedCauses) throws IOException {
    readDirectory();
    readDirectory();
    assertThat(readEvents).containsExactlyInAnyOrderElementsOf(writtenEvents);
    assertThat(waitCauses)
        .zipSatisfy(
            List.of(expectedCauses), (actual, expected) -> assertThat(actual).contains(expected));
  }

  private void readDirectory() throws IOException {
    Source source = new JsonLinesSource(directory);
    Map<String, Source> sources = Map.of("events", source);
    SplitEnumerator enumerator = source.createEnumerator();
    ContentMatch content =
        ContentMatch.compareSplits(
            sources,
            "events",
            input.getSplitsList(),
            SourceEnumerator.discoverSplits("events", enumerator));
    var match =
        new SplitMatch(
            input.getSplitsList(), sources, content.listIdentifiedSplits(), List.of(content));
    assertThat(match.getConflicts()).as("conflicts").isEmpty();
    waitCauses.clear();
    waitCauses.addAll(content.describeAmbiguities());
    waitCauses.addAll(enumerator.describeOmittedSplits());
    InputPosition.Builder next =
        MetadataQueries.applySplitChanges(input, match.getChanges()).toBuilder();
    for (SplitPosition.Builder split : next.getSplitsBuilderList()) {
      try (SourceReader reader = source.createReader()) {
        reader.resumeSplits(List.of(convertPosition(split.build())));
        if (reader.poll(Duration.ZERO, this) == 0) {
          reader.poll(Duration.ZERO, this); // The first one may only compute the fingerprint.
        }
        split
            .setNextOffset(reader.getPosition(0))
            .setFingerprint(reader.getResumePosition(0).fingerprint());
      } catch (SplitUnavailableException e) {
        waitCauses.add(e.getMessage());
      }
    }
    input = next.build();
  }

  private void fallBackToHeader(String name, int lostEventCount) throws IOException {
    writeFile(name, HEADER, 0);
    readDirectory();
    InputPosition.Builder durable = input.toBuilder();
    appendEvents(name, lostEventCount);
    readDirectory();
    durable
        .getSplitsBuilder(0)
        .setCatchUpOffset(input.getSplits(0).getNextOffset())
        .setCatchUpFingerprint(input.getSplits(0).getFingerprint());
    input = durable.build();
    readEvents.clear();
  }

  private static ResumePosition convertPosition(SplitPosition split) {
    return new ResumePosition(
        new io.keyflow.api.connector.SplitPosition(
            split.getId().getSplit(), split.getIdentity(), split.getNextOffset()),
        split.getFingerprint(),
        split.getCatchUpFingerprint());
  }

  private void writeFile(String name, String header, int eventCount) throws IOException {
    Files.writeString(directory.resolve(name), header);
    appendEvents(name, eventCount);
  }

  private void appendEvents(String name, int eventCount) throws IOException {
    List<String> events =
        IntStream.range(0, eventCount)
            .mapToObj(index -> "{\"event_id\":%d}".formatted(10_000 + writtenEvents.size() + index))
            .toList();
    Files.write(directory.resolve(name), events, StandardOpenOption.APPEND);
    writtenEvents.addAll(events);
  }

  private void editFile(String name, String backupName, String regex, String replacement)
      throws IOException {
    String content = Files.readString(directory.resolve(name));
    renameFile(name, backupName);
    Files.writeString(directory.resolve(name), content.replaceAll(regex, replacement));
  }

  private void renameFile(String oldName, String newName) throws IOException {
    Files.move(
        directory.resolve(oldName),
        directory.resolve(newName),
        StandardCopyOption.REPLACE_EXISTING);
  }
}
