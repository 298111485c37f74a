package io.keyflow.worker.control;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.control.CoordinatorAnnouncement;
import io.keyflow.protocol.control.CoordinatorMessage;
import io.keyflow.protocol.control.Hello;
import io.keyflow.protocol.control.Ping;
import io.keyflow.protocol.control.Rejection;
import io.keyflow.protocol.control.WorkerMessage;
import io.keyflow.protocol.control.WorkerReport;
import io.keyflow.protocol.coordinators.CoordinatorMember;
import io.keyflow.runtime.Backoff;
import io.keyflow.runtime.Clock;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.runtime.config.LeaseConfig;
import io.keyflow.runtime.transport.Connection;
import io.keyflow.runtime.transport.CoordinatorConnectionHandler;
import io.keyflow.runtime.transport.ForeignPeerException;
import io.keyflow.runtime.transport.Transport;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a connection to every member in the {@link CoordinatorDirectory}, and tracks which one
 * leads. A new leader announces itself on a connection that is already open, so finding it takes no
 * timeout, even if the old one is only paused.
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
  private static final Duration IDLE_TIME_BEFORE_PING = Duration.ofSeconds(1);

  /** A later heartbeat or report repeats what a dropped one contains. */
  static final long MAX_QUEUED_HEARTBEAT_BYTES = 64 << 10;

  private final NodeEnvironment environment;
  private final Transport transport;
  private final Clock clock;
  private final RandomGenerator random;
  private final LeaseConfig leaseConfig;
  private final Consumer<CoordinatorMessage> receiver;
  private final LeaseRenewer renewer;
  private final CoordinatorDirectory directory;
  private final CoordinatorLookup lookup;
  private final Map<NodeAddress, Peer> peers = new LinkedHashMap<>();

  /** The member that has last announced itself at each address. */
  private final Map<NodeAddress, String> namesByAddress = new HashMap<>();

  private Hello hello;
  private @Nullable Peer leader;
  private boolean isClosed;
  private long highestTerm;
  private long lastCheckNanos;
  private long leaderSilenceNanos;
  private boolean hasReportedLeaderSilence;

  CoordinatorLink(
      NodeEnvironment environment,
      Transport transport,
      CoordinatorDirectory directory,
      CheckpointStore store,
      LeaseConfig leaseConfig,
      Hello hello,
      LeaseRenewer renewer,
      Consumer<CoordinatorMessage> receiver) {
    this.environment = environment;
    this.transport = transport;
    this.clock = environment.getClock();
    this.random = environment.getRandom();
    this.leaseConfig = leaseConfig;
    this.hello = hello;
    this.renewer = renewer;
    this.receiver = receiver;
    this.directory = directory;
    this.lookup =
        new CoordinatorLookup(
            environment,
            transport.getScheduler(),
            store,
            stored -> {
              directory.applyStoredConfiguration(stored);
              updatePeers();
            });
  }

  void openConnections() {
    lastCheckNanos = clock.getElapsedNanos();
    updatePeers();
  }

  void close() {
    isClosed = true;
    updatePeers();
  }

  /** Returns the cluster ID, which is empty until a leader has announced itself. */
  String getClusterId() {
    return hello.getClusterId();
  }

  /**
   * Returns whether too many coordinators for an election have closed or refused their connections.
   * One that is only silent can be paused, and does not count.
   */
  boolean isMajorityDown() {
    int voterCount = directory.listVoters().size();
    return 2 * (voterCount - countVoters(peer -> peer.isDown)) <= voterCount;
  }

  /** Replaces silent connections. {@code interval} is the planned time since the previous call. */
  void checkConnections(Duration interval) {
    long nowNanos = clock.getElapsedNanos();
    // While this thread is stalled, it reads no reply.
    long waitNanos = Math.min(nowNanos - lastCheckNanos, 2 * interval.toNanos());
    lastCheckNanos = nowNanos;
    List.copyOf(peers.values()).forEach(peer -> peer.addSilence(waitNanos));
    leaderSilenceNanos += waitNanos;
    reportLeaderSilence(leaderSilenceNanos);
    if (!isClosed) {
      lookup.startIfDue(leaderSilenceNanos);
    }
  }

  /** Tells every coordinator at once that the leases of earlier attempts are released. */
  void sendRelease(AttemptProgress progress) {
    renewer.publishProgress(progress);
    renewer.requestHeartbeat();
  }

  /** Returns false, and drops {@code report}, if no leader is connected or its queue is full. */
  boolean trySendReport(WorkerReport report) {
    if (leader == null
        || leader.connection == null
        || leader.connection.getQueuedBytes() >= MAX_QUEUED_HEARTBEAT_BYTES) {
      return false;
    }
    sendToLeader(WorkerMessage.newBuilder().setReport(report).build());
    return true;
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

  private long countVoters(Predicate<Peer> condition) {
    List<NodeAddress> voters = directory.listVoters();
    return peers.values().stream()
        .filter(peer -> voters.contains(peer.address) && condition.test(peer))
        .count();
  }

  private void updatePeers() {
    Set<NodeAddress> addresses = isClosed ? Set.of() : selectAddresses();
    for (Peer peer : List.copyOf(peers.values())) {
      if (!addresses.contains(peer.address)) {
        peers.remove(peer.address);
        peer.closeConnection();
      }
    }
    for (NodeAddress address : addresses) {
      if (!peers.containsKey(address)) {
        var peer = new Peer(address);
        peers.put(address, peer);
        peer.openConnection();
      }
    }
  }

  /**
   * Returns one address of each connected member, because a second connection would replace the
   * first. Any other member is sought at its advertised address and at the seeds, one of which can
   * be the only route to it.
   */
  private Set<NodeAddress> selectAddresses() {
    Set<NodeAddress> addresses = new LinkedHashSet<>();
    Set<String> connectedNames = new HashSet<>();
    for (CoordinatorMember member : directory.getMembers()) {
      List<NodeAddress> connected =
          peers.values().stream()
              .filter(peer -> peer.announcedName.equals(member.getName()))
              .map(peer -> peer.address)
              .toList();
      if (connected.isEmpty()) {
        addresses.add(NodeAddress.parse(member.getAddress()));
      } else {
        addresses.addAll(connected);
        connectedNames.add(member.getName());
      }
    }
    if (connectedNames.isEmpty() || connectedNames.size() < directory.getMembers().size()) {
      directory.listSeeds().stream()
          .filter(seed -> !connectedNames.contains(namesByAddress.getOrDefault(seed, "")))
          .forEach(addresses::add);
    }
    return addresses;
  }

  private void reportLeaderSilence(long silenceNanos) {
    if (!hasReportedLeaderSilence && silenceNanos > leaseConfig.getContactTimeout().toNanos()) {
      hasReportedLeaderSilence = true;
      LOG.warn(
          "No leader among the coordinators {} has answered for {} ms. Check cluster.coordinators.",
          peers.keySet(),
          silenceNanos / 1_000_000);
    }
  }

  private void handleCommand(Peer sender, CoordinatorMessage message) {
    String announcedId = message.getLeaderAnnouncement().getClusterId();
    if (message.hasLeaderAnnouncement()
        && !getClusterId().isEmpty()
        && !getClusterId().equals(announcedId)) {
      // Neither side knew its cluster when this connection opened. The next one is refused.
      sender.closeConnection();
      return;
    }
    if (sender.announcedConfigurationId + 1 < directory.getSnapshot().configurationId()) {
      // A true leader has applied all but the latest change. A former sole member with an old disk
      // can elect itself.
      sender.closeConnection();
      return;
    }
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
        environment.bindCluster(getClusterId());
        directory.bindCluster(getClusterId());
        updatePeers();
      }
    }
    highestTerm = message.getTerm();
    leader = sender;
    leaderSilenceNanos = 0;
    hasReportedLeaderSilence = false;
    lookup.recordLeaderContact();
    receiver.accept(message);
  }

  /**
   * One coordinator. It has at most one connection, and the next opens after the previous has
   * closed.
   */
  private final class Peer implements CoordinatorConnectionHandler {
    private final NodeAddress address;
    private @Nullable Connection connection;
    private @Nullable HeartbeatRoute route;

    /** Empty until a member has announced itself on the present connection. */
    private String announcedName = "";

    private long announcedConfigurationId;
    private long connectTimeNanos;
    private long idleNanos;
    private boolean isForeign;
    private boolean isDown;
    private int failureCount;
    private long silenceNanos;
    private int silenceTimeoutFactor = 1;

    Peer(NodeAddress address) {
      this.address = address;
    }

    void openConnection() {
      if (!equals(peers.get(address))) {
        return;
      }
      connectTimeNanos = clock.getElapsedNanos();
      connection = transport.connect(address.getInternalEndpoint(), this);
      connection.sendMessage(WorkerMessage.newBuilder().setHello(hello).build());
      idleNanos = 0;
      route = new HeartbeatRoute(connection);
      renewer.addRoute(route);
    }

    /**
     * Replaces a connection that has been silent for too long. After a partition heals, a new
     * connection works sooner than TCP's backed-off retransmission. It also finds a coordinator
     * that has returned at another address.
     */
    void addSilence(long durationNanos) {
      if (connection != null
          && route != null
          && !route.usesConnection()
          && idleNanos < IDLE_TIME_BEFORE_PING.toNanos()) {
        // No reply is due on an idle connection until a ping has asked for one.
        idleNanos += durationNanos;
        if (idleNanos >= IDLE_TIME_BEFORE_PING.toNanos()) {
          connection.sendMessage(
              WorkerMessage.newBuilder().setPing(Ping.getDefaultInstance()).build());
        }
        return;
      }
      silenceNanos += durationNanos;
      if (silenceNanos > leaseConfig.getContactTimeout().toNanos() * silenceTimeoutFactor) {
        silenceNanos = 0;
        silenceTimeoutFactor = Math.min(2 * silenceTimeoutFactor, MAX_SILENCE_TIMEOUT_FACTOR);
        closeConnection();
      }
    }

    void closeConnection() {
      if (connection != null) {
        connection.close();
        forgetConnection();
      }
    }

    /**
     * Stops the heartbeats too: a coordinator must not count on a worker that it cannot command.
     */
    private void forgetConnection() {
      connection = null;
      announcedName = "";
      if (route != null) {
        renewer.removeRoute(route);
        route = null;
      }
    }

    @Override
    public void onFrame(ByteBuf frame) throws IOException {
      HeartbeatRoute current = route;
      if (connection == null || current == null) {
        return;
      }
      CoordinatorMessage message = CoordinatorMessage.parseFrom(frame.nioBuffer());
      idleNanos = 0;
      silenceNanos = 0;
      silenceTimeoutFactor = 1;
      isForeign = false;
      isDown = false;
      switch (message.getBodyCase()) {
        case LEASE_GRANT, HEARTBEAT_RECEIPT -> renewer.submitReply(current, message);
        case DATAGRAM_SESSION ->
            connection
                .findRemoteAddress()
                .ifPresent(
                    remote -> renewer.startSession(current, remote, message.getDatagramSession()));
        case COORDINATOR_ANNOUNCEMENT -> applyAnnouncement(message.getCoordinatorAnnouncement());
        default -> handleCommand(this, message);
      }
    }

    private void applyAnnouncement(CoordinatorAnnouncement announcement) {
      announcedName = announcement.getMemberName();
      announcedConfigurationId = announcement.getConfiguration().getId();
      namesByAddress.put(address, announcedName);
      directory.applyAnnouncement(announcement);
      updatePeers();
    }

    /** One address that another cluster has taken over must not stop the worker. */
    @Override
    public void onForeignPeer(ForeignPeerException mismatch) {
      isForeign = true;
      if (2 * countVoters(peer -> peer.isForeign) > directory.listVoters().size()) {
        String message =
            "The worker belongs to another cluster than coordinator %s, and must be restarted. %s"
                .formatted(address, mismatch.getMessage());
        receiver.accept(
            CoordinatorMessage.newBuilder()
                .setRejection(Rejection.newBuilder().setMessage(message))
                .build());
      }
    }

    @Override
    public void onClosed(String cause) {
      isDown |= connection != null; // After closeConnection, it is null.
      forgetConnection();
      updatePeers();
      if (clock.getElapsedNanos() - connectTimeNanos > leaseConfig.getContactTimeout().toNanos()) {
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
