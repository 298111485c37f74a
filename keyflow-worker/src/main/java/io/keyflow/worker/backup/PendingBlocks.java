package io.keyflow.worker.backup;

import com.google.protobuf.ByteString;
import io.keyflow.protocol.backup.BlocksHeader;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.state.ByteQueue;

/**
 * One task's blocks of one barrier, kept off-heap until their checkpoint completes.
 *
 * <p>Thread ownership: the transfer thread.
 */
final class PendingBlocks {

  private final BlocksHeader header;
  private final long sizeBytes;
  private final ByteQueue content = new ByteQueue();
  private long receivedBytes;

  PendingBlocks(BlocksHeader header) {
    this.header = header;
    long totalBytes = 0;
    for (int index = 0; index < header.getSizesBytesCount(); index++) {
      totalBytes += header.getSizesBytes(index);
    }
    sizeBytes = totalBytes;
  }

  CheckpointId getCheckpointId() {
    return new CheckpointId(header.getCheckpointId());
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  long getReceivedBytes() {
    return receivedBytes;
  }

  boolean isComplete() {
    return receivedBytes >= sizeBytes;
  }

  void addContent(ByteString part) {
    content.addBytes(part.asReadOnlyByteBuffer());
    receivedBytes += part.size();
  }

  /** Frees the blocks while it applies them. */
  void applyTo(KeyGroupCopies copies) {
    copies.applyBlocks(header, content);
  }

  void close() {
    content.close();
  }
}
