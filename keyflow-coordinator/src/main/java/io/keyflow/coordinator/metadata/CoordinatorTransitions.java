package io.keyflow.coordinator.metadata;

import static io.keyflow.protocol.CoordinatorConfigurations.hasChangedMembers;
import static io.keyflow.protocol.CoordinatorConfigurations.listAddresses;

import io.keyflow.protocol.coordinators.CoordinatorConfiguration;
import io.keyflow.protocol.metadata.ClusterMetadata;
import java.util.Collections;

/** Applies a new configuration of the coordinators (C10). */
final class CoordinatorTransitions {
  private CoordinatorTransitions() {}

  /**
   * The cluster's location follows an addition or a removal, which therefore needs no store. The
   * location of a log that has been moved waits for a takeover instead (C8).
   */
  static boolean setCoordinators(
      ClusterMetadata current,
      CoordinatorConfiguration configuration,
      ClusterMetadata.Builder next) {
    next.setCoordinators(configuration);
    if (hasChangedMembers(configuration)
        && !Collections.disjoint(
            current.getLocation().getCoordinatorsList(),
            listAddresses(current.getCoordinators()))) {
      next.getLocationBuilder()
          .clearCoordinators()
          .addAllCoordinators(listAddresses(configuration));
    }
    return configuration.getVersion() == current.getCoordinators().getVersion() + 1;
  }
}
