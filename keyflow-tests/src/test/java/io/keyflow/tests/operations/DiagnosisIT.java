package io.keyflow.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.keyflow.cli.local.LocalCluster;
import io.keyflow.cli.local.NodeRole;
import io.keyflow.tests.connectors.TopicEditor;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Uses the commands and metrics of docs/monitoring.md on real processes. */
@Tag("long")
class DiagnosisIT {
  private static CounterCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws IOException {
    cluster =
        new CounterCluster(
            directory,
            1,
            2,
            Map.of(
                "job.jar",
                CounterCluster.writeJobJar(directory, ThreeStageJob.class).toString(),
                "job.class-name",
                ThreeStageJob.class.getName()));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void namesTheSlowStageAndExplainsItAfterARestartOfAllNodes() throws Exception {
    String event = "{\"key\": \"hot\", \"slow_operator\": \"second\", \"delay_micros\": 10000}";
    try (var topic = new TopicEditor(cluster.getBootstrapServers(), "events")) {
      topic.appendValues(0, Collections.nCopies(2000, event));
    }

    JsonNode status =
        cluster.awaitStatus(
            found ->
                found.path("incidents").findValuesAsString("kind").contains("OVERLOAD")
                    && found.path("bottleneck").path("cause").asString("").equals("HOT_KEY"));
    assertThat(status.path("health").asString()).isEqualTo("DEGRADED");
    assertThat(status.path("bottleneck").path("operator").asString()).isEqualTo("stage:second");
    await()
        .atMost(CounterCluster.TIMEOUT)
        .until(
            () ->
                fetchMetrics("coordinator-0")
                    .contains("keyflow_operator_bottleneck{operator=\"stage:second\"} 1.0"));
    cluster.awaitStatus(found -> found.path("health").asString().equals("HEALTHY"));

    cluster.killNodes(NodeRole.WORKER);
    cluster.restartNodes(NodeRole.COORDINATOR);
    cluster.restartNodes(NodeRole.WORKER);
    cluster.awaitStatus(found -> found.path("state").asString().equals("RUNNING"));

    assertThat(cluster.runCommand("restore", "--empty", "--yes").exitCode()).isZero();

    assertThat(cluster.runCommand("history").output())
        .contains("An operator restored empty")
        .contains("no data for", "'hot' in", "became the leader again")
        .containsPattern("OVERLOAD \\(\\d+ m?s\\): The lag reached \\d+ s. Stage 'second' is");
    assertThat(cluster.runCommand("status").output())
        .containsPattern("stage:third .* stage:second");
  }

  @Test
  void refusesAHistoryRangeThatIsNoNumber() {
    assertThatThrownBy(
            () -> cluster.getProcesses().getAdminClient().getJson("/v1/history?since_ms=1h"))
        .hasMessageContaining("since_ms is '1h', expected milliseconds");
  }

  /** A metric that only some jobs or clusters have is found by its name in the source code. */
  @Test
  void referenceListsEveryMetricAndNoOther() throws IOException {
    await()
        .atMost(CounterCluster.TIMEOUT)
        .until(() -> fetchMetrics("coordinator-0").contains("keyflow_operator_"));
    Set<String> exported =
        findNames(
            "# TYPE (keyflow_\\w+?)(?:_max)? ",
            fetchMetrics("coordinator-0") + fetchMetrics("worker-0"));
    Set<String> declared = listDeclaredNames();
    Set<String> documented = listDocumentedNames();

    assertThat(documented).as("the metrics of docs/metrics.md").containsAll(exported);
    assertThat(declared)
        .isNotEmpty()
        .allMatch(prefix -> documented.stream().anyMatch(name -> name.startsWith(prefix)));
    assertThat(documented)
        .filteredOn(name -> !exported.contains(name))
        .allMatch(name -> declared.stream().anyMatch(name::startsWith));
  }

  private static Set<String> listDocumentedNames() throws IOException {
    Set<String> names = new TreeSet<>();
    for (String section : Files.readString(Path.of("../docs/metrics.md")).split("\n## ", -1)) {
      String prefix = String.join("", findNames("\\A`(\\w+)`", section));
      for (String cell : findNames("(?m)^\\| (`.*?) \\|", section)) {
        findNames("`(\\w+)", cell).forEach(name -> names.add(prefix + name));
      }
    }
    return names;
  }

  /** Returns the whole names that are passed to a meter's builder, without a unit's suffix. */
  private static Set<String> listDeclaredNames() throws IOException {
    Set<String> names = new TreeSet<>();
    try (DirectoryStream<Path> modules = Files.newDirectoryStream(Path.of(".."), "keyflow-*")) {
      for (Path module : modules) {
        Path sources = module.resolve("src/main/java");
        try (Stream<Path> files = Files.exists(sources) ? Files.walk(sources) : Stream.of()) {
          for (Path file : files.filter(Files::isRegularFile).toList()) {
            findNames("builder\\(\\s*\"(keyflow[a-z.]+[a-z])\"", Files.readString(file))
                .forEach(name -> names.add(name.replace('.', '_')));
          }
        }
      }
    }
    return names;
  }

  private static Set<String> findNames(String regex, String text) {
    return Pattern.compile(regex)
        .matcher(text)
        .results()
        .map(match -> match.group(1))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static String fetchMetrics(String nodeName) {
    LocalCluster processes = cluster.getProcesses();
    return processes
        .getAdminClient()
        .getText(processes.getNode(nodeName).getAddress().getHttpEndpoint(), "/metrics");
  }
}
