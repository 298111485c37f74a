package io.keyflow.worker.dataflow;

import io.keyflow.protocol.control.HotKey;
import io.keyflow.worker.task.keyed.KeySample;
import io.keyflow.worker.task.keyed.KeyedTask;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the busiest keys of a worker in its tasks' key samples. The lower a task's rate, the more
 * intervals its estimate covers.
 *
 * <p>Thread ownership: the control thread.
 */
final class HotKeyEstimator {
  private static final int MAX_KEY_COUNT = 5;
  private static final int MIN_SAMPLE_COUNT = 5;
  private static final double MIN_TASK_FRACTION = 0.02;
  private static final double OBVIOUS_SAMPLE_FRACTION = 0.2;
  private static final int SUFFICIENT_SAMPLE_COUNT = 200;
  private static final long MAX_WINDOW_NANOS = 15_000_000_000L;

  private record Interval(long startNanos, long recordCount, List<KeySample> samples) {}

  private final List<TaskWindow> windows;
  private long previousNanos;

  HotKeyEstimator(List<KeyedTask<?>> tasks, long nowNanos) {
    windows = tasks.stream().map(TaskWindow::new).toList();
    previousNanos = nowNanos;
  }

  /** Returns the busiest keys, in descending order of their rate. */
  List<HotKey> estimateHotKeys(long nowNanos) {
    List<HotKey.Builder> hotKeys = new ArrayList<>();
    double totalRate = 0;
    for (TaskWindow window : windows) {
      window.addInterval(previousNanos, nowNanos);
      totalRate += window.collectHotKeys(nowNanos, hotKeys);
    }
    previousNanos = nowNanos;
    for (HotKey.Builder hotKey : hotKeys) {
      hotKey.setRecordFraction(
          (float) (hotKey.getRecordsPerSecond() / Math.max(totalRate, Double.MIN_NORMAL)));
    }
    hotKeys.sort(Comparator.comparingDouble(HotKey.Builder::getRecordsPerSecond).reversed());
    List<HotKey> selected = new ArrayList<>();
    Set<String> stages = new HashSet<>();
    for (HotKey.Builder hotKey : hotKeys) {
      // A slow stage has a low rate, so the keys of the others must not displace its busiest.
      boolean isFirstOfStage = stages.add(hotKey.getStage());
      if (isFirstOfStage || selected.size() < MAX_KEY_COUNT) {
        selected.add(hotKey.build());
      }
    }
    return selected;
  }

  /** The recent samples of one key. */
  private static final class KeyEstimate {
    int sampleCount;
    double recordCount;
  }

  /** The recent intervals of one task. */
  private static final class TaskWindow {
    private final KeyedTask<?> task;
    private final Deque<Interval> intervals = new ArrayDeque<>();
    private long totalRecordCount;
    private int sampleCount;

    TaskWindow(KeyedTask<?> task) {
      this.task = task;
    }

    void addInterval(long startNanos, long endNanos) {
      long recordCount = task.getStatistics().getRecordCount() - totalRecordCount;
      totalRecordCount += recordCount;
      intervals.add(new Interval(startNanos, recordCount, task.getStatistics().drainKeySamples()));
      sampleCount += intervals.getLast().samples().size();
      while (intervals.size() > 1
          && (sampleCount - intervals.getFirst().samples().size() >= SUFFICIENT_SAMPLE_COUNT
              || endNanos - intervals.getFirst().startNanos() > MAX_WINDOW_NANOS)) {
        sampleCount -= intervals.removeFirst().samples().size();
      }
    }

    /** Adds the keys that have enough samples, and returns the task's records per second. */
    double collectHotKeys(long nowNanos, List<HotKey.Builder> hotKeys) {
      double seconds = Math.max(1, nowNanos - intervals.getFirst().startNanos()) / 1e9;
      Map<KeySample, KeyEstimate> estimates = new LinkedHashMap<>();
      long recordCount = 0;
      for (Interval interval : intervals) {
        recordCount += interval.recordCount();
        for (KeySample sample : interval.samples()) {
          KeyEstimate estimate = estimates.computeIfAbsent(sample, _ -> new KeyEstimate());
          estimate.sampleCount++;
          estimate.recordCount += (double) interval.recordCount() / interval.samples().size();
        }
      }
      double meanCount = (double) sampleCount / Math.max(1, estimates.size());
      // Under an even load, the sample counts scatter around the mean by about its square root.
      double minSampleCount =
          Math.max(
              MIN_SAMPLE_COUNT,
              Math.min(
                  OBVIOUS_SAMPLE_FRACTION * sampleCount, 2 * meanCount + 5 * Math.sqrt(meanCount)));
      double taskRecordCount = Math.max(1, recordCount);
      estimates.forEach(
          (sample, estimate) -> {
            if (estimate.sampleCount >= minSampleCount
                && estimate.recordCount >= MIN_TASK_FRACTION * taskRecordCount) {
              hotKeys.add(
                  HotKey.newBuilder()
                      .setStage(task.getDefinition().stage().name())
                      .setKey(sample.text())
                      .setTruncated(sample.isTruncated())
                      .setTaskFraction((float) (estimate.recordCount / taskRecordCount))
                      .setRecordsPerSecond((float) (estimate.recordCount / seconds)));
            }
          });
      return recordCount / seconds;
    }
  }
}
