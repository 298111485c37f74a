package io.keyflow.runtime.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PendingConnectionsTest {
  private final PendingConnections pending = new PendingConnections(3);
  private final List<Integer> closedPorts = new ArrayList<>();

  @Test
  void closesTheOldestConnectionOfTheHostWithTheMost() {
    addConnection("127.0.0.1", 1);
    for (int port = 2; port <= 6; port++) {
      addConnection("127.0.0.2", port);
    }

    assertThat(closedPorts).containsExactly(2, 3, 4);
  }

  @Test
  void timeoutClosesOnlyAConnectionWithAnUnfinishedHandshake() {
    InetSocketAddress finished = addConnection("127.0.0.1", 1);
    InetSocketAddress silent = addConnection("127.0.0.1", 2);
    pending.removeConnection(finished);
    pending.removeConnection(silent, () -> {});

    pending.closeIfPending(finished);
    pending.closeIfPending(silent);

    assertThat(closedPorts).containsExactly(2);
  }

  private InetSocketAddress addConnection(String host, int port) {
    var peer = new InetSocketAddress(InetAddress.ofLiteral(host), port);
    pending.addConnection(peer, () -> closedPorts.add(port));
    return peer;
  }
}
