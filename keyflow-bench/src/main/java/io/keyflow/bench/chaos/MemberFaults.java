package io.keyflow.bench.chaos;

import io.keyflow.bench.cluster.AdminView;
import io.keyflow.bench.cluster.TestCluster;
import io.keyflow.bench.fault.FaultInjector;
import io.keyflow.cli.admin.MemberCommands;
import io.keyflow.cli.local.NodeRole;
import io.keyflow.protocol.CoordinatorConfigurations;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.random.RandomGenerator;

/**
 * Adds and removes coordinators (C10, L8). Each method leaves as many as there were. The other
 * nodes keep their {@code cluster.coordinators}. Confined to one thread.
 */
final class MemberFaults {
  private final TestCluster cluster;
  private final FaultInjector injector;
  private final RandomGenerator random;
  private final MemberCommands commands;
  private final List<String> members;

  MemberFaults(TestCluster cluster, FaultInjector injector, RandomGenerator random) {
    this.cluster = cluster;
    this.injector = injector;
    this.random = random;
    this.commands =
        new MemberCommands(
            cluster.getProcesses().getAdminClient(), AdminView.WAIT_TIMEOUT, _ -> {});
    this.members = new ArrayList<>(cluster.getNodeNames(NodeRole.COORDINATOR));
  }

  void replaceCoordinator(String node) {
    if (isFull()) {
      removeCoordinator(node);
      addCoordinator();
    } else {
      addCoordinator();
      removeCoordinator(node);
    }
  }

  /** Goes from three coordinators to five and back, or from five to three and back. */
  void resizeCoordinators() {
    Runnable remove = () -> removeCoordinator(selectMember());
    List<Runnable> steps =
        isFull() ? List.of(remove, this::addCoordinator) : List.of(this::addCoordinator, remove);
    for (Runnable step : steps) {
      step.run();
      step.run();
    }
  }

  /** Replaces a coordinator, which then runs again with its disk from before the removal. */
  void restartRemovedCoordinator() throws IOException {
    String node = selectMember();
    Map<Path, byte[]> oldFiles = DiskFaults.copyDisk(cluster, node);
    replaceCoordinator(node);
    restartWithDisk(node, oldFiles);
  }

  /**
   * Replaces a coordinator. At a random phase of that, the leader or another member restarts with
   * its disk from before the change.
   */
  void restartCoordinatorDuringChange() throws IOException {
    String leader = injector.getLeader();
    String victim = random.nextBoolean() ? leader : selectMember();
    List<String> others =
        members.stream().filter(node -> !node.equals(victim) && !node.equals(leader)).toList();
    String replaced = others.get(random.nextInt(others.size()));
    Map<Path, byte[]> oldFiles = DiskFaults.copyDisk(cluster, victim);
    int phaseCount = random.nextInt(1, 6);
    var change = new CompletableFuture<CompletableFuture<?>>();
    new LeaderEvents(cluster, leader)
        .waitForEvent(
            "coordinator_membership_changed",
            phaseCount,
            () ->
                change.complete(
                    CompletableFuture.runAsync(
                        () -> replaceCoordinator(replaced), Thread.ofPlatform()::start)));
    restartWithDisk(victim, oldFiles);
    try {
      change.join().join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /**
   * One of five coordinators is down, and another must become ready again with an old disk (C6).
   */
  void restartBesideLostCoordinator() throws IOException {
    String lost = selectMember();
    members.remove(lost);
    String restarted = selectMember();
    Map<Path, byte[]> oldFiles = DiskFaults.copyDisk(cluster, restarted);
    injector.killNode(lost);
    cluster.getAdmin().waitForNewCheckpoint();
    restartWithDisk(restarted, oldFiles);
    cluster.waitForProbe(restarted, "/readyz");
  }

  private void addCoordinator() {
    String node = cluster.startCoordinator();
    cluster.waitForProbe(node, "/healthz");
    var _ = commands.addCoordinator(cluster.getProcesses().getNode(node).getAddress());
    members.add(node);
  }

  private void removeCoordinator(String node) {
    var _ = commands.removeCoordinator(cluster.getProcesses().getNode(node).getAddress());
    members.remove(node);
    cluster.killNode(node);
    injector.addUndoAction(node, () -> cluster.getProcesses().forgetNode(node));
  }

  private void restartWithDisk(String node, Map<Path, byte[]> files) throws IOException {
    cluster.killNode(node);
    DiskFaults.replaceFiles(Path.of(cluster.getProcesses().getNode(node).dataDirectory()), files);
    cluster.restartNode(node);
  }

  private boolean isFull() {
    return members.size() == CoordinatorConfigurations.MAX_MEMBER_COUNT;
  }

  private String selectMember() {
    return members.get(random.nextInt(members.size()));
  }
}
