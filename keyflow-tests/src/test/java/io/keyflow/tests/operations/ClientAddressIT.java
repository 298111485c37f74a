package io.keyflow.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.cli.local.LocalNode;
import io.keyflow.cli.local.NodeCustomizer;
import io.keyflow.cli.local.NodeRole;
import io.keyflow.cli.local.PortAllocator;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.query.RawConnection;
import io.keyflow.routing.Endpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Workers that clients reach through forwarded ports, under another host name. */
@Tag("long")
class ClientAddressIT {
  private record Forwarding(NodeAddress address, PortForwarder resp, PortForwarder http) {}

  private final Map<String, Forwarding> forwardingsByWorker = new ConcurrentHashMap<>();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @AfterEach
  void closeForwarders() throws IOException {
    for (Forwarding forwarding : forwardingsByWorker.values()) {
      forwarding.resp().close();
      forwarding.http().close();
    }
  }

  @Test
  void sendsClientsOnlyToTheForwardedPorts() throws Exception {
    try (CounterCluster cluster = startCluster();
        var traffic = new CounterTraffic(cluster.getBootstrapServers())) {
      traffic.produceEvents(0);
      traffic.awaitExactState(cluster);
      assertThat(forwardingsByWorker.values())
          .hasSize(2)
          .allMatch(forwarding -> forwarding.resp().getConnectionCount() > 0);
      assertRedirects(cluster);

      try (var _ = traffic.startLoad()) {
        cluster.getProcesses().addWorker();
        cluster.getProcesses().sendSignal("worker-0", "TERM");
        cluster.awaitStatus(
            status ->
                status
                    .path("workers")
                    .valueStream()
                    .filter(worker -> worker.path("key_group_count").asInt() > 0)
                    .map(worker -> worker.path("name").asString())
                    .sorted()
                    .toList()
                    .equals(List.of("worker-1", "worker-2")));
      }
      traffic.awaitExactState(cluster);
      assertThat(forwardingsByWorker.get("worker-2").resp().getConnectionCount()).isPositive();

      cluster.overrideSetting(
          "node.client-port",
          Integer.toString(forwardingsByWorker.get("worker-1").address().port()));
      cluster.getProcesses().addWorker();
      cluster.awaitStatus(
          status -> status.path("wait_reasons").toString().contains("both send clients to"));
    }
  }

  private void assertRedirects(CounterCluster cluster) throws IOException {
    NodeAddress seed = forwardingsByWorker.get("worker-0").address();
    NodeAddress other = forwardingsByWorker.get("worker-1").address();
    try (var connection = new RawConnection(seed.getRespEndpoint())) {
      String nodes = connection.executeCommand("CLUSTER", "NODES");
      assertThat(nodes).doesNotContain("127.0.0.1").contains(other.toString());
      assertThat(nodes.lines().filter(line -> line.contains("myself")))
          .singleElement()
          .asString()
          .contains(seed.toString());
      int key = 0;
      while (key < 99 && !connection.executeCommand("GET", "" + key).startsWith("-MOVED")) {
        key++;
      }
      assertThat(connection.executeCommand("GET", "" + key)).endsWith(" " + other);
      String path = "/v1/state/counter/" + key;
      assertThat(executeHttp(seed.getHttpEndpoint(), path))
          .contains("http://" + other.getHttpEndpoint() + path);
      assertThat(executeHttp(other.getHttpEndpoint(), path)).startsWith("HTTP/1.1 200");
    }
    assertThat(cluster.getProcesses().getAdminClient().getJson("/v1/locations").toString())
        .contains(other.getHttpEndpoint().toString())
        .doesNotContain("127.0.0.1");
  }

  private static String executeHttp(Endpoint endpoint, String path) throws IOException {
    try (var connection = new RawConnection(endpoint)) {
      return connection.executeHttp("GET " + path, "Host: " + endpoint);
    }
  }

  private CounterCluster startCluster() throws IOException {
    return new CounterCluster(
        directory,
        1,
        2,
        Map.of(),
        new NodeCustomizer() {
          @Override
          public Map<String, String> getSettings(LocalNode node) {
            if (node.role() != NodeRole.WORKER) {
              return Map.of();
            }
            NodeAddress address =
                forwardingsByWorker
                    .computeIfAbsent(node.name(), _ -> startForwarding(node))
                    .address();
            return Map.of(
                "node.client-host",
                address.host(),
                "node.client-port",
                Integer.toString(address.port()));
          }
        });
  }

  private static Forwarding startForwarding(LocalNode node) {
    int port = PortAllocator.reserveFreeBlock();
    return new Forwarding(
        new NodeAddress("localhost", port),
        new PortForwarder(port, node.getAddress().getRespEndpoint()),
        new PortForwarder(port + 1, node.getAddress().getHttpEndpoint()));
  }
}
