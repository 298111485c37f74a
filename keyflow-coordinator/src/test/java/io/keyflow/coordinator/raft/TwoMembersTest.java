package io.keyflow.coordinator.raft;

import static org.awaitility.Awaitility.await;

import io.keyflow.testsupport.ExpectedFailure;
import java.io.IOException;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Every cluster that grows from one member to three has two for a while. */
@Tag("long")
class TwoMembersTest extends MembershipFixture {
  @Test
  @ExpectedFailure(bug = "212", message = "a leader of both members")
  void memberWithAnEmptyDiskCatchesUpFromTheOther() throws IOException {
    startCluster(1);
    TestMember added = addMember();
    added.stopMember();
    await().atMost(TIMEOUT).until(() -> members.getFirst().getLeaderTerm() == 0);
    FileUtils.deleteFully(added.getDirectory());

    added.startMember();

    await("a leader of both members")
        .atMost(TIMEOUT.dividedBy(3))
        .until(() -> tryAppendOnLeader(""));
  }
}
