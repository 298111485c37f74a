package io.keyflow.tests.operations;

import static org.awaitility.Awaitility.await;

import io.keyflow.cli.local.LocalNode;
import io.keyflow.cli.local.NodeRole;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class ShutdownIT {
  @Test
  void workersExitBeforeTheirDrainTimeoutIfEveryNodeGetsSigterm(@TempDir Path directory)
      throws Exception {
    try (var cluster = new CounterCluster(directory, 3, 2, Map.of("worker.drain-timeout", "1h"))) {
      List<LocalNode> nodes =
          cluster.getProcesses().getClusterFile().nodes().stream()
              .filter(node -> node.role() != NodeRole.KAFKA)
              .toList();

      cluster.getProcesses().sendSignal(nodes.stream().map(LocalNode::name).toList(), "TERM");

      await()
          .atMost(CounterCluster.TIMEOUT)
          .until(() -> nodes.stream().allMatch(node -> node.findProcess().isEmpty()));
    }
  }
}
