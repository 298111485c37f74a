package io.keyflow.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.keyflow.bench.check.Event;
import io.keyflow.bench.check.EventLogChecker;
import io.keyflow.bench.check.Violations;
import io.keyflow.cli.CommandException;
import io.keyflow.cli.admin.MemberCommands;
import io.keyflow.cli.init.ClusterCredentials;
import io.keyflow.cli.local.LocalCluster;
import io.keyflow.cli.local.LocalNode;
import io.keyflow.cli.local.NodeRole;
import io.keyflow.client.KeyflowClient;
import io.keyflow.tests.process.KeyflowProgram;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * C10. Replaces every coordinator of a secured cluster under load, through the command line, and
 * kills leaders during the changes. No worker and no client restarts, and nothing rolls back.
 */
@Tag("long")
class CoordinatorChangeIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @AutoClose private CounterCluster cluster;
  @AutoClose private CounterTraffic traffic;
  private LocalCluster processes;
  private CounterReader reader;

  @Test
  void replacesEveryCoordinatorUnderLoadAndFaults() throws Exception {
    var settings = ClusterCredentials.provideLoopbackSettings(directory.resolve("security"));
    cluster = new CounterCluster(directory.resolve("cluster"), 3, 2, settings);
    traffic = new CounterTraffic(cluster.getBootstrapServers());
    processes = cluster.getProcesses();
    long attempt = processes.getAdminClient().getStatus().required("attempt").asLong();
    try (KeyflowClient client = cluster.createClient();
        CounterReader started = CounterReader.create(client)) {
      reader = started;
      reader.start(attempt);
      try (var _ = traffic.startLoad()) {
        replaceCoordinators(processes.getNodes(NodeRole.COORDINATOR));
      }
      waitForCurrentAnswers();
    }

    traffic.awaitExactState(cluster);
    traffic.awaitExactOutput();
    assertThat(cluster.awaitStatus(_ -> true).required("attempt").asLong()).isEqualTo(attempt);
    var violations = new Violations();
    EventLogChecker.checkEvents(Event.readLogs(List.of(processes.getDirectory())), violations);
    assertThat(violations.getSummary().examples()).isEmpty();
  }

  private void replaceCoordinators(List<LocalNode> founders) throws Exception {
    assertThat(runChange("add", founders.getFirst()).assertFailure()).contains("already a member");

    // From three to five.
    LocalNode fourth = startCoordinator();
    changeWhileTheLeaderIsKilled("add", fourth);
    LocalNode fifth = startCoordinator();
    assertThat(runChange("add", fifth).assertSuccess()).contains("coordinator-4");
    waitUntilAllAreReady();

    // One is lost for good, and another restarts.
    LocalNode dead = founders.get(0);
    processes.killNode(dead.name());
    processes.restartNode(fourth.name());
    waitForProbe(fourth, "/readyz");
    changeMember("remove", dead);
    processes.forgetNode(dead.name());

    // The last founders leave, and their processes keep running.
    changeWhileTheLeaderIsKilled("remove", founders.get(1));
    changeMember("add", startCoordinator());
    changeMember("remove", founders.get(2));
    assertThat(runChange("add", founders.get(2)).assertFailure())
        .contains("has the data of coordinator-2");
    founders.subList(1, 3).forEach(founder -> processes.forgetNode(founder.name()));

    // Only the store can tell this one who its peers are.
    processes.killNode(fourth.name());
    FileUtils.deleteFully(Path.of(fourth.dataDirectory(), "raft"));
    cluster.overrideSetting("cluster.coordinators", founders.getFirst().respAddress());
    processes.restartNode(fourth.name());
    waitForProbe(fourth, "/readyz");
    waitUntilAllAreReady();

    LocalNode leader = findLeader();
    changeMember("remove", leader);
    processes.forgetNode(leader.name());
    assertThat(listMembers().findValuesAsString("address"))
        .isEqualTo(
            processes.getNodes(NodeRole.COORDINATOR).stream().map(LocalNode::respAddress).toList());
    assertThat(cluster.runCommand("coordinators", "list").assertSuccess())
        .contains("LEADER")
        .doesNotContain(leader.respAddress());
  }

  private void changeMember(String action, LocalNode node) throws Exception {
    runChange(action, node).assertSuccess();
    waitUntilAllAreReady();
  }

  private void changeWhileTheLeaderIsKilled(String action, LocalNode node) throws Exception {
    var command = new FutureTask<>(() -> runChange(action, node));
    Thread.ofPlatform().daemon().start(command);
    await()
        .atMost(CounterCluster.TIMEOUT)
        .pollInterval(Duration.ofMillis(10))
        .ignoreException(CommandException.class)
        .until(
            () ->
                listMembers().findValuesAsString("change").stream()
                    .anyMatch(phase -> !phase.isEmpty()));

    processes.restartNode(findLeader().name());

    command.get().assertSuccess();
    waitUntilAllAreReady();
  }

  private KeyflowProgram.Result runChange(String action, LocalNode node) throws Exception {
    return cluster.runCommand("coordinators", action, node.respAddress(), "--timeout", "2m");
  }

  private LocalNode startCoordinator() {
    LocalNode node = processes.startCoordinator();
    waitForProbe(node, "/healthz");
    return node;
  }

  private JsonNode listMembers() {
    return new MemberCommands(processes.getAdminClient()).listCoordinators();
  }

  private LocalNode findLeader() {
    JsonNode leader =
        cluster
            .awaitStatus(_ -> true)
            .path("coordinators")
            .valueStream()
            .filter(member -> member.path("state").asString().equals("LEADER"))
            .findFirst()
            .orElseThrow();
    return processes.getNode(leader.path("node_name").asString());
  }

  private void waitForProbe(LocalNode node, String path) {
    await()
        .atMost(CounterCluster.TIMEOUT)
        .ignoreException(CommandException.class)
        .until(
            () ->
                processes.getAdminClient().getText(node.getAddress().getHttpEndpoint(), path)
                    != null);
  }

  private void waitUntilAllAreReady() {
    cluster.awaitStatus(
        status ->
            List.of("LEADER", "FOLLOWER")
                .containsAll(status.path("coordinators").findValuesAsString("state")));
    waitForCurrentAnswers();
  }

  private void waitForCurrentAnswers() {
    reader.waitForCount(traffic.getEventCount() / CounterTraffic.KEY_COUNT);
  }
}
