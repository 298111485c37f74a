package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.coordinator.operation.CoordinatorOperations;
import io.keyflow.coordinator.status.CheckpointStatus;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.tests.simulation.cluster.SimulatedWorker;
import io.keyflow.testsupport.ExpectedFailure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
  @ExpectedFailure(bug = "235", message = "the objects of expired checkpoints")
  void deletesExpiredCheckpointsWhileOnePrefixIsDenied() {
    startCluster(3);
    cluster.getStore().denyListing("segments/");
    runForSeconds(60);
    int earlierCount = cluster.getStore().getObjectNames().size();

    runForSeconds(60);

    assertThat(cluster.getStore().getObjectNames().size())
        .as("the objects of expired checkpoints")
        .isLessThan(earlierCount * 3 / 2);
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

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void keepsAnUploadThatProgressesWhenAHandoffIsDue(boolean hasLog, boolean isJoin) {
    startCluster(3, 1, configureLog(hasLog, Map.of()));
    long slowId = startSlowUploads(List.of(getWorker(0)), 30);
    List<Long> savedIdsAtSwitch = new ArrayList<>();
    cluster.addCoordinatorEventListener(
        (type, _) -> {
          if (type.equals("handoff_switched")) {
            savedIdsAtSwitch.add(getLatestCheckpointId());
          }
        });
    events.schedule(
        Duration.ofSeconds(12),
        () -> {
          if (isJoin) {
            cluster.startWorker(3);
          } else {
            var _ = getWorker(0).getController().requestDrain();
          }
        });

    driver.waitUntil(() -> "the slow checkpoint", () -> getLatestCheckpointId() > slowId);

    assertThat(cluster.getEventCount("checkpoint_aborted")).as("discarded uploads").isZero();
    assertThat(savedIdsAtSwitch).as("the handoff has not waited").containsExactly(slowId);
    driver.verifyFinalState();
    assertNoRollback();
  }

  @Test
  void keepsThePartsThatSurvivorsFinishAfterALoss() {
    startCluster(4);
    List<Manifest> manifests = recordManifests();
    long savedId = startSlowUploads(cluster.getWorkers(), 10);
    events.schedule(Duration.ofSeconds(5), () -> getWorker(0).getProcess().loseMachine());

    driver.waitUntil(() -> "a checkpoint", () -> getLatestCheckpointId() > savedId);

    assertThat(cluster.getEventCount("checkpoint_aborted")).isOne();
    assertThat(listKeptObjects(manifests, savedId)).hasSize(3);
    waitForSnapshot();
    driver.verifyFinalState();
  }

  @Test
  void keepsTheOtherWritersPartsWhenOneIsLate() {
    startCluster(4);
    List<Manifest> manifests = recordManifests();
    driver.waitForCheckpoint();
    long savedId = getLatestCheckpointId();
    getWorker(0).getStore().getStall().activateFor(Duration.ofSeconds(20));

    driver.waitUntil(() -> "a checkpoint", () -> getLatestCheckpointId() > savedId);

    assertThat(listKeptObjects(manifests, savedId)).hasSize(3);
    driver.verifyFinalState();
    assertNoRollback();
  }

  @Test
  void discardsKeptPartsInAFallback() {
    startCluster(6);
    List<Manifest> manifests = recordManifests();
    driver.waitForCheckpoint();
    long savedId = getLatestCheckpointId();
    getWorker(0).getStore().getStall().activateFor(Duration.ofSeconds(20));
    cluster.addCoordinatorEventListener(
        (type, _) -> {
          if (type.equals("checkpoint_aborted") && cluster.getEventCount(type) <= 1) {
            cluster.getBackups(getWorker(1)).getFirst().getProcess().loseMachine();
            getWorker(1).getProcess().loseMachine();
          }
        });

    driver.waitUntil(() -> "a checkpoint", () -> getLatestCheckpointId() > savedId);

    assertThat(cluster.getMetadata().getAttempt().getReplicatedCheckpointId()).isZero();
    assertThat(listKeptObjects(manifests, savedId)).isEmpty();
    driver.verifyFinalState();
  }

  /** Makes the next uploads of {@code workers} slow, and returns the durable checkpoint. */
  private long startSlowUploads(List<SimulatedWorker> workers, int seconds) {
    driver.waitForCheckpoint();
    for (SimulatedWorker worker : workers) {
      worker.getStore().delayUploadWithProgress(Duration.ofSeconds(seconds));
    }
    return getLatestCheckpointId();
  }

  /** Returns a list that receives the stored manifest of each later checkpoint. */
  private List<Manifest> recordManifests() {
    List<Manifest> manifests = new ArrayList<>();
    var store = new ManifestStore(cluster.getStore().createFaultFreeView());
    cluster.addCoordinatorEventListener(
        (type, fields) -> {
          if (type.equals("checkpoint_completed")) {
            try {
              manifests.add(store.readStoredManifest((String) fields.get("manifest")));
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          }
        });
    return manifests;
  }

  /** Returns the objects of aborted entries in the checkpoint that follows {@code previousId}. */
  private static List<CheckpointObject> listKeptObjects(List<Manifest> manifests, long previousId) {
    Manifest manifest =
        manifests.stream()
            .filter(candidate -> candidate.getCheckpointId() > previousId)
            .findFirst()
            .orElseThrow();
    return manifest.getObjectsList().stream()
        .filter(object -> object.getCheckpointId() > previousId)
        .filter(object -> object.getCheckpointId() < manifest.getCheckpointId())
        .toList();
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
