package io.keyflow.worker.shuffle;

import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.protocol.id.OwnershipEpoch;
import io.keyflow.runtime.transport.Transport;
import io.keyflow.worker.shuffle.ShuffleMessage.Transfer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Keeps one connection for each peer of the current epochs and for each spare peer, and passes
 * transfers to their link. Of two workers, the one with the lower incarnation ID connects.
 *
 * <p>Invariant (B1): a link receives only transfers of its own epoch. Older ones are dropped, and
 * newer ones wait.
 *
 * <p>Thread ownership: the exchange thread, except for the getter.
 */
final class PeerConnections implements PeerConnection.Listener {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

  private static final long REPLY_TIMEOUT_NANOS = 1_000_000_000;
  private static final long MIN_PING_INTERVAL_NANOS = 1_000_000_000;

  /** Limits an idle worker to 10 pings per second, whatever its number of links. */
  private static final long PING_INTERVAL_PER_LINK_NANOS = 100_000_000;

  /** After this long without a reply, a new connection is faster than TCP's retransmission. */
  private static final long RECONNECT_TIMEOUT_NANOS = 3_000_000_000L;

  /** The peer may already use a connection whose handshake is slow here, and a close fails it. */
  private static final long HANDSHAKE_TIMEOUT_NANOS = 15_000_000_000L;

  /** A peer that is about to use a connection again sends something within this time. */
  private static final long UNUSED_TIMEOUT_NANOS = 10_000_000_000L;

  /**
   * Keeps the handshakes of spare connections out of a recovery. Also the interval of their checks
   * while none is missing.
   */
  private static final long SPARE_CONNECT_DELAY_NANOS = 2_000_000_000;

  private static final long SPARE_PING_INTERVAL_NANOS = 30_000_000_000L;

  private final Transport transport;
  private final PeerConnection.Context context;
  private final Supplier<List<WorkerDescriptor>> sparePeers;
  private final Runnable wakeUpExchange;
  private final Map<Long, PeerConnection> connectionsByIncarnation = new LinkedHashMap<>();
  private final NavigableMap<Long, Map<Long, PeerLink>> linksByEpoch = new TreeMap<>();
  private OwnershipEpoch latestEpoch = OwnershipEpoch.NONE;
  private OwnershipEpoch enteredEpoch = OwnershipEpoch.NONE;
  private long attemptStartNanos;
  private long nextSpareCheckNanos;
  private int spareIndex;
  private volatile List<Long> unreachableIncarnations = List.of();

  PeerConnections(
      Transport transport,
      PeerConnection.Context context,
      Supplier<List<WorkerDescriptor>> sparePeers,
      Runnable wakeUpExchange) {
    this.sparePeers = sparePeers;
    this.transport = transport;
    this.context = context;
    this.wakeUpExchange = wakeUpExchange;
  }

  void startListening(int port) {
    transport.listen(
        port,
        accepted -> {
          var connection = new PeerConnection(context, this);
          connection.attachInbound(accepted);
          return connection;
        });
    transport.getScheduler().scheduleRepeatedly(CHECK_INTERVAL, this::checkLinks);
  }

  /**
   * Gives the existing connections to the links of a new attempt, and closes those to non-members.
   */
  void startEpoch(OwnershipEpoch epoch, Map<Long, PeerLink> linksByIncarnation, Set<Long> members) {
    linksByEpoch.clear();
    latestEpoch = OwnershipEpoch.max(latestEpoch, epoch);
    attemptStartNanos = context.clock().getElapsedNanos();
    nextSpareCheckNanos = attemptStartNanos + SPARE_CONNECT_DELAY_NANOS;
    unreachableIncarnations = List.of();
    enterEpoch(epoch);
    addEpoch(epoch, linksByIncarnation);
    closeUnusedConnections(0, members);
  }

  void addEpoch(OwnershipEpoch epoch, Map<Long, PeerLink> linksByIncarnation) {
    latestEpoch = OwnershipEpoch.max(latestEpoch, epoch);
    linksByIncarnation.values().forEach(this::connectLink);
    linksByEpoch.put(epoch.value(), linksByIncarnation);
  }

  void openMissingConnections(List<WorkerDescriptor> peers) {
    for (WorkerDescriptor peer : peers) {
      if (mustConnectTo(peer)) {
        openConnection(peer);
      }
    }
  }

  void enterEpoch(OwnershipEpoch epoch) {
    enteredEpoch = epoch;
  }

  void removeEpoch(OwnershipEpoch epoch) {
    linksByEpoch.remove(epoch.value());
  }

  /** Returns the peers of the current attempt that cannot be connected or do not answer. */
  List<Long> getUnreachableIncarnations() {
    return unreachableIncarnations;
  }

  @Override
  public void onEstablished(PeerConnection connection) {
    long incarnation = connection.getPeerIncarnation();
    PeerConnection previous = connectionsByIncarnation.get(incarnation);
    if (previous != null && !previous.equals(connection)) {
      previous.close("the peer opened a new connection");
    }
    connectionsByIncarnation.put(incarnation, connection);
    listLinks(incarnation).forEach(link -> link.bindConnection(connection));
    wakeUpExchange.run();
  }

  @Override
  public void onTransfer(PeerConnection connection, Transfer transfer) throws IOException {
    PeerLink link =
        linksByEpoch.getOrDefault(transfer.epoch(), Map.of()).get(connection.getPeerIncarnation());
    if (transfer.epoch() > latestEpoch.value()) {
      connection.deferTransfer(transfer);
    } else if (link != null) {
      link.receiveTransfer(transfer);
      wakeUpExchange.run();
    }
  }

  @Override
  public void onClosed(PeerConnection connection, String cause) {
    if (connectionsByIncarnation.remove(connection.getPeerIncarnation(), connection)) {
      listLinks(connection.getPeerIncarnation()).forEach(link -> link.failLink(cause));
    }
  }

  private List<PeerLink> listLinks(long incarnation) {
    return linksByEpoch.values().stream()
        .flatMap(links -> Stream.ofNullable(links.get(incarnation)))
        .toList();
  }

  private void closeUnusedConnections(long minSilenceNanos, Set<Long> keptIncarnations) {
    for (PeerConnection connection : List.copyOf(connectionsByIncarnation.values())) {
      if (!keptIncarnations.contains(connection.getPeerIncarnation())
          && connection.isSilentFor(minSilenceNanos)
          && listLinks(connection.getPeerIncarnation()).isEmpty()
          && !connection.isUsedAfter(latestEpoch.value())) {
        connection.close("epoch %d does not use it".formatted(latestEpoch.value()));
      }
    }
  }

  private void connectLink(PeerLink link) {
    WorkerDescriptor peer = link.getPeer();
    PeerConnection existing = connectionsByIncarnation.get(peer.getIncarnation());
    if (existing != null
        && existing.isUnansweredFor(
            existing.isEstablished() ? RECONNECT_TIMEOUT_NANOS : HANDSHAKE_TIMEOUT_NANOS)
        && listLinks(peer.getIncarnation()).stream().allMatch(PeerLink::needsConnection)) {
      existing.close("the peer does not answer");
      existing = null;
    }
    if (existing != null && existing.isEstablished()) {
      link.bindConnection(existing);
    } else if (mustConnectTo(peer)) {
      openConnection(peer);
    }
  }

  private boolean mustConnectTo(WorkerDescriptor peer) {
    return context.localIncarnation() < peer.getIncarnation()
        && !connectionsByIncarnation.containsKey(peer.getIncarnation());
  }

  private void openConnection(WorkerDescriptor peer) {
    var connection = new PeerConnection(context, this);
    var address = new NodeAddress(peer.getHost(), peer.getPort());
    connection.attachOutbound(
        transport.connect(address.getInternalEndpoint(), connection), peer.getIncarnation());
    connectionsByIncarnation.put(peer.getIncarnation(), connection);
  }

  /** Closes unused and broken connections, and opens at most one to a spare peer. */
  private void checkSpareConnections() {
    long nowNanos = context.clock().getElapsedNanos();
    if (nowNanos < nextSpareCheckNanos) {
      return;
    }
    List<WorkerDescriptor> peers = sparePeers.get();
    Set<Long> incarnations = new HashSet<>();
    for (WorkerDescriptor peer : peers) {
      incarnations.add(peer.getIncarnation());
      PeerConnection connection = connectionsByIncarnation.get(peer.getIncarnation());
      if (connection != null && listLinks(peer.getIncarnation()).isEmpty()) {
        if (connection.isUnansweredFor(UNUSED_TIMEOUT_NANOS)) {
          connection.close("the peer does not answer");
        } else if (connection.isEstablished()) {
          connection.pingIfSilent(SPARE_PING_INTERVAL_NANOS);
        }
      }
    }
    closeUnusedConnections(UNUSED_TIMEOUT_NANOS, incarnations);
    for (int count = 0; count < peers.size(); count++) {
      spareIndex = (spareIndex + 1) % peers.size();
      if (mustConnectTo(peers.get(spareIndex))) {
        openConnection(peers.get(spareIndex));
        return;
      }
    }
    nextSpareCheckNanos = nowNanos + SPARE_CONNECT_DELAY_NANOS;
  }

  private void checkLinks() {
    checkSpareConnections();
    linksByEpoch.values().stream()
        .flatMap(links -> links.values().stream())
        .filter(PeerLink::needsConnection)
        .forEach(this::connectLink);
    Set<Long> peers = new LinkedHashSet<>();
    linksByEpoch
        .headMap(enteredEpoch.value(), true)
        .values()
        .forEach(links -> peers.addAll(links.keySet()));
    long pingIntervalNanos =
        Math.max(MIN_PING_INTERVAL_NANOS, PING_INTERVAL_PER_LINK_NANOS * peers.size());
    boolean isConnectionOverdue =
        context.clock().getElapsedNanos() - attemptStartNanos >= REPLY_TIMEOUT_NANOS;
    var unreachable = new ArrayList<Long>();
    peers.forEach(
        incarnation -> {
          PeerConnection connection = connectionsByIncarnation.get(incarnation);
          boolean isUnreachable = isConnectionOverdue;

          if (connection != null && connection.isEstablished()) {
            connection.pingIfSilent(pingIntervalNanos);
            isUnreachable = connection.isUnansweredFor(REPLY_TIMEOUT_NANOS);
          }
          if (isUnreachable) {
            unreachable.add(incarnation);
          }
        });
    unreachableIncarnations = List.copyOf(unreachable);
  }
}
