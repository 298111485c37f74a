package io.keyflow.coordinator.reconfiguration;

import static io.keyflow.protocol.CoordinatorConfigurations.MAX_MEMBER_COUNT;
import static io.keyflow.protocol.CoordinatorConfigurations.findMember;
import static io.keyflow.protocol.CoordinatorConfigurations.findMemberAt;
import static io.keyflow.protocol.CoordinatorConfigurations.getMajorityCount;
import static io.keyflow.protocol.CoordinatorConfigurations.getMemberName;
import static io.keyflow.protocol.CoordinatorConfigurations.listAddresses;
import static io.keyflow.protocol.CoordinatorConfigurations.listMemberNames;
import static io.keyflow.protocol.CoordinatorConfigurations.listRaftVoterSets;
import static io.keyflow.protocol.CoordinatorConfigurations.listUnchangedNames;

import io.keyflow.coordinator.operation.OperationException;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.coordinators.CoordinatorConfiguration;
import io.keyflow.protocol.coordinators.CoordinatorMember;
import io.keyflow.protocol.coordinators.CoordinatorReport;
import io.keyflow.protocol.coordinators.MemberChange;
import io.keyflow.protocol.coordinators.MemberChange.Phase;
import java.util.List;
import java.util.Set;

/**
 * Computes the configuration that follows another. A request that is not safe throws an {@link
 * OperationException} with the reason.
 */
final class MemberChanges {
  private MemberChanges() {}

  static CoordinatorMember getChangingMember(CoordinatorConfiguration current) {
    return findMember(current, current.getChange().getMemberName()).orElseThrow();
  }

  static boolean isAddition(CoordinatorConfiguration current) {
    Phase phase = current.getChange().getPhase();
    return phase == Phase.PHASE_ADDING || phase == Phase.PHASE_PROMOTED;
  }

  /** Returns whether the member at {@code address} is being added or removed. */
  static boolean isChanging(CoordinatorConfiguration current, NodeAddress address) {
    return current.hasChange()
        && getChangingMember(current).getAddress().equals(address.toString());
  }

  /** Checks what does not depend on the node at {@code address}. */
  static void checkAddition(CoordinatorConfiguration current, NodeAddress address) {
    checkNoChange(current);
    var existing = findMemberAt(current, address);
    if (existing.isPresent()) {
      throw createRefusal(
          "%s is already a member, as %s.".formatted(address, existing.get().getName()));
    }
    if (current.getMembersCount() >= MAX_MEMBER_COUNT) {
      throw createRefusal(
          "The cluster has %d coordinators, which is the maximum. To replace one, remove it first."
              .formatted(MAX_MEMBER_COUNT));
    }
  }

  static CoordinatorConfiguration startAddition(
      CoordinatorConfiguration current,
      String clusterId,
      NodeAddress address,
      CoordinatorReport candidate) {
    checkAddition(current, address);
    if (!candidate.getAddress().equals(address.toString())) {
      throw createRefusal(
          "The node at %s advertises %s. Add that address, or correct its node.advertised-host."
              .formatted(address, candidate.getAddress()));
    }
    if (candidate.getName().isEmpty()
        && !candidate.getClusterId().isEmpty()
        && !candidate.getClusterId().equals(clusterId)) {
      throw createRefusal(
          "The cluster.coordinators of the node at %s belong to cluster %s, expected %s. Restart it with the present members in that setting."
              .formatted(address, candidate.getClusterId(), clusterId));
    }
    if (!candidate.getName().isEmpty()) {
      throw createRefusal(
          "The node at %s has the data of %s of %s cluster. Start it with an empty node.data-directory, and with the present members in cluster.coordinators."
              .formatted(
                  address,
                  candidate.getName(),
                  candidate.getClusterId().equals(clusterId) ? "this" : "another"));
    }
    String name = getMemberName(current.getAssignedNameCount());
    return startNextVersion(current)
        .clearFormerAddresses()
        .addAllFormerAddresses(
            current.getFormerAddressesList().stream()
                .filter(former -> !former.equals(address.toString()))
                .toList())
        .setAssignedNameCount(current.getAssignedNameCount() + 1)
        .addMembers(CoordinatorMember.newBuilder().setName(name).setAddress(address.toString()))
        .setChange(MemberChange.newBuilder().setMemberName(name).setPhase(Phase.PHASE_ADDING))
        .build();
  }

  /**
   * Starts a removal, or cancels the addition of a member that is no voter yet.
   *
   * @param readyNames the members that have just replied and have caught up
   */
  static CoordinatorConfiguration startRemoval(
      CoordinatorConfiguration current, NodeAddress address, Set<String> readyNames) {
    if (isChanging(current, address) && current.getChange().getPhase() == Phase.PHASE_ADDING) {
      return setPhase(current, Phase.PHASE_REMOVING).build();
    }
    CoordinatorMember member =
        findMemberAt(current, address)
            .orElseThrow(
                () ->
                    new OperationException(
                        OperationException.Reason.NOT_FOUND,
                        "No coordinator has the address %s. The members are %s."
                            .formatted(address, String.join(", ", listAddresses(current)))));
    checkNoChange(current);
    if (current.getMembersCount() == 1) {
      throw createRefusal("%s is the only coordinator. Add another one first.".formatted(address));
    }
    var removal = current.toBuilder();
    removal.getChangeBuilder().setMemberName(member.getName()).setPhase(Phase.PHASE_REMOVING);
    for (List<String> voters : listRaftVoterSets(removal.build())) {
      List<String> absent = voters.stream().filter(name -> !readyNames.contains(name)).toList();
      if (voters.size() - absent.size() < getMajorityCount(voters.size())) {
        throw createRefusal(
            "Removing %s needs %d ready coordinators of %s, but %s not ready. Repair or remove %s first."
                .formatted(
                    address,
                    getMajorityCount(voters.size()),
                    String.join(", ", voters),
                    String.join(" and ", absent) + (absent.size() == 1 ? " is" : " are"),
                    absent.size() == 1 ? "that one" : "those"));
      }
    }
    return setVote(removal.build(), Phase.PHASE_DEMOTED, false);
  }

  /** Returns the configuration after the present phase of its change. */
  static CoordinatorConfiguration finishPhase(CoordinatorConfiguration current) {
    return switch (current.getChange().getPhase()) {
      case PHASE_ADDING -> setVote(current, Phase.PHASE_PROMOTED, true);
      case PHASE_PROMOTED -> startNextVersion(current).clearChange().build();
      case PHASE_DEMOTED -> setPhase(current, Phase.PHASE_REMOVING).build();
      case PHASE_REMOVING ->
          startNextVersion(current)
              .addFormerAddresses(getChangingMember(current).getAddress())
              .removeMembers(getChangingIndex(current))
              .clearChange()
              .build();
      case PHASE_NONE, UNRECOGNIZED -> throw new IllegalArgumentException("No change: " + current);
    };
  }

  /** Returns the voters before the promotion or the demotion in {@code current}. */
  static List<String> listPreviousVoters(CoordinatorConfiguration current) {
    return isAddition(current) ? listUnchangedNames(current) : listMemberNames(current);
  }

  static CoordinatorConfiguration.Builder startNextVersion(CoordinatorConfiguration current) {
    return current.toBuilder().setVersion(current.getVersion() + 1);
  }

  private static CoordinatorConfiguration setVote(
      CoordinatorConfiguration current, Phase phase, boolean isVoter) {
    CoordinatorConfiguration.Builder next = setPhase(current, phase).setId(current.getId() + 1);
    next.getMembersBuilder(getChangingIndex(current)).setVoter(isVoter);
    return next.build();
  }

  private static CoordinatorConfiguration.Builder setPhase(
      CoordinatorConfiguration current, Phase phase) {
    return startNextVersion(current).setChange(current.getChange().toBuilder().setPhase(phase));
  }

  private static int getChangingIndex(CoordinatorConfiguration current) {
    return listMemberNames(current).indexOf(current.getChange().getMemberName());
  }

  private static void checkNoChange(CoordinatorConfiguration current) {
    if (current.getVersion() == 0) {
      throw createRefusal("The cluster is starting. Try again in a moment.");
    }
    if (current.hasChange()) {
      throw createRefusal(
          "%s is still being %s, and only one member changes at a time. See `keyflow coordinators list`."
              .formatted(
                  getChangingMember(current).getAddress(),
                  isAddition(current) ? "added" : "removed"));
    }
  }

  static OperationException createRefusal(String message) {
    return new OperationException(OperationException.Reason.REJECTED, message);
  }
}
