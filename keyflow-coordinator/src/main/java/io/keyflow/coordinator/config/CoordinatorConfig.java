package io.keyflow.coordinator.config;

import io.keyflow.protocol.health.CoordinatorLabels;
import io.keyflow.runtime.config.CheckpointConfig;
import io.keyflow.runtime.config.ConfigException;
import io.keyflow.runtime.config.LeaseConfig;
import io.keyflow.runtime.config.RecoveryConfig;

/**
 * The settings of one coordinator.
 *
 * @param name the member name within a leader session. Elsewhere it may be only the address
 * @param controlPort the port on which workers connect
 * @param keyGroupCount key groups from 0 up to this bound are assigned
 */
public record CoordinatorConfig(
    String name,
    int controlPort,
    LeaseConfig lease,
    CheckpointConfig checkpoint,
    RecoveryConfig recovery,
    int keyGroupCount,
    CoordinatorLabels node) {
  /** Creates the settings of a coordinator whose status has no labels. */
  public CoordinatorConfig(
      String name,
      int controlPort,
      LeaseConfig lease,
      CheckpointConfig checkpoint,
      RecoveryConfig recovery,
      int keyGroupCount) {
    this(
        name,
        controlPort,
        lease,
        checkpoint,
        recovery,
        keyGroupCount,
        CoordinatorLabels.getDefaultInstance());
  }

  public CoordinatorConfig withName(String memberName) {
    return new CoordinatorConfig(
        memberName, controlPort, lease, checkpoint, recovery, keyGroupCount, node);
  }

  public CoordinatorConfig {
    ConfigException.checkSetting(
        recovery.suspicionTimeout().compareTo(lease.renewalInterval()) > 0,
        "recovery.suspicion-timeout",
        recovery.suspicionTimeout(),
        "more than lease.renewal-interval, " + lease.renewalInterval());
  }
}
