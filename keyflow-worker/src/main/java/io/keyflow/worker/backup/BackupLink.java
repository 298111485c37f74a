package io.keyflow.worker.backup;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.keyflow.checkpoint.BlockContent;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.backup.BackupRequest;
import io.keyflow.protocol.backup.CheckpointEnd;
import io.keyflow.protocol.backup.HolderMessage;
import io.keyflow.protocol.backup.OwnerItem;
import io.keyflow.protocol.backup.OwnerMessage;
import io.keyflow.protocol.backup.SessionStart;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.id.OwnershipEpoch;
import io.keyflow.runtime.events.EventLog;
import io.keyflow.runtime.transport.Connection;
import io.keyflow.runtime.transport.ConnectionHandler;
import io.keyflow.runtime.transport.Transport;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;

/**
 * An owner's connection to one holder. It sends against credit (B3), in one frame for each barrier
 * if that is small, and fails if the holder falls behind (M6).
 *
 * <p>Thread ownership: the transfer thread.
 */
final class BackupLink implements ConnectionHandler {
  /** What the links of one worker share. */
  static final class Context {
    final EventLog eventLog;
    private final Transport transport;
    private final long incarnation;
    private final byte[] frameContent = new byte[FRAME_CONTENT_BYTES];

    Context(Transport transport, long incarnation, EventLog eventLog) {
      this.eventLog = eventLog;
      this.transport = transport;
      this.incarnation = incarnation;
    }
  }

  interface Listener {
    /** The holder has accepted the connection or more content, and holds {@code confirmedId}. */
    void onProgress(CheckpointId confirmedId);

    /** The link is closed. Not called after {@link BackupLink#close}. */
    void onFailure(String cause);
  }

  record Part(BlockContent content, int sizeBytes) {}

  /** The content bytes that may be sent and not received. */
  static final int WINDOW_BYTES = 2 << 20;

  static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  /** Checks are counted, not timed, so that a pause of this process is not the holder's silence. */
  private static final int MAX_SILENT_CHECK_COUNT = 6;

  /** A check is slow if the holder has received less than this since the previous one. */
  private static final int MIN_BYTES_PER_CHECK = WINDOW_BYTES / 4;

  /** An acknowledgement waits for a confirmation for this many slow checks (M9). */
  private static final int MAX_AWAITED_SLOW_CHECK_COUNT = 2;

  /** Bounds the changes that wait for a holder that is slow, but not silent. */
  private static final int MAX_UNCONFIRMED_CHECKPOINT_COUNT = 16;

  private static final int FRAME_CONTENT_BYTES = 128 << 10;

  /** A message, and the content that follows it. */
  private record Item(OwnerItem message, Queue<Part> parts, Runnable release) {}

  /** {@code slowCheckCount} is the link's count when the checkpoint was sent. */
  private record UnconfirmedCheckpoint(long id, long slowCheckCount) {}

  private final Context context;
  private final Listener listener;
  private final Connection connection;
  private final Queue<Item> items = new ArrayDeque<>();
  private final Queue<UnconfirmedCheckpoint> unconfirmedCheckpoints = new ArrayDeque<>();
  private boolean isFirstItemStarted;
  private int partOffset;
  private long queuedBytes;
  private long sentBytes;
  private long receivedBytes;
  private long checkedBytes;
  private long slowCheckCount;
  private int silentCheckCount;
  private boolean isAccepted;
  private boolean isClosed;

  /** {@code handoffEpoch} is NONE unless the holder is a future owner. */
  BackupLink(
      Context context, WorkerDescriptor holder, OwnershipEpoch handoffEpoch, Listener listener) {
    this.context = context;
    this.listener = listener;
    connection =
        context.transport.connect(
            new NodeAddress(holder.getHost(), holder.getPort()).getTransferEndpoint(), this);
    connection.sendMessage(
        BackupRequest.newBuilder()
            .setOwnerIncarnation(context.incarnation)
            .setHolderIncarnation(holder.getIncarnation())
            .setHandoffEpoch(handoffEpoch.value())
            .build());
  }

  /** Until the holder has answered, no checkpoint waits for it. */
  boolean isAccepted() {
    return isAccepted;
  }

  boolean hasCapacityForSeeds() {
    return isAccepted && !hasBacklog() && unconfirmedCheckpoints.isEmpty();
  }

  /** The changes of the present barrier's other tasks may be queued without being a backlog. */
  boolean hasBacklog() {
    return queuedBytes >= WINDOW_BYTES;
  }

  /** Returns whether the holder is so far behind that no acknowledgement should wait for it. */
  boolean isLate() {
    return countUnconfirmedSlowChecks() > MAX_AWAITED_SLOW_CHECK_COUNT;
  }

  /** Needs no credit, and may pass the queued items. */
  void sendKeepalive() {
    if (isAccepted) {
      connection.sendMessage(OwnerMessage.getDefaultInstance());
    }
  }

  /** Discards what the previous session has not sent. The start goes with the next barrier. */
  void startSession(SessionStart start) {
    discardItems();
    sendContent(OwnerItem.newBuilder().setSessionStart(start).build(), List.of(), () -> {});
  }

  /** {@code release} runs once the parts are no longer read. */
  void sendContent(OwnerItem header, List<Part> parts, Runnable release) {
    items.add(new Item(header, new ArrayDeque<>(parts), release));
    queuedBytes += parts.stream().mapToLong(Part::sizeBytes).sum();
    if (queuedBytes >= FRAME_CONTENT_BYTES) {
      sendFrames();
    }
  }

  void sendCheckpointEnd(CheckpointEnd end) {
    unconfirmedCheckpoints.add(new UnconfirmedCheckpoint(end.getCheckpointId(), slowCheckCount));
    sendContent(OwnerItem.newBuilder().setCheckpointEnd(end).build(), List.of(), () -> {});
    sendFrames();
  }

  /** Returns the timeout that has elapsed, if any. Call it once per {@link #CHECK_INTERVAL}. */
  Optional<String> checkProgress() {
    boolean isWaiting =
        !isAccepted
            || !unconfirmedCheckpoints.isEmpty()
            || sentBytes - receivedBytes >= WINDOW_BYTES;
    silentCheckCount = isWaiting ? silentCheckCount + 1 : 0;
    slowCheckCount += receivedBytes - checkedBytes < MIN_BYTES_PER_CHECK ? 1 : 0;
    checkedBytes = receivedBytes;
    long timeoutMillis = CHECK_INTERVAL.toMillis() * MAX_SILENT_CHECK_COUNT;
    if (silentCheckCount > MAX_SILENT_CHECK_COUNT) {
      return Optional.of("it has sent nothing for %d ms".formatted(timeoutMillis));
    }
    if (countUnconfirmedSlowChecks() > MAX_SILENT_CHECK_COUNT) {
      return Optional.of("it is more than %d ms behind".formatted(timeoutMillis));
    }
    return unconfirmedCheckpoints.size() > MAX_UNCONFIRMED_CHECKPOINT_COUNT
        ? Optional.of("it is %d checkpoints behind".formatted(unconfirmedCheckpoints.size()))
        : Optional.empty();
  }

  void close() {
    isClosed = true;
    discardItems();
    connection.close();
  }

  @Override
  public void onFrame(ByteBuf frame) throws IOException {
    if (isClosed) {
      return;
    }
    HolderMessage message = HolderMessage.parseFrom(frame.nioBuffer());
    isAccepted = true;
    silentCheckCount = 0;
    receivedBytes = message.getReceivedBytes();
    unconfirmedCheckpoints.removeIf(checkpoint -> checkpoint.id() <= message.getCheckpointId());
    sendFrames();
    listener.onProgress(new CheckpointId(message.getCheckpointId()));
  }

  @Override
  public void onClosed(String cause) {
    if (!isClosed) {
      close();
      listener.onFailure(cause);
    }
  }

  private long countUnconfirmedSlowChecks() {
    return unconfirmedCheckpoints.isEmpty()
        ? 0
        : slowCheckCount - unconfirmedCheckpoints.element().slowCheckCount();
  }

  private void discardItems() {
    items.forEach(item -> item.release().run());
    items.clear();
    unconfirmedCheckpoints.clear();
    isFirstItemStarted = false;
    partOffset = 0;
    queuedBytes = 0;
  }

  /** Sends the queued items, as far as the credit allows. */
  void sendFrames() {
    while (!items.isEmpty() && sentBytes - receivedBytes < WINDOW_BYTES) {
      OwnerMessage.Builder message = OwnerMessage.newBuilder();
      int position = 0;
      while (!items.isEmpty() && position < FRAME_CONTENT_BYTES) {
        position = addFirstItem(message, position);
      }
      sentBytes += position;
      queuedBytes -= position;
      sendMessage(message.build());
    }
  }

  /** Adds as much of the first item as fits, and returns the new end of the frame's content. */
  private int addFirstItem(OwnerMessage.Builder message, int start) {
    Item item = items.element();
    if (!isFirstItemStarted) {
      isFirstItemStarted = true;
      message.addItems(item.message());
    }
    int position = start;
    while (!item.parts().isEmpty() && position < FRAME_CONTENT_BYTES) {
      Part part = item.parts().element();
      int length = Math.min(part.sizeBytes() - partOffset, FRAME_CONTENT_BYTES - position);
      part.content().copyTo(partOffset, context.frameContent, position, length);
      position += length;
      partOffset += length;
      if (partOffset == part.sizeBytes()) {
        partOffset = 0;
        item.parts().remove();
      }
    }
    if (position > start) {
      message.addItems(
          OwnerItem.newBuilder()
              .setContent(
                  UnsafeByteOperations.unsafeWrap(context.frameContent, start, position - start)));
    }
    if (item.parts().isEmpty()) {
      isFirstItemStarted = false;
      items.remove().release().run();
    }
    return position;
  }

  /** Encodes into a pooled buffer, because the content of a seed would churn the heap. */
  private void sendMessage(OwnerMessage message) {
    int sizeBytes = message.getSerializedSize();
    ByteBuf frame = context.transport.getAllocator().buffer(sizeBytes);
    try {
      CodedOutputStream output = CodedOutputStream.newInstance(frame.nioBuffer(0, sizeBytes));
      message.writeTo(output);
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    connection.send(frame.writerIndex(sizeBytes));
  }
}
