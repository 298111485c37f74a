package io.keyflow.worker.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.worker.memory.MemoryLimits;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Recoveries while memory is full do not use up the capacity that a restore needs (L9). */
class DataflowFullRecoveryTest {
  private static final int EVENT_COUNT = 2000;

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 9})
  void readsNoNewInputUntilMemoryIsFree(int workerCount) {
    try (var cluster = new TestCluster(4, 1).startJob(new CountingJob(), workerCount, Map.of())) {
      TestWorker limited = cluster.workers.getFirst();
      CountingJob.appendEvents(cluster, EVENT_COUNT);
      cluster.waitUntil(() -> cluster.sumCounts(0) == EVENT_COUNT);
      limited.dataflow.sampleStatistics();
      cluster.advanceMillis(100);
      long stateBytes = limited.dataflow.sampleStatistics().getStateBytes();
      MemoryLimits originalLimits = limited.memory.limits;
      limited.memory.limits =
          new MemoryLimits(Long.MAX_VALUE, stateBytes * 105 / 100, "the cgroup");
      cluster.advanceMillis(3000);
      CountingJob.appendEvents(cluster, EVENT_COUNT);
      cluster.awaitsMemoryCheck = true;

      for (int index = 0; index < 3; index++) {
        cluster.takeCheckpoint();
        cluster.startAttempt(cluster.members);
        cluster.advanceMillis(3000);
      }

      assertThat(cluster.workers).allMatch(worker -> worker.caughtUpAttempt == cluster.attempt);
      assertThat(cluster.sumCounts(0))
          .as("events read while memory is full")
          .isEqualTo(EVENT_COUNT);
      limited.memory.limits = originalLimits;
      cluster.startAttempt(cluster.members);
      cluster.waitUntil(() -> cluster.sumCounts(0) == 2 * EVENT_COUNT);
    }
  }
}
