package io.keyflow.tests.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.keyflow.cli.KeyflowCommand;
import io.keyflow.cli.local.PortAllocator;
import io.keyflow.coordinator.metadata.MetadataStateMachine;
import io.keyflow.coordinator.raft.RaftMemberConfig;
import io.keyflow.coordinator.raft.RatisLog;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.routing.Endpoint;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.runtime.config.SecurityConfig;
import io.keyflow.runtime.process.ProcessEnvironment;
import io.keyflow.runtime.security.NodeSecurity;
import io.keyflow.runtime.transport.Connection;
import io.keyflow.runtime.transport.ConnectionHandler;
import io.keyflow.runtime.transport.CoordinatorConnectionHandler;
import io.keyflow.runtime.transport.ForeignPeerException;
import io.keyflow.server.config.ConfigFile;
import io.keyflow.server.config.KeyflowConfig;
import io.keyflow.testsupport.runtime.SilentConnections;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Connects real transports and Raft members that differ in their cluster or their role. */
class NodeIdentityTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final String COORDINATOR_HOST = "127.0.0.1";
  private static final String WORKER_HOST = "127.0.0.2";

  @TempDir Path directory;

  private final int port = PortAllocator.reserveFreeBlock();
  private final RecordingHandler serverHandler = new RecordingHandler();

  private static final class ClientHandler extends RecordingHandler
      implements CoordinatorConnectionHandler {
    @Override
    public void onForeignPeer(ForeignPeerException mismatch) {
      events.add("foreign: " + mismatch.getMessage());
    }
  }

  private static class RecordingHandler implements ConnectionHandler {
    final Queue<String> events = new ConcurrentLinkedQueue<>();

    @Override
    public void onFrame(ByteBuf frame) {
      events.add(frame.toString(UTF_8));
    }

    @Override
    public void onClosed(String cause) {
      events.add(cause);
    }

    String awaitEvent() {
      return await().atMost(TIMEOUT).until(events::poll, Objects::nonNull);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversNoFrameOfAnotherClusterOnceItsOwnIsKnown(boolean usesTls) {
    NodeSecurity security =
        usesTls ? NodeSecurity.load(issueFiles(COORDINATOR_HOST)) : NodeSecurity.DISABLED;
    NodeEnvironment server = startServer(COORDINATOR_HOST, security);
    Connection connection = connect(COORDINATOR_HOST, security, new ClientHandler());
    assertThat(serverHandler.awaitEvent()).isEqualTo("first");

    server.bindCluster("production");
    connection.send(Unpooled.copiedBuffer("second", UTF_8));

    assertThat(serverHandler.awaitEvent()).contains("cluster staging, expected production");
    var clientHandler = new ClientHandler();
    connect(COORDINATOR_HOST, security, clientHandler);
    assertThat(clientHandler.awaitEvent())
        .contains("foreign", "cluster production, expected staging");
  }

  @Test
  void acceptsANodeWhileSilentConnectionsFillThePort() throws IOException {
    startServer(COORDINATOR_HOST, NodeSecurity.DISABLED);

    SilentConnections.assertBounded(
        port,
        () -> {
          connect(COORDINATOR_HOST, NodeSecurity.DISABLED, new ClientHandler());
          await().atMost(TIMEOUT).until(() -> serverHandler.events.contains("first"));
        });
  }

  @Test
  void workersCertificateCannotServeAsACoordinator() {
    SecurityConfig worker = issueFiles(WORKER_HOST);
    startServer(WORKER_HOST, NodeSecurity.load(worker));
    var clientHandler = new ClientHandler();

    connect(WORKER_HOST, NodeSecurity.load(worker), clientHandler);

    assertThat(clientHandler.awaitEvent()).contains("has a worker's certificate");
    assertThatThrownBy(
            () -> NodeSecurity.load(worker).getCredentials().orElseThrow().checkCoordinatorRole())
        .hasMessageContaining("expected a coordinator's certificate");
  }

  @Test
  void raftPortRefusesAWorkersCertificate() throws IOException {
    try (var _ = startRaftMember(0, issueFiles(COORDINATOR_HOST));
        var worker = startRaftMember(1, issueFiles(WORKER_HOST))) {
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(worker.describeMissingLeader())
                      .contains("has a worker's certificate"));
    }
  }

  @Test
  void raftClientRefusesAServerWithAWorkersCertificate() throws IOException {
    List<String> hosts = List.of(COORDINATOR_HOST, WORKER_HOST, COORDINATOR_HOST);
    try (var coordinator = startRaftMember(hosts, 0, issueFiles(COORDINATOR_HOST));
        var _ = startRaftMember(hosts, 1, issueFiles(WORKER_HOST))) {
      awaitPollFailure(coordinator, "The server has a worker's certificate");
    }
  }

  @Test
  void raftClientRefusesACertificateOfAnotherHost() throws IOException {
    List<String> hosts = List.of(COORDINATOR_HOST, "127.0.0.3", COORDINATOR_HOST);
    SecurityConfig security = issueFiles(COORDINATOR_HOST);
    try (var coordinator = startRaftMember(hosts, 0, security);
        var _ = startRaftMember(hosts, 1, security)) {
      awaitPollFailure(coordinator, "No subject alternative names matching IP address 127.0.0.3");
    }
  }

  @Test
  void raftPortRefusesAnUnmarkedCertificateOfAnotherHost() throws IOException {
    String host = "127.0.0.3";
    String otherHost = "127.0.0.4";
    SecurityConfig security = issueFiles(host, host);
    SecurityConfig otherSecurity = issueFiles(otherHost, otherHost);
    try (var _ = startRaftMember(List.of(host, host, host), 0, security);
        var caller = startRaftMember(List.of(host, otherHost, host), 1, otherSecurity)) {
      awaitPollFailure(caller, "names no host of cluster.coordinators");
    }
  }

  @Test
  void raftMemberJoinsWhileItsKeyFileIsBeingOverwritten() throws IOException {
    SecurityConfig security = issueFiles(COORDINATOR_HOST);
    Path keyFile = security.privateKeyFile().orElseThrow();
    byte[] key = Files.readAllBytes(keyFile);
    try (var member = startRaftMember(0, security)) {
      Files.write(keyFile, new byte[0]);
      await().during(Duration.ofSeconds(1)).atMost(TIMEOUT).until(() -> !member.isCaughtUp());
      Files.write(keyFile, key);

      try (var _ = startRaftMember(1, security);
          var _ = startRaftMember(2, security)) {
        await().atMost(TIMEOUT).until(member::isCaughtUp);
      }
    }
  }

  private static void awaitPollFailure(RatisLog member, String cause) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> assertThat(member.describeMissingLeader()).contains(cause));
  }

  private RatisLog startRaftMember(int index, SecurityConfig security) throws IOException {
    return startRaftMember(Collections.nCopies(3, COORDINATOR_HOST), index, security);
  }

  private RatisLog startRaftMember(List<String> hosts, int index, SecurityConfig security)
      throws IOException {
    List<NodeAddress> members =
        IntStream.range(0, hosts.size())
            .mapToObj(
                memberIndex -> new NodeAddress(hosts.get(memberIndex), port + memberIndex - 3))
            .toList();
    return new RatisLog(
        new RaftMemberConfig(
            members,
            members.get(index),
            hosts.get(index),
            directory.resolve("raft-" + index),
            NodeSecurity.load(security),
            false,
            RaftMemberConfig.DEFAULT_SNAPSHOT_ENTRY_COUNT),
        new MetadataStateMachine(),
        _ -> {});
  }

  private NodeEnvironment startServer(String host, NodeSecurity security) {
    var server = new ProcessEnvironment(host, security, (_, _) -> {}, new SimpleMeterRegistry());
    server.createTransport("server").listen(port, _ -> serverHandler);
    return server;
  }

  private Connection connect(String host, NodeSecurity security, ConnectionHandler handler) {
    var client = new ProcessEnvironment(host, security, (_, _) -> {}, new SimpleMeterRegistry());
    client.bindCluster("staging");
    Connection connection =
        client.createTransport("client").connect(new Endpoint(host, port), handler);
    connection.send(Unpooled.copiedBuffer("first", UTF_8));
    return connection;
  }

  private SecurityConfig issueFiles(String host) {
    return issueFiles(host, COORDINATOR_HOST);
  }

  private SecurityConfig issueFiles(String host, String coordinatorHost) {
    assertThat(
            KeyflowCommand.createCommandLine()
                .execute(
                    "init",
                    "--dir=" + directory,
                    "--coordinators=" + coordinatorHost + ":7000",
                    "--workers=" + WORKER_HOST,
                    "--checkpoint-uri=" + directory.resolve("store")))
        .isZero();
    return KeyflowConfig.load(
            ConfigFile.readSettings(directory.resolve("hosts/" + host + "/keyflow.yaml")), Map.of())
        .security();
  }
}
