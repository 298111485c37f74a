package io.keyflow.worker.backup;

import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.backup.BackupRequest;
import io.keyflow.protocol.backup.HolderMessage;
import io.keyflow.protocol.backup.LogPart;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.runtime.transport.Connection;
import io.keyflow.runtime.transport.ConnectionHandler;
import io.keyflow.runtime.transport.Transport;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The connection to this worker's writer, and those of the workers for which it writes.
 *
 * <p>Invariant (B3): a connection has at most one unconfirmed part.
 *
 * <p>Thread ownership: the transfer thread, except for the methods of {@link LogParts}.
 */
final class LogPartExchange implements LogParts {
  private final Transport transport;
  private final long incarnation;
  private final Map<Long, Connection> connectionsBySender = new HashMap<>();
  private volatile BiConsumer<Long, LogPart> receiver = (_, _) -> {};
  private @Nullable WriterLink link;

  LogPartExchange(Transport transport, long incarnation) {
    this.transport = transport;
    this.incarnation = incarnation;
  }

  @Override
  public void sendPart(WorkerDescriptor writer, LogPart part, Runnable onReceived) {
    transport
        .getScheduler()
        .execute(
            () -> {
              if (link == null || !link.isReadyFor(writer)) {
                closeLink();
                link = new WriterLink(writer);
              }
              link.onReceived = onReceived;
              link.connection.sendMessage(part);
            });
  }

  @Override
  public void setReceiver(BiConsumer<Long, LogPart> newReceiver) {
    receiver = newReceiver;
  }

  ConnectionHandler acceptSender(Connection connection, long sender) {
    Connection previous = connectionsBySender.put(sender, connection);
    if (previous != null) {
      previous.close();
    }
    return new ConnectionHandler() {
      @Override
      public void onFrame(ByteBuf frame) throws IOException {
        LogPart part = LogPart.parseFrom(frame.nioBuffer());
        receiver.accept(sender, part);
        connection.sendMessage(
            HolderMessage.newBuilder().setCheckpointId(part.getCheckpointId()).build());
      }

      @Override
      public void onClosed(String cause) {
        connectionsBySender.remove(sender, connection);
      }
    };
  }

  /** A lost machine does not close its connections. */
  void retainSenders(Set<Long> senders) {
    connectionsBySender.forEach(
        (sender, connection) -> {
          if (!senders.contains(sender)) {
            connection.close();
          }
        });
  }

  void closeLink() {
    if (link != null) {
      link.connection.close();
      link = null;
    }
  }

  private final class WriterLink implements ConnectionHandler {
    private final long writerIncarnation;
    private final Connection connection;
    private @Nullable Runnable onReceived;
    private boolean isClosed;

    WriterLink(WorkerDescriptor writer) {
      writerIncarnation = writer.getIncarnation();
      connection =
          transport.connect(
              new NodeAddress(writer.getHost(), writer.getPort()).getTransferEndpoint(), this);
      connection.sendMessage(
          BackupRequest.newBuilder()
              .setOwnerIncarnation(incarnation)
              .setHolderIncarnation(writerIncarnation)
              .setLogParts(true)
              .build());
    }

    boolean isReadyFor(WorkerDescriptor writer) {
      return !isClosed && onReceived == null && writer.getIncarnation() == writerIncarnation;
    }

    @Override
    public void onFrame(ByteBuf frame) {
      Runnable listener = onReceived;
      onReceived = null;
      if (listener != null) {
        listener.run();
      }
    }

    @Override
    public void onClosed(String cause) {
      isClosed = true;
    }
  }
}
