package io.keyflow.coordinator.level;

import io.keyflow.protocol.health.NodeVersion;
import java.util.List;

/** The cluster's feature level, and the levels that each node supports. */
public record FeatureLevelStatus(int featureLevel, List<Node> nodes) {
  /** A node that the leader does not reach has the version "unknown", and 0 as both levels. */
  public record Node(
      String name, String role, String version, int minFeatureLevel, int maxFeatureLevel) {
    Node(String name, String role, NodeVersion version) {
      this(
          name,
          role,
          version.getRelease().isEmpty() ? "unknown" : version.getRelease(),
          version.getMinFeatureLevel(),
          version.getMaxFeatureLevel());
    }
  }

  /** Returns the highest level that some node supports. */
  int getTargetLevel() {
    return nodes.stream().mapToInt(Node::maxFeatureLevel).reduce(featureLevel, Math::max);
  }
}
