package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.checkpoint.ObjectNames;
import io.keyflow.coordinator.operation.CoordinatorOperations;
import io.keyflow.coordinator.operation.PinnedCheckpoint;
import io.keyflow.coordinator.status.ClusterStatus;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import io.keyflow.tests.simulation.cluster.ClusterSpec;
import io.keyflow.tests.simulation.fault.FaultInjector;
import io.keyflow.tests.simulation.fault.FaultKind;
import io.keyflow.tests.simulation.workload.JobShape;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OperationScenarioTest extends SimulationScenario {
  @Test
  void drainsWorkerWithoutWaitingForItsLease() {
    startCluster(3);
    runForSeconds(8);
    var _ = cluster.getClient().takeMaxLatency();

    driver.callLeader(leader -> leader.drainWorker("worker-1"));
    runForSeconds(1);
    assertThat(cluster.getClient().takeMaxLatency()).isLessThan(Duration.ofMillis(300));
    cluster.getLeader().getProcess().killProcess();
    runForSeconds(20);

    assertThat(getAssignmentCount()).isEqualTo(2);
    assertThat(cluster.getMembers()).containsExactly(getWorker(0), getWorker(2));
    assertNoRollback();
  }

  @Test
  void statusNeverCountsARejectedRecordTwice() {
    startCluster(3);
    var producer = cluster.getProducer();
    long initialCount = producer.countMalformedRecords(producer.getEndOffsets());
    long endNanos = events.getNowNanos() + Duration.ofSeconds(10).toNanos();

    while (events.getNowNanos() < endNanos) {
      events.runFor(Duration.ofMillis(20));
      assertThat(driver.getStatus().rejectedRecordCount())
          .isLessThanOrEqualTo(producer.countMalformedRecords(producer.getEndOffsets()));
    }

    assertThat(driver.getStatus().rejectedRecordCount()).isGreaterThan(initialCount);
  }

  @Test
  void refusesToDrainUnknownOrLastWorker() {
    startCluster(1);

    assertThatThrownBy(() -> driver.callLeader(leader -> leader.drainWorker("worker-9")))
        .hasMessageContaining("0 workers have the name");
    assertThatThrownBy(() -> driver.callLeader(leader -> leader.drainWorker("worker-0")))
        .hasMessageContaining("Add a worker first");
    CompletableFuture<Boolean> termination = getWorker(0).getController().requestDrain();
    runForSeconds(1);

    assertThat(termination).isCompletedWithValue(false);
  }

  @Test
  void addsWorkersThatArriveInSuccessionInOneMove() {
    startCluster(2);

    for (int index = 2; index < 6; index++) {
      cluster.startWorker(index);
      runForSeconds(2);
    }
    runForSeconds(10);

    assertThat(getAssignmentCount()).isEqualTo(2);
    assertThat(cluster.getMembers()).hasSize(6);
    assertNoRollback();
  }

  @Test
  void doesNotReturnKeyGroupsToWorkerThatKeepsPausing() {
    startCluster(3);

    for (int pauseIndex = 0; pauseIndex < 10; pauseIndex++) {
      getWorker(0).getProcess().pauseFor(Duration.ofSeconds(2));
      runForSeconds(4);
    }
    assertThat(getAssignmentCount()).isEqualTo(2);
    driver.waitUntilServing(3);

    assertThat(cluster.getMembers()).hasSize(3);
    assertThat(getAttempt()).as("the return is no rollback").isEqualTo(2);
  }

  @Test
  void readsNewSplitFromItsStart() {
    startCluster(2);

    cluster.getSource().addSplit();
    runForSeconds(10);

    assertThat(cluster.getAssignmentCause()).isEqualTo("new splits: 1");
    driver.verifyFinalState();
    assertNoRollback();
  }

  @Test
  void rejectsWorkerWithAnotherJobUntilCoordinatorsAreUpgraded() {
    startCluster(2);
    cluster.setJobFingerprint("version-2");

    cluster.startWorker(2);
    runForSeconds(1);
    assertThatThrownBy(() -> getWorker(2).getController().getTermination().getNow(null))
        .hasMessageContaining("version-2, expected version-1");
    new FaultInjector(cluster).injectFault(FaultKind.RESTART_ALL_NODES, Duration.ofSeconds(1));
    driver.verifyFinalState();

    assertThat(driver.getStatus().jobFingerprint()).isEqualTo("version-2");
  }

  @Test
  void doesNotStartEmptyJobOnStoreWithUnknownCheckpoints() throws IOException {
    createCluster(new ClusterSpec(2, 1, 1, JobShape.ALL_FEATURES, Map.of()));
    String unknownName = ObjectNames.getManifestName("lost-cluster", 41, 3);
    cluster.getStore().writeObject(unknownName, new byte[1]);

    runForSeconds(10);
    assertThat(waitForReason(WaitReason.Code.STORE_NOT_EMPTY).message())
        .contains(unknownName, "keyflow restore");
    assertThat(getAssignmentCount()).isZero();
    Manifest empty = Manifest.newBuilder().setJob(cluster.getMetadata().getJob()).build();
    driver.callLeader(leader -> leader.claimStore(true));
    CompletedCheckpoint imported =
        driver.callLeader(leader -> leader.importCheckpoint(0, (_, _, _) -> empty));
    driver.verifyFinalState();

    assertThat(imported.getCheckpointId()).isGreaterThan(41);
    assertThat(getAttempt())
        .as("above attempt 3, and later ones without a checkpoint")
        .isGreaterThan(1000);
    assertThat(cluster.getStore().getObjectNames()).contains(unknownName);
  }

  @Test
  void keepsPinnedCheckpointAndDeletesItAfterRelease() throws IOException {
    startCluster(2, 1, Map.of("checkpoint.interval", "1s"));

    PinnedCheckpoint pin = driver.callLeader(CoordinatorOperations::takeCheckpoint);
    runForSeconds(10);
    assertThat(cluster.getStore().getObjectNames()).contains(pin.checkpoint().getManifestName());
    pin.close();
    driver.callLeader(CoordinatorOperations::suspendJob).close();
    runForSeconds(5);

    assertThat(driver.getStatus().state()).isEqualTo(ClusterStatus.State.SUSPENDED);
    Set<String> neededNames = new HashSet<>();
    for (CompletedCheckpoint retained : cluster.getMetadata().getCheckpointsList()) {
      neededNames.add(retained.getManifestName());
      new ManifestStore(cluster.getStore().createFaultFreeView())
          .readManifest(retained.getManifestName())
          .getObjectsList()
          .forEach(object -> neededNames.add(object.getName()));
    }
    assertThat(cluster.getMetadata().getCheckpointsList()).hasSize(3);
    assertThat(cluster.getStore().getObjectNames())
        .filteredOn(name -> name.startsWith(ObjectNames.ROOT_PREFIX))
        .containsExactlyInAnyOrderElementsOf(neededNames)
        .doesNotContain(pin.checkpoint().getManifestName());
  }
}
