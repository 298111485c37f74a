package io.keyflow.coordinator.restore;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.BlockContent;
import io.keyflow.checkpoint.CheckpointObjectWriter;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.checkpoint.RejectedRecordJson;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.protocol.manifest.HeldRecord;
import io.keyflow.protocol.manifest.SplitPosition;
import java.io.IOException;
import java.util.List;

/**
 * Keeps the held records of the splits that a restore drops. They become rejected records in the
 * output of the imported checkpoint, so they are published exactly if the restore commits.
 */
final class OrphanedRecords {
  private OrphanedRecords() {}

  static long countRecords(List<SplitPosition> droppedSplits) {
    return droppedSplits.stream().mapToLong(SplitPosition::getHeldRecordsCount).sum();
  }

  /** Writes the object {@code objectName} of checkpoint {@code checkpointId}. Blocks. */
  static CheckpointObject writeRecords(
      List<SplitPosition> droppedSplits,
      CheckpointStore store,
      String objectName,
      long checkpointId)
      throws IOException {
    try (var writer = new CheckpointObjectWriter(store, objectName, checkpointId)) {
      var block = new ByteWriter();
      for (SplitPosition split : droppedSplits) {
        for (HeldRecord record : split.getHeldRecordsList()) {
          ByteWriter json =
              new RejectedRecordJson()
                  .addSplitIdentity(split.getIdentity())
                  .addHeldRecord(split.getId(), record)
                  .finishJson();
          block.reset();
          OutputRecords.appendRecord(block, null, 0, json.getArray(), json.getPosition());
          writer.writeOutputBlock(
              OutputRecords.REJECTED_SINK,
              checkpointId,
              1,
              BlockContent.wrapArray(block.getArray()),
              block.getPosition());
        }
      }
      return writer.commitObject();
    }
  }
}
