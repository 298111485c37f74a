package io.keyflow.tests.process;

import static io.keyflow.tests.process.KeyflowProgram.runKeyflow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import io.keyflow.bench.Json;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs {@code keyflow bench --profile archive} at its smallest size. */
@Tag("long")
class ArchiveBenchIT {
  @TempDir(cleanup = ON_SUCCESS)
  private Path directory;

  @Test
  void checksColdNewAndExpiredParcelsAndRestartsFromTheDisks() throws Exception {
    Path jsonFile = directory.resolve("report.json");

    String output =
        runKeyflow(
                "bench",
                "--profile=archive",
                "--fault=restart-all",
                "--workers=2",
                "--partitions=2",
                "--parcels=6000",
                "--scan-rate=200",
                "--late-scan-share=0.05",
                "--query-rate=100",
                "--clients=1",
                "--duration=5s",
                "--set=checkpoint.interval=2s",
                "--json",
                jsonFile)
            .output();

    assertThat(output).contains("violation_count=0");
    JsonNode report = Json.MAPPER.readTree(jsonFile);
    assertThat(report.path("verified_parcel_count").asInt()).isGreaterThan(4000);
    assertThat(report.path("verified_expiry_count").asInt()).isPositive();
    assertThat(report.path("cold_key_count").asInt()).isGreaterThan(4000);
    assertThat(report.path("cold_query_p99_ms").asDouble()).isPositive();
    assertThat(report.at("/faults/0/restored_disk_bytes").asLong()).isPositive();
  }
}
