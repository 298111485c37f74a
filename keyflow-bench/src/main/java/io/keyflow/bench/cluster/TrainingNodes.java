package io.keyflow.bench.cluster;

import io.keyflow.cli.init.ClusterCredentials;
import io.keyflow.cli.local.AotCache;
import io.keyflow.cli.local.LocalNode;
import io.keyflow.cli.local.NodeCustomizer;
import io.keyflow.cli.local.NodeRole;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * How {@code keyflow train} starts its nodes. The workers alternate between two loopback addresses,
 * each of which counts as a machine, so that they use gateways and witnesses.
 */
public record TrainingNodes(Path securityDirectory) implements NodeCustomizer {
  public static final int INITIAL_WORKER_COUNT = 3;

  /** The first worker that joins. It shares a machine with worker-1. */
  public static final String RECORDING_WORKER = "worker-" + INITIAL_WORKER_COUNT;

  /** Returns the cache that a recording node writes when it exits. */
  public static Path getOutputFile(LocalNode node) {
    return Path.of(node.dataDirectory() + ".aot");
  }

  @Override
  public String getHost(String nodeName) {
    return switch (nodeName) {
      case "worker-0", "worker-2" -> "127.0.0.2";
      case "worker-1", RECORDING_WORKER -> "127.0.0.3";
      default -> NodeCustomizer.super.getHost(nodeName);
    };
  }

  @Override
  public List<String> getJvmOptions(LocalNode node) {
    return List.of("-XX:ActiveProcessorCount=2");
  }

  @Override
  public List<String> getAotOptions(LocalNode node) {
    return node.role() == NodeRole.COORDINATOR || node.name().equals(RECORDING_WORKER)
        ? AotCache.getRecordingOptions(getHome(node), getOutputFile(node))
        : List.of();
  }

  @Override
  public Map<String, String> getSettings(LocalNode node) {
    return node.role() == NodeRole.WORKER
        ? ClusterCredentials.provideHostSettings(
            securityDirectory, getHost(node.name()), securityDirectory.resolve(node.name()))
        : Map.of();
  }
}
