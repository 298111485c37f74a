package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.status.WorkerStatus;
import io.keyflow.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Drains that cannot end at once. */
@Tag("long")
class DrainScenarioTest extends SimulationScenario {
  @Test
  void refusesTheSecondOfTwoConcurrentDrainsOfTheLastWorkers() {
    startCluster(2);

    var first = cluster.getLeader().getOperations().drainWorker(getWorker(0).getName());
    var second = cluster.getLeader().getOperations().drainWorker(getWorker(1).getName());
    runForSeconds(20);

    assertThat(first).isCompleted();
    assertThat(second).isCompletedExceptionally();
  }

  @Test
  void drainsAWorkerOfTheMachineThatAPauseHasEvicted() {
    startCluster(6, 2, Map.of());
    getWorker(3).getProcess().pauseFor(Duration.ofSeconds(5));
    driver.waitUntilServing(2);

    driver.callLeader(operations -> operations.drainMachine("machine-1"));
    runForSeconds(90);

    assertThat(cluster.getMembers()).hasSize(4).doesNotContain(getWorker(2), getWorker(3));
  }

  @Test
  void omitsTheLagOfADrainedWorkerThatWaitsForTheStore() {
    drainDuringAStoreOutage();

    assertThat(driver.getStatus().lagMs()).isLessThan(1000);
  }

  @Test
  @ExpectedFailure(bug = "113", message = "owners after the second drain")
  void drainsASecondWorkerWhileTheFirstWaitsForTheStore() {
    drainDuringAStoreOutage();

    var _ = getWorker(1).getController().requestDrain();
    runForSeconds(30);

    assertThat(cluster.getMembers()).as("owners after the second drain").hasSize(2);
  }

  @Test
  void readsANewSplitWhileNoWorkerCanTakeOverFromADrainingOne() {
    startCluster(2);
    var _ = cluster.getLeader().getOperations().drainWorker(getWorker(0).getName());
    getWorker(1).getProcess().killProcess();
    driver.waitUntilServing(2);

    cluster.getSource().addSplit();
    runForSeconds(40);

    assertThat(driver.getStatus().workers())
        .singleElement()
        .extracting(WorkerStatus::state, WorkerStatus::splitCount)
        .containsExactly(WorkerStatus.State.DRAINING, 5);
  }

  @Test
  void drainsAWorkerWhileCheckpointsRunBackToBack() {
    startCluster(3, 1, Map.of("shuffle.output-buffer-size", "1KiB"));
    cluster.getProducer().raiseRate();
    runForSeconds(2);

    var drained = getWorker(0).getController().requestDrain();

    assertThat(driver.waitUntil(() -> "the drain", drained::isDone))
        .isLessThan(Duration.ofSeconds(10));
    assertNoRollback();
  }

  private void drainDuringAStoreOutage() {
    startCluster(4);
    cluster.getStore().getOutage().activateFor(PERMANENT);
    runForSeconds(2);
    var _ = getWorker(0).getController().requestDrain();
    runForSeconds(20);
    assertThat(cluster.getMembers()).hasSize(3);
  }
}
