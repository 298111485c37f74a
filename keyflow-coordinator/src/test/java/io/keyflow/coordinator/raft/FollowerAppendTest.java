package io.keyflow.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.keyflow.coordinator.log.ClusterRecord;
import io.keyflow.protocol.coordinators.CoordinatorConfiguration;
import io.keyflow.protocol.coordinators.CoordinatorReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Sends a leader's and a candidate's requests to a real follower, whose flushes can stall. */
class FollowerAppendTest extends RaftGroupFixture {
  private static final int LEADER_INDEX = 1;
  private static final int CANDIDATE_INDEX = 2;

  /** A member that the follower knows from its peers' reports, but not from its Raft log. */
  private static final int ADDED_INDEX = 3;

  private static final MemberPosition EMPTY_LOG = new MemberPosition(0, TermIndex.INITIAL_VALUE);

  private volatile CompletableFuture<Boolean> flushPermit = new CompletableFuture<>();
  private final ClusterIdentity identity = new ClusterIdentity(() -> "cluster-a");
  private Path storageDirectory;
  private RaftMember member;
  private RaftServer follower;

  @BeforeEach
  void startFollower() throws IOException {
    RaftMemberConfig config = createConfig(findFreeEndpoints(3), 0);
    storageDirectory = config.storageDirectory();
    var logDirectory = new LogDirectory(storageDirectory);
    var stateMachine =
        new RatisStateMachine(new TestMember(config), new byte[0], logDirectory, () -> {}, _ -> {});
    var stallingStateMachine =
        new BaseStateMachine() {
          @Override
          public CompletableFuture<Void> flush(long logIndex) {
            flushPermit.join();
            return stateMachine.flush(logIndex);
          }
        };
    member =
        new RaftMember(
            config, new TestMember(config), ClusterRecord.NONE, _ -> stallingStateMachine, _ -> {});
    var report = CoordinatorReport.newBuilder().setProcessId(identity.getProcessId()).build();
    List<String> names =
        IntStream.rangeClosed(0, ADDED_INDEX)
            .mapToObj(index -> getPeerId(index).toString())
            .toList();
    identity.setPeerNames(names);
    for (int round = 0; round < 2; round++) {
      names.forEach(name -> identity.recordPeer(identity.startPoll(name), report));
    }
    var gate = new StartupGate();
    gate.applyPoll(EMPTY_LOG, List.of());
    follower =
        new RequestFilter(
                gate,
                identity,
                new ElectionGuard(gate, () -> true, CoordinatorConfiguration::getDefaultInstance),
                logDirectory)
            .filterInbound(member.getDivision().getRaftServer());
  }

  @AfterEach
  void stopFollower() throws IOException {
    flushPermit.complete(true);
    member.close();
  }

  @Test
  void voteCountsEntriesThatWaitForAStalledFlush() throws IOException {
    var _ = appendEntries(0, 0);
    var lastReply = appendEntries(1, 1);
    await().atMost(TIMEOUT).until(() -> member.getDivision().getRaftLog().getNextIndex() > 0);

    boolean isGranted = follower.requestVote(createVoteRequest()).getServerReply().getSuccess();

    flushPermit.complete(true);
    assertThat(isGranted).as("a vote for a candidate that lacks an accepted entry").isFalse();
    assertThat(lastReply.join().getResult()).isEqualTo(AppendResult.NOT_LEADER);
    assertThat(lastReply.join().getTerm()).isEqualTo(2);
  }

  @Test
  void acknowledgesEntriesAfterATruncationOnlyAfterTheirFlush() throws IOException {
    flushPermit.complete(true);
    appendEntries(0, 5).join();
    // Ratis defers a flush only if another write is queued, so a stalled flush must precede both.
    var earlierPermit = new CompletableFuture<Boolean>();
    flushPermit = earlierPermit;
    var _ = appendEntries(6, 6);
    await().atMost(TIMEOUT).until(() -> earlierPermit.getNumberOfDependents() > 0);
    flushPermit = new CompletableFuture<>();

    var reply = appendEntries(2, 1, 2);
    var _ = appendEntries(2, 1, 3);
    earlierPermit.complete(true);

    assertThat(reply).failsWithin(Duration.ofMillis(500));
    flushPermit.complete(true);
    assertThat(reply.join().getMatchIndex()).isEqualTo(2);
  }

  @Test
  void installsNoSnapshotWhileEntriesAreQueued() throws IOException {
    var reply = appendEntries(0, 0);
    var request =
        InstallSnapshotRequestProto.newBuilder()
            .setServerRequest(createHeader(LEADER_INDEX))
            .setLeaderTerm(1)
            .build();

    assertThatThrownBy(() -> follower.installSnapshot(request))
        .hasMessageContaining("is writing entries");

    flushPermit.complete(true);
    assertThat(reply.join().getMatchIndex()).isZero();
  }

  @Test
  void stopsInsteadOfAcknowledgingInATermThatItCouldNotStore() throws IOException {
    flushPermit.complete(true);
    Path temporaryFile =
        storageDirectory.resolve(RaftMemberConfig.GROUP_ID.getUuid() + "/current/raft-meta.tmp");
    Files.createDirectories(temporaryFile.resolve("obstacle"));
    assertThat(appendEntries(0, 0)).failsWithin(TIMEOUT);

    var repeatedReply = appendEntries(0, 0);

    assertThat(repeatedReply)
        .failsWithin(TIMEOUT)
        .withThrowableThat()
        .withMessageContaining("raft-meta has term 0, expected 1");
    await().atMost(TIMEOUT).until(() -> !member.getDivision().getInfo().isAlive());
  }

  @Test
  void acknowledgesARepeatedEntryOnlyAfterItsFlush() throws IOException {
    var _ = appendEntries(0, 0);

    var repeatedReply = appendEntries(0, 0);

    assertThat(repeatedReply).failsWithin(Duration.ofMillis(500));
    flushPermit.complete(true);
    assertThat(repeatedReply.join().getMatchIndex()).isZero();
  }

  @Test
  void voteWaitsUntilRatisHasAddedAnAcceptedAppendToItsLog() throws Exception {
    var sequencer = new RequestSequencer(follower);
    var vote = new FutureTask<>(() -> sequencer.deliverRequest(createVoteRequest(), () -> "reply"));

    Object hasVotedDuringAppend =
        sequencer.deliverRequest(
            AppendEntriesRequestProto.getDefaultInstance(),
            () -> {
              Thread voter = Thread.ofPlatform().start(vote);
              return voter.join(Duration.ofMillis(500));
            });

    assertThat(hasVotedDuringAppend).isEqualTo(false);
    assertThat(vote.get()).isEqualTo("reply");
  }

  @Test
  void forcesTheDirectoryForEachSegmentThatOneAppendFills() throws IOException {
    flushPermit.complete(true);
    Path recordingFile = directory.resolve("forces.jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      appendEntries(0, 49).join();
      recording.dump(recordingFile);
    }

    List<String> forcedPaths =
        RecordingFile.readAllEvents(recordingFile).stream()
            .map(event -> String.valueOf(event.getString("path")))
            .filter(path -> path.startsWith(directory.toString()))
            .toList();
    long segmentCount =
        forcedPaths.stream().filter(path -> path.contains("log_inprogress")).distinct().count();
    assertThat(segmentCount).isGreaterThan(5);
    assertThat(forcedPaths.stream().filter(path -> path.endsWith("/current")).count())
        .isEqualTo(segmentCount);
  }

  /** A refused append pauses the elections too, and must not start a second one afterwards. */
  @Test
  void resumesElectionsWhileOneIsRunning() throws Exception {
    var gate = new StartupGate();
    gate.applyPoll(EMPTY_LOG, List.of());
    var guard = new ElectionGuard(gate, () -> true, CoordinatorConfiguration::getDefaultInstance);
    RaftServer.Division division = member.getDivision();
    guard.attachDivision(division);
    await().atMost(TIMEOUT).until(division.getInfo()::isCandidate);

    // The lock keeps the election from ending.
    synchronized (division) {
      guard.updateElections();
      assertThat(guard.deliverWrite(() -> "reply")).isEqualTo("reply");
    }
  }

  @Test
  void keepsItsLatestConfigurationWhenEarlierEntriesAreRepeated() throws IOException {
    flushPermit.complete(true);
    appendEntries(0, 1).join();
    var request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(createHeader(LEADER_INDEX))
            .setLeaderTerm(1)
            .setLeaderCommit(-1)
            .setPreviousLog(TermIndex.valueOf(1, 1).toProto());
    var voters = request.addEntriesBuilder().setTerm(1).setIndex(2).getConfigurationEntryBuilder();
    IntStream.range(0, 2)
        .forEach(
            index ->
                voters
                    .addPeersBuilder()
                    .setId(getPeerId(index).toByteString())
                    .setStartupRole(RaftPeerRole.FOLLOWER));
    follower.appendEntriesAsync(request.build()).join();

    AppendEntriesReplyProto reply = appendEntries(1, 1).join();

    assertThat(member.getDivision().getRaftConf().getAllPeers()).hasSize(2);
    assertThat(reply.getResult()).isEqualTo(AppendEntriesReplyProto.AppendResult.SUCCESS);
    assertThat(reply.getMatchIndex()).isEqualTo(1);
    assertThat(reply.getIsHearbeat()).isFalse();
  }

  @Test
  void votesForAMemberWhoseAdditionItHasMissed() throws IOException {
    flushPermit.complete(true);
    appendEntries(0, 1).join();

    await().atMost(TIMEOUT).until(() -> requestVote(ADDED_INDEX, 1, 5, /* isPreVote= */ true));
    assertThat(member.getDivision().getInfo().getCurrentTerm()).isEqualTo(1);
    assertThat(requestVote(ADDED_INDEX, 2, 5, /* isPreVote= */ false)).isTrue();

    assertThat(member.getDivision().getRaftLog().loadMetadata())
        .isEqualTo(RaftStorageMetadata.valueOf(2, getPeerId(ADDED_INDEX)));
    assertThat(requestVote(CANDIDATE_INDEX, 2, 5, /* isPreVote= */ false))
        .as("a second vote in term 2")
        .isFalse();
  }

  @Test
  void refusesAnAddedMemberThatHasAShorterLogOrAUsedTerm() throws IOException {
    flushPermit.complete(true);
    appendEntries(0, 3).join();

    assertThat(requestVote(ADDED_INDEX, 2, 2, /* isPreVote= */ false)).isFalse();
    assertThat(requestVote(CANDIDATE_INDEX, 3, 5, /* isPreVote= */ false)).isTrue();
    assertThat(requestVote(ADDED_INDEX, 3, 5, /* isPreVote= */ false)).isFalse();
    assertThat(requestVote(ADDED_INDEX, 2, 5, /* isPreVote= */ false)).isFalse();
  }

  /** Returns whether a candidate whose last entry has term 1 gets the vote. */
  private boolean requestVote(int candidateIndex, long term, long lastIndex, boolean isPreVote)
      throws IOException {
    return follower
        .requestVote(
            RequestVoteRequestProto.newBuilder()
                .setServerRequest(createHeader(candidateIndex))
                .setCandidateTerm(term)
                .setCandidateLastEntry(TermIndex.valueOf(1, lastIndex).toProto())
                .setPreVote(isPreVote)
                .build())
        .getServerReply()
        .getSuccess();
  }

  private CompletableFuture<AppendEntriesReplyProto> appendEntries(long firstIndex, long lastIndex)
      throws IOException {
    return appendEntries(1, firstIndex, lastIndex);
  }

  /** The entry before {@code firstIndex} has term 1. */
  private CompletableFuture<AppendEntriesReplyProto> appendEntries(
      long term, long firstIndex, long lastIndex) throws IOException {
    var request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(createHeader(LEADER_INDEX))
            .setLeaderTerm(term)
            .setLeaderCommit(-1);
    if (firstIndex > 0) {
      request.setPreviousLog(TermIndex.valueOf(1, firstIndex - 1).toProto());
    }
    for (long index = firstIndex; index <= lastIndex; index++) {
      request.addEntries(
          LogEntryProto.newBuilder()
              .setTerm(term)
              .setIndex(index)
              .setStateMachineLogEntry(
                  StateMachineLogEntryProto.newBuilder()
                      .setClientId(ClientId.randomId().toByteString())
                      .setLogData(ByteString.copyFrom(new byte[1000]))));
    }
    return follower.appendEntriesAsync(request.build());
  }

  /** The candidate has only the first entry. */
  private RequestVoteRequestProto createVoteRequest() {
    return RequestVoteRequestProto.newBuilder()
        .setServerRequest(createHeader(CANDIDATE_INDEX))
        .setCandidateTerm(2)
        .setCandidateLastEntry(TermIndex.valueOf(1, 0).toProto())
        .build();
  }

  private RaftRpcRequestProto createHeader(int senderIndex) {
    return identity.addSender(
        RaftRpcRequestProto.newBuilder()
            .setRequestorId(getPeerId(senderIndex).toByteString())
            .setReplyId(getPeerId(0).toByteString())
            .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RaftMemberConfig.GROUP_ID))
            .build());
  }
}
