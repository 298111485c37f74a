package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.tests.simulation.cluster.ClusterDriver;
import io.keyflow.tests.simulation.cluster.ClusterSpec;
import io.keyflow.tests.simulation.cluster.SimulatedCluster;
import io.keyflow.tests.simulation.cluster.SimulatedWorker;
import io.keyflow.tests.simulation.workload.JobShape;
import io.keyflow.testsupport.runtime.EventQueue;
import io.keyflow.testsupport.runtime.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** K12: a restart of all nodes reads the workers' disks, as far as they match the checkpoint. */
class DiskRestartScenarioTest extends SimulationScenario {
  private static final int WORKER_COUNT = 3;

  /** The names of the workers that have read blocks from the store since the restart. */
  private final Set<String> storeReaders = new TreeSet<>();

  /** Lets the workers preload their snapshots. */
  private Duration coordinatorDelay = Duration.ofSeconds(2);

  /** With 20 workers, five send their parts of each entry to a writer. */
  @ParameterizedTest
  @CsvSource({"3, true", "3, false", "20, true"})
  void readsNoBlockFromTheStore(int workerCount, boolean hasLog) {
    startCluster(workerCount, 1, configureLog(hasLog, Map.of()));
    coordinatorDelay = Duration.ZERO;
    runUntilSwept();

    restartAllNodes(workerCount);

    assertThat(storeReaders).isEmpty();
    assertThat(cluster.getDisk(0).getReadByteCount()).isGreaterThan(1000);
    driver.verifyFinalState();
  }

  /** After 7 s, another snapshot has completed, of which the disks have no manifest yet. */
  @ParameterizedTest
  @ValueSource(ints = {0, 7})
  void loadsTheSnapshotOnTheDiskBeforeThereIsALeader(int delaySeconds) {
    startAndSweep();
    runForSeconds(delaySeconds);
    SimulatedDisk disk = cluster.getDisk(0);
    long electionNanos = events.getNowNanos() + coordinatorDelay.toNanos();
    List<String> earlyReads = new ArrayList<>();
    List<String> lateReads = new ArrayList<>();
    disk.setReadListener(
        name -> (events.getNowNanos() < electionNanos ? earlyReads : lateReads).add(name));

    restartAllNodes(WORKER_COUNT);

    assertThat(earlyReads).anyMatch(name -> name.endsWith(".data"));
    assertThat(lateReads).isNotEmpty().doesNotContainAnyElementsOf(earlyReads);
    assertThat(storeReaders).isEmpty();
    driver.verifyFinalState();
  }

  @Test
  void discardsPreloadedKeyGroupsThatLaterBasesHaveReplaced() {
    startAndSweep();
    SimulatedDisk.Image oldImage = cluster.getDisk(1).takeImage();
    IntStream.range(0, 3).forEach(_ -> runUntilSwept());
    cluster.getDisk(1).restoreImage(oldImage);

    restartAllNodes(WORKER_COUNT);

    assertOnlyWorkerOneReadsTheStore();
  }

  @Test
  void givesKeyGroupsToTheWorkersThatNowHaveTheirDisks() {
    startAndSweep();
    List<SimulatedDisk.Image> images = takeImages();
    for (int index = 0; index < WORKER_COUNT; index++) {
      cluster.getDisk(index).restoreImage(images.get((index + 1) % WORKER_COUNT));
    }

    restartAllNodes(WORKER_COUNT);

    assertThat(storeReaders).isEmpty();
    driver.verifyFinalState();
  }

  @Test
  void ignoresTheAttemptThatStartedWhileTheNodesWereStopped() {
    startAndSweep();
    cluster.getStore().getOutage().activateFor(Duration.ofSeconds(2));
    getWorker(0).getProcess().killProcess();
    driver.waitUntilServing(2);

    restartAllNodes(WORKER_COUNT);

    assertThat(storeReaders).isEmpty();
    driver.verifyFinalState();
  }

  @Test
  void readsTheDisksAgainInASecondRestart() {
    startAndSweep();
    restartAllNodes(WORKER_COUNT);
    runUntilSwept();

    restartAllNodes(WORKER_COUNT);

    assertThat(storeReaders).isEmpty();
    driver.verifyFinalState();
  }

  @Test
  void readsOnlyTheShareOfALostDiskFromTheStore() {
    startAndSweep();
    cluster.getDisk(1).loseFiles(1);

    restartAllNodes(WORKER_COUNT);

    assertOnlyWorkerOneReadsTheStore();
  }

  @Test
  void readsFromTheStoreWhatAnOldDiskLacks() {
    startAndSweep();
    SimulatedDisk.Image oldImage = cluster.getDisk(1).takeImage();
    runUntilSwept();
    cluster.getDisk(1).restoreImage(oldImage);

    restartAllNodes(WORKER_COUNT);

    assertOnlyWorkerOneReadsTheStore();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.3, 1})
  void readsCorruptCopiesFromTheStore(double probability) {
    startAndSweep();
    cluster.getDisk(1).corruptFiles(probability);

    restartAllNodes(WORKER_COUNT);

    assertOnlyWorkerOneReadsTheStore();
  }

  @Test
  void readsTornCopiesFromTheStoreAfterAPowerLoss() {
    startAndSweep();
    getWorker(1).getProcess().loseMachine();

    restartAllNodes(WORKER_COUNT);

    assertOnlyWorkerOneReadsTheStore();
  }

  @Test
  void readsTheStoreIfTheDiskFailsAtRandom() {
    startAndSweep();
    cluster.getDisk(1).getIntermittentErrors().activateFor(PERMANENT);

    restartAllNodes(WORKER_COUNT);

    assertOnlyWorkerOneReadsTheStore();
  }

  @Test
  void usesAndKeepsNothingOfAnotherCluster() {
    var otherEvents = new EventQueue(7, _ -> {});
    SimulatedDisk.Image foreignImage;
    Set<String> foreignNames;
    try (var other =
        new SimulatedCluster(
            otherEvents, new ClusterSpec(1, 1, 4, JobShape.ALL_FEATURES, Map.of()))) {
      new ClusterDriver(other).waitUntilServing(1);
      otherEvents.runFor(Duration.ofSeconds(20));
      foreignImage = other.getDisk(0).takeImage();
      foreignNames = Set.copyOf(listCopies(other.getDisk(0)));
    }
    startAndSweep();
    cluster.getDisk(1).restoreImage(foreignImage);

    restartAllNodes(WORKER_COUNT);
    runUntilSwept();

    assertThat(listCopies(cluster.getDisk(1))).doesNotContainAnyElementsOf(foreignNames);
    assertOnlyWorkerOneReadsTheStore();
  }

  /** A copy's trailer and index are read before its blocks. */
  @ParameterizedTest
  @CsvSource({"checkpoint-contents, 1", ".data, 1", ".data, 3"})
  void continuesFromTheStoreIfTheDiskStalls(String fileSuffix, int readNumber) {
    startAndSweep();
    SimulatedDisk disk = cluster.getDisk(1);
    Map<String, Integer> readCounts = new HashMap<>();
    disk.setReadListener(
        name -> {
          if (name.endsWith(fileSuffix) && readCounts.merge(name, 1, Integer::sum) == readNumber) {
            disk.setReadListener(_ -> {});
            disk.stallFor(Duration.ofSeconds(20));
          }
        });

    Duration restartTime = restartAllNodes(WORKER_COUNT);

    assertThat(restartTime).isLessThan(Duration.ofSeconds(10));
    assertOnlyWorkerOneReadsTheStore();
  }

  @Test
  void restartsFromASlowDisk() {
    startAndSweep();
    cluster.getDisk(1).getSlowdown().activateFor(PERMANENT);

    assertThat(restartAllNodes(WORKER_COUNT)).isLessThan(Duration.ofSeconds(10));

    driver.verifyFinalState();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void savesOnScheduleWhileTheDiskIsFullOrStalled(boolean isStalled) {
    startAndSweep();
    long savedCount = cluster.getEventCount("checkpoint_completed");
    if (isStalled) {
      cluster.getDisk(1).stallFor(Duration.ofSeconds(26));
    } else {
      cluster.getDisk(1).getNoSpace().activateFor(Duration.ofSeconds(26));
    }

    runForSeconds(25);

    assertThat(cluster.getEventCount("checkpoint_completed") - savedCount).isGreaterThan(24);
    assertNoRollback();
    restartAllNodes(WORKER_COUNT);
    assertOnlyWorkerOneReadsTheStore();
  }

  @Test
  void keepsOnlyWhatTheLatestSnapshotAndLaterCheckpointsNeed() {
    startAndSweep();

    IntStream.range(0, 3).forEach(_ -> runUntilSwept());

    int logLength = MetadataQueries.getLogLength(cluster.getMetadata());
    assertThat(listCopies(cluster.getDisk(0)))
        .filteredOn(name -> name.endsWith(".log"))
        .hasSizeBetween(logLength, logLength + 1);
  }

  private static List<String> listCopies(SimulatedDisk disk) {
    return disk.getFileNames().stream().filter(name -> name.startsWith("checkpoints/")).toList();
  }

  private void startAndSweep() {
    startCluster(WORKER_COUNT);
    runUntilSwept();
  }

  private void runUntilSwept() {
    waitForSnapshot();
    runForSeconds(5);
  }

  private List<SimulatedDisk.Image> takeImages() {
    return IntStream.range(0, WORKER_COUNT)
        .mapToObj(index -> cluster.getDisk(index).takeImage())
        .toList();
  }

  /** Returns the time until the job serves, as an event sees it while a stall suspends the test. */
  private Duration restartAllNodes(int workerCount) {
    long attempt = getAttempt();
    cluster.getWorkers().forEach(worker -> worker.getProcess().killProcess());
    cluster.getCoordinators().forEach(coordinator -> coordinator.getProcess().killProcess());
    long startNanos = events.getNowNanos();
    List<Long> servingNanos = new ArrayList<>();
    cluster.addCoordinatorEventListener(
        (type, _) -> {
          if (type.equals("attempt_serving")) {
            servingNanos.add(events.getNowNanos());
          }
        });
    events.schedule(
        coordinatorDelay,
        () ->
            cluster
                .getCoordinators()
                .forEach(node -> cluster.startCoordinator(node.getProcess().getHost())));
    IntStream.range(0, workerCount).forEach(cluster::startWorker);
    storeReaders.clear();
    for (SimulatedWorker worker : cluster.getWorkers()) {
      worker
          .getStore()
          .setReadListener(
              name -> {
                if (name.endsWith(".data") || name.endsWith(".log")) {
                  storeReaders.add(worker.getName());
                }
              });
    }
    driver.waitUntil(() -> "the restart", () -> getAttempt() > attempt && cluster.isServing());
    driver.waitUntil(() -> "the event", () -> !servingNanos.isEmpty());
    return Duration.ofNanos(servingNanos.getFirst() - startNanos);
  }

  private void assertOnlyWorkerOneReadsTheStore() {
    assertThat(storeReaders).containsExactly(getWorker(1).getName());
    driver.verifyFinalState();
  }
}
