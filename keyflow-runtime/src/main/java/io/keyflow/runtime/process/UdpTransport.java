package io.keyflow.runtime.process;

import io.keyflow.runtime.Scheduler;
import io.keyflow.runtime.transport.DatagramTransport;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.nio.NioIoOps;
import io.netty.channel.nio.NioSelectableChannelIoHandle;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A non-blocking datagram channel, with a Netty event loop for its timers and its readiness. */
final class UdpTransport implements DatagramTransport {
  /** Keeps a flood of datagrams from starving the thread's other tasks. */
  private static final int MAX_BATCH_DATAGRAM_COUNT = 1024;

  /** The kernel limits it to {@code net.core.rmem_max}. */
  private static final int RECEIVE_BUFFER_SIZE_BYTES = 2 << 20;

  private final String listenHost;
  private final Scheduler scheduler;
  private final DatagramChannel channel;
  private final IoRegistration registration;
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(MAX_DATAGRAM_SIZE_BYTES);
  private @Nullable Runnable arrivalListener;

  UdpTransport(String name, String listenHost) {
    this.listenHost = listenHost;
    IoEventLoop eventLoop =
        new MultiThreadIoEventLoopGroup(
                1, new DefaultThreadFactory(name, true), NioIoHandler.newFactory())
            .next();
    this.scheduler = new ExecutorScheduler(eventLoop);
    try {
      channel = DatagramChannel.open();
      channel.configureBlocking(false);
      channel.setOption(StandardSocketOptions.SO_RCVBUF, RECEIVE_BUFFER_SIZE_BYTES);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot open a UDP socket: " + e.getMessage(), e);
    }
    registration = eventLoop.register(new ArrivalHandle(channel)).syncUninterruptibly().getNow();
  }

  @Override
  @SuppressWarnings("AddressSelection")
  public void bindPort(int port) {
    try {
      channel.bind(new InetSocketAddress(listenHost, port));
    } catch (IOException e) {
      throw new UncheckedIOException(
          "Cannot bind UDP port %s:%d: %s. Change node.port or node.listen-host."
              .formatted(listenHost, port, e.getMessage()),
          e);
    }
  }

  @Override
  public void sendDatagram(InetSocketAddress destination, byte[] datagram) {
    try {
      channel.send(ByteBuffer.wrap(datagram), destination);
    } catch (IOException _) {
      // A missing route or a local firewall rule has the effect of a lost packet.
    }
  }

  @Override
  public void receiveDatagrams(BiConsumer<InetSocketAddress, byte[]> handler) {
    try {
      for (int count = 0;
          count < MAX_BATCH_DATAGRAM_COUNT
              && channel.receive(buffer.clear()) instanceof InetSocketAddress sender;
          count++) {
        byte[] datagram = new byte[buffer.position()];
        buffer.get(0, datagram);
        handler.accept(sender, datagram);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read the UDP socket", e);
    }
  }

  @Override
  public void setArrivalListener(@Nullable Runnable listener) {
    if ((listener == null) != (arrivalListener == null)) {
      registration.submit(listener == null ? NioIoOps.NONE : NioIoOps.READ);
    }
    arrivalListener = listener;
  }

  @Override
  public Scheduler getScheduler() {
    return scheduler;
  }

  @SuppressWarnings("try") // It lives as long as the process, and is never closed.
  private final class ArrivalHandle extends NioSelectableChannelIoHandle<DatagramChannel> {
    ArrivalHandle(DatagramChannel channel) {
      super(channel);
    }

    @Override
    protected void handle(DatagramChannel readable, SelectionKey key) {
      if (arrivalListener != null) {
        arrivalListener.run();
      }
    }
  }
}
