package io.keyflow.cli.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Scanner;

/** Consecutive ports, including both bounds. */
record PortRange(int firstPort, int lastPort) {
  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");

  /** Includes the default ephemeral ranges of Linux, macOS and Windows. */
  private static final PortRange DEFAULT_EPHEMERAL_RANGE = new PortRange(32_768, 65_535);

  /** Returns the ports that the kernel assigns to outgoing connections. */
  static PortRange readEphemeralRange() {
    // Files.readString would read one byte first, and a sysctl returns nothing at a later offset.
    try (var bounds = new Scanner(Files.readAllLines(EPHEMERAL_RANGE_FILE).getFirst())) {
      return new PortRange(bounds.nextInt(), bounds.nextInt());
    } catch (IOException _) {
      return DEFAULT_EPHEMERAL_RANGE; // Only Linux has the file.
    }
  }

  int getPortCount() {
    return lastPort - firstPort + 1;
  }

  boolean overlapsRange(PortRange other) {
    return firstPort <= other.lastPort && other.firstPort <= lastPort;
  }
}
