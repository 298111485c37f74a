package io.keyflow.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.keyflow.cli.admin.AdminClient;
import io.keyflow.cli.admin.ClusterAccess;
import io.keyflow.cli.init.ClusterCredentials;
import io.keyflow.cli.local.LocalCluster;
import io.keyflow.cli.local.LocalNode;
import io.keyflow.cli.local.NodeRole;
import io.keyflow.client.KeyflowClient;
import io.keyflow.tests.process.KeyflowProgram;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A secured cluster's workers, clients and commands outlive every address that they were given. */
@Tag("long")
class CoordinatorDiscoveryIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @AutoClose private CounterCluster cluster;
  @AutoClose private CounterTraffic traffic;

  @Test
  void newWorkerAndRunningClientFindTheCoordinatorThatHasReplacedTheirSeed() throws Exception {
    var settings = ClusterCredentials.provideLoopbackSettings(directory.resolve("security"));
    cluster = new CounterCluster(directory.resolve("cluster"), 1, 1, settings);
    traffic = new CounterTraffic(cluster.getBootstrapServers());
    LocalCluster processes = cluster.getProcesses();
    LocalNode original = processes.getNodes(NodeRole.COORDINATOR).getFirst();
    LocalNode worker = processes.getNodes(NodeRole.WORKER).getFirst();
    try (KeyflowClient client = cluster.createClient()) {
      produceAndRead(client, 1);

      LocalNode successor = processes.startCoordinator();
      await()
          .atMost(CounterCluster.TIMEOUT)
          .untilAsserted(
              () ->
                  runThrough(worker, "coordinators", "add", successor.respAddress())
                      .assertSuccess());
      runThrough(worker, "coordinators", "remove", original.respAddress()).assertSuccess();
      processes.forgetNode(original.name());
      assertThat(runThrough(worker, "coordinators", "list").assertSuccess())
          .contains(successor.respAddress())
          .doesNotContain(original.respAddress());
      try (var admin = new AdminClient(cluster.getAccess())) {
        assertThat(admin.getStatus().required("attempt").asLong()).isOne();
      }

      // The worker has another address, and only the original in cluster.coordinators.
      processes.replaceWorker(worker.name());

      produceAndRead(client, 2);
    }
  }

  private void produceAndRead(KeyflowClient client, long expectedCount) throws Exception {
    traffic.produceEvents(0);
    await()
        .atMost(CounterCluster.TIMEOUT)
        .until(() -> CounterTraffic.fetchCount(client, "7") == expectedCount);
  }

  private KeyflowProgram.Result runThrough(LocalNode node, String... command) throws Exception {
    ClusterAccess access = cluster.getAccess();
    List<Object> arguments = new ArrayList<>(List.of(command));
    arguments.addAll(
        List.of(
            "--cluster=" + node.respAddress(),
            "--ca-file=" + access.caFile().orElseThrow(),
            "--token-file=" + access.tokenFile().orElseThrow()));
    return KeyflowProgram.runKeyflow(arguments.toArray());
  }
}
