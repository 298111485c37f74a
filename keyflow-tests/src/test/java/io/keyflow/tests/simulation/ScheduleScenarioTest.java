package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.control.HeldEventsRequest;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Watermarks, retry schedules and timeouts continue across handoffs, also for what moves (S2). */
@Tag("long")
class ScheduleScenarioTest extends SimulationScenario {
  private static final int WORKER_COUNT = 3;

  @Test
  void watermarkFollowsAJumpDuringARollingRestart() {
    startCluster(WORKER_COUNT, 1, Map.of("source.time-jump-delay", "30s"));
    assertThat(getWatermarkMillis()).isEqualTo(Long.MIN_VALUE);

    restartWorkersFor(Duration.ofSeconds(40));

    assertThat(getWatermarkMillis()).isGreaterThan(events.getWallMillis() - 15_000);
  }

  @Test
  void failingSourceRecordIsHeldDuringARollingRestart() {
    startCluster(
        WORKER_COUNT, 1, Map.of("source.hold-delay", "30s", "source.max-held-size", "2MiB"));
    cluster.getProducer().getSourceFaults().getBadRecords().activateFor(PERMANENT);

    restartWorkersFor(Duration.ofSeconds(50));

    assertThat(cluster.getMetadata().getInput().getSplitsList())
        .anyMatch(split -> split.getHeldRecordsCount() > 0);
    cluster.getProducer().getSourceFaults().getBadRecords().deactivate();
    runForSeconds(60);
    driver.verifyFinalState();
  }

  /** The ninth failure is 64 s after the first, and the tenth 60 s later. */
  @Test
  void heldKeyIsRetriedNeitherEarlierNorLaterBecauseItMoves() {
    startCluster(WORKER_COUNT);
    cluster.getProducer().poisonKey(cluster.getProducer().getKeys().getFirst(), PERMANENT);
    runForSeconds(66);
    assertThat(getFailureCount()).isEqualTo(9);

    restartWorkersFor(Duration.ofSeconds(30));
    assertThat(getFailureCount()).isEqualTo(9);

    restartWorkersFor(Duration.ofSeconds(30));
    assertThat(getFailureCount()).isEqualTo(10);
  }

  private void restartWorkersFor(Duration duration) {
    long endNanos = events.getNowNanos() + duration.toNanos();
    for (int index = 0; events.getNowNanos() < endNanos; index = (index + 1) % WORKER_COUNT) {
      CompletableFuture<Boolean> drain = getWorker(index).getController().requestDrain();
      driver.waitUntil(() -> "the drain", drain::isDone);
      getWorker(index).getProcess().killProcess();
      cluster.startWorker(index);
      driver.waitUntilServing(getAssignmentCount() + 1);
    }
    assertNoRollback();
  }

  private long getWatermarkMillis() {
    return cluster.getMetadata().getInput().getWatermarks(0).getEventTimeMillis();
  }

  private int getFailureCount() {
    HeldEventsRequest request = HeldEventsRequest.newBuilder().setLimit(1).build();
    return driver
        .callLeader(leader -> leader.submitHeldEventsRequest(request))
        .getFirst()
        .getFailureCount();
  }
}
