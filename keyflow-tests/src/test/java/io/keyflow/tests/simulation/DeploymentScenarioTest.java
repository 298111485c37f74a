package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.deployment.DeploymentPhase;
import io.keyflow.coordinator.deployment.DeploymentStatus;
import io.keyflow.query.backend.BackendReader;
import io.keyflow.state.memory.Allocator;
import io.keyflow.tests.simulation.cluster.ClusterSpec;
import io.keyflow.tests.simulation.cluster.SimulatedDeployer;
import io.keyflow.tests.simulation.cluster.SimulatedWorker;
import io.keyflow.tests.simulation.workload.AuditStage;
import io.keyflow.tests.simulation.workload.JobRevision.Audit;
import io.keyflow.tests.simulation.workload.JobRevision.Defect;
import io.keyflow.tests.simulation.workload.JobShape;
import io.keyflow.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Deployments of changed jobs (J1, J2), alone and with a fault at each of their steps. */
class DeploymentScenarioTest extends SimulationScenario {
  private static final int WORKER_COUNT = 4;
  private static final Duration MAX_PAUSE = Duration.ofMillis(300);
  private static final List<String> STEPS =
      List.of(
          "deployment_preparing",
          "job_prepared",
          "deployment_switching",
          "attempt_started",
          "job_changed",
          "attempt_caught_up",
          "deployment_deployed");

  enum Fault {
    WORKER_CRASH,
    MACHINE_LOSS,
    LOSS_OF_OWNER_AND_BACKUP,
    LEADER_CRASH,
    STORE_OUTAGE,
    MACHINE_LOSS_WITHOUT_STORE
  }

  private SimulatedDeployer deployer;
  private boolean isInjected;

  @Test
  void addsMovesChangesAndRemovesAStageWithoutASeedOrAReadOfState() {
    startDeployableCluster(WORKER_COUNT, Map.of());
    List<String> readNames = recordStateReads();
    List<Long> unprotectedCheckpointIds = new ArrayList<>();
    cluster.addEventListener(
        (_, type) -> {
          if (type.equals("checkpoint_replicated")
              && cluster.getMembers().stream()
                  .anyMatch(member -> cluster.getBackups(member).isEmpty())) {
            unprotectedCheckpointIds.add(
                cluster.getMetadata().getReplicatedCheckpoint().getCheckpointId());
          }
        });

    deployAndRun(Audit.LAST, false);
    deployAndRun(Audit.FIRST, true);
    deployAndRun(Audit.LAST, false);
    deployAndRun(Audit.NONE, false);
    deployAndRun(Audit.FIRST, false);

    assertThat(getAttempt()).isEqualTo(6);
    assertThat(readNames).isEmpty();
    assertThat(unprotectedCheckpointIds).isEmpty();
    assertThat(cluster.getEventCount("backup_interrupted")).isZero();
    driver.verifyFinalState();
  }

  @ParameterizedTest
  @CsvSource({"1, true", "3, false"})
  void deploysWithoutBackups(int workerCount, String hasBackups) {
    startDeployableCluster(workerCount, Map.of("checkpoint.backups", hasBackups));
    List<String> readNames = recordStateReads();

    deployAndRun(Audit.FIRST, false);
    deployAndRun(Audit.NONE, false);

    assertThat(readNames).isEmpty();
    driver.verifyFinalState();
  }

  /** J4. */
  @Test
  void runsAJobWhoseStagesEachWorkerDeclaresInAnotherOrder() {
    startDeployableCluster(WORKER_COUNT, Map.of());
    getWorker(0).moveAuditStage();
    getWorker(1).moveAuditStage();

    deployAndRun(Audit.FIRST, false);
    deployAndRun(Audit.LAST, true);
    getWorker(0).getProcess().loseMachine();
    driver.waitUntilServing(4);

    assertThat(getAttempt()).isEqualTo(4);
    driver.verifyFinalState();
  }

  @Test
  void workersThatStartLaterRunTheDeployedJob() {
    startDeployableCluster(2, Map.of());
    deployAndRun(Audit.FIRST, false);

    cluster.setJobFingerprint("another-jar");
    cluster.startWorker(2);
    driver.waitUntil(
        () -> "the new worker to join",
        () -> cluster.getMembers().size() == 3 && !cluster.getMetadata().hasHandoff());
    assertThat(getAttempt()).isEqualTo(2);
    for (int index = 0; index < 3; index++) {
      getWorker(index).getProcess().killProcess();
      cluster.startWorker(index);
    }

    driver.verifyFinalState();
    assertThat(cluster.getWorkers())
        .allMatch(
            worker ->
                worker.getController().getQueryBackend().getViewNames().contains(AuditStage.NAME));
  }

  @ParameterizedTest
  @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void jobThatFailsItsPreparationNeverRuns(Defect defect) {
    startDeployableCluster(1, Map.of("worker.function-timeout", "2s"));
    cluster.getProducer().raiseRate();
    runForSeconds(1);

    long startNanos = events.getNowNanos();
    CompletableFuture<DeploymentStatus> deployment = deployer.deployJob(Audit.FIRST, false, defect);
    // A call that hangs also suspends this method.
    CompletableFuture<Long> endNanos = deployment.thenApply(_ -> events.getNowNanos());
    DeploymentStatus status = waitForOutcome(deployment);

    assertThat(status.phase()).isEqualTo(DeploymentPhase.REFUSED);
    assertThat(status.message()).containsAnyOf("Injected fault", "worker.function-timeout");
    assertThat(Duration.ofNanos(endNanos.join() - startNanos))
        .as("time until the refusal: the warm-up's 2 s and one function timeout")
        .isLessThan(Duration.ofSeconds(5));
    assertNoRollback();
    getWorker(0).endDefectHangs();
    deployAndRun(Audit.LAST, false);
    assertThat(getWorker(0).getLoadedJobCount()).isOne();
    driver.verifyFinalState();
  }

  @ParameterizedTest
  @EnumSource(names = {"FUNCTION_EXHAUSTS_HEAP", "SOURCE_FUNCTION_EXHAUSTS_HEAP"})
  void warmUpMakesNoCallAfterOneThatHasExhaustedTheHeap(Defect defect) {
    startDeployableCluster(
        1, Map.of("worker.keyed-task-count", "1", "worker.source-task-count", "1"));
    cluster.getProducer().raiseRate();
    runForSeconds(1);

    DeploymentStatus status = waitForOutcome(deployer.deployJob(Audit.NONE, false, defect));

    assertThat(status.message()).contains("OutOfMemoryError");
    assertThat(getWorker(0).getHeapExhaustionCount()).isOne();
  }

  @Test
  void jobWhoseWarmUpStopsAllWorkersNeverRuns() {
    startDeployableCluster(2, Map.of());
    cluster.addEventListener(
        (_, type) -> {
          if (type.equals("job_prepared")) {
            cluster.getWorkers().forEach(worker -> worker.getProcess().killProcess());
          }
        });

    DeploymentStatus status = waitForOutcome(deployer.deployJob(Audit.FIRST, false, Defect.NONE));

    assertThat(status.phase()).isEqualTo(DeploymentPhase.REFUSED);
    cluster.startWorker(0);
    cluster.startWorker(1);
    driver.verifyFinalState();
    assertThat(cluster.getMetadata().getJob().hasCode()).isFalse();
  }

  @Test
  void addedSourceThatIsBehindDelaysNoAnswer() {
    startDeployableCluster(2, Map.of());
    cluster.getHistorySource().addSplit();
    cluster.getHistorySource().stallSplit(0);

    assertThat(measurePause(deployer.deployJobWithHistory())).isLessThan(MAX_PAUSE);

    driver.verifyFinalState();
  }

  @Test
  void backlogOfTheRunningJobDelaysNoAnswer() {
    assertShortPauseWithBacklog(new JobShape(true, false, true));
  }

  @Test
  @ExpectedFailure(bug = "deployment-with-backlog", message = "the pause")
  void timersThatWaitForABacklogDelayNoAnswer() {
    assertShortPauseWithBacklog(JobShape.ALL_FEATURES);
  }

  private void assertShortPauseWithBacklog(JobShape shape) {
    createCluster(new ClusterSpec(2, 1, 4, shape, Map.of()));
    driver.waitUntilServing(1);
    driver.waitForCheckpoint();
    deployer = new SimulatedDeployer(cluster);
    cluster.getSource().stallSplit(0);
    runForSeconds(3);

    assertThat(measurePause(deployer.deployJob(Audit.NONE, false, Defect.NONE)))
        .as("the pause")
        .isLessThan(MAX_PAUSE);

    cluster.getSource().resumeSplit(0);
    driver.verifyFinalState();
  }

  @Test
  void queriesWaitForADeploymentThatTakesLongerThanARecovery() {
    startDeployableCluster(1, Map.of("source.serve-while-behind", "false"));
    BackendReader reader = getWorker(0).getController().getQueryBackend().createReader();
    cluster.addEventListener(
        (_, type) -> {
          if (type.equals("job_changed")) {
            getWorker(0).getSourceOutage().activateFor(Duration.ofMillis(600));
          }
        });
    var _ = deployer.deployJob(Audit.NONE, false, Defect.NONE);
    driver.waitUntil(() -> "the change of the job", () -> cluster.getEventCount("job_changed") > 0);

    events.runFor(Duration.ofMillis(400));

    assertThat(getWorker(0).isServing()).isFalse();
    assertThat(reader.isArriving(0)).isTrue();
    driver.verifyFinalState();
  }

  @Test
  void failingKeyAndBadRecordsDoNotPreventADeployment() {
    startDeployableCluster(2, Map.of("source.hold-delay", "200ms"));
    cluster
        .getProducer()
        .poisonKey(cluster.getProducer().getKeys().getFirst(), Duration.ofSeconds(10));
    cluster.getProducer().getSourceFaults().getBadRecords().activateFor(Duration.ofSeconds(10));
    runForSeconds(2);

    deployAndRun(Audit.FIRST, false);

    driver.verifyFinalState();
  }

  @Test
  void twentyDeploymentsLeaveOneJobAndNoFurtherThreadsOrMemory() {
    long allocatedBytes = Allocator.INSTANCE.getAllocatedBytes();
    startDeployableCluster(2, Map.of());
    long threadCount = countRunningTasklets();

    for (int index = 0; index < 19; index++) {
      assertThat(waitForOutcome(deployer.deployRandomJob()).phase())
          .isEqualTo(DeploymentPhase.DEPLOYED);
    }
    deployAndRun(Audit.NONE, false);

    assertThat(cluster.getWorkers()).allMatch(worker -> worker.getLoadedJobCount() == 1);
    assertThat(countRunningTasklets()).isEqualTo(threadCount);
    driver.verifyFinalState();
    cluster.close();
    assertThat(Allocator.INSTANCE.getAllocatedBytes()).isLessThanOrEqualTo(allocatedBytes);
  }

  static List<Arguments> listCases() {
    List<Arguments> cases = new ArrayList<>();
    for (String step : STEPS) {
      for (Fault fault : Fault.values()) {
        cases.add(Arguments.of(step, fault, Audit.NONE, Audit.FIRST));
        cases.add(
            Arguments.of(
                step, fault, Audit.FIRST, cases.size() % 4 == 1 ? Audit.NONE : Audit.LAST));
      }
    }
    return cases;
  }

  @Tag("long")
  @ParameterizedTest
  @MethodSource("listCases")
  void survivesAFaultAtEachStep(String step, Fault fault, Audit before, Audit after) {
    long allocatedBytes = Allocator.INSTANCE.getAllocatedBytes();
    startDeployableCluster(WORKER_COUNT, Map.of());
    deployAndRun(before, false);
    List<String> readNames = recordStateReads();
    cluster.addEventListener(
        (_, type) -> {
          if (type.equals(step) && !isInjected) {
            isInjected = true;
            events.schedule(Duration.ZERO, () -> injectFault(fault));
          }
        });

    DeploymentStatus status = waitForOutcome(deployer.deployJob(after, true, Defect.NONE));
    driver.waitUntil(
        () -> "every key to be answered",
        () -> isInjected && cluster.isServing() && cluster.probeAllKeys());

    assertThat(status.phase()).as(status.message()).isEqualTo(DeploymentPhase.DEPLOYED);
    driver.verifyFinalState();
    if (fault != Fault.LOSS_OF_OWNER_AND_BACKUP) {
      assertThat(readNames).as("state that workers have read from the store").isEmpty();
    }
    cluster.close();
    assertThat(Allocator.INSTANCE.getAllocatedBytes()).isLessThanOrEqualTo(allocatedBytes);
  }

  private void injectFault(Fault fault) {
    SimulatedWorker worker = getWorker(1);
    switch (fault) {
      case WORKER_CRASH -> worker.getProcess().killProcess();
      case MACHINE_LOSS -> worker.getProcess().loseMachine();
      case LOSS_OF_OWNER_AND_BACKUP -> {
        cluster.getBackups(worker).getFirst().getProcess().loseMachine();
        worker.getProcess().loseMachine();
      }
      case LEADER_CRASH -> cluster.getLeader().getProcess().killProcess();
      case STORE_OUTAGE -> cluster.getStore().getOutage().activateFor(Duration.ofSeconds(5));
      case MACHINE_LOSS_WITHOUT_STORE -> {
        injectFault(Fault.STORE_OUTAGE);
        injectFault(Fault.MACHINE_LOSS);
      }
    }
  }

  private void startDeployableCluster(int workerCount, Map<String, String> settings) {
    startCluster(workerCount, 1, settings);
    deployer = new SimulatedDeployer(cluster);
  }

  private List<String> recordStateReads() {
    List<String> names = new ArrayList<>();
    for (SimulatedWorker worker : cluster.getWorkers()) {
      worker
          .getStore()
          .setReadListener(
              name -> {
                if (name.endsWith(".data") || name.endsWith(".manifest")) {
                  names.add(name);
                }
              });
    }
    return names;
  }

  private void deployAndRun(Audit audit, boolean hasWideState) {
    DeploymentStatus status = waitForOutcome(deployer.deployJob(audit, hasWideState, Defect.NONE));
    assertThat(status.phase()).as(status.message()).isEqualTo(DeploymentPhase.DEPLOYED);
    runForSeconds(2);
  }

  /** Returns the time from the first worker's change of the job until all answer again. */
  private Duration measurePause(CompletableFuture<DeploymentStatus> deployment) {
    driver.waitUntil(
        () -> "the change of the job",
        () -> cluster.getEventCount("job_changed") > 0 || deployment.isDone());
    Duration pause =
        driver.waitUntil(
            () -> "all workers to answer",
            () ->
                getAttempt() == 2
                    && cluster.getWorkers().stream().allMatch(SimulatedWorker::isServing));
    assertThat(waitForOutcome(deployment).phase()).isEqualTo(DeploymentPhase.DEPLOYED);
    return pause;
  }

  private DeploymentStatus waitForOutcome(CompletableFuture<DeploymentStatus> deployment) {
    driver.waitUntil(() -> "the deployment to end", deployment::isDone);
    return deployment.join();
  }

  private long countRunningTasklets() {
    return cluster.getWorkers().stream()
        .flatMap(worker -> worker.getProcess().getTasklets().stream())
        .filter(tasklet -> !tasklet.isStopped())
        .count();
  }
}
