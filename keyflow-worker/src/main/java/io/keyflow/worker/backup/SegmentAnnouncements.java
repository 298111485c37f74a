package io.keyflow.worker.backup;

import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.backup.BackupRequest;
import io.keyflow.protocol.backup.SegmentAnnouncement;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.runtime.transport.Connection;
import io.keyflow.runtime.transport.ConnectionHandler;
import io.keyflow.runtime.transport.Transport;
import io.keyflow.state.cold.SegmentId;
import io.keyflow.state.cold.SegmentUsage;
import io.keyflow.worker.segment.SegmentService;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Lets holders download a new segment before their copies refer to it, so that a promotion needs no
 * store (M8). A holder that misses an announcement downloads the segment later.
 *
 * <p>Thread ownership: the transfer thread.
 */
final class SegmentAnnouncements {
  /** After this time a holder is late, and is not awaited again until it has replied. */
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private static final int MAX_UNCONFIRMED_COUNT = 1024;

  private final Transport transport;
  private final long incarnation;
  private final SegmentService segments;
  private final Map<Long, HolderLink> linksByHolder = new HashMap<>();
  private final Map<Long, Connection> connectionsByOwner = new HashMap<>();

  SegmentAnnouncements(Transport transport, long incarnation, SegmentService segments) {
    this.transport = transport;
    this.incarnation = incarnation;
    this.segments = segments;
  }

  /** Runs {@code listener} once each holder has replied, has failed or is late. */
  void announceSegments(
      Map<WorkerDescriptor, BitSet> keyGroupsByHolder,
      List<SegmentUsage> newSegments,
      Runnable listener) {
    var remainingCount = new AtomicInteger(keyGroupsByHolder.size() + 1);
    Runnable countReply =
        () -> {
          if (remainingCount.decrementAndGet() == 0) {
            listener.run();
          }
        };
    keyGroupsByHolder.forEach(
        (holder, keyGroups) ->
            linksByHolder
                .computeIfAbsent(holder.getIncarnation(), _ -> new HolderLink(holder))
                .sendAnnouncement(encodeSegments(newSegments, keyGroups), countReply));
    countReply.run();
  }

  ConnectionHandler acceptOwner(Connection connection, long owner) {
    Connection previous = connectionsByOwner.put(owner, connection);
    if (previous != null) {
      previous.close();
    }
    return new ConnectionHandler() {
      @Override
      public void onFrame(ByteBuf frame) throws IOException {
        SegmentAnnouncement message = SegmentAnnouncement.parseFrom(frame.nioBuffer());
        SegmentAnnouncement reply = createReply(message);
        segments.prefetchSegments(
            decodeSegments(message),
            () -> transport.getScheduler().execute(() -> connection.sendMessage(reply)));
      }

      @Override
      public void onClosed(String cause) {
        connectionsByOwner.remove(owner, connection);
      }
    };
  }

  /** A lost machine does not close its connections. */
  void retainPeers(Set<Long> peers) {
    for (long owner : List.copyOf(connectionsByOwner.keySet())) {
      Connection connection = peers.contains(owner) ? null : connectionsByOwner.remove(owner);
      if (connection != null) {
        connection.close();
      }
    }
    for (HolderLink link : List.copyOf(linksByHolder.values())) {
      if (!peers.contains(link.holderIncarnation)) {
        link.close();
      }
    }
  }

  private static SegmentAnnouncement encodeSegments(List<SegmentUsage> all, BitSet keyGroups) {
    SegmentId id = all.getFirst().id();
    SegmentAnnouncement.Builder message =
        SegmentAnnouncement.newBuilder()
            .setCheckpointId(id.checkpointId())
            .setNonce(id.nonce())
            .setPackBytes(id.packBytes());
    for (SegmentUsage segment : all) {
      if (keyGroups.get(segment.keyGroup())) {
        message.addPackOffsets(segment.id().packOffset()).addSizesBytes(segment.sizeBytes());
      }
    }
    return message.build();
  }

  /** A download needs neither the key groups nor the live sizes. */
  private static List<SegmentUsage> decodeSegments(SegmentAnnouncement message) {
    List<SegmentUsage> decoded = new ArrayList<>();
    for (int index = 0; index < message.getSizesBytesCount(); index++) {
      var id =
          new SegmentId(
              message.getCheckpointId(),
              message.getNonce(),
              message.getPackOffsets(index),
              message.getPackBytes());
      decoded.add(new SegmentUsage(id, 0, message.getSizesBytes(index), 0));
    }
    return decoded;
  }

  private static SegmentAnnouncement createReply(SegmentAnnouncement message) {
    return SegmentAnnouncement.newBuilder()
        .setCheckpointId(message.getCheckpointId())
        .setNonce(message.getNonce())
        .build();
  }

  private final class HolderLink implements ConnectionHandler {
    private final long holderIncarnation;
    private final Connection connection;
    private final Map<SegmentAnnouncement, Runnable> listeners = new LinkedHashMap<>();
    private int unconfirmedCount;
    private boolean isLate;

    HolderLink(WorkerDescriptor holder) {
      holderIncarnation = holder.getIncarnation();
      connection =
          transport.connect(
              new NodeAddress(holder.getHost(), holder.getPort()).getTransferEndpoint(), this);
      connection.sendMessage(
          BackupRequest.newBuilder()
              .setOwnerIncarnation(incarnation)
              .setHolderIncarnation(holderIncarnation)
              .setSegmentAnnouncements(true)
              .build());
    }

    void sendAnnouncement(SegmentAnnouncement announcement, Runnable listener) {
      connection.sendMessage(announcement);
      if (isLate) {
        listener.run();
      } else {
        SegmentAnnouncement reply = createReply(announcement);
        listeners.put(reply, listener);
        transport.getScheduler().schedule(TIMEOUT, () -> expireAnnouncement(reply));
      }
      if (++unconfirmedCount > MAX_UNCONFIRMED_COUNT) {
        close();
      }
    }

    void close() {
      connection.close();
      onClosed("closed by the owner");
    }

    @Override
    public void onFrame(ByteBuf frame) throws IOException {
      Runnable listener = listeners.remove(SegmentAnnouncement.parseFrom(frame.nioBuffer()));
      isLate &= --unconfirmedCount > 0;
      if (listener != null) {
        listener.run();
      }
    }

    @Override
    public void onClosed(String cause) {
      linksByHolder.remove(holderIncarnation, this);
      releaseListeners();
    }

    private void expireAnnouncement(SegmentAnnouncement reply) {
      if (listeners.containsKey(reply)) {
        isLate = true;
        releaseListeners();
      }
    }

    private void releaseListeners() {
      List<Runnable> released = List.copyOf(listeners.values());
      listeners.clear();
      released.forEach(Runnable::run);
    }
  }
}
