package io.keyflow.coordinator.health;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.connector.AccessProbe;
import io.keyflow.checkpoint.ObjectNames;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import io.keyflow.testsupport.connector.SimulatedStore;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class DependencyProbesTest {
  private static final String CLUSTER_ID = "cluster";

  private final SimulatedStore store = new SimulatedStore();

  @Test
  void laggingCoordinatorReachesAStoreThatHasALaterManifest() throws IOException {
    var checkpoint =
        CompletedCheckpoint.newBuilder()
            .setCheckpointId(5)
            .setManifestName(ObjectNames.getManifestName(CLUSTER_ID, 5, 1));
    var metadata = ClusterMetadata.newBuilder().setClusterId(CLUSTER_ID).addCheckpoints(checkpoint);
    AccessProbe probe = DependencyProbes.createStoreProbe(store, metadata::build);
    writeManifest(4);
    assertThatThrownBy(probe::checkAccess).hasMessageContaining("does not exist");

    writeManifest(9);

    assertThatCode(probe::checkAccess).doesNotThrowAnyException();
  }

  private void writeManifest(long checkpointId) throws IOException {
    try (var upload =
        store.createObject(ObjectNames.getManifestName(CLUSTER_ID, checkpointId, 1))) {
      upload.commit();
    }
  }
}
