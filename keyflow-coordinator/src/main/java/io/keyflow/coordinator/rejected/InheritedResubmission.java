package io.keyflow.coordinator.rejected;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.rejected.CheckpointRange;
import io.keyflow.protocol.rejected.Resubmission;
import io.keyflow.protocol.rejected.ResubmissionPosition;
import io.keyflow.runtime.NodeEnvironment;
import java.io.IOException;
import java.util.Optional;

/**
 * The resubmissions of a cluster whose log is lost, as one finished resubmission of its successor.
 * It is never applied, but a later restore that skips the input of its records lists them again.
 *
 * @param position that of the successor's first checkpoint
 */
public record InheritedResubmission(Resubmission resubmission, ResubmissionPosition position) {
  static final long SEQUENCE = 1;

  /**
   * Returns empty if {@code predecessor} has no resubmission. Blocks.
   *
   * @param continued the predecessor's checkpoint that is restored, or the default instance
   * @param checkpointId the first checkpoint of the successor, {@code clusterId}
   */
  public static Optional<InheritedResubmission> copyResubmissions(
      StoredRecords predecessor,
      Manifest continued,
      CheckpointStore store,
      NodeEnvironment environment,
      String clusterId,
      long checkpointId)
      throws IOException {
    if (!predecessor.hasResubmissions()) {
      return Optional.empty();
    }
    String name =
        new ControlObjects(store, environment.getRandom())
            .createResubmissionName(clusterId, SEQUENCE);
    Resubmission resubmission;
    try (var writer = new ResubmissionWriter(store, name, SEQUENCE)) {
      predecessor.visitResubmissions(
          ResubmissionPosition.getDefaultInstance(),
          _ -> true,
          (_, record) -> writer.writeRecord(record));
      resubmission = writer.commitResubmission(environment.getClock().getWallMillis());
    }
    return Optional.of(
        new InheritedResubmission(
            resubmission,
            ResubmissionPosition.newBuilder()
                .setSequence(SEQUENCE + 1)
                .addAllSuperseded(continued.getInput().getResubmission().getSupersededList())
                .addSuperseded(
                    CheckpointRange.newBuilder()
                        .setAfterCheckpointId(continued.getCheckpointId())
                        .setBeforeCheckpointId(checkpointId))
                .build()));
  }
}
