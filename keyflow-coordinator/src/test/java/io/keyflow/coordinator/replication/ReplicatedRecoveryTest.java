package io.keyflow.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.metadata.LogEntries;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.status.BalanceStatus;
import io.keyflow.coordinator.status.CheckpointKind;
import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.control.AttemptFailure;
import io.keyflow.protocol.control.AttemptPlan;
import io.keyflow.protocol.control.AttemptPreview;
import io.keyflow.protocol.control.CoordinatorMessage;
import io.keyflow.protocol.control.WorkerPhase;
import io.keyflow.protocol.level.FeatureLevels;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.MetadataCommand;
import io.keyflow.protocol.metadata.StartAttempt;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicatedRecoveryTest {
  private final LeaderFixture leader = new LeaderFixture(4, Map.of());
  private final ScriptedWorker lost = leader.workers.getFirst();
  private final List<ScriptedWorker> survivors = leader.workers.subList(1, 4);

  @BeforeEach
  void waitUntilProtected() {
    leader.workers.forEach(worker -> worker.hasOutput = true);
    leader.waitUntil(() -> leader.getReplicatedId() > 2);
  }

  @Test
  void tellsEveryMemberOfAReturnedCallOnceInEachAttempt() {
    survivors
        .getFirst()
        .report
        .getStatisticsBuilder()
        .setSampleTimeNanos(leader.events.getNowNanos())
        .getHeldBuilder()
        .addReturnedEventIds("held-1");
    leader.events.runFor(Duration.ofSeconds(3));

    lost.process.loseMachine();
    waitUntilPlanned(2);
    leader.events.runFor(Duration.ofSeconds(3));

    assertThat(
            survivors
                .getLast()
                .listReceived(
                    CoordinatorMessage::hasHeldEventsRequest,
                    CoordinatorMessage::getHeldEventsRequest)
                .stream()
                .distinct())
        .map(
            request ->
                request.getAttempt() + " " + request.getAction() + " " + request.getIdsList())
        .containsExactly("1 ACTION_SCHEDULE_RETRY [held-1]", "2 ACTION_SCHEDULE_RETRY [held-1]");
  }

  @Test
  void promotesBackupsAfterTheLossOfAMachine() {
    long replicatedId = leader.getReplicatedId();

    lost.process.loseMachine();
    waitUntilPlanned(2);

    List<AttemptPlan> plans = survivors.stream().map(ScriptedWorker::getLatestPlan).toList();
    assertThat(plans)
        .allMatch(
            plan ->
                plan.getReplicatedRestore().getCheckpointId() == replicatedId
                    && plan.getReplicatedRestore().getBackupsCount() == 2
                    && !plan.getHasCatchUpOffsets());
    assertThat(plans.stream().flatMap(plan -> plan.getInput().getSplitsList().stream()))
        .hasSize(4)
        .allMatch(split -> split.getNextOffset() == replicatedId);
    assertThat(
            plans.stream()
                .flatMap(plan -> plan.getReplicatedRestore().getOutputOriginsList().stream()))
        .containsExactly(lost.descriptor.getIncarnation());
    assertThat(leader.getStatus().restoredCheckpointId()).isEqualTo(replicatedId);
    assertThat(leader.getStatus().recoveries().getLast().restoredCheckpointKind())
        .isEqualTo(CheckpointKind.REPLICATED);
    leader.waitUntil(() -> leader.getStatus().unprotectedKeyGroupCount() == 0);
  }

  @ParameterizedTest
  @ValueSource(longs = {900, 1500})
  void promotesTheBackupsOfACheckpointThatIsStillCommitting(long commitMillis) {
    lost.hasSeededBackups = false;
    leader.waitUntil(() -> leader.getStatus().unprotectedKeyGroupCount() > 0);
    long committingId = leader.getReplicatedId() + 1;
    lost.hasSeededBackups = true;
    leader.commitDelay = Duration.ofMillis(commitMillis);
    leader.waitUntil(() -> lost.listTriggers().getLast().getCheckpointId() == committingId);
    leader.events.runFor(Duration.ofMillis(50));

    lost.process.loseMachine();
    waitUntilPlanned(2);

    assertThat(leader.getMetadata().getAttempt().getReplicatedCheckpointId())
        .isEqualTo(committingId);
  }

  @Test
  void previewsTheAttemptBeforeCommittingIt() {
    lost.process.loseMachine();
    leader.waitUntil(
        () -> survivors.stream().allMatch(worker -> worker.listPreviews().size() == 1));
    assertThat(leader.getMetadata().getAttempt().getNumber()).isEqualTo(1);
    waitUntilPlanned(2);

    for (ScriptedWorker survivor : survivors) {
      AttemptPreview preview = survivor.listPreviews().getLast();
      AttemptPlan plan = survivor.getLatestPlan();
      assertThat(plan.hasAssignment()).isFalse();
      assertThat(plan.getPreviewId()).isEqualTo(preview.getId());
      assertThat(plan.getEpoch()).isEqualTo(preview.getEpoch());
      assertThat(plan.getInput().getSplitsList()).isEqualTo(preview.getSplitsList());
    }
  }

  @Test
  void sendsTheAssignmentOfAnAttemptThatDiffersFromThePreview() {
    lost.process.pauseFor(Duration.ofMillis(700));
    leader.events.runFor(Duration.ofSeconds(1));
    restartAttempt();
    waitUntilPlanned(2);

    assertThat(survivors)
        .allMatch(
            worker ->
                worker.listPreviews().size() == 1
                    && worker.getLatestPlan().getPreviewId() == 0
                    && worker.getLatestPlan().hasAssignment());
  }

  @Test
  void limitsThePreviewsOfRepeatedFalseSuspicions() {
    for (int count = 0; count < 8; count++) {
      lost.process.pauseFor(Duration.ofMillis(600));
      leader.events.runFor(Duration.ofMillis(1200));
    }

    assertThat(leader.listEvents("worker_suspected")).hasSize(8);
    assertThat(survivors.getFirst().listPreviews()).hasSize(3);
    assertThat(leader.getMetadata().getAttempt().getNumber()).isEqualTo(1);
  }

  @Test
  void restoresTheDurableCheckpointAfterTheLossOfBothCopies() {
    var cluster = new LeaderFixture(5, Map.of());
    ScriptedWorker survivor = cluster.workers.getLast();
    cluster.waitUntil(() -> cluster.getReplicatedId() > 2);
    long replicatedId = cluster.getReplicatedId();

    cluster.workers.subList(0, 2).forEach(worker -> worker.process.loseMachine());
    cluster.waitUntil(() -> survivor.getLatestPlan().getAttempt() == 2);

    assertThat(survivor.getLatestPlan().hasReplicatedRestore()).isFalse();
    assertThat(survivor.getLatestPlan().getInput().getSplitsList())
        .isNotEmpty()
        .allMatch(split -> split.getNextOffset() == 0 && split.getCatchUpOffset() == replicatedId);
  }

  @Test
  void tellsARestoringMemberHowManyMembersAreRestoring() {
    ScriptedWorker reader = survivors.getFirst();
    survivors.forEach(worker -> worker.report.setPhase(WorkerPhase.WORKER_PHASE_RESTORING));
    leader.events.runFor(Duration.ofSeconds(1));
    assertThat(getRestoringWorkerCount(reader)).isEqualTo(3);

    survivors.getLast().report.setPhase(WorkerPhase.WORKER_PHASE_CATCHING_UP);
    leader.events.runFor(Duration.ofSeconds(1));

    assertThat(getRestoringWorkerCount(reader)).isEqualTo(2);
  }

  private static int getRestoringWorkerCount(ScriptedWorker worker) {
    return worker
        .listReceived(CoordinatorMessage::hasClusterState, CoordinatorMessage::getClusterState)
        .getLast()
        .getRestoringWorkerCount();
  }

  @Test
  void fallsBackWithoutABackoffAfterAMissingCopy() {
    for (int attempt = 2; attempt <= 4; attempt++) {
      lost.report.getFailureBuilder().setKind(AttemptFailure.Kind.KIND_INTERNAL);
      waitUntilPlanned(attempt);
      assertThat(lost.getLatestPlan().hasReplicatedRestore()).isTrue();
    }

    lost.report.getFailureBuilder().setKind(AttemptFailure.Kind.KIND_INTERNAL);
    leader.events.runFor(Duration.ofMillis(100));
    survivors.getFirst().report.getFailureBuilder().setKind(AttemptFailure.Kind.KIND_COPY_MISSING);
    leader.events.runFor(Duration.ofMillis(100));

    assertThat(lost.getLatestPlan().getAttempt()).isEqualTo(5);
    assertThat(lost.getLatestPlan().hasReplicatedRestore()).isFalse();
  }

  @Test
  void completesAnUploadAfterTheLossOfAWorkerThatHadFinishedIt() {
    long uploadedId = startUpload(survivors.getFirst());

    lost.process.loseMachine();
    leader.waitUntil(() -> leader.getDurableId() > 0);

    assertThat(leader.getMetadata().getAttempt().getNumber()).isEqualTo(2);
    assertThat(leader.getDurableId()).isEqualTo(uploadedId);
  }

  @Test
  void repeatsAnUploadThatTheLostWorkerHadNotFinished() {
    long uploadedId = startUpload(lost);

    lost.process.loseMachine();
    waitUntilPlanned(2);
    leader.events.runFor(Duration.ofMillis(1500));

    assertThat(survivors.getFirst().listAbortedIds()).contains(uploadedId);
    assertThat(leader.getDurableId()).isGreaterThan(uploadedId);
  }

  @Test
  void newLeaderCompletesNoUploadWithoutTheLostWorkersObject() {
    long uploadedId = startUpload(survivors.getFirst());
    lost.process.loseMachine();
    waitUntilPlanned(2);

    leader.changeLeader();
    leader.waitUntil(() -> leader.getDurableId() > 0);

    assertThat(leader.listEvents("checkpoint_adopted")).isEmpty();
    assertThat(leader.getDurableId()).isGreaterThan(uploadedId);
  }

  @Test
  void rebalancesOnlyOnceTheBackupsAreSeeded() {
    survivors.forEach(worker -> worker.hasSeededBackups = false);
    leader.workers.forEach(
        worker -> worker.keyGroupBytes = worker.equals(lost) ? 100 << 20 : 1 << 20);

    leader.waitUntil(() -> leader.getStatus().balance().state() == BalanceStatus.State.REBALANCING);
    leader.events.runFor(Duration.ofSeconds(2));
    assertThat(leader.listEvents("handoff_started")).isEmpty();

    survivors.forEach(worker -> worker.hasSeededBackups = true);
    leader.events.runFor(Duration.ofSeconds(2));
    assertThat(leader.listEvents("handoff_started")).isNotEmpty();
  }

  @Test
  void savesACheckpointAlthoughRecoveriesFollowEachOtherClosely() {
    leader.workers.forEach(worker -> worker.uploadTime = Duration.ofSeconds(1));

    for (int attempt = 2; leader.getDurableId() == 0; attempt++) {
      assertThat(attempt).isLessThan(60);
      leader.events.runFor(Duration.ofMillis(400));
      restartAttempt();
      waitUntilPlanned(attempt);
    }

    assertThat(lost.getLatestPlan().hasReplicatedRestore()).isTrue();
  }

  /** Starts an attempt with the same workers, as the leader would after a failure. */
  private void restartAttempt() {
    ClusterMetadata metadata = leader.getMetadata();
    var _ =
        leader.appendCommand(
            LogEntries.encodeCommand(
                MetadataCommand.newBuilder()
                    .setTerm(metadata.getTerm())
                    .setStartAttempt(
                        StartAttempt.newBuilder()
                            .setAttempt(MetadataQueries.getNextAttempt(metadata).value())
                            .setAssignment(
                                AssignmentUpdates.createFullUpdate(
                                    metadata.getAttempt().getAssignment())))
                    .build(),
                FeatureLevels.getLevel(metadata)));
  }

  /**
   * Returns the ID of an uploaded checkpoint that waits only for the upload of {@code slowWorker}.
   */
  private long startUpload(ScriptedWorker slowWorker) {
    slowWorker.uploadTime = Duration.ofSeconds(3);
    leader.waitUntil(() -> leader.listEvents("checkpoint_acknowledged").size() == 3);
    return leader.getMetadata().getPendingCheckpointId();
  }

  private void waitUntilPlanned(long attempt) {
    leader.waitUntil(
        () ->
            survivors.stream().allMatch(worker -> worker.getLatestPlan().getAttempt() == attempt));
  }
}
