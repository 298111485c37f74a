package io.keyflow.coordinator.raft;

import java.io.IOException;
import java.time.Duration;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.RoleInfoProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.ProtoUtils;

/**
 * Keeps a follower ready for an election. Followers exchange no messages otherwise, so an election
 * would first have to load classes and connect, or wait for gRPC's reconnect backoff, which grows
 * to two minutes during an outage.
 *
 * <p>A leader probes its silent followers, because Ratis keeps a connection to a machine that no
 * longer exists until TCP gives up, and would not find the follower at a new address meanwhile.
 *
 * <p>A probe is a pre-vote for an empty log, which changes no term and no vote.
 *
 * <p>Thread ownership: {@link #run} ends when its thread is interrupted.
 */
record ElectionProber(RaftServer.Division division) implements Runnable {
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(500);
  private static final Duration MAX_FOLLOWER_SILENCE = Duration.ofSeconds(2);

  @Override
  public void run() {
    try {
      while (division.getInfo().isAlive()) {
        for (RaftPeer peer : division.getRaftConf().getAllPeers()) {
          if (!peer.getId().equals(division.getId()) && !isRespondingFollower(peer.getId())) {
            probePeer(peer.getId());
          }
        }
        Thread.sleep(PROBE_INTERVAL);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns false unless this member leads. */
  private boolean isRespondingFollower(RaftPeerId peerId) {
    RoleInfoProto role;
    try {
      role = division.getInfo().getRoleInfoProto();
    } catch (IllegalStateException _) {
      return false; // The term has risen, and this leader is about to step down.
    }
    return role.getLeaderInfo().getFollowerInfoList().stream()
        .anyMatch(
            follower ->
                follower.getId().getId().equals(peerId.toByteString())
                    && follower.getLastRpcElapsedTimeMs() < MAX_FOLLOWER_SILENCE.toMillis());
  }

  private void probePeer(RaftPeerId peerId) {
    RaftServerRpc transport = division.getRaftServer().getServerRpc();
    try {
      transport.requestVote(
          RequestVoteRequestProto.newBuilder()
              .setServerRequest(
                  RaftRpcRequestProto.newBuilder()
                      .setRequestorId(division.getId().toByteString())
                      .setReplyId(peerId.toByteString())
                      .setRaftGroupId(
                          ProtoUtils.toRaftGroupIdProtoBuilder(RaftMemberConfig.GROUP_ID)))
              .setPreVote(true)
              .setCandidateLastEntry(TermIndex.INITIAL_VALUE.toProto())
              .build());
    } catch (IOException | RuntimeException e) {
      // Replaces the channel, and with it the backoff.
      transport.handleException(peerId, e, true);
    }
  }
}
