package io.keyflow.query.http;

import io.keyflow.protocol.NodeAddress;
import io.keyflow.query.execution.LocationService;
import io.keyflow.routing.CoordinatorAddresses;
import io.keyflow.routing.Endpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The origins of the dashboard, whose page comes from any present coordinator and reads from every
 * node. Thread-safe.
 *
 * @param allowedHosts further names under which a browser can reach a coordinator
 */
public record DashboardOrigins(
    LocationService locations, boolean isSecure, List<String> allowedHosts) {
  private static final Set<String> LOCALHOST_ADDRESSES = Set.of("127.0.0.1", "::1");

  public boolean containsOrigin(String origin) {
    CoordinatorAddresses coordinators = locations.getCoordinators();
    return coordinators != null
        && coordinators.members().stream().anyMatch(member -> isOriginOf(origin, member));
  }

  private boolean isOriginOf(String origin, Endpoint coordinator) {
    List<String> hosts = new ArrayList<>(allowedHosts);
    hosts.add(coordinator.host());
    if (LOCALHOST_ADDRESSES.contains(coordinator.host())) {
      hosts.add("localhost");
    }
    String scheme = isSecure ? "https://" : "http://";
    return hosts.stream()
        .map(host -> scheme + new NodeAddress(host, coordinator.port()).getHttpEndpoint())
        .anyMatch(origin::equalsIgnoreCase);
  }
}
