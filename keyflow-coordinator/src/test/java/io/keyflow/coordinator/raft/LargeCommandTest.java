package io.keyflow.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.keyflow.routing.Endpoint;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The positions of tens of thousands of files make commands of several MiB. */
class LargeCommandTest extends RaftGroupFixture {
  private static final String LARGE_VALUE = "x".repeat(8 << 20);

  @Override
  RaftMemberConfig createConfig(List<Endpoint> endpoints, int index) {
    RaftMemberConfig config = super.createConfig(endpoints, index);
    return new RaftMemberConfig(
        config.seeds(),
        config.address(),
        config.listenHost(),
        config.storageDirectory(),
        config.security(),
        false,
        RaftMemberConfig.DEFAULT_SNAPSHOT_ENTRY_COUNT);
  }

  @Test
  void purgesALogOfFewLargeCommandsAndRepairsAFollower() throws IOException {
    startGroup(3);
    awaitAllCommittedValues();
    TestMember follower = awaitFollower();
    follower.stopMember();

    for (int index = 0; index < RatisLog.SNAPSHOT_INTERVAL_BYTES / LARGE_VALUE.length(); index++) {
      appendLargeValue();
    }

    for (TestMember member : members) {
      await()
          .atMost(TIMEOUT)
          .ignoreExceptions()
          .untilAsserted(
              () ->
                  assertThat(
                          findFiles(member, "log_.*").stream()
                              .mapToLong(file -> file.toFile().length())
                              .sum())
                      .as("log bytes")
                      .isLessThan(RatisLog.SNAPSHOT_INTERVAL_BYTES));
    }
    follower.startMember();
    awaitAllCommittedValues();
    stopMembers();
    for (TestMember member : members) {
      member.startMember();
    }
    awaitAllCommittedValues();
  }

  @Test
  void restartsWithALargeCommandRightAfterItsSnapshot() throws IOException {
    startGroup(1);
    TestMember member = members.getFirst();
    for (int index = 0; index < RatisLog.SNAPSHOT_INTERVAL_BYTES / LARGE_VALUE.length(); index++) {
      appendLargeValue();
    }
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(() -> !findFiles(member, "snapshot.*md5").isEmpty());
    appendLargeValue();
    appendValues(3);

    member.stopMember();
    member.startMember();

    awaitAllCommittedValues();
  }

  @Test
  void leaderToleratesASlowWriteAfterALargeCommand() throws IOException {
    startGroup(3);
    appendLargeValue();

    // A busy machine can cause an unrelated election.
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> {
              TestMember leader = awaitLeader();
              long term = leader.getLeaderTerm();
              var _ = leader.stallCommands().completeOnTimeout(true, 1_500, TimeUnit.MILLISECONDS);

              assertThat(leader.tryAppend("")).as("the slow write commits").isTrue();
              assertThat(leader.getLeaderTerm()).isEqualTo(term);
            });
  }

  private void appendLargeValue() {
    await().atMost(TIMEOUT).until(() -> tryAppendOnLeader(LARGE_VALUE));
    committedValues.add(LARGE_VALUE);
  }
}
