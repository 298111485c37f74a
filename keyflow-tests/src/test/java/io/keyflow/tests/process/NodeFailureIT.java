package io.keyflow.tests.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import io.keyflow.cli.local.LocalNode;
import io.keyflow.cli.local.NodeRole;
import io.keyflow.coordinator.status.ClusterStatus;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeFailureIT {
  @Test
  void everyParcelEqualsTheOracleAfterAWorkerTheLeaderAndAllNodesAreKilled(
      @TempDir(cleanup = ON_SUCCESS) Path directory) throws Exception {
    try (var cluster = new ClusterFixture(directory, 3, Map.of())) {
      cluster.startLoad();
      ClusterStatus initial = cluster.getAdmin().waitForNewCheckpoint();

      cluster.getProcesses().killNode("worker-1");
      ClusterStatus afterWorker = waitForRecovery(cluster, initial);
      assertThat(afterWorker.restoredCheckpointId())
          .isGreaterThanOrEqualTo(initial.completedCheckpointId());

      cluster.getProcesses().killNode(afterWorker.leader());
      ClusterStatus afterLeader = cluster.getAdmin().waitForNewCheckpoint();
      assertThat(afterLeader.leader()).isNotEqualTo(afterWorker.leader());
      assertThat(afterLeader.completedCheckpointId())
          .isGreaterThan(afterWorker.completedCheckpointId());

      List<String> nodes =
          cluster.getProcesses().getClusterFile().nodes().stream()
              .filter(node -> node.role() != NodeRole.KAFKA)
              .map(LocalNode::name)
              .toList();
      nodes.forEach(cluster.getProcesses()::killNode);
      nodes.forEach(cluster.getProcesses()::restartNode);
      ClusterStatus afterAll = waitForRecovery(cluster, afterLeader);
      assertThat(afterAll.clusterId()).isEqualTo(initial.clusterId());
      assertThat(afterAll.restoredCheckpointId())
          .isGreaterThanOrEqualTo(afterLeader.completedCheckpointId());

      cluster.verifyPromises();
    }
  }

  private static ClusterStatus waitForRecovery(ClusterFixture cluster, ClusterStatus before) {
    return cluster
        .getAdmin()
        .waitForStatus(
            "a new attempt to serve",
            status ->
                status.attempt() > before.attempt()
                    && status.state() == ClusterStatus.State.RUNNING);
  }
}
