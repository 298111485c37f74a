package io.keyflow.coordinator.diagnosis;

import io.keyflow.coordinator.status.OperatorStatus;
import io.keyflow.runtime.Stopwatch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Measures one sink by its output in the replicated state: a record enters when its checkpoint is
 * saved, and leaves when that is published.
 *
 * <p>Thread ownership: the control thread.
 */
final class SinkMeter {
  private static final long SAMPLE_INTERVAL_NANOS = 1_000_000_000;
  private static final int MAX_SAMPLE_COUNT = 6;

  private record Output(long checkpointId, long recordCount, long savedNanos) {}

  private record Sample(long timeNanos, long savedCount, long publishedCount, long busyNanos) {}

  private final Deque<Output> unpublished = new ArrayDeque<>();
  private final Deque<Sample> samples = new ArrayDeque<>();
  private final Stopwatch busyTime = new Stopwatch();
  private long savedCount;
  private long publishedCount;

  void addOutput(long checkpointId, long recordCount, long nowNanos) {
    unpublished.add(new Output(checkpointId, recordCount, nowNanos));
    savedCount += recordCount;
  }

  /** Must follow the calls of {@link #addOutput} in each step. */
  void recordProgress(long publishedCheckpointId, long nowNanos) {
    while (!unpublished.isEmpty()
        && unpublished.getFirst().checkpointId() <= publishedCheckpointId) {
      publishedCount += unpublished.removeFirst().recordCount();
    }
    busyTime.setRunning(!unpublished.isEmpty(), nowNanos);
    if (samples.isEmpty() || nowNanos - samples.getLast().timeNanos() >= SAMPLE_INTERVAL_NANOS) {
      samples.add(
          new Sample(nowNanos, savedCount, publishedCount, busyTime.getTotalNanos(nowNanos)));
      if (samples.size() > MAX_SAMPLE_COUNT) {
        samples.removeFirst();
      }
    }
  }

  /** Returns empty until there are two samples. */
  Optional<OperatorStatus.Load> getLoad(long nowNanos) {
    if (samples.size() < 2) {
      return Optional.empty();
    }
    Sample start = samples.getFirst();
    Sample end = samples.getLast();
    double elapsedNanos = (double) (end.timeNanos() - start.timeNanos());
    double busyRatio = (end.busyNanos() - start.busyNanos()) / elapsedNanos;
    return Optional.of(
        new OperatorStatus.Load(
            1e9 * (end.savedCount() - start.savedCount()) / elapsedNanos,
            1e9 * (end.publishedCount() - start.publishedCount()) / elapsedNanos,
            1,
            busyRatio,
            busyRatio,
            null,
            0,
            0,
            unpublished.isEmpty()
                ? 0
                : TimeUnit.NANOSECONDS.toMillis(nowNanos - unpublished.getFirst().savedNanos())));
  }
}
