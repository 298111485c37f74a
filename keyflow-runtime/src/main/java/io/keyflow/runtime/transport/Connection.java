package io.keyflow.runtime.transport;

import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.net.InetSocketAddress;
import java.util.Optional;

/**
 * A bidirectional connection. The peer receives a prefix of the sent frames, in order. Thread-safe.
 * The send queue has no limit of its own: the protocol on top bounds it.
 */
public interface Connection {
  /**
   * Sends the readable bytes of {@code frame} and releases it. Drops it if the connection is
   * closed.
   */
  void send(ByteBuf frame);

  default void sendMessage(MessageLite message) {
    send(Unpooled.wrappedBuffer(message.toByteArray()));
  }

  /**
   * Hands the queued frames to the operating system now, instead of after the current task. Has an
   * effect only on the transport's thread.
   */
  default void flush() {}

  /** Returns the size of the frames that the operating system has not accepted yet. */
  long getQueuedBytes();

  /** Returns the peer's address, or empty while connecting. Call it on the transport's thread. */
  default Optional<InetSocketAddress> findRemoteAddress() {
    return Optional.empty();
  }

  /** Closes the connection; {@link ConnectionHandler#onClosed} follows. Idempotent. */
  void close();
}
