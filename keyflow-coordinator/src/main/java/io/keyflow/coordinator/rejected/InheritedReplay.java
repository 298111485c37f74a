package io.keyflow.coordinator.rejected;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.rejected.CheckpointRange;
import io.keyflow.protocol.rejected.RemoveRecords;
import io.keyflow.protocol.rejected.Replay;
import io.keyflow.protocol.rejected.ReplayPosition;
import io.keyflow.runtime.NodeEnvironment;
import java.io.IOException;
import java.util.Optional;

/**
 * The replays of a cluster whose log is lost, as one finished replay of its successor. It is never
 * applied, but a later restore that skips the input of its records lists them again.
 *
 * @param command adds the replay to the successor's log
 * @param position that of the successor's first checkpoint
 */
public record InheritedReplay(RemoveRecords command, ReplayPosition position) {
  private static final long SEQUENCE = 1;

  /**
   * Returns empty if {@code predecessor} has no replay. Blocks.
   *
   * @param continued the predecessor's checkpoint that is restored, or the default instance
   * @param checkpointId the first checkpoint of the successor, {@code clusterId}
   */
  public static Optional<InheritedReplay> copyReplays(
      StoredRecords predecessor,
      Manifest continued,
      CheckpointStore store,
      NodeEnvironment environment,
      String clusterId,
      long checkpointId)
      throws IOException {
    if (!predecessor.hasReplays()) {
      return Optional.empty();
    }
    // PredecessorRecords lists the unapplied replays under this ID, so it cannot be superseded.
    // Its replayed records get an unused ID, because equal records of one checkpoint are distinct.
    long unappliedId = continued.getCheckpointId() + 1;
    String name =
        new ControlObjects(store, environment.getRandom()).createReplayName(clusterId, SEQUENCE);
    Replay replay;
    try (var writer = new ReplayWriter(store, name, SEQUENCE)) {
      predecessor.visitReplays(
          ReplayPosition.getDefaultInstance(),
          _ -> true,
          (_, record) ->
              writer.writeRecord(
                  record.getCheckpointId() == unappliedId
                      ? record.toBuilder().setCheckpointId(checkpointId - 1).build()
                      : record));
      replay = writer.commitReplay(environment.getClock().getWallMillis());
    }
    return Optional.of(
        new InheritedReplay(
            RemoveRecords.newBuilder().setCatalogVersion(SEQUENCE).setReplay(replay).build(),
            ReplayPosition.newBuilder()
                .setSequence(SEQUENCE + 1)
                .addAllSuperseded(continued.getInput().getReplay().getSupersededList())
                .addSuperseded(
                    CheckpointRange.newBuilder()
                        .setAfterCheckpointId(unappliedId)
                        .setBeforeCheckpointId(checkpointId))
                .build()));
  }
}
