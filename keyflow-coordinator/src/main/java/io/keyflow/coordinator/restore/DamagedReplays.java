package io.keyflow.coordinator.restore;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.CorruptCheckpointException;
import io.keyflow.checkpoint.Replays;
import io.keyflow.protocol.rejected.Replay;
import io.keyflow.protocol.rejected.ReplayPosition;
import io.keyflow.runtime.Failures;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Treats a corrupt or missing replay, which blocks all later ones, as missing input. */
final class DamagedReplays {
  private DamagedReplays() {}

  /** Moves the replay position of {@code repair} to the first readable replay. Blocks. */
  static InputRepair skipReplays(InputRepair repair, List<Replay> replays, CheckpointStore store)
      throws IOException {
    var manifest = repair.manifest().toBuilder();
    List<String> skippedInput = new ArrayList<>();
    ReplayPosition start = manifest.getInput().getReplay();
    for (Replay replay : Replays.listPending(replays, start)) {
      try {
        var reader = Replays.openReplay(store, replay);
        int blockIndex = replay.getSequence() == start.getSequence() ? start.getBlockIndex() : 0;
        reader.readBlocks(reader.readIndex().stream().skip(blockIndex).toList(), (_, _, _) -> {});
        break;
      } catch (IOException e) {
        if (!CorruptCheckpointException.isDataFailure(e)) {
          throw e;
        }
        skippedInput.add(
            "the remaining records of the replay %s: %s"
                .formatted(replay.getObjectName(), Failures.describeFailure(e)));
        manifest
            .getInputBuilder()
            .getReplayBuilder()
            .setSequence(replay.getSequence() + 1)
            .clearBlockIndex();
      }
    }
    return repair.withManifest(manifest.build()).addSkippedInput(skippedInput);
  }
}
