package io.keyflow.coordinator.lease;

import io.keyflow.protocol.control.CoordinatorMessage;
import io.keyflow.protocol.control.DatagramSession;
import io.keyflow.protocol.control.LeaseRequest;
import io.keyflow.runtime.transport.Connection;
import io.keyflow.runtime.transport.DatagramAuthenticator;
import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * The heartbeats that belong to one control connection.
 *
 * <p>Thread ownership: the liveness thread. Any thread may call {@link #getLatestReceipt}.
 */
public final class HeartbeatSession {
  /** A worker that does not read would receive further replies too late to use them. */
  private static final long MAX_QUEUED_BYTES = 1 << 20;

  /** A heartbeat, and when this coordinator read it. */
  public record Receipt(LeaseRequest request, long timeNanos) {
    /** Precedes the first heartbeat, and has the sequence 0. */
    public static final Receipt NONE = new Receipt(LeaseRequest.getDefaultInstance(), 0);
  }

  final long incarnation;
  final DatagramSession credentials;
  final DatagramAuthenticator authenticator;
  private final Connection connection;
  private volatile Receipt latestReceipt = Receipt.NONE;
  private long latestDatagramSequence;

  public HeartbeatSession(Connection connection, long incarnation, RandomGenerator random) {
    this.connection = connection;
    this.incarnation = incarnation;
    this.credentials = DatagramAuthenticator.createSession(random);
    this.authenticator =
        new DatagramAuthenticator(credentials, DatagramAuthenticator.Role.COORDINATOR);
  }

  public Receipt getLatestReceipt() {
    return latestReceipt;
  }

  void setLatestReceipt(Receipt receipt) {
    latestReceipt = receipt;
  }

  /** Returns empty for a forged, repeated or overtaken datagram. */
  Optional<LeaseRequest> acceptDatagram(byte[] datagram) {
    Optional<LeaseRequest> accepted =
        authenticator
            .decodeDatagram(datagram, LeaseRequest.parser())
            .filter(request -> request.getSequence() > latestDatagramSequence);
    accepted.ifPresent(request -> latestDatagramSequence = request.getSequence());
    return accepted;
  }

  void sendOnConnection(CoordinatorMessage message) {
    if (connection.getQueuedBytes() < MAX_QUEUED_BYTES) {
      connection.sendMessage(message);
    }
  }

  /** Answers a ping. Any thread may call it. */
  public void sendReceipt() {
    sendOnConnection(LeaseGrantor.HEARTBEAT_RECEIPT);
  }
}
