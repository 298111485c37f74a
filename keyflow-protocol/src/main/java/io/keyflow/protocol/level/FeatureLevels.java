package io.keyflow.protocol.level;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.keyflow.protocol.health.NodeVersion;
import io.keyflow.protocol.metadata.ClusterMetadata;
import java.util.Optional;

/** Compares the cluster's feature level with the levels that a node supports (V1). */
public final class FeatureLevels {
  /** The level that release 0.3.1 adds. Below it, nodes of release 0.3.0 may be members. */
  public static final int SECOND_LEVEL = 2;

  private static final int FIRST_LEVEL = 1;

  private static final NodeVersion LOCAL_VERSION =
      NodeVersion.newBuilder()
          .setRelease(
              requireNonNullElse(
                  requireNonNull(FeatureLevels.class.getPackage()).getImplementationVersion(),
                  "unreleased"))
          .setMinFeatureLevel(getLowestLevel().number())
          .setMaxFeatureLevel(getHighestLevel().number())
          .build();

  private FeatureLevels() {}

  public static NodeVersion getLocalVersion() {
    return LOCAL_VERSION;
  }

  public static FeatureLevel getLowestLevel() {
    return SupportedLevels.LEVELS.getFirst();
  }

  /** This build reads the formats of this level, and all earlier ones. */
  public static FeatureLevel getHighestLevel() {
    return SupportedLevels.LEVELS.getLast();
  }

  /** The data of a release without feature levels continues at the first one. */
  public static int getLevelNumber(ClusterMetadata metadata) {
    return Math.max(FIRST_LEVEL, metadata.getFeatureLevel());
  }

  /** Returns whether the cluster of {@code metadata} is at {@code levelNumber} or above. */
  public static boolean hasLevel(ClusterMetadata metadata, int levelNumber) {
    return getLevelNumber(metadata) >= levelNumber;
  }

  /**
   * Returns the level of {@code metadata}, or the lowest supported one while a coordinator replays
   * log entries from before that.
   */
  public static FeatureLevel getLevel(ClusterMetadata metadata) {
    return SupportedLevels.LEVELS.get(
        Math.max(0, getLevelNumber(metadata) - getLowestLevel().number()));
  }

  /** Returns why a node of {@code version} cannot run at {@code clusterLevel}, with the remedy. */
  public static Optional<String> findMismatch(NodeVersion version, int clusterLevel) {
    if (clusterLevel > version.getMaxFeatureLevel()) {
      return Optional.of(
          "Keyflow %s supports feature levels up to %d, but the cluster is at level %d. Start this node with the version that the other nodes run."
              .formatted(version.getRelease(), version.getMaxFeatureLevel(), clusterLevel));
    }
    if (clusterLevel < version.getMinFeatureLevel()) {
      return Optional.of(
          "Keyflow %s needs feature level %d, but the cluster is at level %d. Upgrade all nodes to a version that supports both, and run `keyflow feature-level --raise`."
              .formatted(version.getRelease(), version.getMinFeatureLevel(), clusterLevel));
    }
    return Optional.empty();
  }
}
