package io.keyflow.coordinator.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.keyflow.api.evolution.JobSchema;
import io.keyflow.api.evolution.StageSchema;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.protocol.manifest.JobDescriptor;
import io.keyflow.protocol.manifest.KeyGroupSet;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.manifest.StageBlocks;
import java.util.List;
import org.junit.jupiter.api.Test;

class ManifestsTest {
  @Test
  void keepsNoBlocksOfADroppedStageWhoseNameTheJobReuses() {
    var object = CheckpointObject.newBuilder().setName("base");
    for (String stage : List.of("kept", "reused")) {
      object
          .addStagesBuilder()
          .setStage(stage)
          .setKeyGroups(KeyGroupSet.newBuilder().addRuns(0).addRuns(1));
    }
    Manifest base = Manifest.newBuilder().setJob(describeJob(0)).addObjects(object).build();
    Manifest.Builder manifest = Manifest.newBuilder().setJob(describeJob(1));

    Manifests.appendObjects(manifest, base, List.of(), 0);

    assertThat(manifest.getObjects(0).getStagesList())
        .map(StageBlocks::getStage)
        .containsExactly("kept");
  }

  private static JobDescriptor describeJob(int generation) {
    var schema =
        new JobSchema(
            List.of(
                new StageSchema("kept", List.of()),
                new StageSchema("reused", List.of(), generation)),
            generation);
    return JobDescriptor.newBuilder().setSchema(ByteString.copyFrom(schema.toBytes())).build();
  }
}
