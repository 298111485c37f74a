package io.keyflow.worker.dataflow;

import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.LoadReport;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.worker.task.keyed.KeyGroupLoad;
import io.keyflow.worker.task.keyed.KeyedTask;
import io.keyflow.worker.task.source.SourceProgress;
import io.keyflow.worker.task.source.SourceTask;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Measures the records and the state of each key group, and the records of each split, between two
 * samples. An interval continues through handoffs (S2). Its report omits what has moved, for which
 * the leader keeps the previous rates.
 *
 * <p>Thread ownership: the control thread.
 */
final class LoadSampler {
  /** Statistics are sampled about once a second, so this gives a report about every 5 s. */
  private static final long INTERVAL_NANOS = 4_500_000_000L;

  /** The tasks' answers to one request. An answer is empty if the task was not running. */
  private record Sample(
      DataflowAttempt attempt,
      long timeNanos,
      List<CompletableFuture<Optional<List<KeyGroupLoad>>>> keyedAnswers,
      List<CompletableFuture<Optional<SourceProgress>>> sourceAnswers) {
    boolean isDone() {
      return Stream.concat(keyedAnswers.stream(), sourceAnswers.stream())
          .allMatch(CompletableFuture::isDone);
    }

    boolean isComplete() {
      return keyedAnswers.stream().allMatch(answer -> answer.join().isPresent())
          && sourceAnswers.stream().allMatch(answer -> answer.join().isPresent());
    }

    Stream<KeyGroupLoad> streamKeyGroups() {
      return keyedAnswers.stream().flatMap(answer -> answer.join().orElseThrow().stream());
    }

    SourceProgress getProgress(int taskIndex) {
      return sourceAnswers.get(taskIndex).join().orElseThrow();
    }
  }

  private final List<SourceTask<?>> sourceTasks;
  private final List<KeyedTask<?>> keyedTasks;

  /** By source task, from the latest interval in which it kept its splits; 0 if unknown. */
  private final double[] recordsPerOffset;

  private @Nullable Sample pending;
  private @Nullable Sample previous;

  LoadSampler(Tasks tasks) {
    sourceTasks = tasks.listSourceTasks();
    keyedTasks = tasks.listKeyedTasks();
    recordsPerOffset = new double[sourceTasks.size()];
  }

  /**
   * Returns a report, without its epoch, if an interval has ended.
   *
   * @param attempt null while the tasks do not run
   */
  Optional<LoadReport> pollReport(@Nullable DataflowAttempt attempt, long nowNanos) {
    Optional<LoadReport> report = Optional.empty();
    if (pending != null && pending.isDone()) {
      boolean isValid = pending.attempt().equals(attempt) && pending.isComplete();
      if (isValid && previous != null && previous.attempt().equals(attempt)) {
        report = Optional.of(createReport(previous, pending));
      }
      previous = isValid ? pending : null;
      pending = null;
    }
    if (pending == null
        && attempt != null
        && (previous == null
            || !previous.attempt().equals(attempt)
            || nowNanos - previous.timeNanos() >= INTERVAL_NANOS)) {
      pending =
          new Sample(
              attempt,
              nowNanos,
              keyedTasks.stream().map(KeyedTask::sampleLoad).toList(),
              sourceTasks.stream().map(SourceTask::sampleProgress).toList());
    }
    return report;
  }

  private LoadReport createReport(Sample start, Sample end) {
    SortedMap<Integer, KeyGroupLoad> totals = new TreeMap<>();
    var initialKeyGroups = new BitSet();
    start.streamKeyGroups().forEach(load -> initialKeyGroups.set(load.keyGroup()));
    end.streamKeyGroups()
        .filter(load -> initialKeyGroups.get(load.keyGroup()))
        .forEach(load -> totals.merge(load.keyGroup(), load, LoadSampler::addLoads));
    LoadReport.Builder report =
        LoadReport.newBuilder().setDurationNanos(end.timeNanos() - start.timeNanos());

    var keyGroups = new BitSet();
    for (KeyGroupLoad total : totals.values()) {
      keyGroups.set(total.keyGroup());
      report.addRecordCounts(total.recordCount()).addStateBytes(total.stateBytes());
    }
    for (int index = 0; index < sourceTasks.size(); index++) {
      addSplitLoads(index, start.getProgress(index), end.getProgress(index), report);
    }
    return report.setKeyGroups(KeyGroupSets.encode(keyGroups)).build();
  }

  private static KeyGroupLoad addLoads(KeyGroupLoad first, KeyGroupLoad second) {
    return new KeyGroupLoad(
        first.keyGroup(),
        first.recordCount() + second.recordCount(),
        first.stateBytes() + second.stateBytes());
  }

  /** Divides a task's records by the advance of each offset, whose unit depends on the source. */
  private void addSplitLoads(
      int taskIndex, SourceProgress start, SourceProgress end, LoadReport.Builder report) {
    Map<SplitId, Long> advances = new LinkedHashMap<>();
    end.offsetBySplit()
        .forEach(
            (split, offset) ->
                advances.put(
                    split,
                    Math.max(0, offset - start.offsetBySplit().getOrDefault(split, offset))));
    advances.keySet().retainAll(start.offsetBySplit().keySet());
    if (start.offsetBySplit().keySet().equals(end.offsetBySplit().keySet())) {
      recordsPerOffset[taskIndex] =
          (end.recordCount() - start.recordCount())
              / Math.max(1, advances.values().stream().mapToDouble(Long::doubleValue).sum());
    } else if (recordsPerOffset[taskIndex] == 0) {
      return;
    }
    advances.forEach(
        (split, advance) ->
            report
                .addSplitsBuilder()
                .setId(split)
                .setRecordCount(Math.round(recordsPerOffset[taskIndex] * advance)));
  }
}
