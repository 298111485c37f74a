package io.keyflow.worker.backup;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.protocol.backup.HolderMessage;
import io.keyflow.protocol.backup.OwnerItem;
import io.keyflow.protocol.backup.OwnerMessage;
import io.keyflow.runtime.transport.Connection;
import io.keyflow.runtime.transport.ConnectionHandler;
import io.netty.buffer.ByteBuf;
import java.io.IOException;

/**
 * A holder's end of a {@link BackupLink}. It decodes the items, and returns credit and
 * confirmations.
 *
 * <p>Thread ownership: the transfer thread.
 */
abstract class HolderConnection implements ConnectionHandler {
  /** Protobuf would copy each direct buffer to a new array. */
  private static final ThreadLocal<ByteWriter> FRAME_BUFFER =
      ThreadLocal.withInitial(ByteWriter::new);

  private final Connection connection;
  private long receivedBytes;
  private long confirmedCheckpointId;
  private HolderMessage reported = HolderMessage.getDefaultInstance();
  private boolean isClosed;

  HolderConnection(Connection connection) {
    this.connection = connection;
  }

  /** Must copy the content of {@code item}, whose frame is released afterwards. */
  abstract void addItem(OwnerItem item) throws IOException;

  /** Follows the last item of each frame. */
  abstract void finishFrame() throws IOException;

  @Override
  public final void onFrame(ByteBuf frame) throws IOException {
    if (isClosed) {
      return;
    }
    int sizeBytes = frame.readableBytes();
    byte[] array = FRAME_BUFFER.get().ensureWritable(sizeBytes);
    frame.getBytes(frame.readerIndex(), array, 0, sizeBytes);
    CodedInputStream input = UnsafeByteOperations.unsafeWrap(array, 0, sizeBytes).newCodedInput();
    input.enableAliasing(true);
    for (OwnerItem item : OwnerMessage.parseFrom(input).getItemsList()) {
      receivedBytes += item.getContent().size();
      addItem(item);
    }
    finishFrame();
    if (confirmedCheckpointId > reported.getCheckpointId()
        || receivedBytes - reported.getReceivedBytes() >= BackupLink.WINDOW_BYTES / 4) {
      reportProgress();
    }
  }

  final void confirmCheckpoint(long checkpointId) {
    confirmedCheckpointId = checkpointId;
  }

  /** The first report accepts the connection. */
  final void reportProgress() {
    if (!isClosed) {
      reported =
          HolderMessage.newBuilder()
              .setReceivedBytes(receivedBytes)
              .setCheckpointId(confirmedCheckpointId)
              .build();
      connection.sendMessage(reported);
    }
  }

  void close() {
    isClosed = true;
    connection.close();
  }
}
