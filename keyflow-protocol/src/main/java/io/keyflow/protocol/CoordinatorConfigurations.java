package io.keyflow.protocol;

import io.keyflow.protocol.coordinators.CoordinatorConfiguration;
import io.keyflow.protocol.coordinators.CoordinatorMember;
import io.keyflow.protocol.coordinators.MemberChange;
import io.keyflow.routing.CoordinatorAddresses;
import io.keyflow.routing.Endpoint;
import java.util.List;
import java.util.Optional;

/** Creates and queries a {@link CoordinatorConfiguration}. */
public final class CoordinatorConfigurations {
  public static final int MAX_MEMBER_COUNT = 5;

  private CoordinatorConfigurations() {}

  /** Returns the configuration of a new cluster, before the log has recorded it. */
  public static CoordinatorConfiguration createInitial(List<NodeAddress> addresses) {
    var configuration = CoordinatorConfiguration.newBuilder();
    for (NodeAddress address : addresses) {
      configuration.addMembers(
          CoordinatorMember.newBuilder()
              .setName(getMemberName(configuration.getMembersCount()))
              .setAddress(address.toString())
              .setVoter(true));
    }
    return configuration.setAssignedNameCount(addresses.size()).build();
  }

  /** Returns the name of the member that joins after {@code earlierMemberCount} others. */
  public static String getMemberName(int earlierMemberCount) {
    return "coordinator-" + earlierMemberCount;
  }

  /** Returns whether an addition or a removal has ever started. */
  public static boolean hasChangedMembers(CoordinatorConfiguration configuration) {
    return configuration.hasChange()
        || configuration.getAssignedNameCount() != configuration.getMembersCount()
        || configuration.getId() > 0;
  }

  /** Returns the phase as the admin API and the event log name it, such as {@code ADDING}. */
  public static String getPhaseName(MemberChange change) {
    return change.getPhase().name().substring("PHASE_".length());
  }

  public static int getMajorityCount(int memberCount) {
    return memberCount / 2 + 1;
  }

  public static List<String> listMemberNames(CoordinatorConfiguration configuration) {
    return configuration.getMembersList().stream().map(CoordinatorMember::getName).toList();
  }

  public static List<String> listAddresses(CoordinatorConfiguration configuration) {
    return configuration.getMembersList().stream().map(CoordinatorMember::getAddress).toList();
  }

  /** Returns the members whose lease grants count. */
  public static List<String> listVoterNames(CoordinatorConfiguration configuration) {
    return configuration.getMembersList().stream()
        .filter(CoordinatorMember::getVoter)
        .map(CoordinatorMember::getName)
        .toList();
  }

  /** Returns all members except the one that is being added or removed. */
  public static List<String> listUnchangedNames(CoordinatorConfiguration configuration) {
    return listMemberNames(configuration).stream()
        .filter(name -> !name.equals(configuration.getChange().getMemberName()))
        .toList();
  }

  /** Returns each set of members that can have the votes in Raft under {@code configuration}. */
  public static List<List<String>> listRaftVoterSets(CoordinatorConfiguration configuration) {
    return switch (configuration.getChange().getPhase()) {
      case PHASE_ADDING, PHASE_REMOVING ->
          List.of(listUnchangedNames(configuration), listMemberNames(configuration));
      case PHASE_NONE, PHASE_PROMOTED, PHASE_DEMOTED, UNRECOGNIZED ->
          List.of(listMemberNames(configuration));
    };
  }

  public static Optional<CoordinatorMember> findMember(
      CoordinatorConfiguration configuration, String name) {
    return configuration.getMembersList().stream()
        .filter(member -> member.getName().equals(name))
        .findFirst();
  }

  public static Optional<CoordinatorMember> findMemberAt(
      CoordinatorConfiguration configuration, NodeAddress address) {
    return configuration.getMembersList().stream()
        .filter(member -> member.getAddress().equals(address.toString()))
        .findFirst();
  }

  /** Returns what a client needs of {@code configuration}. */
  public static CoordinatorAddresses createAddresses(
      String clusterId, CoordinatorConfiguration configuration) {
    return new CoordinatorAddresses(
        clusterId,
        configuration.getVersion(),
        configuration.getMembersList().stream()
            .map(member -> Endpoint.parse(member.getAddress()))
            .toList(),
        configuration.getFormerAddressesList().stream().map(Endpoint::parse).toList());
  }
}
