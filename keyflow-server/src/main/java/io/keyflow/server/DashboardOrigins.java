package io.keyflow.server;

import io.keyflow.protocol.NodeAddress;
import io.keyflow.routing.Endpoint;
import io.keyflow.server.config.KeyflowConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** The origins of the dashboard, whose page reads from every coordinator and worker. */
final class DashboardOrigins {
  private static final Set<String> LOCALHOST_ADDRESSES = Set.of("127.0.0.1", "::1");

  private DashboardOrigins() {}

  static List<String> listOrigins(KeyflowConfig config) {
    String scheme = config.security().isEnabled() ? "https://" : "http://";
    List<String> origins = new ArrayList<>();
    for (NodeAddress coordinator : config.cluster().coordinators()) {
      List<String> hosts = new ArrayList<>(config.query().allowedHosts());
      hosts.add(coordinator.host());
      if (LOCALHOST_ADDRESSES.contains(coordinator.host())) {
        hosts.add("localhost");
      }
      for (String host : hosts) {
        var endpoint = new Endpoint(host, coordinator.getHttpEndpoint().port());
        origins.add((scheme + endpoint).toLowerCase(Locale.ROOT));
      }
    }
    return origins;
  }
}
