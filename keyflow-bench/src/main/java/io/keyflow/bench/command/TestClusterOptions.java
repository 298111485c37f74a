package io.keyflow.bench.command;

import static java.util.Objects.requireNonNullElse;

import io.keyflow.bench.StepLog;
import io.keyflow.bench.cluster.RunDirectory;
import io.keyflow.bench.cluster.TestCluster;
import io.keyflow.cli.local.NodeCustomizer;
import io.keyflow.runtime.config.ConfigException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a command that starts its own cluster. */
final class TestClusterOptions {
  @Option(
      names = "--dir",
      paramLabel = "D",
      description =
          "A new directory for the cluster, in which its logs remain. Default: a temporary one.")
  private @Nullable Path directory;

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "Overrides the profile's worker count.")
  @Nullable Integer workerCount;

  @Option(names = "--coordinators", paramLabel = "N", description = "3 or 5. Default: 3.")
  int coordinatorCount = TestCluster.DEFAULT_COORDINATOR_COUNT;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "Overrides the profile's Kafka partition count.")
  private @Nullable Integer partitionCount;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description =
          "The first coordinator's port; the dashboard is on the next. Default: any free one.")
  private int basePort;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Sets a configuration key on every node.")
  Map<String, String> settings = new LinkedHashMap<>();

  int getPartitionCount(Profile profile) {
    return requireNonNullElse(partitionCount, profile.cluster.partitionCount());
  }

  int getWorkerCount(Profile profile) {
    return requireNonNullElse(workerCount, profile.cluster.workerCount());
  }

  RunDirectory createDirectory() throws IOException {
    return RunDirectory.createDirectory(directory);
  }

  TestCluster startCluster(RunDirectory runDirectory, Profile profile, NodeCustomizer customizer) {
    int count = getWorkerCount(profile);
    ConfigException.checkSetting(
        coordinatorCount == 3 || coordinatorCount == 5,
        "--coordinators",
        coordinatorCount,
        "3 or 5");
    StepLog.printStep(
        "Starting Kafka, %d coordinators and %d workers in %s",
        coordinatorCount, count, runDirectory.getPath());
    return TestCluster.startCluster(
        runDirectory,
        count,
        coordinatorCount,
        basePort,
        getPartitionCount(profile),
        settings,
        customizer);
  }
}
