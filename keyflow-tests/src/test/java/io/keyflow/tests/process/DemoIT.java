package io.keyflow.tests.process;

import static io.keyflow.bench.cluster.AdminView.WAIT_TIMEOUT;
import static io.keyflow.tests.process.KeyflowProgram.runKeyflow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import io.keyflow.cli.local.ClusterFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class DemoIT {
  @Test
  void printsACommandThatReadsAParcelAndLeavesNoProcessWhenInterrupted(
      @TempDir(cleanup = ON_SUCCESS) Path directory) throws Exception {
    Path clusterDirectory = directory.resolve("cluster");
    Path outputFile = directory.resolve("output");
    Process demo =
        KeyflowProgram.createProcessBuilder("demo", "--dir", clusterDirectory)
            .redirectOutput(outputFile.toFile())
            .start();
    try {
      await()
          .atMost(WAIT_TIMEOUT)
          .until(() -> !demo.isAlive() || Files.readString(outputFile).contains("Ctrl-C"));
      assertThat(outputFile).content().contains("keyflow get");
      String getCommand =
          Files.readAllLines(outputFile).stream()
              .filter(line -> line.contains("keyflow get"))
              .findFirst()
              .orElseThrow();
      String parcelId = getCommand.substring(getCommand.lastIndexOf(' ') + 1);

      assertThat(runKeyflow("get", "--dir", clusterDirectory, parcelId).assertSuccess())
          .contains(parcelId, "scan_count");
      assertThat(outputFile).content().contains("/v1/state/facility/");
      String parcel = runKeyflow("get", "--dir", clusterDirectory, parcelId).assertSuccess();
      String facility = parcel.replaceFirst("(?s).*\"facility\":\"([^\"]+)\".*", "$1");
      assertThat(
              runKeyflow("get", "--dir", clusterDirectory, "--view", "facility", facility)
                  .assertSuccess())
          .contains("sort_key");
      for (var coordinator : ClusterFile.readFrom(clusterDirectory).createAccess().coordinators()) {
        assertThat(runKeyflow("status", "--cluster", coordinator).assertSuccess())
            .contains("worker-0");
      }
    } finally {
      demo.destroy();
      demo.waitFor();
    }

    assertThat(ClusterFile.readFrom(clusterDirectory).nodes())
        .hasSize(7)
        .allMatch(node -> node.findProcess().isEmpty());
    assertThat(clusterDirectory.resolve("checkpoints")).doesNotExist();
  }
}
