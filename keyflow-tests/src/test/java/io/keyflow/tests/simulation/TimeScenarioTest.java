package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.tests.simulation.check.ReplicationCase;
import io.keyflow.tests.simulation.check.TimeChecker;
import io.keyflow.tests.simulation.cluster.ClusterSpec;
import io.keyflow.tests.simulation.cluster.SimulatedWorker;
import io.keyflow.tests.simulation.workload.JobShape;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A fallback restores the timeouts and expiries that the checkpoint log has saved since the
 * snapshot (T3).
 */
class TimeScenarioTest extends SimulationScenario {
  private static final long MAX_UNSAVED_MILLIS = 2000;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsEverySavedTimeoutAndExpiryInAFallback(boolean losesAllWorkers) {
    createCluster(
        new ClusterSpec(
            4, 1, 4, new JobShape(true, true, true, true), Map.of("checkpoint.interval", "60s")));
    driver.waitUntilServing(1);
    runForSeconds(20);
    TimeChecker checker = cluster.getTimeChecker();
    assertThat(checker.getCaseCounts())
        .containsKeys(
            TimeChecker.Case.FIRED_TIMER,
            TimeChecker.Case.DELETED_TIMER,
            TimeChecker.Case.EXPIRED_KEY,
            TimeChecker.Case.SAVED_EXPIRY);
    assertThat(events.getWallMillis() - checker.getLatestCallMillis())
        .as("age of the latest saved call")
        .isLessThan(MAX_UNSAVED_MILLIS);

    List<SimulatedWorker> lost =
        losesAllWorkers
            ? cluster.getWorkers()
            : List.of(getWorker(0), cluster.getBackups(getWorker(0)).getFirst());
    lost.forEach(worker -> worker.getProcess().killProcess());
    runForSeconds(5);
    lost.forEach(worker -> cluster.startWorker(worker.getIndex()));
    driver.waitUntilServing(2);

    assertThat(cluster.getReplicationChecker().getCaseCounts())
        .containsKey(ReplicationCase.FALLBACK);
    // The checker compares every later checkpoint with the saved calls, timers and expiries.
    driver.verifyFinalState();
  }
}
