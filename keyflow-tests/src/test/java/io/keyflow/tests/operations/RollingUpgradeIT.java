package io.keyflow.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.keyflow.cli.CommandException;
import io.keyflow.cli.local.LocalCluster;
import io.keyflow.cli.local.LocalNode;
import io.keyflow.cli.local.NodeCustomizer;
import io.keyflow.cli.local.NodeRole;
import io.keyflow.protocol.level.FeatureLevel;
import io.keyflow.tests.process.KeyflowProgram;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * V1: changes a cluster under load, node by node, between two builds with successive feature
 * levels.
 */
@Tag("long")
abstract class RollingUpgradeIT {
  /** {@code nextLevel} is the highest of {@code nextBuild}, and one above that of the other. */
  record Upgrade(Path presentBuild, Path nextBuild, FeatureLevel nextLevel) {}

  private static final List<String> COORDINATORS =
      List.of("coordinator-0", "coordinator-1", "coordinator-2");
  private static final List<String> WORKERS = List.of("worker-0", "worker-1", "worker-2");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final Map<String, Path> homesByNode = new HashMap<>();
  private Path presentBuild;
  private int presentLevel;
  private int nextLevel;
  private CounterCluster cluster;
  private LocalCluster processes;

  abstract Upgrade createUpgrade() throws IOException;

  @Test
  void upgradesWithoutARollbackAndCanBeUndoneUntilTheLevelIsRaised() throws Exception {
    Upgrade upgrade = createUpgrade();
    Path nextBuild = upgrade.nextBuild();
    presentBuild = upgrade.presentBuild();
    nextLevel = upgrade.nextLevel().number();
    presentLevel = nextLevel - 1;
    try (var _ = startCluster();
        var traffic = new CounterTraffic(cluster.getBootstrapServers());
        var client = cluster.createClient()) {
      try (var _ = traffic.startLoad();
          var reader = CounterReader.create(client)) {
        reader.start(processes.getAdminClient().getStatus().path("attempt").asLong());

        COORDINATORS.forEach(name -> replaceNode(name, nextBuild));
        replaceNode("worker-0", nextBuild);
        assertThat(cluster.runCommand("feature-level", "--raise").assertFailure())
            .contains("The feature level stays " + presentLevel, "worker-1", "worker-2")
            .doesNotContain("worker-0");

        writeSavepoint("before");
        inspectWithPresentBuild("before").assertSuccess();
        replaceNode("coordinator-1", presentBuild);
        WORKERS.subList(1, 3).forEach(name -> replaceNode(name, nextBuild));
        assertThat(cluster.runCommand("feature-level", "--raise").assertFailure())
            .contains("coordinator-1")
            .doesNotContain("worker-");

        replaceNode("coordinator-1", nextBuild);
        assertThat(cluster.runCommand("feature-level", "--raise").assertSuccess())
            .contains("The cluster is at feature level " + nextLevel);

        writeSavepoint("after");
        assertThat(inspectWithPresentBuild("after").assertFailure())
            .contains("version is " + upgrade.nextLevel().manifestFormat());

        assertRefusesPresentBuild("worker-0");
        assertRefusesPresentBuild("coordinator-1");
        Path logDirectory = directory.resolve("cluster/coordinator-1/raft");
        Files.move(logDirectory, directory.resolve("raft"));
        Files.delete(processes.getNode("coordinator-1").getLogFile());
        assertThat(assertRefusesPresentBuild("coordinator-1"))
            .as("the log of a coordinator with an empty disk")
            .doesNotContain("committed command");
        replaceNode("coordinator-1", nextBuild);
        reader.waitForCount(traffic.getEventCount() / CounterTraffic.KEY_COUNT);
      }
      traffic.awaitExactState(cluster);
      traffic.awaitExactOutput();
    }
  }

  private CounterCluster startCluster() throws IOException {
    var customizer =
        new NodeCustomizer() {
          @Override
          public Path getHome(LocalNode node) {
            return node.role() == NodeRole.KAFKA
                ? NodeCustomizer.super.getHome(node)
                : homesByNode.getOrDefault(node.name(), presentBuild);
          }
        };
    cluster =
        new CounterCluster(
            directory.resolve("cluster"),
            COORDINATORS.size(),
            WORKERS.size(),
            Map.of(),
            customizer);
    processes = cluster.getProcesses();
    processes.waitUntilReady(CounterCluster.TIMEOUT);
    return cluster;
  }

  private KeyflowProgram.Result inspectWithPresentBuild(String savepointName) throws Exception {
    return KeyflowProgram.runProcess(
        new ProcessBuilder(
                presentBuild.resolve("bin/keyflow").toString(),
                "inspect",
                directory.resolve(savepointName).toString())
            .redirectErrorStream(true));
  }

  private void writeSavepoint(String name) throws Exception {
    cluster.runCommand("savepoint", directory.resolve(name).toUri()).assertSuccess();
  }

  /**
   * Follows docs/operations.md: stops the node with SIGTERM, starts it and waits until it is ready.
   */
  private void replaceNode(String name, Path home) {
    restartNode(name, home);
    LocalNode node = processes.getNode(name);
    await(name + " is ready")
        .atMost(CounterCluster.TIMEOUT)
        .ignoreException(CommandException.class)
        .until(
            () ->
                processes.getAdminClient().getText(node.getAddress().getHttpEndpoint(), "/readyz"),
            _ -> true);
    if (node.role() == NodeRole.WORKER) {
      processes.waitUntilReady(CounterCluster.TIMEOUT);
    }
  }

  private void restartNode(String name, Path home) {
    if (processes.getNode(name).findProcess().isPresent()) {
      processes.sendSignal(name, "TERM");
      waitForExit(name);
    }
    homesByNode.put(name, home);
    processes.restartNode(name);
  }

  /** Returns the log of the node. */
  private String assertRefusesPresentBuild(String name) throws IOException {
    restartNode(name, presentBuild);
    waitForExit(name);
    String log = Files.readString(processes.getNode(name).getLogFile());
    assertThat(log)
        .contains(
            "supports feature levels up to %d, but the cluster is at level %d"
                .formatted(presentLevel, nextLevel));
    return log;
  }

  private void waitForExit(String name) {
    await(name + " exits")
        .atMost(CounterCluster.TIMEOUT)
        .until(() -> processes.getNode(name).findProcess().isEmpty());
  }
}
