package io.keyflow.coordinator.raft;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import org.apache.ratis.grpc.GrpcFactory;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * The gRPC transport of Ratis, with inbound and outbound requests filtered by the start-up gate.
 */
final class GatedServerFactory implements ServerFactory {
  private final GrpcFactory grpcFactory;
  private final StartupGate gate;
  private volatile @Nullable GrpcServicesImpl grpcServices;

  GatedServerFactory(GrpcFactory grpcFactory, StartupGate gate) {
    this.grpcFactory = grpcFactory;
    this.gate = gate;
  }

  @Override
  public RpcType getRpcType() {
    return grpcFactory.getRpcType();
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    var services = grpcFactory.newRaftServerRpc(filterRequests(RaftServer.class, server));
    grpcServices = (GrpcServicesImpl) services;
    return filterRequests(RaftServerRpc.class, services);
  }

  /** The appender needs the unfiltered transport. Its leader was elected through the gate. */
  @Override
  public LogAppender newLogAppender(
      RaftServer.Division division, LeaderState leaderState, FollowerInfo follower) {
    return new GrpcLogAppender(division, leaderState, follower) {
      @Override
      public GrpcServicesImpl getServerRpc() {
        return requireNonNull(grpcServices);
      }
    };
  }

  private <T> T filterRequests(Class<T> type, T target) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (arguments != null && !isAllowed(arguments[0])) {
            throw new IOException("The start-up gate rejected " + method.getName());
          }
          try {
            return method.invoke(target, arguments);
          } catch (InvocationTargetException e) {
            throw requireNonNull(e.getCause());
          }
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private boolean isAllowed(@Nullable Object argument) {
    return switch (argument) {
      case AppendEntriesRequestProto request -> gate.allowsReplication(request.getLeaderTerm());
      case InstallSnapshotRequestProto request -> gate.allowsReplication(request.getLeaderTerm());
      case RequestVoteRequestProto request ->
          gate.allowsVote(
              request.getCandidateTerm(),
              TermIndex.valueOf(request.getCandidateLastEntry()),
              request.getPreVote());
      // Only the local coordinator writes, and the group's membership never changes.
      case RaftClientRequest _ -> false;
      case null, default -> true;
    };
  }
}
