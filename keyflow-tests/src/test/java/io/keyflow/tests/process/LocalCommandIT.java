package io.keyflow.tests.process;

import static io.keyflow.tests.process.KeyflowProgram.runKeyflow;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.cli.local.ClusterFile;
import io.keyflow.cli.local.NodeRole;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class LocalCommandIT {
  @Test
  void concurrentRestartsRecordEveryProcessAndPassTheJavaOptions(@TempDir Path directory)
      throws Exception {
    runKeyflow("local", "start", "--dir", directory, "--workers=3", "--coordinators=1")
        .assertSuccess();
    try {
      List<Process> restarts = new ArrayList<>();
      for (int index = 0; index < 3; index++) {
        var builder =
            KeyflowProgram.createProcessBuilder(
                "local", "restart", "--dir", directory, "worker-" + index);
        builder.environment().put("KEYFLOW_JAVA_OPTIONS", " -Dfirst=1  -Dsecond=2");
        restarts.add(builder.start());
      }
      for (Process restart : restarts) {
        assertThat(restart.waitFor()).isZero();
      }

      assertThat(ClusterFile.readFrom(directory).selectNodes(NodeRole.WORKER))
          .hasSize(3)
          .allSatisfy(
              worker ->
                  assertThat(worker.findProcess().orElseThrow().info().arguments().orElseThrow())
                      .contains("-Dfirst=1", "-Dsecond=2"));
    } finally {
      runKeyflow("local", "stop", "--dir", directory).assertSuccess();
    }
  }
}
