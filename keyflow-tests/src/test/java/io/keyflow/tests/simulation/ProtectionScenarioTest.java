package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.metadata.BackupCoverage;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.metadata.ReplicaIndex;
import io.keyflow.coordinator.status.ClusterStatus;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.tests.simulation.check.ReplicationCase;
import io.keyflow.tests.simulation.cluster.SimulatedWorker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Planned actions keep every backup (M7), and a holder that fails is replaced (M9). */
@Tag("long")
class ProtectionScenarioTest extends SimulationScenario {
  @SuppressWarnings("UnusedVariable")
  private static final List<String> HANDOFF_STEPS =
      List.of(
          "handoff_started",
          "handoff_committed",
          "checkpoint_acknowledged",
          "checkpoint_replicated",
          "handoff_switched",
          "key_groups_acquired",
          "handoff_completed");

  private boolean hasCommitted;
  private boolean isInjected;

  /** With two machines, the old owner's machine must take the backups of what it hands over. */
  @ParameterizedTest
  @CsvSource({"2, 1, 1", "3, 1, 1", "4, 2, 1", "6, 2, 1", "3, 1, 2", "5, 1, 2", "6, 2, 2"})
  void protectsEveryKeyGroupAtEveryLogEntryOfAJoinAndARollingRestart(
      int workerCount, int workersPerMachine, int backupCount) {
    startProtectedCluster(workerCount, workersPerMachine, backupCount);
    int keyGroupCount = new BackupCoverage(cluster.getMetadata()).countKeyGroups(backupCount);
    cluster
        .getConsensus()
        .getCommittedState()
        .addListener(
            metadata ->
                events.checkInvariant(
                    !MetadataQueries.isReplicatedCheckpointLatest(metadata)
                        || (ReplicaIndex.isCurrent(metadata)
                            && new BackupCoverage(metadata).countKeyGroups(backupCount)
                                == keyGroupCount),
                    () ->
                        "M7: only %d key groups are protected"
                            .formatted(new BackupCoverage(metadata).countKeyGroups(backupCount))));

    cluster.addCoordinatorEventListener(
        (type, _) -> {
          if (type.equals("handoff_committed")) {
            assertFutureBackupsAreListed();
            // A slow barrier gives the leader time to change plans that are still needed.
            cluster
                .getMembers()
                .getLast()
                .getProcess()
                .stallThread("shuffle", Duration.ofMillis(300));
          }
        });

    cluster.startWorker(workerCount);
    waitUntilMember(workerCount);
    for (int index = 0; index < workerCount; index++) {
      CompletableFuture<Boolean> drain = getWorker(index).getController().requestDrain();
      driver.waitUntil(() -> "the drain to end", drain::isDone);
      assertThat(drain).isCompletedWithValue(true);
      getWorker(index).getProcess().killProcess();
      cluster.startWorker(index);
      waitUntilMember(index);
    }

    driver.verifyFinalState();
    assertNoRollback();
  }

  /** A joiner has no barriers, and a holder closes a connection that misses 20 checkpoints. */
  @Test
  void keepsBackupConnectionsOfAJoinerDuringALongPreparation() {
    startProtectedCluster(4, 1);
    cluster.addCoordinatorEventListener(
        (type, _) -> {
          if (type.equals("handoff_started")) {
            getWorker(4).getProcess().setHoldsBlockingCalls(true);
          }
        });
    cluster.startWorker(4);
    driver.waitUntil(() -> "the handoff to start", () -> cluster.getMetadata().hasHandoff());
    long endCount = cluster.getEventCount("checkpoint_replicated") + 30;
    driver.waitUntil(
        () -> "30 replicated checkpoints",
        () -> cluster.getEventCount("checkpoint_replicated") >= endCount);
    assertThat(cluster.getEventCount("handoff_committed")).isZero();

    getWorker(4).getProcess().setHoldsBlockingCalls(false);
    waitUntilMember(4);

    assertThat(cluster.getEventCount("backup_interrupted")).isZero();
    assertThat(cluster.getEventCount("handoff_started")).isOne();
  }

  @Test
  void cancelsAJoinWhoseBackupsMakeNoProgress() {
    startJoinWhoseBackupsStallFor40Seconds();
    runForSeconds(39);

    assertThat(cluster.getEventCount("handoff_committed")).isZero();
    assertThat(cluster.getEventCount("handoff_cancelled")).isPositive();
    waitUntilMember(4);
    assertNoRollback();
  }

  /** M6. The job may lag because it lacks the joiner's memory or cores. */
  @Test
  void commitsAJoinWhoseBackupsMakeNoProgressIfTheJobLags() {
    startJoinWhoseBackupsStallFor40Seconds();
    cluster.getSource().getFirstSplitOutage().activateFor(Duration.ofSeconds(40));
    runForSeconds(39);

    assertThat(cluster.getEventCount("handoff_committed")).isOne();
    assertNoRollback();
  }

  private void startJoinWhoseBackupsStallFor40Seconds() {
    startProtectedCluster(4, 1);
    cluster.addCoordinatorEventListener(
        (type, _) -> {
          if (type.equals("handoff_started") && !isInjected) {
            isInjected = true;
            // Backups are placed on the blocking executor.
            for (var coordinator : cluster.getCoordinators()) {
              var process = coordinator.getProcess();
              process.setHoldsBlockingCalls(true);
              events.schedule(Duration.ofSeconds(40), () -> process.setHoldsBlockingCalls(false));
            }
          }
        });

    cluster.startWorker(4);
  }

  /** The checker compares each checkpoint with its predecessor, and the loss reads the copies. */
  @Test
  void keepsTheOldOwnerAsTheBackupIfNoOtherWorkerIsOnItsMachine() {
    startProtectedCluster(3, 2);
    driver.callLeader(leader -> leader.drainWorker("worker-1"));
    driver.waitUntil(() -> "the drain to end", () -> !cluster.getMetadata().hasHandoff());

    // Worker 3 shares its machine with worker 2, which holds all backups of worker 0.
    cluster.startWorker(3);
    driver.waitUntil(
        () -> "worker 3 to have a backup", () -> !cluster.getBackups(getWorker(3)).isEmpty());
    assertThat(cluster.getBackups(getWorker(3))).containsExactly(getWorker(0));
    loseMachine(1);

    assertRecoveryWithoutStore();
  }

  @ParameterizedTest
  @FieldSource("HANDOFF_STEPS")
  void recoversFromBackupsIfAMachineIsLostDuringTheDrainOfAnother(String step) {
    startProtectedCluster(8, 2);
    loseMachineAtStep(step);

    var _ = getWorker(0).getController().requestDrain();
    var _ = getWorker(1).getController().requestDrain();

    assertRecoveryWithoutStore();
  }

  /** The check of M4 takes an attempt's members as given, so it accepts a joiner among them. */
  @ParameterizedTest
  @FieldSource("HANDOFF_STEPS")
  void recoversFromBackupsIfAMachineIsLostDuringAJoin(String step) {
    startProtectedCluster(8, 2);
    loseMachineAtStep(step);

    cluster.startWorker(8);
    cluster.startWorker(9);

    assertRecoveryWithoutStore();
  }

  /** M10. */
  @ParameterizedTest
  @FieldSource("HANDOFF_STEPS")
  void recoversFromTwoBackupsIfTwoMachinesAreLostDuringTheDrainOfAThird(String step) {
    startProtectedCluster(12, 2, 2);
    loseMachinesAtStep(step, 2, 3);

    var _ = getWorker(0).getController().requestDrain();
    var _ = getWorker(1).getController().requestDrain();

    assertRecoveryWithoutStore();
  }

  /** M10. The second loss precedes, interrupts or follows the recovery from the first. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100, 200, 300, 350, 400, 450, 500, 600, 700, 800, 1000, 1500})
  void recoversFromTwoBackupsIfTwoMachinesAreLost(int delayMillis) {
    startProtectedCluster(40, 4, 2);
    int heirMachineIndex = cluster.getBackups(getWorker(0)).getFirst().getMachineIndex();

    loseMachine(0);
    events.runFor(Duration.ofMillis(delayMillis));
    loseMachine(heirMachineIndex);

    driver.waitUntil(() -> "both machines to leave", () -> cluster.getMembers().size() == 32);
    assertRecoveryWithoutStore();
    assertThat(driver.getStatus().underprotectedKeyGroupCount()).isZero();
  }

  /** M10. No seed is that early, because the new holders' connections open at this barrier. */
  @Test
  void keepsTheOtherBackupOfAPromotedKeyGroupAtTheFirstCheckpoint() {
    startProtectedCluster(40, 4, 2);
    List<Integer> unprotectedCounts = new ArrayList<>();
    cluster
        .getConsensus()
        .getCommittedState()
        .addListener(
            metadata ->
                unprotectedCounts.add(160 - new BackupCoverage(metadata).countKeyGroups(1)));

    loseMachine(0);

    assertRecoveryWithoutStore();
    assertThat(unprotectedCounts).containsOnly(0);
    assertThat(cluster.getEventCount("backup_interrupted")).isZero();
  }

  @Test
  void reportsAMissingSecondBackup() {
    startProtectedCluster(3, 1, 2);

    cluster.getNetwork().blockServer(getWorker(2).getTransferEndpoint(), Duration.ofSeconds(10));

    assertThat(waitForReason(WaitReason.Code.BACKUP_UNAVAILABLE).message())
        .contains("have fewer than 2 backups, because replication to worker-2 fails");
    ClusterStatus status = driver.getStatus();
    assertThat(status.unprotectedKeyGroupCount()).isZero();
    assertThat(status.underprotectedKeyGroupCount()).isPositive();
    assertThat(status.redundancyGaps()).singleElement().asString().contains("backup-count (2)");
    driver.waitUntil(
        () -> "the holder to return", () -> driver.getStatus().redundancyGaps().isEmpty());
  }

  @Test
  void countsTwoMachinesAsRedundantAlthoughTheyAllowOnlyOneBackup() {
    startProtectedCluster(4, 2, 2);

    assertThat(driver.getStatus().underprotectedKeyGroupCount()).isEqualTo(16);
    assertThat(driver.getStatus().redundancyGaps()).isEmpty();
  }

  private void loseMachineAtStep(String step) {
    loseMachinesAtStep(step, 2);
  }

  private void loseMachinesAtStep(String step, int... machineIndexes) {
    cluster.addEventListener(
        (_, type) -> {
          hasCommitted |= type.equals("handoff_committed");
          if (type.equals(step)
              && (hasCommitted || step.equals("handoff_started"))
              && !isInjected) {
            isInjected = true;
            events.schedule(
                Duration.ZERO, () -> Arrays.stream(machineIndexes).forEach(this::loseMachine));
          }
        });
  }

  @Test
  void drainThatProgressesOutlastsItsTimeout() {
    startProtectedCluster(3, 1);
    Duration timeout = Duration.ofMillis(2500);
    cluster.addCoordinatorEventListener(
        (type, _) -> {
          if (type.equals("handoff_started") || type.equals("handoff_committed")) {
            getWorker(0).getProcess().stallThread("transfer", Duration.ofMillis(1500));
          }
        });

    CompletableFuture<Boolean> drain = getWorker(0).getController().requestDrain(timeout);

    assertThat(driver.waitUntil(() -> "the drain to end", drain::isDone)).isGreaterThan(timeout);
    assertThat(drain).isCompletedWithValue(true);
    driver.verifyFinalState();
    assertNoRollback();
  }

  @Test
  void seedsAFutureOwnerDespiteALongReplicationInterval() {
    startCluster(3, 1, Map.of("checkpoint.replication-interval", "10s"));

    CompletableFuture<Boolean> drain = getWorker(0).getController().requestDrain();

    assertThat(driver.waitUntil(() -> "the drain to end", drain::isDone))
        .isLessThan(Duration.ofSeconds(5));
    driver.verifyFinalState();
    assertNoRollback();
  }

  /** S2. */
  @Test
  void opensNoConnectionAndKeepsAllBackupsInAHandoffThatMovesNoKeyGroup() {
    startProtectedCluster(6, 2);
    long connectionCount = cluster.getNetwork().getOpenedConnectionCount();
    List<List<SimulatedWorker>> backups =
        cluster.getWorkers().stream().map(cluster::getBackups).toList();

    cluster.getSource().addSplit();
    driver.waitUntil(
        () -> "the handoff to end", () -> cluster.getEventCount("handoff_completed") > 0);
    waitForSnapshot();

    assertThat(cluster.getNetwork().getOpenedConnectionCount()).isEqualTo(connectionCount);
    assertThat(cluster.getWorkers().stream().map(cluster::getBackups)).isEqualTo(backups);
  }

  /** The cluster's own checker asserts M7 at each checkpoint. */
  @Test
  void keepsALeavingWorkersOutputOnALeavingHolderUntilItHasAnother() {
    startCluster(2, 2, Map.of());
    cluster.startWorker(2);
    runForSeconds(1);
    cluster.addCoordinatorEventListener(
        (type, _) -> {
          if (type.equals("handoff_committed")) {
            // A stall of the store would suspend any one request, not necessarily the barrier's.
            var store = cluster.getLeader().getStore();
            store.setUploadDuration(".manifest", Duration.ofSeconds(8));
            events.schedule(Duration.ofSeconds(8), () -> store.setUploadDuration(Duration.ZERO));
          } else if (type.equals("checkpoint_replicated")
              && !isInjected
              && cluster.getMetadata().getReplicatedCheckpoint().getHoldingsCount() == 3) {
            isInjected = true;
            getWorker(2).getProcess().stallThread("transfer", Duration.ofMillis(400));
          }
        });

    var _ = getWorker(0).getController().requestDrain();
    var _ = getWorker(1).getController().requestDrain();
    driver.waitUntil(
        () -> "a checkpoint after the switch",
        () -> cluster.getMetadata().getReplicatedCheckpoint().getHoldingsCount() == 3);
    getWorker(2).getProcess().stallThread("transfer", Duration.ofMillis(400));

    driver.verifyFinalState();
    assertNoRollback();
  }

  @Test
  void replacesAHolderWhosePortIsBlocked() {
    startProtectedCluster(4, 1);

    cluster.getNetwork().blockServer(getWorker(3).getTransferEndpoint(), PERMANENT);
    driver.waitUntil(
        () -> "a checkpoint without the holder",
        () -> !cluster.getReplicationChecker().isProtected());
    Duration delay = waitUntilProtected();

    assertThat(delay).isLessThan(Duration.ofSeconds(5));
    assertThat(cluster.getWorkers().stream().flatMap(owner -> cluster.getBackups(owner).stream()))
        .doesNotContain(getWorker(3));
    loseMachine(0);
    assertRecoveryWithoutStore();
  }

  @Test
  void namesTheKeyGroupsWhoseOnlyHolderFails() {
    startProtectedCluster(2, 1);

    cluster.getNetwork().blockServer(getWorker(1).getTransferEndpoint(), Duration.ofSeconds(10));

    assertThat(waitForReason(WaitReason.Code.BACKUP_UNAVAILABLE).message())
        .startsWith(
            "8 key groups of worker-0 (0-7) have no backup, because replication to worker-1 fails");
    driver.waitUntil(
        () -> "the holder to return", () -> driver.getStatus().unprotectedKeyGroupCount() == 0);
    assertThat(driver.getStatus().waitReasons())
        .noneMatch(reason -> reason.code() == WaitReason.Code.BACKUP_UNAVAILABLE);
  }

  private void assertFutureBackupsAreListed() {
    var replicas = new ReplicaIndex(cluster.getMetadata());
    Map<Long, WorkerAssignment> shares =
        AssignmentUpdates.indexByIncarnation(cluster.getMetadata().getHandoff().getTarget());
    shares.forEach(
        (futureOwner, share) ->
            assertThat(KeyGroupSets.decode(share.getKeyGroups()).stream())
                .allMatch(
                    keyGroup ->
                        replicas.findHolder(
                                keyGroup,
                                holder -> holder != futureOwner && shares.containsKey(holder))
                            != 0));
  }

  private void startProtectedCluster(int workerCount, int workersPerMachine) {
    startProtectedCluster(workerCount, workersPerMachine, 1);
  }

  private void startProtectedCluster(int workerCount, int workersPerMachine, int backupCount) {
    startCluster(
        workerCount,
        workersPerMachine,
        Map.of(
            "checkpoint.interval",
            "3s",
            "recovery.join-delay",
            "100ms",
            "checkpoint.backup-count",
            Integer.toString(backupCount)));
    waitUntilProtected();
  }

  private Duration waitUntilProtected() {
    return driver.waitUntil(
        () -> "every key group to have a backup", cluster.getReplicationChecker()::isProtected);
  }

  private void waitUntilMember(int index) {
    driver.waitUntil(
        () -> "worker " + index + " to join",
        () ->
            cluster.getMembers().contains(getWorker(index)) && !cluster.getMetadata().hasHandoff());
  }

  private void loseMachine(int machineIndex) {
    cluster.getWorkers().stream()
        .filter(worker -> worker.getMachineIndex() == machineIndex)
        .forEach(worker -> worker.getProcess().loseMachine());
  }

  private void assertRecoveryWithoutStore() {
    driver.waitUntil(() -> "a recovery", () -> getAttempt() > 1 && cluster.isServing());
    driver.verifyFinalState();
    assertThat(
            cluster
                .getReplicationChecker()
                .getCaseCount(ReplicationCase.PROMOTION_WITHOUT_STORE_READ))
        .isPositive();
    assertThat(cluster.getReplicationChecker().getCaseCount(ReplicationCase.FALLBACK)).isZero();
  }
}
