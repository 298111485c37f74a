package io.keyflow.client.transport;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The addresses that recently accepted a connection and did not reply. Thread-safe. */
final class UnresponsiveAddresses {
  private static final int MAX_ADDRESS_COUNT = 1024;

  /** Ordered by the time of the last timeout. */
  private final List<InetSocketAddress> addresses = new ArrayList<>();

  synchronized void recordTimeout(InetSocketAddress address) {
    addresses.remove(address);
    addresses.add(address);
    if (addresses.size() > MAX_ADDRESS_COUNT) {
      addresses.remove(0);
    }
  }

  synchronized void recordReply(InetSocketAddress address) {
    addresses.remove(address);
  }

  synchronized boolean containsAll(List<InetAddress> hosts, int port) {
    return hosts.stream().allMatch(host -> addresses.contains(new InetSocketAddress(host, port)));
  }

  /** Moves unresponsive {@code hosts} to the end, with the most recent timeout last. */
  synchronized List<InetAddress> sortAddresses(List<InetAddress> hosts, int port) {
    return hosts.stream()
        .sorted(
            Comparator.comparingInt(host -> addresses.indexOf(new InetSocketAddress(host, port))))
        .toList();
  }
}
