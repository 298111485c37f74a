package io.keyflow.client.router;

import io.keyflow.routing.CoordinatorAddresses;
import io.keyflow.routing.Endpoint;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that the client asks when no worker supplies a location table: the configured seeds
 * that have not been removed from the cluster, and the cluster's present coordinators.
 */
final class Seeds {
  private final List<Endpoint> configured;
  private @Nullable CoordinatorAddresses coordinators;
  private List<Endpoint> addresses;

  Seeds(List<Endpoint> configured) {
    this.configured = List.copyOf(configured);
    this.addresses = this.configured;
  }

  /** Never returns an empty list. */
  List<Endpoint> getAddresses() {
    return addresses;
  }

  /**
   * Returns whether the client follows {@code node} to another cluster, as after a restore. A
   * coordinator that the user has not named has that right only in place of a removed seed.
   */
  boolean canIntroduceCluster(Endpoint node) {
    return addresses.contains(node)
        && (configured.contains(node)
            || (coordinators != null
                && !Collections.disjoint(configured, coordinators.formerMembers())));
  }

  /** Applies a list of the client's present cluster, unless a newer one is known. */
  void applyCoordinators(CoordinatorAddresses received) {
    if (received.members().isEmpty()
        || (coordinators != null
            && coordinators.clusterId().equals(received.clusterId())
            && coordinators.version() >= received.version())) {
      return;
    }
    coordinators = received;
    addresses =
        Stream.concat(
                configured.stream().filter(seed -> !received.formerMembers().contains(seed)),
                received.members().stream())
            .distinct()
            .toList();
  }
}
