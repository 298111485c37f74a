package io.keyflow.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** C6, while a member is down. */
@Tag("long")
class DegradedStartTest extends MembershipFixture {
  @Test
  void eachOfFourMembersRestartsAndThenAllDoWhileTheFifthIsDown() throws IOException {
    startCluster(5);
    loseMember(awaitLeader());

    for (TestMember member : members) {
      member.stopMember();
      appendValues(3);
      member.startMember();
      awaitAllCommittedValues();
    }

    members.getFirst().stopMember();
    appendValues(3);
    stopMembers();
    for (TestMember member : members) {
      member.startMember();
    }
    awaitAllCommittedValues();
  }

  @Test
  void majorityWithAnOldDiskWaitsForAMemberThatHasTheCommittedEntries() throws IOException {
    startCluster(5);
    TestMember damaged = members.get(2);
    Path oldDisk = copyDisk(damaged);
    members.get(0).stopMember();
    members.get(1).stopMember();
    appendValues(5);
    stopMembers();
    loseMember(members.getLast());
    restoreDisk(damaged, oldDisk);

    for (TestMember member : members.subList(0, 3)) {
      member.startMember();
    }

    assertNoLeaderIsElected();
    members.getLast().startMember();
    awaitAllCommittedValues();
  }

  @Test
  void twoEmptyDisksDoNotVouchForEachOther() throws IOException {
    startCluster(5);
    members.get(0).stopMember();
    members.get(1).stopMember();
    appendValues(5);
    stopMembers();
    FileUtils.deleteFully(members.get(2).getDirectory());
    FileUtils.deleteFully(members.get(3).getDirectory());

    for (TestMember member : members.subList(0, 4)) {
      member.startMember();
    }

    awaitWaitReason(members.getFirst(), "counts only if all reply");
    assertNoLeaderIsElected();
    members.getLast().startMember();
    awaitAllCommittedValues();
  }

  @Test
  void secondOfThreeRejoinsOnlyIfItsDiskIsAccepted() throws IOException {
    startCluster(3);
    loseMember(members.getLast());
    appendValues(5);
    TestMember restarted = members.getLast();
    RaftMemberConfig config = restarted.getConfig();
    restarted.stopMember();
    restarted.startMember();
    for (TestMember member : members) {
      awaitWaitReason(
          member, "coordinator-2", "disk of coordinator-1", "keyflow coordinator --accept-disk");
    }

    restarted.stopMember();
    restarted.startMember(acceptDisk(config));
    awaitAllCommittedValues();

    restarted.stopMember();
    restarted.startMember(config);
    awaitWaitReason(restarted, "keyflow coordinator --accept-disk");
  }

  @Test
  void emptyDiskCannotBeAccepted() throws IOException {
    startCluster(3);
    loseMember(members.getLast());
    TestMember wiped = members.getLast();
    wiped.stopMember();
    FileUtils.deleteFully(wiped.getDirectory());

    wiped.startMember(acceptDisk(wiped.getConfig()));

    awaitWaitReason(wiped, "coordinator-2", "--accept-disk needs");
    await().atMost(TIMEOUT).until(() -> members.getFirst().getLeaderTerm() == 0);
    assertNoLeaderIsElected();
    assertThat(wiped.getValues()).isEmpty();
  }

  private static RaftMemberConfig acceptDisk(RaftMemberConfig config) {
    return new RaftMemberConfig(
        config.seeds(),
        config.address(),
        config.listenHost(),
        config.storageDirectory(),
        config.security(),
        true,
        config.snapshotEntryCount());
  }
}
