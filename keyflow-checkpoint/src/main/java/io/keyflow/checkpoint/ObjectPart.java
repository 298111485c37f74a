package io.keyflow.checkpoint;

import com.google.protobuf.ByteString;
import io.keyflow.api.connector.ObjectUpload;
import io.keyflow.protocol.manifest.CheckpointObject;
import java.util.List;

/**
 * A checkpoint object in memory, whose blocks another worker copies into its own object (D4).
 *
 * @param object describes {@code content}
 */
public record ObjectPart(CheckpointObject object, ByteString content) {
  /** Collects the content of a part. Thread ownership: one thread at a time. */
  public static final class Buffer implements ObjectUpload {
    private final ByteString.Output content = ByteString.newOutput();

    @Override
    public void write(byte[] array, int offset, int length) {
      content.write(array, offset, length);
    }

    @Override
    public void commit() {}

    @Override
    public void close() {}

    public ByteString getContent() {
      return content.toByteString();
    }
  }

  /** Returns the entries of all blocks in offset order. */
  public List<BlockEntry> listBlocks() throws CorruptCheckpointException {
    CorruptCheckpointException.checkField(
        object.getName(), "the size", content.size(), object.getSizeBytes());
    return ObjectIndex.decodeIndex(
        object, content.substring(Math.toIntExact(object.getIndexOffset())).toByteArray());
  }

  ByteString getStoredBytes(BlockEntry entry) {
    return content.substring((int) entry.offset(), (int) entry.getEndOffset());
  }
}
