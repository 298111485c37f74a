package io.keyflow.tests.process;

import static io.keyflow.tests.process.KeyflowProgram.runKeyflow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Enforces the limits of docs/guarantees.md. No other test runs beside an exclusive one. */
@Tag("long")
@Tag("exclusive")
class AvailabilityLimitsIT {
  @Test
  void noFaultExceedsItsLimitOrCausesANeedlessRollback(
      @TempDir(cleanup = ON_SUCCESS) Path directory) throws Exception {
    String output =
        runKeyflow(
                "chaos",
                "--seed=1",
                "--faults=kill-worker,terminate-worker,drain-worker,pause-worker,kill-owner-and-backup,kill-leader,pause-kafka",
                "--fault-count=10",
                "--set=worker.state-memory=1024GiB",
                "--parcels=2000",
                "--scan-rate=1000",
                "--query-rate=100",
                "--dir",
                directory)
            .assertSuccess();

    assertThat(output).contains("fault_count=10 ", "violation_count=0");
  }
}
