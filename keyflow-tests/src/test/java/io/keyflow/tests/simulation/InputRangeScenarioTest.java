package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.connector.StartingOffsets;
import io.keyflow.coordinator.deployment.DeploymentPhase;
import io.keyflow.coordinator.deployment.DeploymentStatus;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.source.InputBounds;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.manifest.StageWatermark;
import io.keyflow.tests.simulation.cluster.ClusterSpec;
import io.keyflow.tests.simulation.cluster.SimulatedDeployer;
import io.keyflow.tests.simulation.fault.FaultInjector;
import io.keyflow.tests.simulation.fault.FaultKind;
import io.keyflow.tests.simulation.workload.CountingJob;
import io.keyflow.tests.simulation.workload.JobRevision;
import io.keyflow.tests.simulation.workload.JobShape;
import io.keyflow.testsupport.ExpectedFailure;
import io.keyflow.testsupport.connector.SimulatedSource;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Starting offsets and bounded input (R5, K15), in a job whose output passes through a side output.
 * Records outside the range are malformed and unknown to the oracle, so reading one fails the run.
 */
@Tag("long")
class InputRangeScenarioTest extends SimulationScenario {
  private static final int SPLIT_COUNT = 4;
  private static final int EXCLUDED_RECORD_COUNT = 5;

  static Stream<Arguments> listFaults() {
    return Stream.of(
            FaultKind.KILL_WORKER,
            FaultKind.LOSE_OWNER_AND_BACKUP,
            FaultKind.LOSE_MACHINE_AND_LEADER,
            FaultKind.RESTART_ALL_NODES,
            FaultKind.DRAIN_WORKER,
            FaultKind.ADD_WORKER,
            FaultKind.FAIL_USER_CODE,
            FaultKind.FAIL_SOURCE_RECORDS,
            FaultKind.STORE_OUTAGE,
            FaultKind.RESTORE_SAVEPOINT)
        .flatMap(
            kind -> Stream.of(30, 90, 100).map(readPercent -> Arguments.of(kind, readPercent)));
  }

  @ParameterizedTest
  @MethodSource("listFaults")
  void boundedJobFinishesExactlyDespiteAFault(FaultKind kind, int readPercent) {
    startBoundedJob();
    driver.waitUntil(() -> readPercent + "% of the input", () -> getReadPercent() >= readPercent);

    new FaultInjector(cluster).injectFault(kind, Duration.ofSeconds(2));

    verifyFinishedJob();
  }

  @Test
  void boundedJobKeepsItsEndsInDeployments() {
    startBoundedJob();
    var deployer = new SimulatedDeployer(cluster);
    waitForDeployment(deployer.deployJob(JobRevision.Audit.LAST, false, JobRevision.Defect.NONE));
    waitUntilFinished();

    waitForDeployment(deployer.deployJobWithHistory());

    verifyFinishedJob();
  }

  @Test
  @ExpectedFailure(bug = "233", message = "recent records")
  void warmUpReadsNothingBeforeTheStartingOffsets() {
    createPausedCluster(StartingOffsets.latest());
    for (int round = 0; round < 100; round++) {
      appendExcludedRecords(cluster.getSource());
    }
    driver.waitUntilServing(1);

    waitForDeployment(
        new SimulatedDeployer(cluster)
            .deployJob(JobRevision.Audit.LAST, false, JobRevision.Defect.NONE));
  }

  @Test
  @ExpectedFailure(bug = "238", message = "the wait reasons of a finished job")
  void reportsNothingAboutASourceThatIsDeletedAfterItsEnd() {
    startBoundedJob();
    waitUntilFinished();

    cluster.getSource().setMissing(true);
    runForSeconds(60);

    assertThat(driver.getStatus().waitReasons()).as("the wait reasons of a finished job").isEmpty();
  }

  @Test
  void heldKeyDelaysTheEndOfLaterStagesAndOfTheJob() {
    startBoundedJob();
    cluster
        .getProducer()
        .poisonKey(cluster.getProducer().getKeys().getFirst(), Duration.ofSeconds(30));
    runForSeconds(20);

    assertThat(getReadPercent()).isEqualTo(100);
    assertThat(driver.getStatus().finished()).isFalse();
    assertThat(cluster.getMetadata().getInput().getWatermarksList())
        .filteredOn(StageWatermark::hasInputEndMillis)
        .extracting(StageWatermark::getStage)
        .containsExactly(CountingJob.KEY_STAGE);
    verifyFinishedJob();
  }

  @Test
  void pendingCallsDelayTheEndOfLaterStagesAndOfTheJob() {
    startBoundedJob(JobShape.ofInput(StartingOffsets.earliest(), true).withCalls());
    cluster.getProducer().getCallService().setMaxDelay(Duration.ofMillis(550));
    driver.waitUntil(() -> "all input", () -> getReadPercent() == 100);
    driver.waitForCheckpoint();

    assertThat(driver.getStatus().finished()).isFalse();
    assertThat(cluster.getMetadata().getInput().getWatermarksList())
        .filteredOn(StageWatermark::hasInputEndMillis)
        .extracting(StageWatermark::getStage)
        .containsExactlyInAnyOrder(CountingJob.KEY_STAGE, CountingJob.CALL_STAGE);
    new FaultInjector(cluster).injectFault(FaultKind.KILL_WORKER, Duration.ofSeconds(2));
    verifyFinishedJob();
  }

  @Test
  void finishedJobAnswersWithoutLagWhileItsSourceIsDown() {
    startBoundedJob();
    waitUntilFinished();

    cluster.getSource().getOutage().activateFor(PERMANENT);
    runForSeconds(10);

    assertThat(driver.getStatus().lagMs()).isLessThan(1000);
    verifyFinishedJob();
  }

  @Test
  void latestOffsetsStayFixedIfAllNodesRestartBeforeTheFirstBarrier() {
    createPausedCluster(StartingOffsets.latest());
    waitForCheckpointZero();
    cluster.getProducer().setProducing(true);
    cluster.getSource().addSplit();

    new FaultInjector(cluster).injectFault(FaultKind.RESTART_ALL_NODES, Duration.ofSeconds(2));
    runForSeconds(10);

    driver.verifyFinalState();
  }

  @Test
  void checkpointsKeepTheResolvedStart() {
    createPausedCluster(StartingOffsets.latest());
    waitForCheckpointZero();
    cluster.getProducer().setProducing(true);
    runForSeconds(3);
    new FaultInjector(cluster).injectFault(FaultKind.LOSE_OWNER_AND_BACKUP, Duration.ofSeconds(2));
    driver.verifyFinalState();

    assertThat(cluster.getMetadata().getInput().getSplitsList())
        .anyMatch(split -> split.getNextOffset() > EXCLUDED_RECORD_COUNT)
        .allMatch(split -> split.getStartOffset() == EXCLUDED_RECORD_COUNT);
  }

  @Test
  void latestOffsetsOfAnAwaitedTopicAreItsBeginningOnTheNextLeader() {
    createCluster(
        new ClusterSpec(
            3, 1, SPLIT_COUNT, JobShape.ofInput(StartingOffsets.latest(), false), Map.of()));
    cluster.getSource().setMissing(true);
    runForSeconds(10);
    assertThat(waitForReason(WaitReason.Code.SOURCE_UNAVAILABLE).message())
        .contains("does not exist");
    cluster.getSource().getOutage().activateFor(Duration.ofSeconds(10));
    cluster.getSource().setMissing(false);

    new FaultInjector(cluster).injectFault(FaultKind.RESTART_ALL_NODES, Duration.ofSeconds(2));
    runForSeconds(20);

    assertThat(cluster.getMetadata().getInput().getSplitsList())
        .hasSize(SPLIT_COUNT)
        .allMatch(split -> split.hasStartOffset() && split.getStartOffset() == 0);
    driver.verifyFinalState();
  }

  @Test
  void sourceThatADeploymentAddsStartsAtItsLatestOffsetsOnce() {
    createPausedCluster(StartingOffsets.latest());
    driver.waitUntilServing(1);
    cluster.getProducer().setProducing(true);
    SimulatedSource history = cluster.getHistorySource();
    history.addSplit();
    appendExcludedRecords(history);
    runForSeconds(2);

    var deployment = new SimulatedDeployer(cluster).deployJobWithHistory();
    driver.waitUntil(() -> "the job to change", () -> cluster.getMetadata().getJob().hasCode());
    new FaultInjector(cluster).injectFault(FaultKind.KILL_LEADER, Duration.ofSeconds(2));
    waitForDeployment(deployment);

    assertThat(listPositions(CountingJob.HISTORY_SOURCE))
        .extracting(SplitPosition::getNextOffset)
        .containsExactly((long) EXCLUDED_RECORD_COUNT);
    driver.verifyFinalState();
  }

  @Test
  void startsAtGivenOffsets() {
    createPausedCluster(StartingOffsets.offsets(Map.of(0, 5, 1, 5, 2, 5, "3", 5L)));
    cluster.getProducer().setProducing(true);
    runForSeconds(5);

    driver.verifyFinalState();
  }

  static Stream<Arguments> listInvalidStarts() {
    return Stream.of(
        Arguments.of(
            StartingOffsets.offsets(Map.of(0, 1, 1, 1, 2, 1)),
            "split 3: the map of StartingOffsets.offsets has no offset for it"),
        Arguments.of(
            StartingOffsets.offsets(Map.of(0, 6, 1, 1, 2, 1, 3, 1)),
            "split 0: the offset is 6, expected 0 to 5"),
        Arguments.of(StartingOffsets.offsets(Map.of(9, 0)), "'9', which does not exist"),
        Arguments.of(StartingOffsets.committed("flink"), "has no consumer groups"),
        Arguments.of(StartingOffsets.timestamp(Instant.EPOCH), "have no timestamps"));
  }

  @ParameterizedTest
  @MethodSource("listInvalidStarts")
  void doesNotStartAtInvalidOffsets(StartingOffsets start, String expectedCause) {
    createPausedCluster(start);
    runForSeconds(10);

    assertThat(waitForReason(WaitReason.Code.SOURCE_UNAVAILABLE).message())
        .contains("where source input starts", expectedCause);
    assertThat(cluster.getMetadata().getCheckpointsCount()).isZero();
  }

  private void createPausedCluster(StartingOffsets start) {
    createCluster(new ClusterSpec(3, 1, SPLIT_COUNT, JobShape.ofInput(start, false), Map.of()));
    cluster.getProducer().setProducing(false);
    appendExcludedRecords(cluster.getSource());
  }

  /** The workers need several seconds for the backlog, during which the source keeps growing. */
  private void startBoundedJob() {
    startBoundedJob(JobShape.ofInput(StartingOffsets.earliest(), true));
  }

  private void startBoundedJob(JobShape shape) {
    createCluster(new ClusterSpec(3, 1, SPLIT_COUNT, shape, Map.of()));
    cluster.getWorkers().forEach(worker -> worker.setRecordCost(Duration.ofMillis(5)));
    cluster.getSource().setPollSize(2, false);
    cluster.getSource().getOutage().activateFor(Duration.ofSeconds(21));
    runForSeconds(20);
    cluster.getProducer().setProducing(false);
    waitForCheckpointZero();
    cluster.getSource().addSplit();
    appendExcludedRecords(cluster.getSource());
    assertThat(driver.getStatus().finished()).isFalse();
  }

  private void waitForCheckpointZero() {
    driver.waitUntil(() -> "checkpoint 0", () -> cluster.getMetadata().getCheckpointsCount() > 0);
    assertThat(cluster.getMetadata().getLastCheckpointId()).isZero();
  }

  private static void appendExcludedRecords(SimulatedSource source) {
    for (int index = 0; index < EXCLUDED_RECORD_COUNT * source.getSplitCount(); index++) {
      source.appendRecord(index % source.getSplitCount(), "{excluded");
    }
  }

  private List<SplitPosition> listPositions(String sourceName) {
    return InputBounds.selectPositions(
        sourceName, MetadataQueries.getRestorableInput(cluster.getMetadata()));
  }

  private long getReadPercent() {
    List<SplitPosition> splits = listPositions(CountingJob.SOURCE);
    return 100
        * splits.stream().mapToLong(SplitPosition::getNextOffset).sum()
        / splits.stream().mapToLong(SplitPosition::getEndOffset).sum();
  }

  private void waitForDeployment(CompletableFuture<DeploymentStatus> deployment) {
    driver.waitUntil(() -> "the deployment", deployment::isDone);
    assertThat(deployment.join().phase())
        .as(deployment.join().message())
        .isEqualTo(DeploymentPhase.DEPLOYED);
  }

  private void waitUntilFinished() {
    var isFinished = new AtomicBoolean();
    pollStatus(Duration.ofMillis(50), status -> isFinished.set(status.finished()));
    driver.waitUntil(() -> "the job to finish", isFinished::get);
  }

  private void verifyFinishedJob() {
    waitUntilFinished();
    // The processing-time timers of the backlog are overdue, so all output precedes the status.
    assertThat(cluster.getSink().getValues())
        .hasSameSizeAs(cluster.getProducer().computeExpectedOutput());
    driver.verifyFinalState();
  }
}
