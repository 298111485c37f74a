package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.operation.CoordinatorOperations;
import io.keyflow.coordinator.status.CheckpointStatus;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowStoreScenarioTest extends SimulationScenario {
  private final List<WaitReason.Code> reportedCodes = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void completesACheckpointWhoseUploadOutlastsTheTimeout(boolean hasLog) {
    startCluster(3, 1, configureLog(hasLog, Map.of("checkpoint.timeout", "20s")));

    takeCheckpointWithSlowUpload(Duration.ofSeconds(70));

    assertThat(driver.callLeader(CoordinatorOperations::getCheckpoints))
        .noneMatch(checkpoint -> checkpoint.status() == CheckpointStatus.Outcome.ABORTED)
        .anyMatch(checkpoint -> checkpoint.durationMs() > 3 * 20_000);
    assertThat(reportedCodes).containsOnly(WaitReason.Code.CHECKPOINT_DELAYED);
    assertThat(getAttempt()).as("nobody is evicted").isOne();
    driver.verifyFinalState();
  }

  @Test
  void reportsNoDelayForACheckpointThatProgressesWithinTheTimeout() {
    startCluster(3);

    takeCheckpointWithSlowUpload(Duration.ofSeconds(15));

    assertThat(reportedCodes).isEmpty();
  }

  @Test
  void reportsAndAbortsACheckpointWithoutProgress() {
    startCluster(1, 1, Map.of("checkpoint.timeout", "20s"));
    recordWaitCodes();

    getWorker(0).getStore().getStall().activateFor(Duration.ofSeconds(45));
    driver.waitForCheckpoint();

    assertThat(reportedCodes)
        .contains(WaitReason.Code.CHECKPOINT_DELAYED, WaitReason.Code.CHECKPOINT_FAILING);
    driver.verifyFinalState();
  }

  @Test
  @ExpectedFailure(bug = "slow-store-starves-checkpoints", message = "discarded uploads")
  void keepsAnUploadThatProgressesWhenAHandoffIsDue() {
    startCluster(3);
    List<Object> abortCauses = new ArrayList<>();
    cluster.addCoordinatorEventListener(
        (type, fields) -> {
          if (type.equals("checkpoint_aborted")) {
            abortCauses.add(fields.get("cause"));
          }
        });
    events.schedule(Duration.ofSeconds(5), () -> cluster.startWorker(3));

    takeCheckpointWithSlowUpload(Duration.ofSeconds(30));

    assertThat(abortCauses)
        .as("discarded uploads")
        .doesNotContain("a handoff could wait no longer");
  }

  private void takeCheckpointWithSlowUpload(Duration duration) {
    recordWaitCodes();
    long previousId = getLatestCheckpointId();
    getWorker(0).getStore().setUploadDuration(duration);
    events.schedule(duration, () -> getWorker(0).getStore().setUploadDuration(Duration.ZERO));
    driver.waitUntil(() -> "the slow checkpoint", () -> getLatestCheckpointId() > previousId);
  }

  private void recordWaitCodes() {
    pollStatus(
        Duration.ofMillis(500),
        status -> status.waitReasons().forEach(reason -> reportedCodes.add(reason.code())));
  }
}
