package io.keyflow.coordinator.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.checkpoint.Savepoints;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.testsupport.connector.SimulatedStore;
import org.junit.jupiter.api.Test;

class DeployedSettingsRestoreTest extends RestoreScenario {
  @Test
  void newClusterWithoutADeployedParameterNeedsAConfirmation() throws Exception {
    cluster.completeCheckpoint(10, "alerts");
    cluster.writeSavepoint("savepoint");
    cluster.process.killProcess();
    SimulatedStore savepoint = services.getStore("savepoint");
    var manifests = new ManifestStore(savepoint);
    for (var object : savepoint.listAllObjects("savepoint")) {
      if (object.name().endsWith(".manifest")) {
        Manifest.Builder manifest = manifests.readManifest(Savepoints.MANIFEST_NAME).toBuilder();
        manifest.getJobBuilder().getCodeBuilder().setJarName("jar").putParameters("ttl", "3600");
        manifests.writeManifest(object.name(), manifest.build());
      }
    }
    cluster = new RestoreFixture(services, "second", "empty", EMPTY_LOG, INITIAL_SAVEPOINT);

    assertThatThrownBy(() -> cluster.restoreState(createRequest(false)))
        .hasMessageContainingAll("job.parameters.ttl", "--configured-job");
    assertThat(cluster.getMetadata().getCheckpointsList()).isEmpty();

    cluster.restoreState(createRequest(true));
    assertThat(cluster.getMetadata().getCheckpointsList()).isNotEmpty();
  }

  private static RestoreRequest createRequest(boolean usesConfiguredJob) {
    return new RestoreRequest(
        "savepoint",
        null,
        false,
        false,
        false,
        null,
        null,
        null,
        null,
        null,
        null,
        usesConfiguredJob);
  }
}
