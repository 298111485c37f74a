package io.keyflow.coordinator.rejected;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.BlockContent;
import io.keyflow.checkpoint.CheckpointObjectWriter;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.protocol.manifest.CheckpointObject;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import tools.jackson.databind.node.ObjectNode;

/** Streams rejected records to the output of a new checkpoint object. Confined to one thread. */
final class KeptRecordWriter implements Closeable {
  private static final int FULL_BLOCK_BYTES = 256 << 10;

  private final CheckpointObjectWriter writer;
  private final long checkpointId;
  private final ByteWriter block = new ByteWriter();
  private int blockRecordCount;

  KeptRecordWriter(CheckpointStore store, String objectName, long checkpointId) throws IOException {
    this.writer = new CheckpointObjectWriter(store, objectName, checkpointId);
    this.checkpointId = checkpointId;
  }

  void writeRecord(ObjectNode record, List<Long> formerCheckpointIds) throws IOException {
    writeLine(RecordJson.formatKeptRecord(record, formerCheckpointIds));
  }

  /** Copies a line that {@link #writeRecord} has written to another object. */
  void writeLine(byte[] line) throws IOException {
    if (block.getPosition() >= FULL_BLOCK_BYTES) {
      endBlock();
    }
    OutputRecords.appendRecord(block, null, 0, line, line.length);
    blockRecordCount++;
  }

  /** Stores nothing and returns the default instance if there is no record. */
  CheckpointObject commitObject() throws IOException {
    if (blockRecordCount == 0) {
      return CheckpointObject.getDefaultInstance();
    }
    endBlock();
    return writer.commitObject();
  }

  @Override
  public void close() throws IOException {
    writer.close();
  }

  private void endBlock() throws IOException {
    writer.writeOutputBlock(
        OutputRecords.REJECTED_SINK,
        checkpointId,
        blockRecordCount,
        BlockContent.wrapArray(block.getArray()),
        block.getPosition());
    block.reset();
    blockRecordCount = 0;
  }
}
