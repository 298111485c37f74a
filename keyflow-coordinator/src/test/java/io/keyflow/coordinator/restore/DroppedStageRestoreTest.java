package io.keyflow.coordinator.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.protobuf.ByteString;
import io.keyflow.api.evolution.JobSchema;
import io.keyflow.api.evolution.StageSchema;
import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.checkpoint.Savepoints;
import io.keyflow.protocol.manifest.Manifest;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The savepoint has the stage {@code stock}, which the job lacks. */
class DroppedStageRestoreTest extends RestoreScenario {
  private static final RestoreRequest DROP_STAGE =
      new RestoreRequest(
          "savepoint",
          null,
          false,
          false,
          false,
          null,
          null,
          null,
          null,
          List.of("stock"),
          null,
          false);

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

  private void writeSavepoint() throws Exception {
    cluster.completeCheckpoint(10, "alerts");
    cluster.writeSavepoint("savepoint");
    var manifests = new ManifestStore(services.getStore("savepoint"));
    Manifest.Builder manifest = manifests.readManifest(Savepoints.MANIFEST_NAME).toBuilder();
    var schema = new JobSchema(List.of(new StageSchema("stock", List.of(), 3)), 3);
    manifest.getJobBuilder().setSchema(ByteString.copyFrom(schema.toBytes()));
    manifests.writeManifest(
        Savepoints.findManifestName(services.getStore("savepoint")), manifest.build());
  }
}
