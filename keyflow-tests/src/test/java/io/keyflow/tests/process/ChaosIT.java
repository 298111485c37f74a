package io.keyflow.tests.process;

import static io.keyflow.tests.process.KeyflowProgram.runKeyflow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChaosIT {
  @Test
  void aShortScheduleViolatesNoPromise(@TempDir(cleanup = ON_SUCCESS) Path directory)
      throws Exception {
    String output =
        runKeyflow(
                "chaos",
                "--seed=1",
                "--fault-count=10",
                "--parcels=2000",
                "--scan-rate=1000",
                "--query-rate=100",
                "--dir",
                directory)
            .assertSuccess();

    assertThat(output)
        .contains("fault_count=10 ", "verified_parcel_count=2000", "violation_count=0");
    assertThat(
            runKeyflow(
                    "check",
                    "--history",
                    directory.resolve("history.jsonl.gz"),
                    "--events",
                    directory)
                .assertSuccess())
        .contains("events of 6 nodes", "violation_count=0");
  }
}
