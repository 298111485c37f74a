package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.testsupport.ExpectedFailure;
import io.keyflow.testsupport.runtime.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** K2, K12: a survivor rolls back through the undo records that it has spilled to its disk. */
class UndoSpillScenarioTest extends SimulationScenario {
  private final List<String> readNames = new ArrayList<>();
  private SimulatedDisk disk;

  /** Without the log and backups, the undo logs cover up to ten seconds. No key is cold. */
  @BeforeEach
  void startClusterWithLittleMemory() {
    startCluster(
        3,
        1,
        configureLog(
            false,
            Map.of(
                "checkpoint.backups",
                "false",
                "worker.state-capacity",
                "200KiB",
                "worker.state-memory",
                "1GiB")));
    cluster.getProducer().raiseRate();
    disk = cluster.getDisk(0);
    disk.setReadListener(readNames::add);
    waitForSnapshot();
  }

  @Test
  void rollsBackWithoutReadingItsOwnKeyGroupsAndThenDeletesTheFiles() {
    waitUntilSpilled();

    recoverFromALoss();

    assertThat(readNames).isNotEmpty().allMatch(name -> name.startsWith("undo/"));
    driver.verifyFinalState();
    waitForSnapshot();
    waitForSnapshot();
    assertThat(countSpilledFiles()).isZero();
  }

  @Test
  void restoresTheCheckpointIfTheFilesAreCorrupt() {
    waitUntilSpilled();
    disk.corruptFiles(1);

    recoverFromALoss();

    assertThat(readNames).anyMatch(name -> name.startsWith("checkpoints/"));
    driver.verifyFinalState();
  }

  @Test
  void restoresTheCheckpointIfTheFilesAreLost() {
    waitUntilSpilled();
    disk.loseFiles(1);

    recoverFromALoss();

    assertThat(readNames).anyMatch(name -> name.startsWith("undo/"));
    driver.verifyFinalState();
  }

  @Test
  void rollsBackFromMemoryWhatAFullDiskHasRefused() {
    disk.getNoSpace().activateFor(Duration.ofSeconds(10));
    runForSeconds(5);

    recoverFromALoss();

    assertThat(readNames).isEmpty();
    driver.verifyFinalState();
  }

  @Test
  @ExpectedFailure(bug = "260", message = "code=MEMORY_FULL", intermittent = true)
  void recoversAlthoughTheDiskStallsInTheRollback() {
    recoverWithAStalledDisk();

    driver.verifyFinalState();
  }

  @Test
  void hasExactStateAfterAStalledRollbackOnceALargerWorkerHasItsKeys() {
    recoverWithAStalledDisk();

    cluster.getWorkerSettings(3).put("worker.state-capacity", "10MiB");
    cluster.startWorker(3);
    driver.waitUntil(() -> "the join", () -> cluster.getWorkers().getLast().isServing());
    var _ = getWorker(0).getController().requestDrain(PERMANENT);
    var _ = getWorker(1).getController().requestDrain(PERMANENT);

    driver.verifyFinalState();
  }

  private void recoverWithAStalledDisk() {
    waitUntilSpilled();
    List<Long> servingNanos = new ArrayList<>();
    cluster.addCoordinatorEventListener(
        (type, _) -> {
          if (type.equals("attempt_serving")) {
            servingNanos.add(events.getNowNanos());
          }
        });
    long stallNanos = events.getNowNanos();
    disk.stallFor(Duration.ofSeconds(50));

    getWorker(2).getProcess().loseMachine();
    runForSeconds(55);

    assertThat(Duration.ofNanos(servingNanos.getFirst() - stallNanos))
        .isLessThan(Duration.ofSeconds(30));
  }

  private void waitUntilSpilled() {
    runForSeconds(4);
    driver.waitUntil(() -> "spilled undo records", () -> countSpilledFiles() >= 2);
  }

  private long countSpilledFiles() {
    return disk.getFileNames().stream().filter(name -> name.startsWith("undo/")).count();
  }

  private void recoverFromALoss() {
    getWorker(2).getProcess().loseMachine();
    driver.waitUntilServing(2);
  }
}
