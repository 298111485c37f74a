package io.keyflow.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.keyflow.coordinator.log.ClusterRecord;
import io.keyflow.coordinator.log.ReplicatedLog;
import io.keyflow.routing.Endpoint;
import io.keyflow.testsupport.runtime.SilentConnections;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyServerBuilder;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("long")
class RatisLogTest extends RaftGroupFixture {
  enum DiskFault {
    OLD,
    EMPTY,
    CORRUPT_LOG,
    CORRUPT_SNAPSHOT
  }

  @Test
  void singleMemberRecoversItsSnapshotAndLog() throws IOException {
    startGroup(1);
    appendValues(100);

    stopMembers();
    members.getFirst().startMember();

    awaitAllCommittedValues();
  }

  /** A sole member has no timeout after which it steps down. */
  @Test
  void recoversACommandOfTheMaximumSize() throws IOException {
    startGroup(1);
    String value = "x".repeat(ReplicatedLog.MAX_COMMAND_BYTES);
    TestMember member = awaitLeader();
    member.tryAppend(value);
    await().atMost(TIMEOUT).until(() -> member.getValues().contains(value));

    stopMembers();
    member.startMember();
    await().atMost(TIMEOUT).until(() -> member.getValues().contains(value));
  }

  /** A backup of files, as in object storage, omits the empty directory of snapshots. */
  @Test
  void takesSnapshotsAfterARestoreWithoutEmptyDirectories() throws IOException {
    startGroup(1);
    appendValues(1);
    stopMembers();
    Path snapshots =
        members.getFirst().getDirectory().resolve(RaftMemberConfig.GROUP_ID.getUuid() + "/sm");
    Files.delete(snapshots);

    members.getFirst().startMember();
    appendValues(2 * SNAPSHOT_ENTRY_COUNT);

    await().atMost(TIMEOUT).untilAsserted(() -> assertThat(snapshots).isNotEmptyDirectory());
  }

  /** C6. */
  @Test
  void singleMemberHasNotCaughtUpBeforeItHasAppliedItsLog() throws IOException {
    startNamedCluster("cluster-a", findFreeEndpoints(1));
    appendValues(5);
    stopMembers();
    TestMember member = members.getFirst();
    CompletableFuture<Boolean> applyPermit = member.stallCommands();

    member.startMember();
    await().atMost(TIMEOUT).until(() -> member.getLog().findLeader().isPresent());
    await()
        .during(Duration.ofMillis(500))
        .atMost(TIMEOUT)
        .until(() -> !member.getLog().isCaughtUp());

    applyPermit.complete(true);
    await().atMost(TIMEOUT).until(member.getLog()::isCaughtUp);
    assertThat(member.getValues()).containsAll(committedValues);
  }

  /** C6. */
  @Test
  void membersVoteButDoNotAnswerWhileTheyReplayTheirLogs() throws IOException {
    startNamedCluster("cluster-a", findFreeEndpoints(3));
    appendValues(3);
    stopMembers();
    var applyPermits = members.stream().map(TestMember::stallCommands).toList();

    for (TestMember member : members) {
      member.startMember();
    }

    for (TestMember member : members) {
      await().atMost(TIMEOUT).until(() -> member.getLog().findLeader().isPresent());
      // A snapshot can include every value.
      if (!member.getValues().equals(committedValues)) {
        assertThat(member.getLog().isCaughtUp()).isFalse();
        assertThat(member.getLeaderTerm()).isZero();
      }
    }
    applyPermits.forEach(permit -> permit.complete(true));
    awaitAllCommittedValues();
  }

  @Test
  void singleMemberRefusesToStartWithACorruptLog() throws IOException {
    startGroup(1);
    appendValues(5);
    stopMembers();
    corruptFiles(members.getFirst(), "log_.*");

    assertThatThrownBy(members.getFirst()::startMember).hasMessageContaining("keyflow restore");
  }

  @Test
  void leaderFetchesAFollowersViewAndTransfersItsLeadership() throws IOException {
    startGroup(3);
    appendValues(5);
    awaitAllCommittedValues();
    TestMember leader = awaitLeader();
    int successorIndex = (members.indexOf(leader) + 1) % members.size();
    TestMember successor = members.get(successorIndex);
    String successorName = getPeerId(successorIndex).toString();
    successor
        .getLog()
        .getGroup()
        .setViewSupplier(() -> CompletableFuture.completedFuture(new byte[] {7}));

    assertThat(leader.getLog().getGroup().getPeerNames()).hasSize(2).contains(successorName);
    assertThat(leader.getLog().getGroup().fetchView(successorName).join()).containsExactly(7);
    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofSeconds(1))
        .until(
            () -> {
              members.forEach(
                  member -> member.getLog().getGroup().transferLeadership(successorName));
              return successor.getLeaderTerm() != 0;
            });

    appendValues(5);
    awaitAllCommittedValues();
  }

  @Test
  void writesContinueAfterATransferThatStaysPending() throws IOException {
    startGroup(3);
    awaitAllCommittedValues();
    TestMember leader = awaitLeader();
    TestMember successor = awaitFollower();
    successor.stopMember();
    appendValues(1);

    leader
        .getLog()
        .requestTransfer(
            getPeerId(members.indexOf(successor)), TIMEOUT.multipliedBy(10).toMillis());

    assertThat(leader.tryAppend("")).as("a write during the transfer commits").isFalse();
    appendValues(5);
  }

  @Test
  void formerLeaderCatchesUpAfterTheLogWasPurged() throws IOException {
    startGroup(3);
    appendValues(5);
    awaitAllCommittedValues();
    TestMember formerLeader = awaitLeader();

    formerLeader.stopMember();
    appendValues(150);
    formerLeader.startMember();

    awaitAllCommittedValues();
  }

  @ParameterizedTest
  @EnumSource
  void keepsCommittedEntriesWhenOneOfTheirTwoCopiesIsLost(DiskFault fault) throws IOException {
    startGroup(3);
    TestMember intact = members.get(0);
    TestMember damaged = members.get(1);
    TestMember lagging = members.get(2);
    appendValues(5);
    awaitAllCommittedValues();
    damaged.stopMember();
    copyDirectory(damaged.getDirectory(), directory.resolve("backup"));
    damaged.startMember();
    awaitAllCommittedValues();
    lagging.stopMember();
    appendValues(100);
    stopMembers();

    switch (fault) {
      case OLD -> {
        FileUtils.deleteFully(damaged.getDirectory());
        Files.move(directory.resolve("backup"), damaged.getDirectory());
      }
      case EMPTY -> FileUtils.deleteFully(damaged.getDirectory());
      case CORRUPT_LOG -> corruptFiles(damaged, "log_.*");
      case CORRUPT_SNAPSHOT -> corruptFiles(damaged, "snapshot\\.[0-9_]+");
    }
    damaged.startMember();
    lagging.startMember();

    assertNoLeaderIsElected();
    assertThat(damaged.getLog().isCaughtUp()).isFalse();
    assertThat(damaged.getLog().describeMissingLeader()).contains("coordinator-0");
    intact.startMember();
    awaitAllCommittedValues();
  }

  @Test
  void electsNoLeaderWhenBothCopiesOfCommittedEntriesAreLost() throws IOException {
    startGroup(3);
    appendValues(5);
    awaitAllCommittedValues();
    members.getLast().stopMember();
    appendValues(5);
    stopMembers();

    FileUtils.deleteFully(members.get(0).getDirectory());
    FileUtils.deleteFully(members.get(1).getDirectory());
    for (TestMember member : members) {
      member.startMember();
    }

    assertNoLeaderIsElected();
  }

  @Test
  void runningLeaderRepairsAFollowerThatLostItsDisk() throws IOException {
    startGroup(3);
    appendValues(150);
    awaitAllCommittedValues();
    TestMember follower = members.get((members.indexOf(awaitLeader()) + 1) % 3);

    follower.stopMember();
    FileUtils.deleteFully(follower.getDirectory());
    follower.startMember();

    awaitAllCommittedValues();
  }

  @Test
  void keepsCommittedEntriesWhenEveryLogEndsInATornWrite() throws IOException {
    startGroup(3);
    appendValues(5);
    awaitAllCommittedValues();
    stopMembers();

    for (TestMember member : members) {
      for (Path segment : findFiles(member, "log_inprogress.*")) {
        Files.write(segment, new byte[] {2, 8, 1, 9, 9, 9, 9, 0, 0}, StandardOpenOption.APPEND);
      }
      member.startMember();
    }

    awaitAllCommittedValues();
  }

  @Test
  void leaderStepsDownWhenAWriteDoesNotComplete() throws IOException {
    startGroup(3);
    awaitAllCommittedValues();
    TestMember leader = awaitLeader();
    CompletableFuture<Boolean> applyPermit = leader.stallCommands();

    assertThat(leader.tryAppend("")).isFalse();

    await().atMost(TIMEOUT).until(() -> leader.getLeaderTerm() == 0);
    applyPermit.complete(true);
    awaitAllCommittedValues();
  }

  @Test
  void membersCanRestartAtOtherAddresses() throws IOException {
    startGroup(3);
    appendValues(5);
    awaitAllCommittedValues();
    stopMembers();

    List<Endpoint> endpoints = findFreeEndpoints(3);
    for (int index = 0; index < 3; index++) {
      members.get(index).startMember(createConfig(endpoints, index));
    }

    awaitAllCommittedValues();
  }

  @Test
  void memberOfAnotherClusterNamesTheMismatchAndDoesNotStart() throws IOException {
    List<Endpoint> endpoints = findFreeEndpoints(6);
    List<TestMember> staging = startNamedCluster("cluster-staging", endpoints.subList(3, 6));
    stopMembers();
    startNamedCluster("cluster-production", endpoints.subList(0, 3));
    List<Endpoint> mixed = List.of(endpoints.get(3), endpoints.get(4), endpoints.get(2));
    try {
      staging.get(0).startMember(createConfig(mixed, 0, "cluster-staging"));
      staging.get(1).startMember(createConfig(mixed, 1, "cluster-staging"));

      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(staging.getFirst().getLog().describeMissingLeader())
                      .contains("belongs to cluster cluster-production, expected cluster-staging"));
      awaitAllCommittedValues();
    } finally {
      members.addAll(staging);
    }
  }

  @Test
  void forcesTheLogDirectoryAfterAVoteAndAfterANewSegment() throws IOException {
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold().withStackTrace();
      recording.start();
      startGroup(3);
      appendValues(40);
      recording.dump(directory.resolve("forces.jfr"));
    }

    assertThat(RecordingFile.readAllEvents(directory.resolve("forces.jfr")))
        .filteredOn(event -> String.valueOf(event.getString("path")).endsWith("/current"))
        .flatMap(event -> event.getStackTrace().getFrames())
        .map(frame -> frame.getMethod().getName())
        .contains("requestVote", "flush");
  }

  @Test
  void electionTimeoutsOfRatisFollowTheDiskLatency() throws IOException {
    RaftMemberConfig config = createConfig(findFreeEndpoints(1), 0);
    try (var member =
        new RaftMember(
            config,
            new TestMember(config),
            ClusterRecord.NONE,
            logDirectory ->
                new RatisStateMachine(
                    new TestMember(config), new byte[0], logDirectory, () -> {}, _ -> {}),
            _ -> {})) {
      assertThat(member.getDivision().properties().maxRpcTimeoutMs()).isEqualTo(300);

      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () -> {
                member.getDisks().recordLatency("coordinator-0", 300);
                assertThat(member.getDivision().properties().minRpcTimeoutMs()).isEqualTo(1200);
              });
    }
  }

  @Test
  void raftPortClosesTheOldestSilentConnectionAtItsLimit() throws IOException {
    List<Endpoint> endpoints = findFreeEndpoints(3);
    startNamedCluster("cluster-production", endpoints);

    SilentConnections.assertBounded(endpoints.getFirst().port(), this::awaitAllCommittedValues);
  }

  @Test
  void shadedNettyIsNewerThanTheVulnerableVersion() throws IOException {
    Path jar =
        Path.of(
            NettyServerBuilder.class.getProtectionDomain().getCodeSource().getLocation().getPath());
    try (var archive = FileSystems.newFileSystem(jar);
        var input =
            Files.newInputStream(
                archive.getPath("META-INF/maven/io.netty/netty-handler/pom.properties"))) {
      var properties = new Properties();
      properties.load(input);

      assertThat(Runtime.Version.parse(properties.getProperty("version").replace(".Final", "")))
          .isGreaterThan(Runtime.Version.parse("4.1.136"));
    }
  }

  @Test
  void rejectsAChangedMemberCount() throws IOException {
    startGroup(1);
    appendValues(1);
    stopMembers();

    assertThatThrownBy(() -> members.getFirst().startMember(createConfig(findFreeEndpoints(3), 0)))
        .hasMessageContaining("cluster.coordinators has 3 addresses");
  }

  @Test
  void namesAPortThatIsInUse() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var endpoint = new Endpoint("127.0.0.1", socket.getLocalPort());

      assertThatThrownBy(new TestMember(createConfig(List.of(endpoint), 0))::startMember)
          .hasMessageContaining("Cannot listen for Raft on " + endpoint);
    }
  }
}
