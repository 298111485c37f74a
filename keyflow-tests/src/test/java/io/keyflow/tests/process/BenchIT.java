package io.keyflow.tests.process;

import static io.keyflow.tests.process.KeyflowProgram.runKeyflow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import io.keyflow.bench.Json;
import io.keyflow.bench.network.NetworkNamespaces;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Ignores the field {@code valid} and the exit code that follows it, which depend on timing. */
@Tag("long")
class BenchIT {
  @TempDir(cleanup = ON_SUCCESS)
  private Path directory;

  @Test
  void drainReportsARateAndVerifiesEveryParcel() throws Exception {
    Path jsonFile = directory.resolve("report.json");

    String output =
        runKeyflow(
                "bench",
                "--drain",
                "--workers=1",
                "--parcels=500",
                "--backlog=50000",
                "--set=checkpoint.interval=1s",
                "--json",
                jsonFile)
            .output();

    assertThat(output).contains("verified_parcel_count=500 violation_count=0");
    JsonNode report = Json.MAPPER.readTree(jsonFile);
    assertThat(report.propertyNames())
        .contains(
            "recovery_seconds",
            "query_p50_ms",
            "query_p99_ms",
            "query_p999_ms",
            "freshness_p99_ms",
            "checkpoint_bytes");
    assertThat(report.path("scans_per_second").asLong()).isPositive();
    assertThat(report.path("scans_per_cpu_second").asLong()).isPositive();
  }

  @Test
  void losingAMachineCausesARecoveryAndVerifiesEveryParcel() throws Exception {
    assumeTrue(NetworkNamespaces.isSupported(), "requires Linux user namespaces and iproute2");
    Path jsonFile = directory.resolve("report.json");
    Path clusterDirectory = directory.resolve("cluster");

    String output =
        runKeyflow(
                "bench",
                "--fault=lose-machine",
                "--workers=2",
                "--parcels=500",
                "--scan-rate=200",
                "--query-rate=20",
                "--clients=1",
                "--set=checkpoint.interval=1s",
                "--dir",
                clusterDirectory,
                "--json",
                jsonFile)
            .output();

    assertThat(output).contains("verified_parcel_count=500 violation_count=0");
    JsonNode fault = Json.MAPPER.readTree(jsonFile).at("/faults/0");
    assertThat(fault.path("nodes")).hasSize(1);
    assertThat(fault.path("new_attempt_count").asInt()).isPositive();
    for (int index = 0; index < 2; index++) {
      assertThat(clusterDirectory.resolve("worker-" + index + ".yaml"))
          .content()
          .contains("/run/machine-" + index);
    }
  }

  @Test
  void scenariosCompareEveryKeyWithTheOracle() throws Exception {
    Path jsonFile = directory.resolve("scenarios.json");

    String output =
        runKeyflow(
                "bench",
                "scenarios",
                "new-keys",
                "maps",
                "--workers=1",
                "--worker-cores=0",
                "--scale=0.002",
                "--duration=1s",
                "--json",
                jsonFile)
            .output();

    assertThat(jsonFile).as(output).exists();
    assertThat(Json.MAPPER.readTree(jsonFile).values())
        .hasSize(2)
        .allSatisfy(
            report -> {
              assertThat(report.path("events_per_second").asLong()).isPositive();
              assertThat(report.path("verified_key_count").asInt()).isGreaterThanOrEqualTo(1000);
              assertThat(report.path("violation_count").asInt(-1)).as(output).isZero();
            });
  }

  @Test
  void loadProcessesReuseAPreloadedClusterOnlyWithItsSeed() throws Exception {
    try (var cluster = new ClusterFixture(directory, 1, Map.of())) {
      runLoad(cluster, 0, "--seed=1", "--preload").assertSuccess();
      runLoad(cluster, 1, "--seed=1", "--preload").assertSuccess();

      assertThat(runLoad(cluster, 1, "--seed=2").output())
          .contains("Cannot reuse the cluster's state");
      runLoad(cluster, 1, "--seed=1").assertSuccess();

      assertThat(
              runKeyflow(
                      "check",
                      "--records",
                      getRecordFile(0),
                      getRecordFile(1),
                      "--events",
                      cluster.getProcesses().getDirectory())
                  .assertSuccess())
          .contains("2 records that cover 501 parcels");
    }
  }

  private KeyflowProgram.Result runLoad(ClusterFixture cluster, int index, String... options)
      throws Exception {
    Stream<Object> common =
        Stream.of(
            "bench",
            "load",
            "--dir",
            cluster.getProcesses().getDirectory(),
            "--kafka",
            cluster.getProcesses().getClusterFile().kafkaBootstrap(),
            "--index",
            index,
            "--count=2",
            "--parcels=501",
            "--start-at=0",
            "--duration=1s",
            "--record",
            getRecordFile(index));
    return runKeyflow(Stream.concat(common, Stream.of(options)).toArray());
  }

  private Path getRecordFile(int index) {
    return directory.resolve("record-" + index + ".json");
  }
}
