package io.keyflow.query;

import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.DatagramChannel;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.function.Function;
import java.util.function.Supplier;
import jdk.net.ExtendedSocketOptions;

/** The system interface through which the query server uses its sockets. */
public enum SocketApi {
  /** Available everywhere. Allocates about 140 bytes per socket read. */
  NIO,
  EPOLL;

  /** The group consists of {@link ReplaceableEventLoop}s. */
  record EventLoops(
      EventLoopGroup group,
      Class<? extends ServerChannel> serverChannelType,
      Supplier<DatagramChannel> datagramChannelFactory,
      KeepAliveOptions keepAliveOptions,
      Optional<ChannelOption<Long>> maxUnsentBytesOption) {}

  /** One interface's names for the parameters of TCP keepalive. */
  record KeepAliveOptions(
      ChannelOption<Integer> idleSeconds,
      ChannelOption<Integer> intervalSeconds,
      ChannelOption<Integer> probeCount) {}

  /** Uses this interface, or NIO on a platform without epoll. */
  EventLoops createEventLoops(int threadCount, ThreadFactory threadFactory) {
    Function<IoHandlerFactory, EventLoopGroup> groupFactory =
        handlers ->
            new MultiThreadIoEventLoopGroup(threadCount, threadFactory, handlers) {
              @Override
              protected IoEventLoop newChild(
                  Executor executor, IoHandlerFactory factory, Object... arguments) {
                return new ReplaceableEventLoop(this, executor, factory);
              }
            };
    return this == EPOLL && Epoll.isAvailable()
        ? new EventLoops(
            groupFactory.apply(HalfCloseEpollHandler.createFactory()),
            EpollServerSocketChannel.class,
            EpollDatagramChannel::new,
            new KeepAliveOptions(
                EpollChannelOption.TCP_KEEPIDLE,
                EpollChannelOption.TCP_KEEPINTVL,
                EpollChannelOption.TCP_KEEPCNT),
            Optional.of(EpollChannelOption.TCP_NOTSENT_LOWAT))
        : new EventLoops(
            groupFactory.apply(NioIoHandler.newFactory()),
            NioServerSocketChannel.class,
            NioDatagramChannel::new,
            new KeepAliveOptions(
                NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE),
                NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL),
                NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPCOUNT)),
            Optional.empty());
  }
}
