package io.keyflow.worker.dataflow;

import static io.keyflow.worker.dataflow.CountingJob.appendEvents;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.connector.SplitUnavailableException;
import io.keyflow.protocol.control.WaitCondition;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.testsupport.connector.SimulatedSource;
import io.keyflow.worker.dataflow.CountingJob.Event;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What readers report about their splits, on its way to checkpoints and status. */
class DataflowPositionTest {
  private static final int EVENT_COUNT = 40_000;
  private static final SplitId SPLIT =
      SplitId.newBuilder().setSource("events").setSplit("0").build();

  /** The backlog of the only partition is decoded in parallel, ahead of the barriers. */
  @ParameterizedTest
  @ValueSource(strings = {"0B", "16KiB", "1MiB"})
  void checkpointsAndRollbacksKeepEachOffsetWithItsFingerprint(String replayBufferSize) {
    var settings =
        Map.of("source.replay-buffer-size", replayBufferSize, "shuffle.buffer-size", "8KiB");
    try (var cluster = new TestCluster(1, 1)) {
      cluster.source.enableFingerprints();
      cluster.startJob(CountingJob::defineOneStage, 2, settings);
      appendEvents(cluster, EVENT_COUNT);

      while (cluster.saved.sumOffsets() < EVENT_COUNT) {
        long minCount = Math.min(EVENT_COUNT, cluster.saved.sumOffsets() + 2000);
        cluster.waitUntil(() -> cluster.sumCounts(0) >= minCount);
        if (cluster.random.nextBoolean()) {
          cluster.startAttempt(cluster.members);
          cluster.advanceMillis(cluster.random.nextInt(5));
        }
        cluster.takeCheckpoint();
        SplitPosition saved = cluster.saved.getInput(List.of(SPLIT)).getSplits(0);
        assertThat(saved.getFingerprint())
            .isEqualTo(SimulatedSource.createFingerprint(saved.getNextOffset()));
      }

      assertThat(cluster.sumCounts(0)).isEqualTo(EVENT_COUNT);
      assertThat(cluster.saved.getInput(List.of(SPLIT)).getSplits(0).getIdentity())
          .isEqualTo("learnt");
    }
  }

  /** Q3. */
  @Test
  void includesASplitThatNoWorkerReadsInTheLag() {
    try (var cluster = new TestCluster(1, 1).startJob(CountingJob::defineOneStage, 2, Map.of())) {
      cluster.advanceMillis(10_000);
      cluster.source.addSplit();

      cluster.advanceMillis(5000);

      for (TestWorker worker : cluster.workers) {
        assertThat(worker.dataflow.getLagMillis()).isBetween(4500L, 6000L);
      }
    }
  }

  @Test
  void reportsALostSplitSteadilyWhileTheOthersAreReadWithoutBackoff() {
    try (var cluster = new TestCluster(8, 1).startJob(CountingJob::defineOneStage, 1, Map.of())) {
      Dataflow dataflow = cluster.workers.getFirst().dataflow;
      for (int partition = 1; partition < 8; partition++) {
        cluster.source.setSplitFailure(
            partition,
            partition < 4 ? new IOException("silent") : new SplitUnavailableException("truncated"));
      }
      cluster.advanceMillis(500);

      for (int count = 1; count <= 20; count++) {
        cluster.source.appendRecord(0, new Event(TestCluster.KEYS.getFirst(), "", 0).toJson());
        cluster.advanceMillis(50);
        assertThat(cluster.sumCounts(0)).isEqualTo(count);
        assertThat(dataflow.getWaitConditions(false))
            .extracting(WaitCondition::getKind)
            .containsOnly(WaitCondition.Kind.KIND_SOURCE_DATA_LOST);
      }
    }
  }
}
