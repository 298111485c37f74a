package io.keyflow.worker.shuffle;

import static java.util.Objects.requireNonNull;

import io.keyflow.runtime.Clock;
import io.keyflow.runtime.transport.Connection;
import io.keyflow.runtime.transport.ConnectionHandler;
import io.keyflow.worker.shuffle.ShuffleMessage.Hello;
import io.keyflow.worker.shuffle.ShuffleMessage.Ping;
import io.keyflow.worker.shuffle.ShuffleMessage.Pong;
import io.keyflow.worker.shuffle.ShuffleMessage.TableUpdate;
import io.keyflow.worker.shuffle.ShuffleMessage.Transfer;
import io.micrometer.core.instrument.DistributionSummary;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A connection to another worker: its handshake, its liveness, and the transfers that arrive before
 * this worker has entered their epoch. It outlives attempts.
 *
 * <p>Thread ownership: the exchange thread.
 */
final class PeerConnection implements ConnectionHandler {
  /** Receives the events of all connections. */
  interface Listener {
    void onEstablished(PeerConnection connection);

    void onTransfer(PeerConnection connection, Transfer transfer) throws IOException;

    void onClosed(PeerConnection connection, String cause);
  }

  /** What the connections of one worker share. */
  record Context(
      long localIncarnation,
      ShuffleCodec codec,
      Clock clock,
      RoundClock roundClock,
      TableSynchronizer tables,
      DistributionSummary sentMessageBytes) {}

  private static final long UNKNOWN_INCARNATION = 0;
  private static final long NO_REQUEST = Long.MAX_VALUE;

  /** A sender has no credit before the receiver enters the attempt, so it sends only markers. */
  private static final int MAX_DEFERRED_BYTES = 1 << 20;

  private final Context context;
  private final Listener listener;
  private final List<Transfer> deferredTransfers = new ArrayList<>();
  private final PeerClock peerClock = new PeerClock();
  private long deferredBytes;
  private @Nullable Connection connection;
  private long peerIncarnation = UNKNOWN_INCARNATION;
  private boolean isEstablished;
  private boolean isClosed;
  private long lastReceiveNanos;
  private long sentTableChangeCount;
  private long unansweredSinceNanos = NO_REQUEST;

  PeerConnection(Context context, Listener listener) {
    this.context = context;
    this.listener = listener;
  }

  /** Uses an accepted connection, on which the peer will identify itself. */
  void attachInbound(Connection accepted) {
    connection = accepted;
  }

  /** Uses a connection that this worker opened, and starts the handshake. */
  void attachOutbound(Connection opened, long expectedIncarnation) {
    connection = opened;
    peerIncarnation = expectedIncarnation;
    unansweredSinceNanos = context.clock().getElapsedNanos();
    sendMessage(new Hello(context.localIncarnation(), peerIncarnation));
  }

  long getPeerIncarnation() {
    return peerIncarnation;
  }

  PeerClock getPeerClock() {
    return peerClock;
  }

  /** Returns whether nothing has arrived for {@code durationNanos}. */
  boolean isSilentFor(long durationNanos) {
    return context.clock().getElapsedNanos() - lastReceiveNanos >= durationNanos;
  }

  boolean isEstablished() {
    return isEstablished;
  }

  /** Call it before a transfer with records, and after those were written. */
  void sendTableUpdateIfChanged() {
    long changeCount = context.tables().getShuffleChangeCount();
    if (changeCount != sentTableChangeCount) {
      sentTableChangeCount = changeCount;
      sendMessage(new TableUpdate(context.tables().getShuffleVersions()));
    }
  }

  void sendMessage(ShuffleMessage message) {
    long nowNanos = context.clock().getElapsedNanos();
    ByteBuf frame =
        context
            .codec()
            .encodeMessage(message)
            .writeLong(nowNanos)
            .writeLong(peerClock.computeMinOffsetNanos(nowNanos))
            .writeLong(context.roundClock().getOffsetNanos());
    context.sentMessageBytes().record(frame.readableBytes());
    requireNonNull(connection).send(frame);
  }

  /** Asks for a reply if nothing has arrived for {@code silenceNanos} and none is outstanding. */
  void pingIfSilent(long silenceNanos) {
    long nowNanos = context.clock().getElapsedNanos();
    if (unansweredSinceNanos == NO_REQUEST && nowNanos - lastReceiveNanos >= silenceNanos) {
      unansweredSinceNanos = nowNanos;
      sendMessage(new Ping());
    }
  }

  /** Returns whether the handshake or a ping has had no reply for {@code timeoutNanos}. */
  boolean isUnansweredFor(long timeoutNanos) {
    return context.clock().getElapsedNanos() - timeoutNanos >= unansweredSinceNanos;
  }

  /** Keeps a transfer of a future epoch (B1). Only the peer's latest epoch can still run. */
  void deferTransfer(Transfer transfer) throws IOException {
    if (deferredTransfers.isEmpty() || deferredTransfers.getFirst().epoch() != transfer.epoch()) {
      deferredTransfers.clear();
      deferredBytes = 0;
    }
    deferredTransfers.add(transfer);
    deferredBytes += StreamElement.MARKER_SIZE_BYTES * (1L + transfer.credits().size());
    transfer.deliveries().forEach(delivery -> deferredBytes += delivery.element().getSizeBytes());
    if (deferredBytes > MAX_DEFERRED_BYTES) {
      throw new IOException(
          "The peer sent %d bytes of epoch %d without credit; the limit is %d"
              .formatted(deferredBytes, transfer.epoch(), MAX_DEFERRED_BYTES));
    }
  }

  /** Removes and returns the deferred transfers of {@code epoch}. */
  List<Transfer> takeDeferredTransfers(long epoch) {
    List<Transfer> transfers =
        deferredTransfers.stream().filter(transfer -> transfer.epoch() == epoch).toList();
    deferredTransfers.removeIf(transfer -> transfer.epoch() <= epoch);
    return transfers;
  }

  boolean isUsedAfter(long epoch) {
    return !deferredTransfers.isEmpty() && deferredTransfers.getFirst().epoch() > epoch;
  }

  /** Closes the connection and tells the listener before returning. */
  void close(String cause) {
    requireNonNull(connection).close();
    onClosed(cause);
  }

  @Override
  public void onFrame(ByteBuf frame) throws IOException {
    if (isClosed) {
      return;
    }
    int messageBytes = frame.readableBytes() - 3 * Long.BYTES;
    if (messageBytes < 0) {
      throw new IOException("Truncated shuffle frame");
    }
    ShuffleMessage message = context.codec().decodeMessage(frame.readSlice(messageBytes));
    if (isEstablished == (message instanceof Hello)) {
      throw new IOException("Expected exactly one shuffle handshake, as the first message");
    }
    lastReceiveNanos = context.clock().getElapsedNanos();
    long peerNanos = frame.readLong();
    peerClock.addReading(peerNanos, frame.readLong(), lastReceiveNanos);
    context.roundClock().advanceOffset(peerNanos - lastReceiveNanos + frame.readLong());
    unansweredSinceNanos = NO_REQUEST;
    switch (message) {
      case Transfer transfer -> listener.onTransfer(this, transfer);
      case Hello hello -> completeHandshake(hello);
      case TableUpdate update -> context.tables().addPeerVersions(update.versions());
      case Ping _ -> sendMessage(new Pong());
      case Pong _ -> {}
    }
  }

  @Override
  public void onClosed(String cause) {
    if (!isClosed) {
      isClosed = true;
      listener.onClosed(this, cause);
    }
  }

  private void completeHandshake(Hello hello) throws IOException {
    if (hello.receiverIncarnation() != context.localIncarnation()) {
      throw new IOException(
          "The peer expects incarnation %x at this address, but this worker is %x"
              .formatted(hello.receiverIncarnation(), context.localIncarnation()));
    }
    if (peerIncarnation == UNKNOWN_INCARNATION) {
      peerIncarnation = hello.senderIncarnation();
      sendMessage(new Hello(context.localIncarnation(), peerIncarnation));
    }
    isEstablished = true;
    listener.onEstablished(this);
  }
}
