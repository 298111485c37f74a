package io.keyflow.coordinator.restore;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.CorruptCheckpointException;
import io.keyflow.checkpoint.Resubmissions;
import io.keyflow.protocol.rejected.Resubmission;
import io.keyflow.protocol.rejected.ResubmissionPosition;
import io.keyflow.runtime.Failures;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Treats a corrupt or missing resubmission, which blocks all later ones, as missing input. */
final class DamagedResubmissions {
  private DamagedResubmissions() {}

  /**
   * Moves the resubmission position of {@code repair} to the first readable resubmission. Blocks.
   */
  static InputRepair skipResubmissions(
      InputRepair repair, List<Resubmission> resubmissions, CheckpointStore store)
      throws IOException {
    var manifest = repair.manifest().toBuilder();
    List<String> skippedInput = new ArrayList<>();
    ResubmissionPosition start = manifest.getInput().getResubmission();
    for (Resubmission resubmission : Resubmissions.listPending(resubmissions, start)) {
      try {
        var reader = Resubmissions.openResubmission(store, resubmission);
        int blockIndex =
            resubmission.getSequence() == start.getSequence() ? start.getBlockIndex() : 0;
        reader.readBlocks(reader.readIndex().stream().skip(blockIndex).toList(), (_, _, _) -> {});
        break;
      } catch (IOException e) {
        if (!CorruptCheckpointException.isDataFailure(e)) {
          throw e;
        }
        skippedInput.add(
            "the remaining records of the replay %s: %s"
                .formatted(resubmission.getObjectName(), Failures.describeFailure(e)));
        manifest
            .getInputBuilder()
            .getResubmissionBuilder()
            .setSequence(resubmission.getSequence() + 1)
            .clearBlockIndex();
      }
    }
    return repair.withManifest(manifest.build()).addSkippedInput(skippedInput);
  }
}
