package io.keyflow.runtime.process;

import static java.util.Objects.requireNonNull;

import io.keyflow.routing.Endpoint;
import io.keyflow.runtime.Scheduler;
import io.keyflow.runtime.security.PendingConnections;
import io.keyflow.runtime.security.TlsContexts;
import io.keyflow.runtime.transport.Connection;
import io.keyflow.runtime.transport.ConnectionHandler;
import io.keyflow.runtime.transport.PortProbe;
import io.keyflow.runtime.transport.Transport;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** TCP connections, with mutual TLS if configured, on one Netty event loop. */
@SuppressWarnings({"FutureReturnValueIgnored", "AddressSelection"})
final class NettyTransport implements Transport {
  private static final int CONNECT_TIMEOUT_MILLIS = 10_000;

  private final String listenHost;
  private final Supplier<Optional<TlsContexts>> tls;
  private final Executor blockingExecutor;
  private final Supplier<String> clusterId;
  private final SharedEventLoop eventLoop;
  private final DeferringIoHandler ioHandler;
  private final Scheduler scheduler;

  NettyTransport(
      String name,
      String listenHost,
      Supplier<Optional<TlsContexts>> tls,
      Executor blockingExecutor,
      Supplier<String> clusterId) {
    this.clusterId = clusterId;
    this.listenHost = listenHost;
    this.tls = tls;
    this.blockingExecutor = blockingExecutor;
    IoHandlerFactory factory =
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    var createdHandler = new AtomicReference<DeferringIoHandler>();
    this.eventLoop =
        new SharedEventLoop(
            createThreadFactory(name),
            executor -> {
              var handler = new DeferringIoHandler(factory.newHandler(executor));
              createdHandler.set(handler);
              return handler;
            });
    this.ioHandler = requireNonNull(createdHandler.get());
    this.scheduler = new ExecutorScheduler(eventLoop);
  }

  /**
   * A job's task can cause the start of the event loop's thread, which outlives that job. So the
   * thread gets the context class loader of this method's caller.
   */
  private static ThreadFactory createThreadFactory(String name) {
    var factory = new DefaultThreadFactory(name, true);
    ClassLoader classLoader = Thread.currentThread().getContextClassLoader();
    return task -> {
      Thread thread = requireNonNull(factory.newThread(task));
      thread.setContextClassLoader(classLoader);
      return thread;
    };
  }

  @Override
  public void listen(int port, Function<Connection, ConnectionHandler> acceptor) {
    var pending = new PendingConnections();
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoop)
            .channel(
                Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .childHandler(
                createInitializer(
                    (contexts, allocator) ->
                        contexts.internalServer().newHandler(allocator, blockingExecutor),
                    channel ->
                        new NettyConnection(eventLoop, acceptor)
                            .attachChannel(channel, clusterId, limitHandshake(channel, pending))))
            .bind(listenHost, port)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new UncheckedIOException(
          "Cannot listen on %s:%d: %s. Change node.port or node.listen-host."
              .formatted(listenHost, port, binding.cause().getMessage()),
          new IOException(binding.cause()));
    }
  }

  @Override
  public Connection connect(Endpoint endpoint, ConnectionHandler handler) {
    var connection = new NettyConnection(eventLoop, _ -> handler);
    Bootstrap bootstrap =
        new Bootstrap()
            .group(eventLoop)
            .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .handler(
                createInitializer(
                    (contexts, allocator) ->
                        contexts
                            .internalClient()
                            .newHandler(
                                allocator, endpoint.host(), endpoint.port(), blockingExecutor),
                    channel -> connection.attachChannel(channel, clusterId, () -> {})));
    // A DNS lookup blocks, and the event loop may carry lease renewals.
    blockingExecutor.execute(
        () -> {
          var address = new InetSocketAddress(endpoint.host(), endpoint.port());
          if (address.isUnresolved()) {
            connection.closeWithCause("cannot resolve host " + endpoint.host());
            return;
          }
          bootstrap
              .connect(address)
              .addListener(
                  result -> {
                    if (!result.isSuccess()) {
                      connection.closeWithCause(result.cause().toString());
                    }
                  });
        });
    return connection;
  }

  @Override
  public PortProbe.Target resolveProbeTarget(Endpoint endpoint) throws IOException {
    var address = new InetSocketAddress(InetAddress.getByName(endpoint.host()), endpoint.port());
    return () -> new SocketProbe(address);
  }

  @Override
  public Scheduler getScheduler() {
    return scheduler;
  }

  @Override
  public void setReadsDeferred(boolean isDeferred) {
    ioHandler.setDeferring(isDeferred);
  }

  @Override
  public void setThreadShared(boolean isShared) {
    eventLoop.setShared(isShared);
  }

  SharedEventLoop getEventLoop() {
    return eventLoop;
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return ByteBufAllocator.DEFAULT;
  }

  /** Counts {@code channel} as pending, and returns the action that ends that. */
  private Runnable limitHandshake(Channel channel, PendingConnections pending) {
    var peer = (InetSocketAddress) channel.remoteAddress();
    // Closing from the first context skips the TLS handler, which would wait for its alert to be
    // sent.
    pending.addConnection(peer, () -> channel.pipeline().firstContext().close());
    Scheduler.Cancellable timer =
        scheduler.schedule(
            PendingConnections.HANDSHAKE_TIMEOUT, () -> pending.closeIfPending(peer));
    Runnable release =
        () -> {
          timer.cancel();
          pending.removeConnection(peer);
        };
    channel.closeFuture().addListener(_ -> release.run());
    return release;
  }

  private ChannelInitializer<Channel> createInitializer(
      BiFunction<TlsContexts, ByteBufAllocator, SslHandler> tlsHandlerFactory,
      Consumer<Channel> attachAction) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        tls.get()
            .ifPresent(
                contexts ->
                    channel.pipeline().addLast(tlsHandlerFactory.apply(contexts, channel.alloc())));
        attachAction.accept(channel);
      }
    };
  }
}
