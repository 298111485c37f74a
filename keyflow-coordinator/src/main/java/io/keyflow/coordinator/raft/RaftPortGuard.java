package io.keyflow.coordinator.raft;

import io.keyflow.runtime.security.CertificateRoles;
import io.keyflow.runtime.security.PendingConnections;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.SSLSession;
import org.apache.ratis.thirdparty.io.grpc.Attributes;
import org.apache.ratis.thirdparty.io.grpc.Grpc;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.ServerTransportFilter;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyServerBuilder;
import org.apache.ratis.thirdparty.io.netty.channel.Channel;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelHandlerContext;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelInboundHandlerAdapter;
import org.apache.ratis.thirdparty.io.netty.channel.EventLoopGroup;
import org.apache.ratis.thirdparty.io.netty.channel.ServerChannel;
import org.apache.ratis.thirdparty.io.netty.channel.epoll.Epoll;
import org.apache.ratis.thirdparty.io.netty.channel.epoll.EpollEventLoopGroup;
import org.apache.ratis.thirdparty.io.netty.channel.epoll.EpollServerSocketChannel;
import org.apache.ratis.thirdparty.io.netty.channel.nio.NioEventLoopGroup;
import org.apache.ratis.thirdparty.io.netty.channel.socket.nio.NioServerSocketChannel;
import org.apache.ratis.thirdparty.io.netty.util.concurrent.DefaultThreadFactory;

/**
 * Admits only coordinators to the Raft port, and bounds the connections of everybody else.
 * Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class RaftPortGuard extends ServerTransportFilter implements ServerInterceptor {
  /**
   * gRPC accepts a channel factory only together with event loops. They last as long as the
   * process.
   */
  private static final EventLoopGroup ACCEPT_LOOP = createEventLoops("raft-accept", 1);

  private static final EventLoopGroup CONNECTION_LOOPS = createEventLoops("raft-server", 2);

  private final PendingConnections pending = new PendingConnections();
  private final Supplier<List<String>> coordinatorHosts;

  RaftPortGuard(Supplier<List<String>> coordinatorHosts) {
    this.coordinatorHosts = coordinatorHosts;
  }

  NettyServerBuilder configureServer(NettyServerBuilder builder) {
    return builder
        .bossEventLoopGroup(ACCEPT_LOOP)
        .workerEventLoopGroup(CONNECTION_LOOPS)
        .channelFactory(this::createServerChannel)
        .addTransportFilter(this)
        .intercept(this);
  }

  @Override
  public Attributes transportReady(Attributes attributes) {
    if (findRefusal(attributes).isEmpty()
        && attributes.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR) instanceof InetSocketAddress peer) {
      pending.removeConnection(peer);
    }
    return attributes;
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    Optional<String> refusal = findRefusal(call.getAttributes());
    if (refusal.isEmpty()) {
      return next.startCall(call, headers);
    }
    call.close(Status.PERMISSION_DENIED.withDescription(refusal.orElseThrow()), new Metadata());
    return new ServerCall.Listener<>() {};
  }

  /** Without TLS, nodes have no credentials and therefore no roles. */
  private Optional<String> findRefusal(Attributes attributes) {
    SSLSession session = attributes.get(Grpc.TRANSPORT_ATTR_SSL_SESSION);
    if (session == null) {
      return Optional.empty();
    }
    if (!CertificateRoles.isCoordinator(session)) {
      return Optional.of("The caller has a worker's certificate, expected a coordinator's");
    }
    return CertificateRoles.coversAnyHost(session, coordinatorHosts.get())
        ? Optional.empty()
        : Optional.of(
            "The caller's certificate names no host of cluster.coordinators or of a member, expected one of "
                + coordinatorHosts.get());
  }

  private static EventLoopGroup createEventLoops(String name, int threadCount) {
    var threads = new DefaultThreadFactory(name, true);
    return Epoll.isAvailable()
        ? new EpollEventLoopGroup(threadCount, threads)
        : new NioEventLoopGroup(threadCount, threads);
  }

  private ServerChannel createServerChannel() {
    ServerChannel server =
        Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
    server.pipeline().addLast(new AcceptHandler());
    return server;
  }

  private final class AcceptHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
      if (accepted instanceof Channel channel
          && channel.remoteAddress() instanceof InetSocketAddress peer) {
        // Bypasses the pipeline, whose handlers would wait for a graceful shutdown.
        Runnable closeAction =
            () -> channel.eventLoop().execute(() -> channel.unsafe().close(channel.voidPromise()));
        pending.addConnection(peer, closeAction);
        var timer =
            context
                .executor()
                .schedule(
                    () -> pending.closeIfPending(peer),
                    PendingConnections.HANDSHAKE_TIMEOUT.toMillis(),
                    TimeUnit.MILLISECONDS);
        // A listener needs the event loop, which this call assigns.
        context.fireChannelRead(channel);
        channel
            .closeFuture()
            .addListener(
                _ -> {
                  timer.cancel(false);
                  pending.removeConnection(peer, closeAction);
                });
      } else {
        context.fireChannelRead(accepted);
      }
    }
  }
}
