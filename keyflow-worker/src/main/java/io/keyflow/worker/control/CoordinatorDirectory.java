package io.keyflow.worker.control;

import io.keyflow.protocol.CoordinatorConfigurations;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.control.CoordinatorAnnouncement;
import io.keyflow.protocol.coordinators.CoordinatorConfiguration;
import io.keyflow.protocol.coordinators.CoordinatorMember;
import io.keyflow.routing.CoordinatorAddresses;
import io.keyflow.routing.Endpoint;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a worker knows of its cluster's coordinators: the newest configuration that any of them has
 * announced, and the seeds at which it looks for them. It tells the worker where to connect. Only a
 * grant tells it which grants count (L8).
 *
 * <p>Thread ownership: the control thread. Any thread may call {@link #getSnapshot}.
 */
final class CoordinatorDirectory {
  /**
   * What the query threads need of one configuration.
   *
   * @param voters RESP addresses
   * @param addresses null until a coordinator has announced the members
   */
  record Snapshot(
      long configurationId, List<Endpoint> voters, @Nullable CoordinatorAddresses addresses) {}

  private final List<NodeAddress> seeds;

  /** Until a leader has named the worker's cluster, any of these can become it. */
  private final Map<String, CoordinatorConfiguration> configurationsByCluster = new HashMap<>();

  private CoordinatorConfiguration configuration = CoordinatorConfiguration.getDefaultInstance();
  private String boundClusterId = "";
  private volatile Snapshot snapshot;

  CoordinatorDirectory(List<NodeAddress> configuredSeeds) {
    seeds = List.copyOf(configuredSeeds);
    snapshot =
        new Snapshot(0, configuredSeeds.stream().map(NodeAddress::getRespEndpoint).toList(), null);
  }

  Snapshot getSnapshot() {
    return snapshot;
  }

  /** Returns an empty list until a coordinator has announced them. */
  List<CoordinatorMember> getMembers() {
    return configuration.getMembersList();
  }

  /** Returns the seeds at which no removed member has been. */
  List<NodeAddress> listSeeds() {
    return seeds.stream()
        .filter(seed -> !configuration.getFormerAddressesList().contains(seed.toString()))
        .toList();
  }

  /** Returns the voters or, until a coordinator has announced them, the seeds. */
  List<NodeAddress> listVoters() {
    return getMembers().isEmpty()
        ? seeds
        : getMembers().stream()
            .filter(CoordinatorMember::getVoter)
            .map(member -> NodeAddress.parse(member.getAddress()))
            .toList();
  }

  void bindCluster(String clusterId) {
    boundClusterId = clusterId;
    selectCluster(clusterId);
  }

  void applyAnnouncement(CoordinatorAnnouncement announcement) {
    String clusterId = announcement.getClusterId();
    if (boundClusterId.isEmpty() || boundClusterId.equals(clusterId)) {
      configurationsByCluster.merge(
          clusterId,
          announcement.getConfiguration(),
          (known, received) -> received.getVersion() > known.getVersion() ? received : known);
      selectCluster(clusterId);
    }
  }

  /**
   * Applies the configuration of the store's owner, if an address that this worker knows has been a
   * member of it. The store can belong to another cluster, or to the original of a copied one.
   */
  void applyStoredConfiguration(CoordinatorAnnouncement stored) {
    CoordinatorConfiguration candidate = stored.getConfiguration();
    boolean isRelated =
        Stream.concat(seeds.stream(), listVoters().stream())
            .anyMatch(
                known ->
                    candidate.getFormerAddressesList().contains(known.toString())
                        || CoordinatorConfigurations.findMemberAt(candidate, known).isPresent());
    if (isRelated) {
      applyAnnouncement(stored);
    }
  }

  private void selectCluster(String clusterId) {
    CoordinatorConfiguration selected = configurationsByCluster.get(clusterId);
    if (selected == null) {
      configuration = CoordinatorConfiguration.getDefaultInstance();
    } else if (!selected.equals(configuration)) {
      configuration = selected;
      snapshot =
          new Snapshot(
              selected.getId(),
              listVoters().stream().map(NodeAddress::getRespEndpoint).toList(),
              CoordinatorConfigurations.createAddresses(clusterId, selected));
    }
  }
}
