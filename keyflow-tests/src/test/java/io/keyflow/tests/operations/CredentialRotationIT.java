package io.keyflow.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.keyflow.cli.CommandException;
import io.keyflow.cli.admin.AdminClient;
import io.keyflow.cli.admin.ClusterAccess;
import io.keyflow.cli.init.ClusterCredentials;
import io.keyflow.cli.local.LocalNode;
import io.keyflow.cli.local.NodeRole;
import io.keyflow.client.KeyflowClient;
import io.keyflow.client.KeyflowException;
import io.keyflow.tests.process.KeyflowProgram;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Replaces every credential of a running cluster, as docs/deployment.md describes. */
@Tag("long")
class CredentialRotationIT {
  private static final String NEW_TOKEN = "the-next-read-token";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  private CounterCluster cluster;

  @Test
  void rotatesATokenTheCertificatesAndTheAuthorityUnderLoad() throws Exception {
    var settings = ClusterCredentials.provideLoopbackSettings(getIssuerDirectory());
    try (var started = new CounterCluster(directory.resolve("cluster"), 3, 2, settings);
        var traffic = new CounterTraffic(started.getBootstrapServers());
        KeyflowClient oldClient = started.createClient()) {
      cluster = started;
      long attempt = cluster.awaitStatus(_ -> true).path("attempt").asLong();
      Path readTokens = getIssuerDirectory().resolve("read.token");
      String oldToken = Files.readString(readTokens).strip();
      try (var _ = traffic.startLoad();
          KeyflowClient withdrawnClient = createClient(oldToken)) {
        var _ = CounterTraffic.fetchCount(withdrawnClient, "0");
        try (var _ = startQueries(oldToken)) {
          breakAndRestoreKey();
          Files.writeString(readTokens, NEW_TOKEN + "\n" + oldToken + "\n");
          runCredentialsCommand("renew", "--validity=1h");
          waitForMetric("keyflow_credentials_tokens 3.0");
          cluster.awaitStatus(
              status -> status.path("wait_reasons").toString().contains(listNodeNames()));
          assertThat(cluster.awaitWaitReason("CERTIFICATE_EXPIRING")).contains("node certificate");
          runCredentialsCommand("add-authority");
          waitForMetric("keyflow_credentials_authorities 2.0");
        }
        try (var _ = startQueries(NEW_TOKEN)) {
          Files.writeString(readTokens, NEW_TOKEN + "\n");
          runCredentialsCommand("renew");
          waitForMetric("keyflow_credentials_tokens 2.0");
          await()
              .atMost(CounterCluster.TIMEOUT)
              .untilAsserted(
                  () ->
                      assertThatThrownBy(() -> CounterTraffic.fetchCount(withdrawnClient, "0"))
                          .isInstanceOf(KeyflowException.class));
          try (KeyflowClient lateClient = createClient(oldToken)) {
            assertThatThrownBy(() -> CounterTraffic.fetchCount(lateClient, "0"))
                .hasMessageContaining("WRONGPASS");
          }
          runCredentialsCommand("remove-old-authorities");
          waitForMetric("keyflow_credentials_authorities 1.0");
          assertThatThrownBy(() -> CounterTraffic.fetchCount(oldClient, "0"))
              .hasMessageContaining("not trusted");
          connectNewNodes();
        }
      }
      traffic.awaitExactState(cluster);
      traffic.awaitExactOutput();
      JsonNode status = fetchStatus();
      assertThat(status.path("attempt").asLong()).isEqualTo(attempt);
      assertThat(status.path("wait_reasons").findValuesAsString("code"))
          .doesNotContain("CERTIFICATE_EXPIRING", "CREDENTIALS_INVALID");
    }
  }

  private void breakAndRestoreKey() throws Exception {
    Path keyFile = getIssuerDirectory().resolve("loopback/node-key.pem");
    String key = Files.readString(keyFile);
    Files.writeString(keyFile, key.substring(0, key.length() / 2));
    waitForMetric("keyflow_credentials_invalid 1.0");
    assertThat(cluster.awaitWaitReason("CREDENTIALS_INVALID"))
        .contains("node-key.pem is truncated");
    Files.writeString(keyFile, key);
    waitForMetric("keyflow_credentials_invalid 0.0");
  }

  /** The new processes know only the new authority, and use every kind of internal connection. */
  private void connectNewNodes() throws Exception {
    cluster.getProcesses().restartNode(fetchStatus().path("leader").asString());
    cluster.runCommand("wait", "--timeout=2m").assertSuccess();
    cluster.getProcesses().addWorker();
    await()
        .atMost(CounterCluster.TIMEOUT)
        .ignoreException(CommandException.class)
        .until(
            () ->
                fetchStatus()
                        .path("workers")
                        .valueStream()
                        .filter(worker -> worker.path("key_group_count").asInt() > 0)
                        .count()
                    == 3);
    cluster.runCommand("wait", "--timeout=2m").assertSuccess();
  }

  /**
   * Queries with a long-lived client and with new ones. Closing the result throws the first
   * failure.
   */
  private AutoCloseable startQueries(String token) {
    var isStopped = new AtomicBoolean();
    var queries =
        new FutureTask<>(
            () -> {
              long[] counts = new long[10];
              int roundCount = 0;
              try (KeyflowClient lastingClient = createClient(token)) {
                for (; !isStopped.get(); roundCount++) {
                  try (KeyflowClient newClient = createClient(token)) {
                    for (int index = 0; index < 200; index++) {
                      int key = index % counts.length;
                      long count =
                          CounterTraffic.fetchCount(
                              index % 3 == 0 ? newClient : lastingClient, Integer.toString(key));
                      assertThat(count).isGreaterThanOrEqualTo(counts[key]);
                      counts[key] = count;
                    }
                  }
                }
              }
              return roundCount;
            });
    Thread.ofPlatform().daemon().start(queries);
    return () -> {
      isStopped.set(true);
      assertThat(queries.get()).isPositive();
    };
  }

  private KeyflowClient createClient(String token) {
    return KeyflowClient.builder(cluster.getCoordinatorAddresses())
        .token(token)
        .trustedCertificates(getIssuerDirectory().resolve("ca.pem"))
        .timeout(CounterCluster.TIMEOUT)
        .build();
  }

  private JsonNode fetchStatus() {
    try (AdminClient admin = createAdminClient()) {
      admin.waitForLeader();
      return admin.getStatus();
    }
  }

  /** Reads the present authorities, unlike the cluster's own client. */
  private AdminClient createAdminClient() {
    return new AdminClient(
        new ClusterAccess(
            cluster.getAccess().coordinators(),
            Optional.of(getIssuerDirectory().resolve("ca.pem")),
            Optional.of(getIssuerDirectory().resolve("admin.token"))));
  }

  private void waitForMetric(String line) {
    try (AdminClient admin = createAdminClient()) {
      for (LocalNode node : listNodes()) {
        await()
            .atMost(CounterCluster.TIMEOUT)
            .until(
                () ->
                    admin.getText(node.getAddress().getHttpEndpoint(), "/metrics").contains(line));
      }
    }
  }

  private List<LocalNode> listNodes() {
    return Stream.of(NodeRole.COORDINATOR, NodeRole.WORKER)
        .flatMap(role -> cluster.getProcesses().getNodes(role).stream())
        .toList();
  }

  private String listNodeNames() {
    return String.join(", ", listNodes().stream().map(LocalNode::name).toList());
  }

  private void runCredentialsCommand(String... arguments) throws Exception {
    List<Object> command = new ArrayList<>(List.of("credentials"));
    command.addAll(List.of(arguments));
    command.add("--dir=" + getIssuerDirectory());
    KeyflowProgram.runKeyflow(command.toArray()).assertSuccess();
  }

  private Path getIssuerDirectory() {
    return directory.resolve("security");
  }
}
