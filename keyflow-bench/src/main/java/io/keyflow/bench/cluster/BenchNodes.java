package io.keyflow.bench.cluster;

import io.keyflow.cli.local.LocalNode;
import io.keyflow.cli.local.NodeCustomizer;
import io.keyflow.cli.local.NodeRole;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * How a benchmark starts its nodes.
 *
 * @param placement supplies each node's address, network namespace and settings
 * @param distribution the unpacked distribution that coordinators and workers run
 */
public record BenchNodes(
    CorePinning pinning, NodeCustomizer placement, Path distribution, int brokerCount)
    implements NodeCustomizer {
  @Override
  public String getHost(String nodeName) {
    return placement.getHost(nodeName);
  }

  @Override
  public List<String> getCommandPrefix(LocalNode node) {
    return Stream.concat(
            placement.getCommandPrefix(node).stream(), pinning.getCommandPrefix(node).stream())
        .toList();
  }

  @Override
  public List<String> getJvmOptions(LocalNode node) {
    return pinning.getJvmOptions(node);
  }

  /** The cache depends on this object's distribution and JVM options, not on {@code placement}. */
  @Override
  public List<String> getAotOptions(LocalNode node) {
    return NodeCustomizer.super.getAotOptions(node);
  }

  @Override
  public Map<String, String> getSettings(LocalNode node) {
    return placement.getSettings(node);
  }

  @Override
  public Path getHome(LocalNode node) {
    return node.role() == NodeRole.KAFKA ? NodeCustomizer.super.getHome(node) : distribution;
  }

  @Override
  public int getBrokerCount() {
    return brokerCount;
  }
}
