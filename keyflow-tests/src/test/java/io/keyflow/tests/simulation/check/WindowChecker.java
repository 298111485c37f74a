package io.keyflow.tests.simulation.check;

import static io.keyflow.tests.simulation.workload.WindowStages.GAP_MILLIS;
import static io.keyflow.tests.simulation.workload.WindowStages.JOIN_MILLIS;
import static io.keyflow.tests.simulation.workload.WindowStages.SIZE_MILLIS;
import static io.keyflow.tests.simulation.workload.WindowStages.SLIDE_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.JsonReader;
import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.evolution.JobSchema;
import io.keyflow.api.evolution.StageSchema;
import io.keyflow.checkpoint.CheckpointReader;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import io.keyflow.tests.simulation.workload.WindowStages;
import io.keyflow.tests.simulation.workload.WindowStages.Entry;
import io.keyflow.tests.simulation.workload.WindowStages.Kind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Computes the results of the {@link WindowStages} from their logged input, with nested loops. */
public final class WindowChecker {
  private WindowChecker() {}

  /**
   * Returns false while a window or join stage has state or timers in {@code checkpoint}. Otherwise
   * its log must have exactly the expected results.
   */
  public static boolean checkIfFinished(CheckpointStore store, CompletedCheckpoint checkpoint) {
    List<Entry> log = new ArrayList<>();
    try {
      CheckpointReader reader =
          CheckpointReader.openCheckpoint(
              store, checkpoint.getManifestName(), checkpoint.getCheckpointId());
      JobSchema schema =
          JobSchema.fromBytes(reader.getManifest().getJob().getSchema().toByteArray());
      for (StageSchema stage : schema.stages()) {
        if (stage.name().equals(WindowStages.LOG_STAGE)) {
          CheckpointContentChecker.readEntries(reader, stage)
              .forEach(key -> log.addAll(parseLog(key)));
        } else if (stage.name().startsWith(WindowStages.STAGE_PREFIX)
            && !CheckpointContentChecker.readEntries(reader, stage).isEmpty()) {
          return false;
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    checkLog(log);
    return true;
  }

  private static List<Entry> parseLog(JsonNode key) {
    byte[] json = JsonMapper.shared().writeValueAsBytes(key.get("states").get("entries"));
    return new JsonReader()
        .readDocument(Codecs.listOf(Codecs.of(Entry.class)), json, 0, json.length);
  }

  private static void checkLog(List<Entry> log) {
    List<Entry> input =
        select(log, Kind.INPUT).sorted(Comparator.comparingLong(Entry::start)).toList();
    assertThat(input).isNotEmpty().doesNotHaveDuplicates();
    List<Entry> sliding = computeSlidingWindows(input);
    assertEntries(log, Kind.SLIDING, sliding);
    assertEntries(log, Kind.CHAINED, computeChainedWindows(sliding));
    assertEntries(log, Kind.SESSION, computeSessions(input));
    List<Entry> intervalPairs = new ArrayList<>();
    List<Entry> windowPairs = new ArrayList<>();
    for (Entry left : input) {
      for (Entry right : WindowStages.isLeftEvent(left.start()) ? input : List.<Entry>of()) {
        long laterTime = Math.max(left.start(), right.start());
        if (Math.abs(left.start() - right.start()) <= JOIN_MILLIS) {
          intervalPairs.add(
              WindowStages.createPair(
                  Kind.INTERVAL_JOIN,
                  left.key(),
                  laterTime,
                  laterTime,
                  left.start(),
                  right.start()));
          for (long start : listWindowStarts(left.start())) {
            if (right.start() >= start && right.start() < start + SIZE_MILLIS) {
              windowPairs.add(
                  WindowStages.createPair(
                      Kind.WINDOW_JOIN,
                      left.key(),
                      start,
                      start + SIZE_MILLIS,
                      left.start(),
                      right.start()));
            }
          }
        }
      }
    }
    assertEntries(log, Kind.INTERVAL_JOIN, intervalPairs);
    assertEntries(log, Kind.WINDOW_JOIN, windowPairs);
    // Processing time decides an event's windows, but not their number.
    assertThat(listTimes(select(log, Kind.PROCESSING_TIME_SESSION)))
        .isEqualTo(listTimes(input.stream()));
    assertThat(listTimes(select(log, Kind.PROCESSING_TIME_SLIDING)))
        .isEqualTo(listTimes(input.stream().flatMap(event -> Stream.of(1, 2).map(_ -> event))));
  }

  private static List<Entry> computeSlidingWindows(List<Entry> input) {
    Map<String, Entry> windows = new TreeMap<>();
    for (Entry event : input) {
      for (long start : listWindowStarts(event.start())) {
        windows
            .computeIfAbsent(
                event.key() + " " + start,
                _ ->
                    new Entry(
                        Kind.SLIDING, event.key(), start, start + SIZE_MILLIS, new ArrayList<>()))
            .times()
            .add(event.start());
      }
    }
    return List.copyOf(windows.values());
  }

  private static List<Entry> computeChainedWindows(List<Entry> sliding) {
    return sliding.stream()
        .map(Entry::end)
        .distinct()
        .map(
            end ->
                new Entry(
                    Kind.CHAINED,
                    WindowStages.HOT_KEY,
                    end - SLIDE_MILLIS / 2,
                    end,
                    listTimes(sliding.stream().filter(window -> window.end() == end))))
        .toList();
  }

  private static List<Entry> computeSessions(List<Entry> input) {
    List<List<Long>> sessions = new ArrayList<>();
    List<String> keys = new ArrayList<>();
    for (Entry event : input) {
      int index = keys.lastIndexOf(event.key());
      if (index < 0 || event.start() - sessions.get(index).getLast() >= GAP_MILLIS) {
        index = keys.size();
        keys.add(event.key());
        sessions.add(new ArrayList<>());
      }
      sessions.get(index).add(event.start());
    }
    List<Entry> entries = new ArrayList<>();
    for (List<Long> times : sessions) {
      entries.add(
          new Entry(
              Kind.SESSION,
              keys.get(entries.size()),
              times.getFirst(),
              times.getLast() + GAP_MILLIS,
              times));
    }
    return entries;
  }

  private static long[] listWindowStarts(long time) {
    return LongStream.rangeClosed(time - SIZE_MILLIS + 1, time)
        .filter(start -> start % SLIDE_MILLIS == 0)
        .toArray();
  }

  private static Stream<Entry> select(List<Entry> log, Kind kind) {
    return log.stream().filter(entry -> entry.kind() == kind);
  }

  private static List<Long> listTimes(Stream<Entry> entries) {
    return entries.flatMap(entry -> entry.times().stream()).sorted().toList();
  }

  private static void assertEntries(List<Entry> log, Kind kind, List<Entry> expected) {
    assertThat(select(log, kind).map(Entry::toString).sorted())
        .as(kind.name())
        .isEqualTo(expected.stream().map(Entry::toString).sorted().toList());
  }
}
