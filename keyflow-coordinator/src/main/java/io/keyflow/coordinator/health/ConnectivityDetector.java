package io.keyflow.coordinator.health;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.control.AttemptFailure;
import io.keyflow.protocol.id.CheckpointId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Finds the member with the most broken links to other members, and decides whether the fault is
 * its own or its machine's (S4). Confined to the control thread.
 */
final class ConnectivityDetector {
  /** Bridges the time in which a new attempt has not yet found the link to be broken again. */
  private static final Duration REPORT_EXPIRY = Duration.ofSeconds(15);

  /**
   * {@code isSilent} is false for a connection that was closed, which the processes may have done.
   */
  private record Link(WorkerSession reporter, WorkerSession peer, boolean isSilent) {
    boolean isBetweenMachines() {
      return isSilent && !reporter.getMachine().equals(peer.getMachine());
    }

    WorkerSession getOtherEnd(WorkerSession worker) {
      return worker.equals(reporter) ? peer : reporter;
    }

    /** An outage between machines continues when other workers become their gateways. */
    OutageKey getOutageKey() {
      return isBetweenMachines()
          ? new OutageKey(reporter.getMachine(), peer.getMachine(), true)
          : new OutageKey(reporter.formatIncarnation(), peer.formatIncarnation(), false);
    }
  }

  private record OutageKey(String reporter, String peer, boolean isBetweenMachines) {}

  private record Outage(long startNanos, long lastReportNanos) {}

  private final Membership membership;
  private final Predicate<WorkerFault> canRunWithout;
  private final Map<OutageKey, Outage> outages = new LinkedHashMap<>();
  private long replicatedId;
  private CheckpointId checkpointId = CheckpointId.INITIAL;

  ConnectivityDetector(Membership membership, Predicate<WorkerFault> canRunWithout) {
    this.canRunWithout = canRunWithout;
    this.membership = membership;
  }

  Optional<WorkerFault> findFault(
      CheckpointId latestCheckpointId, long latestReplicatedId, long nowNanos) {
    if (latestReplicatedId > replicatedId) {
      // Connections that keep closing can pass these frequent barriers, but a cut cannot.
      replicatedId = latestReplicatedId;
      outages.keySet().removeIf(OutageKey::isBetweenMachines);
    }
    if (!checkpointId.equals(latestCheckpointId)) {
      // The checkpoint's barriers have crossed every link.
      checkpointId = latestCheckpointId;
      outages.clear();
    }
    outages
        .values()
        .removeIf(outage -> nowNanos - outage.lastReportNanos() > REPORT_EXPIRY.toNanos());
    Map<WorkerSession, List<Link>> linksByWorker = new LinkedHashMap<>();
    for (Link link : findReportedLinks()) {
      outages.merge(
          link.getOutageKey(),
          new Outage(nowNanos, nowNanos),
          (previous, _) -> new Outage(previous.startNanos(), nowNanos));
      linksByWorker.computeIfAbsent(link.peer(), _ -> new ArrayList<>()).add(link);
      linksByWorker.computeIfAbsent(link.reporter(), _ -> new ArrayList<>()).add(link);
    }
    if (linksByWorker.isEmpty()) {
      return Optional.empty();
    }
    Map<String, Long> memberCounts =
        membership.getMembers().stream().collect(groupingBy(WorkerSession::getMachine, counting()));
    // A worker whose only link is broken ties with its gateway, which precedes it in the order.
    return linksByWorker.entrySet().stream()
        .max(
            Comparator.<Map.Entry<WorkerSession, List<Link>>>comparingInt(
                    entry -> entry.getValue().size())
                .thenComparingLong(
                    entry -> -memberCounts.getOrDefault(entry.getKey().getMachine(), 0L))
                .thenComparing(
                    entry -> entry.getKey().getDescriptor(), AssignmentUpdates.WORKER_ORDER))
        .map(entry -> createFault(entry.getKey(), entry.getValue(), linksByWorker.keySet()));
  }

  /**
   * Blames the machine if the worker reaches its own machine's workers, and either they have broken
   * links too or, like a gateway, it has only one to each other machine.
   */
  private WorkerFault createFault(
      WorkerSession worker, List<Link> links, Set<WorkerSession> affectedWorkers) {
    long sinceNanos =
        links.stream()
            .mapToLong(link -> requireNonNull(outages.get(link.getOutageKey())).startNanos())
            .min()
            .orElseThrow();
    List<WorkerSession> peers =
        links.stream().map(link -> link.getOtherEnd(worker)).distinct().toList();
    List<String> peerMachines = peers.stream().map(WorkerSession::getMachine).distinct().toList();
    WorkerFault machineFault =
        WorkerFault.createForMachine(
            worker,
            membership.getMembers(),
            WorkerFault.Kind.UNREACHABLE,
            "cannot exchange data with "
                + (peerMachines.size() == 1
                    ? "machine " + peerMachines.getFirst()
                    : peerMachines.size() + " other machines"),
            sinceNanos);
    boolean isMachineCut =
        machineFault.workers().size() > 1
            && links.stream().anyMatch(Link::isBetweenMachines)
            && !peerMachines.contains(worker.getMachine())
            && (peers.size() == peerMachines.size()
                || machineFault.workers().stream().filter(affectedWorkers::contains).count() > 1);
    return isMachineCut && canRunWithout.test(machineFault)
        ? machineFault
        : new WorkerFault(
            worker,
            WorkerFault.Kind.UNREACHABLE,
            "cannot exchange data with other workers (broken links: %d)".formatted(links.size()),
            sinceNanos);
  }

  private Set<Link> findReportedLinks() {
    Set<Link> links = new LinkedHashSet<>();
    for (WorkerSession reporter : membership.getMembers()) {
      reporter
          .getStatistics()
          .getUnreachableIncarnationsList()
          .forEach(peer -> addLink(links, reporter, peer, true));
      AttemptFailure failure = reporter.getAttemptReport().getFailure();
      if (failure.getKind() == AttemptFailure.Kind.KIND_CHANNEL
          && !reporter
              .getStatistics()
              .getUnreachableIncarnationsList()
              .contains(failure.getPeerIncarnation())) {
        addLink(links, reporter, failure.getPeerIncarnation(), false);
      }
    }
    return links;
  }

  /** A link to a suspected worker says nothing about its other end. */
  private void addLink(
      Set<Link> links, WorkerSession reporter, long peerIncarnation, boolean isSilent) {
    membership
        .findSession(peerIncarnation)
        .filter(peer -> membership.isMember(peer) && !peer.isSuspected() && !reporter.isSuspected())
        .ifPresent(peer -> links.add(new Link(reporter, peer, isSilent)));
  }
}
