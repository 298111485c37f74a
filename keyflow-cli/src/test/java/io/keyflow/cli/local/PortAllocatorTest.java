package io.keyflow.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PortAllocatorTest {
  @ParameterizedTest(name = "ephemeral range {0}-{1}")
  @CsvSource({
    "32768, 60999, 20000, 31999",
    "16384, 32767, 32768, 44767",
    "1024, 60999, 61000, 65535",
    "15000, 65000, 3000, 14999",
    "10000, 65535, 1024, 9999",
    "1024, 65535, 20000, 31999"
  })
  void selectsRangeOutsideEphemeralRangeIfPossible(
      int firstEphemeralPort, int lastEphemeralPort, int expectedFirstPort, int expectedLastPort) {
    assertThat(PortAllocator.selectRange(new PortRange(firstEphemeralPort, lastEphemeralPort)))
        .isEqualTo(new PortRange(expectedFirstPort, expectedLastPort));
  }

  @Test
  void readsRangeFromWhichKernelAssignsPorts() throws IOException {
    PortRange ephemeral = PortRange.readEphemeralRange();
    PortRange expected = PortAllocator.selectRange(ephemeral);

    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThat(listener.getLocalPort()).isBetween(ephemeral.firstPort(), ephemeral.lastPort());
    }
    assertThat(PortAllocator.reserveFreeBlock())
        .isBetween(expected.firstPort(), expected.lastPort());
  }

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
