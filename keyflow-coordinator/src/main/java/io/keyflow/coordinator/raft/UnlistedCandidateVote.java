package io.keyflow.coordinator.raft;

import static io.keyflow.coordinator.raft.RatisInternals.callMethod;
import static io.keyflow.coordinator.raft.RatisInternals.getField;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorageMetadata;

/**
 * Answers a candidate that this member's Raft log does not list as a voter yet. Raft lets a server
 * vote whatever its own configuration is, because only a leader can bring that up to date. Ratis
 * 3.3.1 refuses instead. {@link ClusterIdentity} has already checked that the candidate is a
 * member.
 *
 * <p>Thread-safe. It takes the lock of Ratis, under which every other vote is cast too.
 */
record UnlistedCandidateVote(RaftServer.Division division, RequestVoteRequestProto request) {
  /** Returns whether Ratis would refuse the candidate only for being absent from the log. */
  boolean isApplicable() {
    return division.getRaftConf().getPeer(getCandidateId()) == null
        && division.getInfo().isAlive()
        && !division.getInfo().isLeader()
        && MemberPosition.readPosition(division).lastEntry().getTerm() > 0;
  }

  RequestVoteReplyProto castVote() throws IOException {
    CompletableFuture<?> roleChange = CompletableFuture.completedFuture(true);
    RequestVoteReplyProto reply;
    synchronized (division) {
      TermIndex lastEntry = MemberPosition.readPosition(division).lastEntry();
      boolean isRecognized = isCandidateRecognized();
      // With equal logs, the candidate's configuration would be this member's too.
      boolean isGranted =
          isRecognized
              && TermIndex.valueOf(request.getCandidateLastEntry()).compareTo(lastEntry) > 0;
      if (isRecognized && !request.getPreVote()) {
        roleChange = enterTerm(isGranted);
      }
      reply = createReply(isGranted, lastEntry);
    }
    roleChange.join();
    return reply;
  }

  private boolean isCandidateRecognized() {
    if (!division.getInfo().isAlive() || division.getInfo().isLeader()) {
      return false;
    }
    // A member that hears from a leader gets the missing entries from it.
    return request.getPreVote()
        ? !hasValidLeader()
        : request.getCandidateTerm() > division.getInfo().getCurrentTerm()
            || (request.getCandidateTerm() == division.getInfo().getCurrentTerm()
                && !hasValidLeader()
                && !hasVotedForAnother());
  }

  private boolean hasValidLeader() {
    Object follower =
        ((AtomicReference<?>) getField(getField(division, "role"), "followerState")).get();
    return division.getInfo().getLeaderId() != null
        && follower != null
        && Boolean.TRUE.equals(callMethod(follower, "isCurrentLeaderValid"));
  }

  private boolean hasVotedForAnother() {
    Object votedFor = callMethod(getField(division, "state"), "getVotedFor");
    return votedFor != null && !votedFor.equals(getCandidateId());
  }

  /** Follows the candidate's term and stores the vote. Returns the end of the previous role. */
  private CompletableFuture<?> enterTerm(boolean isGranted) throws IOException {
    Object state = getField(division, "state");
    Object roleChange =
        callMethod(
            division,
            "changeToFollower",
            request.getCandidateTerm(),
            /* force */ true,
            /* allowListener */ false,
            "candidate:" + getCandidateId(),
            new AtomicBoolean());
    if (isGranted) {
      callMethod(state, "grantVote", getCandidateId());
    }
    division
        .getRaftLog()
        .persistMetadata(
            RaftStorageMetadata.valueOf(
                division.getInfo().getCurrentTerm(),
                (RaftPeerId) callMethod(state, "getVotedFor")));
    return (CompletableFuture<?>) requireNonNull(roleChange);
  }

  private RequestVoteReplyProto createReply(boolean isGranted, TermIndex lastEntry) {
    RaftRpcRequestProto header = request.getServerRequest();
    return RequestVoteReplyProto.newBuilder()
        .setServerReply(
            RaftRpcReplyProto.newBuilder()
                .setRequestorId(header.getRequestorId())
                .setReplyId(division.getId().toByteString())
                .setRaftGroupId(header.getRaftGroupId())
                .setCallId(header.getCallId())
                .setSuccess(isGranted))
        .setTerm(division.getInfo().getCurrentTerm())
        .setLastEntry(lastEntry.toProto())
        .build();
  }

  private RaftPeerId getCandidateId() {
    return RaftPeerId.valueOf(request.getServerRequest().getRequestorId());
  }
}
