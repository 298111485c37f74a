package io.keyflow.worker.dataflow;

import static io.keyflow.worker.dataflow.CountingJob.appendEvents;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.JobBuilder;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.state.StateMemory;
import io.keyflow.worker.dataflow.CountingJob.Event;
import io.keyflow.worker.task.OutputBlock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The source tasks' replay buffers. */
class DataflowReplayTest {
  private static final int EVENT_COUNT = 3000;

  private int decodedEventCount;

  @Test
  void replaysAllEventsAcrossBarriersWithoutDecodingThemAgain() {
    assertThat(countEventsDecodedInTwoRollbacks("1MiB")).isZero();
  }

  /** With {@code source.serve-while-behind}, the replay needs only the input that was applied. */
  @ParameterizedTest
  @CsvSource({
    "mesh, false, 4000",
    "two-hop, false, 4000",
    "gateway, false, 4000",
    "mesh, true, 2000",
    "two-hop, true, 2000",
    "gateway, true, 2000"
  })
  void endsARecoveryWithoutWaitingForTheMessageBudget(
      String exchange, String servesWhileBehind, long minCount) {
    var settings =
        Map.of(
            "shuffle.exchange",
            exchange,
            "shuffle.message-budget",
            "1",
            "source.serve-while-behind",
            servesWhileBehind);
    try (var cluster = new TestCluster(9, 1).startJob(new CountingJob(), 9, settings)) {
      cluster.waitUntilCaughtUp();
      cluster.takeCheckpoint();
      appendEvents(cluster, 1000);
      cluster.advanceMillis(20_000);
      appendEvents(cluster, 1000);
      long startNanos = cluster.events.getNowNanos();

      cluster.startAttempt(cluster.members.subList(0, 8));
      cluster.waitUntilCaughtUp();

      // Simulated time. One paced flush would take at least 1 s.
      assertThat(cluster.events.getNowNanos() - startNanos).isLessThan(400_000_000L);
      assertThat(cluster.sumCounts(1)).isBetween(minCount, 4000L);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"auto", "gateway"})
  void recoversFromEachLossWithoutOpeningAConnection(String exchange) {
    try (var cluster =
        new TestCluster(4, 1)
            .startJob(new CountingJob(), 26, Map.of("shuffle.exchange", exchange))) {
      for (int lossCount = 1; lossCount <= 3; lossCount++) {
        cluster.advanceMillis(10_000);
        appendEvents(cluster, 100);
        long connectionCount = cluster.network.getOpenedConnectionCount();
        var survivors = new ArrayList<>(cluster.members);
        survivors.remove(5 * lossCount);

        cluster.startAttempt(survivors);
        cluster.waitUntilCaughtUp();

        assertThat(cluster.network.getOpenedConnectionCount()).isEqualTo(connectionCount);
        assertThat(cluster.sumCounts(0)).isEqualTo(100L * lossCount);
      }
    }
  }

  @Test
  void warmsUpOnlyWorkersWithoutSplitsAndDiscardsTheResults() {
    try (var cluster = new TestCluster(1, 1).startJob(this::defineCountingJob, 2, Map.of())) {
      cluster.source.appendRecord(0, "malformed");
      appendEvents(cluster, 100);
      cluster.waitUntil(() -> cluster.sumCounts(0) == 100);
      SplitId split = SplitId.newBuilder().setSource(TestCluster.SOURCE_NAME).setSplit("0").build();
      List<SplitPosition> start = List.of(SplitPosition.newBuilder().setId(split).build());

      for (int count = 0; count < 2; count++) {
        cluster.members.forEach(
            member -> member.dataflow.warmUpSources(start, Duration.ofSeconds(1)));
        cluster.advanceMillis(2000);
      }
      cluster.takeCheckpoint();

      assertThat(decodedEventCount).isEqualTo(200);
      assertThat(cluster.sumCounts(0)).isEqualTo(100);
      assertThat(cluster.saved.getOutput(OutputBlock.REJECTED_RECORDS)).hasSize(1);

      appendEvents(cluster, 100);
      cluster.startAttempt(cluster.members.subList(1, 2));
      cluster.waitUntilCaughtUp();
      assertThat(cluster.sumCounts(0)).isEqualTo(200);
    }
  }

  @Test
  void readsWhatExceedsTheBufferFromTheSource() {
    assertThat(countEventsDecodedInTwoRollbacks("16KiB"))
        .isStrictlyBetween(EVENT_COUNT, 2 * EVENT_COUNT);
  }

  @Test
  void readsEverythingFromTheSourceWhenDisabled() {
    assertThat(countEventsDecodedInTwoRollbacks("0B")).isEqualTo(2 * EVENT_COUNT);
  }

  @ParameterizedTest
  @CsvSource({"1,1MiB", "2,1MiB", "3,1MiB", "4,32KiB", "5,32KiB", "6,8KiB"})
  void appliesOrRejectsEachRecordOnceWithBarriersAndRollbacksDuringAReplay(
      long seed, String bufferSize) {
    long allocatedBytes = StateMemory.getAllocatedBytes();
    var settings = Map.of("source.replay-buffer-size", bufferSize, "shuffle.buffer-size", "8KiB");
    try (var cluster = new TestCluster(5, seed).startJob(new CountingJob(), 3, settings)) {
      for (int round = 0; round < 100; round++) {
        appendEvents(cluster, 100);
        if (round % 5 == 0) {
          cluster.source.appendRecord(cluster.random.nextInt(5), "malformed");
        }
        cluster.advanceMillis(cluster.random.nextInt(30));
        switch (cluster.random.nextInt(6)) {
          case 0 -> cluster.takeCheckpoint();
          case 1, 4 -> cluster.waitForSnapshots(cluster.triggerCheckpoint(cluster.members));
          case 2 -> cluster.startAttempt(cluster.members);
          case 3 -> cluster.startAttempt(cluster.workers.subList(0, 1 + cluster.random.nextInt(3)));
          default -> {}
        }
      }
      cluster.startAttempt(cluster.members);
      cluster.waitUntilCaughtUp();
      cluster.takeCheckpoint();

      assertThat(cluster.sumCounts(0)).isEqualTo(10_000);
      assertThat(cluster.sumCounts(1)).isEqualTo(20_000);
      assertThat(cluster.saved.getOutput(OutputBlock.REJECTED_RECORDS)).hasSize(20);
    }
    assertThat(StateMemory.getAllocatedBytes()).isEqualTo(allocatedBytes);
  }

  private void defineCountingJob(JobBuilder builder) {
    CountingJob.countEvents(
        "first", CountingJob.readEvents(builder).filter(_ -> ++decodedEventCount > 0), Event::key);
  }

  private int countEventsDecodedInTwoRollbacks(String bufferSize) {
    try (var cluster =
        new TestCluster(2, 1)
            .startJob(
                this::defineCountingJob, 2, Map.of("source.replay-buffer-size", bufferSize))) {
      appendEvents(cluster, EVENT_COUNT);
      cluster.waitUntil(() -> cluster.sumCounts(0) == EVENT_COUNT);
      cluster.takeCheckpoint();
      for (int barrierCount = 1; barrierCount <= 10; barrierCount++) {
        appendEvents(cluster, EVENT_COUNT / 10);
        int expectedCount = EVENT_COUNT + barrierCount * EVENT_COUNT / 10;
        cluster.waitUntil(() -> cluster.sumCounts(0) == expectedCount);
        if (barrierCount < 10) {
          cluster.waitForSnapshots(cluster.triggerCheckpoint(cluster.members));
        }
      }
      cluster.saved.setCatchUpOffset(1);
      decodedEventCount = 0;

      for (int count = 0; count < 2; count++) {
        cluster.startAttempt(cluster.members);
        cluster.waitUntilCaughtUp();
        assertThat(cluster.sumCounts(0)).isEqualTo(2 * EVENT_COUNT);
      }
      return decodedEventCount;
    }
  }
}
