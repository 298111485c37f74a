package io.keyflow.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.cli.local.NodeRole;
import io.keyflow.testsupport.ExpectedFailure;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class WorkerHeapIT {
  private static final long LIMIT_BYTES = 1L << 30;

  @Test
  @ExpectedFailure(bug = "259", message = "the size to which garbage can grow the heap")
  void limitsTheHeapToTheConfiguredMemory(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    try (var cluster =
        new CounterCluster(directory, 1, 1, Map.of("worker.memory-limit", LIMIT_BYTES + "B"))) {
      String flags =
          NodeJvm.runJcmd(cluster.getProcesses().getNodes(NodeRole.WORKER).getFirst(), "VM.flags");
      var heapFlag = Pattern.compile("-XX:MaxHeapSize=(\\d+)").matcher(flags).results().findFirst();

      assertThat(Long.parseLong(heapFlag.orElseThrow().group(1)))
          .as("the size to which garbage can grow the heap")
          .isLessThan(LIMIT_BYTES);
    }
  }
}
