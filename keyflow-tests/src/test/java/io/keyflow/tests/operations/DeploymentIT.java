package io.keyflow.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.cli.local.LocalNode;
import io.keyflow.cli.local.NodeRole;
import io.keyflow.client.KeyflowClient;
import io.keyflow.server.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Tag("long")
class DeploymentIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void deploysUnderLoadAndKeepsTheJobThroughARestartAndALostLog() throws Exception {
    Path jar = CounterCluster.writeJobJar(Files.createDirectories(directory.resolve("next")));
    try (var cluster = new CounterCluster(directory, 3, 2, Map.of());
        var traffic = new CounterTraffic(cluster.getBootstrapServers())) {
      try (var _ = traffic.startLoad()) {
        assertRefusalsChangeNothing(cluster, jar);
        assertThat(
                cluster.runCommand("deploy", jar, "--parameter=version=upgraded").assertSuccess())
            .contains("added", "The new job serves");
        assertThat(
                cluster
                    .runCommand(
                        "deploy",
                        "file:" + jar,
                        "--parameter=prefix=new-",
                        "--source=new-events=kafka:events",
                        "--sink=new-copies=kafka:copies")
                    .assertSuccess())
            .contains(
                "source new-events continues at the positions of source events",
                "removed sink copies");
      }
      assertRunsUpgradedJob(cluster, traffic);
      JsonNode deployed = cluster.awaitStatus(_ -> true).path("job_code");

      cluster.overrideSetting("job.parameters.version", "incompatible");

      cluster.killNodes(NodeRole.COORDINATOR);
      cluster.killNodes(NodeRole.WORKER);
      for (LocalNode node : cluster.getProcesses().getNodes(NodeRole.COORDINATOR)) {
        Files.move(Path.of(node.dataDirectory(), "raft"), Path.of(node.dataDirectory(), "lost"));
      }
      cluster.restartNodes(NodeRole.COORDINATOR);
      cluster.awaitWaitReason("STORE_NOT_EMPTY");
      Path formerJars;
      try (Stream<Path> clusters = Files.list(cluster.getStoreDirectory().resolve("jobs"))) {
        formerJars = clusters.findFirst().orElseThrow();
      }
      cluster.runCommand("restore").assertSuccess();
      Files.move(formerJars, directory.resolve("deleted"));
      cluster.restartNodes(NodeRole.WORKER);
      assertRunsUpgradedJob(cluster, traffic);
      assertThat(cluster.awaitStatus(_ -> true).path("job_code")).isEqualTo(deployed);

      cluster.overrideSetting("job.parameters.version", "upgraded");
      cluster.killNodes(NodeRole.WORKER);
      cluster.restartNodes(NodeRole.COORDINATOR);
      cluster.restartNodes(NodeRole.WORKER);
      assertRunsUpgradedJob(cluster, traffic);
      assertThat(cluster.awaitStatus(_ -> true).path("job_code")).isEqualTo(deployed);

      cluster.runCommand("restore", "--configured-job").assertSuccess();
      assertRunsUpgradedJob(cluster, traffic);
      assertThat(cluster.awaitStatus(_ -> true).path("job_code").hasNonNull("jar_sha256"))
          .isFalse();
    }
  }

  private void assertRefusalsChangeNothing(CounterCluster cluster, Path jar) throws Exception {
    JsonNode before = cluster.awaitStatus(_ -> true);
    Path text = Files.writeString(directory.resolve("text.jar"), "text");

    assertThat(cluster.runCommand("deploy", text).assertFailure()).contains("no complete jar");
    assertThat(
            cluster.runCommand("deploy", jar, "--parameter=version=incompatible").assertFailure())
        .contains("counters/counter", "nothing has changed");
    assertThat(
            cluster
                .runCommand("deploy", jar, "--parameter=version=reduced", "--check")
                .assertSuccess())
        .contains("dropped counters/counter.label");

    JsonNode after = cluster.awaitStatus(_ -> true);
    assertThat(after.path("job_fingerprint")).isEqualTo(before.path("job_fingerprint"));
  }

  private static void assertRunsUpgradedJob(CounterCluster cluster, CounterTraffic traffic)
      throws Exception {
    traffic.produceEvents(0);
    traffic.awaitExactState(cluster);
    traffic.awaitExactOutput();
    try (KeyflowClient client = cluster.createClient()) {
      String counter = client.getRawView("counter").get("0").getValue().orElseThrow();
      assertThat(Json.MAPPER.readTree(counter).path("added").asLong(0)).isPositive();
    }
  }
}
