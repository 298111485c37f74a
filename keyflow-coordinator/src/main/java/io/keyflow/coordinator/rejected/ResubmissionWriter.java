package io.keyflow.coordinator.rejected;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.BlockContent;
import io.keyflow.checkpoint.CheckpointObjectWriter;
import io.keyflow.checkpoint.Resubmissions;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.protocol.rejected.Resubmission;
import io.keyflow.protocol.rejected.ResubmittedRecord;
import java.io.Closeable;
import java.io.IOException;
import java.util.Set;
import java.util.TreeSet;

/** Streams the records of one resubmission to a new object. Confined to one thread. */
final class ResubmissionWriter implements Closeable {
  /** A worker feeds a block without checking for credit or barriers. */
  private static final int FULL_BLOCK_BYTES = 64 << 10;

  private final CheckpointObjectWriter writer;
  private final long sequence;
  private final ByteWriter block = new ByteWriter();
  private final Set<String> sinks = new TreeSet<>();
  private int blockRecordCount;
  private long recordCount;

  ResubmissionWriter(CheckpointStore store, String objectName, long sequence) throws IOException {
    this.writer = new CheckpointObjectWriter(store, objectName, sequence);
    this.sequence = sequence;
  }

  void writeRecord(ResubmittedRecord record) throws IOException {
    Resubmissions.appendRecord(block, record);
    blockRecordCount++;
    recordCount++;
    if (!record.getSink().isEmpty()) {
      sinks.add(record.getSink());
    }
    if (block.getPosition() >= FULL_BLOCK_BYTES) {
      endBlock();
    }
  }

  Resubmission commitResubmission(long startTimeMillis) throws IOException {
    endBlock();
    CheckpointObject object = writer.commitObject();
    return Resubmission.newBuilder()
        .setSequence(sequence)
        .setObjectName(object.getName())
        .setSizeBytes(object.getSizeBytes())
        .setIndexOffset(object.getIndexOffset())
        .setRecordCount(recordCount)
        .setStartTimeMillis(startTimeMillis)
        .addAllSinks(sinks)
        .build();
  }

  @Override
  public void close() throws IOException {
    writer.close();
  }

  private void endBlock() throws IOException {
    if (blockRecordCount > 0) {
      writer.writeOutputBlock(
          Resubmissions.BLOCK_NAME,
          sequence,
          blockRecordCount,
          BlockContent.wrapArray(block.getArray()),
          block.getPosition());
      block.reset();
      blockRecordCount = 0;
    }
  }
}
