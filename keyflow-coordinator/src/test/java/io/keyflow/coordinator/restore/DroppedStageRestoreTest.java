package io.keyflow.coordinator.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.evolution.JobSchema;
import io.keyflow.api.evolution.StageSchema;
import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.checkpoint.Savepoints;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.protocol.manifest.Manifest;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The savepoint has the stage {@code stock}, which the job lacks. */
class DroppedStageRestoreTest extends RestoreScenario {
  private static final RestoreRequest DROP_STAGE = requestDrop("savepoint");

  @Test
  void needsAConfirmationAndKeepsTheGeneration() throws Exception {
    writeSavepoint();

    assertThatIOException()
        .isThrownBy(() -> cluster.restoreState(requestSavepoint("savepoint", false)))
        .withMessageContaining("--drop-stage stock");
    assertThat(cluster.restoreState(DROP_STAGE).stateChanges())
        .containsExactly("dropped stock: the stage's state and timers are discarded.");
    assertThat(JobSchema.fromBytes(cluster.getMetadata().getJob().getSchema().toByteArray()))
        .isEqualTo(new JobSchema(List.of(), 3));
  }

  @Test
  void isRefusedIfTheStageHasHeldEvents() throws Exception {
    cluster.heldEventOffsets = List.of(5);
    writeSavepoint();

    assertThatIOException()
        .isThrownBy(() -> cluster.restoreState(DROP_STAGE))
        .withMessageContaining("has held events");
  }

  @Test
  void isRefusedIfTheStageGetsHeldEventsBeforeTheJobStops() throws Exception {
    completeCheckpointWithStage(10);
    cluster.store.setReadListener(
        name -> {
          if (name.endsWith(".data")) {
            cluster.store.setReadListener(_ -> {});
            cluster.heldEventOffsets = List.of(15);
            assertThatNoException().isThrownBy(() -> completeCheckpointWithStage(20));
          }
        });

    assertThatThrownBy(() -> cluster.restoreState(requestDrop(null)))
        .hasMessageContaining("has held events");
  }

  private void completeCheckpointWithStage(long nextOffset) throws IOException {
    cluster.completeCheckpoint(nextOffset, "alerts");
    addStage(
        cluster.store,
        MetadataQueries.getDurableCheckpoint(cluster.getMetadata()).getManifestName());
  }

  private static void addStage(CheckpointStore store, String manifestName) throws IOException {
    var manifests = new ManifestStore(store);
    Manifest.Builder manifest = manifests.readManifest(manifestName).toBuilder();
    var schema = new JobSchema(List.of(new StageSchema("stock", List.of(), 3)), 3);
    manifest.getJobBuilder().setSchema(ByteString.copyFrom(schema.toBytes()));
    manifests.writeManifest(manifestName, manifest.build());
  }

  private static RestoreRequest requestDrop(@Nullable String uri) {
    return new RestoreRequest(
        uri, null, false, false, false, null, null, null, null, List.of("stock"), null, false);
  }

  private void writeSavepoint() throws Exception {
    cluster.completeCheckpoint(10, "alerts");
    cluster.writeSavepoint("savepoint");
    CheckpointStore savepoint = services.getStore("savepoint");
    addStage(savepoint, Savepoints.findManifestName(savepoint));
  }
}
