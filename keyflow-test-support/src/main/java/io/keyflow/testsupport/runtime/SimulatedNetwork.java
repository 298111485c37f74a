package io.keyflow.testsupport.runtime;

import io.keyflow.routing.Endpoint;
import io.keyflow.runtime.transport.Connection;
import io.keyflow.runtime.transport.ConnectionHandler;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;

/** Hosts, the partitions between them and packet loss. */
public final class SimulatedNetwork {
  /** A bound port. */
  record Listener(SimulatedTransport transport, Function<Connection, ConnectionHandler> acceptor) {}

  private record Partition(BiPredicate<String, String> blocksPath, long endNanos) {}

  private record ReplyDelay(int serverPort, Duration delay, long endNanos) {}

  private static final double LOSS_PROBABILITY = 0.1;
  private static final int FIRST_EPHEMERAL_PORT = 32_768;

  private final EventQueue events;
  private final Map<String, SimulatedProcess> processesByHost = new HashMap<>();
  private final Map<Endpoint, Listener> listeners = new HashMap<>();
  private final List<Partition> partitions = new ArrayList<>();
  private final Set<String> hostsWithRejectedProbes = new HashSet<>();
  private final Map<Endpoint, Long> blockEndNanosByServer = new HashMap<>();
  private final Map<InetSocketAddress, SimulatedDatagramTransport> datagramPorts = new HashMap<>();
  private final Map<String, ReplyDelay> replyDelaysByClient = new HashMap<>();
  private final FaultPeriod datagramLoss;
  private final FaultPeriod packetLoss;
  private final FaultPeriod probeLoss;
  private long delayEndNanos;
  private long frameCount;
  private long probeCount;
  private long openedConnectionCount;

  public SimulatedNetwork(EventQueue events) {
    this.events = events;
    this.packetLoss = new FaultPeriod(events);
    this.probeLoss = new FaultPeriod(events);
    this.datagramLoss = new FaultPeriod(events);
  }

  public FaultPeriod getPacketLoss() {
    return packetLoss;
  }

  public long getFrameCount() {
    return frameCount;
  }

  public long getOpenedConnectionCount() {
    return openedConnectionCount;
  }

  /** Holds back all new packets until {@code duration} has elapsed, and loses none. */
  public void delayPacketsFor(Duration duration) {
    delayEndNanos = events.getNowNanos() + duration.toNanos();
  }

  /** Drops packets for which {@code blocksPath(sourceHost, destinationHost)} holds. */
  public void blockPaths(BiPredicate<String, String> blocksPath, Duration duration) {
    partitions.add(new Partition(blocksPath, events.getNowNanos() + duration.toNanos()));
    events.schedule(
        duration,
        () -> partitions.removeIf(partition -> partition.endNanos() <= events.getNowNanos()));
  }

  /**
   * Drops packets, in both directions, between {@code host} and the hosts that match {@code peers}.
   */
  public void isolateHost(String host, Predicate<String> peers, Duration duration) {
    blockPaths(
        (source, destination) ->
            (source.equals(host) && peers.test(destination))
                || (destination.equals(host) && peers.test(source)),
        duration);
  }

  public boolean canDeliver(String sourceHost, String destinationHost) {
    for (Partition partition : partitions) {
      if (partition.blocksPath().test(sourceHost, destinationHost)) {
        return false;
      }
    }
    SimulatedProcess destination = processesByHost.get(destinationHost);
    return destination != null && !destination.hasLostMachine();
  }

  /** Creates one direction of a TCP connection. */
  public Pipe createPipe(String sourceHost, String destinationHost) {
    return createPipe(sourceHost, destinationHost, () -> false, () -> false, 0);
  }

  /**
   * While {@code isConnecting} holds, a packet also needs the reverse path, as a handshake does.
   */
  Pipe createPipe(
      String sourceHost,
      String destinationHost,
      BooleanSupplier isConnecting,
      BooleanSupplier isBlocked,
      long earliestSendNanos) {
    return new Pipe(
        events,
        () ->
            !isBlocked.getAsBoolean()
                && canDeliver(sourceHost, destinationHost)
                && (!isConnecting.getAsBoolean() || canDeliver(destinationHost, sourceHost)),
        () -> packetLoss.drawFailure(LOSS_PROBABILITY),
        () -> Math.max(delayEndNanos, earliestSendNanos));
  }

  /**
   * For {@code duration}, each connection that {@code clientHost} opens to a {@code serverPort}
   * gets no reply until {@code delay} after it was accepted.
   */
  public void delayFirstReplies(
      String clientHost, int serverPort, Duration delay, Duration duration) {
    replyDelaysByClient.put(
        clientHost, new ReplyDelay(serverPort, delay, events.getNowNanos() + duration.toNanos()));
  }

  /** Returns the earliest time of a reply on a connection that is accepted now. */
  long computeFirstReplyNanos(String clientHost, Endpoint server) {
    ReplyDelay fault = replyDelaysByClient.get(clientHost);
    return fault != null
            && fault.serverPort() == server.port()
            && events.getNowNanos() < fault.endNanos()
        ? events.getNowNanos() + fault.delay().toNanos()
        : 0;
  }

  boolean isServerBlocked(Endpoint server) {
    return events.getNowNanos() < blockEndNanosByServer.getOrDefault(server, Long.MIN_VALUE);
  }

  /** Drops the packets, in both directions, of all connections to one port of one host. */
  public void blockServer(Endpoint server, Duration duration) {
    blockEndNanosByServer.merge(server, events.getNowNanos() + duration.toNanos(), Math::max);
  }

  /** While active, a firewall drops probes, and leaves all other packets alone. */
  public FaultPeriod getProbeLoss() {
    return probeLoss;
  }

  /** Makes a firewall on {@code host} refuse every probe that the host sends. */
  public void rejectProbesFrom(String host) {
    hostsWithRejectedProbes.add(host);
  }

  public long getProbeCount() {
    return probeCount;
  }

  /** Counts a probe, and returns whether it leaves {@code sourceHost}. */
  boolean admitProbe(String sourceHost) {
    probeCount++;
    return !hostsWithRejectedProbes.contains(sourceHost);
  }

  /** Sends one packet of a probe, which is not retransmitted. */
  void sendProbePacket(String sourceHost, String destinationHost, Runnable onArrival) {
    sendPacketOnce(sourceHost, destinationHost, probeLoss, onArrival);
  }

  /** While active, a firewall drops all datagrams, and leaves TCP alone. */
  public FaultPeriod getDatagramLoss() {
    return datagramLoss;
  }

  InetSocketAddress bindDatagramPort(String host, int port, SimulatedDatagramTransport transport) {
    var address =
        InetSocketAddress.createUnresolved(
            host, port == 0 ? FIRST_EPHEMERAL_PORT + datagramPorts.size() : port);
    datagramPorts.put(address, transport);
    return address;
  }

  void sendDatagram(InetSocketAddress source, InetSocketAddress destination, byte[] datagram) {
    sendPacketOnce(
        source.getHostString(),
        destination.getHostString(),
        datagramLoss,
        () ->
            Optional.ofNullable(datagramPorts.get(destination))
                .ifPresent(receiver -> receiver.enqueueDatagram(source, datagram)));
  }

  /** Sends a datagram whose content and ports the caller models. */
  public void sendUnreliablePacket(String sourceHost, String destinationHost, Runnable onArrival) {
    sendPacketOnce(sourceHost, destinationHost, datagramLoss, onArrival);
  }

  private void sendPacketOnce(
      String sourceHost, String destinationHost, FaultPeriod firewall, Runnable onArrival) {
    events.scheduleAt(
        Math.max(events.getNowNanos(), delayEndNanos)
            + events.drawDelayNanos(Pipe.MIN_LATENCY_NANOS, Pipe.MAX_LATENCY_NANOS),
        () -> {
          if (!firewall.isActive() && transmitPacket(sourceHost, destinationHost)) {
            onArrival.run();
          }
        });
  }

  private boolean transmitPacket(String sourceHost, String destinationHost) {
    return canDeliver(sourceHost, destinationHost) && !packetLoss.drawFailure(LOSS_PROBABILITY);
  }

  Timing getTiming() {
    return events.getTiming();
  }

  void countFrame() {
    frameCount++;
  }

  void countOpenedConnection() {
    openedConnectionCount++;
  }

  void addProcess(SimulatedProcess process) {
    processesByHost.put(process.getHost(), process);
  }

  void addListener(Endpoint endpoint, Listener listener) {
    listeners.put(endpoint, listener);
  }

  Optional<Listener> findListener(Endpoint endpoint) {
    return Optional.ofNullable(listeners.get(endpoint))
        .filter(listener -> listener.transport().process().isAlive());
  }
}
