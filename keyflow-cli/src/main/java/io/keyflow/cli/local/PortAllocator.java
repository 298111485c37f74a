package io.keyflow.cli.local;

import io.keyflow.cli.CommandException;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reserves blocks of consecutive free loopback ports, by default outside the machine's ephemeral
 * range, from which any outgoing connection could take one.
 *
 * <p>A node binds its ports seconds after they are chosen, and releases them while it restarts. So
 * this process reserves each by binding a UDP port at a fixed distance until it exits. The kernel
 * makes that reservation exclusive among all allocators on the machine. Thread-safe.
 */
public final class PortAllocator {
  static final int PORTS_PER_NODE = 4;
  private static final int MAX_PORT = 65_535;
  private static final PortRange PREFERRED_RANGE = new PortRange(20_000, 31_999);

  /** The ports at the end of a range that remain for the nodes after a cluster's first. */
  private static final int CLUSTER_PORT_COUNT = 1_000;

  /** Nodes bind UDP ports too, so a range of node ports is at most this wide. */
  private static final int RESERVATION_DISTANCE = 12_000;

  private static final int FIRST_UNPRIVILEGED_PORT = 1_024;

  /** Keeps the sockets reachable, because the garbage collector would close them. */
  private static final List<DatagramSocket> RESERVATIONS = new ArrayList<>();

  private PortAllocator() {}

  /** Reserves a free block at a random position and returns its first port. */
  public static int reserveFreeBlock() {
    PortRange range = selectRange(PortRange.readEphemeralRange());
    return reserveFreeBlock(
        ThreadLocalRandom.current()
            .nextInt(range.firstPort(), range.lastPort() - CLUSTER_PORT_COUNT));
  }

  /** The result overlaps {@code ephemeral} only if that leaves too few other ports. */
  static PortRange selectRange(PortRange ephemeral) {
    var above =
        new PortRange(
            ephemeral.lastPort() + 1,
            Math.min(MAX_PORT, ephemeral.lastPort() + RESERVATION_DISTANCE));
    var below =
        new PortRange(
            Math.max(FIRST_UNPRIVILEGED_PORT, ephemeral.firstPort() - RESERVATION_DISTANCE),
            ephemeral.firstPort() - 1);
    return Stream.of(PREFERRED_RANGE, above, below)
        .filter(
            range ->
                !range.overlapsRange(ephemeral) && range.getPortCount() >= 2 * CLUSTER_PORT_COUNT)
        .findFirst()
        .orElse(PREFERRED_RANGE);
  }

  static int reserveFreeBlock(int minPort) {
    for (int port = minPort; port <= MAX_PORT - PORTS_PER_NODE; port++) {
      if (tryReserveBlock(port)) {
        return port;
      }
    }
    throw new CommandException("No free ports at or above " + minPort);
  }

  /** Probes the node's own ports last, because a probe would make their owner's bind fail. */
  static synchronized boolean tryReserveBlock(int firstPort) {
    List<DatagramSocket> sockets =
        IntStream.range(firstPort, firstPort + PORTS_PER_NODE)
            .map(PortAllocator::getReservationPort)
            .mapToObj(PortAllocator::tryBindUdpPort)
            .flatMap(Optional::stream)
            .toList();
    if (sockets.size() == PORTS_PER_NODE && findUsedPort(firstPort).isEmpty()) {
      return RESERVATIONS.addAll(sockets);
    }
    sockets.forEach(DatagramSocket::close);
    return false;
  }

  private static int getReservationPort(int port) {
    return port - RESERVATION_DISTANCE >= FIRST_UNPRIVILEGED_PORT
        ? port - RESERVATION_DISTANCE
        : port + RESERVATION_DISTANCE;
  }

  private static Optional<DatagramSocket> tryBindUdpPort(int port) {
    try {
      return Optional.of(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  static boolean isBlockFree(LocalNode node) {
    return findUsedPort(node.getAddress().port()).isEmpty();
  }

  static void checkBlockIsFree(LocalNode node) {
    findUsedPort(node.getAddress().port())
        .ifPresent(
            port -> {
              throw new CommandException(
                  "Cannot start %s: port %d is in use. Stop the program that uses it, or start a new cluster with another --base-port."
                      .formatted(node.name(), port));
            });
  }

  private static OptionalInt findUsedPort(int firstPort) {
    return IntStream.range(firstPort, firstPort + PORTS_PER_NODE)
        .filter(port -> !canBind(port))
        .findFirst();
  }

  private static boolean canBind(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
        var _ = new DatagramSocket(port, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
