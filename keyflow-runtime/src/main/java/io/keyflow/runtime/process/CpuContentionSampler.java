package io.keyflow.runtime.process;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.keyflow.runtime.CpuContention;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Reads the counters of Linux that proc_stat(5) and sched-stats.rst describe. Not thread-safe. */
final class CpuContentionSampler {
  /** The later columns, for guests, are already part of the earlier ones. */
  private static final int STEAL_COLUMN_INDEX = 8;

  private static final int MAX_LINE_BYTES = 256;
  private static final Pattern COLUMN_SEPARATOR = Pattern.compile(" +");

  private static final Pattern QUERY_THREAD_NAME = Pattern.compile("query-[0-9-]+");

  /** An event loop moves to a new thread if a view stalls. */
  private static final long THREAD_SEARCH_INTERVAL_NANOS = 60_000_000_000L;

  private record Counters(long deniedTime, long totalTime) {
    static final Counters ZERO = new Counters(0, 0);
  }

  private final Path procDirectory;
  private Counters machineCounters = Counters.ZERO;
  private Map<String, Counters> countersByThread = Map.of();
  private Map<String, Counters> countersByQueryThread = Map.of();
  private long nextThreadSearchNanos;

  CpuContentionSampler(Path procDirectory) {
    this.procDirectory = procDirectory;
  }

  CpuContention measureContention(boolean includesCoreWait, long nowNanos) {
    return new CpuContention(
        measureStealFraction(),
        measureCoreWaitFraction(includesCoreWait ? listThreadIds() : List.of()),
        measureQueryWaitFraction(nowNanos));
  }

  private List<String> listThreadIds() {
    String[] threadIds = procDirectory.resolve("self/task").toFile().list();
    return threadIds == null ? List.of() : List.of(threadIds);
  }

  private double measureQueryWaitFraction(long nowNanos) {
    Map<String, Counters> previousByThread = countersByQueryThread;
    List<String> threadIds = List.copyOf(previousByThread.keySet());
    if (threadIds.isEmpty() || nowNanos >= nextThreadSearchNanos) {
      nextThreadSearchNanos = nowNanos + THREAD_SEARCH_INTERVAL_NANOS;
      threadIds =
          listThreadIds().stream()
              .filter(
                  id ->
                      readFirstLine("self/task/" + id + "/comm").stream()
                          .anyMatch(QUERY_THREAD_NAME.asMatchPredicate()))
              .toList();
    }
    countersByQueryThread = new HashMap<>();
    double maxFraction = 0;
    for (String threadId : threadIds) {
      List<String> columns = readFirstLine("self/task/" + threadId + "/schedstat");
      if (columns.size() >= 2) {
        var current = new Counters(Long.parseUnsignedLong(columns.get(1)), nowNanos);
        Counters previous = previousByThread.getOrDefault(threadId, current);
        countersByQueryThread.put(threadId, current);
        maxFraction =
            Math.max(
                maxFraction,
                computeFraction(
                    current.deniedTime() - previous.deniedTime(), nowNanos - previous.totalTime()));
      }
    }
    return maxFraction;
  }

  private double measureStealFraction() {
    List<String> columns = readFirstLine("stat");
    if (columns.size() <= STEAL_COLUMN_INDEX) {
      return 0;
    }
    long totalTicks = 0;
    for (int index = 1; index <= STEAL_COLUMN_INDEX; index++) {
      totalTicks += Long.parseUnsignedLong(columns.get(index));
    }
    Counters previous = machineCounters;
    machineCounters =
        new Counters(Long.parseUnsignedLong(columns.get(STEAL_COLUMN_INDEX)), totalTicks);
    return computeFraction(
        machineCounters.deniedTime() - previous.deniedTime(), totalTicks - previous.totalTime());
  }

  private double measureCoreWaitFraction(List<String> threadIds) {
    Map<String, Counters> previousByThread = countersByThread;
    countersByThread = new HashMap<>();
    long waitNanos = 0;
    long runnableNanos = 0;
    for (String threadId : threadIds) {
      List<String> columns = readFirstLine("self/task/" + threadId + "/schedstat");
      if (columns.size() >= 2) {
        long threadWaitNanos = Long.parseUnsignedLong(columns.get(1));
        var current =
            new Counters(threadWaitNanos, threadWaitNanos + Long.parseUnsignedLong(columns.get(0)));
        Counters previous = previousByThread.getOrDefault(threadId, current);
        countersByThread.put(threadId, current);
        waitNanos += current.deniedTime() - previous.deniedTime();
        runnableNanos += current.totalTime() - previous.totalTime();
      }
    }
    return computeFraction(waitNanos, runnableNanos);
  }

  private static double computeFraction(long deniedTime, long totalTime) {
    return totalTime > 0 ? Math.clamp((double) deniedTime / totalTime, 0, 1) : 0;
  }

  /** Returns no columns for a thread that has ended, and on another system than Linux. */
  private List<String> readFirstLine(String fileName) {
    try (var input = new FileInputStream(procDirectory.resolve(fileName).toFile())) {
      String text = new String(input.readNBytes(MAX_LINE_BYTES), US_ASCII);
      return List.of(COLUMN_SEPARATOR.split(text.lines().findFirst().orElse(""), -1));
    } catch (IOException _) {
      return List.of();
    }
  }
}
