package io.keyflow.coordinator.raft;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.concurrent.Callable;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.ReadIndexRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * Applies the cluster's identity and the start-up gate to Raft's requests, and lets no vote count
 * before it is durable. Thread-safe.
 */
record RequestFilter(
    StartupGate gate,
    ClusterIdentity identity,
    ElectionGuard elections,
    LogDirectory logDirectory) {
  @FunctionalInterface
  private interface RequestMapper {
    Object mapRequest(Object request) throws IOException;
  }

  @FunctionalInterface
  private interface RequestDeliverer {
    @Nullable Object deliverRequest(@Nullable Object request, Callable<@Nullable Object> delivery)
        throws Exception;
  }

  RaftServer filterInbound(RaftServer server) {
    var sequencer = new RequestSequencer(server);
    return createProxy(
        RaftServer.class,
        server,
        this::checkSender,
        (@Nullable Object request, Callable<@Nullable Object> delivery) ->
            sequencer.deliverRequest(request, () -> deliverInbound(server, request, delivery)));
  }

  RaftServerRpc filterOutbound(RaftServerRpc transport) {
    return createProxy(RaftServerRpc.class, transport, this::addSender, this::deliverOutbound);
  }

  private @Nullable Object deliverInbound(
      RaftServer server, @Nullable Object request, Callable<@Nullable Object> delivery)
      throws Exception {
    checkGate(request);
    if (request instanceof RequestVoteRequestProto vote) {
      checkCandidate(vote);
      var unlisted = new UnlistedCandidateVote(server.getDivision(RaftMemberConfig.GROUP_ID), vote);
      Object reply = unlisted.isApplicable() ? unlisted.castVote() : delivery.call();
      // A new process that was found meanwhile may have polled this member before the vote.
      checkCandidate(vote);
      return reply;
    }
    if (request instanceof AppendEntriesRequestProto append && append.getEntriesCount() > 0) {
      var log = new FollowerLog(server.getDivision(RaftMemberConfig.GROUP_ID));
      return log.wouldLoseConfiguration(append)
          ? log.acknowledgeEntries(append)
          : elections.deliverWrite(delivery);
    }
    return request instanceof InstallSnapshotRequestProto
        ? elections.deliverWrite(delivery)
        : delivery.call();
  }

  /** Every admitted member may send a pre-vote, from whose replies it learns the latest term. */
  private @Nullable Object deliverOutbound(
      @Nullable Object request, Callable<@Nullable Object> delivery) throws Exception {
    if (gate.isClosed()
        || !(request instanceof RequestVoteRequestProto vote && vote.getPreVote())) {
      checkGate(request);
    }
    // A leader of Ratis tells a member that it does not know yet to shut down.
    Object result = delivery.call();
    return result instanceof RequestVoteReplyProto reply
        ? reply.toBuilder().setShouldShutdown(false).build()
        : result;
  }

  private void checkGate(@Nullable Object request) throws IOException {
    if (request != null && !isAllowed(request)) {
      throw new IOException("The start-up gate rejected " + request.getClass().getSimpleName());
    }
  }

  private void checkCandidate(RequestVoteRequestProto vote) throws IOException {
    if (!vote.getPreVote()
        && !identity.allowsCandidate(
            vote.getServerRequest().getRequestorId().toStringUtf8(), vote.getCandidateTerm())) {
      throw new IOException(
          "A coordinator may have restarted during the election of term "
              + vote.getCandidateTerm());
    }
  }

  private <T> T createProxy(
      Class<T> type, T target, RequestMapper mapper, RequestDeliverer deliverer) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          Object request = arguments == null ? null : arguments[0];
          if (arguments != null && request != null) {
            arguments[0] = mapper.mapRequest(request);
          }
          try {
            Object result =
                deliverer.deliverRequest(request, () -> method.invoke(target, arguments));
            // Precedes a voter's reply, and a candidate's use of one together with its own vote.
            if (request instanceof RequestVoteRequestProto vote && !vote.getPreVote()) {
              logDirectory.forceIfChanged();
            }
            return result;
          } catch (InvocationTargetException e) {
            throw requireNonNull(e.getCause());
          }
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private Object addSender(Object argument) {
    return switch (argument) {
      case RequestVoteRequestProto request ->
          request.toBuilder()
              .setServerRequest(identity.addSender(request.getServerRequest()))
              .build();
      case StartLeaderElectionRequestProto request ->
          request.toBuilder()
              .setServerRequest(identity.addSender(request.getServerRequest()))
              .build();
      default -> argument;
    };
  }

  private Object checkSender(Object argument) throws IOException {
    boolean isAccepted =
        switch (argument) {
          case AppendEntriesRequestProto request ->
              identity.acceptsSender(request.getServerRequest());
          case InstallSnapshotRequestProto request ->
              identity.acceptsSender(request.getServerRequest());
          case RequestVoteRequestProto request ->
              identity.acceptsSender(request.getServerRequest());
          case StartLeaderElectionRequestProto request ->
              identity.acceptsSender(request.getServerRequest());
          case ReadIndexRequestProto request -> identity.acceptsSender(request.getServerRequest());
          default -> true;
        };
    if (!isAccepted) {
      throw new IOException(
          "The sender is not a known coordinator of cluster '%s'. Check cluster.coordinators."
              .formatted(identity.getClusterId()));
    }
    return argument;
  }

  private boolean isAllowed(Object argument) {
    return switch (argument) {
      case AppendEntriesRequestProto request -> gate.allowsReplication(request.getLeaderTerm());
      case InstallSnapshotRequestProto request -> gate.allowsReplication(request.getLeaderTerm());
      case RequestVoteRequestProto request ->
          gate.allowsVote(
              request.getCandidateTerm(),
              TermIndex.valueOf(request.getCandidateLastEntry()),
              request.getPreVote());
      // Only the local coordinator writes and changes the members.
      case RaftClientRequest _ -> false;
      default -> true;
    };
  }
}
