package io.keyflow.tests.connectors;

import static io.keyflow.tests.connectors.InputDirectory.HEADER;
import static io.keyflow.tests.connectors.InputDirectory.selectEvents;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files under {@code source.follow-rotation: true}. */
class FileRotationTest {
  @TempDir Path directory;
  private InputDirectory files;
  private FileJob job;

  @BeforeEach
  void startJob() throws IOException {
    files = new InputDirectory(directory);
    job = new FileJob(directory, /* followsRotation= */ true);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", HEADER})
  void readsEachEventOnceAcrossRepeatedCopiesAndTruncations(String header) throws IOException {
    files.writeFile("log", header, 20);
    job.runUntilIdle();
    for (int rotation = 1; rotation <= 4; rotation++) {
      for (int number = rotation - 1; number > 0; number--) {
        files.renameFile("log." + number, "log." + (number + 1));
      }
      files.copyFile("log", "log.1");
      assertEventsAreReadOnce("may be a copy of 'log'");
      files.writeFile("log", header, 200 * rotation);
      assertEventsAreReadOnce();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", HEADER})
  void continuesBesideACopyThatLacksTheLastLinesBeforeTheTruncation(String header)
      throws IOException {
    files.writeFile("log", header, 20);
    files.copyFile("log", "log.1");
    files.appendEvents("log", 3);
    assertEventsAreReadOnce("may be a copy");
    files.writeFile("log", header, 5);
    assertEventsAreReadOnce("Split log.1 of source events is not read");

    job.restorePosition("log.1", Files.size(files.getPath("log.1")));
    assertEventsAreReadOnce();
  }

  @ParameterizedTest
  @CsvSource({"0, 30", "1, 30", "1, 1", "3, 30", "4, 30"})
  void continuesWhenARotationReplacesTheOldestFile(int headerLineCount, int newEventCount)
      throws IOException {
    String header = HEADER.repeat(headerLineCount);
    files.writeFile("log.1", header, 20);
    files.writeFile("log", header, 20);
    job.runUntilIdle();
    files.appendEvents("log", 3);
    files.renameFile("log", "log.1");
    files.writeFile("log", header, newEventCount);
    job.runUntilIdle();
    files.appendEvents("log", 30);
    assertEventsAreReadOnce();
  }

  @Test
  void givesOnlyOtherNamesToNewFilesUntilTheReaderHasSeenASavedFileGo() throws IOException {
    files.writeFile("log", "", 20);
    job.runUntilIdle();
    files.writeFile("log", "", 20);
    files.writeFile("other", "", 20);
    job.discoverSplits();

    assertThat(job.getSavedPositions())
        .extracting(split -> split.getNextOffset() > 0)
        .containsExactly(true, false);
    assertEventsAreReadOnce();
  }

  @Test
  void stopsWhenASingleInputFileIsRotatedWithUnreadLines() throws IOException {
    files.writeFile("app.log", "", 20);
    job = new FileJob(files.getPath("app.log"), true);
    job.runUntilIdle();
    files.renameFile("app.log", "app.1.log");
    files.writeFile("app.log", "", 20);
    assertEventsAreReadOnce();

    files.appendEvents("app.log", 5);
    files.renameFile("app.log", "app.2.log");
    files.writeFile("app.log", "", 20);
    job.runUntilIdle();

    assertThat(job.getReadLines()).hasSize(40);
    assertThat(job.listWaitCauses().getFirst()).contains("app.2.log, which has unread lines");
  }

  @Test
  void stopsWhenARotationReplacesAFileWithUnreadLines() throws IOException {
    files.writeFile("log", "", 20);
    job.discoverSplits();
    job.pollFiles(1);
    files.writeFile("log", "", 20);
    job.runUntilIdle();

    assertThat(job.getReadLines()).hasSize(1);
    assertThat(job.listWaitCauses().getLast()).contains("'log'", "--positions");
  }

  @Test
  void doesNotReadAFileFromTheHeaderOfTheEmptyOneWhoseNameItTakes() throws IOException {
    files.writeFile("log", HEADER, 0);
    job.runUntilIdle();
    files.renameFile("log", "log.1");
    job.runUntilIdle();
    files.writeFile("log", HEADER, 20);
    job.runUntilIdle();

    files.renameFile("log.1", "log.2");
    files.renameFile("log", "log.1");
    files.writeFile("log", HEADER, 20);
    assertEventsAreReadOnce();
  }

  @Test
  void stopsAtARotatedFileWithOneLineThatGrowsUntilItIsRenamed() throws IOException {
    files.writeFile("log", "", 1);
    job.runUntilIdle();
    files.renameFile("log", "log.1");
    job.runUntilIdle();
    files.appendEvents("log.1", 5);
    job.runUntilIdle();
    assertThat(job.getReadLines()).hasSize(1);
    assertThat(job.listWaitCauses().getFirst()).contains("split log.1", "--positions");

    files.renameFile("log.1", "log.2");
    assertEventsAreReadOnce();
  }

  @ParameterizedTest
  @ValueSource(strings = {"app.log.%d", "app.log-2027010%d", "app.%d.log", "app-2027-01-0%d.log"})
  void readsFilesThatAreRotatedBetweenTwoDiscoveries(String nameFormat) throws IOException {
    for (String header : List.of("", HEADER)) {
      String prefix = header.isEmpty() ? "plain." : "headed.";
      files.writeFile(prefix + "app.log", header, 200);
      job.runUntilIdle();
      for (int number = 1; number <= 3; number++) {
        files.renameFile(prefix + "app.log", prefix + nameFormat.formatted(number));
        files.writeFile(prefix + "app.log", header, 200);
      }
      assertEventsAreReadOnce();
    }
  }

  @Test
  void readsRandomRotationsWithHeadersFootersAndRecurringEvents() throws IOException {
    for (int seed = 0; seed < 100; seed++) {
      Path input = Files.createDirectory(directory.resolve("seed" + seed));
      job = new FileJob(input, true);
      var random = new SplittableRandom(seed);
      int headerLineCount = random.nextBoolean() ? 0 : random.nextInt(30);
      int footerLineCount = random.nextBoolean() ? 0 : random.nextInt(10);
      int valueCount = random.nextBoolean() ? Integer.MAX_VALUE : random.nextInt(50, 1000);
      List<String> expected = new ArrayList<>();
      for (int rotation = 1; rotation <= 4; rotation++) {
        List<String> lines = new ArrayList<>();
        IntStream.range(0, headerLineCount).forEach(index -> lines.add("[" + index + "]"));
        random
            .ints(random.nextInt(100, 300), 0, valueCount)
            .forEach(value -> lines.add("{\"value\":" + value + "}"));
        IntStream.range(0, footerLineCount).forEach(index -> lines.add("[-" + index + "]"));
        Files.write(input.resolve("log"), lines);
        expected.addAll(lines);

        job.runUntilIdle();
        assertThat(job.listWaitCauses()).as("wait causes of seed %d", seed).isEmpty();
        assertThat(job.getReadLines()).as("lines of seed %d", seed).isEqualTo(expected);
        Files.move(input.resolve("log"), input.resolve("log." + rotation));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 5000", "5, 2000", "5, 9000"})
  void readsRotatedFilesWhoseLongLinesStartAlike(int headerLineCount, int prefixLength)
      throws IOException {
    for (int rotation = 1; rotation <= 3; rotation++) {
      files.writeFile("log", HEADER.repeat(headerLineCount), 0);
      for (int index = 0; index < 10; index++) {
        String event =
            "{\"schema\":\"%s\",\"id\":%d}"
                .formatted("x".repeat(prefixLength), 10 * rotation + index);
        Files.write(files.getPath("log"), List.of(event), StandardOpenOption.APPEND);
        files.getWrittenEvents().add(event);
      }
      assertEventsAreReadOnce();
      files.renameFile("log", "log." + rotation);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 1000})
  void readsTheRotatedFileAgainAfterAFallbackToItsHeader(int newEventCount) throws IOException {
    fallBackToHeader();
    files.renameFile("log", "log.1");
    files.writeFile("log", HEADER, newEventCount);

    job.readAllFiles();
    assertThat(job.listWaitCauses()).singleElement().asString().contains("before a recovery");
    assertEventsAreReadOnce();
  }

  @Test
  void readsNoOtherFileIfTheOneThatAFallbackNeedsIsGone() throws IOException {
    fallBackToHeader();
    files.writeFile("log", HEADER, 1000);
    files.writeFile("other", HEADER, 0);
    job.runUntilIdle();

    assertThat(selectEvents(job.getReadLines())).isEmpty();
    assertThat(job.listWaitCauses()).anyMatch(cause -> cause.contains("before a recovery"));
  }

  @ParameterizedTest
  @CsvSource({"0, 1000", "1, 1000", "20, 1000", "20, 30", "20, 5"})
  void continuesAFileThatIsRotatedWhileARecordBlocksIt(int processedCount, int newEventCount)
      throws IOException {
    files.writeFile("log", HEADER, processedCount);
    long blockedOffset = Files.size(files.getPath("log"));
    job.runUntilIdle();
    files.appendEvents("log", 20);
    var laterJob = new FileJob(directory, true);
    laterJob.runUntilIdle();
    job.replacePositions(
        split -> split.setFingerprint(laterJob.getSavedPositions().getFirst().getFingerprint()));
    assertThat(job.getSavedPositions().getFirst().getNextOffset()).isEqualTo(blockedOffset);

    files.renameFile("log", "log.1");
    files.writeFile("log", HEADER, newEventCount);
    assertEventsAreReadOnce();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", HEADER})
  void doesNotReadAnEditedFileAgainThatIsThenRotated(String header) throws IOException {
    files.writeFile("log", header, 200);
    job.runUntilIdle();
    files.editFile("log", ".*1001\\d.*\n", "");
    assertEventsAreReadOnce("neither split log nor new splits", "'log'");

    files.renameFile("log", "log.1");
    files.writeFile("log", header, 20);
    assertEventsAreReadOnce("Split log.1 of source events is not read");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void doesNotTakeAnEditWithABackupNameForARotation(boolean isRenameSeen) throws IOException {
    files.writeFile("log", "", 20);
    job.runUntilIdle();
    files.renameFile("log", "log.bak");
    if (isRenameSeen) {
      job.runUntilIdle();
    }
    files.copyFile("log.bak", "log");
    files.editFile("log", "event_id", "id");
    job.runUntilIdle();

    assertThat(job.getReadLines()).isEqualTo(files.getWrittenEvents());
    assertThat(job.listWaitCauses().getFirst()).contains("neither split log nor new splits");
  }

  /** Format v1 lacks the prefix checksums, and both lack what the reader has recorded. */
  @ParameterizedTest
  @CsvSource({"v1$1 line=0, false", "v1$1 line=0, true", "v2$1 line=0$2, true"})
  void followsARotationFromAFingerprintOfAnEarlierFormat(String replacement, boolean hasHeader)
      throws IOException {
    String header = hasHeader ? HEADER : "";
    files.writeFile("log", header, 1000);
    job.runUntilIdle();
    job.replacePositions(
        split ->
            split.setFingerprint(
                split.getFingerprint().replaceFirst("v3(.*)( prefixes=\\w*) .*", replacement)));

    files.appendEvents("log", 5);
    files.renameFile("log", "log.1");
    files.writeFile("log", header, 5);
    assertEventsAreReadOnce();
  }

  @Test
  void refusesAPositionWithoutAFingerprintUntilItsRotatedFileHasItsNameAgain() throws IOException {
    files.writeFile("log", HEADER, 20);
    job.runUntilIdle();
    job.replacePositions(split -> split.clearFingerprint());
    files.renameFile("log", "log.1");
    files.writeFile("log", HEADER, 30);
    job.discoverSplits();
    assertThat(job.listWaitCauses()).singleElement().asString().contains("no fingerprint");

    files.renameFile("log", "next");
    files.renameFile("log.1", "log");
    assertEventsAreReadOnce();
  }

  private void fallBackToHeader() throws IOException {
    files.writeFile("log", HEADER, 0);
    job.runUntilIdle();
    files.appendEvents("log", 500);
    job.readAllFiles();
    job.restoreCheckpoint(/* isFallback= */ true);
  }

  private void assertEventsAreReadOnce(String... expectedCauses) throws IOException {
    job.assertEventsAreReadOnce(files, expectedCauses);
  }
}
