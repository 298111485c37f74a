package io.keyflow.coordinator.warmup;

import static java.util.Objects.requireNonNull;

import io.keyflow.routing.Endpoint;
import io.keyflow.runtime.Clock;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.runtime.Scheduler;
import io.keyflow.runtime.Tasklet;
import io.keyflow.runtime.disk.Disk;
import io.keyflow.runtime.events.EventLog;
import io.keyflow.runtime.transport.Connection;
import io.keyflow.runtime.transport.ConnectionHandler;
import io.keyflow.runtime.transport.DatagramTransport;
import io.keyflow.runtime.transport.PortProbe;
import io.keyflow.runtime.transport.Transport;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.netty.buffer.ByteBufAllocator;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * An environment without any effect outside it. Its time stands still, and it drops timers, events
 * and blocking calls, which are the only way to the store, the sources and the sinks.
 *
 * <p>Thread ownership: confined to the thread that calls {@link #runTasks}.
 */
final class IsolatedEnvironment
    implements NodeEnvironment, Transport, DatagramTransport, Scheduler, Clock {
  private final long wallMillis;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final RandomGenerator random = new SplittableRandom(0);
  private final MeterRegistry meterRegistry = new CompositeMeterRegistry();
  private @Nullable Function<Connection, ConnectionHandler> acceptor;

  IsolatedEnvironment(long wallMillis) {
    this.wallMillis = wallMillis;
  }

  ConnectionHandler acceptConnection(Connection connection) {
    return requireNonNull(acceptor).apply(connection);
  }

  /** Runs tasks until none is left, or {@code maxTaskCount} of them. */
  void runTasks(int maxTaskCount) {
    for (int taskIndex = 0; taskIndex < maxTaskCount && !tasks.isEmpty(); taskIndex++) {
      tasks.remove().run();
    }
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public Cancellable schedule(Duration delay, Runnable task) {
    return () -> {};
  }

  @Override
  public Executor getBlockingExecutor() {
    return _ -> {};
  }

  @Override
  public Disk getDisk() {
    throw new UnsupportedOperationException("A warm-up has no disk");
  }

  @Override
  public EventLog getEventLog() {
    return (_, _) -> {};
  }

  @Override
  public void listen(int port, Function<Connection, ConnectionHandler> newAcceptor) {
    acceptor = newAcceptor;
  }

  @Override
  public Connection connect(Endpoint endpoint, ConnectionHandler handler) {
    throw new UnsupportedOperationException("A warm-up cannot connect to " + endpoint);
  }

  @Override
  public PortProbe.Target resolveProbeTarget(Endpoint endpoint) {
    throw new UnsupportedOperationException("A warm-up cannot probe " + endpoint);
  }

  @Override
  public Tasklet.Handle startTasklet(String name, Tasklet tasklet) {
    throw new UnsupportedOperationException("A warm-up cannot start the tasklet " + name);
  }

  @Override
  public long getElapsedNanos() {
    return 0;
  }

  @Override
  public long getWallMillis() {
    return wallMillis;
  }

  @Override
  public Clock getClock() {
    return this;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public Scheduler createScheduler(String name) {
    return this;
  }

  @Override
  public Scheduler getScheduler() {
    return this;
  }

  @Override
  public Transport createTransport(String name) {
    return this;
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return ByteBufAllocator.DEFAULT;
  }

  @Override
  public MeterRegistry getMeterRegistry() {
    return meterRegistry;
  }

  @Override
  public DatagramTransport createDatagramTransport(String name) {
    return this;
  }

  @Override
  public void bindPort(int port) {}

  @Override
  public void sendDatagram(InetSocketAddress destination, byte[] datagram) {}

  @Override
  public void receiveDatagrams(BiConsumer<InetSocketAddress, byte[]> handler) {}

  @Override
  public void setArrivalListener(@Nullable Runnable listener) {}
}
