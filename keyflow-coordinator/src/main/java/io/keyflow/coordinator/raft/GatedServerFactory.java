package io.keyflow.coordinator.raft;

import static java.util.Objects.requireNonNull;

import org.apache.ratis.grpc.GrpcFactory;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.common.collect.Iterables;
import org.jspecify.annotations.Nullable;

/**
 * The gRPC transport of Ratis, with inbound and outbound requests passed through a {@link
 * RequestFilter}.
 */
final class GatedServerFactory implements ServerFactory {
  private final GrpcFactory grpcFactory;
  private final RequestFilter filter;
  private volatile @Nullable GrpcServicesImpl grpcServices;

  GatedServerFactory(GrpcFactory grpcFactory, RequestFilter filter) {
    this.grpcFactory = grpcFactory;
    this.filter = filter;
  }

  /** Returns the transport without the filter. */
  GrpcServicesImpl getServices() {
    return requireNonNull(grpcServices);
  }

  @Override
  public RpcType getRpcType() {
    return grpcFactory.getRpcType();
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    var services = grpcFactory.newRaftServerRpc(filter.filterInbound(server));
    grpcServices = (GrpcServicesImpl) services;
    return filter.filterOutbound(services);
  }

  /** The appender needs the unfiltered transport. Its leader was elected through the gate. */
  @Override
  public LogAppender newLogAppender(
      RaftServer.Division division, LeaderState leaderState, FollowerInfo follower) {
    return new GrpcLogAppender(division, leaderState, follower) {
      @Override
      public GrpcServicesImpl getServerRpc() {
        return getServices();
      }

      @Override
      public @Nullable AppendEntriesRequestProto newAppendEntriesRequest(
          long callId, boolean heartbeat) throws RaftLogIOException {
        AppendEntriesRequestProto request = super.newAppendEntriesRequest(callId, heartbeat);
        return request == null
            ? null
            : request.toBuilder()
                .setServerRequest(filter.identity().addSender(request.getServerRequest()))
                .build();
      }

      @Override
      public Iterable<InstallSnapshotRequestProto> newInstallSnapshotRequests(
          String requestId, SnapshotInfo snapshot) {
        return Iterables.transform(
            super.newInstallSnapshotRequests(requestId, snapshot),
            request ->
                request.toBuilder()
                    .setServerRequest(filter.identity().addSender(request.getServerRequest()))
                    .build());
      }

      // Ignores longer ElectionTimeouts, which the follower may not have adopted yet.
      @Override
      public long getHeartbeatWaitTimeMs() {
        return Math.max(
            ElectionTimeouts.BASE_MILLIS / 2 - follower.getLastRpcResponseTime().elapsedTimeMs(),
            ElectionTimeouts.BASE_MILLIS / 4 - follower.getLastHeartbeatSendTime().elapsedTimeMs());
      }
    };
  }
}
