package io.keyflow.tests.process;

import static io.keyflow.tests.process.KeyflowProgram.runKeyflow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import io.keyflow.bench.network.NetworkNamespaces;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class ChaosIT {
  /** Other tests overload the machine. {@link AvailabilityLimitsIT} checks the limits. */
  private static final String NO_TIME_LIMIT = "--availability-slack=1h";

  @Test
  void aShortScheduleViolatesNoPromise(@TempDir(cleanup = ON_SUCCESS) Path directory)
      throws Exception {
    String output =
        runKeyflow(
                "chaos",
                "--seed=1",
                NO_TIME_LIMIT,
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

  /** Each of these faults lasts until the cluster has reacted to it as L7 requires. */
  @Test
  void splitsAndLeadershipLeavePartiallyConnectedNodes(
      @TempDir(cleanup = ON_SUCCESS) Path directory) throws Exception {
    assumeTrue(NetworkNamespaces.isSupported(), "requires Linux user namespaces and iproute2");

    String output =
        runKeyflow(
                "chaos",
                "--seed=1",
                NO_TIME_LIMIT,
                "--faults=worker-without-kafka,leader-without-workers,leader-without-kafka,leader-without-store",
                "--fault-count=5",
                "--parcels=2000",
                "--scan-rate=1000",
                "--query-rate=100",
                "--dir",
                directory)
            .assertSuccess();

    assertThat(output)
        .contains(
            "worker-without-kafka",
            "leader-without-workers",
            "leader-without-kafka",
            "leader-without-store",
            "verified_parcel_count=2000",
            "violation_count=0");
  }

  /** L10 on real kernels. The short pause fails the run if it is taken for a lost machine. */
  @Test
  void coordinatorsTellALostMachineFromAPausedProcess(@TempDir(cleanup = ON_SUCCESS) Path directory)
      throws Exception {
    assumeTrue(NetworkNamespaces.isSupported(), "requires Linux user namespaces and iproute2");

    String output =
        runKeyflow(
                "chaos",
                "--seed=1",
                NO_TIME_LIMIT,
                "--faults=short-pause,lose-machine",
                "--fault-count=2",
                "--parcels=2000",
                "--scan-rate=1000",
                "--query-rate=100",
                "--dir",
                directory)
            .assertSuccess();

    assertThat(output).contains("short-pause", "lose-machine", "violation_count=0");
    var events = new StringBuilder();
    for (int index = 0; index < 3; index++) {
      events.append(Files.readString(directory.resolve("coordinator-" + index + "/events.jsonl")));
    }
    assertThat(events).contains("its machine does not answer");
  }

  /**
   * Each fault lasts until the cluster has contained it. The command then retries the held events
   * through the admin API, and compares every count and the output with its oracle. With this seed,
   * the leader is killed while a key is held, and a worker while a source record is held.
   */
  @Test
  void faultsOfTheJobAndItsInputAreContained(@TempDir(cleanup = ON_SUCCESS) Path directory)
      throws Exception {
    List<String> faults =
        List.of(
            "fail-keyed-function",
            "hang-keyed-function",
            "oversized-allocation",
            "fail-stateless-function",
            "hang-stateless-function",
            "oversized-record",
            "stalled-read",
            "oversized-read",
            "idle-connections",
            "refused-output",
            "memory-limit");

    String output =
        runKeyflow(
                "chaos",
                "--seed=3283",
                NO_TIME_LIMIT,
                "--faults=" + String.join(",", faults),
                "--fault-count=13",
                "--set=source.hold-delay=1s",
                "--parcels=2000",
                "--scan-rate=1000",
                "--query-rate=100",
                "--dir",
                directory)
            .assertSuccess();

    assertThat(output).contains(faults).contains("verified_parcel_count=2000", "violation_count=0");
  }
}
