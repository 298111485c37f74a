package io.keyflow.worker.control;

import io.keyflow.protocol.control.CoordinatorMessage;
import io.keyflow.protocol.control.LeaseRequest;
import io.keyflow.protocol.control.WorkerMessage;
import io.keyflow.runtime.transport.Connection;
import io.keyflow.runtime.transport.DatagramAuthenticator;
import io.keyflow.runtime.transport.DatagramTransport;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The path of heartbeats to one coordinator, for the life of one connection. They travel as
 * datagrams, and also on the connection while those get no reply, as behind a firewall.
 *
 * <p>Thread ownership: the liveness thread. Any thread may call {@link #usesConnection}.
 */
final class HeartbeatRoute {
  private static final Logger LOG = LoggerFactory.getLogger(HeartbeatRoute.class);

  /** Tolerates one lost datagram, and uses the connection long before the lease ends. */
  private static final int FALLBACK_INTERVAL_COUNT = 3;

  private static final int FALLBACK_REPLY_COUNT_BEFORE_WARNING = 100;

  private record Session(InetSocketAddress address, long id, DatagramAuthenticator authenticator) {}

  private final Connection connection;
  private @Nullable Session session;
  private final AtomicLong unansweredIntervalCount = new AtomicLong(FALLBACK_INTERVAL_COUNT);
  private long fallbackReplyCount;

  HeartbeatRoute(Connection connection) {
    this.connection = connection;
  }

  void startSession(InetSocketAddress address, long id, DatagramAuthenticator authenticator) {
    session = new Session(address, id, authenticator);
  }

  void startInterval() {
    unansweredIntervalCount.incrementAndGet();
  }

  boolean usesConnection() {
    return unansweredIntervalCount.get() >= FALLBACK_INTERVAL_COUNT;
  }

  void sendDatagram(LeaseRequest request, DatagramTransport transport) {
    if (session != null) {
      transport.sendDatagram(session.address(), session.authenticator().encodeDatagram(request));
    }
  }

  void sendFallbackIfNeeded(LeaseRequest request) {
    if (usesConnection()
        && connection.getQueuedBytes() < CoordinatorLink.MAX_QUEUED_HEARTBEAT_BYTES) {
      connection.sendMessage(WorkerMessage.newBuilder().setLeaseRequest(request).build());
    }
  }

  /** Returns empty unless this route's coordinator has sent {@code datagram}. */
  Optional<CoordinatorMessage> acceptDatagram(byte[] datagram) {
    if (session == null || session.id() != DatagramAuthenticator.readSessionId(datagram)) {
      return Optional.empty();
    }
    Optional<CoordinatorMessage> reply =
        session.authenticator().decodeDatagram(datagram, CoordinatorMessage.parser());
    if (reply.isPresent()) {
      unansweredIntervalCount.set(0);
      fallbackReplyCount = 0;
    }
    return reply;
  }

  void recordFallbackReply() {
    if (session != null && ++fallbackReplyCount == FALLBACK_REPLY_COUNT_BEFORE_WARNING) {
      LOG.warn(
          "Coordinator {} answers over TCP but not over UDP, so a lost packet or a busy control thread can interrupt this worker's lease. Permit UDP to that port, and its replies.",
          session.address());
    }
  }

  boolean areDatagramsBlocked() {
    return fallbackReplyCount >= FALLBACK_REPLY_COUNT_BEFORE_WARNING;
  }
}
