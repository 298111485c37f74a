package io.keyflow.tests.connectors;

import static io.keyflow.tests.connectors.InputDirectory.HEADER;
import static io.keyflow.tests.connectors.InputDirectory.selectEvents;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Interleaves random file operations with polls, discoveries, checkpoints and recoveries. The
 * property {@code keyflow.fileSeedCount} sets the number of seeds.
 */
class RandomFileOperationsTest {
  @TempDir Path directory;
  private final List<String> history = new ArrayList<>();
  private SplittableRandom random;
  private InputDirectory files;
  private FileJob job;
  private String header;
  private int nameCount;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("keyflow.fileSeedCount", 100));
  }

  /** No operation destroys an unsaved line, so nothing may be refused. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void readsEachLineOnceUnderDeclaredRotations(int seed) throws IOException {
    startJob(seed, true);
    int keptCount = random.nextInt(1, 5);
    for (int rotation = 0; rotation < 8; rotation++) {
      for (int count = random.nextInt(3); count > 0; count--) {
        appendEvents("log");
        runRandomSteps();
      }
      String oldest = "log." + keptCount;
      if (Files.exists(files.getPath(oldest))) {
        history.add("wait until " + oldest + " is saved");
        job.runUntilIdle();
        if (random.nextBoolean()) {
          deleteFile(oldest);
          runRandomSteps();
        }
      }
      for (int number = keptCount - 1; number > 0; number--) {
        if (Files.exists(files.getPath("log." + number))) {
          renameFile("log." + number, "log." + (number + 1));
          runRandomSteps();
        }
      }
      if (random.nextBoolean()) {
        renameFile("log", "log.1");
        runRandomSteps();
        // The writer has not opened the new file yet. FileRotationTest has a file with one line.
        if (Files.readAllLines(files.getPath("log.1")).size() > 1) {
          appendEvents("log.1");
        }
      } else {
        copyFile("log", "log.1");
      }
      runRandomSteps();
      history.add("empty log");
      files.writeFile("log", "", 0);
      runRandomSteps();
      history.add("write the header");
      files.writeFile("log", header, 0);
      runRandomSteps();
      appendEvents("log");
      runRandomSteps();
    }

    job.runUntilIdle();
    assertThat(job.listWaitCauses()).as("wait causes after %s", history).isEmpty();
    assertNoEventIsReadTwice();
    Set<String> unreadEvents = new TreeSet<>(files.getWrittenEvents());
    job.getReadLines().forEach(unreadEvents::remove);
    assertThat(unreadEvents).as("unread events after %s", history).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void readsEachLineOnceOrNamesItsFileUnderAnyOperations(int seed) throws IOException {
    startJob(seed, false);
    for (int count = random.nextInt(1, 12); count > 0; count--) {
      applyRandomOperation();
      runRandomSteps();
    }

    job.runUntilIdle();
    assertNoEventIsReadTwice();
    Set<String> readLines = new HashSet<>(job.getReadLines());
    for (String name : files.listNames()) {
      if (!readLines.containsAll(files.readEvents(name))) {
        assertThat(job.listWaitCauses())
            .as("wait causes for the unread lines of %s after %s", name, history)
            .anyMatch(
                cause ->
                    cause.contains("nor new splits")
                        || cause.startsWith("New splits")
                        || cause.contains("Split %s ".formatted(name))
                        || cause.contains("'%s'".formatted(name)));
      }
    }
  }

  private void startJob(int seed, boolean followsRotation) throws IOException {
    random = new SplittableRandom(seed);
    header = random.nextBoolean() ? HEADER : "";
    files = new InputDirectory(directory);
    job = new FileJob(directory, followsRotation);
    history.add("header: " + !header.isEmpty());
    files.writeFile("log", header, followsRotation ? 1 : 12);
    runRandomSteps();
  }

  private void applyRandomOperation() throws IOException {
    List<String> names = files.listNames();
    String newName = "file" + ++nameCount;
    String name = names.isEmpty() ? newName : names.get(random.nextInt(names.size()));
    switch (names.isEmpty() ? 0 : random.nextInt(9)) {
      case 0 -> createFile(newName);
      case 1, 2 -> appendEvents(name);
      case 3 -> renameFile(name, newName);
      case 4 -> copyFile(name, newName);
      case 5 -> deleteFile(name);
      case 6 -> {
        renameFile(name, newName);
        runRandomSteps();
        createFile(name);
      }
      case 7 -> {
        copyFile(name, newName);
        runRandomSteps();
        editFile(name);
      }
      default -> editFile(name);
    }
  }

  /**
   * Truncates a file, or deletes or inserts a line. An edit among the first lines leaves nothing by
   * which the file is known under another name, so it is made only to a file that was read, and the
   * job sees it before a rename.
   */
  private void editFile(String name) throws IOException {
    List<String> lines = new ArrayList<>(Files.readAllLines(files.getPath(name)));
    boolean isAtStart = random.nextInt(3) == 0 || lines.size() <= 8;
    if (isAtStart) {
      history.add("run");
      job.runUntilIdle();
      if (!job.listWaitCauses().isEmpty() || lines.isEmpty()) {
        return;
      }
    }
    int index =
        isAtStart ? random.nextInt(Math.min(8, lines.size())) : random.nextInt(8, lines.size());
    int kind = random.nextInt(3);
    history.add("edit %s: kind %d at line %d".formatted(name, kind, index));
    switch (kind) {
      case 0 -> lines.subList(index, lines.size()).clear();
      case 1 -> lines.remove(index);
      default -> lines.add(index, "{\"inserted\":%d}".formatted(history.size()));
    }
    Files.write(files.getPath(name), lines);
    if (isAtStart) {
      job.runUntilIdle();
    }
  }

  /** In half of the cases, the job is stopped or too slow to notice the last operation. */
  private void runRandomSteps() throws IOException {
    for (int count = random.nextBoolean() ? 0 : random.nextInt(8); count > 0; count--) {
      switch (random.nextInt(8)) {
        case 0, 1 -> {
          history.add("poll");
          job.pollFiles(random.nextInt(1, 500));
        }
        case 2, 3 -> {
          history.add("read");
          job.readAllFiles();
        }
        case 4, 5 -> {
          history.add("discover");
          job.discoverSplits();
        }
        case 6 -> {
          history.add("save");
          job.saveCheckpoint();
        }
        default -> {
          boolean isFallback = random.nextBoolean();
          history.add(isFallback ? "fall back" : "restart");
          job.restoreCheckpoint(isFallback);
        }
      }
      assertNoEventIsReadTwice();
    }
  }

  private void assertNoEventIsReadTwice() {
    List<String> events = selectEvents(job.getReadLines());
    Set<String> seenEvents = new HashSet<>();
    assertThat(events.stream().filter(event -> !seenEvents.add(event)).limit(3))
        .as("repeated events after %s", history)
        .isEmpty();
  }

  private void createFile(String name) throws IOException {
    history.add("create " + name);
    files.writeFile(name, header, 12);
  }

  private void appendEvents(String name) throws IOException {
    int eventCount = random.nextInt(1, random.nextInt(4) == 0 ? 1000 : 10);
    history.add("append %d to %s".formatted(eventCount, name));
    files.appendEvents(name, eventCount);
  }

  private void renameFile(String oldName, String newName) throws IOException {
    history.add("rename %s to %s".formatted(oldName, newName));
    files.renameFile(oldName, newName);
  }

  private void copyFile(String name, String copyName) throws IOException {
    history.add("copy %s to %s".formatted(name, copyName));
    files.copyFile(name, copyName);
  }

  private void deleteFile(String name) throws IOException {
    history.add("delete " + name);
    files.deleteFile(name);
  }
}
