package io.keyflow.worker.dataflow;

import static io.keyflow.worker.dataflow.CountingJob.appendEvents;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.control.HotKey;
import io.keyflow.protocol.control.WaitCondition;
import io.keyflow.routing.KeyGroups;
import io.keyflow.worker.dataflow.CountingJob.Event;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Invariant B3, the message budget and the statistics. */
class DataflowFlowControlTest {
  private static final int EVENT_COUNT = 20_000;

  /** An idle link carries the time up to which input has been read every 200 ms. */
  private static final long MAX_IDLE_LAG_MILLIS = 500;

  @ParameterizedTest
  @ValueSource(strings = {"mesh", "two-hop", "gateway"})
  void leavesTheBacklogInTheSourceWhileOneWorkerIsPaused(String exchange) {
    Map<String, String> settings =
        Map.of("shuffle.exchange", exchange, "shuffle.buffer-size", "8KiB");
    try (var cluster = new TestCluster(6, 1).startJob(CountingJob::defineOneStage, 6, settings)) {
      cluster.waitUntilCaughtUp();
      cluster.workers.getFirst().setKeyedTasksPaused(true);
      appendEvents(cluster, EVENT_COUNT);
      cluster.advanceMillis(10_000);

      // The sources compete for the same queues, so only their sum is independent of the schedule.
      assertThat(
              cluster.workers.stream()
                  .mapToLong(worker -> worker.dataflow.sampleStatistics().getSourceRecordCount())
                  .sum())
          .isLessThan(3500);
      for (TestWorker worker : cluster.workers) {
        assertThat(worker.dataflow.sampleStatistics().getBufferedBytes()).isBetween(1L, 4 * 8192L);
        assertThat(worker.dataflow.sampleStatistics().getUnreachableIncarnationsList()).isEmpty();
        assertThat(worker.dataflow.getLagMillis()).isGreaterThan(9000);
      }

      cluster.workers.getFirst().setKeyedTasksPaused(false);
      cluster.advanceMillis(10_000);
      assertThat(cluster.sumCounts(0)).isEqualTo(EVENT_COUNT);
      assertThat(cluster.workers)
          .allMatch(worker -> worker.dataflow.getLagMillis() < MAX_IDLE_LAG_MILLIS);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"mesh", "gateway"})
  void leavesABurstInTheSourceUntilTheTasksHaveShownTheirSpeed(String exchange) {
    try (var cluster =
        new TestCluster(2, 1)
            .startJob(CountingJob::defineOneStage, 2, Map.of("shuffle.exchange", exchange))) {
      appendEvents(cluster, EVENT_COUNT);
      cluster.advanceMillis(5000);
      cluster.workers.forEach(worker -> worker.setKeyedTasksPaused(true));

      appendEvents(cluster, 5 * EVENT_COUNT);
      cluster.advanceMillis(5000);

      assertThat(
              cluster.workers.stream()
                  .mapToLong(worker -> worker.dataflow.sampleStatistics().getSourceLagRecords())
                  .sum())
          .isGreaterThan(3 * EVENT_COUNT);
      cluster.workers.forEach(worker -> worker.setKeyedTasksPaused(false));
      cluster.advanceMillis(10_000);
      assertThat(cluster.sumCounts(0)).isEqualTo(6 * EVENT_COUNT);
    }
  }

  /** An even division would give the busy partition a twelfth of the receiver's queue. */
  @Test
  void queuesMostForTheBusiestPartitionWhileAReceiverIsPaused() {
    int workerCount = 12;
    try (var cluster =
        new TestCluster(workerCount, 1)
            .startJob(
                CountingJob::defineOneStage, workerCount, Map.of("shuffle.buffer-size", "64KiB"))) {
      TestWorker receiver = cluster.workers.getLast();
      String key =
          TestCluster.KEYS.stream()
              .filter(candidate -> KeyGroups.getKeyGroup(candidate) >= 240)
              .findFirst()
              .orElseThrow();
      for (int step = 0; step < 300; step++) {
        receiver.setKeyedTasksPaused(step >= 250);
        for (int index = 0; index < 100; index++) {
          cluster.source.appendRecord(0, new Event(key, key, index).toJson());
        }
        cluster.advanceMillis(10);
      }

      // The queue of the key's task has 32 KiB, and that of its router at most 64 KiB.
      assertThat(receiver.dataflow.sampleStatistics().getBufferedBytes())
          .isBetween(64L << 10, 100L << 10);
    }
  }

  @Test
  void countsTheGrowingBacklogOfASourceWithoutCredit() {
    try (var cluster =
        new TestCluster(1, 1)
            .startJob(CountingJob::defineOneStage, 1, Map.of("shuffle.buffer-size", "4KiB"))) {
      cluster.waitUntilCaughtUp();
      cluster.workers.getFirst().setKeyedTasksPaused(true);
      for (int round = 0; round < 2; round++) {
        appendEvents(cluster, 2000);
        cluster.advanceMillis(5000);
      }

      var statistics = cluster.workers.getFirst().dataflow.sampleStatistics();

      assertThat(statistics.getSourceLagOutdated()).isFalse();
      assertThat(statistics.getSourceLagRecords())
          .isEqualTo(4000 - statistics.getSourceRecordCount());
    }
  }

  @Test
  void deliversRecordsLargerThanTheCreditWindow() {
    Map<String, String> settings =
        Map.of("shuffle.exchange", "two-hop", "shuffle.buffer-size", "1KiB");
    try (var cluster = new TestCluster(1, 1).startJob(CountingJob::defineOneStage, 4, settings)) {
      TestCluster.KEYS
          .subList(0, 20)
          .forEach(
              key ->
                  cluster.source.appendRecord(0, new Event(key, "x".repeat(500_000), 0).toJson()));
      cluster.advanceMillis(2000);

      assertThat(cluster.sumCounts(0)).isEqualTo(20);
    }
  }

  @Test
  void pausesSourcesUntilACheckpointSavesTheBufferedOutput() {
    Map<String, String> settings =
        Map.of("shuffle.output-buffer-size", "100KiB", "shuffle.buffer-size", "4KiB");
    try (var cluster = new TestCluster(1, 1).startJob(new CountingJob(), 3, settings)) {
      appendEvents(cluster, EVENT_COUNT);
      cluster.advanceMillis(20_000);

      assertThat(cluster.workers)
          .allMatch(worker -> worker.dataflow.sampleStatistics().getBufferedBytes() < 200 << 10);
      assertThat(cluster.workers).anyMatch(worker -> worker.dataflow.isCheckpointRequested());
      assertThat(
              cluster.workers.stream()
                  .flatMap(worker -> worker.dataflow.getWaitConditions(false).stream()))
          .anyMatch(condition -> condition.getKind() == WaitCondition.Kind.KIND_OUTPUT_BUFFER_FULL);

      for (int round = 0; round < 10; round++) {
        cluster.takeCheckpoint();
        cluster.advanceMillis(2000);
      }
      assertThat(cluster.saved.getOutput(0)).hasSize(EVENT_COUNT);
    }
  }

  @Test
  void boundsTheOutputOfAWorkerThatReadsNoPartition() {
    Map<String, String> settings =
        Map.of("shuffle.output-buffer-size", "100KiB", "shuffle.buffer-size", "4KiB");
    try (var cluster = new TestCluster(1, 1).startJob(new CountingJob(), 2, settings)) {
      String remoteKey =
          TestCluster.KEYS.stream()
              .filter(key -> KeyGroups.getKeyGroup(key) > 200)
              .findFirst()
              .orElseThrow();
      for (int index = 0; index < EVENT_COUNT; index++) {
        cluster.source.appendRecord(0, new Event(remoteKey, remoteKey, index).toJson());
      }

      // A storage outage: barriers pass, but no checkpoint completes.
      for (int round = 0; round < 50; round++) {
        cluster.advanceMillis(500);
        cluster.waitForSnapshots(cluster.triggerCheckpoint(cluster.workers));
      }

      assertThat(cluster.workers.getLast().dataflow.sampleStatistics().getBufferedBytes())
          .isBetween(100L << 10, 200L << 10);
    }
  }

  @Test
  void sendsPartlyFilledBatchesWithinTheMessageBudget() {
    try (var cluster =
        new TestCluster(8, 1)
            .startJob(CountingJob::defineOneStage, 8, Map.of("shuffle.message-budget", "50"))) {
      cluster.waitUntilCaughtUp();
      long initialMessageCount = cluster.network.getFrameCount();

      for (int millis = 0; millis < 2000; millis++) {
        appendEvents(cluster, 8);
        cluster.advanceMillis(1);
      }

      assertThat(cluster.network.getFrameCount() - initialMessageCount)
          .isBetween(8 * 90L, 8 * 115L);
      cluster.advanceMillis(200);
      assertThat(cluster.sumCounts(0)).isEqualTo(16_000);
    }
  }

  @Test
  void sendsPartlyFilledBatchesOfAGatewayAndItsWorkerWithinTheMessageBudget() {
    var settings = Map.of("shuffle.exchange", "gateway", "shuffle.message-budget", "50");
    try (var cluster = new TestCluster(2, 1).startJob(CountingJob::defineOneStage, 2, settings)) {
      cluster.waitUntilCaughtUp();
      long initialMessageCount = cluster.network.getFrameCount();

      for (int millis = 0; millis < 2000; millis++) {
        appendEvents(cluster, 8);
        cluster.advanceMillis(1);
      }

      assertThat(cluster.network.getFrameCount() - initialMessageCount).isBetween(2 * 6L, 2 * 9L);
      cluster.advanceMillis(460);
      assertThat(cluster.sumCounts(0)).isEqualTo(16_000);
    }
  }

  /** Each of three hops would otherwise wait for up to a round of 320 ms. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void passesAllGatewayHopsInOneRoundAlthoughClocksDiffer(long seed) {
    var settings = Map.of("shuffle.exchange", "gateway", "shuffle.message-budget", "50");
    try (var cluster =
        new TestCluster(11, seed).startJob(CountingJob::defineOneStage, 11, settings)) {
      for (TestWorker worker : cluster.workers) {
        worker.environment.getClock().setWallOffset(Duration.ofMillis(cluster.random.nextInt(320)));
      }
      cluster.waitUntilCaughtUp();

      for (int step = 1; step <= 300; step++) {
        appendEvents(cluster, 110);
        cluster.advanceMillis(10);
        if (step > 100) {
          assertThat(cluster.sumCounts(0)).isGreaterThanOrEqualTo(110L * (step - 47));
        }
      }
    }
  }

  @Test
  void needsOnlyTwiceTheSquareRootOfTheWorkerCountInMessagesPerBarrier() {
    try (var cluster = new TestCluster(64, 1).startJob(CountingJob::defineOneStage, 64, Map.of())) {
      cluster.waitUntilCaughtUp();
      long initialMessageCount = cluster.network.getFrameCount();

      cluster.takeCheckpoint();

      assertThat(cluster.network.getFrameCount() - initialMessageCount)
          .isLessThanOrEqualTo(64 * 16);
    }
  }

  @Test
  void doesNotSpinAndSendsOnlyFiveMarkersAndOnePingPerSecondWhenIdle() {
    try (var cluster = new TestCluster(1, 1).startJob(CountingJob::defineOneStage, 2, Map.of())) {
      cluster.advanceMillis(10_000);

      assertThat(cluster.network.getFrameCount()).isLessThanOrEqualTo(10 * (5 + 2));
      assertThat(cluster.workers.getLast().getStepCount()).isLessThan(300);
    }
  }

  @Test
  void reportsAStallOnlyOnTheWorkerWhoseTaskThreadHangs() {
    try (var cluster =
        new TestCluster(2, 1)
            .startJob(CountingJob::defineOneStage, 2, Map.of("shuffle.buffer-size", "4KiB"))) {
      cluster.waitUntilCaughtUp();
      cluster.workers.getFirst().setKeyedTasksPaused(true);
      appendEvents(cluster, 2000);
      cluster.workers.forEach(worker -> worker.dataflow.sampleStatistics());
      cluster.advanceMillis(20_000);

      assertThat(cluster.workers)
          .extracting(worker -> worker.dataflow.sampleStatistics().getTaskStallMillis())
          .containsExactly(20_000L, 0L);
    }
  }

  @Test
  void reportsLagOfAHungTaskBeforeItsBuffersFill() {
    try (var cluster = new TestCluster(2, 1).startJob(CountingJob::defineOneStage, 2, Map.of())) {
      cluster.waitUntilCaughtUp();
      TestWorker worker = cluster.workers.getFirst();
      worker.setKeyedTasksPaused(true);
      appendEvents(cluster, 100);
      var _ = worker.dataflow.sampleStatistics();
      cluster.advanceMillis(4000);

      assertThat(worker.dataflow.getLagMillis()).isBetween(4000L, 4000 + MAX_IDLE_LAG_MILLIS);
    }
  }

  @Test
  void reportsLagOfAnUnreachablePeerBeforeItsBuffersFill() {
    try (var cluster = new TestCluster(2, 1).startJob(CountingJob::defineOneStage, 2, Map.of())) {
      cluster.waitUntilCaughtUp();
      cluster.network.delayPacketsFor(Duration.ofSeconds(5));
      appendEvents(cluster, 100);
      cluster.advanceMillis(4000);
      assertThat(cluster.workers.getFirst().dataflow.getLagMillis())
          .isBetween(4000L, 4000 + MAX_IDLE_LAG_MILLIS);

      cluster.advanceMillis(2000);
      assertThat(cluster.workers.getFirst().dataflow.getLagMillis())
          .isLessThan(MAX_IDLE_LAG_MILLIS);
    }
  }

  @Test
  void reportsAHotKeyWithItsShare() {
    try (var cluster = new TestCluster(1, 1).startJob(CountingJob::defineOneStage, 1, Map.of())) {
      String hotKey = TestCluster.KEYS.getFirst();
      for (int index = 0; index < 1000; index++) {
        cluster.source.appendRecord(0, new Event(hotKey, "", 0).toJson());
        appendEvents(cluster, 4);
      }
      cluster.advanceMillis(1000);

      List<HotKey> hotKeys =
          cluster.workers.getFirst().dataflow.sampleStatistics().getHotKeysList();

      assertThat(hotKeys.getFirst().getKey()).isEqualTo(hotKey);
      assertThat(hotKeys.getFirst().getRecordFraction()).isBetween(0.15f, 0.25f);
    }
  }
}
