package io.keyflow.coordinator.raft;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** One member's state must neither stop the group nor keep that member out of it. */
@Tag("long")
class RaftProgressTest extends RaftGroupFixture {
  @BeforeEach
  void startMembers() throws IOException {
    startNamedCluster("cluster-a", findFreeEndpoints(3));
  }

  @Test
  void replacesALeaderThatNeverBecomesReady() {
    TestMember stalled = awaitFollower();
    int stalledIndex = members.indexOf(stalled);
    String stalledName = getPeerId(stalledIndex).toString();
    var _ = stalled.stallCommands();
    appendValues(1);

    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              members.forEach(member -> member.getLog().getGroup().transferLeadership(stalledName));
              return stalled
                  .getLog()
                  .findLeader()
                  .filter(leader -> leader.getName().equals(stalledName))
                  .isPresent();
            });

    await().atMost(TIMEOUT).until(() -> tryAppendOnLeader(""));
  }

  @Test
  void followerIsNotReadyWhileItAppliesNothing() {
    TestMember follower = awaitFollower();
    var applyPermit = follower.stallCommands();

    appendValues(1);

    await()
        .during(Duration.ofSeconds(1))
        .atMost(TIMEOUT)
        .until(() -> !follower.getLog().isCaughtUp());
    applyPermit.complete(true);
    awaitAllCommittedValues();
  }

  @Test
  void rejoinsWithAHigherTermThanItsPeers() throws IOException {
    TestMember follower = awaitFollower();
    follower.stopMember();
    Files.writeString(resolveFile(follower, "current/raft-meta"), "term=1000\nvotedFor=\n");

    follower.startMember();

    awaitAllCommittedValues();
  }
}
