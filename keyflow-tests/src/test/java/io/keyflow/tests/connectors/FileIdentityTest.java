package io.keyflow.tests.connectors;

import static io.keyflow.tests.connectors.InputDirectory.HEADER;
import static io.keyflow.tests.connectors.InputDirectory.selectEvents;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that are renamed, copied, edited or deleted under the default settings (R3). */
class FileIdentityTest {
  private static final String STOPPED_AT_LOG = "reads neither split log nor new splits";

  @TempDir Path directory;
  private InputDirectory files;
  private FileJob job;

  @BeforeEach
  void startJob() throws IOException {
    files = new InputDirectory(directory);
    job = new FileJob(directory, /* followsRotation= */ false);
  }

  @Test
  void tellsARenamedFileFromANewOneWithTheSameFirstLine() throws IOException {
    files.writeFile("b.open", HEADER, 20);
    job.runUntilIdle();
    files.appendEvents("b.open", 3);
    files.renameFile("b.open", "b.jsonl");
    files.writeFile("a.open", HEADER, 20);
    assertEventsAreReadOnce();
  }

  @Test
  void doesNotReportARenamedFileAsIdleBeforeItsPositionHasMoved() throws IOException {
    files.writeFile("a", "", 20);
    job.runUntilIdle();
    files.renameFile("a", "b");
    job.readAllFiles();
    assertThat(job.listWaitCauses()).singleElement().asString().contains("has moved to 'b'");
  }

  @Test
  void readsAFileOnceAlthoughLinksReferToIt() throws IOException {
    files.writeFile("day1", HEADER, 20);
    Files.createSymbolicLink(files.getPath("current"), Path.of("day1"));
    Files.createLink(files.getPath("latest"), files.getPath("day1"));
    assertEventsAreReadOnce();
  }

  @Test
  void readsANewFileBesideOneThatHasOnlyTheHeader() throws IOException {
    files.writeFile("day1", HEADER, 0);
    job.runUntilIdle();
    files.writeFile("day2", HEADER, 20);
    assertEventsAreReadOnce();
  }

  @Test
  void continuesAfterTheDeletionOfAFileThatHasOnlyTheHeader() throws IOException {
    files.writeFile("day1", HEADER, 0);
    job.runUntilIdle();
    files.writeFile("day2", HEADER, 20);
    job.runUntilIdle();

    Files.delete(files.getPath("day1"));

    assertEventsAreReadOnce();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void doesNotReadACopyThatAnEditorHasSavedInAnotherForm(boolean hasByteOrderMark)
      throws IOException {
    files.writeFile("log", "", 20);
    job.runUntilIdle();
    String content = Files.readString(files.getPath("log"));

    Files.writeString(
        files.getPath("copy"),
        hasByteOrderMark ? "\uFEFF" + content : content.replace("\n", "\r\n"));

    assertEventsAreReadOnce("same lines as 'log'");
  }

  @Test
  void readsFilesWithAHeaderOfSeveralLinesOnceAnOperatorHasAcceptedTheSecond() throws IOException {
    files.writeFile("day1", HEADER.repeat(6), 20);
    files.writeFile("day2", HEADER.repeat(6), 20);
    job.runUntilIdle();
    assertThat(job.listWaitCauses()).singleElement().asString().contains("same lines as 'day1'");

    job.restorePosition("day2", 0);
    files.writeFile("day3", HEADER.repeat(6), 20);
    assertEventsAreReadOnce();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void readsADatedFileAfterASavedOneIsDeleted(boolean hasHeader, boolean isStopped)
      throws IOException {
    String header = hasHeader ? HEADER : "";
    files.writeFile("orders.jsonl", header, 100);
    job.runUntilIdle();
    files.deleteFile("orders.jsonl");
    files.writeFile("orders-2027-01-09.jsonl", header, 100);
    if (isStopped) {
      job.restoreCheckpoint(false);
    }
    assertEventsAreReadOnce();
  }

  @Test
  void keepsOnlyTheNewestPositionsOfManyDeletedFiles() throws IOException {
    for (int index = 1000; index <= 3000; index++) {
      files.writeFile("file" + index, "", 2);
    }
    job.runUntilIdle();
    for (String name : files.listNames()) {
      files.deleteFile(name);
    }
    files.writeFile("next", "", 2);

    assertEventsAreReadOnce();
    assertThat(job.getSavedPositions()).hasSize(1001);
    assertThat(job.getSavedPositions().getFirst().getId().getSplit()).isEqualTo("file2001");
  }

  @Test
  void continuesADeletedFileThatReturns() throws IOException {
    files.writeFile("day1", "", 20);
    job.runUntilIdle();
    files.renameFile("day1", ".archived");
    assertEventsAreReadOnce();
    files.appendEvents(".archived", 5);
    files.renameFile(".archived", "returned");
    assertEventsAreReadOnce();
  }

  @ParameterizedTest
  @ValueSource(strings = {"unread", "partial", "unsaved"})
  void stopsWhenAFileIsDeletedBeforeItsLinesAreSaved(String lastLineState) throws IOException {
    files.writeFile("day1", "", 20);
    job.runUntilIdle();
    Files.writeString(
        files.getPath("day1"),
        lastLineState.equals("partial") ? "[1" : "[1]\n[2]\n",
        StandardOpenOption.APPEND);
    job.pollFiles(lastLineState.equals("unread") ? 1 : 100);
    files.deleteFile("day1");
    if (lastLineState.equals("unsaved")) {
      job.restoreCheckpoint(/* isFallback= */ true);
    }
    files.writeFile("day2", "", 20);
    job.runUntilIdle();

    assertThat(job.getReadLines()).doesNotContainAnyElementsOf(files.readEvents("day2"));
    assertThat(job.listWaitCauses())
        .satisfiesExactly(
            cause -> assertThat(cause).contains("such as day2", "split day1 is missing"),
            cause -> assertThat(cause).contains("'day1'", "may have had further lines"));
  }

  /** An edit of all lines with a numbered backup leaves the same files as a rotation. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopsAtNewContentUnderAKnownNameUntilItGetsAPosition(boolean isRenameSeen)
      throws IOException {
    files.writeFile("log", "", 20);
    job.runUntilIdle();
    files.renameFile("log", "log.1");
    if (isRenameSeen) {
      job.runUntilIdle();
    }
    files.writeFile("log", "", 20);
    files.writeFile("other", "", 20);
    job.runUntilIdle();

    assertThat(job.getReadLines()).hasSize(20);
    assertThat(job.listWaitCauses().getFirst())
        .contains(
            STOPPED_AT_LOG,
            "`source.follow-rotation: true`",
            "`keyflow restore --positions FILE`",
            "{\"source\":\"events\",\"partition\":\"log\",\"offset\":0}");
    job.restorePosition("log", 0);
    assertEventsAreReadOnce();
  }

  @Test
  void stopsAtNewContentUnderTheNameOfADeletedFile() throws IOException {
    files.writeFile("log", "", 20);
    job.runUntilIdle();
    files.renameFile("log", ".hidden");
    job.runUntilIdle();
    files.editFile(".hidden", "event_id", "id");
    files.renameFile(".hidden", "log");
    job.restoreCheckpoint(false);
    assertEventsAreReadOnce(STOPPED_AT_LOG, "'log'");
  }

  @ParameterizedTest
  @CsvSource({
    "log.bak, 20, 10005, 5",
    "log.bak, 1, 10000, 0",
    "log~, 20, event_id, id",
    "log.~1~, 20, event_id, id",
    "log.1, 20, 10000, 0",
    "log.1, 20, :1, :2",
    "log.1, 20, '.*10019.*\\n', ''",
    "log.prev, 2000, '.*10[0-4]\\d\\d.*\\n', ''",
    "log.20270108, 2000, 11999, 91999",
    "copy, 2000, 11000, 5",
    "copy, 20, '(.*10000.*(\\n))', '[]$2$1'"
  })
  void readsNoLineAgainAfterAnEditThatLeavesABackupAndIsRotated(
      String backupName, int eventCount, String regex, String replacement) throws IOException {
    for (String header : new String[] {"", HEADER}) {
      Path input = Files.createDirectory(directory.resolve("input" + header.length()));
      files = new InputDirectory(input);
      job = new FileJob(input, false);
      files.writeFile("log", header, eventCount);
      job.runUntilIdle();
      files.editFile("log", backupName, regex, replacement);
      job.runUntilIdle();
      assertThat(selectEvents(job.getReadLines())).isEqualTo(files.getWrittenEvents());
      assertThat(job.listWaitCauses()).anyMatch(cause -> cause.contains("--positions"));

      files.renameFile("log", "log.2");
      files.writeFile("log", header, 20);
      job.runUntilIdle();
      assertThat(selectEvents(job.getReadLines())).hasSize(eventCount);

      files.renameFile("log", "next");
      files.deleteFile("log.2");
      files.renameFile(backupName, "log");
      assertEventsAreReadOnce();
    }
  }

  @ParameterizedTest
  @CsvSource({"10000, true", "10019, true", "10019, false"})
  void doesNotReadAnEditedFileAgainUnderAnotherName(String deletedId, boolean isEditSeen)
      throws IOException {
    files.writeFile("log.1", "", 200);
    job.runUntilIdle();
    files.editFile("log.1", ".*" + deletedId + ".*\n", "");
    if (isEditSeen) {
      job.runUntilIdle();
      job.restoreCheckpoint(false);
    }
    files.renameFile("log.1", "log.2");
    job.runUntilIdle();

    assertThat(job.getReadLines()).isEqualTo(files.getWrittenEvents());
    assertThat(job.listWaitCauses().getFirst()).contains("log.1", "log.2");
  }

  @Test
  void continuesAnEditedFileAtTheOffsetThatAnOperatorGives() throws IOException {
    files.writeFile("log", "", 20);
    job.runUntilIdle();
    files.editFile("log", ".*10005.*\n", "");
    assertEventsAreReadOnce(STOPPED_AT_LOG, "'log'");

    long offset = Files.size(files.getPath("log"));
    files.appendEvents("log", 5);
    job.restorePosition("log", offset);
    assertEventsAreReadOnce();
  }

  @Test
  void doesNotReadTheBackupOfAFileWhoseUnreadLineWasRemoved() throws IOException {
    files.writeFile("log", "", 20);
    job.runUntilIdle();
    Files.writeString(files.getPath("log"), "invalid\n", StandardOpenOption.APPEND);
    files.editFile("log", "copy", "invalid\n", "");
    files.appendEvents("log", 2000);
    assertEventsAreReadOnce("same lines as 'log'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"log.bak", "log~", "log.jsonl.save", "#log#"})
  void doesNotReadTheBackupOfAFileThatWasEditedBeforeItsDiscovery(String backupName)
      throws IOException {
    files.writeFile("log", "", 20);
    files.copyFile("log", backupName);
    files.editFile(backupName, ":1", ":2");
    files.writeFile("feedback", "", 20);
    assertEventsAreReadOnce("has the name of a backup");
  }

  @Test
  void doesNotReadTheTemporaryFileOfAnEditInProgress() throws IOException {
    files.writeFile("sediments", "", 20);
    files.copyFile("sediments", "sedk3Zq0a");
    files.editFile("sedk3Zq0a", ":1", ":2");
    assertEventsAreReadOnce();
  }

  private void assertEventsAreReadOnce(String... expectedCauses) throws IOException {
    job.assertEventsAreReadOnce(files, expectedCauses);
  }
}
