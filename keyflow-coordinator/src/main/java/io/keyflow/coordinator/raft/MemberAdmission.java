package io.keyflow.coordinator.raft;

import io.keyflow.coordinator.log.ClusterRecord;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.coordinators.CoordinatorReport;
import io.keyflow.runtime.transport.ForeignPeerException;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the peers' reports to the {@link StartupGate} until it opens, and says what it waits for.
 *
 * <p>Thread ownership: one thread calls {@link #advance}, and any may read the reason.
 */
final class MemberAdmission {
  private static final Logger LOG = LoggerFactory.getLogger(MemberAdmission.class);
  private static final Duration WARNING_INTERVAL = Duration.ofSeconds(10);

  private final RaftMemberConfig config;
  private final KnownMembers members;
  private final StartupGate gate;
  private final ClusterIdentity identity;
  private final ClusterRecord clusterRecord;
  private volatile Optional<String> waitReason = Optional.empty();
  private long lastWarningNanos = System.nanoTime();

  MemberAdmission(
      RaftMemberConfig config,
      KnownMembers members,
      StartupGate gate,
      ClusterIdentity identity,
      ClusterRecord clusterRecord) {
    this.config = config;
    this.members = members;
    this.gate = gate;
    this.identity = identity;
    this.clusterRecord = clusterRecord;
  }

  Optional<String> getWaitReason() {
    return waitReason;
  }

  void advance(Map<NodeAddress, PeerReply> replies, Supplier<CoordinatorReport> localReport)
      throws IOException {
    try {
      if (!gate.isOpen()) {
        identity.joinCluster(
            replies.values().stream()
                .flatMap(reply -> reply.report().stream())
                .filter(report -> !report.getName().isEmpty())
                .toList());
      }
      Optional<String> exclusion = members.findExclusion();
      if (members.isBound() && !exclusion.equals(waitReason)) {
        exclusion.ifPresent(LOG::warn);
      }
      waitReason =
          exclusion.isPresent() || gate.isOpen()
              ? exclusion.map(
                  reason -> members.isBound() ? reason : reason + describeSilentSeeds(replies))
              : applyReplies(replies, localReport.get());
    } catch (ForeignPeerException e) {
      waitReason =
          Optional.of("The other coordinators belong to different clusters. " + e.getMessage());
    }
    if (System.nanoTime() - lastWarningNanos >= WARNING_INTERVAL.toNanos()) {
      lastWarningNanos = System.nanoTime();
      waitReason.ifPresent(LOG::warn);
    }
  }

  private Optional<String> applyReplies(
      Map<NodeAddress, PeerReply> replies, CoordinatorReport localReport) throws IOException {
    if (gate.isClosed()) {
      Optional<String> recordedReason =
          clusterRecord.findWaitReason(
              identity.getClusterId(), !members.isBound(), members.getConfiguration());
      if (recordedReason.isPresent()) {
        return recordedReason;
      }
    }
    var poll =
        new StartupPoll(
            members.getConfiguration(),
            localReport,
            member ->
                replies.getOrDefault(NodeAddress.parse(member.getAddress()), PeerReply.PENDING));
    MemberPosition local = MemberPosition.getPosition(localReport);
    boolean isDiskAccepted = config.acceptsDisk() && poll.canAcceptDisk();
    boolean isSufficient = poll.hasAllReplies() || isDiskAccepted || poll.hasEnoughWitnesses();
    if (isSufficient) {
      members.bindDirectory();
    }
    if (poll.hasAllReplies() || isDiskAccepted) {
      if (gate.isClosed() && !poll.hasAllReplies()) {
        LOG.warn("This coordinator takes its disk for current, because of --accept-disk.");
      }
      gate.applyPoll(local, listPositions(poll.listReports()));
    } else if (isSufficient) {
      List<CoordinatorReport> witnesses = poll.listWitnesses();
      gate.applyPartialPoll(local, listPositions(witnesses), includesLatestLeader(witnesses));
    }
    gate.applyLocalEntry(local.lastEntry());
    if (isSufficient && gate.isFollowing()) {
      return Optional.of(
          "A starting coordinator needs a reply from the leader, or waits for an election. "
              + poll.describeFailures());
    }
    if (isSufficient || gate.isOpen()) {
      return Optional.empty();
    }
    return Optional.of(
        poll.describeShortage()
            + (config.acceptsDisk()
                ? " --accept-disk needs a majority of the members, and the disk with which this one last ran."
                : ""));
  }

  /** A node that reaches no member cannot learn that it has been added. */
  private static String describeSilentSeeds(Map<NodeAddress, PeerReply> replies) {
    return replies.isEmpty()
            || replies.values().stream().anyMatch(reply -> reply.report().isPresent())
        ? ""
        : replies.entrySet().stream()
            .map(reply -> "%s (%s)".formatted(reply.getKey(), reply.getValue().failure()))
            .sorted()
            .collect(Collectors.joining(", ", " It has no reply from ", "."));
  }

  private static boolean includesLatestLeader(List<CoordinatorReport> reports) {
    long term = reports.stream().mapToLong(CoordinatorReport::getTerm).max().orElseThrow();
    return reports.stream().anyMatch(report -> report.getLeader() && report.getTerm() == term);
  }

  private static List<MemberPosition> listPositions(Collection<CoordinatorReport> reports) {
    return reports.stream().map(MemberPosition::getPosition).toList();
  }
}
