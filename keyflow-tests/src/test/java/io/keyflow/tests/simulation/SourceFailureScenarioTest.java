package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.tests.simulation.workload.SourceFunctionFaults;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Failures of the job's code in source tasks. */
class SourceFailureScenarioTest extends SimulationScenario {
  private static final Map<String, String> HELD_RECORDS = Map.of("source.max-held-size", "2MiB");

  @ParameterizedTest
  @ValueSource(strings = {"0B", "2MiB"})
  void waitsForADependencyWhileCheckpointsAndReadsContinue(String maxHeldSize) {
    startCluster(3, 1, Map.of("source.max-held-size", maxHeldSize));
    getFaults().getOutage().activateFor(PERMANENT);

    assertThat(waitForReason(WaitReason.Code.SOURCE_RECORD_FAILING).message())
        .contains("a dependency is down", "partition", "offset");
    driver.waitForCheckpoint();
    driver.waitForCheckpoint();
    assertThat(getAttempt()).isEqualTo(1);
    getWorker(0).getProcess().killProcess();
    driver.waitUntilServing(2);
    driver.waitForCheckpoint();
    assertThat(countHeldRecords()).isZero();

    getFaults().getOutage().deactivate();
    driver.verifyFinalState();
  }

  @Test
  void keepsHeldRecordsAcrossAWorkerLoss() {
    startCluster(3, 1, HELD_RECORDS);
    getFaults().getBadRecords().activateFor(PERMANENT);
    runForSeconds(15);
    driver.waitForCheckpoint();
    long heldCount = countHeldRecords();
    assertThat(heldCount).isPositive();
    assertThat(getAttempt()).isEqualTo(1);

    getWorker(0).getProcess().killProcess();
    driver.waitUntilServing(2);
    driver.waitForCheckpoint();
    assertThat(countHeldRecords()).isGreaterThan(heldCount);

    getFaults().getBadRecords().deactivate();
    driver.verifyFinalState();
    assertThat(countHeldRecords()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void continuesTheAttemptWhileACallDoesNotReturn(int workerCount) {
    startCluster(workerCount, 1, HELD_RECORDS);
    long checkpointId = getLatestCheckpointId();
    long[] observed = new long[2];
    events.schedule(
        Duration.ofSeconds(39),
        () -> {
          observed[0] = getLatestCheckpointId();
          observed[1] = countHeldRecords();
        });

    getFaults().getHang().activateFor(Duration.ofSeconds(40));
    runForSeconds(41);

    assertThat(observed[0]).as("checkpoint ID during the call").isGreaterThan(checkpointId + 1);
    assertThat(observed[1]).as("held record count during the call").isEqualTo(1);
    driver.verifyFinalState();
    assertThat(getAttempt()).isEqualTo(1);
  }

  private SourceFunctionFaults getFaults() {
    return cluster.getProducer().getSourceFaults();
  }

  private long countHeldRecords() {
    return cluster.getMetadata().getInput().getSplitsList().stream()
        .mapToLong(position -> position.getHeldRecordsCount())
        .sum();
  }
}
