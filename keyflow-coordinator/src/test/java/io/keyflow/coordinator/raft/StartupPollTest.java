package io.keyflow.coordinator.raft;

import static io.keyflow.protocol.CoordinatorConfigurations.getMemberName;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.CoordinatorConfigurations;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.coordinators.CoordinatorConfiguration;
import io.keyflow.protocol.coordinators.CoordinatorReport;
import io.keyflow.protocol.coordinators.MemberChange;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** C6, for the start of coordinator-0. */
class StartupPollTest {
  private static final long PROCESS_ID = 100;
  private static final long APPLIED_INDEX = 50;

  private final CoordinatorReport.Builder local = createReport(0);

  @ParameterizedTest
  @CsvSource({"2, 1", "3, 2", "4, 2", "5, 3"})
  void needsAPeerOfEveryMajority(int memberCount, int peerCount) {
    var configuration = createConfiguration(memberCount);

    assertThat(pollPeers(configuration, createPeers(peerCount)).hasEnoughWitnesses()).isTrue();
    assertThat(pollPeers(configuration, createPeers(peerCount - 1)).hasEnoughWitnesses()).isFalse();
  }

  @Test
  void needsWitnessesWithAndWithoutAMemberThatIsBeingAdded() {
    var configuration =
        createConfiguration(4)
            .setChange(
                MemberChange.newBuilder()
                    .setMemberName("coordinator-3")
                    .setPhase(MemberChange.Phase.PHASE_ADDING));

    assertThat(pollPeers(configuration, createReport(1), createReport(3)).hasEnoughWitnesses())
        .isFalse();
    assertThat(pollPeers(configuration, createPeers(2)).hasEnoughWitnesses()).isTrue();
  }

  @Test
  void needsWitnessesInAVoterSetThatNobodyHasApplied() {
    CoordinatorReport.Builder[] peers = createPeers(2);
    peers[1]
        .addVoterSetsBuilder()
        .addAllNames(CoordinatorConfigurations.listMemberNames(createConfiguration(5).build()));

    peers[1].setVoterSetIndex(APPLIED_INDEX + 1);
    assertThat(pollPeers(createConfiguration(4), peers).hasEnoughWitnesses()).isFalse();
    peers[1].setVoterSetIndex(APPLIED_INDEX);
    assertThat(pollPeers(createConfiguration(4), peers).hasEnoughWitnesses()).isTrue();
  }

  @Test
  void peerWithANewDiskCountsOnceItHasCaughtUpOrIfAllReply() {
    CoordinatorReport.Builder[] peers = createPeers(3);
    peers[0].setDiskId(999);

    StartupPoll poll = pollPeers(createConfiguration(5), peers);
    assertThat(poll.hasEnoughWitnesses()).isFalse();
    assertThat(poll.describeShortage()).contains("3 of the 4", "new disk (coordinator-1)");
    assertThat(pollPeers(createConfiguration(4), peers).hasAllReplies()).isTrue();
    peers[0].setCaughtUp(true);
    assertThat(pollPeers(createConfiguration(5), peers).hasEnoughWitnesses()).isTrue();
  }

  @Test
  void peerThatStillKnowsThePreviousProcessIsNoWitness() {
    CoordinatorReport.Builder[] peers = createPeers(3);
    peers[2].putProcesses("coordinator-0", CoordinatorReport.Process.newBuilder().setId(7).build());

    StartupPoll poll = pollPeers(createConfiguration(5), peers);

    assertThat(poll.hasEnoughWitnesses()).isFalse();
    assertThat(poll.describeShortage()).contains("coordinator-3 at host-3:7000 does not take");
  }

  @Test
  void offersToAcceptOnlyTheRecordedDiskAndOnlyWithAMajority() {
    assertThat(pollPeers(createConfiguration(3), createPeers(1)).describeShortage())
        .contains("--accept-disk");
    assertThat(pollPeers(createConfiguration(5), createPeers(1)).canAcceptDisk()).isFalse();

    local.setDiskId(999);

    assertThat(pollPeers(createConfiguration(3), createPeers(1)).describeShortage())
        .doesNotContain("--accept-disk");
  }

  private StartupPoll pollPeers(
      CoordinatorConfiguration.Builder configuration, CoordinatorReport.Builder... peers) {
    return new StartupPoll(
        configuration.build(),
        local.build(),
        member ->
            Stream.of(peers)
                .filter(peer -> peer.getName().equals(member.getName()))
                .map(peer -> new PeerReply(Optional.of(peer.build()), ""))
                .findFirst()
                .orElse(PeerReply.PENDING));
  }

  private static CoordinatorConfiguration.Builder createConfiguration(int memberCount) {
    var configuration =
        CoordinatorConfigurations.createInitial(
            IntStream.range(0, memberCount)
                .mapToObj(index -> new NodeAddress("host-" + index, 7000))
                .toList())
            .toBuilder();
    IntStream.range(0, memberCount)
        .forEach(index -> configuration.getMembersBuilder(index).setDiskId(index + 1));
    return configuration;
  }

  private static CoordinatorReport.Builder[] createPeers(int peerCount) {
    return IntStream.rangeClosed(1, peerCount)
        .mapToObj(StartupPollTest::createReport)
        .toArray(CoordinatorReport.Builder[]::new);
  }

  private static CoordinatorReport.Builder createReport(int index) {
    return CoordinatorReport.newBuilder()
        .setName(getMemberName(index))
        .setRaftName(getMemberName(index))
        .setAddress("host-" + index + ":7000")
        .setClusterId("cluster-a")
        .setDiskId(index + 1)
        .setProcessId(PROCESS_ID + index)
        .setAppliedIndex(APPLIED_INDEX)
        .putProcesses(
            "coordinator-0", CoordinatorReport.Process.newBuilder().setId(PROCESS_ID).build());
  }
}
