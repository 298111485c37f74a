package io.keyflow.runtime.transport;

import io.keyflow.routing.Endpoint;
import io.keyflow.runtime.Scheduler;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.util.function.Function;

/**
 * Connections that carry frames between nodes. Thread-safe. Every callback runs on {@link
 * #getScheduler}, and never from within a call to this interface or to {@link Connection}.
 */
public interface Transport {
  /** A larger frame closes the connection that receives it. */
  int MAX_FRAME_SIZE_BYTES = 32 << 20;

  /**
   * Accepts connections on {@code port} of the node's listen host. Call it during start-up.
   *
   * @throws java.io.UncheckedIOException if the port cannot be bound
   */
  void listen(int port, Function<Connection, ConnectionHandler> acceptor);

  /**
   * Starts to connect. Frames sent meanwhile are queued; a failure to connect is reported through
   * {@link ConnectionHandler#onClosed}. Nothing reconnects automatically.
   */
  Connection connect(Endpoint endpoint, ConnectionHandler handler);

  /** Looks up the address of {@code endpoint}. Unlike the other methods, it blocks. */
  PortProbe.Target resolveProbeTarget(Endpoint endpoint) throws IOException;

  /** Returns the I/O thread. Logic that runs on it needs no hand-off to send or receive. */
  Scheduler getScheduler();

  /**
   * While reads are deferred, I/O need not wake the I/O thread, which then handles it before its
   * next task or timer. Call it on that thread.
   */
  default void setReadsDeferred(boolean isDeferred) {}

  /** Lets tasklets use the thread of a shared transport, or returns them to their own threads. */
  default void setThreadShared(boolean isShared) {}

  ByteBufAllocator getAllocator();
}
