package io.keyflow.protocol.level;

import io.keyflow.protocol.ProtocolVersions;
import java.util.List;

/** The levels at which this build can run. {@code RollingUpgradeIT} builds it with one more. */
final class SupportedLevels {
  /** Consecutive and ascending. A released level never changes. */
  static final List<FeatureLevel> LEVELS =
      List.of(
          new FeatureLevel(1, 5, 5),
          new FeatureLevel(2, ProtocolVersions.METADATA_FORMAT, ProtocolVersions.MANIFEST_FORMAT));

  private SupportedLevels() {}
}
