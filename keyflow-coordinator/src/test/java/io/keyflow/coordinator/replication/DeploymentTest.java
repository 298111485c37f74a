package io.keyflow.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.coordinator.deployment.DeploymentPhase;
import io.keyflow.coordinator.deployment.DeploymentRequest;
import io.keyflow.coordinator.deployment.DeploymentStatus;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.protocol.control.AttemptFailure;
import io.keyflow.protocol.control.AttemptPlan;
import io.keyflow.protocol.control.CoordinatorMessage;
import io.keyflow.protocol.control.JobPlan;
import io.keyflow.protocol.control.JobStatus;
import io.keyflow.protocol.control.TriggerCheckpoint;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.metadata.Attempt;
import io.keyflow.protocol.metadata.ClusterMetadata;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeploymentTest {
  private LeaderFixture cluster = new LeaderFixture(3, Map.of());
  private int requestCount;
  private boolean discardsHeldEvents;

  @ParameterizedTest
  @CsvSource({"3, true", "3, false", "1, true"})
  void startsTheNewJobInOneAttemptFromABarrierThatFollowsTheWarmUp(
      int workerCount, boolean hasBackups) {
    cluster = new LeaderFixture(workerCount, Map.of("checkpoint.backups", "" + hasBackups));
    ClusterMetadata before = cluster.getMetadata();

    assertThat(deployJob(Map.of()).phase()).isEqualTo(DeploymentPhase.DEPLOYED);

    Attempt attempt = cluster.getMetadata().getAttempt();
    assertThat(attempt.getNumber()).isEqualTo(before.getAttempt().getNumber() + 1);
    assertThat(attempt.getAssignment()).isEqualTo(before.getAttempt().getAssignment());
    for (ScriptedWorker worker : cluster.workers) {
      TriggerCheckpoint lastTrigger =
          worker.listTriggers().stream()
              .filter(trigger -> trigger.getAttempt() < attempt.getNumber())
              .toList()
              .getLast();
      AttemptPlan plan = worker.getLatestPlan();
      assertThat(plan.getReplicatedRestore().getCheckpointId())
          .isEqualTo(lastTrigger.getCheckpointId());
      assertThat(plan.getJobFingerprint())
          .isEqualTo(cluster.getMetadata().getJob().getFingerprint());
      assertThat(plan.getAddedStagesList()).containsExactly("first");
    }
  }

  @Test
  void warmsUpFromTheStartOfASourceThatHasNoRecentInput() {
    cluster.workers.forEach(worker -> worker.maxSplitOffset = 1);
    cluster.events.runFor(Duration.ofMinutes(1));

    var _ = deployJob(Map.of());

    assertThat(
            cluster
                .workers
                .getFirst()
                .listReceived(CoordinatorMessage::hasJobPlan, CoordinatorMessage::getJobPlan))
        .flatMap(JobPlan::getWarmUpSplitsList)
        .extracting(SplitPosition::getNextOffset)
        .containsExactly(0L);
  }

  @Test
  void changesNothingIfOneWorkerFailsTheWarmUp() {
    ClusterMetadata before = cluster.getMetadata();
    cluster.workers.getLast().candidateState = JobStatus.State.STATE_FAILED;

    DeploymentStatus status = deployJob(Map.of());

    assertThat(status.phase()).isEqualTo(DeploymentPhase.REFUSED);
    assertThat(status.message()).contains("worker-2");
    assertUnchanged(before);
    cluster.waitUntil(() -> countJars() == 0 && cluster.jobLoader.loadedCount == 0);
    assertThat(
            cluster
                .workers
                .getFirst()
                .listReceived(CoordinatorMessage::hasJobPlan, CoordinatorMessage::getJobPlan)
                .getLast()
                .hasCandidate())
        .isFalse();
  }

  @Test
  void keepsCheckpointingUntilAWorkerThatNeverPreparesTimesOut() {
    ClusterMetadata before = cluster.getMetadata();
    cluster.workers.getLast().candidateState = JobStatus.State.STATE_PREPARING;
    String id = startDeployment(Map.of(), Set.of());

    cluster.events.runFor(Duration.ofSeconds(100));
    assertThat(cluster.getStatus().checkpointAgeMs()).isLessThan(11_000);
    assertThatThrownBy(() -> startDeployment(Map.of(), Set.of()))
        .hasMessageContaining("in progress");

    assertThat(waitForOutcome(id).message()).contains("Timeout", "worker-2");
    assertUnchanged(before);
  }

  @Test
  void dropsAStageOnlyWithAConfirmation() {
    var _ = deployJob(Map.of());
    ClusterMetadata before = cluster.getMetadata();

    assertThat(deployJob(Map.of("stage", "second")).message()).contains("first", "--drop-stage");
    assertUnchanged(before);

    DeploymentStatus status =
        waitForOutcome(startDeployment(Map.of("stage", "second"), Set.of("first")));
    assertThat(status.phase()).isEqualTo(DeploymentPhase.DEPLOYED);
    assertThat(cluster.workers.getFirst().getLatestPlan().getAddedStagesList())
        .containsExactly("second");
  }

  @Test
  void dropsEventsThatAreHeldAtTheLastBarrierOnlyWithAConfirmation() {
    var _ = deployJob(Map.of());
    String id = startDeployment(Map.of("stage", "second"), Set.of("first"));
    cluster.waitUntil(() -> getStatus(id).phase() == DeploymentPhase.PREPARING);
    cluster.workers.getFirst().heldStage = "first";

    assertThat(waitForOutcome(id).message()).contains("--discard-held-events");

    discardsHeldEvents = true;
    DeploymentStatus status =
        waitForOutcome(startDeployment(Map.of("stage", "second"), Set.of("first")));
    assertThat(status.phase()).isEqualTo(DeploymentPhase.DEPLOYED);
    assertThat(status.changes()).contains("dropped first: its held events are discarded.");
  }

  /**
   * J2. The events were pending at the durable checkpoint, and are finished at the last barrier.
   */
  @ParameterizedTest
  @CsvSource({"first, false", "first, true", "first:index, false"})
  void leavesNoCheckpointToFallBackToThatHasEventsInADroppedStage(
      String stage, boolean isConfirmed) {
    var _ = deployJob(Map.of("has-index", "true"));
    cluster.workers.getFirst().heldStage = stage;
    var _ = waitForResult(cluster.coordinator.takeCheckpoint());
    long heldId = cluster.getDurableId();
    cluster.workers.getFirst().heldStage = null;
    cluster.events.runFor(Duration.ofSeconds(1));
    discardsHeldEvents = isConfirmed;

    DeploymentStatus status =
        stage.equals("first")
            ? waitForOutcome(startDeployment(Map.of("stage", "second"), Set.of("first")))
            : deployJob(Map.of("has-index", "false"));

    assertThat(status.phase()).as(status.message()).isEqualTo(DeploymentPhase.DEPLOYED);
    assertThat(cluster.getMetadata().getAttempt().getRestoreCheckpoint().getCheckpointId())
        .isGreaterThan(heldId);
  }

  @Test
  void namesAnAddedStageInRecoveriesUntilACheckpointHasIt() {
    cluster.workers.forEach(worker -> worker.alignmentTime = Duration.ofMillis(500));
    startNewJob();

    assertThat(restartAttempt().getAddedStagesList()).containsExactly("first");

    long restoredId = cluster.getReplicatedId();
    cluster.waitUntil(() -> cluster.getReplicatedId() > restoredId);
    assertThat(restartAttempt().getAddedStagesList()).isEmpty();
  }

  @Test
  void startsAnAddedStageWithoutTheClocksOfADroppedOneWithItsName() {
    var _ = deployJob(Map.of());
    cluster.workers.getFirst().heldStage = "first";
    discardsHeldEvents = true;
    String id = startDeployment(Map.of("stage", "second"), Set.of("first"));
    cluster.waitUntil(() -> getStatus(id).phase() == DeploymentPhase.STARTING);

    var _ = waitForOutcome(startDeployment(Map.of("stage", "first"), Set.of("second")));

    AttemptPlan plan = cluster.workers.getFirst().getLatestPlan();
    assertThat(plan.getAddedStagesList()).containsExactly("first");
    assertThat(plan.getInput().getWatermarksList()).isEmpty();
  }

  @Test
  void savesTheOldJobsLastBarrierIfASinkIsRemoved() {
    var _ = deployJob(Map.of());
    cluster.workers.forEach(worker -> worker.uploadTime = Duration.ofMillis(700));

    assertThat(deployJob(Map.of("sink", "other")).changes()).contains("removed sink output");

    Attempt attempt = cluster.getMetadata().getAttempt();
    assertThat(attempt.getReplicatedCheckpointId())
        .isEqualTo(attempt.getRestoreCheckpoint().getCheckpointId());
  }

  @Test
  void continuesTheSplitsOfARenamedSourceAtTheSavedBarrier() {
    cluster.source.enableDataIdentity();

    assertThat(deployJob(Map.of("source", "renamed")).phase()).isEqualTo(DeploymentPhase.DEPLOYED);

    long savedId = cluster.getMetadata().getAttempt().getRestoreCheckpoint().getCheckpointId();
    assertThat(cluster.workers)
        .flatMap(worker -> worker.getLatestPlan().getInput().getSplitsList())
        .extracting(split -> split.getId().getSource() + "@" + split.getNextOffset())
        .containsExactlyElementsOf(Collections.nCopies(3, "renamed@" + savedId));
    assertThat(MetadataQueries.getRestorableInput(cluster.getMetadata()).getSplitsCount())
        .isEqualTo(3);
  }

  @Test
  void cancelsTheOldJobsUploadThatIsStillInProgress() {
    cluster.workers.forEach(worker -> worker.uploadTime = Duration.ofSeconds(5));
    cluster.waitUntil(() -> cluster.getMetadata().getPendingCheckpointId() > 0);
    long pendingId = cluster.getMetadata().getPendingCheckpointId();

    assertThat(deployJob(Map.of()).phase()).isEqualTo(DeploymentPhase.DEPLOYED);
    cluster.changeLeader();

    cluster.waitUntil(() -> cluster.getDurableId() > 0);
    assertThat(cluster.getDurableId()).isGreaterThan(pendingId);
  }

  @Test
  void replacesAJobThatCompletesNoBarrier() {
    cluster.waitUntil(() -> cluster.getReplicatedId() > 0);
    cluster.workers.getFirst().alignmentTime = Duration.ofHours(1);

    String id = startNewJob();
    cluster.workers.getFirst().alignmentTime = Duration.ofMillis(10);

    assertThat(waitForOutcome(id).phase()).isEqualTo(DeploymentPhase.DEPLOYED);
  }

  @Test
  void newLeaderKnowsADeploymentOnlyOnceItHasChangedTheJob() {
    cluster.workers.getLast().candidateState = JobStatus.State.STATE_PREPARING;
    String lostId = startDeployment(Map.of(), Set.of());
    cluster.waitUntil(() -> countJars() == 1);
    cluster.changeLeader();
    assertThat(waitForResult(cluster.coordinator.getDeployment(lostId))).isEmpty();

    cluster.workers.getLast().candidateState = JobStatus.State.STATE_READY;
    String id = startDeployment(Map.of(), Set.of());
    cluster.waitUntil(() -> cluster.getMetadata().getJob().hasCode());
    cluster.changeLeader();

    assertThat(waitForOutcome(id).phase()).isEqualTo(DeploymentPhase.DEPLOYED);
    cluster.waitUntil(() -> countJars() == 1);
  }

  @Test
  void keepsEarlierJarsOnlyWhileACheckpointNamesThem() {
    for (int index = 0; index < 5; index++) {
      startNewJob();
    }
    cluster.events.runFor(Duration.ofSeconds(1));
    assertThat(countJars()).isEqualTo(5);
    assertThat(cluster.jobLoader.loadedCount).isOne();

    cluster.waitUntil(() -> countJars() == 1);
    assertThat(listJarNames())
        .containsExactly(cluster.getMetadata().getJob().getCode().getJarName());
  }

  @Test
  void replacesAJobWhoseMembersAreAllLost() {
    cluster.workers.forEach(worker -> worker.process.loseMachine());

    String id = startDeployment(Map.of(), Set.of());
    cluster.waitUntil(() -> getStatus(id).phase() == DeploymentPhase.STARTING);

    assertThat(cluster.getMetadata().getAttempt().getAssignment().getWorkersList()).isEmpty();
  }

  @Test
  void replacesAStoppedJobThatNoWorkerCanLoad() {
    var _ = deployJob(Map.of());
    waitForResult(cluster.coordinator.suspendJob()).close();
    for (ScriptedWorker worker : cluster.workers) {
      worker.jobState = JobStatus.State.STATE_PREPARING;
      worker.candidateState = JobStatus.State.STATE_PREPARING;
      worker.report.getJobsBuilder(0).setState(JobStatus.State.STATE_PREPARING);
    }

    assertThat(deployJob(Map.of()).message()).contains("keyflow resume");
    assertThat(cluster.getMetadata().getRetiredJobsCount()).isOne();
  }

  @Test
  void startsADeployedJobOnlyOnceTheConnectedWorkersHaveLoadedIt() {
    cluster = new LeaderFixture(3, Map.of("recovery.initial-worker-count", "0"));
    waitForResult(cluster.coordinator.suspendJob()).close();
    ScriptedWorker slowWorker = cluster.workers.getLast();
    slowWorker.jobState = JobStatus.State.STATE_PREPARING;
    var _ = deployJob(Map.of());
    cluster.events.runFor(Duration.ofSeconds(1));

    waitForResult(cluster.coordinator.resumeJob());
    cluster.events.runFor(Duration.ofSeconds(10));
    assertThat(MetadataQueries.isServing(cluster.getMetadata())).isFalse();

    slowWorker.report.getJobsBuilder(0).setState(JobStatus.State.STATE_READY);
    cluster.waitUntil(() -> MetadataQueries.isServing(cluster.getMetadata()));
    assertThat(cluster.getMetadata().getAttempt().getAssignment().getWorkersCount()).isEqualTo(3);
  }

  private void assertUnchanged(ClusterMetadata before) {
    assertThat(cluster.getMetadata().getJob()).isEqualTo(before.getJob());
    assertThat(cluster.getMetadata().getAttempt()).isEqualTo(before.getAttempt());
  }

  private AttemptPlan restartAttempt() {
    ScriptedWorker worker = cluster.workers.getFirst();
    long attempt = worker.report.getAttempt();
    worker.report.getFailureBuilder().setKind(AttemptFailure.Kind.KIND_CHANNEL);
    cluster.waitUntil(() -> worker.report.getAttempt() > attempt);
    return worker.getLatestPlan();
  }

  /** Returns the ID of a deployment whose job serves, and is not saved yet. */
  private String startNewJob() {
    String id = startDeployment(Map.of(), Set.of());
    cluster.waitUntil(
        () ->
            getStatus(id).phase() == DeploymentPhase.STARTING
                && MetadataQueries.isServing(cluster.getMetadata()));
    return id;
  }

  private DeploymentStatus deployJob(Map<String, String> parameters) {
    return waitForOutcome(startDeployment(parameters, Set.of()));
  }

  private String startDeployment(Map<String, String> parameters, Set<String> droppedStages) {
    cluster.workers.forEach(worker -> worker.report.setLeaseHeld(true));
    var request =
        new DeploymentRequest(
            "request-" + ++requestCount,
            null,
            null,
            parameters,
            Set.of(),
            Map.of(),
            Map.of(),
            droppedStages,
            Set.of(),
            false,
            false,
            discardsHeldEvents);
    return waitForResult(
            cluster.coordinator.deployJob(request, _ -> new ByteArrayInputStream(new byte[10])))
        .id();
  }

  private DeploymentStatus waitForOutcome(String id) {
    cluster.waitUntil(() -> getStatus(id).phase().isFinal());
    return getStatus(id);
  }

  private DeploymentStatus getStatus(String id) {
    return waitForResult(cluster.coordinator.getDeployment(id)).orElseThrow();
  }

  private <T> T waitForResult(CompletableFuture<T> result) {
    cluster.waitUntil(result::isDone);
    return result.join();
  }

  private int countJars() {
    return listJarNames().size();
  }

  private List<String> listJarNames() {
    try {
      return cluster.store.listAllObjects("jobs/").stream()
          .map(CheckpointStore.ObjectInfo::name)
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
