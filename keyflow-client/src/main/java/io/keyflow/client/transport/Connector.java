package io.keyflow.client.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.routing.Endpoint;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Opens sockets with a pool's TLS settings and token. It uses NIO, so that applications need no
 * native library or JVM option. Thread-safe.
 */
public final class Connector {
  private static final int CONNECT_TIMEOUT_MILLIS = 3_000;
  private static final int PROBE_TIMEOUT_MILLIS = 1_000;

  private static final int IDLE_THREAD_TIMEOUT_SECONDS = 5;

  /**
   * A handshake takes milliseconds of CPU time. On an event loop, a reconnection to hundreds of
   * workers would use one core, and delay the queries on the connections that are ready.
   */
  private static final Executor HANDSHAKE_THREADS = createHandshakeThreads();

  private final @Nullable SslContext tls;
  private final byte[][] helloCommand;
  private final UnresponsiveAddresses unresponsiveAddresses = new UnresponsiveAddresses();

  public Connector(@Nullable SslContext tls, @Nullable String token) {
    this.tls = tls;
    this.helloCommand =
        (token == null
                ? Stream.of("HELLO", "3")
                : Stream.of("HELLO", "3", "AUTH", "default", token))
            .map(argument -> argument.getBytes(UTF_8))
            .toArray(byte[][]::new);
  }

  /** Creates event loops of the type that this class's sockets require. */
  @SuppressWarnings("FutureReturnValueIgnored") // The shutdown cancels the timers.
  public static EventLoopGroup createEventLoops(int threadCount, ThreadFactory threadFactory) {
    var loops =
        new MultiThreadIoEventLoopGroup(threadCount, threadFactory, NioIoHandler.newFactory());
    // Netty's NIO loop wakes up every second unless it has a timer.
    loops.forEach(loop -> loop.scheduleWithFixedDelay(() -> {}, 1, 1, TimeUnit.HOURS));
    return loops;
  }

  /** Opens a connection and closes it at once. A kernel accepts it even for a paused process. */
  static ChannelFuture probeAddress(EventLoop eventLoop, InetSocketAddress address) {
    return new Bootstrap()
        .group(eventLoop)
        .channel(NioSocketChannel.class)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, PROBE_TIMEOUT_MILLIS)
        .handler(new ChannelInboundHandlerAdapter())
        .connect(address)
        .addListener(ChannelFutureListener.CLOSE);
  }

  UnresponsiveAddresses getUnresponsiveAddresses() {
    return unresponsiveAddresses;
  }

  byte[][] getHelloCommand() {
    return helloCommand;
  }

  /** Returns the TLS handler of a new connection, with its first message computed, if TLS is on. */
  CompletableFuture<Optional<SslHandler>> prepareTls(Endpoint node) {
    SslContext context = tls;
    return context == null
        ? CompletableFuture.completedFuture(Optional.empty())
        : CompletableFuture.supplyAsync(
            () -> Optional.of(beginHandshake(context, node)), HANDSHAKE_THREADS);
  }

  private static SslHandler beginHandshake(SslContext context, Endpoint node) {
    // The host and port select the session to resume.
    SslHandler handler =
        context.newHandler(ByteBufAllocator.DEFAULT, node.host(), node.port(), HANDSHAKE_THREADS);
    try {
      if (context instanceof JdkSslContext) {
        handler.engine().beginHandshake();
      }
      return handler;
    } catch (SSLException e) {
      throw new CompletionException(e);
    }
  }

  private static Executor createHandshakeThreads() {
    int count = Runtime.getRuntime().availableProcessors();
    var threads =
        new ThreadPoolExecutor(
            count,
            count,
            IDLE_THREAD_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory("keyflow-handshake", true));
    threads.allowCoreThreadTimeOut(true);
    return threads;
  }

  /** Connects a channel that passes each {@link Reply} to {@code handler}. */
  ChannelFuture connect(
      EventLoop eventLoop,
      InetSocketAddress address,
      Optional<SslHandler> tlsHandler,
      ChannelHandler handler) {
    return new Bootstrap()
        .group(eventLoop)
        .channel(NioSocketChannel.class)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .option(ChannelOption.SO_KEEPALIVE, true)
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                tlsHandler.ifPresent(channel.pipeline()::addLast);
                channel.pipeline().addLast(new ReplyDecoder(), handler);
              }
            })
        .connect(address);
  }
}
