package io.keyflow.tests.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.keyflow.api.JobBuilder;
import io.keyflow.cli.local.PortAllocator;
import io.keyflow.connectors.Connectors;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.query.QueryConfig;
import io.keyflow.query.RawConnection;
import io.keyflow.runtime.config.Settings;
import io.keyflow.runtime.process.DirectoryDisk;
import io.keyflow.runtime.process.ProcessEnvironment;
import io.keyflow.runtime.security.NodeSecurity;
import io.keyflow.runtime.transport.ConnectionHandler;
import io.keyflow.tests.operations.CounterJob;
import io.keyflow.testsupport.connector.SimulatedStore;
import io.keyflow.worker.WorkerNode;
import io.keyflow.worker.WorkerSettings;
import io.keyflow.worker.task.WorkerJob;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs a worker in this JVM, where no exit closes its sockets. */
class WorkerNodeTest {
  private static final String HOST = "127.0.0.1";
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Test
  void closesClientConnectionsAtTheEndOfADrain(@TempDir Path directory) throws IOException {
    WorkerSettings settings =
        Settings.bind(
            WorkerSettings.class,
            Map.of(
                "node.port", Integer.toString(PortAllocator.reserveFreeBlock()),
                "cluster.coordinators", HOST + ":" + PortAllocator.reserveFreeBlock(),
                "worker.lock-directory", directory.toString()));
    var address = settings.node().getListenAddress();
    try (WorkerNode node = startWorker(settings, directory);
        var resp = new RawConnection(address.getRespEndpoint())) {
      assertThat(resp.executeCommand("PING")).isEqualTo("+PONG");

      node.drain();

      assertThat(resp.readUntilClosed()).isEmpty();
    }
  }

  @Test
  void stopsOnlyIfAMajorityOfItsCoordinatorsBelongToAnotherCluster(@TempDir Path directory)
      throws IOException {
    List<NodeAddress> coordinators =
        Stream.generate(() -> new NodeAddress(HOST, PortAllocator.reserveFreeBlock()))
            .limit(3)
            .toList();
    WorkerSettings settings =
        Settings.bind(
            WorkerSettings.class,
            Map.of(
                "node.port", Integer.toString(PortAllocator.reserveFreeBlock()),
                "cluster.coordinators", "%s,%s,%s".formatted(coordinators.toArray()),
                "worker.lock-directory", directory.toString()));
    AtomicInteger closedCount = startForeignNode(coordinators.get(0));
    try (WorkerNode node = startWorker(settings, directory)) {
      await().atMost(TIMEOUT).until(() -> closedCount.get() >= 3);
      assertThat(node.getTermination()).isNotDone();

      startForeignNode(coordinators.get(1));

      assertThat(node.getTermination())
          .failsWithin(TIMEOUT)
          .withThrowableThat()
          .withMessageContaining("cluster staging, expected production");
    }
  }

  /** Returns the number of connections that have closed. */
  private static AtomicInteger startForeignNode(NodeAddress address) {
    var closedCount = new AtomicInteger();
    var handler =
        new ConnectionHandler() {
          @Override
          public void onFrame(ByteBuf frame) {}

          @Override
          public void onClosed(String cause) {
            closedCount.incrementAndGet();
          }
        };
    createEnvironment("staging")
        .createTransport("foreign")
        .listen(address.getInternalEndpoint().port(), _ -> handler);
    return closedCount;
  }

  private static ProcessEnvironment createEnvironment(String clusterId) {
    var environment =
        new ProcessEnvironment(
            HOST, NodeSecurity.DISABLED, (_, _) -> {}, new SimpleMeterRegistry());
    environment.bindCluster(clusterId);
    return environment;
  }

  private static WorkerNode startWorker(WorkerSettings settings, Path inputDirectory)
      throws IOException {
    ProcessEnvironment environment = createEnvironment("production");
    environment.setDisk(DirectoryDisk.open(Files.createTempDirectory(inputDirectory, ".data")));
    return WorkerNode.start(
        environment,
        settings,
        Settings.bind(QueryConfig.class, Map.of()),
        NodeSecurity.DISABLED,
        new WorkerJob(
            JobBuilder.buildGraph(new CounterJob()),
            "fingerprint",
            Map.of("events", Connectors.createSource(inputDirectory.toString(), Map.of(), false))),
        _ -> {
          throw new AssertionError("No job is deployed");
        },
        new SimulatedStore());
  }
}
