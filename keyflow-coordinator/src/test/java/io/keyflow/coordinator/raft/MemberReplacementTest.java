package io.keyflow.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.keyflow.routing.Endpoint;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Two processes claim the third index, and the other members' lists of addresses differ. */
@Tag("long")
class MemberReplacementTest extends RaftGroupFixture {
  private static final String CLUSTER_ID = "cluster-a";

  private final List<Endpoint> endpoints = findFreeEndpoints(5);
  private final List<Endpoint> oldList = endpoints.subList(0, 3);
  private final List<Endpoint> newList =
      List.of(endpoints.get(0), endpoints.get(1), endpoints.get(3));

  @Test
  void replacementJoinsOnlyWhenBothPeersHaveItsAddress() throws IOException {
    startNamedCluster(CLUSTER_ID, oldList);
    members.removeLast().stopMember();
    TestMember replacement = startMember(createConfig(newList, 2, "replacement-"));

    restartWithNewList(0);

    await().atMost(TIMEOUT).until(members.getFirst().getLog()::isCaughtUp);
    appendValues(1);
    awaitMismatch(replacement, 1);
    assertThat(replacement.getValues()).isEmpty();
    restartWithNewList(1);
    awaitAllCommittedValues();
  }

  /** With TLS, the peer that has the old list refuses the replacement's certificate. */
  @Test
  void peerRejoinsWhileTheReplacementCannotReachTheOther() throws IOException {
    startNamedCluster(CLUSTER_ID, oldList);
    members.removeLast().stopMember();
    startMember(
        createConfig(
            List.of(endpoints.get(0), endpoints.get(4), endpoints.get(3)), 2, "replacement-"));

    restartWithNewList(0);

    await().atMost(TIMEOUT).until(members.getFirst().getLog()::isCaughtUp);
  }

  @Test
  void replacedProcessStops() throws IOException {
    TestMember replaced = startNamedCluster(CLUSTER_ID, oldList).getLast();
    startMember(createConfig(newList, 2, "replacement-"));

    restartWithNewList(0);

    await().atMost(TIMEOUT).until(() -> !replaced.getFatalErrors().isEmpty());
    assertThat(replaced.getFatalErrors().removeFirst())
        .hasMessageContaining("Another process has replaced this coordinator");
  }

  @Test
  void newClustersWithOverlappingListsElectNoLeader() throws IOException {
    startMember(createConfig(oldList, 0));
    startMember(createConfig(newList, 1));
    startMember(createConfig(oldList, 2));
    startMember(createConfig(newList, 2, "other-"));

    assertNoLeaderIsElected();
    awaitMismatch(members.getFirst(), 1);
  }

  private TestMember startMember(RaftMemberConfig config) throws IOException {
    members.add(new TestMember(config));
    members.getLast().startMember();
    return members.getLast();
  }

  private void restartWithNewList(int index) throws IOException {
    members.get(index).stopMember();
    members.get(index).startMember(createConfig(newList, index, CLUSTER_ID));
  }

  private void awaitMismatch(TestMember member, int peerIndex) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(member.getLog().describeMissingLeader())
                    .contains(
                        getNodeAddress(endpoints.get(peerIndex)) + " does not take",
                        "for coordinator-2"));
  }
}
