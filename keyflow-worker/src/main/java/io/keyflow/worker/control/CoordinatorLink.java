package io.keyflow.worker.control;

import io.keyflow.protocol.config.LeaseConfig;
import io.keyflow.protocol.control.CoordinatorMessage;
import io.keyflow.protocol.control.Heartbeat;
import io.keyflow.protocol.control.Hello;
import io.keyflow.protocol.control.WorkerMessage;
import io.keyflow.protocol.runtime.Backoff;
import io.keyflow.protocol.runtime.Clock;
import io.keyflow.protocol.runtime.NodeEnvironment;
import io.keyflow.protocol.transport.Connection;
import io.keyflow.protocol.transport.ConnectionHandler;
import io.keyflow.protocol.transport.NodeAddress;
import io.keyflow.protocol.transport.Transport;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a connection to every coordinator and tracks which one leads. A new leader announces itself
 * on a connection that is already open, so finding it takes no timeout, even if the old one is only
 * paused.
 *
 * <p>Thread ownership: the control transport's thread.
 *
 * <p>Invariant: after a message of some term, no command of a lower term is delivered.
 */
final class CoordinatorLink {
  private static final Logger LOG = LoggerFactory.getLogger(CoordinatorLink.class);
  private static final Backoff RECONNECT_BACKOFF =
      new Backoff(Duration.ofMillis(10), Duration.ofMillis(250));
  private static final int MAX_SILENCE_TIMEOUT_FACTOR = 4;
  private static final long MAX_QUEUED_HEARTBEAT_BYTES = 64 << 10;

  private final Transport transport;
  private final Clock clock;
  private final RandomGenerator random;
  private final LeaseConfig leaseConfig;
  private final Consumer<CoordinatorMessage> receiver;
  private final List<Peer> peers;
  private Hello hello;
  private @Nullable Peer leader;
  private boolean isClosed;
  private long highestTerm;
  private long lastLeaderMessageNanos;
  private long lastResetNanos;
  private int silenceTimeoutFactor = 1;

  CoordinatorLink(
      NodeEnvironment environment,
      Transport transport,
      List<NodeAddress> coordinators,
      LeaseConfig leaseConfig,
      Hello hello,
      Consumer<CoordinatorMessage> receiver) {
    this.transport = transport;
    this.clock = environment.getClock();
    this.random = environment.getRandom();
    this.leaseConfig = leaseConfig;
    this.hello = hello;
    this.receiver = receiver;
    this.peers = coordinators.stream().map(Peer::new).toList();
  }

  void openConnections() {
    lastResetNanos = clock.getElapsedNanos();
    peers.forEach(Peer::openConnection);
  }

  void close() {
    isClosed = true;
    peers.forEach(Peer::closeConnection);
  }

  /** Returns the cluster ID, which is empty until a leader has announced itself. */
  String getClusterId() {
    return hello.getClusterId();
  }

  /**
   * Sends {@code heartbeat} to the leader. While the leader is silent it goes to every coordinator,
   * which also reveals a connection that its peer no longer knows.
   */
  void sendHeartbeat(Heartbeat heartbeat) {
    long nowNanos = clock.getElapsedNanos();
    boolean isLeaderSilent =
        nowNanos - lastLeaderMessageNanos > leaseConfig.renewalInterval().toNanos() * 3 / 2;
    WorkerMessage message = WorkerMessage.newBuilder().setHeartbeat(heartbeat).build();
    for (Peer peer : peers) {
      Connection connection = peer.connection;
      if ((peer == leader || isLeaderSilent)
          && connection != null
          && connection.getQueuedBytes() < MAX_QUEUED_HEARTBEAT_BYTES) {
        connection.sendMessage(message);
      }
    }
    resetSilentConnections(nowNanos);
  }

  /** Drops {@code message} if no leader is connected. */
  void sendToLeader(WorkerMessage message) {
    if (leader != null && leader.connection != null) {
      leader.connection.sendMessage(message);
    }
  }

  /** Makes the leader start a new session, in which it sends its whole state. */
  void reconnectToLeader() {
    if (leader != null) {
      leader.closeConnection();
    }
  }

  /**
   * After a partition heals, a new connection works sooner than TCP's backed-off retransmission.
   */
  private void resetSilentConnections(long nowNanos) {
    long silenceNanos = nowNanos - Math.max(lastLeaderMessageNanos, lastResetNanos);
    if (silenceNanos > leaseConfig.timeout().toNanos() * silenceTimeoutFactor) {
      if (silenceTimeoutFactor == 1) {
        LOG.warn(
            "No leader among cluster.coordinators {} has answered for {} ms; reconnecting",
            peers.stream().map(peer -> peer.address).toList(),
            silenceNanos / 1_000_000);
      }
      lastResetNanos = nowNanos;
      silenceTimeoutFactor = Math.min(2 * silenceTimeoutFactor, MAX_SILENCE_TIMEOUT_FACTOR);
      peers.forEach(Peer::closeConnection);
    }
  }

  private void handleMessage(Peer sender, CoordinatorMessage message) {
    if (message.hasRejection()) {
      receiver.accept(message);
      return;
    }
    if (message.getTerm() < highestTerm) {
      return;
    }
    if (message.hasLeaderAnnouncement()) {
      LOG.info(
          "The leader is {} in term {}",
          message.getLeaderAnnouncement().getLeaderName(),
          message.getTerm());
      if (getClusterId().isEmpty()) {
        hello =
            hello.toBuilder().setClusterId(message.getLeaderAnnouncement().getClusterId()).build();
      }
    }
    highestTerm = message.getTerm();
    leader = sender;
    lastLeaderMessageNanos = clock.getElapsedNanos();
    silenceTimeoutFactor = 1;
    receiver.accept(message);
  }

  /**
   * One coordinator. It has at most one connection, and the next opens after the previous has
   * closed.
   */
  private final class Peer implements ConnectionHandler {
    private final NodeAddress address;
    private @Nullable Connection connection;
    private long connectTimeNanos;
    private int failureCount;

    Peer(NodeAddress address) {
      this.address = address;
    }

    void openConnection() {
      if (isClosed) {
        return;
      }
      connectTimeNanos = clock.getElapsedNanos();
      connection = transport.connect(address.getInternalEndpoint(), this);
      connection.sendMessage(WorkerMessage.newBuilder().setHello(hello).build());
    }

    void closeConnection() {
      if (connection != null) {
        connection.close();
        connection = null;
      }
    }

    @Override
    public void onFrame(ByteBuf frame) throws IOException {
      if (connection != null) {
        handleMessage(this, CoordinatorMessage.parseFrom(frame.nioBuffer()));
      }
    }

    @Override
    public void onClosed(String cause) {
      connection = null;
      if (clock.getElapsedNanos() - connectTimeNanos > leaseConfig.timeout().toNanos()) {
        failureCount = 0;
      }
      failureCount++;
      if (failureCount == 1) {
        LOG.info("The connection to coordinator {} closed: {}", address, cause);
      }
      long minDelayMillis = RECONNECT_BACKOFF.getDelay(failureCount).toMillis();
      long delayMillis = minDelayMillis + random.nextLong(minDelayMillis);
      transport.getScheduler().schedule(Duration.ofMillis(delayMillis), this::openConnection);
    }
  }
}
