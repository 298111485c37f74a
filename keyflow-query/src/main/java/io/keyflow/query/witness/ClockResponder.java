package io.keyflow.query.witness;

import io.keyflow.runtime.Clock;
import io.keyflow.runtime.process.FatalErrors;
import io.keyflow.runtime.process.ThreadScheduling;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers other nodes' {@link ClockDatagram}s. It keeps no state, and has its own thread, so that a
 * reply takes two system calls and never waits for this node's queries. Thread-safe.
 */
public final class ClockResponder implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(ClockResponder.class);

  private final DatagramChannel channel;
  private final Clock clock;
  private final long bootId;

  private ClockResponder(DatagramChannel channel, Clock clock, long bootId) {
    this.channel = channel;
    this.clock = clock;
    this.bootId = bootId;
  }

  public static ClockResponder start(InetSocketAddress address, Clock clock, long bootId)
      throws IOException {
    DatagramChannel channel = DatagramChannel.open();
    try {
      channel.bind(address);
    } catch (IOException e) {
      channel.close();
      throw new IOException(
          "Cannot listen for clock requests on UDP %s:%d: %s. Free the port, or change node.port or node.listen-host."
              .formatted(address.getHostString(), address.getPort(), e.getMessage()),
          e);
    }
    var responder = new ClockResponder(channel, clock, bootId);
    Thread.ofPlatform()
        .name("clock-responder")
        .daemon()
        .start(FatalErrors.guardTask(responder::answerRequests));
    return responder;
  }

  public int getPort() {
    return channel.socket().getLocalPort();
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      LOG.debug("Cannot close the socket for clock requests", e);
    }
  }

  private void answerRequests() {
    var _ = ThreadScheduling.requestShortSlice();
    ByteBuffer datagram = ByteBuffer.allocateDirect(ClockDatagram.RECEIVE_BUFFER_BYTES);
    while (channel.isOpen()) {
      try {
        SocketAddress sender = channel.receive(datagram.clear());
        if (datagram.position() == ClockDatagram.SIZE_BYTES
            && datagram.getLong(ClockDatagram.TYPE_OFFSET) == ClockDatagram.REQUEST_TYPE) {
          datagram
              .putLong(ClockDatagram.TYPE_OFFSET, ClockDatagram.REPLY_TYPE)
              .putLong(ClockDatagram.BOOT_ID_OFFSET, bootId)
              .putLong(ClockDatagram.READING_OFFSET, clock.getElapsedNanos());
          channel.send(datagram.flip(), sender);
        }
      } catch (IOException e) {
        LOG.debug("Cannot answer a clock request", e);
      }
    }
  }
}
