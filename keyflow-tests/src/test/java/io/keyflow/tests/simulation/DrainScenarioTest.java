package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.status.WorkerStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void endsADrainBeforeItsTimeoutIfAllCoordinatorsHaveExited() {
    startCluster(2);

    cluster.getCoordinators().forEach(coordinator -> coordinator.getProcess().killProcess());
    var drain = getWorker(0).getController().requestDrain(Duration.ofSeconds(25));
    runForSeconds(4);

    assertThat(drain).isCompletedWithValue(false);
  }

  @Test
  void completesADrainThatStartsWithTheExitOfTheLeader() {
    startCluster(2);

    cluster.getLeader().getProcess().killProcess();
    var drain = getWorker(0).getController().requestDrain(Duration.ofSeconds(25));
    runForSeconds(20);

    assertThat(drain).isCompletedWithValue(true);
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
  void drainsASecondWorkerWhileTheFirstWaitsForTheStore() {
    drainDuringAStoreOutage();

    var _ = getWorker(1).getController().requestDrain();
    runForSeconds(30);

    assertThat(cluster.getMembers()).as("owners after the second drain").hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "leader", "drained worker", "owner"})
  void keepsTheOutputOfSeveralDrainsInAStoreOutage(String lostNode) {
    startCluster(6);
    cluster.getStore().getOutage().activateFor(Duration.ofSeconds(90));
    runForSeconds(2);
    List<CompletableFuture<Boolean>> drains = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      drains.add(getWorker(index).getController().requestDrain());
      runForSeconds(20);
      assertThat(cluster.getMembers()).hasSize(5 - index);
    }
    assertThat(drains).noneMatch(CompletableFuture::isDone);
    assertNoRollback();

    switch (lostNode) {
      case "leader" -> cluster.getLeader().getProcess().killProcess();
      case "drained worker" -> getWorker(0).getProcess().killProcess();
      case "owner" -> getWorker(5).getProcess().killProcess();
      default -> {}
    }
    runForSeconds(15);
    assertThat(cluster.isServing()).as("serving without the store").isTrue();
    runForSeconds(60);

    assertThat(drains.subList(1, 3)).allMatch(drain -> drain.getNow(false));
    driver.verifyFinalState();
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
