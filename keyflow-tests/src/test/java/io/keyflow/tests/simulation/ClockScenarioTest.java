package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.tests.simulation.cluster.ClusterSpec;
import io.keyflow.tests.simulation.workload.JobShape;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Job time under jumps of a wall clock (K6). */
class ClockScenarioTest extends SimulationScenario {
  /** Survivors replay records from memory, which keep the job time of the first attempt. */
  @Test
  void expiresNoKeyWhenTheLeadersClockJumpsBeforeTheFirstCheckpoint() {
    createCluster(new ClusterSpec(3, 1, 4, new JobShape(false, false, false), NO_LOG));
    driver.waitUntilServing(1);
    runForSeconds(3);
    assertThat(getLatestCheckpointId()).isZero();

    cluster.getLeader().getProcess().getClock().setWallOffset(Duration.ofDays(2));
    getWorker(0).getProcess().loseMachine();
    driver.waitUntilServing(2);
    driver.waitForCheckpoint();

    assertThat(cluster.getMetadata().getInput().getWatermarks(0).getJobTimeMillis())
        .isLessThanOrEqualTo(events.getWallMillis());
    driver.verifyFinalState();
  }

  /** Q3. The next stage's lag counts from the failure, whichever worker holds the key. */
  @Test
  void lagIncludesAKeyThatFailedUnderAFutureWallClockAndHasMoved() {
    startCluster(1);
    getWorker(0).getProcess().getClock().setWallOffset(Duration.ofHours(1));
    runForSeconds(1);
    cluster.getProducer().poisonKey(cluster.getProducer().getKeys().getFirst(), PERMANENT);
    waitForReason(WaitReason.Code.HELD_EVENTS);
    cluster.startWorker(1);
    driver.waitUntilServing(2);
    driver.waitForCheckpoint();

    getWorker(0).getProcess().killProcess();
    driver.waitUntilServing(3);
    runForSeconds(1);

    assertThat(driver.getStatus().lagMs()).isGreaterThan(5000);
  }

  @Test
  void warmUpOfAStandbyLeavesItsClusterTimeAlone() {
    startCluster(2);
    cluster.startWorker(2);

    for (int millis = 0; millis < 3000; millis++) {
      events.runFor(Duration.ofMillis(1));
      assertThat(getWorker(2).getProcess().getClock().getClusterMillis() - events.getWallMillis())
          .isBetween(-500L, 500L);
    }
  }
}
