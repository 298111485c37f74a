package io.keyflow.worker.shuffle;

import io.keyflow.protocol.control.AttemptFailure;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.worker.shuffle.ShuffleMessage.Credit;
import io.keyflow.worker.shuffle.ShuffleMessage.Delivery;
import io.keyflow.worker.shuffle.ShuffleMessage.Transfer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries all channels of one epoch between this worker and one peer, in both directions. Every
 * message takes along the open batches and the credit of all those channels.
 *
 * <p>Invariant (B1): a link uses one connection only. The peer therefore receives a prefix of each
 * channel, and the loss of that connection fails the attempt.
 *
 * <p>Thread ownership: the exchange thread.
 */
final class PeerLink {
  /** A message ends at this size, so that the receiver can start on it early. */
  private static final int FULL_MESSAGE_BYTES = 256 << 10;

  private record Outbound(int channelId, Channel channel, ChannelWriter writer) {}

  private final long epoch;
  private final int hopCount;
  private final WorkerDescriptor peer;
  private final LinkKind kind;
  private final Consumer<AttemptFailure> failureHandler;

  /** Runs at the first message from the peer, which shows that both ends have this link. */
  private final Runnable contactListener;

  private final List<Outbound> outbounds = new ArrayList<>();
  private final List<InboundChannel> inbounds = new ArrayList<>();
  private @Nullable PeerConnection connection;
  private boolean hasFailed;
  private boolean hasSent;
  private boolean hasReceived;

  PeerLink(
      long epoch,
      int hopCount,
      WorkerDescriptor peer,
      LinkKind kind,
      Consumer<AttemptFailure> failureHandler,
      Runnable contactListener) {
    this.contactListener = contactListener;
    this.epoch = epoch;
    this.hopCount = hopCount;
    this.peer = peer;
    this.kind = kind;
    this.failureHandler = failureHandler;
  }

  WorkerDescriptor getPeer() {
    return peer;
  }

  LinkKind getKind() {
    return kind;
  }

  void addOutbound(int channelId, Channel channel, ChannelWriter writer) {
    outbounds.add(new Outbound(channelId, channel, writer));
  }

  void addInbound(InboundChannel inbound) {
    inbounds.add(inbound);
  }

  boolean needsConnection() {
    return connection == null && !hasFailed;
  }

  /** Starts to use an established connection, unless this link has already had one. */
  void bindConnection(PeerConnection established) {
    if (needsConnection()) {
      connection = established;
      established.takeDeferredTransfers(epoch).forEach(this::receiveTransfer);
    }
  }

  /** Fails the attempt if this link has a connection. */
  void failLink(String cause) {
    if (connection == null) {
      return;
    }
    connection = null;
    hasFailed = true;
    failureHandler.accept(
        AttemptFailure.newBuilder()
            .setKind(AttemptFailure.Kind.KIND_CHANNEL)
            .setPeerIncarnation(peer.getIncarnation())
            .setMessage(
                "The shuffle connection to worker '%s' failed: %s".formatted(peer.getName(), cause))
            .build());
  }

  void receiveTransfer(Transfer transfer) {
    if (transfer.hopCount() != hopCount) {
      failLink(
          "its exchange has %d hops, expected %d. Set shuffle.exchange to the same value on all workers."
              .formatted(transfer.hopCount(), hopCount));
    }
    if (!hasReceived && !hasFailed) {
      hasReceived = true;
      contactListener.run();
    }
    for (Credit credit : transfer.credits()) {
      for (Outbound outbound : outbounds) {
        if (outbound.channelId() == credit.channelId()) {
          outbound.channel().setCreditLimit(credit.limit());
          outbound.channel().setPauseRequest(credit.pauseRequest());
          outbound.channel().setOffsetsRequested(credit.areOffsetsRequested());
        }
      }
    }
    for (Delivery delivery : transfer.deliveries()) {
      if (!hasFailed) {
        deliverElement(delivery);
      }
    }
  }

  /**
   * Returns whether the first message, a full batch, a marker or credit that the peer needs is
   * waiting.
   */
  boolean hasUrgentContent() {
    if (!hasSent) {
      return connection != null;
    }
    for (Outbound outbound : outbounds) {
      if (outbound.channel().hasElements() || outbound.writer().hasUrgentProgress()) {
        return connection != null;
      }
    }
    return hasUrgentCredit();
  }

  boolean hasUrgentCredit() {
    for (InboundChannel inbound : inbounds) {
      if (inbound.isCreditUrgent()) {
        return connection != null;
      }
    }
    return false;
  }

  /** Returns whether a partly filled batch or a watermark is waiting. */
  boolean hasDeferrableContent() {
    for (Outbound outbound : outbounds) {
      if (outbound.writer().hasPendingElements()) {
        return connection != null;
      }
    }
    return false;
  }

  boolean hasPendingOffsets() {
    for (Outbound outbound : outbounds) {
      if (outbound.writer().hasPendingOffsets()) {
        return connection != null;
      }
    }
    return false;
  }

  /** Sends everything that is waiting. Credit was checked when it was written. */
  void sendContent() {
    if (connection == null) {
      return;
    }
    hasSent = true;
    List<Credit> credits = new ArrayList<>();
    for (InboundChannel inbound : inbounds) {
      credits.add(inbound.announceCredit());
    }
    List<Delivery> deliveries = new ArrayList<>();
    int messageBytes = 0;
    for (Outbound outbound : outbounds) {
      outbound.writer().flush();
      StreamElement element;
      while ((element = outbound.channel().pollElement()) != null) {
        if (messageBytes >= FULL_MESSAGE_BYTES) {
          connection.sendMessage(new Transfer(epoch, hopCount, credits, deliveries));
          deliveries.clear();
          messageBytes = 0;
        }
        if (element instanceof Progress progress) {
          element = connection.getPeerClock().convertProgress(progress);
        } else if (element instanceof RecordBatch) {
          connection.sendTableUpdateIfChanged();
        }
        deliveries.add(new Delivery(outbound.channelId(), element));
        messageBytes += element.getSizeBytes();
      }
    }
    connection.sendMessage(new Transfer(epoch, hopCount, credits, deliveries));
  }

  private void deliverElement(Delivery delivery) {
    for (InboundChannel inbound : inbounds) {
      if (inbound.getChannelId() == delivery.channelId()) {
        inbound.receiveElement(delivery.element());
        return;
      }
    }
    failLink("it sent data on unknown channel " + delivery.channelId());
  }
}
