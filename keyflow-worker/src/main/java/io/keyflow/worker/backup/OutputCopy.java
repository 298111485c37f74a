package io.keyflow.worker.backup;

import com.google.protobuf.ByteString;
import io.keyflow.protocol.backup.OutputHeader;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.state.SharedBytes;
import io.keyflow.worker.task.OutputBlock;
import io.keyflow.worker.task.TaggedOutput;
import java.util.ArrayList;
import java.util.List;

/**
 * A copy of one block of an owner's unpublished output. It is off-heap, where the memory limit
 * counts it (L9): one worker can hold the full output buffers of many owners.
 *
 * <p>Thread ownership: the transfer thread.
 */
final class OutputCopy {
  private final OutputHeader header;
  private final List<SharedBytes> chunks = new ArrayList<>();
  private int receivedBytes;

  OutputCopy(OutputHeader header) {
    this.header = header;
  }

  CheckpointId getCheckpointId() {
    return new CheckpointId(header.getCheckpointId());
  }

  int getSizeBytes() {
    return header.getSizeBytes();
  }

  boolean isComplete() {
    return receivedBytes >= getSizeBytes();
  }

  void addContent(ByteString content) {
    chunks.add(new SharedBytes(content.asReadOnlyByteBuffer()));
    receivedBytes += content.size();
  }

  TaggedOutput copyToHeap() {
    var records = new byte[getSizeBytes()];
    int position = 0;
    for (SharedBytes chunk : chunks) {
      chunk.copyTo(0, records, position, chunk.getLength());
      position += chunk.getLength();
    }
    return new TaggedOutput(
        getCheckpointId(),
        header.getSink(),
        new OutputBlock(header.getSinkIndex(), header.getRecordCount(), records));
  }

  void close() {
    chunks.forEach(SharedBytes::release);
    chunks.clear();
  }
}
