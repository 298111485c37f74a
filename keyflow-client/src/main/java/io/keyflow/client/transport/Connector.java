package io.keyflow.client.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.Bootstrap;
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
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.concurrent.ThreadFactory;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Opens sockets with a pool's TLS settings and token. It uses NIO, so that applications need no
 * native library or JVM option. Thread-safe.
 */
public final class Connector {
  private static final int CONNECT_TIMEOUT_MILLIS = 3_000;
  private static final int PROBE_TIMEOUT_MILLIS = 1_000;

  private final @Nullable SslContext tls;
  private final byte[][] helloCommand;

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
  public static EventLoopGroup createEventLoops(int threadCount, ThreadFactory threadFactory) {
    return new MultiThreadIoEventLoopGroup(threadCount, threadFactory, NioIoHandler.newFactory());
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

  byte[][] getHelloCommand() {
    return helloCommand;
  }

  /** Connects a channel that passes each {@link Reply} to {@code handler}. */
  ChannelFuture connect(EventLoop eventLoop, InetSocketAddress address, ChannelHandler handler) {
    return new Bootstrap()
        .group(eventLoop)
        .channel(NioSocketChannel.class)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .option(ChannelOption.SO_KEEPALIVE, true)
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                if (tls != null) {
                  channel
                      .pipeline()
                      .addLast(
                          tls.newHandler(
                              channel.alloc(), address.getHostString(), address.getPort()));
                }
                channel.pipeline().addLast(new ReplyDecoder(), handler);
              }
            })
        .connect(address);
  }
}
