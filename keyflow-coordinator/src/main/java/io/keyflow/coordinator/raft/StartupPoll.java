package io.keyflow.coordinator.raft;

import static io.keyflow.protocol.CoordinatorConfigurations.findMember;
import static io.keyflow.protocol.CoordinatorConfigurations.getMajorityCount;
import static io.keyflow.protocol.CoordinatorConfigurations.listRaftVoterSets;

import io.keyflow.protocol.coordinators.CoordinatorConfiguration;
import io.keyflow.protocol.coordinators.CoordinatorMember;
import io.keyflow.protocol.coordinators.CoordinatorReport;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Decides whether the peers' latest reports suffice for a starting member (C6).
 *
 * <p>A <em>witness</em> is a peer that takes this process for the member, and whose disk is not
 * known to be new. Each set of {@code n} voters that can have committed an entry needs {@code n -
 * majority + 1} witnesses, so that one of them was in each majority. If all peers reply, new disks
 * count too. {@code models/startup-gate.pml} checks this rule.
 */
final class StartupPoll {
  private final CoordinatorConfiguration configuration;
  private final CoordinatorReport local;
  private final Map<String, CoordinatorReport> reportsByName = new TreeMap<>();
  private final Map<String, String> failuresByName = new TreeMap<>();
  private final Set<Set<String>> voterSets = new LinkedHashSet<>();

  /** {@code configuration} is the newest that this member or one of its peers knows. */
  StartupPoll(
      CoordinatorConfiguration configuration,
      CoordinatorReport local,
      Function<CoordinatorMember, PeerReply> replies) {
    this.configuration = configuration;
    this.local = local;
    for (CoordinatorMember member : configuration.getMembersList()) {
      if (!member.getName().equals(local.getRaftName())) {
        PeerReply reply = replies.apply(member);
        reply
            .findMemberReport(member.getName())
            .ifPresentOrElse(
                report -> reportsByName.put(member.getName(), report),
                () ->
                    failuresByName.put(
                        member.getName(),
                        "%s at %s gave no reply (%s)."
                            .formatted(member.getName(), member.getAddress(), reply.failure())));
      }
    }
    collectVoterSets();
    reportsByName.forEach(
        (name, report) -> findMismatch(report).ifPresent(text -> failuresByName.put(name, text)));
    reportsByName.keySet().removeAll(failuresByName.keySet());
  }

  boolean hasAllReplies() {
    return voterSets.stream()
        .allMatch(voters -> countReplies(voters, listReports()) == countPeers(voters));
  }

  boolean hasEnoughWitnesses() {
    return voterSets.stream()
        .allMatch(voters -> countReplies(voters, listWitnesses()) >= countNeeded(voters));
  }

  /** Returns whether this member could take part if an operator accepted its disk. */
  boolean canAcceptDisk() {
    return isDiskPlausible(local)
        && voterSets.stream()
            .anyMatch(
                voters ->
                    countReplies(voters, listReports()) + voters.size() - countPeers(voters)
                        >= getMajorityCount(voters.size()));
  }

  Collection<CoordinatorReport> listReports() {
    return reportsByName.values();
  }

  List<CoordinatorReport> listWitnesses() {
    return listReports().stream()
        .filter(report -> report.getCaughtUp() || isDiskPlausible(report))
        .toList();
  }

  String describeFailures() {
    return String.join(" ", failuresByName.values());
  }

  /** Explains to an operator which replies are missing. */
  String describeShortage() {
    Set<String> voters =
        voterSets.stream()
            .filter(set -> countReplies(set, listWitnesses()) < countNeeded(set))
            .findFirst()
            .orElse(voterSets.iterator().next());
    List<String> newDisks =
        listReports().stream()
            .filter(report -> !listWitnesses().contains(report))
            .map(CoordinatorReport::getRaftName)
            .toList();
    boolean needsAll = countNeeded(voters) == countPeers(voters);
    return "A starting coordinator needs a reply from %s. %s%s%s"
        .formatted(
            needsAll
                ? "every other member"
                : "%d of the %d other members".formatted(countNeeded(voters), countPeers(voters)),
            describeFailures(),
            needsAll || newDisks.isEmpty()
                ? ""
                : " A member with a new disk (%s) counts only if all reply."
                    .formatted(String.join(", ", newDisks)),
            canAcceptDisk()
                ? " If that cannot be repaired, and the disk of %s at %s was neither restored nor replaced, start it once with `keyflow coordinator --accept-disk`."
                    .formatted(local.getRaftName(), local.getAddress())
                : "");
  }

  /** Entries that are not applied yet can hold later sets than {@link #configuration} does. */
  private void collectVoterSets() {
    listRaftVoterSets(configuration).forEach(names -> voterSets.add(Set.copyOf(names)));
    long appliedIndex =
        streamAllReports().mapToLong(CoordinatorReport::getAppliedIndex).max().orElseThrow();
    streamAllReports()
        .filter(report -> report.getVoterSetIndex() > appliedIndex)
        .flatMap(report -> report.getVoterSetsList().stream())
        .forEach(voters -> voterSets.add(Set.copyOf(voters.getNamesList())));
  }

  private Stream<CoordinatorReport> streamAllReports() {
    return Stream.concat(Stream.of(local), listReports().stream());
  }

  /**
   * Describes a process that {@code peer} does not take for its member. In an existing cluster, the
   * peers may differ about one that is not admitted, so that they can learn its address one at a
   * time, and a peer need not have found every other.
   */
  private Optional<String> findMismatch(CoordinatorReport peer) {
    boolean isNewCluster = local.getClusterId().isEmpty();
    return streamAllReports()
        .filter(
            other -> {
              long processId = ClusterIdentity.getProcessId(peer, other.getRaftName());
              boolean mustAgree =
                  other.equals(local)
                      || (processId == 0
                          ? isNewCluster && !peer.getAdmitted()
                          : isNewCluster || other.getAdmitted());
              return mustAgree && processId != other.getProcessId();
            })
        .findFirst()
        .map(other -> describeMismatch(peer, other));
  }

  static String describeMismatch(CoordinatorReport peer, CoordinatorReport other) {
    return "%s at %s does not take the process at %s for %s. Check that it reaches that address, and that cluster.coordinators is the same on every node."
        .formatted(peer.getRaftName(), peer.getAddress(), other.getAddress(), other.getRaftName());
  }

  /** Returns false if the disk is empty, or is not the last one that the log has recorded. */
  private boolean isDiskPlausible(CoordinatorReport report) {
    long diskId =
        findMember(configuration, report.getRaftName())
            .map(CoordinatorMember::getDiskId)
            .orElse(0L);
    return !report.getName().isEmpty()
        && report.getLastEntryIndex() >= 0
        && (diskId == 0 || diskId == report.getDiskId());
  }

  private int countNeeded(Set<String> voters) {
    return Math.min(countPeers(voters), voters.size() - getMajorityCount(voters.size()) + 1);
  }

  private int countPeers(Set<String> voters) {
    return voters.size() - (voters.contains(local.getRaftName()) ? 1 : 0);
  }

  private static long countReplies(Set<String> voters, Collection<CoordinatorReport> reports) {
    return reports.stream().filter(report -> voters.contains(report.getRaftName())).count();
  }
}
