package io.keyflow.runtime.config;

import static io.keyflow.runtime.config.ConfigException.checkSetting;

import io.keyflow.protocol.CoordinatorConfigurations;
import io.keyflow.protocol.NodeAddress;
import java.util.List;
import java.util.Set;

/** The {@code cluster} section. */
public record ClusterConfig(
    @Setting(
            defaultValue = "127.0.0.1:7000",
            description =
                "Advertised host and `node.port` of each coordinator. A new cluster needs the same five or three on every coordinator, in the same order, or one for development. Later, any present members suffice.")
        List<NodeAddress> coordinators) {
  public ClusterConfig {
    coordinators = List.copyOf(coordinators);
    checkSetting(
        !coordinators.isEmpty()
            && coordinators.size() <= CoordinatorConfigurations.MAX_MEMBER_COUNT
            && Set.copyOf(coordinators).size() == coordinators.size(),
        "cluster.coordinators",
        coordinators,
        "one to five distinct addresses");
  }
}
