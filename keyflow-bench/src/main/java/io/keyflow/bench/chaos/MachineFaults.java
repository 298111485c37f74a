package io.keyflow.bench.chaos;

import io.keyflow.bench.cluster.TestCluster;
import io.keyflow.bench.fault.FaultInjector;
import io.keyflow.cli.local.NodeRole;
import io.keyflow.coordinator.status.ClusterStatus;
import java.util.ArrayList;
import java.util.List;

/** Faults of whole machines, each of which lasts until the cluster has reacted to it. */
record MachineFaults(TestCluster cluster, ChaosEnvironment environment, FaultInjector injector) {
  void loseMachines(List<String> nodes) {
    for (String node : nodes) {
      Runnable reconnection = environment.getNetwork().disconnectNode(node);
      injector.addUndoAction(
          node,
          () -> {
            cluster.killNode(node);
            reconnection.run();
            cluster.restartNode(node);
          });
    }
    waitUntilRemoved(nodes, 0);
  }

  void loseZone(String coordinator) {
    List<String> nodes = new ArrayList<>(cluster.getNodeNames(NodeRole.WORKER));
    nodes.removeIf(
        worker -> !ChaosEnvironment.getZone(worker).equals(ChaosEnvironment.getZone(coordinator)));
    nodes.add(coordinator);
    loseMachines(nodes);
  }

  void degradeMachine() {
    String worker = injector.selectWorker();
    injector.degradeMachine(worker);
    waitUntilRemoved(List.of(worker), 0);
  }

  void partitionMachines() {
    String first = injector.selectWorker();
    String second = injector.selectWorker();
    injector.addUndoAction(first, environment.getNetwork().dropPackets(first, second));
    injector.addUndoAction(second, environment.getNetwork().dropPackets(second, first));
    waitUntilRemoved(List.of(first, second), 1);
  }

  private void waitUntilRemoved(List<String> nodes, int maxRemainingOwnerCount) {
    cluster
        .getAdmin()
        .waitForStatus(
            "the job to run with at most %d of %s".formatted(maxRemainingOwnerCount, nodes),
            status ->
                status.state() == ClusterStatus.State.RUNNING
                    && status.workers().stream()
                            .filter(
                                worker ->
                                    nodes.contains(worker.name()) && worker.keyGroupCount() > 0)
                            .count()
                        <= maxRemainingOwnerCount);
  }
}
