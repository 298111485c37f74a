package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.checkpoint.ObjectNames;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.operation.CoordinatorOperations;
import io.keyflow.coordinator.status.ClusterStatus;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.coordinator.store.TakeoverCheck;
import io.keyflow.protocol.control.HeldEventsRequest;
import io.keyflow.protocol.metadata.MetadataCommand;
import io.keyflow.protocol.ownership.ClusterLocation;
import io.keyflow.tests.simulation.cluster.SimulatedCoordinator;
import io.keyflow.tests.simulation.cluster.SimulatedMemberOperator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The store is taken over, fills up or fails during a command. */
class StoreFaultScenarioTest extends SimulationScenario {
  private static final String SUCCESSOR_RECORD = "owners/successor";

  @Test
  void replacedClusterStopsItsJobUntilItOwnsTheStoreAgain() throws IOException {
    startCluster(3);
    cluster.getStore().getObjectNames().removeIf(name -> name.startsWith("owners/"));
    cluster.getStore().writeObject(SUCCESSOR_RECORD, new byte[0]);

    waitForReason(WaitReason.Code.STORE_NOT_OWNED);
    runForSeconds(2);

    assertThat(cluster.getMembers()).isEmpty();
    assertThat(driver.getStatus().state()).isEqualTo(ClusterStatus.State.WAITING);
    cluster.getStore().getObjectNames().remove(SUCCESSOR_RECORD);
    driver.verifyFinalState();
  }

  @Test
  void workerOfReplacedClusterReportsStoppedJobAndFailsReadinessProbe() throws IOException {
    startCluster(3);
    var backend = getWorker(0).getController().getQueryBackend();
    cluster.getStore().getObjectNames().removeIf(name -> name.startsWith("owners/"));
    cluster.getStore().writeObject(SUCCESSOR_RECORD, new byte[0]);

    waitForReason(WaitReason.Code.STORE_NOT_OWNED);
    runForSeconds(2);

    assertThat(backend.isJobSuspended()).as("isJobSuspended, which ends subscriptions").isTrue();
    assertThat(backend.passesReadinessProbe()).isFalse();
    cluster.getStore().getObjectNames().remove(SUCCESSOR_RECORD);
    driver.verifyFinalState();
    assertThat(backend.isJobSuspended()).isFalse();
  }

  @Test
  void clusterWithoutALeaderIsNotTakenOver() {
    startClusterWithoutLeader();
    var check =
        new TakeoverCheck(
            cluster.getStore(),
            ClusterLocation.getDefaultInstance(),
            Duration.ZERO,
            events::runFor);

    assertThatThrownBy(() -> check.checkStopped("successor", cluster.getMetadata().getClusterId()))
        .hasMessageContaining("still running");

    assertThat(cluster.isServing()).isTrue();
  }

  @Test
  void replacedClusterWithoutALeaderAnswersNoQueryUntilItOwnsTheStoreAgain() throws IOException {
    startClusterWithoutLeader();
    cluster.getStore().getObjectNames().removeIf(name -> name.startsWith("owners/"));
    cluster.getStore().writeObject(SUCCESSOR_RECORD, new byte[0]);

    runForSeconds(4);

    assertThat(cluster.isServing()).isFalse();
    assertThat(cluster.probeAllKeys()).isFalse();
    cluster.getStore().getObjectNames().remove(SUCCESSOR_RECORD);
    runForSeconds(4);
    assertThat(cluster.isServing()).isTrue();
  }

  @Test
  void removedCoordinatorAnswersNoChallenge() throws IOException {
    startCluster(3);
    SimulatedCoordinator removed = cluster.getFollowers().getFirst();
    removed.startOwnerMonitor();
    new SimulatedMemberOperator(cluster).removeCoordinator(removed.getProcess().getHost());
    runForSeconds(5);
    List.copyOf(cluster.getCoordinators()).stream()
        .filter(coordinator -> !coordinator.equals(removed))
        .forEach(coordinator -> coordinator.getProcess().killProcess());
    String challenge = ObjectNames.PROBE_PREFIX + "takeover-1";
    cluster.getStore().writeObject(challenge, new byte[0]);

    runForSeconds(10);

    assertThat(cluster.getStore().getObjectNames()).contains(challenge);
  }

  /** C11. */
  @Test
  void leaderThatAdoptsAnEntryWritesItsManifestUnderAnotherName() throws IOException {
    startCluster(3);
    var leader = cluster.getLeader().getProcess();
    List<String> names = new ArrayList<>();
    cluster
        .getStore()
        .setWriteListener(
            name -> {
              if (name.endsWith(".manifest")) {
                names.add(name);
              }
            });
    cluster
        .getConsensus()
        .delayCommands(MetadataCommand.BodyCase.COMPLETE_CHECKPOINT, Duration.ofSeconds(1));
    driver.waitUntil(
        () -> "a manifest of a replicated checkpoint",
        () ->
            !names.isEmpty()
                && cluster.getMetadata().getReplicatedCheckpoint().getCheckpointId()
                    >= cluster.getMetadata().getPendingCheckpointId());
    long pendingId = cluster.getMetadata().getPendingCheckpointId();

    leader.killProcess();
    driver.waitUntil(() -> "a durable checkpoint", () -> getLatestCheckpointId() >= pendingId);

    assertThat(getLatestCheckpointId()).as("the adopted checkpoint").isEqualTo(pendingId);
    assertThat(names).hasSize(2).doesNotHaveDuplicates();
    assertThat(new ManifestStore(cluster.getStore()).findManifestName(null))
        .isEqualTo(MetadataQueries.getDurableCheckpoint(cluster.getMetadata()).getManifestName());
  }

  @Test
  void completesNoCheckpointAfterATakeoverThatNoRenewalHasSeen() throws IOException {
    startCluster(3);
    for (int round = 0; round < 5; round++) {
      driver.callLeader(leader -> leader.claimStore(false));
      driver.callLeader(CoordinatorOperations::takeCheckpoint).close();
      long durableId = getLatestCheckpointId();
      cluster.getStore().writeObject(SUCCESSOR_RECORD, new byte[0]);

      var _ = cluster.getLeader().getOperations().takeCheckpoint();
      runForSeconds(5);

      assertThat(getLatestCheckpointId()).isEqualTo(durableId);
      cluster.getStore().getObjectNames().remove(SUCCESSOR_RECORD);
    }
    driver.verifyFinalState();
    assertNoRollback();
  }

  @Test
  void cancelledStopDoesNotStopTheJobWhenTheStoreReturns() {
    startCluster(3);
    cluster.getStore().getOutage().activateFor(Duration.ofSeconds(30));
    cluster.getLeader().getProcess().killProcess();
    runForSeconds(10);
    var stop = cluster.getLeader().getOperations().suspendJob();
    runForSeconds(10);

    assertThat(stop.cancel(false)).isTrue();
    driver.waitForCheckpoint();
    runForSeconds(5);

    assertThat(driver.getStatus().state()).isEqualTo(ClusterStatus.State.RUNNING);
  }

  @Test
  void storeWithoutRoomForOneWorkersObjectEvictsNobody() {
    startCluster(3);

    getWorker(0).getStore().getFullDisk().activateFor(Duration.ofSeconds(60));
    runForSeconds(60);

    driver.verifyFinalState();
    assertThat(getAssignmentCount()).isOne();
  }

  @Test
  void deletesTheObjectsOfAbortedCheckpointsBeforeAnotherCompletes() {
    startCluster(3);
    cluster.getLeader().getStore().getFullDisk().activateFor(Duration.ofSeconds(60));
    long durableId = getLatestCheckpointId();

    runForSeconds(55);

    assertThat(getLatestCheckpointId()).isEqualTo(durableId);
    assertThat(cluster.getEventCount("checkpoint_aborted")).isGreaterThan(2);
    assertThat(
            cluster.getStore().getObjectNames().stream()
                .flatMapToLong(
                    name ->
                        ObjectNames.parseCheckpointId(cluster.getMetadata().getClusterId(), name)
                            .stream())
                .filter(id -> id > durableId)
                .distinct())
        .hasSizeLessThan(2);
    driver.verifyFinalState();
  }

  @Test
  void refusesARequestAboutHeldEventsWhileTheJobIsStopped() {
    startCluster(1);
    driver.callLeader(CoordinatorOperations::suspendJob).close();

    assertThatThrownBy(
            () ->
                driver.callLeader(
                    leader ->
                        leader.submitHeldEventsRequest(HeldEventsRequest.getDefaultInstance())))
        .hasMessageContaining("the job is stopped");
  }

  private void startClusterWithoutLeader() {
    startCluster(3);
    cluster.getCoordinators().forEach(SimulatedCoordinator::startOwnerMonitor);
    cluster
        .getNetwork()
        .blockPaths(
            (source, destination) ->
                source.startsWith("coordinator") && destination.startsWith("coordinator"),
            PERMANENT);
    runForSeconds(10);
    assertThat(cluster.isServing()).isTrue();
  }
}
