package io.keyflow.coordinator.health;

import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.control.AttemptFailure;
import io.keyflow.protocol.id.CheckpointId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Finds the member with the most broken links to other members. Confined to the control thread. */
final class ConnectivityDetector {
  /** Bridges the time in which a new attempt has not yet found the link to be broken again. */
  private static final Duration REPORT_EXPIRY = Duration.ofSeconds(15);

  private record Link(WorkerSession reporter, WorkerSession peer) {}

  private record Outage(long startNanos, long lastReportNanos) {}

  private final Membership membership;
  private final Map<Link, Outage> outages = new LinkedHashMap<>();
  private CheckpointId checkpointId = CheckpointId.INITIAL;

  ConnectivityDetector(Membership membership) {
    this.membership = membership;
  }

  Optional<WorkerFault> findFault(CheckpointId latestCheckpointId, long nowNanos) {
    if (!checkpointId.equals(latestCheckpointId)) {
      // The checkpoint's barriers have crossed every link.
      checkpointId = latestCheckpointId;
      outages.clear();
    }
    outages
        .values()
        .removeIf(outage -> nowNanos - outage.lastReportNanos() > REPORT_EXPIRY.toNanos());
    Map<WorkerSession, List<Long>> outageStartsByWorker = new LinkedHashMap<>();
    for (Link link : findReportedLinks()) {
      Outage previous = outages.get(link);
      long startNanos = previous == null ? nowNanos : previous.startNanos();
      outages.put(link, new Outage(startNanos, nowNanos));
      outageStartsByWorker.computeIfAbsent(link.peer(), _ -> new ArrayList<>()).add(startNanos);
      outageStartsByWorker.computeIfAbsent(link.reporter(), _ -> new ArrayList<>()).add(startNanos);
    }
    // A worker whose only link is broken ties with its gateway, which precedes it in the order.
    return outageStartsByWorker.entrySet().stream()
        .max(
            Comparator.<Map.Entry<WorkerSession, List<Long>>>comparingInt(
                    entry -> entry.getValue().size())
                .thenComparing(
                    entry -> entry.getKey().getDescriptor(), AssignmentUpdates.WORKER_ORDER))
        .map(
            entry ->
                new WorkerFault(
                    entry.getKey(),
                    WorkerFault.Kind.UNREACHABLE,
                    "cannot exchange data with other workers (broken links: %d)"
                        .formatted(entry.getValue().size()),
                    Collections.min(entry.getValue())));
  }

  private Set<Link> findReportedLinks() {
    Set<Link> links = new LinkedHashSet<>();
    for (WorkerSession reporter : membership.getMembers()) {
      reporter
          .getStatistics()
          .getUnreachableIncarnationsList()
          .forEach(peer -> addLink(links, reporter, peer));
      AttemptFailure failure = reporter.getAttemptReport().getFailure();
      if (failure.getKind() == AttemptFailure.Kind.KIND_CHANNEL) {
        addLink(links, reporter, failure.getPeerIncarnation());
      }
    }
    return links;
  }

  /** A link to a suspected worker says nothing about its other end. */
  private void addLink(Set<Link> links, WorkerSession reporter, long peerIncarnation) {
    membership
        .findSession(peerIncarnation)
        .filter(peer -> membership.isMember(peer) && !peer.isSuspected() && !reporter.isSuspected())
        .ifPresent(peer -> links.add(new Link(reporter, peer)));
  }
}
