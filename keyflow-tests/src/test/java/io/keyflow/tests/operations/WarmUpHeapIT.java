package io.keyflow.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.cli.local.LocalNode;
import io.keyflow.cli.local.NodeCustomizer;
import io.keyflow.cli.local.NodeRole;
import io.keyflow.testsupport.ExpectedFailure;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Deployments of jobs that exhaust the workers' heaps in their warm-ups (J2). */
@Tag("long")
class WarmUpHeapIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void refusesAJobWhoseCallsAllocateMoreThanTheHeap() throws Exception {
    assertRefusalWithoutRollback(1 << 30, 1);
  }

  @Test
  void refusesAJobWhoseCallsEachRetainAPartOfTheHeap() throws Exception {
    assertRefusalWithoutRollback(4 << 20, 1);
  }

  @Test
  @ExpectedFailure(
      bug = "warm-up-exhausts-heap",
      message = "without a rollback",
      intermittent = true)
  void refusesAJobOfWhichOneCallRetainsTheWholeHeap() throws Exception {
    assertRefusalWithoutRollback(100_000, 10_000);
  }

  private void assertRefusalWithoutRollback(int retainedBytes, int arrayCount) throws Exception {
    Path jar = CounterCluster.writeJobJar(Files.createDirectories(directory.resolve("next")));
    var smallHeaps =
        new NodeCustomizer() {
          @Override
          public List<String> getJvmOptions(LocalNode node) {
            return node.role() == NodeRole.WORKER ? List.of("-Xmx256m") : List.of();
          }
        };
    try (var cluster = new CounterCluster(directory, 1, 2, Map.of(), smallHeaps);
        var traffic = new CounterTraffic(cluster.getBootstrapServers());
        var _ = traffic.startLoad()) {
      long attempt = cluster.awaitStatus(_ -> true).path("attempt").asLong();

      String error =
          cluster
              .runCommand(
                  "deploy",
                  jar,
                  "--parameter=retained-bytes=" + retainedBytes,
                  "--parameter=retained-array-count=" + arrayCount,
                  "--timeout=20s")
              .assertFailure();

      assertThat(cluster.getProcesses().getNodes(NodeRole.WORKER))
          .as("the workers after a refusal without a rollback")
          .allMatch(worker -> worker.findProcess().filter(ProcessHandle::isAlive).isPresent());
      assertThat(cluster.awaitStatus(_ -> true).path("attempt").asLong())
          .as("the attempt after a refusal without a rollback")
          .isEqualTo(attempt);
      assertThat(error)
          .as("the cause of a refusal without a rollback")
          .contains("OutOfMemoryError");
    }
  }
}
