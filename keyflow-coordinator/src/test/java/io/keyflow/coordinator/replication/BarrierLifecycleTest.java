package io.keyflow.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.control.BackupTarget;
import io.keyflow.protocol.control.CoordinatorMessage;
import io.keyflow.protocol.control.TriggerCheckpoint;
import io.keyflow.protocol.control.WorkerStatistics;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BarrierLifecycleTest {
  @Test
  void replicatesFourTimesASecondWhileAnUploadRuns() {
    var leader = new LeaderFixture(3, Map.of());
    leader.workers.getFirst().uploadTime = Duration.ofSeconds(3);

    leader.waitUntil(() -> leader.getDurableId() > 0);

    assertThat(leader.getReplicatedId() - leader.getDurableId()).isBetween(10L, 13L);
    assertThat(
            leader.workers.getFirst().listTriggers().stream()
                .map(TriggerCheckpoint::getCheckpointId))
        .isSorted()
        .doesNotHaveDuplicates();
    assertThat(leader.listEvents("checkpoint_completed")).hasSize(1);
    assertThat(leader.listEvents("checkpoint_replicated"))
        .anyMatch(event -> event.get("checkpoint_id").equals(leader.getDurableId()));
    assertThat(leader.getStatus().skippedReplicationCount()).isZero();
    assertThat(leader.getStatus().unprotectedKeyGroupCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, true", "3, false"})
  void sendsOnlyUploadedBarriersWithoutBackups(int workerCount, String backups) {
    var leader = new LeaderFixture(workerCount, Map.of("checkpoint.backups", backups));

    leader.waitUntil(() -> leader.getDurableId() > 0);

    assertThat(leader.workers.getFirst().listTriggers())
        .singleElement()
        .matches(TriggerCheckpoint::hasBaseCheckpointId);
    assertThat(leader.getStatus().unprotectedKeyGroupCount())
        .isEqualTo(LeaderFixture.KEY_GROUP_COUNT);
  }

  @Test
  void spreadsOnlyTheUploadsOfPeriodicCheckpoints() {
    var leader = new LeaderFixture(2, Map.of("checkpoint.interval", "6s"));

    leader.waitUntil(leader.coordinator.takeCheckpoint()::isDone);
    leader.waitUntil(() -> leader.listEvents("checkpoint_completed").size() == 2);

    assertThat(
            leader.workers.getFirst().listTriggers().stream()
                .filter(TriggerCheckpoint::hasBaseCheckpointId)
                .map(TriggerCheckpoint::getUploadSpreadMillis))
        .containsExactly(0, 2000);
  }

  @Test
  void skipsASlowAlignmentAndThenAllowsItMoreTime() {
    var leader = new LeaderFixture(3, Map.of("checkpoint.interval", "1h"));
    leader.waitUntil(() -> leader.getReplicatedId() > 0);
    long skippedId = leader.getReplicatedId() + 1;

    leader.workers.getFirst().alignmentTime = Duration.ofSeconds(2);
    leader.waitUntil(() -> leader.getReplicatedId() >= skippedId);

    assertThat(leader.getReplicatedId()).isEqualTo(skippedId + 1);
    assertThat(leader.workers.getLast().listAbortedIds()).containsExactly(skippedId);
    leader.events.runFor(Duration.ofSeconds(13));
    assertThat(leader.getReplicatedId())
        .as("one barrier in twice its duration")
        .isEqualTo(skippedId + 4);
    assertThat(leader.getStatus().skippedReplicationCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"1000, 1000, 0, 80", "4000, 1000, 0, 5", "4000, 0, 0, 80", "4000, 1000, 0.33, 20"})
  void replicatesOncePerBacklogWhileTheJobCatchesUp(
      long lagRecords, long recordsPerSecond, float undoTurnoverPerSecond, long expectedCount) {
    var leader = new LeaderFixture(3, Map.of("checkpoint.interval", "1h"));
    leader.waitUntil(() -> leader.getStatus().unprotectedKeyGroupCount() == 0);
    long firstId = 0;

    for (int second = 1; second <= 23; second++) {
      leader
          .workers
          .getFirst()
          .report
          .setStatistics(
              WorkerStatistics.newBuilder()
                  .setSampleTimeNanos(Duration.ofSeconds(second).toNanos())
                  .setSourceRecordCount(second * recordsPerSecond)
                  .setUndoTurnoverPerSecond(undoTurnoverPerSecond)
                  .setSourceLagRecords(lagRecords));
      leader.events.runFor(Duration.ofSeconds(1));
      firstId = second == 3 ? leader.getReplicatedId() : firstId;
    }

    assertThat(leader.getReplicatedId() - firstId).isBetween(expectedCount * 9 / 10, expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"10, false", "2000, true"})
  void seedsAHandoffWithAnUploadThatWouldSupersedeItsBarrier(
      long alignmentMillis, boolean isUploadExpected) {
    var leader = new LeaderFixture(3, Map.of());
    ScriptedWorker worker = leader.workers.getFirst();
    worker.alignmentTime = Duration.ofMillis(alignmentMillis);
    leader.events.runFor(Duration.ofSeconds(6));

    var _ = leader.coordinator.drainWorker("worker-0");
    leader.waitUntil(() -> leader.getMetadata().hasHandoff());
    leader.events.runFor(Duration.ofSeconds(1));

    assertThat(
            worker.listTriggers().stream()
                .anyMatch(
                    trigger -> trigger.hasBaseCheckpointId() && trigger.getHandoffEpoch() == 0))
        .isEqualTo(isUploadExpected);
  }

  @Test
  void endsTheAlignmentOnceAWorkerIsSuspected() {
    var leader = new LeaderFixture(3, Map.of());
    leader.waitUntil(() -> leader.getReplicatedId() > 0);
    long skippedId = leader.getReplicatedId() + 1;

    leader.workers.getFirst().process.pauseFor(Duration.ofMillis(800));
    leader.waitUntil(() -> leader.getReplicatedId() >= skippedId);

    assertThat(leader.workers.getLast().listAbortedIds()).containsExactly(skippedId);
    assertThat(leader.getReplicatedId()).isGreaterThan(skippedId);
    assertThat(leader.getMetadata().getAttempt().getNumber()).isEqualTo(1);
  }

  @Test
  void neitherSkipsNorOvertakesAnUploadedBarrier() {
    var leader = new LeaderFixture(3, Map.of("checkpoint.interval", "1h"));
    ScriptedWorker worker = leader.workers.getFirst();
    leader.waitUntil(() -> leader.getReplicatedId() > 0);
    worker.alignmentTime = Duration.ofSeconds(8);

    CompletableFuture<?> stored = leader.coordinator.takeCheckpoint();
    leader.events.runFor(Duration.ofSeconds(7));

    assertThat(worker.listTriggers().getLast().hasBaseCheckpointId()).isTrue();
    assertThat(worker.listAbortedIds()).isEmpty();
    leader.waitUntil(stored::isDone);
    assertThat(stored).isCompleted();
  }

  @Test
  void triggersNoUploadedIdThatALaterBarrierHasPassed() {
    var leader = new LeaderFixture(3, Map.of());
    ScriptedWorker worker = leader.workers.getFirst();
    leader.waitUntil(() -> leader.getReplicatedId() > 0);
    leader.commitDelay = Duration.ofMillis(100);

    worker.report.setCheckpointRequested(true);
    leader.events.runFor(Duration.ofMillis(60));
    worker.report.setCheckpointRequested(false);
    leader.waitUntil(() -> leader.getMetadata().getPendingCheckpointId() > 0);
    long unusedId = leader.getMetadata().getPendingCheckpointId();
    leader.waitUntil(() -> leader.getDurableId() > 0);

    assertThat(worker.listTriggers().stream().map(TriggerCheckpoint::getCheckpointId))
        .isSorted()
        .doesNotContain(unusedId);
  }

  @Test
  void keepsReplicatingWhileUploadsFail() {
    var leader = new LeaderFixture(3, Map.of("checkpoint.interval", "1s"));
    leader.workers.forEach(worker -> worker.declinesUploads = true);

    leader.waitUntil(() -> leader.listEvents("checkpoint_aborted").size() == 5);

    assertThat(leader.getDurableId()).isZero();
    assertThat(leader.getStatus().replicatedCheckpointAgeMs()).isBetween(1L, 500L);
  }

  @Test
  void newLeaderEndsItsPredecessorsBarrierAndMovesNoBackup() {
    var leader = new LeaderFixture(12, Map.of());
    ScriptedWorker worker = leader.workers.getFirst();
    leader.workers.getLast().process.loseMachine();
    leader.waitUntil(
        () ->
            leader.getMetadata().getReplicatedCheckpoint().getAttempt() == 2
                && leader.getStatus().unprotectedKeyGroupCount() == 0);
    List<BackupTarget> targets = worker.getTargets();
    long inheritedId = leader.getMetadata().getReservedCheckpointId();

    leader.changeLeader();
    leader.waitUntil(() -> leader.getReplicatedId() > inheritedId);

    assertThat(worker.listAbortedIds()).endsWith(inheritedId);
    assertThat(
            worker.listReceived(
                CoordinatorMessage::hasBackupPlan,
                message -> message.getBackupPlan().getTargetsList()))
        .endsWith(targets, targets);
  }

  @Test
  void newLeaderCompletesTheUploadsOfAReplicatedCheckpoint() {
    var leader = new LeaderFixture(3, Map.of());
    leader.workers.getFirst().uploadTime = Duration.ofSeconds(3);
    leader.waitUntil(() -> leader.listEvents("checkpoint_acknowledged").size() == 2);
    long uploadedId = leader.getMetadata().getPendingCheckpointId();

    leader.changeLeader();
    leader.waitUntil(() -> leader.getDurableId() > 0);
    leader.events.runFor(Duration.ofSeconds(3));

    assertThat(leader.getDurableId()).isEqualTo(uploadedId);
    assertThat(leader.listEvents("checkpoint_triggered")).hasSize(1);
  }

  @Test
  void newLeaderCompletesNoCheckpointThatWasAnnouncedAsAborted() {
    var leader = new LeaderFixture(3, Map.of("checkpoint.timeout", "1s"));
    leader.workers.getFirst().uploadTime = Duration.ofMillis(1500);
    leader.waitUntil(() -> !leader.listEvents("checkpoint_aborted").isEmpty());
    leader.workers.getFirst().uploadTime = Duration.ofMillis(600);

    leader.changeLeader();
    leader.waitUntil(() -> leader.getDurableId() > 0);

    assertThat(leader.listEvents("checkpoint_aborted"))
        .noneMatch(event -> event.get("checkpoint_id").equals(leader.getDurableId()));
  }

  @Test
  void newLeaderRepeatsACheckpointThatWasDeclinedToItsPredecessor() {
    var leader = new LeaderFixture(3, Map.of());
    leader.workers.getFirst().uploadTime = Duration.ofSeconds(3);
    leader.workers.getLast().declinesUploads = true;
    leader.waitUntil(() -> !leader.listEvents("checkpoint_acknowledged").isEmpty());
    leader.events.runFor(Duration.ofMillis(100));
    leader.workers.getLast().declinesUploads = false;

    leader.changeLeader();
    leader.events.runFor(Duration.ofSeconds(12));

    assertThat(leader.getDurableId()).isPositive();
  }

  @Test
  void endsHandoffsWithoutTheStoreUnlessTheLeavingWorkerHasUnsavedOutput() {
    var leader = new LeaderFixture(4, Map.of());
    leader.workers.forEach(worker -> worker.declinesUploads = true);
    leader.workers.get(1).hasOutput = true;

    leader.waitUntil(leader.coordinator.drainWorker("worker-0")::isDone);
    CompletableFuture<Void> drain = leader.coordinator.drainWorker("worker-1");
    leader.events.runFor(Duration.ofSeconds(20));

    assertThat(leader.getDurableId()).isZero();
    assertThat(leader.listEvents("handoff_switched")).hasSize(2);
    assertThat(drain).isNotDone();
    leader.workers.get(1).hasOutput = false;
    leader.waitUntil(drain::isDone);
    assertThat(leader.getMetadata().getAttempt().getNumber()).isEqualTo(1);
  }

  @Test
  void endsAHandoffOnlyWithItsDurableCheckpointWhileTheStoreWorks() {
    var leader = new LeaderFixture(3, Map.of());
    leader.workers.getLast().uploadTime = Duration.ofSeconds(5);

    leader.waitUntil(leader.coordinator.drainWorker("worker-0")::isDone);

    assertThat(leader.getDurableId()).isPositive();
  }

  @Test
  void makesACheckpointDurableOnlyAfterItsReplication() {
    var leader = new LeaderFixture(3, Map.of("checkpoint.interval", "1h"));
    leader.waitUntil(() -> leader.getStatus().unprotectedKeyGroupCount() == 0);
    leader.workers.getFirst().backupTime = Duration.ofSeconds(3);

    leader.waitUntil(leader.coordinator.takeCheckpoint()::isDone);

    assertThat(leader.getReplicatedId()).isEqualTo(leader.getDurableId());
    assertThat(leader.getStatus().unprotectedKeyGroupCount()).isZero();
  }

  /** M6. */
  @Test
  void completesAnUploadWhoseBackupsNeverConfirm() {
    var leader = new LeaderFixture(3, Map.of("checkpoint.interval", "1h"));
    leader.workers.getFirst().backupTime = Duration.ofHours(1);

    leader.waitUntil(leader.coordinator.takeCheckpoint()::isDone);

    assertThat(leader.getDurableId()).isGreaterThan(leader.getReplicatedId());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resumesTheBarriersOfAnIdleJobAfterAnEventOrATimer(boolean isTimer) {
    var leader = new LeaderFixture(3, Map.of("checkpoint.interval", "1h"));
    reportStatistics(leader, 5);
    long idleId = leader.getReplicatedId();
    reportStatistics(leader, 8);
    assertThat(leader.getReplicatedId()).isEqualTo(idleId);

    leader
        .workers
        .getLast()
        .report
        .getStatisticsBuilder()
        .setStateChanged(isTimer)
        .setSourceRecordCount(isTimer ? 0 : 1);
    reportStatistics(leader, 1);

    assertThat(leader.getReplicatedId()).isEqualTo(idleId + 4);
  }

  /** M8. */
  @ParameterizedTest
  @ValueSource(strings = {"conflict", "checkpoint", "epoch"})
  void stopsReplicatingIfTheLogMayBeOld(String evidence) throws Exception {
    var leader = new LeaderFixture(3, Map.of());
    leader.waitUntil(() -> leader.getReplicatedId() > 0);
    switch (evidence) {
      case "conflict" -> leader.store.writeObject("owners/successor", new byte[1]);
      case "checkpoint" -> leader.workers.getLast().report.setEarlierCheckpointId(20);
      default -> leader.workers.getLast().report.setEpoch(20);
    }
    leader.events.runFor(Duration.ofSeconds(3));
    long lastId = leader.getMetadata().getLastCheckpointId();
    leader.store.getOutage().activate();

    leader.events.runFor(Duration.ofSeconds(30));

    assertThat(leader.getMetadata().getLastCheckpointId()).isEqualTo(lastId);
    assertThat(leader.getStatus().waitReasons())
        .map(WaitReason::message)
        .anyMatch(
            message -> message.contains(evidence.equals("conflict") ? "successor" : "log is old"));
  }

  private static void reportStatistics(LeaderFixture leader, int secondCount) {
    for (int second = 0; second < secondCount; second++) {
      for (ScriptedWorker worker : leader.workers) {
        worker.report.getStatisticsBuilder().setSampleTimeNanos(leader.events.getNowNanos());
      }
      leader.events.runFor(Duration.ofSeconds(1));
    }
  }
}
