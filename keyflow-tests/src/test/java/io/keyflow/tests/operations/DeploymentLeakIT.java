package io.keyflow.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.keyflow.cli.local.LocalNode;
import io.keyflow.cli.local.NodeRole;
import io.keyflow.client.KeyflowClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** What twenty deployments under load leave behind in real processes. */
@Tag("long")
class DeploymentLeakIT {
  private static final int DEPLOYMENT_COUNT = 20;

  /** Each has a fixed number of instances for each loaded job. */
  private static final List<String> JOB_CLASSES =
      List.of(
          "io.keyflow.server.JobClassLoader",
          "io.keyflow.api.graph.JobGraph",
          "io.keyflow.state.store.KeyedStore",
          "io.keyflow.worker.task.keyed.KeyedTask",
          "io.keyflow.worker.task.source.SourceTask",
          "io.keyflow.worker.table.TableLoader",
          "org.apache.kafka.clients.NetworkClient");

  /** Pools of other threads follow the load. */
  private static final Pattern JOB_THREAD =
      Pattern.compile(
          "^\"((source-|stage-|table-|replay|call-supervisor|kafka-)[^\"]*)\"", Pattern.MULTILINE);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @Test
  void twentyDeploymentsLeakNothingAndKeepASubscription() throws Exception {
    try (var cluster =
            new CounterCluster(
                directory,
                1,
                2,
                Map.of("job.parameters.has-table", "true", "worker.warm-up-duration", "300ms"));
        var traffic = new CounterTraffic(cluster.getBootstrapServers());
        KeyflowClient client = cluster.createClient()) {
      Path jar = CounterCluster.writeJobJar(Files.createDirectory(directory.resolve("deployed")));
      traffic.produceEvents(0);
      traffic.awaitExactState(cluster);
      List<LocalNode> workers = cluster.getProcesses().getNodes(NodeRole.WORKER);
      Map<String, Map<String, Long>> initialUsage = new TreeMap<>();
      for (LocalNode worker : workers) {
        initialUsage.put(worker.name(), measureUsage(worker));
        assertThat(initialUsage.get(worker.name()))
            .containsKeys(JOB_CLASSES.toArray(String[]::new));
      }
      var pushedValue = new AtomicReference<String>();

      try (var _ =
              client
                  .getRawView("counter")
                  .subscribe("0", answer -> pushedValue.set(answer.getValue().orElse("")));
          var _ = traffic.startLoad()) {
        for (int index = 0; index < DEPLOYMENT_COUNT; index++) {
          cluster.runCommand("deploy", jar).assertSuccess();
        }
        pushedValue.set(null);
        traffic.produceEvents(0);
        await().atMost(CounterCluster.TIMEOUT).until(() -> pushedValue.get() != null);
      }

      traffic.awaitExactState(cluster);
      traffic.awaitExactOutput();
      for (LocalNode worker : workers) {
        await()
            .atMost(Duration.ofSeconds(30))
            .untilAsserted(
                () ->
                    assertThat(measureUsage(worker))
                        .as(worker.name())
                        .allSatisfy(
                            (resource, count) ->
                                assertThat(count)
                                    .as(resource)
                                    .isLessThanOrEqualTo(
                                        initialUsage
                                            .get(worker.name())
                                            .getOrDefault(resource, 0L))));
        try (Stream<Path> jars = Files.list(Path.of(worker.dataDirectory(), "deployed-jobs"))) {
          assertThat(jars).hasSize(1);
        }
      }
      // A coordinator keeps its configured job, and those of the checkpoints that it retains.
      LocalNode coordinator = cluster.getProcesses().getNodes(NodeRole.COORDINATOR).getFirst();
      await()
          .atMost(Duration.ofSeconds(30))
          .untilAsserted(
              () ->
                  assertThat(measureUsage(coordinator).get(JOB_CLASSES.getFirst()))
                      .isLessThanOrEqualTo(2));
    }
  }

  /** Counts the live instances of {@link #JOB_CLASSES}, the jobs' threads and the open jars. */
  private static Map<String, Long> measureUsage(LocalNode node) throws Exception {
    Map<String, Long> usage = NodeJvm.countInstances(node);
    usage.keySet().retainAll(JOB_CLASSES);
    usage.put(
        "threads", JOB_THREAD.matcher(NodeJvm.runJcmd(node, "Thread.print")).results().count());
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/%d/fd".formatted(node.pid())))) {
      usage.put("open jars", descriptors.filter(descriptor -> isJobJar(descriptor, node)).count());
    }
    return usage;
  }

  private static boolean isJobJar(Path descriptor, LocalNode node) {
    try {
      String target = Files.readSymbolicLink(descriptor).toString();
      return target.startsWith(node.dataDirectory()) && target.contains(".jar");
    } catch (IOException _) {
      return false; // It was closed meanwhile.
    }
  }
}
