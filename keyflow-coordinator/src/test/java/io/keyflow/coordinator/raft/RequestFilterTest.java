package io.keyflow.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** N1, for requests that pass the start-up gate. */
class RequestFilterTest {
  private static final MemberPosition EMPTY_LOG = new MemberPosition(0, TermIndex.INITIAL_VALUE);

  private final ClusterIdentity production = new ClusterIdentity(() -> "production");
  private final ClusterIdentity staging = new ClusterIdentity(() -> "staging");
  private final ClusterIdentity emptyMember = new ClusterIdentity(() -> "");
  private final List<String> deliveredCalls = new ArrayList<>();

  @Test
  void deliversOnlyTheRequestsOfItsOwnCluster() throws IOException {
    assertRefused(staging, production);
    assertRefused(emptyMember, production);
    assertDelivered(new ClusterIdentity(() -> "production"), production);
  }

  @Test
  void emptyMemberAdoptsTheClusterOfItsPeers() throws IOException {
    assertThatThrownBy(
            () -> emptyMember.joinCluster(List.of(createReport(production), createReport(staging))))
        .hasMessageContaining("cluster staging, expected production");

    emptyMember.joinCluster(List.of(createReport(production)));

    assertRefused(staging, emptyMember);
    assertDelivered(production, emptyMember);
  }

  @Test
  void memberOfANewClusterAcceptsOnlyProcessesThatItHasPolled() throws IOException {
    var peer = new ClusterIdentity(() -> "");
    assertRefused(peer, emptyMember);

    emptyMember.recordPeer("coordinator-1", createReport(peer));

    assertRefused(staging, emptyMember);
    assertDelivered(peer, emptyMember);
  }

  private void assertDelivered(ClusterIdentity sender, ClusterIdentity receiver)
      throws IOException {
    var header = sender.addSender(RaftRpcRequestProto.getDefaultInstance());
    createServer(receiver)
        .appendEntries(AppendEntriesRequestProto.newBuilder().setServerRequest(header).build());
    assertThat(deliveredCalls).containsExactly("appendEntries");
  }

  private void assertRefused(ClusterIdentity sender, ClusterIdentity receiver) {
    var header = sender.addSender(RaftRpcRequestProto.getDefaultInstance());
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
    return new RequestFilter(gate, identity, new LogDirectory(Path.of("unused")))
        .filterInbound((RaftServer) server);
  }

  private static MemberReport createReport(ClusterIdentity identity) {
    return new MemberReport(EMPTY_LOG, identity.getProcessId(), 0, identity.getClusterId());
  }
}
