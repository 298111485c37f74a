package io.keyflow.worker.dataflow;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.keyflow.protocol.control.HotKey;
import io.keyflow.worker.task.keyed.KeyedTask;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Finds the busiest keys of a worker in its tasks' key samples.
 *
 * <p>Thread ownership: the control thread.
 */
final class HotKeyEstimator {
  private static final int MAX_KEY_COUNT = 5;
  private static final int MIN_SAMPLE_COUNT = 5;
  private static final double MIN_RECORD_FRACTION = 0.01;

  private final List<KeyedTask<?>> tasks;
  private final long[] previousRecordCounts;

  HotKeyEstimator(List<KeyedTask<?>> tasks) {
    this.tasks = tasks;
    this.previousRecordCounts = new long[tasks.size()];
  }

  /** Returns the busiest keys since the previous call, in descending order of their share. */
  List<HotKey> estimateHotKeys() {
    var recordCounts = new long[tasks.size()];
    for (int index = 0; index < tasks.size(); index++) {
      recordCounts[index] =
          tasks.get(index).getStatistics().getRecordCount() - previousRecordCounts[index];
      previousRecordCounts[index] += recordCounts[index];
    }
    long totalRecordCount = Math.max(1, Arrays.stream(recordCounts).sum());
    List<HotKey> hotKeys = new ArrayList<>();
    for (int index = 0; index < tasks.size(); index++) {
      addHotKeys(tasks.get(index), (double) recordCounts[index] / totalRecordCount, hotKeys);
    }
    return hotKeys.stream()
        .sorted(Comparator.comparingDouble(HotKey::getRecordFraction).reversed())
        .limit(MAX_KEY_COUNT)
        .toList();
  }

  private static void addHotKeys(KeyedTask<?> task, double taskFraction, List<HotKey> hotKeys) {
    List<String> samples = task.getStatistics().drainKeySamples();
    String stageName = task.getDefinition().stage().name();
    samples.stream()
        .collect(groupingBy(key -> key, counting()))
        .forEach(
            (key, sampleCount) -> {
              double fraction = taskFraction * sampleCount / samples.size();
              if (sampleCount >= MIN_SAMPLE_COUNT && fraction >= MIN_RECORD_FRACTION) {
                hotKeys.add(
                    HotKey.newBuilder()
                        .setStage(stageName)
                        .setKey(key)
                        .setRecordFraction((float) fraction)
                        .build());
              }
            });
  }
}
