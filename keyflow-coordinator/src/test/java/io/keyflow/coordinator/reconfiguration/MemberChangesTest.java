package io.keyflow.coordinator.reconfiguration;

import static io.keyflow.protocol.CoordinatorConfigurations.listMemberNames;
import static io.keyflow.protocol.CoordinatorConfigurations.listVoterNames;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.protocol.CoordinatorConfigurations;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.coordinators.CoordinatorConfiguration;
import io.keyflow.protocol.coordinators.CoordinatorReport;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** C10. */
class MemberChangesTest {
  @Test
  void additionGivesTheVoteInItsSecondPhaseUnderANameThatNoMemberHad() {
    CoordinatorConfiguration two = finishChange(removeMember(createCluster(3), 2, 0, 1));

    CoordinatorConfiguration adding = addMember(two, createCandidate(2));
    CoordinatorConfiguration promoted = MemberChanges.finishPhase(adding);

    assertThat(listVoterNames(adding)).containsExactly("coordinator-0", "coordinator-1");
    assertThat(adding.getId()).isEqualTo(two.getId());
    assertThat(listVoterNames(promoted))
        .containsExactly("coordinator-0", "coordinator-1", "coordinator-3");
    assertThat(promoted.getId()).isEqualTo(two.getId() + 1);
  }

  @Test
  void cancelledAdditionNeverChangesTheVoters() {
    CoordinatorConfiguration cancelled =
        finishChange(removeMember(addMember(createCluster(3), createCandidate(3)), 3));

    assertThat(listMemberNames(cancelled)).isEqualTo(listMemberNames(createCluster(3)));
    assertThat(cancelled.getId()).isZero();
  }

  @Test
  void refusesASecondChangeUntilTheFirstHasEnded() {
    CoordinatorConfiguration promoted =
        MemberChanges.finishPhase(addMember(createCluster(3), createCandidate(3)));

    assertThatThrownBy(() -> addMember(promoted, createCandidate(4)))
        .hasMessageContaining("host-3:7000 is still being added");
    assertThatThrownBy(() -> removeMember(promoted, 3, 0, 1, 2, 3))
        .hasMessageContaining("still being added");
  }

  @Test
  void refusesANodeThatCannotJoin() {
    assertThatThrownBy(() -> addMember(createCluster(5), createCandidate(5)))
        .hasMessageContaining("remove it first");
    assertThatThrownBy(() -> addMember(createCluster(3), createCandidate(1)))
        .hasMessageContaining("already a member");
    assertThatThrownBy(
            () ->
                addMember(
                    createCluster(3),
                    createCandidate(3).setName("coordinator-0").setClusterId("other")))
        .hasMessageContaining("data of coordinator-0 of another cluster");
    assertThatThrownBy(() -> addMember(createCluster(3), createCandidate(3).setClusterId("other")))
        .hasMessageContaining("belong to cluster other, expected cluster-a");
    assertThatThrownBy(
            () ->
                MemberChanges.startAddition(
                    createCluster(3), "cluster-a", getAddress(4), createCandidate(3).build()))
        .hasMessageContaining("advertises host-3:7000");
  }

  @Test
  void refusesARemovalThatWouldLeaveNoReadyMajority() {
    assertThatThrownBy(() -> removeMember(createCluster(3), 1, 0, 1))
        .hasMessageContaining("coordinator-2 is not ready");
    assertThatThrownBy(() -> removeMember(createCluster(5), 2, 0, 1, 2))
        .hasMessageContaining("coordinator-3 and coordinator-4 are not ready");
    assertThatThrownBy(() -> removeMember(createCluster(1), 0, 0))
        .hasMessageContaining("only coordinator");
    assertThatThrownBy(() -> removeMember(createCluster(3), 7, 0, 1, 2))
        .hasMessageContaining("No coordinator has the address");
  }

  private static CoordinatorConfiguration addMember(
      CoordinatorConfiguration current, CoordinatorReport.Builder candidate) {
    return MemberChanges.startAddition(
        current, "cluster-a", NodeAddress.parse(candidate.getAddress()), candidate.build());
  }

  private static CoordinatorConfiguration removeMember(
      CoordinatorConfiguration current, int index, int... readyIndexes) {
    Set<String> readyNames =
        IntStream.of(readyIndexes)
            .mapToObj(CoordinatorConfigurations::getMemberName)
            .collect(Collectors.toSet());
    return MemberChanges.startRemoval(current, getAddress(index), readyNames);
  }

  private static CoordinatorConfiguration finishChange(CoordinatorConfiguration current) {
    return current.hasChange() ? finishChange(MemberChanges.finishPhase(current)) : current;
  }

  private static CoordinatorConfiguration createCluster(int memberCount) {
    return CoordinatorConfigurations.createInitial(
            IntStream.range(0, memberCount).mapToObj(MemberChangesTest::getAddress).toList())
        .toBuilder()
        .setVersion(1)
        .build();
  }

  private static CoordinatorReport.Builder createCandidate(int index) {
    return CoordinatorReport.newBuilder().setAddress(getAddress(index).toString());
  }

  private static NodeAddress getAddress(int index) {
    return new NodeAddress("host-" + index, 7000);
  }
}
