package io.keyflow.testsupport.runtime;

import static java.util.Objects.requireNonNull;

import io.keyflow.runtime.Scheduler;
import io.keyflow.runtime.transport.DatagramTransport;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A {@link DatagramTransport} on the simulated network. Addresses are unresolved host names. */
final class SimulatedDatagramTransport implements DatagramTransport {
  /** About what Linux's default receive buffer holds. */
  private static final int MAX_QUEUED_DATAGRAM_COUNT = 512;

  private record Datagram(InetSocketAddress sender, ByteBuffer payload) {}

  private final SimulatedNetwork network;
  private final SimulatedProcess process;
  private final Scheduler scheduler;
  private final Queue<Datagram> queue = new ArrayDeque<>();
  private @Nullable InetSocketAddress address;
  private @Nullable Runnable arrivalListener;

  SimulatedDatagramTransport(
      SimulatedNetwork network, SimulatedProcess process, Scheduler scheduler) {
    this.network = network;
    this.process = process;
    this.scheduler = scheduler;
  }

  @Override
  public void bindPort(int port) {
    address = network.bindDatagramPort(process.getHost(), port, this);
  }

  @Override
  public void sendDatagram(InetSocketAddress destination, byte[] datagram) {
    if (process.isAlive()) {
      network.sendDatagram(requireNonNull(address), destination, datagram);
    }
  }

  @Override
  public void receiveDatagrams(BiConsumer<InetSocketAddress, byte[]> handler) {
    for (Datagram datagram = queue.poll(); datagram != null; datagram = queue.poll()) {
      byte[] bytes = new byte[Math.min(datagram.payload().remaining(), MAX_DATAGRAM_SIZE_BYTES)];
      datagram.payload().get(bytes);
      handler.accept(datagram.sender(), bytes);
    }
  }

  @Override
  public void setArrivalListener(@Nullable Runnable listener) {
    arrivalListener = listener;
    notifyListener();
  }

  @Override
  public Scheduler getScheduler() {
    return scheduler;
  }

  void enqueueDatagram(InetSocketAddress sender, byte[] datagram) {
    if (process.isAlive() && queue.size() < MAX_QUEUED_DATAGRAM_COUNT) {
      queue.add(new Datagram(sender, ByteBuffer.wrap(datagram)));
      if (queue.size() == 1) {
        notifyListener();
      }
    }
  }

  private void notifyListener() {
    if (arrivalListener != null && !queue.isEmpty()) {
      scheduler.execute(arrivalListener);
    }
  }
}
