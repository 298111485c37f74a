package io.keyflow.tests.connectors;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A directory of JSON Lines files in which every event is written once. */
final class InputDirectory {
  static final String HEADER = "{\"header\":\"the first line of each file\"}\n";

  private final Path directory;
  private final List<String> writtenEvents = new ArrayList<>();

  InputDirectory(Path directory) {
    this.directory = directory;
  }

  static List<String> selectEvents(List<String> lines) {
    return lines.stream().filter(line -> !line.contains("header")).toList();
  }

  List<String> getWrittenEvents() {
    return writtenEvents;
  }

  Path getPath(String name) {
    return directory.resolve(name);
  }

  List<String> listNames() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.map(file -> String.valueOf(file.getFileName())).sorted().toList();
    }
  }

  List<String> readEvents(String name) throws IOException {
    return selectEvents(Files.readAllLines(getPath(name)));
  }

  void writeFile(String name, String header, int eventCount) throws IOException {
    Files.writeString(getPath(name), header);
    appendEvents(name, eventCount);
  }

  void appendEvents(String name, int eventCount) throws IOException {
    List<String> events =
        IntStream.range(0, eventCount)
            .mapToObj(index -> "{\"event_id\":%d}".formatted(10_000 + writtenEvents.size() + index))
            .toList();
    Files.write(getPath(name), events, StandardOpenOption.APPEND);
    writtenEvents.addAll(events);
  }

  void editFile(String name, String regex, String replacement) throws IOException {
    Files.writeString(
        getPath(name), Files.readString(getPath(name)).replaceAll(regex, replacement));
  }

  /** Leaves the original as {@code backupName}, like {@code sed -i.bak}. */
  void editFile(String name, String backupName, String regex, String replacement)
      throws IOException {
    renameFile(name, backupName);
    copyFile(backupName, name);
    editFile(name, regex, replacement);
  }

  void renameFile(String oldName, String newName) throws IOException {
    Files.move(getPath(oldName), getPath(newName), StandardCopyOption.REPLACE_EXISTING);
  }

  void copyFile(String name, String copyName) throws IOException {
    Files.copy(getPath(name), getPath(copyName), StandardCopyOption.REPLACE_EXISTING);
  }

  void deleteFile(String name) throws IOException {
    Files.delete(getPath(name));
  }
}
