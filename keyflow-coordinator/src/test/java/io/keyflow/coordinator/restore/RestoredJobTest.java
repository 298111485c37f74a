package io.keyflow.coordinator.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.keyflow.checkpoint.JobJars;
import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.protocol.manifest.Manifest;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Which job a cluster selects without its log. The fixture has no job loader, so a restore that
 * selects the deployed job fails to load it.
 */
class RestoredJobTest extends RestoreScenario {
  private static final String DEPLOYED_JOB_FAILURE = "loads no deployed jobs";

  private final String clusterId = cluster.getMetadata().getClusterId();

  @Test
  void stagingClusterIsRefusedUnlessItRunsTheConfiguredJob() throws Exception {
    completeDeployedCheckpoint(10);
    cluster.process.killProcess();
    var staging = new RestoreFixture(services, "staging", "store", EMPTY_LOG, Map.of());

    assertThatIOException()
        .isThrownBy(() -> staging.restoreState(requestStaging(false)))
        .withMessageContainingAll("publishes to {alerts=kafka:production}", "--configured-job");
    staging.restoreState(requestStaging(true));

    assertThat(staging.getMetadata().getJob().hasCode()).isFalse();
  }

  @Test
  void selectsTheJobOfAnEarlierManifestIfTheLastIsCorrupt() throws Exception {
    cluster.writeSavepoint("savepoint");
    completeDeployedCheckpoint(10);
    cluster.store.writeObject(completeDeployedCheckpoint(20), new byte[64]);
    loseLog();

    assertThatIOException()
        .isThrownBy(() -> cluster.restoreState(requestSavepoint("savepoint", false)))
        .withMessageContaining(DEPLOYED_JOB_FAILURE);
  }

  @Test
  void isRefusedIfOnlyACorruptManifestNamesTheDeployedJob() throws Exception {
    cluster.writeSavepoint("savepoint");
    cluster.store.writeObject(completeDeployedCheckpoint(10), new byte[64]);
    loseLog();

    assertThatIOException()
        .isThrownBy(() -> cluster.restoreState(requestSavepoint("savepoint", false)))
        .withMessageContainingAll("the last job is unknown", "--configured-job");
  }

  private RestoreRequest requestStaging(boolean configuredJob) {
    return new RestoreRequest(
        null,
        null,
        false,
        false,
        true,
        clusterId,
        null,
        null,
        null,
        List.of(),
        null,
        configuredJob);
  }

  /** Returns the name of the checkpoint's manifest. */
  private String completeDeployedCheckpoint(long nextOffset) throws IOException {
    cluster.completeCheckpoint(nextOffset, "alerts");
    String jarName = JobJars.getName(clusterId, 1, 1);
    cluster.store.writeObject(jarName, new byte[1]);
    String name = MetadataQueries.getDurableCheckpoint(cluster.getMetadata()).getManifestName();
    var manifests = new ManifestStore(cluster.store);
    Manifest.Builder manifest = manifests.readManifest(name).toBuilder();
    manifest
        .getJobBuilder()
        .getCodeBuilder()
        .setJarName(jarName)
        .putSinkUris("alerts", "kafka:production");
    manifests.writeManifest(name, manifest.build());
    return name;
  }
}
