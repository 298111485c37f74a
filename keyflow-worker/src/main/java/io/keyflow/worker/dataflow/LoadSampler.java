package io.keyflow.worker.dataflow;

import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.LoadReport;
import io.keyflow.protocol.id.OwnershipEpoch;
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
 * samples. An interval continues through a handoff that changes nothing on this worker.
 *
 * <p>Thread ownership: the control thread.
 */
final class LoadSampler {
  /** Statistics are sampled about once a second, so this gives a report about every 5 s. */
  private static final long INTERVAL_NANOS = 4_500_000_000L;

  /** The tasks' answers to one request. An answer is empty if the task was not running. */
  private record Sample(
      OwnershipEpoch epoch,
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

    SourceProgress getProgress(int taskIndex) {
      return sourceAnswers.get(taskIndex).join().orElseThrow();
    }
  }

  private final List<SourceTask<?>> sourceTasks;
  private final List<KeyedTask<?>> keyedTasks;
  private @Nullable Sample pending;
  private @Nullable Sample previous;

  LoadSampler(Tasks tasks) {
    sourceTasks = tasks.listSourceTasks();
    keyedTasks = tasks.listKeyedTasks();
  }

  /**
   * Returns a report, without its epoch, if an interval has ended.
   *
   * @param epoch the one since which the worker has had its key groups and splits; 0 without tasks
   */
  Optional<LoadReport> pollReport(OwnershipEpoch epoch, long nowNanos) {
    Optional<LoadReport> report = Optional.empty();
    if (pending != null && pending.isDone()) {
      boolean isValid = pending.epoch().equals(epoch) && pending.isComplete();
      if (isValid && previous != null && previous.epoch().equals(epoch)) {
        report = Optional.of(createReport(previous, pending));
      }
      previous = isValid ? pending : null;
      pending = null;
    }
    if (pending == null
        && epoch.value() != 0
        && (previous == null
            || !previous.epoch().equals(epoch)
            || nowNanos - previous.timeNanos() >= INTERVAL_NANOS)) {
      pending =
          new Sample(
              epoch,
              nowNanos,
              keyedTasks.stream().map(KeyedTask::sampleLoad).toList(),
              sourceTasks.stream().map(SourceTask::sampleProgress).toList());
    }
    return report;
  }

  private LoadReport createReport(Sample start, Sample end) {
    SortedMap<Integer, KeyGroupLoad> totals = new TreeMap<>();
    end.keyedAnswers().stream()
        .flatMap(answer -> answer.join().orElseThrow().stream())
        .forEach(load -> totals.merge(load.keyGroup(), load, LoadSampler::addLoads));
    LoadReport.Builder report =
        LoadReport.newBuilder().setDurationNanos(end.timeNanos() - start.timeNanos());

    var keyGroups = new BitSet();
    for (KeyGroupLoad total : totals.values()) {
      keyGroups.set(total.keyGroup());
      report.addRecordCounts(total.recordCount()).addStateBytes(total.stateBytes());
    }
    for (int index = 0; index < sourceTasks.size(); index++) {
      addSplitLoads(start.getProgress(index), end.getProgress(index), report);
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
  private static void addSplitLoads(
      SourceProgress start, SourceProgress end, LoadReport.Builder report) {
    Map<SplitId, Long> advances = new LinkedHashMap<>();
    end.offsetBySplit()
        .forEach(
            (split, offset) ->
                advances.put(
                    split,
                    Math.max(0, offset - start.offsetBySplit().getOrDefault(split, offset))));
    double recordsPerOffset =
        (end.recordCount() - start.recordCount())
            / Math.max(1, advances.values().stream().mapToDouble(Long::doubleValue).sum());
    advances.forEach(
        (split, advance) ->
            report
                .addSplitsBuilder()
                .setId(split)
                .setRecordCount(Math.round(recordsPerOffset * advance)));
  }
}
