package io.keyflow.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class PortAllocatorTest {
  @Test
  void skipsReservedPortsThatNoNodeHasBoundYet() {
    int firstPort = PortAllocator.reserveFreeBlock();

    assertThat(PortAllocator.reserveFreeBlock(firstPort - 1))
        .isGreaterThanOrEqualTo(firstPort + PortAllocator.PORTS_PER_NODE);
  }

  @Test
  void leavesReservedPortAvailableToItsNode() throws IOException {
    int port = PortAllocator.reserveFreeBlock();

    try (var listener = new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
        var datagrams = new DatagramSocket(port, InetAddress.getLoopbackAddress())) {
      assertThat(datagrams.getLocalPort()).isEqualTo(port);
      assertThat(listener.getLocalPort()).isEqualTo(port);
    }
  }

  @Test
  void refusesBlockWithPortInUse() throws IOException {
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThat(PortAllocator.tryReserveBlock(listener.getLocalPort() - 3)).isFalse();
    }
  }
}
