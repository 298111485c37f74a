package io.keyflow.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.keyflow.routing.Endpoint;
import io.keyflow.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** C10. No member's {@code cluster.coordinators} is ever updated. */
@Tag("long")
class MemberChangeTest extends MembershipFixture {
  @Test
  void growsFromOneToFiveAndShrinksToOneThatWasNoFounder() throws IOException {
    startCluster(1);
    for (int count = 1; count < 5; count++) {
      addMember();
      appendValues(40);
    }
    awaitAllCommittedValues();
    restartMembers();

    while (members.size() > 1) {
      TestMember removed = members.getFirst();
      removeMember(removed);
      removed.stopMember();
      appendValues(5);
    }

    restartMembers();
    assertThat(members.getFirst().getLog().getGroup().getMemberName()).isEqualTo("coordinator-4");
  }

  @Test
  void replacesADeadMemberAndThenToleratesTheLossOfAnother() throws IOException {
    startCluster(3);
    TestMember dead = awaitLeader();
    loseMember(dead);
    appendValues(100);

    addMember();
    removeMember(dead);

    loseMember(members.getFirst());
    appendValues(5);
    awaitAllCommittedValues();
  }

  @Test
  void newMemberVotesBeforeAnyLeaderHasReachedItsNewProcess() throws IOException {
    startCluster(3);
    TestMember added = startNode();
    startAddition(added);
    awaitLeader().stopMember();
    appendValues(1);
    finishAddition();

    for (TestMember member : members) {
      member.stopMember();
    }
    members.removeFirst();
    restartMembers();
  }

  @Test
  void nodeTakesNoPartUntilItIsAddedAndAnAdditionCanBeCancelled() throws IOException {
    startCluster(3);
    TestMember node = startNode();
    awaitWaitReason(node, "keyflow coordinators add " + node.getConfig().address());
    assertThat(node.getValues()).isEmpty();

    startAddition(node);
    node.stopMember();
    CompletableFuture<?> addition = requestVote();
    var writer = Executors.newSingleThreadScheduledExecutor();
    try (writer) {
      // A leader that keeps writing never times the addition out.
      var _ =
          writer.scheduleWithFixedDelay(() -> tryAppendOnLeader(""), 0, 20, TimeUnit.MILLISECONDS);
      removeMember(node);
    }

    assertThat(addition).isCompletedExceptionally();
    loseMember(awaitLeader());
    appendValues(1);
  }

  @Test
  void nodeWhoseListIsOutdatedJoinsThroughADiscoveredAddress() throws IOException {
    startCluster(3);
    List<Endpoint> gone = findFreeEndpoints(1);
    TestMember node = startNode(gone);
    awaitWaitReason(node, "no reply from " + getNodeAddress(gone.getFirst()));

    startAddition(node);
    node.getLog().setDiscoveredSeeds(List.of(members.getFirst().getConfig().address()));
    finishAddition();

    awaitAllCommittedValues();
  }

  @Test
  void addedMemberFindsItsNameAgainAfterItHasLostItsDisk() throws IOException {
    startCluster(3);
    TestMember added = addMember();
    removeMember(members.getFirst());
    appendValues(100);

    added.stopMember();
    FileUtils.deleteFully(added.getDirectory());
    added.startMember();

    awaitAllCommittedValues();
    assertThat(added.getLog().getGroup().getMemberName()).isEqualTo("coordinator-3");
  }

  @Test
  void addressOfARemovedMemberJoinsUnderANewName() throws IOException {
    startCluster(3);
    TestMember node = members.getLast();
    removeMember(node);
    node.stopMember();
    FileUtils.deleteFully(node.getDirectory());
    node.startMember();

    startAddition(node);
    finishAddition();

    awaitAllCommittedValues();
    assertThat(node.getLog().getGroup().getMemberName()).isEqualTo("coordinator-3");
  }

  @Test
  void memberWithAnOldDiskCatchesUpAlthoughAllPeersThatItKnowsAreGone() throws IOException {
    startCluster(3);
    TestMember survivor = members.getLast();
    Path oldDisk = copyDisk(survivor);
    for (TestMember removed : List.copyOf(members.subList(0, 2))) {
      addMember();
      removeMember(removed);
      removed.stopMember();
    }
    appendValues(100);

    restoreDisk(survivor, oldDisk);
    survivor.startMember();

    awaitAllCommittedValues();
  }

  /** The two are a majority of the configuration on their disks. */
  @Test
  void removedMembersThatReturnWithOldDisksElectNobody() throws IOException {
    startCluster(3);
    List<TestMember> removed = List.copyOf(members.subList(0, 2));
    List<Path> oldDisks = List.of(copyDisk(removed.get(0)), copyDisk(removed.get(1)));
    for (TestMember member : removed) {
      addMember();
      removeMember(member);
    }
    appendValues(1);
    awaitAllCommittedValues();
    for (TestMember member : removed) {
      awaitWaitReason(member, "has been removed");
      assertThat(member.getLog().isCaughtUp()).isFalse();
    }
    stopMembers();

    restoreDisk(removed.get(0), oldDisks.get(0));
    restoreDisk(removed.get(1), oldDisks.get(1));
    for (TestMember member : removed) {
      member.startMember();
    }

    await()
        .during(OBSERVATION_PERIOD)
        .atMost(TIMEOUT)
        .failFast(
            () -> removed.stream().anyMatch(member -> member.getLog().findLeader().isPresent()))
        .until(() -> removed.stream().noneMatch(member -> member.getLog().isCaughtUp()));
    restartMembers();
    for (TestMember member : removed) {
      awaitWaitReason(member, "has been removed");
      assertThat(member.getLog().isCaughtUp()).isFalse();
    }
  }

  /**
   * Such a member needs no peer, so it leads and appends entries that conflict with the others'.
   */
  @Test
  void founderDiscardsALogFromWhenItWasTheOnlyMember() throws IOException {
    TestMember founder = startFounderAloneWithItsFirstDisk();
    await().atMost(TIMEOUT).until(() -> founder.tryAppend("conflicting"));

    members.get(1).startMember();
    members.get(2).startMember();

    await().atMost(TIMEOUT).until(() -> !founder.getFatalErrors().isEmpty());
    assertThat(founder.getFatalErrors().removeFirst()).hasMessageContaining("the only coordinator");
    founder.stopMember();
    founder.startMember();
    awaitAllCommittedValues();
  }

  /** Without the store, nothing shows it that the cluster has grown. */
  @Test
  @ExpectedFailure(bug = "former-sole-coordinator", message = "leads with an old disk")
  void founderWithALogFromWhenItWasTheOnlyMemberWaitsForItsPeers() throws IOException {
    TestMember founder = startFounderAloneWithItsFirstDisk();

    await()
        .during(TIMEOUT.dividedBy(2))
        .atMost(TIMEOUT)
        .failFast("The founder leads with an old disk", () -> founder.getLeaderTerm() > 0)
        .until(() -> founder.getLeaderTerm() == 0);
  }

  @Test
  void founderWithAnEmptyDiskLeadsOnlyIfItsRecordAllowsItAndIsThenNoPeer() throws IOException {
    startCluster(1);
    TestMember founder = members.getFirst();
    addMember();
    addMember();
    appendValues(5);
    stopMembers();
    FileUtils.deleteFully(founder.getDirectory());
    var waitReason = new AtomicReference<>(Optional.of("The recorded cluster runs"));
    founder.setClusterRecord((_, _, _) -> waitReason.get());
    founder.startMember();
    awaitWaitReason(founder, "The recorded cluster runs");
    assertThat(founder.getLeaderTerm()).isZero();

    waitReason.set(Optional.empty());
    await().atMost(TIMEOUT).until(() -> founder.tryAppend("cluster-b"));
    founder
        .getLog()
        .getGroup()
        .setViewSupplier(() -> CompletableFuture.completedFuture(new byte[1]));
    members.get(1).startMember();
    members.get(2).startMember();
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThatThrownBy(
                        members.get(1).getLog().getGroup().fetchView(getName(founder))::join)
                    .hasMessageContaining("belongs to another cluster"));
  }

  @Test
  void founderWhoseListHasOnlyItselfRejoinsAfterItsLogWasCorrupted() throws IOException {
    startCluster(1);
    TestMember founder = members.getFirst();
    addMember();
    addMember();
    appendValues(100);
    awaitAllCommittedValues();
    founder.stopMember();
    corruptFiles(founder, "snapshot\\.[0-9_]+");

    founder.startMember();

    awaitAllCommittedValues();
  }

  @Test
  void memberRefusesAnotherAddressOnceTheMembersHaveChanged() throws IOException {
    startCluster(3);
    removeMember(members.getLast());
    TestMember moved = members.getFirst();
    moved.stopMember();

    var endpoints = findFreeEndpoints(3);
    moved.startMember(createConfig(endpoints, endpoints.getFirst(), moved.getDirectory()));

    awaitWaitReason(moved, "has the data of coordinator-0 at", "but advertises");
  }

  /** Grows a cluster from one to three, stops it, and starts only its first member. */
  private TestMember startFounderAloneWithItsFirstDisk() throws IOException {
    startCluster(1);
    TestMember founder = members.getFirst();
    Path oldDisk = copyDisk(founder);
    addMember();
    addMember();
    appendValues(5);
    stopMembers();
    restoreDisk(founder, oldDisk);
    founder.startMember();
    return founder;
  }

  private void restartMembers() throws IOException {
    stopMembers();
    for (TestMember member : members) {
      member.startMember();
    }
    awaitAllCommittedValues();
  }
}
