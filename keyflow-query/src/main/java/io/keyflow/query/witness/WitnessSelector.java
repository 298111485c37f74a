package io.keyflow.query.witness;

import io.keyflow.query.backend.WitnessedLease;
import io.keyflow.routing.BootId;
import io.keyflow.routing.Endpoint;
import io.keyflow.routing.LocationTable;
import io.keyflow.routing.WorkerLocation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Decides which processes are witnesses for this worker, and selects a few at random among the
 * other machines' workers. Coordinators serve only if too few of those exist.
 *
 * <p>Thread ownership: one event loop.
 */
final class WitnessSelector {
  /** The sequence of a request that only obtains a base reading, and confirms no query. */
  static final long BASE_SEQUENCE = 0;

  private static final int MAX_WORKER_COUNT = 3;
  private static final int MIN_WORKER_COUNT = 2;

  private final String localHost;
  private final long localBootId;
  private final WitnessedLease lease;
  private final WitnessTransport transport;
  private final WitnessNode.ReadingListener listener;
  private final RandomGenerator random;
  private final List<WitnessNode> coordinators = new ArrayList<>();
  private final List<WitnessNode> workers = new ArrayList<>();

  /** Hosts of the current table that turned out to be containers on this machine. */
  private final Set<String> excludedHosts = new HashSet<>();

  private List<WorkerLocation> members = List.of();
  private List<Endpoint> voterAddresses = List.of();

  WitnessSelector(
      Endpoint localAddress,
      long localBootId,
      WitnessedLease lease,
      WitnessTransport transport,
      WitnessNode.ReadingListener listener) {
    this.localHost = localAddress.host();
    this.localBootId = localBootId;
    this.transport = transport;
    this.listener = listener;
    random = new SplittableRandom(localBootId ^ localAddress.toString().hashCode());
    this.lease = lease;
  }

  /** Returns false if a pause of this worker also stops a majority of the coordinators. */
  boolean needsWitness() {
    return !sharesKernelWithMajority(true);
  }

  /**
   * Returns whether a process's clock is independent of the local one. In a cluster that runs on
   * one kernel, each address stands for a machine.
   */
  boolean isIndependent(long bootId, boolean hasOtherAddress) {
    return (bootId != localBootId && bootId != BootId.UNKNOWN && localBootId != BootId.UNKNOWN)
        || (hasOtherAddress && sharesKernelWithMajority(false));
  }

  boolean isIndependent(WitnessNode node) {
    return isIndependent(node.getBootId(), !node.getAddress().host().equals(localHost));
  }

  /** Returns the nodes that are witnesses, or may turn out to be. */
  List<WitnessNode> listWitnesses() {
    followVoters();
    return workers.size() >= MIN_WORKER_COUNT
        ? workers
        : Stream.concat(workers.stream(), coordinators.stream()).toList();
  }

  /** Renews the witnesses' base readings, and the boot IDs on which an exemption depends. */
  void requestBaseReadings() {
    followVoters();
    Stream.concat(
            listWitnesses().stream(),
            coordinators.stream()
                .filter(node -> !node.hasReplied() || node.getBootId() == localBootId))
        .distinct()
        .forEach(node -> node.getLink().sendRequest(BASE_SEQUENCE));
  }

  /** Replaces the witnesses that {@code table} no longer lists. */
  void applyTable(LocationTable table) {
    members = table.getWorkers();
    excludedHosts.clear();
    replaceWorkers(node -> !table.hasWorkerAt(node.getAddress()));
  }

  /** Replaces a worker that is not independent. */
  void excludeNode(WitnessNode node) {
    if (workers.contains(node)) {
      excludedHosts.add(node.getAddress().host());
      replaceWorkers(node::equals);
    }
  }

  private void replaceWorkers(Predicate<WitnessNode> condition) {
    removeNodes(workers, condition);
    while (workers.size() < MAX_WORKER_COUNT) {
      List<Endpoint> candidates =
          members.stream().map(WorkerLocation::respAddress).filter(this::isOnUnusedHost).toList();
      if (candidates.isEmpty()) {
        return;
      }
      addNode(workers, candidates.get(random.nextInt(candidates.size())));
    }
  }

  private boolean isOnUnusedHost(Endpoint address) {
    return !address.host().equals(localHost)
        && !excludedHosts.contains(address.host())
        && workers.stream().noneMatch(node -> node.getAddress().host().equals(address.host()));
  }

  @SuppressWarnings("ReferenceEquality") // Each query calls this, and the list is immutable.
  private void followVoters() {
    List<Endpoint> addresses = lease.voters().get();
    if (addresses == voterAddresses) {
      return;
    }
    removeNodes(coordinators, node -> !addresses.contains(node.getAddress()));
    addresses.stream()
        .filter(address -> !voterAddresses.contains(address))
        .forEach(address -> addNode(coordinators, address));
    voterAddresses = addresses;
  }

  private void addNode(List<WitnessNode> nodes, Endpoint address) {
    nodes.add(new WitnessNode(address, transport, listener));
    nodes.getLast().getLink().sendRequest(BASE_SEQUENCE);
  }

  private static void removeNodes(List<WitnessNode> nodes, Predicate<WitnessNode> condition) {
    nodes.stream().filter(condition).forEach(node -> node.getLink().close());
    nodes.removeIf(condition);
  }

  /** A majority of outdated voters need not overlap with any majority that can grant a lease. */
  private boolean sharesKernelWithMajority(boolean requiresSameAddress) {
    if (!lease.areVotersCurrent().getAsBoolean()) {
      return false;
    }
    followVoters();
    int count = 0;
    for (int index = 0; index < coordinators.size(); index++) {
      WitnessNode node = coordinators.get(index);
      if (node.hasReplied()
          && node.getBootId() == localBootId
          && (!requiresSameAddress || node.getAddress().host().equals(localHost))) {
        count++;
      }
    }
    return count > coordinators.size() / 2;
  }
}
