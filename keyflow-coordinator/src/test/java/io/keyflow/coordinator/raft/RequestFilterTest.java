package io.keyflow.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.protocol.coordinators.CoordinatorConfiguration;
import io.keyflow.protocol.coordinators.CoordinatorReport;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** N1, for requests that pass the start-up gate. */
class RequestFilterTest {
  private static final MemberPosition EMPTY_LOG = new MemberPosition(0, TermIndex.INITIAL_VALUE);
  private static final String SENDER = "coordinator-1";
  private static final String THIRD = "coordinator-2";
  private static final String RECEIVER = "coordinator-0";
  private static final RaftRpcRequestProto HEADER =
      RaftRpcRequestProto.newBuilder()
          .setRequestorId(ByteString.copyFromUtf8(SENDER))
          .setReplyId(ByteString.copyFromUtf8(RECEIVER))
          .build();

  private final ClusterIdentity production = new ClusterIdentity(() -> "production");
  private final ClusterIdentity staging = new ClusterIdentity(() -> "staging");
  private final ClusterIdentity emptyMember = new ClusterIdentity(() -> "");
  private final List<String> deliveredCalls = new ArrayList<>();

  @Test
  void deliversOnlyTheRequestsOfItsOwnCluster() throws IOException {
    exchangeReports(staging, production);
    assertRefused(staging, production);
    assertRefused(emptyMember, production);
    var peer = new ClusterIdentity(() -> "production");
    exchangeReports(peer, production);
    assertDelivered(peer, production);
  }

  @Test
  void refusesAReplacedProcessEvenIfItsAddressLeadsToItAgain() throws IOException {
    var replaced = new ClusterIdentity(() -> "production");
    var replacement = new ClusterIdentity(() -> "production");
    exchangeReports(replaced, production);
    exchangeReports(replacement, production);

    exchangeReports(replaced, production);

    assertRefused(replaced, production);
    assertDelivered(replacement, production);
  }

  @Test
  void replacedProcessRefusesRequestsThatReachItOverAnOldConnection() {
    var replaced = new ClusterIdentity(() -> "production");
    exchangeReports(production, replaced);

    exchangeReports(production, new ClusterIdentity(() -> "production"));

    assertRefused(production, replaced);
  }

  @Test
  void emptyMemberAdoptsTheClusterOfItsPeers() throws IOException {
    assertThatThrownBy(
            () -> emptyMember.joinCluster(List.of(createReport(production), createReport(staging))))
        .hasMessageContaining("cluster staging, expected production");

    emptyMember.joinCluster(List.of(createReport(production)));

    exchangeReports(staging, emptyMember);
    assertRefused(staging, emptyMember);
    exchangeReports(production, emptyMember);
    assertDelivered(production, emptyMember);
  }

  @Test
  void memberOfANewClusterAcceptsOnlyProcessesThatItHasPolled() throws IOException {
    var peer = new ClusterIdentity(() -> "");
    assertRefused(peer, emptyMember);

    exchangeReports(peer, emptyMember);

    assertRefused(staging, emptyMember);
    assertDelivered(peer, emptyMember);
  }

  @Test
  void refusesARemovedMember() {
    var removed = new ClusterIdentity(() -> "production");
    exchangeReports(removed, production);

    production.setPeerNames(List.of(THIRD));

    assertRefused(removed, production);
  }

  /**
   * C6: the candidate can hold a vote of the previous process, which the new one may cast again.
   */
  @Test
  void votesOnlyInElectionsThatBeganAfterTheLatestRestartOfAnyPeer() {
    var candidate = new ClusterIdentity(() -> "production");
    var inTerm7 = createReport(candidate).toBuilder().setTerm(7);
    CoordinatorReport previous = createReport(new ClusterIdentity(() -> "production"));
    production.recordPeer(production.startPoll(THIRD), previous);
    exchangeReports(candidate, production);
    exchangeReports(candidate, production);
    assertThat(production.allowsCandidate(SENDER, 7)).isTrue();
    ClusterIdentity.Poll earlierPoll = production.startPoll(SENDER);

    production.recordPeer(production.startPoll(THIRD), createReport(emptyMember));
    production.recordPeer(earlierPoll, inTerm7.build());
    var previousProcess = CoordinatorReport.Process.newBuilder().setId(previous.getProcessId());
    production.recordPeer(
        production.startPoll(SENDER),
        inTerm7.clone().putProcesses(THIRD, previousProcess.build()).build());
    assertThat(production.allowsCandidate(SENDER, 8)).isFalse();

    production.recordPeer(production.startPoll(SENDER), inTerm7.build());
    assertThat(production.allowsCandidate(SENDER, 8)).isTrue();
    var vote =
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(candidate.addSender(HEADER))
            .setCandidateTerm(7)
            .build();
    assertThatThrownBy(() -> createServer(production).requestVote(vote))
        .hasMessageContaining("restarted during the election of term 7");
    assertThat(deliveredCalls).isEmpty();
  }

  private void assertDelivered(ClusterIdentity sender, ClusterIdentity receiver)
      throws IOException {
    var header = sender.addSender(HEADER);
    createServer(receiver)
        .appendEntries(AppendEntriesRequestProto.newBuilder().setServerRequest(header).build());
    assertThat(deliveredCalls).containsExactly("appendEntries");
  }

  private void assertRefused(ClusterIdentity sender, ClusterIdentity receiver) {
    var header = sender.addSender(HEADER);
    RaftServer server = createServer(receiver);
    List<ThrowingCallable> calls =
        List.of(
            () ->
                server.appendEntries(
                    AppendEntriesRequestProto.newBuilder().setServerRequest(header).build()),
            () ->
                server.installSnapshot(
                    InstallSnapshotRequestProto.newBuilder().setServerRequest(header).build()),
            () ->
                server.requestVote(
                    RequestVoteRequestProto.newBuilder().setServerRequest(header).build()),
            () ->
                server.startLeaderElection(
                    StartLeaderElectionRequestProto.newBuilder().setServerRequest(header).build()));
    calls.forEach(call -> assertThatThrownBy(call).hasMessageContaining("not a known coordinator"));
    assertThat(deliveredCalls).isEmpty();
  }

  private RaftServer createServer(ClusterIdentity identity) {
    var gate = new StartupGate();
    gate.applyPoll(EMPTY_LOG, List.of());
    Object server =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {RaftServer.class},
            (_, method, _) -> {
              deliveredCalls.add(method.getName());
              return null;
            });
    return new RequestFilter(
            gate,
            identity,
            new ElectionGuard(gate, () -> true, CoordinatorConfiguration::getDefaultInstance),
            new LogDirectory(Path.of("unused")))
        .filterInbound((RaftServer) server);
  }

  private static void exchangeReports(ClusterIdentity sender, ClusterIdentity receiver) {
    sender.setPeerNames(List.of(RECEIVER));
    receiver.setPeerNames(List.of(SENDER, THIRD));
    sender.recordPeer(sender.startPoll(RECEIVER), createReport(receiver));
    receiver.recordPeer(receiver.startPoll(SENDER), createReport(sender));
  }

  private static CoordinatorReport createReport(ClusterIdentity identity) {
    return CoordinatorReport.newBuilder()
        .setProcessId(identity.getProcessId())
        .setClusterId(identity.getClusterId())
        .build();
  }
}
