package io.keyflow.runtime.transport;

import io.keyflow.runtime.Scheduler;
import java.net.InetSocketAddress;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One UDP socket with a thread of its own. Datagrams can be lost, repeated and reordered.
 *
 * <p>Thread ownership: {@link #getScheduler}, except for {@link #bindPort}. No method blocks.
 */
public interface DatagramTransport {
  /** Fits in one packet on any IPv6 path. The rest of a longer datagram is dropped. */
  int MAX_DATAGRAM_SIZE_BYTES = 1200;

  /**
   * Binds {@code port} of the node's listen host, or any port if it is 0. Call it once, first.
   *
   * @throws java.io.UncheckedIOException if the port cannot be bound
   */
  void bindPort(int port);

  /** Drops {@code datagram} if the operating system does not accept it. */
  void sendDatagram(InetSocketAddress destination, byte[] datagram);

  /** Passes a bounded number of waiting datagrams to {@code handler}, each with its sender. */
  void receiveDatagrams(BiConsumer<InetSocketAddress, byte[]> handler);

  /** Runs {@code listener} whenever datagrams wait. With null, an arrival wakes no thread. */
  void setArrivalListener(@Nullable Runnable listener);

  Scheduler getScheduler();
}
