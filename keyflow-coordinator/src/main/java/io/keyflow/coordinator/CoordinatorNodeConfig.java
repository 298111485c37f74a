package io.keyflow.coordinator;

import io.keyflow.coordinator.config.CoordinatorConfig;
import io.keyflow.coordinator.raft.RaftMemberConfig;
import io.keyflow.protocol.health.CoordinatorLabels;
import io.keyflow.routing.KeyGroups;
import io.keyflow.runtime.config.CheckpointConfig;
import io.keyflow.runtime.config.ClusterConfig;
import io.keyflow.runtime.config.LeaseConfig;
import io.keyflow.runtime.config.NodeConfig;
import io.keyflow.runtime.config.RecoveryConfig;
import io.keyflow.runtime.security.NodeSecurity;

/**
 * The configuration sections of a coordinator process.
 *
 * @param acceptsDisk {@code keyflow coordinator --accept-disk}
 */
public record CoordinatorNodeConfig(
    NodeConfig node,
    ClusterConfig cluster,
    NodeSecurity security,
    LeaseConfig lease,
    CheckpointConfig checkpoint,
    RecoveryConfig recovery,
    boolean acceptsDisk) {

  CoordinatorConfig createCoordinatorConfig() {
    return new CoordinatorConfig(
        node.getAdvertisedAddress().toString(),
        node.getListenAddress().getInternalEndpoint().port(),
        lease,
        checkpoint,
        recovery,
        KeyGroups.COUNT,
        CoordinatorLabels.newBuilder().setName(node.name()).setZone(node.zone()).build());
  }

  RaftMemberConfig createRaftConfig() {
    return new RaftMemberConfig(
        cluster.coordinators(),
        node.getAdvertisedAddress(),
        node.listenHost(),
        node.dataDirectory().resolve("raft"),
        security,
        acceptsDisk,
        RaftMemberConfig.DEFAULT_SNAPSHOT_ENTRY_COUNT);
  }
}
