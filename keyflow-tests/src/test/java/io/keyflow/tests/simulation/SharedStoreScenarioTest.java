package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.checkpoint.ObjectNames;
import io.keyflow.coordinator.status.WaitReason;
import java.io.IOException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** N2: one node writes to another store than the rest, without any error. */
class SharedStoreScenarioTest extends SimulationScenario {
  @Test
  void workerOwnsNothingUntilItWritesToTheCoordinatorsStore() throws IOException {
    startCluster(2);
    cluster.startWorker(2);
    getWorker(2).getStore().setMounted(false);
    runForSeconds(30);

    assertThat(getAssignmentCount()).isEqualTo(1);
    assertThat(waitForReason(WaitReason.Code.UNHEALTHY_WORKER).message())
        .contains("worker-2 owns nothing", "checkpoint.uri");
    assertCheckpointsAreComplete();

    getWorker(2).getStore().setMounted(true);
    driver.waitUntilServing(2);
    assertThat(cluster.getMembers()).contains(getWorker(2));
    driver.verifyFinalState();
    assertThat(cluster.getStore().getObjectNames())
        .noneMatch(name -> name.startsWith(ObjectNames.PROBE_PREFIX));
  }

  @Test
  void keepsTheProbeOfAJoiningWorkerThatIsSuspected() {
    startCluster(3);
    BooleanSupplier hasProbe =
        () ->
            cluster.getStore().getObjectNames().stream()
                .anyMatch(name -> name.startsWith(ObjectNames.PROBE_PREFIX));
    cluster.getLeader().getProcess().setHoldsBlockingCalls(true);
    cluster.startWorker(3);
    driver.waitUntil(() -> "the probe", hasProbe);

    getWorker(3).getProcess().pauseFor(Duration.ofSeconds(3));
    runForSeconds(1);
    cluster.getLeader().getProcess().setHoldsBlockingCalls(false);
    runForSeconds(1);

    assertThat(hasProbe.getAsBoolean()).as("the probe exists").isTrue();
    driver.waitUntilServing(2);
    driver.verifyFinalState();
    assertThat(hasProbe.getAsBoolean()).as("the probe exists after the join").isFalse();
  }

  @Test
  void removesAMemberWhoseShareIsUnmounted() throws IOException {
    startCluster(3);

    getWorker(0).getStore().setMounted(false);
    runAndCheckCheckpoints();

    assertThat(cluster.getMembers()).doesNotContain(getWorker(0));
    driver.verifyFinalState();
  }

  @Test
  void leaderWhoseShareIsUnmountedCompletesNoCheckpointThere() throws IOException {
    startCluster(3);
    var store = cluster.getLeader().getStore();

    store.setMounted(false);
    runAndCheckCheckpoints();

    store.setMounted(true);
    driver.verifyFinalState();
  }

  private void runAndCheckCheckpoints() throws IOException {
    for (int second = 0; second < 40; second++) {
      runForSeconds(1);
      assertCheckpointsAreComplete();
    }
  }

  private void assertCheckpointsAreComplete() throws IOException {
    var manifests = new ManifestStore(cluster.getStore().createFaultFreeView());
    for (var checkpoint : cluster.getMetadata().getCheckpointsList()) {
      assertThat(manifests.readManifest(checkpoint.getManifestName()).getObjectsList())
          .map(object -> object.getName())
          .isSubsetOf(cluster.getStore().getObjectNames());
    }
  }
}
