package io.keyflow.query;

import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.uring.IoUring;
import io.netty.channel.uring.IoUringIoHandler;
import io.netty.channel.uring.IoUringServerSocketChannel;

/** The system interface through which the query server uses its sockets. */
public enum SocketApi {
  /** Available everywhere. Allocates about 140 bytes per socket read. */
  NIO,
  EPOLL,
  /**
   * Raises the peak rate of unpipelined queries per core by up to 28%. It is not the default
   * because container runtimes and hardened kernels often disable it. Select it if the query
   * threads are saturated. See journal/query-server.md.
   */
  IO_URING;

  /** Returns this interface, or the next simpler one that the platform supports. */
  SocketApi selectAvailable() {
    return switch (this) {
      case NIO -> NIO;
      case EPOLL -> Epoll.isAvailable() ? EPOLL : NIO;
      case IO_URING -> IoUring.isAvailable() ? IO_URING : EPOLL.selectAvailable();
    };
  }

  IoHandlerFactory createIoHandlerFactory() {
    return switch (this) {
      case NIO -> NioIoHandler.newFactory();
      case EPOLL -> HalfCloseEpollHandler.createFactory();
      case IO_URING -> IoUringIoHandler.newFactory();
    };
  }

  Class<? extends ServerChannel> getServerChannelType() {
    return switch (this) {
      case NIO -> NioServerSocketChannel.class;
      case EPOLL -> EpollServerSocketChannel.class;
      case IO_URING -> IoUringServerSocketChannel.class;
    };
  }
}
