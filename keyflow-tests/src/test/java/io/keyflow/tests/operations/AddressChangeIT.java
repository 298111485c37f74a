package io.keyflow.tests.operations;

import static java.util.stream.Collectors.joining;
import static org.awaitility.Awaitility.await;

import io.keyflow.cli.local.LocalNode;
import io.keyflow.cli.local.NodeCustomizer;
import io.keyflow.cli.local.NodeRole;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Nodes restart under the same host name at another loopback address, as pods do. Their JVMs read a
 * hosts file instead of DNS, and by default would cache its addresses forever.
 */
@EnabledOnOs(OS.LINUX)
@Tag("long")
class AddressChangeIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final Map<String, String> addressesByHost = new TreeMap<>();

  @Test
  void coordinatorAndWorkerBecomeReadyAtNewAddresses() throws IOException {
    setAddress("localhost", "127.0.0.1");
    var customizer =
        new NodeCustomizer() {
          @Override
          public List<String> getJvmOptions(LocalNode node) {
            return node.role() == NodeRole.KAFKA
                ? List.of()
                : List.of("-Djdk.net.hosts.file=" + getHostsFile(), "-Dsun.net.inetaddr.ttl=-1");
          }
        };
    try (var cluster =
        new CounterCluster(
            directory.resolve("cluster"),
            3,
            2,
            Map.of("recovery.join-delay", "300ms"),
            customizer)) {
      List<LocalNode> coordinators = cluster.getProcesses().getNodes(NodeRole.COORDINATOR);
      List<LocalNode> workers = cluster.getProcesses().getNodes(NodeRole.WORKER);
      // The local cluster has started with IP addresses. A new log and store get the host names.
      cluster.killNodes(NodeRole.COORDINATOR);
      for (LocalNode node : coordinators) {
        Files.move(Path.of(node.dataDirectory(), "raft"), directory.resolve(node.name()));
      }
      cluster.overrideSetting("checkpoint.uri", directory.resolve("store").toUri().toString());
      cluster.overrideSetting(
          "cluster.coordinators",
          coordinators.stream()
              .map(node -> getHost(node) + ":" + node.getAddress().port())
              .collect(joining(",")));
      moveNodes(
          cluster, Stream.concat(coordinators.stream(), workers.stream()).toList(), "127.0.0.1");

      moveNodes(cluster, List.of(coordinators.getFirst(), workers.getFirst()), "127.0.0.2");
    }
  }

  /** Restarts {@code nodes} at {@code address}, and fails unless each of them becomes ready. */
  private void moveNodes(CounterCluster cluster, List<LocalNode> nodes, String address)
      throws IOException {
    for (LocalNode node : nodes) {
      cluster.getProcesses().killNode(node.name());
      setAddress(getHost(node), address);
    }
    for (LocalNode node : nodes) {
      cluster.overrideSetting("node.listen-host", address);
      cluster.overrideSetting("node.advertised-host", getHost(node));
      cluster.getProcesses().restartNode(node.name());
    }
    for (LocalNode node : nodes) {
      await(node.name() + " to be ready at " + address)
          .atMost(CounterCluster.TIMEOUT)
          .ignoreExceptionsInstanceOf(IOException.class)
          .until(() -> isReady(address, node.getAddress().getHttpEndpoint().port()));
    }
  }

  private static boolean isReady(String address, int port) throws IOException {
    var connection =
        (HttpURLConnection)
            URI.create("http://%s:%d/readyz".formatted(address, port)).toURL().openConnection();
    try {
      return connection.getResponseCode() == HttpURLConnection.HTTP_OK;
    } finally {
      connection.disconnect();
    }
  }

  private void setAddress(String host, String address) throws IOException {
    addressesByHost.put(host, address);
    Path replacement = directory.resolve("hosts.tmp");
    Files.write(
        replacement,
        addressesByHost.entrySet().stream()
            .map(entry -> entry.getValue() + " " + entry.getKey())
            .toList());
    Files.move(replacement, getHostsFile(), StandardCopyOption.ATOMIC_MOVE);
  }

  private Path getHostsFile() {
    return directory.resolve("hosts");
  }

  private static String getHost(LocalNode node) {
    return node.name() + ".keyflow.test";
  }
}
