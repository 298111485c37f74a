package io.keyflow.cli.local;

import static io.keyflow.runtime.config.ConfigException.checkSetting;

import java.nio.file.Path;
import java.util.Map;

/**
 * How to start a local cluster. On an existing directory, the recorded nodes keep their ports,
 * {@code workerCount} can only add workers, and {@code settings} override the recorded ones.
 *
 * @param basePort the first port, or 0 to choose free ports
 * @param partitionCount the partitions of each topic that the cluster creates
 */
public record LocalClusterOptions(
    Path directory,
    int workerCount,
    int coordinatorCount,
    int basePort,
    int partitionCount,
    Map<String, String> settings,
    NodeCustomizer customizer) {
  static final int DEFAULT_PARTITION_COUNT = 8;

  public LocalClusterOptions {
    directory = directory.toAbsolutePath().normalize();
    checkSetting(workerCount > 0, "--workers", workerCount, "at least 1");
    checkSetting(
        coordinatorCount == 1 || coordinatorCount == 3 || coordinatorCount == 5,
        "--coordinators",
        coordinatorCount,
        "1, 3 or 5");
    checkSetting(basePort >= 0 && basePort <= 65_000, "--base-port", basePort, "from 0 to 65000");
    checkSetting(partitionCount > 0, "--partitions", partitionCount, "at least 1");
  }

  /** Three coordinators on free ports. */
  public LocalClusterOptions(Path directory, int workerCount, Map<String, String> settings) {
    this(directory, workerCount, 3, 0, DEFAULT_PARTITION_COUNT, settings, new NodeCustomizer() {});
  }
}
