package io.keyflow.coordinator.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.checkpoint.ObjectNames;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import io.keyflow.testsupport.connector.SimulatedStore;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnreferencedObjectFinderTest {
  private final SimulatedStore store = new SimulatedStore();
  private final UnreferencedObjectFinder finder = new UnreferencedObjectFinder(store);

  @Test
  void listsThreePagesInEveryThirdCallAndFindsExpiredObjectsInEach() throws IOException {
    assertThat(findAfterCheckpoint(1)).isEmpty();
    String aborted = ObjectNames.getObjectName("cluster", 2, 1, 0);
    store.writeObject(aborted, new byte[0]);

    assertThat(findAfterCheckpoint(3)).containsExactly(getManifestName(1));
    assertThat(findAfterCheckpoint(4)).containsExactly(getManifestName(3));
    assertThat(findAfterCheckpoint(5)).containsExactly(aborted, getManifestName(4));
  }

  private List<String> findAfterCheckpoint(long checkpointId) throws IOException {
    Manifest.Builder manifest = Manifest.newBuilder().setCheckpointId(checkpointId);
    for (int index = 0; index < 2500; index++) {
      manifest.addObjects(
          CheckpointObject.newBuilder().setName(ObjectNames.getObjectName("cluster", 1, 1, index)));
    }
    new ManifestStore(store).writeManifest(getManifestName(checkpointId), manifest.build());
    List<String> names =
        finder.findUnreferencedObjects(
            "cluster",
            List.of(
                CompletedCheckpoint.newBuilder()
                    .setCheckpointId(checkpointId)
                    .setManifestName(getManifestName(checkpointId))
                    .build()),
            0);
    for (String name : names) {
      store.deleteObject(name);
    }
    return names;
  }

  private static String getManifestName(long checkpointId) {
    return ObjectNames.getManifestName("cluster", checkpointId, 1);
  }
}
