package io.keyflow.worker.backup;

import io.keyflow.protocol.backup.BackupRequest;
import io.keyflow.runtime.transport.Connection;
import io.keyflow.runtime.transport.ConnectionHandler;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Accepts the connections of owners, and passes each to the {@link BackupHolder}, the {@link
 * LogPartExchange}, the {@link SegmentAnnouncements} or the handoff that its request names.
 *
 * <p>Thread ownership: the transfer thread.
 */
final class OwnerAcceptor {
  private final long incarnation;
  private final BackupHolder holder;
  private final LogPartExchange logParts;
  private final SegmentAnnouncements announcements;

  /** Those whose handoff this worker has not heard of yet. */
  private final List<InboundConnection> waitingConnections = new ArrayList<>();

  private @Nullable HandoffStreams handoff;

  OwnerAcceptor(
      long incarnation,
      BackupHolder holder,
      LogPartExchange logParts,
      SegmentAnnouncements announcements) {
    this.announcements = announcements;
    this.logParts = logParts;
    this.incarnation = incarnation;
    this.holder = holder;
  }

  ConnectionHandler acceptConnection(Connection connection) {
    return new InboundConnection(connection);
  }

  /** Adds the segments of the key groups that this worker is about to own. */
  void collectHandoffCopies(List<KeyGroupCopies> result) {
    if (handoff != null) {
      handoff.collectCopies(result);
    }
  }

  void setHandoff(HandoffStreams streams) {
    handoff = streams;
    List<InboundConnection> connections = List.copyOf(waitingConnections);
    waitingConnections.clear();
    connections.forEach(InboundConnection::selectHandler);
  }

  private final class InboundConnection implements ConnectionHandler {
    private final Connection connection;
    private BackupRequest request = BackupRequest.getDefaultInstance();
    private @Nullable ConnectionHandler handler;

    InboundConnection(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void onFrame(ByteBuf frame) throws IOException {
      if (handler != null) {
        handler.onFrame(frame);
        return;
      }
      boolean isFirstFrame = request.getHolderIncarnation() == 0;
      request = BackupRequest.parseFrom(frame.nioBuffer());
      if (!isFirstFrame || request.getHolderIncarnation() != incarnation) {
        throw new IOException("Expected one backup request for incarnation " + incarnation);
      }
      selectHandler();
    }

    @Override
    public void onClosed(String cause) {
      waitingConnections.remove(this);
      if (handler != null) {
        handler.onClosed(cause);
      }
    }

    void selectHandler() {
      if (request.getLogParts()) {
        handler = logParts.acceptSender(connection, request.getOwnerIncarnation());
      } else if (request.getSegmentAnnouncements()) {
        handler = announcements.acceptOwner(connection, request.getOwnerIncarnation());
      } else if (request.getHandoffEpoch() == 0) {
        handler = holder.acceptOwner(connection, request);
      } else if (handoff == null || request.getHandoffEpoch() > handoff.getEpoch().value()) {
        waitingConnections.add(this);
      } else {
        handoff
            .acceptSender(connection, request)
            .ifPresentOrElse(accepted -> handler = accepted, connection::close);
      }
    }
  }
}
