package io.keyflow.worker.dataflow;

import static io.keyflow.worker.dataflow.CountingJob.countEvents;
import static io.keyflow.worker.dataflow.CountingJob.readEvents;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.JobBuilder;
import io.keyflow.worker.dataflow.CountingJob.Event;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An expired key stays absent in a job with a longer TTL, or with none (K6). */
class DataflowTtlChangeTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revivesNoKeyThatNoSweepHadRemoved(boolean keepsTtl) {
    try (var cluster = new TestCluster(1, 1)) {
      cluster.startJob(job -> defineJob(job, 128), 1, Map.of());
      for (String key : TestCluster.KEYS) {
        cluster.source.appendRecord(0, new Event(key, "", 0).toJson());
        cluster.advanceMillis(50);
      }
      cluster.advanceMillis(122_000);
      cluster.takeCheckpoint();
      cluster.advanceMillis(1000);
      cluster.takeCheckpoint();
      long liveKeyCount = cluster.sumCounts(0);
      assertThat(liveKeyCount).isBetween(50L, 150L);

      cluster.createWorkers(
          keepsTtl ? job -> defineJob(job, 3600) : CountingJob::defineOneStage, 1, Map.of());
      cluster.startAttempt(List.of(cluster.workers.getLast()));
      cluster.waitUntilCaughtUp();
      assertThat(cluster.sumCounts(0)).isEqualTo(liveKeyCount);
    }
  }

  private static void defineJob(JobBuilder job, int ttlSeconds) {
    countEvents("first", readEvents(job), Event::key)
        .withTimeToLive(Duration.ofSeconds(ttlSeconds));
  }
}
