package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.coordinator.deployment.DeploymentPhase;
import io.keyflow.coordinator.deployment.DeploymentStatus;
import io.keyflow.coordinator.operation.CoordinatorOperations;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.manifest.StageBlocks;
import io.keyflow.protocol.manifest.StageWatermark;
import io.keyflow.tests.simulation.cluster.ClusterSpec;
import io.keyflow.tests.simulation.cluster.SimulatedDeployer;
import io.keyflow.tests.simulation.workload.AuditStage;
import io.keyflow.tests.simulation.workload.JobRevision.Audit;
import io.keyflow.tests.simulation.workload.JobRevision.Defect;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A deployment succeeds only once the store has it (J5). */
class SavedDeploymentScenarioTest extends SimulationScenario {
  private SimulatedDeployer deployer;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void savesAStoppedJobWithoutTheStageThatWasDroppedAndAddedAgain(boolean hasColdKeys)
      throws IOException {
    startWithAuditStage(hasColdKeys ? ClusterSpec.COLD_KEYS : Map.of());
    driver.callLeader(CoordinatorOperations::suspendJob).close();
    assertThat(readLatestManifest().getInput().getWatermarksList())
        .map(StageWatermark::getStage)
        .contains(AuditStage.NAME);

    waitUntilDeployed(deployJob(Audit.NONE));
    waitUntilDeployed(deployJob(Audit.FIRST));

    Manifest manifest = readLatestManifest();
    assertThat(manifest.getJob()).isEqualTo(cluster.getMetadata().getJob());
    assertThat(manifest.getObjectsList())
        .flatMap(CheckpointObject::getStagesList)
        .map(StageBlocks::getStage)
        .isNotEmpty()
        .doesNotContain(AuditStage.NAME);
    assertThat(manifest.getInput().getWatermarksList())
        .map(StageWatermark::getStage)
        .isNotEmpty()
        .doesNotContain(AuditStage.NAME);
    assertThat(cluster.getMetadata().getSuspended()).isTrue();
    resumeAndVerify();
  }

  @Test
  void nextLeaderSavesWhatItsPredecessorCouldNot() throws IOException {
    startWithAuditStage(Map.of());
    driver.callLeader(CoordinatorOperations::suspendJob).close();
    CompletableFuture<DeploymentStatus> deployment = deployJob(Audit.NONE);
    cluster.addCoordinatorEventListener(
        (type, _) -> {
          if (type.equals("deployment_starting")) {
            cluster.getStore().getFullDisk().activateFor(Duration.ofSeconds(8));
          }
        });

    assertThat(waitForReason(WaitReason.Code.CHECKPOINT_FAILING).message()).contains("not saved");
    cluster.getLeader().getProcess().killProcess();
    runForSeconds(3);
    assertThat(deployment).isNotDone();
    waitUntilDeployed(deployment);

    assertThat(readLatestManifest().getJob()).isEqualTo(cluster.getMetadata().getJob());
    resumeAndVerify();
  }

  @Test
  void savesARunningJobWhoseNextCheckpointIsNotDue() throws IOException {
    startCluster(2, 1, NO_LOG);
    deployer = new SimulatedDeployer(cluster);
    CompletableFuture<DeploymentStatus> deployment = deployJob(Audit.LAST);

    assertThat(waitUntilDeployed(deployment)).isLessThan(Duration.ofSeconds(5));

    assertThat(readLatestManifest().getJob()).isEqualTo(cluster.getMetadata().getJob());
    driver.verifyFinalState();
  }

  private void startWithAuditStage(Map<String, String> settings) {
    startCluster(2, 1, settings);
    deployer = new SimulatedDeployer(cluster);
    waitUntilDeployed(deployJob(Audit.LAST));
    runForSeconds(2);
  }

  private CompletableFuture<DeploymentStatus> deployJob(Audit audit) {
    return deployer.deployJob(audit, false, Defect.NONE);
  }

  private Duration waitUntilDeployed(CompletableFuture<DeploymentStatus> deployment) {
    Duration duration = driver.waitUntil(() -> "the deployment to end", deployment::isDone);
    assertThat(deployment.join().phase())
        .as(deployment.join().message())
        .isEqualTo(DeploymentPhase.DEPLOYED);
    return duration;
  }

  private void resumeAndVerify() {
    var _ = driver.callLeader(CoordinatorOperations::resumeJob);
    waitForSnapshot();
    driver.verifyFinalState();
  }

  /** Reads what a restore without the log would. */
  private Manifest readLatestManifest() throws IOException {
    var manifests = new ManifestStore(cluster.getStore().createFaultFreeView());
    return manifests.readManifest(manifests.findManifestName(null));
  }
}
