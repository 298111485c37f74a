package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.operation.PinnedCheckpoint;
import io.keyflow.coordinator.status.CheckpointKind;
import io.keyflow.coordinator.status.ClusterStatus;
import io.keyflow.protocol.backup.BackupRequest;
import io.keyflow.protocol.backup.OwnerItem;
import io.keyflow.protocol.backup.OwnerMessage;
import io.keyflow.protocol.backup.SessionStart;
import io.keyflow.protocol.metadata.Handoff;
import io.keyflow.protocol.metadata.MetadataCommand.BodyCase;
import io.keyflow.runtime.transport.Connection;
import io.keyflow.runtime.transport.ConnectionHandler;
import io.keyflow.state.memory.Allocator;
import io.keyflow.tests.simulation.check.ReplicationCase;
import io.keyflow.tests.simulation.cluster.SimulatedWorker;
import io.keyflow.tests.simulation.fault.FaultInjector;
import io.keyflow.testsupport.runtime.SimulatedProcess;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Replicated checkpoints (M1 to M6) in a two-stage job with timers and a sink. The cluster's own
 * checkers make the safety assertions.
 */
@Tag("long")
class ReplicationScenarioTest extends SimulationScenario {
  @ParameterizedTest
  @ValueSource(strings = {"mesh", "two-hop", "gateway"})
  void recoversFromSuccessiveMachineLossesWithoutTheStore(String exchange) {
    long allocatedBytes = Allocator.INSTANCE.getAllocatedBytes();
    startCluster(8, 2, Map.of("shuffle.exchange", exchange));
    cluster.getStore().getOutage().activateFor(PERMANENT);
    long durableId = getLatestCheckpointId();

    for (int lossCount = 1; lossCount <= 3; lossCount++) {
      waitUntilProtected();
      long replicatedId = getReplicatedCheckpointId();
      new FaultInjector(cluster).loseMachine(lossCount, PERMANENT);
      driver.waitUntilServing(lossCount + 1);
      assertRestored(CheckpointKind.REPLICATED, replicatedId);
    }

    assertThat(getCaseCount(ReplicationCase.PROMOTION_WITHOUT_STORE_READ)).isEqualTo(3);
    assertThat(getCaseCount(ReplicationCase.OUTPUT_ADOPTION)).isEqualTo(3);
    assertThat(getLatestCheckpointId()).isEqualTo(durableId);
    cluster.getStore().getOutage().deactivate();
    driver.verifyFinalState();
    cluster.close();
    assertThat(Allocator.INSTANCE.getAllocatedBytes())
        .as("off-heap bytes")
        .isLessThanOrEqualTo(allocatedBytes);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reportsAndPublishesNothingAsSavedUntilACheckpointIsDurable(boolean hasLog) {
    startProtectedCluster(3, configureLog(hasLog, Map.of()));
    cluster.getWorkers().forEach(worker -> worker.getStore().getFullDisk().activateFor(PERMANENT));
    long durableId = getLatestCheckpointId();
    long replicatedId = getReplicatedCheckpointId();
    long completionCount = cluster.getEventCount("checkpoint_completed");
    int outputCount = cluster.getSink().getValues().size();

    runForSeconds(15);

    assertThat(driver.getStatus().replicatedCheckpointId()).isGreaterThan(replicatedId + 30);
    assertThat(driver.getStatus().completedCheckpointId()).isEqualTo(durableId);
    assertThat(cluster.getEventCount("checkpoint_completed")).isEqualTo(completionCount);
    assertThat(cluster.getSink().getValues()).hasSize(outputCount);
  }

  @Test
  void fallbackReadsOnlyWhatTheLostOwnerAndItsBackupHadStored() {
    startProtectedCluster(6);
    long durableId = getLatestCheckpointId();
    List<SimulatedWorker> lost = List.of(getWorker(0), getFirstBackup(getWorker(0)));
    List<String> readNames = new ArrayList<>();
    cluster.getWorkers().forEach(worker -> worker.getStore().setReadListener(readNames::add));

    lost.forEach(worker -> worker.getProcess().loseMachine());
    driver.waitUntilServing(2);

    assertRestored(CheckpointKind.DURABLE, durableId);
    assertThat(readNames)
        .filteredOn(name -> name.endsWith(".data"))
        .isNotEmpty()
        .allMatch(
            name ->
                lost.stream()
                    .anyMatch(worker -> name.contains("%016x".formatted(worker.getIncarnation()))));
    driver.verifyFinalState();
  }

  @Test
  void fallsBackIfAPromotedBackupIsLostBeforeItHasABackup() {
    startProtectedCluster(6);
    long durableId = getLatestCheckpointId();
    SimulatedWorker backup = getFirstBackup(getWorker(0));
    getWorker(0).getProcess().killProcess();
    waitUntilRestored(2);

    backup.getProcess().killProcess();
    driver.waitUntilServing(3);

    assertRestored(CheckpointKind.DURABLE, durableId);
    assertThat(getCaseCount(ReplicationCase.FALLBACK_BEFORE_NEW_BACKUP)).isOne();
    driver.verifyFinalState();
  }

  @Test
  void restoresTheSameCheckpointAgainIfASecondLossLeavesACopyOfEverything() {
    startProtectedCluster(12);
    SimulatedWorker first = getWorker(0);
    SimulatedWorker second =
        cluster.getWorkers().stream()
            .filter(
                worker ->
                    !worker.equals(first)
                        && !cluster.getBackups(first).contains(worker)
                        && !cluster.getBackups(worker).contains(first))
            .findFirst()
            .orElseThrow();
    cluster.getConsensus().delayCommands(BodyCase.COMPLETE_REPLICATION, Duration.ofSeconds(3));
    first.getProcess().killProcess();
    driver.waitUntilServing(2);
    long replicatedId = getReplicatedCheckpointId();
    runForSeconds(1);

    second.getProcess().killProcess();
    driver.waitUntilServing(3);

    assertRestored(CheckpointKind.REPLICATED, replicatedId);
    assertThat(getCaseCount(ReplicationCase.REPEATED_RESTORE)).isOne();
    driver.verifyFinalState();
  }

  @Test
  void uploadBecomesDurableAfterAPromotionWithTheLostWorkersOutput() {
    startProtectedCluster(4);
    waitUntilAheadOfDurableCheckpoint();
    CompletableFuture<PinnedCheckpoint> checkpoint = takeCheckpointWithDelayedCompletion();

    getWorker(0).getProcess().killProcess();
    driver.waitUntil(() -> "the completion", checkpoint::isDone);

    assertThat(getAttempt()).isEqualTo(2);
    assertThat(checkpoint.join().checkpoint().getAttempt()).isOne();
    driver.verifyFinalState();
  }

  @Test
  void fallbackCancelsAnUploadWhoseCompletionIsInFlight() {
    startProtectedCluster(6);
    long durableId = getLatestCheckpointId();
    CompletableFuture<PinnedCheckpoint> checkpoint = takeCheckpointWithDelayedCompletion();

    getFirstBackup(getWorker(0)).getProcess().killProcess();
    getWorker(0).getProcess().killProcess();
    driver.verifyFinalState();

    assertThat(checkpoint).isCompletedExceptionally();
    assertRestored(CheckpointKind.DURABLE, durableId);
  }

  @Test
  void replacesAnUploadThatALostWorkerHadNotFinished() {
    startProtectedCluster(4, NO_LOG);
    long durableId = getLatestCheckpointId();
    driver.waitUntil(
        () -> "the replication of an uploaded checkpoint",
        () ->
            cluster.getMetadata().getPendingCheckpointId() > 0
                && getReplicatedCheckpointId() >= cluster.getMetadata().getPendingCheckpointId());
    long interruptedId = cluster.getMetadata().getPendingCheckpointId();

    getWorker(0).getProcess().loseMachine();
    Duration delay =
        driver.waitUntil(() -> "a durable checkpoint", () -> getLatestCheckpointId() > durableId);

    assertThat(getCaseCount(ReplicationCase.RESTORE_DURING_UPLOAD)).isOne();
    assertThat(getLatestCheckpointId()).isGreaterThan(interruptedId);
    assertThat(delay)
        .as("time until the next durable checkpoint")
        .isLessThan(Duration.ofSeconds(6));
    driver.verifyFinalState();
  }

  @Test
  void completesNoCheckpointThatASlowBackupHasNotConfirmed() {
    startProtectedCluster(4, NO_LOG);
    cluster
        .getNetwork()
        .blockServer(getFirstBackup(getWorker(0)).getTransferEndpoint(), Duration.ofSeconds(2));
    events.runFor(Duration.ofMillis(100));
    long replicatedId = getReplicatedCheckpointId();
    events.runFor(Duration.ofMillis(1400));

    getWorker(0).getProcess().loseMachine();
    driver.waitUntilServing(2);

    assertRestored(CheckpointKind.REPLICATED, replicatedId);
    driver.verifyFinalState();
  }

  @Test
  void continuesWithoutAnUnreachableBackupAndSeedsItAgain() {
    startProtectedCluster(4, Map.of());
    events.scheduleRepeatedly(
        () -> Duration.ofMillis(10),
        () -> assertThat(cluster.isServing() || !getWorker(0).getProcess().isAlive()).isTrue());
    // One unreachable holder would be replaced by the other (M9).
    cluster
        .getBackups(getWorker(0))
        .forEach(
            holder ->
                cluster
                    .getNetwork()
                    .blockServer(holder.getTransferEndpoint(), Duration.ofSeconds(25)));
    runForSeconds(5);
    long replicatedId = getReplicatedCheckpointId();

    waitForSnapshot();

    ClusterStatus status = driver.getStatus();
    assertThat(status.replicatedCheckpointId()).isGreaterThan(replicatedId + 5);
    assertThat(status.unprotectedKeyGroupCount()).isPositive();
    assertThat(status.lagMs()).isLessThan(1000);
    waitUntilProtected();
    assertThat(driver.getStatus().unprotectedKeyGroupCount()).isZero();
    assertNoRollback();
    getWorker(0).getProcess().killProcess();
    driver.verifyFinalState();
    assertThat(getCaseCount(ReplicationCase.PROMOTION)).isOne();
  }

  @Test
  void skipsTheBarrierThatAPausedWorkerDelays() {
    startProtectedCluster(3);
    driver.waitForCheckpoint(); // The next barrier is then not uploaded, so it may be skipped (M6).
    getWorker(0).getProcess().pauseFor(Duration.ofMillis(900));

    runForSeconds(2);

    assertThat(driver.getStatus().skippedReplicationCount()).isPositive();
    assertThat(driver.getStatus().replicatedCheckpointAgeMs()).isLessThan(1000);
    assertNoRollback();
  }

  @Test
  void fallsBackIfABackupLacksACopyThatTheLogLists() {
    startProtectedCluster(4);
    waitUntilAheadOfDurableCheckpoint();
    long durableId = getLatestCheckpointId();
    SimulatedWorker backup = getFirstBackup(getWorker(0));
    getWorker(0).getProcess().loseMachine();
    destroyCopies(backup);

    driver.waitUntilServing(3);

    assertRestored(CheckpointKind.DURABLE, durableId);
    assertThat(getCaseCount(ReplicationCase.FALLBACK_FOR_MISSING_COPY)).isOne();
    driver.verifyFinalState();
  }

  @Test
  void backupAdoptsTheOutputOfAWorkerThatIsLostAfterItsHandoff() {
    startProtectedCluster(4);
    cluster.getStore().getOutage().activateFor(PERMANENT);
    var _ = getWorker(0).getController().requestDrain();
    driver.waitUntil(
        () -> "the switch",
        () -> cluster.getMetadata().getHandoff().getPhase() == Handoff.Phase.PHASE_SWITCHED);
    runForSeconds(3);

    getWorker(0).getProcess().loseMachine();
    driver.waitUntilServing(3);

    assertThat(getCaseCount(ReplicationCase.OUTPUT_ADOPTION)).isOne();
    cluster.getStore().getOutage().deactivate();
    driver.verifyFinalState();
  }

  @Test
  void newLeaderPromotesTheBackupsThatTheLogLists() {
    startProtectedCluster(4);
    cluster.getStore().getOutage().activateFor(PERMANENT);
    long replicatedId = getReplicatedCheckpointId();

    cluster.getLeader().getProcess().loseMachine();
    getWorker(0).getProcess().loseMachine();
    driver.waitUntilServing(2);

    assertRestored(CheckpointKind.REPLICATED, replicatedId);
    cluster.getStore().getOutage().deactivate();
    driver.verifyFinalState();
  }

  /** M8. */
  @Test
  void newLeaderReplicatesSeedsAndMovesKeyGroupsWithoutTheStore() {
    startProtectedCluster(4);
    cluster.startWorker(4);
    runForSeconds(1);
    cluster.getStore().getOutage().activateFor(PERMANENT);
    cluster.getLeader().getProcess().loseMachine();
    assertThat(getAssignmentCount()).isOne();
    long lastUploadId = cluster.getMetadata().getLastUploadCheckpointId();
    long declineCount = cluster.getEventCount("checkpoint_declined");

    driver.waitUntilServing(2);
    driver.waitUntil(() -> "the end of the handoff", () -> !cluster.getMetadata().hasHandoff());
    for (int index = 0; index < 2; index++) {
      waitUntilProtected();
      long replicatedId = getReplicatedCheckpointId();
      getWorker(index).getProcess().loseMachine();
      driver.waitUntilServing(3 + index);
      assertRestored(CheckpointKind.REPLICATED, replicatedId);
    }

    assertThat(cluster.getMetadata().getLastUploadCheckpointId()).isEqualTo(lastUploadId);
    assertThat(cluster.getEventCount("checkpoint_declined"))
        .as("attempted uploads")
        .isEqualTo(declineCount);
    cluster.getStore().getOutage().deactivate();
    driver.verifyFinalState();
  }

  @Test
  void idleJobTakesOnlyDurableCheckpointsAndRecoversFromItsBackups() {
    startProtectedCluster(4);
    driver.verifyFinalState();
    runForSeconds(20);
    long replicationCount = cluster.getEventCount("checkpoint_replicated");

    for (int second = 0; second < 30; second++) {
      runForSeconds(1);
      assertThat(driver.getStatus().unprotectedKeyGroupCount()).isZero();
      assertThat(driver.getStatus().replicatedCheckpointAgeMs()).isLessThan(2000);
    }

    assertThat(cluster.getEventCount("checkpoint_replicated") - replicationCount).isBetween(3L, 4L);
    long replicatedId = getReplicatedCheckpointId();
    cluster.getStore().getOutage().activateFor(Duration.ofSeconds(5));
    getWorker(0).getProcess().loseMachine();
    assertThat(driver.waitUntilServing(2)).isLessThan(Duration.ofSeconds(1));
    assertRestored(CheckpointKind.REPLICATED, replicatedId);
    runForSeconds(3);
    assertThat(driver.getStatus().unprotectedKeyGroupCount()).isZero();
    driver.verifyFinalState();
  }

  private void startProtectedCluster(int workerCount) {
    startProtectedCluster(workerCount, Map.of());
  }

  private void startProtectedCluster(int workerCount, Map<String, String> settings) {
    startCluster(workerCount, 1, settings);
    waitUntilProtected();
  }

  /** Returns between two barriers, when all output since the durable checkpoint has a backup. */
  private void waitUntilProtected() {
    runForSeconds(1);
    driver.waitUntil(() -> "a backup of everything", cluster.getReplicationChecker()::isProtected);
    long replicatedId = getReplicatedCheckpointId();
    driver.waitUntil(
        () -> "a replicated checkpoint", () -> getReplicatedCheckpointId() > replicatedId);
  }

  private void waitUntilRestored(long attempt) {
    long restoreCount = cluster.getEventCount("attempt_restored");
    driver.waitUntil(
        () -> "a worker to restore attempt " + attempt,
        () -> getAttempt() == attempt && cluster.getEventCount("attempt_restored") > restoreCount);
  }

  private CompletableFuture<PinnedCheckpoint> takeCheckpointWithDelayedCompletion() {
    cluster.getConsensus().delayCommands(BodyCase.COMPLETE_CHECKPOINT, Duration.ofSeconds(4));
    CompletableFuture<PinnedCheckpoint> checkpoint =
        cluster.getLeader().getOperations().takeCheckpoint();
    runForSeconds(1);
    return checkpoint;
  }

  /** Tells {@code holder}, as an owner would, that the next attempt restores checkpoint 0. */
  private void destroyCopies(SimulatedWorker holder) {
    cluster.getReplicationChecker().recordDestroyedCopy();
    Connection connection =
        new SimulatedProcess(events, cluster.getNetwork(), "owner")
            .createTransport("owner")
            .connect(
                holder.getTransferEndpoint(),
                new ConnectionHandler() {
                  @Override
                  public void onFrame(ByteBuf frame) {}

                  @Override
                  public void onClosed(String cause) {}
                });
    connection.sendMessage(
        BackupRequest.newBuilder().setHolderIncarnation(holder.getIncarnation()).build());
    connection.sendMessage(
        OwnerMessage.newBuilder()
            .addItems(
                OwnerItem.newBuilder()
                    .setSessionStart(SessionStart.newBuilder().setAttempt(getAttempt() + 1)))
            .build());
  }

  private void assertRestored(CheckpointKind kind, long checkpointId) {
    ClusterStatus status = driver.getStatus();
    assertThat(status.restoredCheckpointKind()).isEqualTo(kind);
    assertThat(status.restoredCheckpointId()).isEqualTo(checkpointId);
  }

  private SimulatedWorker getFirstBackup(SimulatedWorker owner) {
    return cluster.getBackups(owner).getFirst();
  }

  private long getReplicatedCheckpointId() {
    return cluster.getMetadata().getReplicatedCheckpoint().getCheckpointId();
  }

  private long getCaseCount(ReplicationCase replicationCase) {
    return cluster.getReplicationChecker().getCaseCount(replicationCase);
  }
}
