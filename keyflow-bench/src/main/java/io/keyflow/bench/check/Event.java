package io.keyflow.bench.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.bench.Json;
import io.keyflow.cli.CommandException;
import io.keyflow.runtime.events.FileEventLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;

/**
 * One line of an event log. A number that the line lacks is 0; only a leader's events have a term.
 */
public record Event(
    long timeMs,
    String node,
    long sequence,
    String type,
    long term,
    long attempt,
    long epoch,
    long checkpointId,
    long restoredCheckpointId,
    long completedCheckpointId,
    long replicatedCheckpointId,
    long durationMs,
    long diskBytes,
    long storeBytes,
    int workerCount,
    int keyGroupCount,
    int unprotectedKeyGroupCount,
    @Nullable String restoredCheckpointKind,
    @Nullable String cause,
    @Nullable String worker,
    @Nullable List<String> workers,
    @Nullable String address,
    @Nullable List<String> moves,
    @Nullable String keyGroups,
    @Nullable String manifest) {
  private static final ObjectReader READER =
      Json.MAPPER
          .readerFor(Event.class)
          .without(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES);

  boolean restoresReplicatedCheckpoint() {
    return "REPLICATED".equals(restoredCheckpointKind);
  }

  /** Reads event logs. Each path is a log, a node's data directory, or a directory of those. */
  public static List<Event> readLogs(List<Path> paths) throws IOException {
    List<Event> events = new ArrayList<>();
    for (Path path : paths) {
      List<Path> files = findLogs(path);
      if (files.isEmpty()) {
        throw new CommandException(
            "Neither %s nor a directory directly in it contains %s."
                .formatted(path, FileEventLog.FILE_NAME));
      }
      for (Path file : files) {
        new String(Files.readAllBytes(file), UTF_8)
            .lines()
            .flatMap(Event::parseLine)
            .forEach(events::add);
      }
    }
    return events;
  }

  /** Returns nothing for a line that a crash or a full disk truncated. */
  static Stream<Event> parseLine(String line) {
    try {
      return line.isBlank() ? Stream.empty() : Stream.of(READER.<Event>readValue(line));
    } catch (StreamReadException _) {
      return Stream.empty();
    }
  }

  private static List<Path> findLogs(Path path) throws IOException {
    if (Files.isRegularFile(path)) {
      return List.of(path);
    }
    List<Path> logs = new ArrayList<>();
    try (Stream<Path> children = Files.list(path)) {
      for (Path directory :
          Stream.concat(Stream.of(path), children.filter(Files::isDirectory)).toList()) {
        try (var files = Files.newDirectoryStream(directory, FileEventLog.FILE_NAME + "*")) {
          files.forEach(logs::add);
        }
      }
    }
    return logs;
  }
}
