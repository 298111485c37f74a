package io.keyflow.coordinator.raft;

import io.keyflow.protocol.NodeAddress;
import io.keyflow.routing.Endpoint;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.apache.ratis.grpc.GrpcUtil;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.MoreExecutors;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.Channel;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCalls;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslContext;

/**
 * Channels to the other members' Raft ports, for Keyflow's own gRPC calls. A failed call discards
 * its channel, which would otherwise keep its reconnect backoff, its resolved address and a
 * connection to a machine that no longer exists.
 *
 * <p>Thread-safe. Each call has its channel to itself, because gRPC can lose a call whose channel
 * another thread shuts down.
 */
final class PeerChannels implements AutoCloseable {

  private final Optional<SslContext> tlsContext;

  private final Map<NodeAddress, ManagedChannel> idleChannels = new ConcurrentHashMap<>();
  private volatile boolean isClosed;

  PeerChannels(RaftMemberConfig config) {
    this.tlsContext = config.createTlsConfig().map(GrpcUtil::buildSslContextForClient);
  }

  /** Runs a blocking call, and passes on its {@link StatusRuntimeException}. */
  <T> T callPeer(NodeAddress address, Function<Channel, T> call) {
    ManagedChannel channel =
        Objects.requireNonNullElseGet(idleChannels.remove(address), () -> createChannel(address));
    boolean isRetained = false;
    try {
      T result = call.apply(channel);
      isRetained = idleChannels.putIfAbsent(address, channel) == null;
      return result;
    } finally {
      if (!isRetained || isClosed) {
        channel.shutdownNow();
      }
    }
  }

  /** Like gRPC's blocking call, which can block beyond its deadline. See journal/consensus.md. */
  static <Q, R> R sendRequest(
      Channel channel, MethodDescriptor<Q, R> method, Q request, long timeoutSeconds) {
    var options =
        CallOptions.DEFAULT
            .withDeadlineAfter(timeoutSeconds, TimeUnit.SECONDS)
            .withExecutor(MoreExecutors.directExecutor());
    try {
      return ClientCalls.futureUnaryCall(channel.newCall(method, options), request)
          .get(timeoutSeconds, TimeUnit.SECONDS);
    } catch (ExecutionException e) {
      throw Status.fromThrowable(e).asRuntimeException();
    } catch (TimeoutException _) {
      throw Status.DEADLINE_EXCEEDED
          .withDescription("no reply within " + timeoutSeconds + " s")
          .asRuntimeException();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw Status.CANCELLED.withCause(e).asRuntimeException();
    }
  }

  void closeChannel(NodeAddress address) {
    Optional.ofNullable(idleChannels.remove(address)).ifPresent(ManagedChannel::shutdownNow);
  }

  /** Closes the idle channels to all other addresses. */
  void retainChannels(List<NodeAddress> addresses) {
    idleChannels.keySet().stream()
        .filter(address -> !addresses.contains(address))
        .forEach(this::closeChannel);
  }

  @Override
  public void close() {
    isClosed = true;
    idleChannels.values().forEach(ManagedChannel::shutdownNow);
  }

  private ManagedChannel createChannel(NodeAddress address) {
    Endpoint endpoint = address.getRaftEndpoint();
    var builder =
        NettyChannelBuilder.forAddress(endpoint.host(), endpoint.port()).proxyDetector(_ -> null);
    tlsContext.ifPresentOrElse(builder::sslContext, builder::usePlaintext);
    return builder.build();
  }
}
