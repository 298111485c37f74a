package io.keyflow.worker.dataflow;

import static io.keyflow.worker.dataflow.CountingJob.appendEvents;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.control.AttemptFailure;
import io.keyflow.protocol.control.WaitCondition;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.worker.shuffle.SavePlan;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Invariants B1, B2, R1 and R2, for each topology. */
@ParameterizedClass
@ValueSource(strings = {"mesh", "two-hop", "gateway"})
record DataflowCheckpointTest(String exchange) {
  private static final String SERVE_WHILE_BEHIND = "source.serve-while-behind";
  private static final int EVENT_COUNT = 6000;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void appliesEachEventOnceAcrossAbortsResetsAndRescaling(long seed) {
    try (TestCluster cluster = startCluster(seed)) {
      for (int round = 0; round < 30; round++) {
        appendEvents(cluster, EVENT_COUNT / 30);
        cluster.advanceMillis(cluster.random.nextInt(10));
        applyRandomAction(cluster);
      }
      cluster.startAttempt(cluster.workers);
      cluster.waitUntilCaughtUp();

      assertAllEventsAppliedOnce(cluster);
    }
  }

  @Test
  void snapshotReflectsExactlyTheEventsBeforeTheBarrier() {
    Map<String, String> settings =
        Map.of(
            "shuffle.exchange",
            exchange,
            "shuffle.buffer-size",
            "4KiB",
            "source.replay-buffer-size",
            "0B");
    try (var cluster = new TestCluster(9, 1).startJob(new CountingJob(), 7, settings)) {
      appendEvents(cluster, EVENT_COUNT);
      cluster.advanceMillis(30);
      cluster.takeCheckpoint();
      long savedEventCount = cluster.saved.sumOffsets();
      cluster.source.setFailure(new IOException("prevents the replay"));

      cluster.startAttempt(cluster.workers.reversed());
      cluster.advanceMillis(100);

      assertThat(savedEventCount).isStrictlyBetween(0L, (long) EVENT_COUNT);
      assertThat(cluster.sumCounts(0)).isEqualTo(savedEventCount);
      assertThat(cluster.sumCounts(1)).isEqualTo(2 * savedEventCount);
      assertThat(cluster.saved.getOutput(0)).hasSize((int) savedEventCount);
    }
  }

  @Test
  void keepsOrderAndOffsetsWhileDecodingOnePartitionInParallel() {
    try (var cluster =
        new TestCluster(1, 1)
            .startJob(
                new CountingJob(),
                3,
                Map.of("shuffle.exchange", exchange, SERVE_WHILE_BEHIND, "false"))) {
      String key = TestCluster.KEYS.getFirst();
      List<String> events =
          IntStream.range(0, 30_000)
              .mapToObj(time -> new CountingJob.Event(key, key, time).toJson())
              .toList();
      events.forEach(event -> cluster.source.appendRecord(0, event));
      for (int round = 0; round < 3; round++) {
        cluster.advanceMillis(40);
        cluster.takeCheckpoint();
        cluster.startAttempt(cluster.workers);
      }
      cluster.waitUntilCaughtUp();
      cluster.takeCheckpoint();

      assertThat(cluster.workers.getFirst().environment.getBlockingCallCount()).isGreaterThan(100);
      assertThat(cluster.saved.getOutput(0)).isEqualTo(events);
      assertThat(cluster.readCount(1, key)).isEqualTo(2L * events.size());
    }
  }

  @Test
  void resumesInputsWhenTheAbortOfAPartlyTriggeredCheckpointArrives() {
    try (TestCluster cluster = startCluster(1)) {
      long checkpointId = cluster.triggerCheckpoint(cluster.workers.subList(0, 3));
      appendEvents(cluster, EVENT_COUNT);
      cluster.advanceMillis(5000);
      assertThat(cluster.sumCounts(0)).isLessThan(EVENT_COUNT);

      cluster.workers.forEach(
          worker ->
              worker.dataflow.abortCheckpoint(
                  new AttemptId(cluster.attempt), new CheckpointId(checkpointId)));
      cluster
          .workers
          .getLast()
          .dataflow
          .triggerCheckpoint(
              new AttemptId(cluster.attempt),
              new CheckpointId(checkpointId),
              SavePlan.ofSnapshot(CheckpointId.INITIAL));
      cluster.advanceMillis(5000);

      assertAllEventsAppliedOnce(cluster);
    }
  }

  @Test
  void reportsPeersThatDoNotAnswerWithoutFailingTheAttempt() {
    try (TestCluster cluster = startCluster(1)) {
      cluster.waitUntilCaughtUp();
      TestWorker worker = cluster.workers.getFirst();

      cluster.network.delayPacketsFor(Duration.ofSeconds(5));
      cluster.advanceMillis(3000);
      assertThat(worker.dataflow.sampleStatistics().getUnreachableIncarnationsList())
          .contains(cluster.workers.get(1).descriptor.getIncarnation());

      cluster.advanceMillis(3000);
      assertThat(worker.dataflow.sampleStatistics().getUnreachableIncarnationsList()).isEmpty();
      assertThat(worker.failure).isNull();
    }
  }

  @Test
  void failsTheAttemptWhenAConnectionIsLost() {
    // With large windows, lost frames do not stop a channel by exhausting its credit.
    try (var cluster =
        new TestCluster(9, 1)
            .startJob(new CountingJob(), 7, Map.of("shuffle.exchange", exchange))) {
      appendEvents(cluster, EVENT_COUNT);
      cluster.advanceMillis(30);

      cluster.resetConnections();
      cluster.triggerCheckpoint(cluster.workers);
      cluster.advanceMillis(5000);

      for (TestWorker worker : cluster.workers) {
        assertThat(worker.failure.getKind()).isEqualTo(AttemptFailure.Kind.KIND_CHANNEL);
        assertThat(worker.failure.getMessage()).contains("worker-", "the connection was closed");
        assertThat(worker.snapshots).isEmpty();
      }
    }
  }

  @Test
  void keepsThreadsConnectionsReadersAndStateAcrossAttempts() {
    try (TestCluster cluster = startCluster(1, /* servesWhileBehind= */ false)) {
      appendEvents(cluster, EVENT_COUNT);
      cluster.takeCheckpoint();
      long connectionCount = cluster.network.getOpenedConnectionCount();
      int readerCount = cluster.source.getCreatedReaderCount();
      int threadCount = cluster.workers.getFirst().environment.getTasklets().size();

      cluster.startAttempt(cluster.workers);
      cluster.waitUntilCaughtUp();

      assertAllEventsAppliedOnce(cluster);
      assertThat(cluster.network.getOpenedConnectionCount()).isEqualTo(connectionCount);
      assertThat(cluster.source.getCreatedReaderCount()).isEqualTo(readerCount);
      assertThat(cluster.workers)
          .allMatch(
              worker ->
                  worker.environment.getTasklets().size() == threadCount
                      && worker.restoredKeyGroupCount == 0);
    }
  }

  @Test
  void reportsNoCatchUpUntilSplitsHaveReachedTheLoggedOffsets() {
    try (TestCluster cluster = startCluster(1)) {
      appendEvents(cluster, EVENT_COUNT);
      cluster.source.setFailure(new IOException("prevents the replay"));
      cluster.takeCheckpoint();
      cluster.saved.setCatchUpOffset(300);
      cluster.startAttempt(cluster.workers);
      cluster.advanceMillis(5000);
      assertThat(cluster.workers).noneMatch(worker -> worker.caughtUpAttempt == cluster.attempt);

      cluster.source.setFailure(null);
      cluster.waitUntil(
          () ->
              cluster.workers.stream()
                  .allMatch(worker -> worker.caughtUpAttempt == cluster.attempt));

      assertThat(cluster.sumCounts(0))
          .isGreaterThanOrEqualTo(300L * cluster.source.getSplitCount())
          .isLessThan(EVENT_COUNT);
    }
  }

  @Test
  void reportsNoCatchUpUntilEveryWorkerHasRestoredAndNamesTheLaggingSplit() {
    try (TestCluster cluster = startCluster(1)) {
      appendEvents(cluster, EVENT_COUNT);
      cluster.workers.getLast().setKeyedTasksPaused(true);
      cluster.startAttempt(cluster.workers);
      cluster.advanceMillis(5000);

      assertThat(cluster.workers).noneMatch(worker -> worker.caughtUpAttempt == cluster.attempt);
      assertThat(cluster.workers.getFirst().dataflow.getWaitConditions(true))
          .anyMatch(
              condition ->
                  condition.getKind() == WaitCondition.Kind.KIND_SOURCE_LAG
                      && condition.getMessage().contains("Partition '0'"))
          .noneMatch(condition -> condition.getMessage().contains("--skip-missing-input"));

      // These are beyond the first sample of the end offsets, which is now too old to count.
      appendEvents(cluster, EVENT_COUNT);
      cluster.workers.getLast().setKeyedTasksPaused(false);
      cluster.waitUntilCaughtUp();

      assertThat(cluster.sumCounts(1)).isEqualTo(4 * EVENT_COUNT);
    }
  }

  private TestCluster startCluster(long seed) {
    return startCluster(seed, /* servesWhileBehind= */ true);
  }

  /** Without {@code servesWhileBehind}, a replay includes all input from before its attempt. */
  private TestCluster startCluster(long seed, boolean servesWhileBehind) {
    return new TestCluster(9, seed)
        .startJob(
            new CountingJob(),
            7,
            Map.of(
                "shuffle.exchange",
                exchange,
                "shuffle.buffer-size",
                "4KiB",
                SERVE_WHILE_BEHIND,
                Boolean.toString(servesWhileBehind)));
  }

  private static void applyRandomAction(TestCluster cluster) {
    switch (cluster.random.nextInt(6)) {
      case 0 -> cluster.startAttempt(selectWorkers(cluster, cluster.workers));
      case 1 -> {
        cluster.resetConnections();
        cluster.advanceMillis(1);
        cluster.startAttempt(cluster.members);
      }
      case 2 -> {
        long checkpointId = cluster.triggerCheckpoint(selectWorkers(cluster, cluster.members));
        selectWorkers(cluster, cluster.members)
            .forEach(
                worker ->
                    worker.dataflow.abortCheckpoint(
                        new AttemptId(cluster.attempt), new CheckpointId(checkpointId)));
      }
      case 3 -> cluster.waitForSnapshots(cluster.triggerCheckpoint(cluster.members));
      default -> cluster.takeCheckpoint();
    }
  }

  private static List<TestWorker> selectWorkers(TestCluster cluster, List<TestWorker> candidates) {
    List<TestWorker> shuffled = new ArrayList<>(candidates);
    Collections.shuffle(shuffled, cluster.random);
    return shuffled.subList(0, 1 + cluster.random.nextInt(shuffled.size()));
  }

  private static void assertAllEventsAppliedOnce(TestCluster cluster) {
    assertThat(cluster.sumCounts(0)).isEqualTo(EVENT_COUNT);
    assertThat(cluster.sumCounts(1)).isEqualTo(2 * EVENT_COUNT);
    cluster.takeCheckpoint();
    assertThat(cluster.saved.getOutput(0)).hasSize(EVENT_COUNT);
    assertThat(Set.copyOf(cluster.saved.getOutput(0))).hasSize(EVENT_COUNT);
  }
}
